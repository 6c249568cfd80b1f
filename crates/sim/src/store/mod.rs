//! The layers around the emulator's store and fault model.
//!
//! ```text
//! server -> FaultyStore -> TriggeringStore -> MonitoredStore -> MemoryStore
//!           (one of each per server)          (shared)
//! ```

mod invariants;
mod monitor;
mod trigger;

pub use monitor::MonitoredStore;
pub use trigger::{HeldRequest, RequestFilter, TriggeringStore};
