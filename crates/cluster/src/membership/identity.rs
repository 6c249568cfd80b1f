//! Keeps clusters on copies of one bucket apart, although each knows addresses of the other.
//!
//! Two servers use the same bucket if each finds the other's log in its own. A caller takes the
//! recipient's log from its bucket, and the recipient looks up the caller's. Neither check is enough
//! alone, since a copy can hold the log of a server that is still running.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, keys};
use snapdisk_runtime::TimeoutError;
use snapdisk_store::StoreError;

use crate::membership::Membership;
use crate::node::Node;

const MAX_RECENT_LOG_COUNT: usize = 1024;

/// Checks the cluster of callers, and records the members that have accepted this server.
pub struct Identity {
    node: Arc<Node>,
    membership: Arc<Membership>,
    lookup_timeout: Duration,
    /// The logs of the cluster whose bucket this one is a copy of.
    copied_logs: BTreeSet<LogId>,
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
pub enum IdentityError {
    #[error("is not incarnation {0}")]
    WrongRecipient(LogId),
    #[error("belongs to another cluster, or to a restored one: its bucket has no log {0}")]
    OtherCluster(LogId),
    #[error("refuses a server whose introduction has no cluster_log")]
    MissingClusterLog,
    #[error("cannot look up the caller's cluster: {0}")]
    Store(#[from] StoreError),
    #[error("cannot look up the caller's cluster: the request {0}")]
    Timeout(#[from] TimeoutError),
}

impl Identity {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        lookup_timeout: Duration,
        copied_logs: BTreeSet<LogId>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            lookup_timeout,
            copied_logs,
            own_logs: RecentLogs::default(),
            stored_logs: RecentLogs::default(),
            confirmed_members: Mutex::default(),
        })
    }

    /// Must precede the replacement of that incarnation.
    pub(crate) fn record_own_log(&self, log: LogId) {
        self.own_logs.insert_log(log);
    }

    /// An earlier incarnation counts, because the connections that it forwarded outlive it.
    pub fn is_own_log(&self, log: LogId) -> bool {
        self.node.get_latest_engine().get_incarnation().log == log
            || self.own_logs.contains_log(log)
    }

    /// The server of such a log belongs to the original cluster, so it must get no call.
    pub fn is_copied_log(&self, log: LogId) -> bool {
        self.copied_logs.contains(&log)
    }

    pub fn check_recipient(&self, log: Option<LogId>) -> Result<(), IdentityError> {
        let Some(log) = log.filter(|&log| !self.is_own_log(log)) else { return Ok(()) };
        self.node.runtime.mark_coverage("call_to_other_incarnation_refused");
        Err(IdentityError::WrongRecipient(log))
    }

    /// Like [`Self::check_cluster`]. Unlike a gateway, a server must name its cluster.
    pub async fn check_peer_cluster(&self, log: Option<LogId>) -> Result<(), IdentityError> {
        if log.is_none() {
            return Err(IdentityError::MissingClusterLog);
        }
        self.check_cluster(log).await
    }

    /// Succeeds if this server's bucket holds `log`. A log's state and seal are never deleted.
    pub async fn check_cluster(&self, log: Option<LogId>) -> Result<(), IdentityError> {
        let Some(log) = log else { return Ok(()) };
        if self.is_copied_log(log) {
            self.node.runtime.record_event(&crate::events::CALL_FROM_OTHER_CLUSTER_REFUSED);
            return Err(IdentityError::OtherCluster(log));
        }
        let stored_logs = &self.stored_logs;
        if self.membership.get_members().iter().any(|member| member.log == log)
            || self.is_own_log(log)
            || stored_logs.contains_log(log)
        {
            return Ok(());
        }
        if !self.node.runtime.timeout(self.lookup_timeout, self.has_stored_log(log)).await?? {
            self.node.runtime.record_event(&crate::events::CALL_FROM_OTHER_CLUSTER_REFUSED);
            return Err(IdentityError::OtherCluster(log));
        }
        stored_logs.insert_log(log);
        Ok(())
    }

    /// Any object of the log counts, as for `copied_logs`. Nothing restores a lost state of a closed log.
    async fn has_stored_log(&self, log: LogId) -> Result<bool, StoreError> {
        let store = &self.node.store;
        Ok(store.get(&keys::get_log_state_key(log)).await?.is_some()
            || !store.list_all(&keys::get_log_prefix(log), None).await?.is_empty())
    }

    pub(crate) fn record_confirmed_member(&self, member: &Incarnation) {
        self.confirmed_members.lock().insert(member.log);
    }

    /// `members` must be in ascending order of log.
    pub(crate) fn retain_confirmed_members(&self, members: &[Incarnation]) {
        let is_listed =
            |log: &LogId| members.binary_search_by_key(log, |member| member.log).is_ok();
        self.confirmed_members.lock().retain(is_listed);
    }

    /// Returns whether the address of `member` may be given to a plain NBD client, which cannot
    /// check which server it reaches.
    pub fn is_member_confirmed(&self, member: &Incarnation) -> bool {
        member.address == self.node.nbd_address
            || self.membership.is_compatible(member)
                && self.confirmed_members.lock().contains(&member.log)
    }
}
