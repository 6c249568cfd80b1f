//! Fences the peer sets of closed logs, and reports the servers that a fence waits for.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use snapdisk_api::WaitingLog;
use snapdisk_format::LogId;
use snapdisk_format::log::LogState;
use snapdisk_format::log::peer_set::{FenceStatus, SetMember};
use snapdisk_format::manifest::Incarnation;
use snapdisk_log::fence::{
    FenceError, FencePurpose, SetFencer, UnfencedSet, find_unfenced_set, raise_fence_status,
    read_owner_process,
};
use snapdisk_log::rebuild::read_or_rebuild_log_state;
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::ObjectError;
use snapdisk_volume::Engine;

use super::streams::{FenceLog, get_host};
use crate::membership::identity::Identity;
use crate::membership::{Membership, is_named};
use crate::node::Node;
use crate::peers::Peers;

const MAX_CONCURRENT_READ_COUNT: usize = 64;
/// A server may have a member's directory under another name and address. So each attempt also asks this many
/// random servers, unless it succeeds within [`SAMPLE_DELAY`].
const SAMPLED_RECIPIENT_COUNT: usize = 32;
const SAMPLE_DELAY: Duration = Duration::from_millis(50);

type SharedResult<T> = Shared<BoxFuture<'static, Result<T, FenceError>>>;

/// A set that may still confirm replies.
#[derive(Clone)]
struct Target {
    /// The owner is first.
    members: Vec<SetMember>,
    may_have_peers: bool,
}

impl Target {
    fn has_member(&self, server: &str) -> bool {
        self.members.iter().any(|member| is_named(&member.server, server))
    }

    fn list_names(&self) -> Vec<String> {
        self.members.iter().map(|member| member.server.name.clone()).collect()
    }
}

/// One attempt to fence a log, which all of its volumes share.
#[derive(Clone)]
struct Attempt {
    target: SharedResult<Option<Target>>,
    result: SharedResult<()>,
    /// Stores [`FenceStatus::Complete`] after a successful `result`.
    record: SharedResult<()>,
    /// Stores [`FenceStatus::Awaited`]. It runs only if a caller cannot continue without the fence.
    report: SharedResult<()>,
}

pub(crate) struct Fencer {
    node: Arc<Node>,
    membership: Arc<Membership>,
    identity: Arc<Identity>,
    peers: Arc<Peers>,
    attempts: Mutex<BTreeMap<LogId, Attempt>>,
}

