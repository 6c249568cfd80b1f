//! The catalog and maintenance on a simulated store, with production engines.
#![allow(clippy::unwrap_used)]

mod catalog;
mod check;
mod collection;
mod host;
mod schedule;
