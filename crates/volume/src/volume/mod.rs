//! A volume that this server owns.

mod allocator;
mod attachment;
mod background;
mod batch;
mod checkpoint;
mod checkpoint_upload;
mod commit_throttle;
mod commit_times;
mod error;
mod evicted_copy;
mod extent_map;
mod handover;
mod io_totals;
mod manifest_lock;
mod mark;
mod overlay;
mod pause;
mod pipeline;
mod read;
mod registry;
mod repair;
mod replies;
mod session;
mod session_replies;
mod spill;
mod stalled_uploads;
mod state;
mod write;

use std::sync::{Arc, Weak};
use std::time::Duration;

use snapdisk_blockmap::reader::VolumeReader;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::log::BatchRecord;
use snapdisk_format::manifest::write_loss::WriteLoss;
use snapdisk_format::manifest::{Durability, IoTotals, Manifest};
use snapdisk_format::{Epoch, VolumeId};
use snapdisk_log::Log;
use snapdisk_log::lease::{Fenced, Lease};
use snapdisk_records::Versioned;
use snapdisk_runtime::Instant;

pub use self::allocator::SegmentAllocator;
pub use self::attachment::{DetachKind, Displacement, GatewayEndpoint};
pub use self::checkpoint::{ReleaseKind, UpdateKind};
use self::commit_times::CommitTimes;
pub use self::error::VolumeError;
pub use self::handover::{GatewayWriteAge, HandoverCondition};
pub(crate) use self::registry::VolumeRegistry;
pub use self::replies::Reply;
pub use self::session::{GatewayProgress, Session, SessionKind};
pub use self::state::GatewayAbsence;
pub(crate) use self::state::MAX_GENERATION_AGE;
use self::state::{LargeCommits, State, StateCell};
pub use self::write::{OrderCheck, PreparedWrite, Write, WriteData};
use crate::context::{Context, Counter, PendingVersion};

/// One epoch of a volume. Once it has ended, every call fails.
#[derive(Clone)]
pub struct Volume(Arc<Shared>);

struct Shared {
    id: VolumeId,
    epoch: Epoch,
    class: Durability,
    /// Of the manifest and the segments.
    shard_index: usize,
    context: Arc<Context>,
    /// The log that the manifest names as the owner's. Every reply needs its lease.
    log: Arc<Log>,
    registry: Weak<VolumeRegistry>,
    reader: VolumeReader,
    state: StateCell,
    flush_count: Counter,
    io_totals: parking_lot::Mutex<IoTotals>,
    commit_times: parking_lot::Mutex<CommitTimes>,
    last_logged_batches: parking_lot::Mutex<commit_throttle::LoggedBatches>,
    /// Held for the whole of a manifest update, so that one CAS is pending at a time.
    manifest_lock: manifest_lock::ManifestLock,
    compaction_lock: tokio::sync::Mutex<()>,
    /// Each result of [`Volume::hold_snapshots`] is a clone.
    snapshot_hold: Arc<()>,
    /// When the holder of `manifest_lock` has last frozen the applied writes.
    freeze_unix_seconds: Arc<parking_lot::Mutex<u64>>,
    /// The holder of `manifest_lock` awaits these before it replies.
    snapshot_copies: parking_lot::Mutex<Vec<snapdisk_runtime::Task<()>>>,
    /// Sessions wait for it, since an undetected rollback of the acquisition would lose their writes.
    acquired_version: PendingVersion,
}

#[derive(Clone, Debug)]
pub struct VolumeStatus {
    pub session_count: usize,
    pub compaction_count: usize,
    /// The time since the last session ended or the volume was acquired. Zero while in use.
    pub idle_duration: Duration,
    /// The written blocks that no checkpoint covers yet.
    pub dirty_block_count: u64,
    pub is_replay_pending: bool,
    pub is_gateway_connected: bool,
    /// The time since the gateway's last message. `None` if this owner has had none of the attachment.
    pub gateway_idle_duration: Option<Duration>,
    pub incoming_gateway_count: usize,
    /// The total in this epoch.
    pub written_bytes: u64,
    /// The total in this epoch.
    pub flush_count: u64,
}

