//! Failure detection: polls another server's log state, and closes the log when its lease expires
//! or its process exits.
//!
//! The engine's takeover is safe whenever it runs. This module decides when it is also justified:
//! a missing renewal says nothing about its server while the store fails for everyone.

pub(crate) mod eviction;
pub(crate) mod exit_detection;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, WeakShared, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, keys};
use snapdisk_log::rebuild::read_or_rebuild_log_state;
use snapdisk_log::takeover::{
    close_log, get_lease_wait, read_log_state, revoke_log, start_sealing,
};
use snapdisk_log::{MAX_LEASE_DURATION, RENEWALS_PER_LEASE};
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::{Instant, Task, Watch};
use snapdisk_store::{ETag, PutOutcome};

use crate::failure_detection::exit_detection::{ExitDetector, ExitEvidence};
use crate::membership::identity::Identity;
use crate::membership::replicated_logs::read_replicated_state;
use crate::membership::{Membership, iterate_ring};
use crate::node::Node;
use crate::peers::Peers;
use crate::probes::GetStatus;
use crate::request::ServerRequest;

/// The members that a server confirms in advance, so that it has addresses to report to gateways.
/// They are evenly spaced in the ring.
const CONFIRMED_SUCCESSOR_COUNT: usize = 16;

/// Polling stops when all clones are dropped.
pub(crate) type LogWatch = Shared<Task<Arc<ClosedLog>>>;
type WeakLogWatch = WeakShared<Task<Arc<ClosedLog>>>;

#[derive(Debug, Serialize, Deserialize)]
pub struct ClosedLog {
    pub id: LogId,
    /// Its phase is closed or reclaimed.
    pub state: LogState,
}

/// The evidence that one version of a log state has not been renewed.
struct LeaseObservation {
    version: u64,
    /// The start of the watcher's own lease.
    lease_start: Option<Instant>,
    /// Evidence from before a failed or late renewal of the watcher is invalid.
    renewal_start: Option<Instant>,
    since: Instant,
}

/// A period in which a member that answers has had no lease, although late renewals may have arrived.
struct LeaseGap {
    /// The start of the watcher's own lease. Evidence from before a gap in that lease is invalid.
    lease_start: Option<Instant>,
    since: Instant,
    /// Since then, the shard of the log has applied each of the watcher's writes, or a rival's, promptly.
    writable_since: Option<Instant>,
    probe: Option<ShardProbe>,
}

/// An object beside a member's log state.
struct ShardProbe {
    node: Arc<Node>,
    key: String,
    etag: Option<ETag>,
}

impl ShardProbe {
    /// Reports whether the shard has applied this write or a rival's. A refusal would prove
    /// nothing, since a faulty shard can refuse every condition.
    async fn write_object(&mut self, timeout: Duration) -> bool {
        let Node { runtime, store, .. } = &*self.node;
        let content = format!("{:016x}", runtime.random_u64());
        let write = store.compare_and_swap(&self.key, self.etag.as_ref(), content.into());
        self.etag = match runtime.timeout(timeout, write).await {
            Ok(Ok(PutOutcome::Applied(etag))) => Some(etag),
            Ok(Ok(PutOutcome::Superseded(object))) => object.map(|object| object.etag),
            _ => return false,
        };
        true
    }

    fn delete_object(&self) {
        let (node, keys) = (self.node.clone(), [self.key.clone()]);
        self.node.runtime.spawn_detached(async move {
            drop(node.runtime.timeout(node.config.request_timeout, node.store.delete(&keys)).await);
        });
    }
}

/// The reason to stop waiting for a server's answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum OwnerLoss {
    #[error("server {name} has lost its lease")]
    LogClosed { name: String, log: Arc<ClosedLog> },
    #[error("server {name} has been unreachable for {duration:?}")]
    Unreachable { name: String, duration: Duration },
}

/// Detects the members that have lost their lease or are unreachable.
pub struct FailureDetector {
    node: Arc<Node>,
    membership: Arc<Membership>,
    identity: Arc<Identity>,
    peers: Arc<Peers>,
    log_watches: Mutex<BTreeMap<LogId, WeakLogWatch>>,
}

