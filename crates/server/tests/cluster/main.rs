//! Scripted scenarios for several servers, in virtual time. Durations are simulated, so the
//! assertions on them count round trips and timeouts, and do not depend on the host's speed.
#![allow(clippy::unwrap_used)]

mod abandoned_writes;
mod admission;
mod bandwidth;
mod bucket_copies;
mod compaction;
mod connections;
mod damaged_logs;
mod damaged_manifests;
mod damaged_restore;
mod dead_attachments;
mod early_takeover;
mod etags;
mod failover;
mod fleet;
mod format;
mod gateway;
mod harness;
mod interrupted_edits;
mod isolation;
mod known_issues;
mod lease_under_load;
mod log_placement;
mod loss_guard;
mod maintenance;
mod maintenance_cost;
mod move_limits;
mod moves;
mod protocol_versions;
mod reconnection;
mod repeated_requests;
mod replica_sets;
mod replicated_commits;
mod replicated_takeover;
mod settings;
mod shard_outage;
mod shutdown;
mod single_writer;
mod snapshot_failover;
mod sole_writer;
mod stopped_clocks;
mod temporary;
mod unattended;
mod upload_pacing;
mod use_in_transitions;
