//! The trait through which a replicated log gets its members, and the status that it reports.

use std::time::Duration;

use futures::future::BoxFuture;
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::replication::{ReplicaMember, ReplicaSet};
use snapdisk_replica::ReplicaClient;

/// Chooses the members of replica sets.
pub trait ReplicaProvider: Send + Sync {
    fn get_client(&self) -> ReplicaClient;

    /// Returns the members of a new set, this incarnation first, or `None` if there are too few.
    /// `avoided_servers` names those that have just failed.
    fn choose_members(
        &self,
        avoided_servers: Vec<String>,
    ) -> BoxFuture<'_, Option<Vec<ReplicaCandidate>>>;

    /// Returns whether other servers should replace `slow_peers` now. If so, the next choice omits them.
    fn exclude_slow_peers(&self, slow_peers: Vec<Incarnation>) -> BoxFuture<'_, bool>;

    /// Returns `false` if `member` should be replaced, for example because its server drains.
    fn is_member_usable(&self, member: &ReplicaMember) -> bool;
}

#[derive(Clone, Debug)]
pub struct ReplicaCandidate {
    pub server: Incarnation,
    pub failure_domain: String,
}

#[derive(Clone, Debug)]
pub struct ReplicationStatus {
    pub log: LogId,
    /// The set through which the log acknowledges records.
    pub set: Option<ReplicaSet>,
    /// The total of records that all members of a set had before the store did.
    pub replica_commit_count: u64,
    /// The total of records that were acknowledged through the store.
    pub store_commit_count: u64,
    pub set_change_count: u64,
    /// The age of the oldest record that is not in the store, or zero.
    pub oldest_unstored_age: Duration,
}