impl FailureDetector {
    pub(crate) fn new(
        node: &Arc<Node>,
        membership: &Arc<Membership>,
        identity: &Arc<Identity>,
        peers: &Arc<Peers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            membership: membership.clone(),
            identity: identity.clone(),
            peers: peers.clone(),
            log_watches: Mutex::default(),
        })
    }

    /// Makes one attempt, which fails as `Unavailable` if `member` dies or becomes unreachable.
    pub async fn call_peer<R: ServerRequest>(
        self: &Arc<Self>,
        member: &Incarnation,
        request: R,
    ) -> Result<R::Response, ApiError> {
        tokio::select! {
            biased;
            result = self.peers.send_server_request(member, request) => result,
            loss = self.wait_until_lost(member) => {
                Err(ApiError::new(ErrorCode::Unavailable, loss.to_string()))
            }
        }
    }

    /// Runs beside a request to `member`, and returns when no answer can be expected. It sends
    /// nothing at first, so a prompt answer costs no store request.
    pub async fn wait_until_lost(self: &Arc<Self>, member: &Incarnation) -> OwnerLoss {
        self.node.runtime.sleep(self.node.config.monitor_interval / 2).await;
        let (name, duration) = (member.name.clone(), self.node.config.unreachable_timeout);
        tokio::select! {
            biased;
            log = self.watch_log(member) => OwnerLoss::LogClosed { name, log },
            () = self.peers.wait_until_unreachable(member, duration) => {
                OwnerLoss::Unreachable { name, duration }
            }
        }
    }

    /// Reports whether `member` is confirmed, after one call to it if that is needed.
    pub async fn confirm_member(&self, member: &Incarnation) -> bool {
        self.identity.is_member_confirmed(member)
            || self.peers.query_peer(member, GetStatus).await.is_some()
    }

    pub(crate) async fn confirm_successors(self: Arc<Self>) {
        loop {
            let members = self.membership.get_members();
            self.identity.retain_confirmed_members(&members);
            let successors =
                iterate_ring(&members, self.node.get_latest_engine().get_incarnation().log);
            let step = members.len().saturating_sub(1).div_ceil(CONFIRMED_SUCCESSOR_COUNT).max(1);
            let successors: Vec<_> = successors.step_by(step).collect();
            join_all(successors.into_iter().map(|member| self.confirm_member(member))).await;
            self.node.runtime.sleep(self.node.config.monitor_interval).await;
        }
    }

    /// All users of one log share one watch, so its cost does not grow with their number.
    pub(crate) fn watch_log(self: &Arc<Self>, member: &Incarnation) -> LogWatch {
        let mut watches = self.log_watches.lock();
        if let Some(watch) = watches.get(&member.log).and_then(WeakShared::upgrade) {
            return watch;
        }
        watches.retain(|_, watch| watch.upgrade().is_some());
        let watch = self.node.runtime.spawn(self.clone().run_log_watch(member.clone())).shared();
        watches.extend(watch.downgrade().map(|weak| (member.log, weak)));
        watch
    }

    async fn run_log_watch(self: Arc<Self>, member: Incarnation) -> Arc<ClosedLog> {
        let Self { node, membership, peers, .. } = &*self;
        let exit_detector = ExitDetector { node, membership, peers, member: &member };
        let exit_evidence = Watch::default();
        let poll = async {
            loop {
                match self.poll_until_closed(&member, &exit_evidence).await {
                    Ok(state) => return Arc::new(ClosedLog { id: member.log, state }),
                    Err(error) => {
                        tracing::error!(server = member.name, %error, "cannot watch a log");
                    }
                }
                node.runtime.sleep(node.config.member_refresh_interval).await;
            }
        };
        tokio::select! {
            biased;
            log = poll => log,
            never = exit_detector.update_evidence(&exit_evidence) => match never {},
        }
    }

    async fn poll_until_closed(
        self: &Arc<Self>,
        member: &Incarnation,
        exit_evidence: &Watch<ExitEvidence>,
    ) -> Result<LogState, ObjectError> {
        let mut last_observation: Option<LeaseObservation> = None;
        let mut has_seen_outage = false;
        // The member has answered since its lease expired, and the store may be the cause.
        let mut has_grace_period = false;
        let mut gap: Option<LeaseGap> = None;
        loop {
            let read_start = self.node.runtime.now();
            let state = self.read_watched_state(member).await?;
            let now = self.node.runtime.now();
            let lease_duration = Duration::from_millis(state.lease_milliseconds);
            let interval = lease_duration / RENEWALS_PER_LEASE;
            let engine = self.node.get_latest_engine();
            let (lease_start, renewal_start) =
                (engine.get_lease_start(), engine.get_renewal_start());
            let is_renewed =
                last_observation.as_ref().is_some_and(|last| last.version != state.version);
            has_seen_outage = (has_seen_outage && !is_renewed)
                || lease_start.is_none()
                || last_observation
                    .as_ref()
                    .is_some_and(|last| !is_renewed && last.lease_start != lease_start)
                || now - read_start > interval;
            has_grace_period &= !is_renewed;
            if let Some(current) = &mut gap {
                if current.lease_start != lease_start
                    || state.phase != LogPhase::Open
                    || is_renewed && !self.is_without_lease(member).await
                {
                    current.probe.iter().for_each(ShardProbe::delete_object);
                    (gap, has_grace_period) = (None, false);
                } else if self.has_grace_period_ended(member, current, lease_duration).await {
                    // Unlike a sealing CAS, this succeeds between two late renewals.
                    tracing::warn!(
                        server = member.name,
                        "revoking a server that cannot renew its lease"
                    );
                    revoke_log(&self.node.runtime, &self.node.store, member.log).await?;
                    continue;
                }
            }
            let observation = last_observation
                .take()
                .filter(|last| !is_renewed && last.renewal_start == renewal_start)
                .unwrap_or(LeaseObservation {
                    version: state.version,
                    lease_start,
                    renewal_start,
                    since: now,
                });
            let (phase, unrenewed_duration) = (state.phase, now - observation.since);
            let evidence = *exit_evidence.lock();
            let has_exited =
                evidence == ExitEvidence::Confirmed && lease_start.is_some() && !state.is_rebuilt;
            let should_close = match phase {
                LogPhase::Closed { .. } | LogPhase::Reclaimed => return Ok(state.value),
                // Watching another server close the log is faster than competing with it.
                LogPhase::Sealing => unrenewed_duration >= interval,
                _ if has_exited => true,
                // The rest is awaited below, so the lease's expiry need not meet a poll.
                _ if unrenewed_duration + interval / 2 < lease_duration => false,
                LogPhase::Revoked => true,
                LogPhase::Open if !self.is_renewing(renewal_start).await => false,
                // A full link also delays pings, so this member need not answer another.
                LogPhase::Open if has_grace_period => false,
                LogPhase::Open if !self.is_answering(member, state.is_overloaded).await => true,
                LogPhase::Open if has_seen_outage => {
                    has_grace_period = true;
                    false
                }
                // With the delay until the next poll, this is one missed renewal.
                LogPhase::Open if unrenewed_duration < lease_duration + interval * 2 / 3 => false,
                LogPhase::Open => {
                    let status = self.peers.query_peer(member, GetStatus).await;
                    has_grace_period = status.is_none_or(|status| !status.is_store_unreachable);
                    !has_grace_period
                }
            };
            if lease_start.is_some() && unrenewed_duration + interval / 2 >= lease_duration {
                gap.get_or_insert(LeaseGap {
                    lease_start,
                    since: now,
                    writable_since: None,
                    probe: None,
                });
            }
            if should_close {
                let state = self.close_logs(member, state, observation.since, has_exited).await?;
                if state.is_closed() {
                    return Ok(state.value);
                }
            }
            // The lease is counted from the read that first sees a renewal. Reading a little faster
            // than the renewals, and soon again after a miss, keeps that read close behind them.
            let delay = match phase {
                _ if has_exited || evidence == ExitEvidence::Suspected => interval / 8,
                LogPhase::Open if unrenewed_duration.is_zero() => interval * 19 / 20,
                LogPhase::Sealing => interval / 8,
                _ => interval / 3,
            };
            last_observation = Some(observation);
            tokio::select! {
                biased;
                () = exit_evidence.wait_until(|current| *current > evidence) => {}
                () = self.node.runtime.sleep_until(read_start + delay) => {}
            }
        }
    }

    /// For a running member whose renewals may fail only because its shard is saturated or refuses
    /// writes. The watcher's own lease does not show that, since it may be on another shard.
    async fn has_grace_period_ended(
        &self,
        member: &Incarnation,
        gap: &mut LeaseGap,
        lease_duration: Duration,
    ) -> bool {
        let Node { runtime, config, .. } = &*self.node;
        if runtime.now() - gap.since < config.outage_grace_period {
            return false;
        }
        let probe = gap.probe.get_or_insert_with(|| ShardProbe {
            node: self.node.clone(),
            key: format!("{}probe", keys::get_log_prefix(member.log)),
            etag: None,
        });
        let is_writable = probe.write_object(lease_duration).await;
        let (now, since) = (runtime.now(), &mut gap.writable_since);
        *since = is_writable.then_some(since.unwrap_or(now));
        // The member repeats its renewal at least twice in this time.
        since.is_some_and(|since| now - since >= lease_duration * 2)
    }

    /// Returns the state of the member's own log, which is not closed if its server has renewed it,
    /// or if another server is closing it. The replicated log is closed in the background.
    async fn close_logs(
        &self,
        member: &Incarnation,
        state: Versioned<LogState>,
        observed_at: Instant,
        has_exited: bool,
    ) -> Result<Versioned<LogState>, ObjectError> {
        let Node { runtime, store, .. } = &*self.node;
        if state.phase == LogPhase::Sealing || state.is_rebuilt {
            return close_log(runtime, store, member.log, state, observed_at).await;
        }
        if !has_exited {
            runtime.sleep_until(observed_at + get_lease_wait(&state)).await;
        }
        let (attempt, replicated_state) = futures::join!(
            start_sealing(runtime, store, member.log, &state, observed_at),
            read_replicated_state(store, member)
        );
        let attempt = attempt?;
        if !attempt.is_applied {
            return Ok(attempt.state);
        }
        if has_exited {
            tracing::warn!(server = member.name, log = %member.log, "a server's process has exited");
            runtime.record_event(&crate::events::SERVER_EXIT_DETECTED);
        }
        // The member's recovery handles any failure.
        if let Ok(Some(state)) = replicated_state {
            self.membership.replicated_logs.start_closing(member, state);
        }
        attempt.finish_sealing(runtime, store).await
    }

    /// Closing a rebuilt log waits for [`MAX_LEASE_DURATION`], which outlasts a request, and each
    /// new watch restarts that wait. So the watch is retained even if all its users time out.
    async fn read_watched_state(
        self: &Arc<Self>,
        member: &Incarnation,
    ) -> Result<Versioned<LogState>, ObjectError> {
        match read_log_state(&self.node.store, member.log).await {
            Ok(state) if state.is_rebuilt => {}
            Err(error) if error.is_damage() => {}
            result => return result,
        }
        let (runtime, watch) = (self.node.runtime.clone(), self.watch_log(member));
        self.node.runtime.spawn_detached(async move {
            drop(runtime.timeout(MAX_LEASE_DURATION * 2, watch).await);
        });
        read_or_rebuild_log_state(&self.node.runtime, &self.node.store, member.log).await
    }

    /// Reports whether this server holds its lease, at the latest after the renewal in flight, and has
    /// had no late renewal since `renewal_start`.
    async fn is_renewing(&self, renewal_start: Option<Instant>) -> bool {
        let (engine, timeout) =
            (self.node.get_latest_engine(), self.node.engine_config.lease_duration);
        renewal_start.is_some()
            && matches!(
                self.node.runtime.timeout(timeout, engine.wait_for_lease()).await,
                Ok(Ok(()))
            )
            && engine.get_renewal_start() == renewal_start
    }

    async fn is_without_lease(&self, member: &Incarnation) -> bool {
        self.peers.query_peer(member, GetStatus).await.is_some_and(|status| !status.has_lease)
    }

    /// The timeout is short, because a paused server's takeover waits for it.
    /// An overloaded member's pings can be as late as its renewals.
    async fn is_answering(&self, member: &Incarnation, is_overloaded: bool) -> bool {
        if is_overloaded {
            return self.peers.is_answering_late(member).await;
        }
        let timeout = self.node.config.monitor_interval / 2;
        self.node.runtime.timeout(timeout, self.peers.is_reachable(member)).await == Ok(true)
    }
}
