//! Closes the replicated logs of members whose own logs are sealing or closed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use snapdisk_format::log::LogState;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::replication::ReplicaMember;
use snapdisk_format::{LogId, keys};
use snapdisk_log::rebuild::{read_or_rebuild_log_state, read_set_record};
use snapdisk_log::takeover::{
    CloseError, CopyCondition, MemberFailure, RecordReader, ReplicaCopy, ReplicaSealer,
    close_replicated_log,
};
use snapdisk_records::{ObjectError, Versioned, read_record};
use snapdisk_replica::{ReplicaCondition, SealedReplica};
use snapdisk_store::Store;

use crate::node::Node;

type Attempt = Shared<BoxFuture<'static, Result<LogState, CloseError>>>;

/// Returns `None` if `member` has not created a replicated log.
pub(crate) async fn read_replicated_state(
    store: &Store,
    member: &Incarnation,
) -> Result<Option<Versioned<LogState>>, ObjectError> {
    read_record(store, &keys::get_log_state_key(member.log.get_replicated_log())).await
}

/// Reports whether the replicated log of `member` has had a set, so that its state must exist.
pub(crate) async fn has_had_replica_set(
    store: &Store,
    member: &Incarnation,
) -> Result<bool, ObjectError> {
    let state = read_record::<LogState>(store, &keys::get_log_state_key(member.log)).await?;
    Ok(match state.filter(|state| !state.is_rebuilt) {
        Some(state) => state.replica_set_copy.is_some(),
        None => read_set_record(store, member.log.get_replicated_log()).await?.is_some(),
    })
}

/// Lets all volumes of one log share an attempt, and limits the rate of attempts.
pub(crate) struct ReplicatedLogCloser {
    node: Arc<Node>,
    attempts: Arc<Mutex<BTreeMap<LogId, Attempt>>>,
}

impl ReplicatedLogCloser {
    pub fn new(node: &Arc<Node>) -> Self {
        Self { node: node.clone(), attempts: Arc::default() }
    }

    /// Closes a log that a manifest names, so that a missing state is damage.
    pub async fn close_required_log(&self, log: LogId) -> Result<LogState, CloseError> {
        self.start_attempt(log, None).await
    }

    /// Closes the replicated log of `member`, if it has one.
    pub async fn close_member_log(
        &self,
        member: &Incarnation,
    ) -> Result<Option<LogState>, CloseError> {
        let state = match read_replicated_state(&self.node.store, member).await {
            Ok(None) if !has_had_replica_set(&self.node.store, member).await? => return Ok(None),
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        self.start_attempt(member.log.get_replicated_log(), state).await.map(Some)
    }

    /// Starts an attempt in the background, with a recent `state` of the replicated log of `member`.
    pub fn start_closing(&self, member: &Incarnation, state: Versioned<LogState>) {
        drop(self.start_attempt(member.log.get_replicated_log(), Some(state)));
    }

    /// The attempt continues if its callers are cancelled.
    fn start_attempt(&self, log: LogId, state: Option<Versioned<LogState>>) -> Attempt {
        let mut attempts = self.attempts.lock();
        let attempt = attempts.entry(log).or_insert_with(|| {
            let attempt = run_attempt(self.node.clone(), log, state).boxed().shared();
            let (node, attempts, background_attempt) =
                (self.node.clone(), self.attempts.clone(), attempt.clone());
            self.node.runtime.spawn_detached(async move {
                if let Err(CloseError::AwaitingServers(_)) = background_attempt.await {
                    node.runtime.record_event(&crate::events::REPLICA_AWAITED);
                }
                node.runtime.sleep(node.config.monitor_interval).await;
                attempts.lock().remove(&log);
            });
            attempt
        });
        attempt.clone()
    }
}

async fn run_attempt(
    node: Arc<Node>,
    log: LogId,
    state: Option<Versioned<LogState>>,
) -> Result<LogState, CloseError> {
    let Node { runtime, store, .. } = &*node;
    let state = match state {
        Some(state) => state,
        None => read_or_rebuild_log_state(runtime, store, log).await?,
    };
    Ok(close_replicated_log(runtime, store, &*node, log, state).await?.value)
}

pub struct SealedReplicaReader(SealedReplica);

impl RecordReader for SealedReplicaReader {
    async fn read_next_record(&mut self) -> Result<Option<Bytes>, MemberFailure> {
        self.0.read_next_record().await.map_err(|error| MemberFailure(error.to_string()))
    }
}

impl ReplicaSealer for Node {
    type Reader = SealedReplicaReader;

    async fn seal_replica(
        &self,
        member: &ReplicaMember,
    ) -> Result<Option<ReplicaCopy<Self::Reader>>, MemberFailure> {
        let caller = self.get_latest_engine().get_incarnation().log;
        let response = self.replicas.seal_replica(caller, &member.server, member.replica).await;
        Ok(response.map_err(|error| MemberFailure(error.to_string()))?.map(|sealed| {
            let condition = match sealed.condition {
                ReplicaCondition::Complete => CopyCondition::Complete,
                ReplicaCondition::Restarted => CopyCondition::Restarted,
                ReplicaCondition::Damaged => CopyCondition::Damaged,
            };
            ReplicaCopy {
                condition,
                end: sealed.end,
                remaining_grant: sealed.remaining_grant,
                reader: SealedReplicaReader(sealed),
            }
        }))
    }
}
