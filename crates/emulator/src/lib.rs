//! Object stores for development and tests: an in-memory store, and a deterministic fault model
//! over any store.

mod faults;
mod index;
mod memory;

pub use faults::{DelayRange, FaultConfig, FaultyStore, InvalidFaultConfig};
pub use memory::MemoryStore;