impl Volume {
    /// Registers a newly acquired volume, whose content is its root and then `replayed_batches`.
    pub(crate) fn open(
        context: Arc<Context>,
        log: Arc<Log>,
        registry: &Arc<VolumeRegistry>,
        manifest: Versioned<Manifest>,
        loss_age_origin: Instant,
        replayed_batches: Vec<BatchRecord>,
        acquired_version: PendingVersion,
    ) -> Result<Self, Fenced> {
        let (id, epoch, class) = (manifest.id, manifest.epoch, manifest.epoch_durability);
        let origin = manifest.origin.map(|origin| origin.volume);
        let reader = VolumeReader::new(context.object_cache.clone(), id, origin);
        let budget = match class {
            Durability::Store => context.store_commit_budget.clone(),
            Durability::Replicated => context.replicated_commit_budget.clone(),
        };
        let volume_log = log.clone();
        let large_commits =
            LargeCommits::new(budget, move || volume_log.get_ownership().has_grants());
        let io_totals = manifest.io_totals.into();
        let config = context.config.clone();
        let mut state =
            State::new(&context.runtime, config, large_commits, manifest, replayed_batches);
        state.set_loss_age_origin(loss_age_origin);
        state.share_dirty_block_budget(registry.count_volumes());
        let shared = Arc::new_cyclic(|shared: &Weak<Shared>| Shared {
            id,
            epoch,
            class,
            shard_index: context.store.get_shard_index(&get_manifest_key(id)),
            state: StateCell::new(state, shared.clone(), context.dirty_block_total.clone()),
            context,
            log,
            registry: Arc::downgrade(registry),
            reader,
            flush_count: Counter::default(),
            io_totals,
            commit_times: Default::default(),
            last_logged_batches: Default::default(),
            manifest_lock: Default::default(),
            compaction_lock: Default::default(),
            freeze_unix_seconds: Arc::default(),
            snapshot_hold: Arc::default(),
            snapshot_copies: Default::default(),
            acquired_version,
        });
        shared.log.add_source(id, Arc::<Shared>::downgrade(&shared));
        let volume = Self(shared);
        registry.insert_volume(&volume)?;
        volume.refresh_dirty_level(registry.count_volumes());
        volume.start_background_tasks();
        Ok(volume)
    }

    pub fn get_id(&self) -> VolumeId {
        self.0.id
    }

    /// Returns the last stored manifest. A reply that depends on it is a [`Reply::ManifestLookup`].
    pub fn get_manifest(&self) -> Arc<Versioned<Manifest>> {
        self.0.state.read(|state| state.get_manifest().clone())
    }

    /// Returns the last write loss, with its current age.
    pub fn get_last_write_loss(&self) -> WriteLoss {
        self.0.state.read(|state| state.get_last_write_loss(self.0.context.runtime.now()))
    }

    pub fn get_status(&self) -> VolumeStatus {
        self.0.state.read(|state| VolumeStatus {
            session_count: state.get_session_count(),
            compaction_count: state.get_compaction_count(),
            idle_duration: (state.get_idle_start())
                .map_or(Duration::ZERO, |start| self.0.context.runtime.now() - start),
            dirty_block_count: state.get_dirty_block_count(),
            is_replay_pending: state.is_replay_pending(),
            is_gateway_connected: state.is_gateway_connected(),
            gateway_idle_duration: (state.get_last_gateway_contact())
                .map(|contact| self.0.context.runtime.now() - contact),
            incoming_gateway_count: state.get_incoming_count(),
            written_bytes: state.get_written_bytes(),
            flush_count: self.0.flush_count.get(),
        })
    }

    pub fn get_max_snapshot_count(&self) -> usize {
        self.0.context.config.max_snapshot_count
    }

    /// Returns the share of the server's write buffer that is in use, by all of its volumes.
    pub fn get_buffer_utilization(&self) -> f64 {
        let context = &self.0.context;
        context.buffer.get_used_bytes() as f64 / context.config.write_buffer_bytes as f64
    }

    /// Returns why the epoch ended: [`VolumeError::Released`] or [`VolumeError::Fenced`].
    pub async fn wait_until_ended(&self) -> VolumeError {
        self.0.state.read_when(|state| state.check_not_ended().err()).await
    }

    fn get_lease(&self) -> &Lease {
        self.0.log.get_lease()
    }

    /// Call once the stored manifest no longer names the volume's log.
    fn unregister(&self) {
        // In this order, since the next epoch can be acquired once the registry lacks this one.
        self.0.log.remove_source(self.0.id);
        if let Some(registry) = self.0.registry.upgrade() {
            registry.remove_volume(self.0.id);
        }
    }

    /// Fails all further requests with `error`, and drops the buffers.
    fn end_epoch(&self, error: VolumeError) {
        drop(self.0.state.update(|state| state.end_epoch(error)));
    }

    /// Runs `future` until it completes or the epoch ends.
    fn spawn_until_ended(&self, future: impl Future<Output = ()> + Send + 'static) {
        let volume = self.clone();
        self.0.context.runtime.spawn_detached(async move {
            tokio::select! {
                biased;
                _ = volume.wait_until_ended() => {}
                () = future => {}
            }
        });
    }
}

impl std::fmt::Debug for Volume {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "volume {} at epoch {}", self.0.id, self.0.epoch)
    }
}
