//! Owned volumes: acquisition, the write buffer, sessions and checkpoints.

mod acquisition;
mod buffer;
mod checkpoint_scheduler;
mod commit_waits;
mod config;
mod context;
mod dirty_blocks;
mod edit;
mod edit_batcher;
mod engine;
pub mod events;
mod first_attachment;
mod large_commit_budget;
mod log_cache;
mod logs;
mod stream_window;
pub mod volume;

pub use acquisition::AcquireError;
pub use buffer::BufferPermit;
pub use config::{CommitMode, ConfirmationMode, EngineConfig};
pub use edit::{EditResult, edit_owned_volume};
pub use edit_batcher::EditBatcher;
pub use engine::{Engine, EngineStatistics};
pub use first_attachment::add_first_attachment;
pub use snapdisk_log::lease::Fenced;
