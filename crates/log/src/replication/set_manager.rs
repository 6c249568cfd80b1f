//! The stored state of a replicated log: changes of its replica set, and trimming.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_format::keys;
use snapdisk_format::log::LogState;
use snapdisk_format::replication::{ReplicaMember, ReplicaSet};
use snapdisk_records::SwapOutcome;
use snapdisk_replica::ReplicaStream;
use snapdisk_runtime::{Instant, Watch};
use snapdisk_store::ETag;

use super::active_set::ActiveSet;
use super::committer::Committer;
use super::interface::{ReplicaCandidate, ReplicaProvider};
use crate::RENEWALS_PER_LEASE;
use crate::lease::Fenced;
use crate::renewal::{ConfirmedState, create_next_state, replace_log_state};
use crate::retried_writes::{overwrite_owned_record, retry_write};
use crate::state::{is_reverted, read_log_state};

/// How often the members of a set are checked.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between two attempts to create a set.
const CREATION_INTERVAL: Duration = Duration::from_secs(1);
/// A log that has had no volume for this long gives up its set.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct SetManager {
    committer: Arc<Committer>,
    confirmed_state: ConfirmedState,
    /// Held from the construction of a log state until its CAS is resolved.
    swap_lock: tokio::sync::Mutex<()>,
    set_record_etag: Mutex<Option<ETag>>,
    control: Watch<Control>,
    change_count: AtomicU64,
}

#[derive(Default)]
struct Control {
    provider: Option<Arc<dyn ReplicaProvider>>,
    last_used_at: Instant,
    /// No further set may be formed.
    is_stopped: bool,
    /// The log state names a set, or an unresolved CAS does.
    may_have_set: bool,
    /// A set is active, or the last attempt to create one has failed.
    is_attempt_complete: bool,
}

#[derive(Default)]
struct Attempts {
    last_version: u64,
    next_time: Instant,
    avoided_servers: Vec<String>,
}

impl SetManager {
    pub fn new(committer: Arc<Committer>, confirmed_state: ConfirmedState) -> Self {
        let control = Control { last_used_at: committer.log.runtime.now(), ..Control::default() };
        Self {
            committer,
            confirmed_state,
            swap_lock: tokio::sync::Mutex::default(),
            set_record_etag: Mutex::default(),
            control: Watch::new(control),
            change_count: AtomicU64::default(),
        }
    }

    pub fn get_change_count(&self) -> u64 {
        self.change_count.load(Ordering::Relaxed)
    }

    pub fn set_provider(&self, provider: Arc<dyn ReplicaProvider>) {
        self.control.update(|control| control.provider = Some(provider));
    }

    pub fn mark_used(&self) {
        let now = self.committer.log.runtime.now();
        self.control.update(|control| control.last_used_at = now);
    }

    /// Follows [`Self::mark_used`]. Returns once the log has a set, or cannot form one now.
    pub async fn wait_for_attempt(&self) {
        let is_done =
            |it: &Control| it.is_attempt_complete || it.is_stopped || it.provider.is_none();
        self.control.wait_until(is_done).await;
    }

    pub async fn clear_set(&self) {
        self.control.update(|control| control.is_stopped = true);
        self.control.wait_until(|control| !control.may_have_set).await;
    }

    /// Keeps a set while the log has volumes and the provider has members.
    pub async fn maintain_set(&self) -> Result<(), Fenced> {
        let mut attempts = Attempts::default();
        loop {
            let (mut next, stored_version) = (None, attempts.last_version);
            // A failed creation can leave replicas, which only a higher stored version discards.
            while attempts.last_version == stored_version {
                self.control.wait_for(|control| self.get_provider_if_needed(control)).await;
                self.committer.log.runtime.sleep_until(attempts.next_time).await;
                self.committer.log.get_lease().wait_until_held().await?;
                next = self.create_set(&mut attempts).await;
                self.control.update(|control| control.is_attempt_complete = next.is_none());
            }
            if let Some(set) = next {
                self.use_sets(set, &mut attempts).await?;
            }
            attempts.last_version += 1;
            self.change_set(ReplicaSet { version: attempts.last_version, members: Vec::new() })
                .await?;
            self.control.update(|control| control.may_have_set = false);
        }
    }

