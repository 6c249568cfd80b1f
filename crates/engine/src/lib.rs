//! Volumes in an object store.

pub mod catalog;
pub mod error;
pub mod map;
pub mod reader;
pub mod records;
pub mod storage;
