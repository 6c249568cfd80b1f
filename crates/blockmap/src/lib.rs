//! Immutable block maps in the store, their caches, and the read path.

pub mod block_range;
pub mod events;
pub mod map;
pub mod object_cache;
pub mod open_snapshots;
mod read_rate;
pub mod reader;