    /// Uses `set` and its successors, until one has none and is retired.
    async fn use_sets(&self, set: ActiveSet, attempts: &mut Attempts) -> Result<(), Fenced> {
        let mut description = set.description.clone();
        self.control.update(|control| control.may_have_set = true);
        self.change_set(description.clone()).await?;
        self.committer.activate_set(set);
        self.control.update(|control| control.is_attempt_complete = true);
        while let Some(successor) = self.prepare_replacement(&description, attempts).await {
            self.control.update(|control| control.is_attempt_complete = false);
            description = successor.description.clone();
            self.committer.add_successor(successor).await;
            self.change_set(description.clone()).await?;
            self.committer.promote_successor();
            self.control.update(|control| control.is_attempt_complete = true);
        }
        self.control.update(|control| control.is_attempt_complete = false);
        self.committer.retire_set().await;
        Ok(())
    }

    /// Advances the trim point, and repairs a damaged state. An idle log needs no PUT.
    pub async fn trim_periodically(&self) -> Result<(), Fenced> {
        let log = &self.committer.log;
        loop {
            log.runtime.sleep(log.config.lease_duration / RENEWALS_PER_LEASE).await;
            let version = self.confirmed_state.lock().version;
            let is_damaged = match read_log_state(&log.store, log.get_id()).await {
                Ok(stored) => is_reverted(&stored, version),
                Err(error) => error.is_damage(),
            };
            let _lock = self.swap_lock.lock().await;
            self.swap_state(None, is_damaged).await?;
        }
    }

    fn get_provider_if_needed(&self, control: &mut Control) -> Option<Arc<dyn ReplicaProvider>> {
        let log = &self.committer.log;
        let now = log.runtime.now();
        if log.has_sources() {
            control.last_used_at = now;
        }
        let is_needed = !control.is_stopped && now - control.last_used_at < IDLE_TIMEOUT;
        control.provider.clone().filter(|_| is_needed)
    }

    /// Returns once `set` has to be replaced, with its successor if one is available. `set` keeps
    /// acknowledging while that is created.
    async fn prepare_replacement(
        &self,
        set: &ReplicaSet,
        attempts: &mut Attempts,
    ) -> Option<ActiveSet> {
        let log = &self.committer.log;
        loop {
            log.runtime.sleep(CHECK_INTERVAL).await;
            // No set can change in a store outage, and a slow member may yet recover.
            log.wait_for_outage_recovery().await.ok()?;
            let provider = self.get_provider_if_needed(&mut self.control.lock())?;
            attempts.avoided_servers = self.committer.list_faulty_servers();
            if !attempts.avoided_servers.is_empty()
                || !set.members.iter().all(|member| provider.is_member_usable(member))
                || provider.exclude_slow_peers(self.committer.list_slow_peers()).await
            {
                log.runtime.mark_coverage("replica_set_member_lost");
                log.runtime.sleep_until(attempts.next_time).await;
                // The lease outlasts the start of an outage, and this read does not. A retired set
                // would stall all commits until the store has the whole backlog.
                drop(read_log_state(&log.store, log.get_id()).await);
                log.wait_for_outage_recovery().await.ok()?;
                return self.create_set(attempts).await;
            }
        }
    }

