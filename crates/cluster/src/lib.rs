//! Membership, failure detection, placement, routing and moves. Each is a type with its own state,
//! which holds only the parts that it uses; [`Cluster`] connects them.
//!
//! The directories depend on each other in one direction: `placement` uses `failure_detection` and
//! `replication`, and those and `settings` use `membership`.

mod absent_connections;
mod administration;
mod bucket_copy;
mod cluster;
mod config;
mod connections;
mod delays;
pub mod durability;
mod error;
pub mod events;
mod failure_detection;
mod lateness;
mod load;
mod membership;
mod monitor;
mod node;
mod peer_sets;
mod peers;
mod placement;
mod probes;
mod quarantine;
mod replication;
mod request;
mod routing;
mod segment_homes;
mod settings;
mod unknown_owner;
mod volume_tasks;

pub use absent_connections::{FindOpenConnections, query_absent_connections};
pub use administration::{Administration, DetachVolume};
pub use bucket_copy::BucketCopy;
pub use cluster::{Cluster, ClusterParts};
pub use config::{ClusterConfig, NodeConfig};
pub use connections::{ConnectionId, HistorySummary, LocalConnections};
pub use error::{JoinError, OwnerError};
pub use failure_detection::eviction::{Evictor, VoteOnEviction};
pub use failure_detection::exit_detection::VoteOnExit;
pub use failure_detection::{FailureDetector, OwnerLoss};
pub use load::LoadMeter;
pub use membership::identity::{Identity, IdentityError};
pub use membership::{Membership, has_member_entry, iterate_ring};
pub use node::{Node, NodeEnvironment, Phase};
pub use peer_sets::{FenceLog, JoinPeerSet, PeerHeartbeat};
pub use peers::Peers;
pub use placement::drain::Drain;
pub use placement::moves::{ImportHistory, MoveVolume, Mover};
pub use placement::store_path::ProbeStore;
pub use placement::warm_up::{ListCachedPieces, PrepareAcquisition, ReadCachedPieces, WarmVolume};
pub use placement::{AcquireVolume, Placement, Placer, VolumeLocation};
pub use probes::{ConfirmOwnership, GetStatus, Ping, ReportClosedLog};
pub use request::{RequestHandlers, ServerRequest, VolumeRequest};
pub use routing::{IfOwnerless, Routed, VolumeRouter};
pub use segment_homes::ReadExtent;
pub use settings::SettingsManager;
pub use unknown_owner::{RepairOwnedManifest, UnknownOwnerFence};
pub use volume_tasks::VolumeTasks;
