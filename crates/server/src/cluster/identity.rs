//! Keeps clusters on copies of one bucket apart, although each knows addresses of the other.
//!
//! Two servers use the same bucket if each finds the other's log in its own. A caller takes the
//! recipient's log from its bucket, and the recipient looks up the caller's. Neither check is enough
//! alone, since a copy can hold the log of a server that is still running.

use std::collections::{BTreeSet, VecDeque};

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, keys};
use snapdisk_runtime::TimeoutError;
use snapdisk_store::StoreError;

use super::GetStatus;
use super::membership::iterate_ring;
use crate::Server;

const MAX_RECENT_LOG_COUNT: usize = 1024;
/// The members that a server confirms in advance, so that it has addresses to report to gateways.
const CONFIRMED_SUCCESSOR_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct IdentityState {
    /// The incarnations that this process has started.
    own_logs: RecentLogs,
    /// Logs that were found in the bucket, although they were not in the list of members.
    stored_logs: RecentLogs,
    /// The members that have accepted a call of this server.
    confirmed_members: Mutex<BTreeSet<LogId>>,
}

#[derive(Default)]
struct RecentLogs(Mutex<VecDeque<LogId>>);

impl RecentLogs {
    fn insert_log(&self, log: LogId) {
        let mut logs = self.0.lock();
        logs.push_front(log);
        logs.truncate(MAX_RECENT_LOG_COUNT);
    }

    fn contains_log(&self, log: LogId) -> bool {
        self.0.lock().contains(&log)
    }
}

/// The messages complete "server NAME ...".
#[derive(Debug, thiserror::Error)]
pub(crate) enum IdentityError {
    #[error("is not incarnation {0}")]
    WrongRecipient(LogId),
    #[error("belongs to another cluster, or to a restored one: its bucket has no log {0}")]
    OtherCluster(LogId),
    #[error("belongs to a cluster that has no server of the caller's release")]
    EarlierRelease,
    #[error("cannot look up the caller's cluster: {0}")]
    Store(#[from] StoreError),
    #[error("cannot look up the caller's cluster: the request {0}")]
    Timeout(#[from] TimeoutError),
}

impl Server {
    /// Must precede the replacement of that incarnation.
    pub(crate) fn record_own_log(&self, log: LogId) {
        self.cluster.identity.own_logs.insert_log(log);
    }

    /// An earlier incarnation counts, because the connections that it forwarded outlive it.
    fn is_own_log(&self, log: LogId) -> bool {
        self.get_latest_engine().get_incarnation().log == log
            || self.cluster.identity.own_logs.contains_log(log)
    }

    pub(crate) fn check_recipient(&self, log: Option<LogId>) -> Result<(), IdentityError> {
        let Some(log) = log.filter(|&log| !self.is_own_log(log)) else { return Ok(()) };
        self.runtime.mark_coverage("call_to_other_incarnation_refused");
        Err(IdentityError::WrongRecipient(log))
    }

    /// Like [`Server::check_cluster`]. Every server that reads format version 2 names its cluster.
    pub(crate) async fn check_peer_cluster(&self, log: Option<LogId>) -> Result<(), IdentityError> {
        if log.is_none() && self.store.is_format_active(2) {
            return Err(IdentityError::EarlierRelease);
        }
        self.check_cluster(log).await
    }

    /// Succeeds if this server's bucket holds `log`. A log state is never deleted.
    pub(crate) async fn check_cluster(&self, log: Option<LogId>) -> Result<(), IdentityError> {
        let Some(log) = log else { return Ok(()) };
        let stored_logs = &self.cluster.identity.stored_logs;
        if self.get_members().iter().any(|member| member.log == log)
            || self.is_own_log(log)
            || stored_logs.contains_log(log)
        {
            return Ok(());
        }
        let (key, timeout) =
            (keys::get_log_state_key(log), self.config.connections.handshake_timeout);
        if self.runtime.timeout(timeout, self.store.get(&key)).await??.is_none() {
            self.runtime.count_event("call_from_other_cluster_refused");
            return Err(IdentityError::OtherCluster(log));
        }
        stored_logs.insert_log(log);
        Ok(())
    }

    pub(crate) fn record_confirmed_member(&self, member: &Incarnation) {
        self.cluster.identity.confirmed_members.lock().insert(member.log);
    }

    /// Returns the `members` whose addresses may be given to a client that cannot check whom it
    /// reaches: a plain NBD client, or a gateway of a release without introductions.
    pub(crate) fn select_confirmed_members<'a>(
        &self,
        members: &'a [Incarnation],
    ) -> Vec<&'a Incarnation> {
        let confirmed_logs = self.cluster.identity.confirmed_members.lock();
        let is_confirmed = |member: &&Incarnation| {
            member.address == self.config.nbd_address || confirmed_logs.contains(&member.log)
        };
        members.iter().filter(is_confirmed).collect()
    }

    /// Reports whether `member` is confirmed, after one call to it if that is needed.
    pub(crate) async fn confirm_member(&self, member: &Incarnation) -> bool {
        !self.select_confirmed_members(std::slice::from_ref(member)).is_empty()
            || self.query_peer(member, GetStatus).await.is_some()
    }

    pub(crate) async fn confirm_successors(self) {
        loop {
            let members = self.get_members();
            let is_listed =
                |log: &LogId| members.binary_search_by_key(log, |member| member.log).is_ok();
            self.cluster.identity.confirmed_members.lock().retain(is_listed);
            let successors = iterate_ring(&members, self.get_latest_engine().get_incarnation().log);
            let successors: Vec<_> = successors.take(CONFIRMED_SUCCESSOR_COUNT).collect();
            join_all(successors.into_iter().map(|member| self.confirm_member(member))).await;
            self.runtime.sleep(self.config.cluster.monitor_interval).await;
        }
    }
}
