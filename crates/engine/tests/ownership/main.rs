//! The write path, the log and takeover, on virtual time.

mod attachment;
mod fixture;
mod takeover;
mod write_path;
