//! End-to-end tests, with real store and server processes. They share one binary to save link time.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, clippy::unwrap_used)]

pub mod harness;
mod kernel;
mod store;
