//! The implementations that use the operating system and tokio.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod disk;
mod durable_file;
mod network;
mod platform;
mod precise;
mod process_exit;
mod thread_pools;
mod write_back;

pub use disk::FileDisk;
pub use durable_file::SystemDurableFile;
pub use network::{SystemNetwork, create_unread_bytes_probe, set_send_timeout};
pub use platform::create_runtime;
pub use precise::create_precise_runtime;
pub use process_exit::record_process_start;
pub use thread_pools::{
    is_renewal_thread, reserve_blocking_thread, reserve_gateway_threads, reserve_threads,
};
