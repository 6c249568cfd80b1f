//! One incarnation of a server: its log, its lease and the volumes that it owns.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::log::LogState;
use snapdisk_format::manifest::{Durability, Incarnation, Manifest};
use snapdisk_format::{LogId, VolumeId};
use snapdisk_log::fence::SetFencer;
use snapdisk_log::lease::Fenced;
use snapdisk_log::ownership::Ownership;
use snapdisk_log::replication::{ReplicaProvider, ReplicationStatus};
use snapdisk_log::{Log, start_log, takeover};
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::Store;

use crate::acquisition::{AcquireError, Acquirer, KnownManifest};
use crate::config::EngineConfig;
use crate::context::Context;
use crate::log_cache::{LogCache, compute_backlog_limit};
use crate::logs::Logs;
use crate::volume::{Volume, VolumeRegistry};

#[derive(Clone)]
pub struct Engine(Arc<Shared>);

struct Shared {
    context: Arc<Context>,
    incarnation: Incarnation,
    log: Arc<Log>,
    logs: Arc<Logs>,
    volumes: Arc<VolumeRegistry>,
    acquirer: Arc<Acquirer>,
}

/// Totals since the start of the incarnation, and current levels.
#[derive(Clone, Debug, Default)]
pub struct EngineStatistics {
    /// Names the incarnation.
    pub log: LogId,
    pub volume_count: u64,
    pub write_buffer_used_bytes: u64,
    pub write_buffer_capacity_bytes: u64,
    pub has_lease: bool,
    pub log_entry_count: u64,
    pub log_bytes: u64,
    pub bulk_bytes: u64,
    pub checkpoint_count: u64,
}

impl Engine {
    /// Creates a log, and keeps its lease renewed until the engine is fenced.
    pub async fn start(
        runtime: Runtime,
        store: Store,
        object_cache: ObjectCache,
        config: EngineConfig,
        name: String,
        address: String,
        log_shard_index: usize,
    ) -> Result<Self, ObjectError> {
        let volumes = Arc::new(VolumeRegistry::default());
        let log_config = config.create_log_config(object_cache.get_config().is_compression_enabled);
        let backlog_limit = compute_backlog_limit(&object_cache, &config);
        let context =
            Context::new(runtime.clone(), store.clone(), object_cache, config, backlog_limit);
        let context = Arc::new(context);
        let sink = Box::new(LogCache::new(&context, volumes.clone()));
        let log = start_log(runtime.clone(), store, log_config, log_shard_index, sink).await?;
        let guard = VolumeGuard { log: log.clone(), volumes: volumes.clone() };
        let dirty_block_total = context.dirty_block_total.clone();
        runtime.spawn_detached(async move {
            tokio::select! {
                biased;
                () = guard.log.get_lease().wait_until_fenced() => {}
                () = dirty_block_total.publish_levels(|| guard.volumes.refresh_dirty_levels()) => {}
            }
            drop(guard);
        });
        let incarnation = Incarnation { log: log.get_id(), name, address };
        let logs = Logs::start(context.clone(), log.clone(), volumes.clone());
        let acquirer =
            Acquirer::new(context.clone(), incarnation.clone(), logs.clone(), volumes.clone());
        let acquirer = Arc::new(acquirer);
        Ok(Self(Arc::new(Shared { context, incarnation, log, logs, volumes, acquirer })))
    }

    pub fn get_incarnation(&self) -> &Incarnation {
        &self.0.incarnation
    }

    /// Returns the incarnations that this one has replaced. A name and an address do not identify
    /// them, since a paused server can resume beside a replacement that has both.
    pub fn list_earlier_logs(&self) -> Vec<LogId> {
        self.0.context.earlier_logs.lock().clone()
    }

    pub fn set_earlier_logs(&self, logs: Vec<LogId>) {
        *self.0.context.earlier_logs.lock() = logs;
    }

    /// Also applies to the attachments whose gateways are absent already.
    pub fn set_attachment_timeout(&self, timeout: Duration) {
        self.0.context.attachment_timeout.update(|current| *current = timeout);
    }

