//! Volumes in an object store.

mod acquisition;
mod block_range;
mod buffer;
pub mod catalog;
mod config;
mod context;
mod engine;
pub mod error;
pub mod log;
pub mod maintenance;
pub mod map;
pub mod object_cache;
pub mod reader;
pub mod records;
mod repair;
mod replay;
pub mod volume;

pub use acquisition::AcquireError;
pub use buffer::BufferPermit;
pub use config::{CommitMode, EngineConfig};
pub use engine::{Engine, EngineStatistics};
pub use log::lease::Fenced;
