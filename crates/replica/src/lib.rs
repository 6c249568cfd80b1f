//! Replicas of logs on the disks of servers. A replica holds consecutive, opaque records.
//!
//! Only the process that created a replica appends to it, and only from the stream that created it.
//! So a restart ends all acknowledgements, and a seal needs no disk write.

mod client;
mod disk;
pub mod events;
mod interface;
mod member;
mod sealed;
mod stream;
mod wire;

pub use client::{ReplicaClient, ReplicaEnvironment};
pub use interface::{
    GRANT_DURATION, MAX_RECORD_BYTES, MIN_CAPACITY_BYTES, ReplicaCondition, ReplicaError,
    ReplicaStatistics, StreamEvent, StreamObserver,
};
pub use sealed::SealedReplica;
pub use stream::ReplicaStream;
pub use wire::ReplicaCall;