impl Fencer {
    pub fn new(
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
            attempts: Mutex::default(),
        })
    }

    pub fn install_fencer(self: &Arc<Self>, engine: &Engine) {
        engine.set_fencer(Arc::new(WeakFencer(Arc::downgrade(self))));
    }

    /// Starts an attempt in the background. The closed `state` of `log` saves it a read.
    pub fn start_fence(self: &Arc<Self>, log: LogId, state: &LogState) {
        if state.peer_set.is_some() {
            self.start_attempt(log, Some(state));
        }
    }

    /// Like [`Self::start_fence`], but returns once the attempt has failed or its result is stored.
    pub async fn finish_fence(self: &Arc<Self>, log: LogId, state: &LogState) {
        if state.peer_set.is_some() {
            drop(self.start_attempt(log, Some(state)).record.await);
        }
    }

    pub async fn fence_log(
        self: &Arc<Self>,
        log: LogId,
        purpose: FencePurpose,
    ) -> Result<(), FenceError> {
        let Attempt { target, result, report, .. } = self.start_attempt(log, None);
        let Some(target) = target.await? else { return Ok(()) };
        if purpose == FencePurpose::UnattachedVolume && !target.may_have_peers {
            return Ok(());
        }
        let result = result.await;
        if result.is_err() && purpose != FencePurpose::MarkReplacement {
            report.await?;
        }
        result
    }

    /// Returns the logs of `members` whose fences a volume waits for. With `server`, only those
    /// whose sets have that member.
    pub async fn list_awaited_logs(
        &self,
        members: Vec<Incarnation>,
        server: Option<&str>,
    ) -> Result<Vec<(LogId, WaitingLog)>, ObjectError> {
        let describe_log = |Incarnation { log, name, .. }| async move {
            let state = match read_log_state(&self.node.store, log).await {
                Ok(state) if state.fence_status == FenceStatus::Awaited => state,
                Err(error) if !error.is_damage() => return Err(error),
                _ => return Ok(None),
            };
            let volume_count = state.volumes.len() as u64;
            let target = self.find_target(log, &state).await?;
            let target = target.filter(|target| server.is_none_or(|it| target.has_member(it)));
            Ok(target.map(|target| {
                let awaited_servers = target.list_names();
                (
                    log,
                    WaitingLog {
                        owner: name,
                        volume_count,
                        awaited_servers,
                        is_awaiting_fence: true,
                    },
                )
            }))
        };
        let logs = stream::iter(members).map(describe_log).buffered(MAX_CONCURRENT_READ_COUNT);
        logs.try_filter_map(|log| ready(Ok(log))).try_collect().await
    }

    /// Counts `server` as fenced for the closed `log`, if no member of its set answers.
    pub async fn declare_member_lost(
        self: &Arc<Self>,
        log: LogId,
        server: &str,
    ) -> Result<(), ObjectError> {
        let Node { runtime, store, .. } = &*self.node;
        let Attempt { target, result, .. } = self.start_attempt(log, None);
        let has_member = matches!(target.await, Ok(Some(target)) if target.has_member(server));
        match result.await {
            Err(FenceError::AwaitingServers(_)) if has_member => {
                tracing::warn!(%log, server, "an operator has declared a member of a peer set lost");
                runtime.mark_coverage("peer_set_member_declared_lost");
                raise_fence_status(runtime, store, log, FenceStatus::Complete).await
            }
            Err(FenceError::Object(error)) => Err(error),
            _ => Ok(()),
        }
    }

    /// The attempt continues if its callers are cancelled. Its result is kept for `monitor_interval`,
    /// which limits the rate of attempts.
    fn start_attempt(self: &Arc<Self>, log: LogId, state: Option<&LogState>) -> Attempt {
        let create_attempt = || {
            let target = self.clone().read_target(log, state.cloned()).boxed().shared();
            let result = self.clone().fence_target(log, target.clone()).boxed().shared();
            let report = self.clone().report_wait(log, target.clone()).boxed().shared();
            let record = self.clone().record_fence(log, target.clone(), result.clone());
            let attempt = Attempt { target, result, record: record.boxed().shared(), report };
            self.node.runtime.spawn_detached(self.clone().finish_attempt(log, attempt.clone()));
            attempt
        };
        self.attempts.lock().entry(log).or_insert_with(create_attempt).clone()
    }

    async fn finish_attempt(self: Arc<Self>, log: LogId, attempt: Attempt) {
        let _guard = AttemptGuard { fencer: &self, log };
        if let Err(FenceError::Object(error)) = attempt.record.await {
            tracing::warn!(%log, %error, "cannot fence the peer set of a log");
        }
        self.node.runtime.sleep(self.node.config.monitor_interval).await;
    }

    async fn record_fence(
        self: Arc<Self>,
        log: LogId,
        target: SharedResult<Option<Target>>,
        result: SharedResult<()>,
    ) -> Result<(), FenceError> {
        let Node { runtime, store, .. } = &*self.node;
        result.await?;
        if target.await?.is_some() {
            raise_fence_status(runtime, store, log, FenceStatus::Complete).await?;
        }
        Ok(())
    }

    async fn read_target(
        self: Arc<Self>,
        log: LogId,
        state: Option<LogState>,
    ) -> Result<Option<Target>, FenceError> {
        let state = match state {
            Some(state) => state,
            None => {
                read_or_rebuild_log_state(&self.node.runtime, &self.node.store, log).await?.value
            }
        };
        // The owner of an open log could replace the fenced member.
        if !state.is_closed() {
            return Err(FenceError::NotClosed(log));
        }
        Ok(self.find_target(log, &state).await?)
    }

    async fn find_target(
        &self,
        log: LogId,
        state: &LogState,
    ) -> Result<Option<Target>, ObjectError> {
        // The set of a copied log confirms replies only for the original bucket.
        if self.identity.is_copied_log(log) {
            return Ok(None);
        }
        Ok(match find_unfenced_set(&self.node.store, log, state).await? {
            None => None,
            Some(UnfencedSet::Known(set)) => {
                let members = set.iterate_members().cloned().collect();
                Some(Target { members, may_have_peers: !set.peers.is_empty() })
            }
            // A log without a member entry has been reclaimed, and so needs no fence.
            Some(UnfencedSet::Unknown) => {
                let members = self.membership.refresh_members().await?;
                // The exit of the owner is a fence for any set. An empty description proves no exit.
                let process = read_owner_process(&self.node.store, log).await?.unwrap_or_default();
                members.iter().find(|member| member.log == log).map(|owner| Target {
                    members: vec![SetMember { server: owner.clone(), process }],
                    may_have_peers: true,
                })
            }
        })
    }

    /// A refused connection, another process at a member's address and a timeout prove nothing.
    async fn fence_target(
        self: Arc<Self>,
        log: LogId,
        target: SharedResult<Option<Target>>,
    ) -> Result<(), FenceError> {
        let Some(target) = target.await? else { return Ok(()) };
        let request = FenceLog { log, members: target.members.clone() };
        let recipients = self.list_recipients(&target);
        let ask_sample = async {
            self.node.runtime.sleep(SAMPLE_DELAY).await;
            self.ask_recipients(&self.sample_other_members(&recipients), &request).await
        };
        let likely_recipients = Vec::from_iter(recipients.values().cloned());
        let rounds =
            [self.ask_recipients(&likely_recipients, &request).boxed(), ask_sample.boxed()];
        if !FuturesUnordered::from_iter(rounds).any(ready).await {
            // `target` can come from a caller's log state that precedes a stored fence or declaration.
            return match self.read_target(log, None).await? {
                Some(target) => Err(FenceError::AwaitingServers(target.list_names())),
                None => Ok(()),
            };
        }
        self.node.runtime.mark_coverage("peer_set_fenced");
        Ok(())
    }

    /// Returns whether one of `recipients` reports the fence.
    async fn ask_recipients(&self, recipients: &[Incarnation], request: &FenceLog) -> bool {
        let answers = FuturesUnordered::new();
        for recipient in recipients {
            answers.push(self.peers.query_peer(recipient, request.clone()));
        }
        answers.any(|answer| ready(answer == Some(true))).await
    }

    fn sample_other_members(&self, recipients: &BTreeMap<LogId, Incarnation>) -> Vec<Incarnation> {
        let mut members = self.membership.get_members().to_vec();
        members.retain(|member| !recipients.contains_key(&member.log));
        members.sort_by_cached_key(|_| self.node.runtime.random_u64());
        members.truncate(SAMPLED_RECIPIENT_COUNT);
        members
    }

    /// Returns the members of `target`, and the servers that may be able to prove the exit of one.
    fn list_recipients(&self, target: &Target) -> BTreeMap<LogId, Incarnation> {
        let set_servers = target.members.iter().map(|member| &member.server);
        let may_prove_exit = |server: &&Incarnation| {
            let host = get_host(&server.address);
            set_servers.clone().any(|it| it.name == server.name || get_host(&it.address) == host)
        };
        let (members, engine) = (self.membership.get_members(), self.node.get_latest_engine());
        let servers = members.iter().filter(may_prove_exit).chain(set_servers.clone());
        servers.chain([engine.get_incarnation()]).map(|it| (it.log, it.clone())).collect()
    }

    async fn report_wait(
        self: Arc<Self>,
        log: LogId,
        target: SharedResult<Option<Target>>,
    ) -> Result<(), FenceError> {
        let Node { runtime, store, .. } = &*self.node;
        let Some(target) = target.await? else { return Ok(()) };
        runtime.record_event(&crate::events::FENCE_AWAITED);
        self.membership.restore_member(&target.members[0].server).await?;
        Ok(raise_fence_status(runtime, store, log, FenceStatus::Awaited).await?)
    }
}

/// Removes an attempt, which holds its [`Fencer`], even if the attempt's task is cancelled.
struct AttemptGuard<'a> {
    fencer: &'a Fencer,
    log: LogId,
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        self.fencer.attempts.lock().remove(&self.log);
    }
}

/// The engine holds it, and [`Fencer`] holds the engine, so the reference is weak.
struct WeakFencer(Weak<Fencer>);

impl SetFencer for WeakFencer {
    fn fence_log(
        &self,
        log: LogId,
        purpose: FencePurpose,
    ) -> BoxFuture<'_, Result<(), FenceError>> {
        async move { self.0.upgrade().ok_or(FenceError::Stopped)?.fence_log(log, purpose).await }
            .boxed()
    }
}
