//! End-to-end tests, with real store and server processes. They share one binary to save link time.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, clippy::unwrap_used)]

mod attach;
mod backups;
mod bench;
mod bucket_copies;
mod dev_command;
mod durability;
mod encryption;
mod failover;
pub mod harness;
mod http_api;
mod images;
mod kernel;
mod known_issues;
mod long_outage;
mod memory;
mod monitoring;
mod moves;
mod nbd_protocol;
mod nbd_tools;
mod packaging;
mod packet_loss;
mod peer_sets;
mod promises;
mod reconnection;
mod security;
mod server_command;
mod store;
mod upgrades;
mod volume_commands;
