//! Runs simulations as child processes. This code runs outside the simulation.
#![allow(clippy::disallowed_methods)]

pub mod batch;
mod mutant_source;
pub mod mutation;
pub mod mutation_tests;