    async fn create_set(&self, attempts: &mut Attempts) -> Option<ActiveSet> {
        let log = &self.committer.log;
        let provider = self.get_provider_if_needed(&mut self.control.lock())?;
        attempts.next_time = log.runtime.now() + CREATION_INTERVAL;
        let candidates =
            provider.choose_members(std::mem::take(&mut attempts.avoided_servers)).await?;
        // A provider that outlives this incarnation may name the next one.
        let caller = candidates.first()?.server.log;
        if caller.get_replicated_log() != log.get_id() {
            return None;
        }
        attempts.last_version += 1;
        let (client, version) = (provider.get_client(), attempts.last_version);
        let creations = candidates.iter().enumerate().map(|(index, candidate)| {
            let observer = self.committer.create_observer(version, index);
            client.create_replica(caller, &candidate.server, log.get_id(), version, observer)
        });
        let results = join_all(creations).await;
        let (mut members, mut streams) = (Vec::new(), Vec::new());
        for (candidate, result) in candidates.into_iter().zip(results) {
            let ReplicaCandidate { server, failure_domain } = candidate;
            match result {
                Ok(stream) => {
                    members.push(ReplicaMember {
                        replica: stream.get_id(),
                        server,
                        failure_domain,
                    });
                    streams.push(stream);
                }
                Err(error) => {
                    tracing::warn!(server = server.name, %error, "could not create a replica");
                    attempts.avoided_servers.push(server.name);
                }
            }
        }
        if !attempts.avoided_servers.is_empty() || self.control.lock().is_stopped {
            streams.iter().for_each(ReplicaStream::abandon);
            return None;
        }
        Some(ActiveSet::new(ReplicaSet { version, members }, streams))
    }

    async fn change_set(&self, set: ReplicaSet) -> Result<(), Fenced> {
        let servers: Vec<_> = set.members.iter().map(|member| member.server.name.clone()).collect();
        let has_same_members = self.confirmed_state.lock().get_replica_members() == set.members;
        // The copies are first, since the state's change lets members discard the previous replicas.
        let store_copy = self.committer.log.set_copy.store_set(set.clone());
        // After a member's failure, commits wait for the change. So no periodic CAS may precede it.
        let (_lock, ..) =
            futures::join!(self.swap_lock.lock(), store_copy, self.store_set_record(&set));
        self.swap_state(Some(set), false).await?;
        if has_same_members {
            return Ok(());
        }
        self.change_count.fetch_add(1, Ordering::Relaxed);
        tracing::info!(log = %self.committer.log.get_id(), ?servers, "the replica set has changed");
        Ok(())
    }

    /// Stores the copy that names the members if the states of both logs are damaged.
    async fn store_set_record(&self, set: &ReplicaSet) {
        let log = &self.committer.log;
        let key = keys::get_replica_set_key(log.get_id());
        let etag = self.set_record_etag.lock().clone();
        let stored_etag = overwrite_owned_record(&log.runtime, &log.store, &key, etag, set).await;
        *self.set_record_etag.lock() = Some(stored_etag);
    }

    /// Stores the current trim point, and `set` if there is one. Repeats the CAS until its outcome
    /// is known, since an earlier attempt may be applied at any time before that. The caller holds
    /// `swap_lock`.
    async fn swap_state(&self, set: Option<ReplicaSet>, is_damaged: bool) -> Result<(), Fenced> {
        let log = &self.committer.log;
        log.get_lease().wait_until_held().await?;
        let current = self.confirmed_state.lock().clone();
        let proven_end = log.get_positions().stored;
        let mut next = create_next_state(log, &current).ok_or(Fenced)?;
        if let (Some(replication), Some(set)) = (&mut next.replication, set) {
            replication.set = set;
        } else if !is_damaged && has_same_entries_and_volumes(&current, &next) {
            return Ok(());
        }
        match retry_write(&log.runtime, || replace_log_state(log, &current, &next)).await {
            SwapOutcome::Applied(state) => *self.confirmed_state.lock() = Arc::new(state),
            SwapOutcome::Superseded(_) => return Err(Fenced),
        }
        self.committer.trim_replicas(proven_end);
        Ok(())
    }
}

fn has_same_entries_and_volumes(left: &LogState, right: &LogState) -> bool {
    left.trim_point == right.trim_point
        && left.trimmed_ranges == right.trimmed_ranges
        && left.stored_end == right.stored_end
        && left.retained_entries == right.retained_entries
        && left.volumes == right.volumes
}
