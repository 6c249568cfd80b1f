//! One incarnation of a server: its log, its lease and the volumes that it owns.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::log::LogState;
use snapdisk_format::manifest::{Incarnation, Manifest};
use snapdisk_format::{LogId, VolumeId};
use snapdisk_log::lease::{Fenced, Lease};
use snapdisk_log::takeover;
use snapdisk_records::{ObjectError, Versioned};
use snapdisk_runtime::{Instant, Runtime, Watch};
use snapdisk_store::Store;
use tokio::sync::Semaphore;

use crate::acquisition::{AcquireError, Acquirer};
use crate::buffer::WriteBuffer;
use crate::config::EngineConfig;
use crate::context::Context;
use crate::log::{renewal, writer};
use crate::volume::{Volume, VolumeError};

const ENCODER_SLOT_COUNT: usize = 6;
const BACKGROUND_CHECKPOINT_SLOT_COUNT: usize = 8;

#[derive(Clone)]
pub struct Engine {
    context: Arc<Context>,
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
    ) -> Result<Self, ObjectError> {
        let lease = Lease::new(runtime.clone(), config.lease_duration);
        let (log, log_state) = renewal::create_log(&runtime, &store, &config, &lease).await?;
        let context = Arc::new(Context {
            runtime,
            store,
            object_cache,
            attachment_timeout: Watch::new(config.attachment_timeout),
            owner: Incarnation { log, name, address },
            lease,
            buffer: WriteBuffer::new(config.write_buffer_bytes),
            log: Default::default(),
            volumes: Default::default(),
            encoder_slots: Semaphore::new(ENCODER_SLOT_COUNT),
            background_checkpoint_slots: Semaphore::new(BACKGROUND_CHECKPOINT_SLOT_COUNT),
            counters: Default::default(),
            config,
        });
        let guard = FenceGuard(context.clone());
        context.runtime.spawn_detached(async move {
            let context = &guard.0;
            let _tasks = [
                context.runtime.spawn(renewal::renew_lease(context.clone(), log_state)),
                context.runtime.spawn(renewal::delete_trimmed_entries(context.clone())),
                context.runtime.spawn(writer::write_entries(context.clone())),
            ];
            context.lease.wait_until_fenced().await;
            drop(guard);
        });
        Ok(Self { acquirer: Arc::new(Acquirer::new(context.clone())), context })
    }

    pub fn get_incarnation(&self) -> &Incarnation {
        &self.context.owner
    }

    /// Also applies to the attachments whose gateways are absent already.
    pub fn set_attachment_timeout(&self, timeout: Duration) {
        self.context.attachment_timeout.update(|current| *current = timeout);
    }

    pub fn get_volume(&self, id: VolumeId) -> Option<Volume> {
        self.context.volumes.lock().get(&id).cloned()
    }

    pub fn list_volumes(&self) -> Vec<Volume> {
        self.context.list_volumes()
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
        self.acquirer.acquire_volume(id, known).await
    }

    /// Starts to read a log whose `state` is closed or reclaimed. That saves the acquisitions of
    /// its volumes two reads.
    pub fn prefetch_closed_log(&self, log: LogId, state: LogState) {
        self.acquirer.closed_logs.prefetch(log, state);
    }

    /// Refuses further acquisitions, and waits for those that have started. Afterwards, the list of
    /// volumes only shrinks.
    pub async fn stop_acquisitions(&self) {
        self.acquirer.refuse_attempts();
        self.wait_for_acquisitions().await;
    }

    /// Waits for the acquisitions that have started before this call.
    pub async fn wait_for_acquisitions(&self) {
        self.acquirer.wait_for_attempts().await;
    }

    pub async fn wait_for_lease(&self) -> Result<(), Fenced> {
        self.context.lease.wait_until_held().await
    }

    /// Returns the time since which the lease has been held without a gap.
    pub fn get_lease_start(&self) -> Option<Instant> {
        self.context.lease.get_start()
    }

    /// Ends the incarnation as if its log had been found closed.
    pub fn fence(&self) {
        self.context.lease.fence();
    }

    pub fn is_fenced(&self) -> bool {
        self.context.lease.is_fenced()
    }

    pub async fn wait_until_fenced(&self) {
        self.context.lease.wait_until_fenced().await;
    }

    /// Gives up the lease and closes the log. A volume that is still owned is treated as after a
    /// crash, except that its next owner need not wait for the lease.
    pub async fn shut_down(&self) -> Result<(), ObjectError> {
        let Context { runtime, store, owner, lease, .. } = &*self.context;
        lease.fence();
        takeover::close_own_log(runtime, store, owner.log).await
    }

    pub fn get_statistics(&self) -> EngineStatistics {
        let Context { buffer, config, counters, lease, log, volumes, .. } = &*self.context;
        let volume_count = volumes.lock().len() as u64;
        EngineStatistics {
            log: self.context.owner.log,
            volume_count,
            write_buffer_used_bytes: buffer.get_used_bytes(),
            write_buffer_capacity_bytes: config.write_buffer_bytes,
            has_lease: lease.is_held(),
            log_entry_count: log.get_committed_count(),
            log_bytes: counters.log_bytes.get(),
            bulk_bytes: counters.bulk_bytes.get(),
            checkpoint_count: counters.checkpoints.get(),
        }
    }
}

/// Drops the volumes and their buffers when the incarnation's main task ends or is cancelled.
struct FenceGuard(Arc<Context>);

impl Drop for FenceGuard {
    fn drop(&mut self) {
        self.0.lease.fence();
        let volumes = std::mem::take(&mut *self.0.volumes.lock());
        for volume in volumes.into_values() {
            volume.end(VolumeError::Fenced);
        }
        self.0.log.clear();
    }
}
