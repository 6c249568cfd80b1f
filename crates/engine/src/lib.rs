//! Volumes in an object store.

pub mod error;
pub mod records;
