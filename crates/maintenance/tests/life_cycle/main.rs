//! The catalog and maintenance on a simulated store, with production engines.
#![allow(clippy::unwrap_used)]

mod catalog;
mod check;
mod collection;
mod forks;
mod history;
mod host;
mod rewrite;
mod schedule;
