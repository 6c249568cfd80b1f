//! Object stores for development and tests: an in-memory store, a deterministic fault model over
//! any store and, with the feature `service`, an S3-compatible HTTP service.

mod faults;
mod memory;
mod semantics;
#[cfg(feature = "service")]
pub mod service;

pub use faults::{DelayRange, FaultConfig, FaultyStore, InvalidFaultConfig, LatencyProfile};
pub use memory::{MemoryStore, Misread};