    /// Must precede the acquisition of a marked volume. Without a fencer, this server marks none.
    pub fn set_fencer(&self, fencer: Arc<dyn SetFencer>) {
        self.0.context.fencer.update(|current| *current = Some(fencer));
    }

    pub fn get_ownership(&self) -> &Ownership {
        self.0.log.get_ownership()
    }

    /// Returns once this server has begun to mark a volume.
    pub async fn wait_for_peer_set_request(&self) {
        self.0.context.is_peer_set_requested.wait_until(|&is_requested| is_requested).await;
    }

    /// Marks the volumes whose sessions were opened before the activation of marks.
    pub fn mark_used_volumes(&self) {
        self.list_volumes().iter().for_each(Volume::mark_if_used);
    }

    /// Without a provider, replicated volumes commit through the store.
    pub fn set_replica_provider(&self, provider: Arc<dyn ReplicaProvider>) {
        self.0.logs.set_replica_provider(provider);
    }

    /// Returns `None` before the first acquisition of a replicated volume, and once fenced.
    pub fn get_replication_status(&self) -> Option<ReplicationStatus> {
        self.0.logs.get_replicated_log().map(|log| log.get_status())
    }

    /// Tries to form a replica set for a volume that is about to move here. Without one, that volume
    /// would stall in a store outage that follows its acquisition. The caller adds a timeout.
    pub async fn prepare_replica_set(&self) {
        if self.0.logs.open_replicated_log().await.is_ok()
            && let Some(log) = self.0.logs.get_replicated_log()
        {
            log.wait_for_set_attempt().await;
        }
    }

    /// Returns once a takeover would need no replica, or the engine is fenced. From then on,
    /// replicated volumes commit through the store.
    pub async fn clear_replica_set(&self) {
        if let Some(log) = self.0.logs.remove_replica_provider() {
            log.clear_set().await;
        }
    }

    /// Uploads the backlog of a store outage at full speed from now on, since releases wait for it.
    pub fn stop_backlog_pacing(&self) {
        if let Some(log) = self.0.logs.get_replicated_log() {
            log.get_log().stop_backlog_pacing();
        }
    }

    pub fn get_volume(&self, id: VolumeId) -> Option<Volume> {
        self.0.volumes.get_volume(id)
    }

    pub fn list_volumes(&self) -> Vec<Volume> {
        self.0.volumes.list_volumes()
    }

    /// Returns the volume, acquiring it if it has no owner or its owner's log is closed.
    ///
    /// `known` saves a read, and may be stale. Concurrent calls share one attempt, which continues
    /// if they are cancelled.
    pub async fn acquire_volume(
        &self,
        id: VolumeId,
        known: Option<Versioned<Manifest>>,
    ) -> Result<Volume, AcquireError> {
        self.0.acquirer.acquire_volume(id, known.map(KnownManifest::Recent)).await
    }

    /// Replaces `draft`, a manifest in the state `Creating`, with `content` and this owner.
    pub async fn acquire_new_volume(
        &self,
        draft: Versioned<Manifest>,
        content: Manifest,
    ) -> Result<Volume, AcquireError> {
        let (id, content) = (draft.id, Box::new(content));
        self.0.acquirer.acquire_volume(id, Some(KnownManifest::Draft { draft, content })).await
    }

    /// Until the result is dropped, an acquisition of `id` enables the volume's write cache. That
    /// saves the caller's write-back session a manifest update.
    pub fn expect_write_back_session(&self, id: VolumeId) -> impl Send + use<> {
        self.0.acquirer.expect_write_back_session(id)
    }

    /// Starts to read a log whose `state` is closed or reclaimed. That saves the acquisitions of
    /// its volumes two reads.
    pub fn prefetch_closed_log(&self, log: LogId, state: LogState) {
        self.0.acquirer.closed_logs.prefetch(log, state);
    }

    /// Refuses further acquisitions, and waits for those that have started. Afterwards, the list of
    /// volumes only shrinks. The server must then exit.
    pub async fn stop_acquisitions(&self) {
        self.0.context.is_stopping.store(true, Ordering::Relaxed);
        self.0.acquirer.refuse_attempts();
        self.wait_for_acquisitions().await;
    }

