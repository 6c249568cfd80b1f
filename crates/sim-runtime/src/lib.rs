//! The simulated implementations of `snapdisk-runtime`: processes on one thread, virtual time, a
//! network and local files. One seed determines every choice, so a run can be replayed.
//!
//! A task is preempted only where it awaits, so data races between threads are not simulated.

mod background_threads;
mod disk;
mod durable_file;
mod network;
mod process;
mod random;
mod scheduler;
mod simulation;
#[cfg(test)]
mod tests;

pub use background_threads::separate_background_tasks;
pub use disk::{DiskFaults, DiskImage, SimulatedDisk};
pub use durable_file::SimulatedDurableFile;
pub use network::{NetworkConfig, SimulatedNetwork};
pub use process::Process;
pub use random::Random;
pub use simulation::Simulation;
