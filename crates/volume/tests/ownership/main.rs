//! The write path, the log and takeover, on virtual time.
#![allow(clippy::unwrap_used)]

mod attachment;
mod fixture;
mod flush_proofs;
mod overload;
mod pacing;
mod spill;
mod store_faults;
mod takeover;
mod wake_ups;
mod write_path;
