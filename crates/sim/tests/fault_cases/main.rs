//! Directed scenarios for faults that comparable systems have had. The checker and the store
//! monitor are active in all of them. Durations are virtual, so no result depends on the host.
#![allow(clippy::unwrap_used)]

mod collection;
mod fencing;
mod fixture;
mod gateway;
mod idle_release;
mod peer_sets;
mod repeated_requests;
mod stopped_clocks;
mod store;