    /// While the log's shard is down and others work, the manifest commits of the volumes on those wait neither
    /// for the lease nor for an entry. Their CAS fails after any takeover, so the wait only avoids useless pauses.
    /// Each call also updates [`Volume::is_stalled_by_log`].
    pub fn set_log_unavailable(&self, is_unavailable: bool) {
        let set_status = |log: &Log, can_commit: bool| {
            log.is_stalled.store(is_unavailable && !can_commit, Ordering::Relaxed);
            log.is_unavailable.update(|current| *current = is_unavailable);
        };
        set_status(&self.0.log, false);
        if let Some(replicated) = self.0.logs.get_replicated_log() {
            set_status(replicated.get_log(), replicated.is_set_committing());
        }
    }

    pub fn is_log_unavailable(&self) -> bool {
        *self.0.log.is_unavailable.lock()
    }

    pub fn count_running_acquisitions(&self) -> usize {
        self.0.acquirer.count_attempts()
    }

    /// Waits for the acquisitions that have started before this call.
    pub async fn wait_for_acquisitions(&self) {
        self.0.acquirer.wait_for_attempts().await;
    }

    pub async fn wait_for_lease(&self) -> Result<(), Fenced> {
        self.0.log.get_lease().wait_until_held().await
    }

    /// Returns the time since which the lease has been held without a gap.
    pub fn get_lease_start(&self) -> Option<Instant> {
        self.0.log.get_lease().get_start()
    }

    /// Like [`Self::get_lease_start`], but ignores the gaps that slow renewals leave.
    pub fn get_renewal_start(&self) -> Option<Instant> {
        self.0.log.get_lease().get_renewal_start()
    }

    /// Ends the incarnation as if its log had been found closed.
    pub fn fence(&self) {
        self.0.log.get_lease().fence();
    }

    /// Ends the incarnation if it neither owns nor acquires a volume, and returns whether it did.
    pub fn fence_if_empty(&self) -> bool {
        self.0.acquirer.fence_if_empty()
    }

    pub fn is_fenced(&self) -> bool {
        self.0.log.get_lease().is_fenced()
    }

    pub async fn wait_until_fenced(&self) {
        self.0.log.get_lease().wait_until_fenced().await;
    }

    /// Gives up the lease and closes the log. A volume that is still owned is treated as after a
    /// crash, except that its next owner need not wait for the lease.
    pub async fn shut_down(&self) -> Result<(), ObjectError> {
        let Context { runtime, store, .. } = &*self.0.context;
        self.fence();
        takeover::close_own_log(runtime, store, self.0.log.get_id()).await
    }

    /// Under pressure, the write buffer admits a fraction of its capacity.
    pub fn set_memory_pressure(&self, has_memory_pressure: bool) {
        self.0.context.buffer.set_memory_pressure(has_memory_pressure);
    }

    /// Returns the 90th percentile of the time from a small batch's enqueue to its acknowledgement,
    /// for the batches of `class` since the previous call.
    pub fn take_commit_wait(&self, class: Durability) -> Option<Duration> {
        self.0.context.counters.commit_waits.take_p90(class)
    }

    pub fn get_statistics(&self) -> EngineStatistics {
        let Context { buffer, config, counters, .. } = &*self.0.context;
        let log = &self.0.log;
        EngineStatistics {
            log: log.get_id(),
            volume_count: self.0.volumes.count_volumes(),
            write_buffer_used_bytes: buffer.get_used_bytes(),
            write_buffer_capacity_bytes: config.write_buffer_bytes,
            has_lease: log.get_lease().is_held(),
            log_entry_count: log.get_stored_end().0,
            log_bytes: log.get_stored_bytes(),
            bulk_bytes: counters.bulk_bytes.get(),
            checkpoint_count: counters.checkpoints.get(),
        }
    }
}

/// Ends the volumes of `log` when the task that awaits its fencing ends or is cancelled.
struct VolumeGuard {
    log: Arc<Log>,
    volumes: Arc<VolumeRegistry>,
}

impl Drop for VolumeGuard {
    fn drop(&mut self) {
        self.log.get_lease().fence();
        self.volumes.end_fenced_volumes(self.log.get_id());
        self.volumes.end_fenced_volumes(self.log.get_id().get_replicated_log());
    }
}
