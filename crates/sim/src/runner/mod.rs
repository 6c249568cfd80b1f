//! Runs simulations as child processes. This code runs outside the simulation.
#![allow(clippy::disallowed_methods)]

pub mod batch;
pub mod mutation;
