//! A volume that this server owns.

mod allocator;
mod attachment;
mod background;
mod batch;
mod checkpoint;
mod error;
mod extent_map;
mod overlay;
mod pipeline;
mod read;
mod repair;
mod session;
mod spill;
mod state;
mod write;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use snapdisk_format::log::BatchRecord;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{Epoch, SegmentPosition, VolumeId};
use snapdisk_runtime::Watch;
use tokio::sync::Notify;

pub use self::allocator::SegmentAllocator;
pub use self::attachment::DetachKind;
pub use self::checkpoint::{CommitKind, ReleaseKind};
pub use self::error::VolumeError;
use self::overlay::Overlay;
pub(crate) use self::pipeline::ClosedBatch;
pub use self::session::{GatewayProgress, Session, SessionKind};
use self::state::{Dirty, Phase, Position, State, Users};
pub use self::write::{Write, WriteData};
use crate::context::Context;
use snapdisk_blockmap::reader::VolumeReader;
use snapdisk_log::lease::Fenced;
use snapdisk_records::Versioned;

/// One epoch of a volume. Once it has ended, every call fails.
#[derive(Clone)]
pub struct Volume(Arc<Shared>);

struct Shared {
    id: VolumeId,
    epoch: Epoch,
    context: Arc<Context>,
    reader: VolumeReader,
    /// Every connection waits on it. So a write wakes its waiters only if a checkpoint becomes
    /// due, and a commit through the log never does.
    state: Watch<State>,
    /// Signals that `state.durable` has advanced, or that the epoch has ended.
    durability_changed: Notify,
    /// Signals the first write after `state.flush_target`.
    has_unflushed_write: Notify,
    /// Held for the whole of a manifest change, so that one CAS is pending at a time.
    commit_lock: tokio::sync::Mutex<()>,
    compaction_lock: tokio::sync::Mutex<()>,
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
    /// The total in this epoch.
    pub written_bytes: u64,
    /// The total in this epoch.
    pub flush_count: u64,
}

impl Volume {
    /// Registers a newly acquired volume, whose content is its root and then `replayed_batches`.
    pub(crate) fn open(
        context: Arc<Context>,
        manifest: Versioned<Manifest>,
        replayed_batches: Vec<BatchRecord>,
    ) -> Result<Self, Fenced> {
        let now = context.runtime.now();
        let attachment = manifest.attachment.as_ref();
        let mut position = Position {
            sequence: manifest.covered_sequence,
            gateway: attachment.map(|attachment| attachment.position),
        };
        let mut overlay = Overlay::default();
        let mut dirty = Dirty::default();
        for BatchRecord { layout, last_sequence, gateway_position, .. } in replayed_batches {
            overlay.insert_layout(&layout);
            dirty.block_count += layout.iterate_blocks().count() as u64;
            // Attach and detach cover all earlier writes, so the batch has the same attachment.
            position = Position { sequence: last_sequence, gateway: gateway_position };
        }
        let (id, epoch) = (manifest.id, manifest.epoch);
        let reader = VolumeReader::new(
            context.object_cache.clone(),
            id,
            manifest.origin.map(|origin| origin.volume),
        );
        let state = State {
            phase: Phase::Serving,
            is_replay_pending: attachment.is_some_and(|attachment| attachment.is_replay_pending),
            manifest: Arc::new(manifest),
            manifest_stored_at: now,
            overlay,
            applied: position,
            durable: position,
            flush_target: position.sequence,
            open_batch: None,
            unlogged: VecDeque::new(),
            is_in_log_queue: false,
            needed_entries: VecDeque::new(),
            retained_entries: BTreeSet::new(),
            first_unexpired_entry: 0,
            max_generation_age: background::draw_max_generation_age(&context),
            next_segment_sequence: SegmentPosition::create_first_sequence(
                context.runtime.random_u64(),
            ),
            allocator_sequences: Vec::new(),
            dirty,
            frozen_block_count: 0,
            dirty_block_limit: background::compute_dirty_block_limit(&context),
            users: Users { last_session_end: now, last_gateway_end: now, ..Users::default() },
            written_bytes: 0,
            flush_count: 0,
        };
        let volume = Self(Arc::new(Shared {
            id,
            epoch,
            context: context.clone(),
            reader,
            state: Watch::new(state),
            durability_changed: Notify::new(),
            has_unflushed_write: Notify::new(),
            commit_lock: Default::default(),
            compaction_lock: Default::default(),
        }));
        let mut volumes = context.volumes.lock();
        // Checked under the lock, since fencing ends only the volumes that it finds there.
        if context.lease.is_fenced() {
            return Err(Fenced);
        }
        volumes.insert(id, volume.clone());
        drop(volumes);
        volume.start_background_tasks();
        Ok(volume)
    }

    pub fn get_id(&self) -> VolumeId {
        self.0.id
    }

    /// Returns the last committed manifest. It is current only while the lease is held.
    pub fn get_manifest(&self) -> Arc<Versioned<Manifest>> {
        self.0.state.lock().manifest.clone()
    }

    pub fn get_status(&self) -> VolumeStatus {
        let state = self.0.state.lock();
        let Users { session_count, compaction_count, last_session_end, .. } = state.users;
        VolumeStatus {
            session_count,
            compaction_count,
            idle_duration: if session_count == 0 && compaction_count == 0 {
                self.0.context.runtime.now() - last_session_end
            } else {
                Duration::ZERO
            },
            dirty_block_count: state.dirty.block_count + state.frozen_block_count,
            is_replay_pending: state.is_replay_pending,
            is_gateway_connected: state.users.gateway_count > 0,
            written_bytes: state.written_bytes,
            flush_count: state.flush_count,
        }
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
        self.0.state.wait_for(|state| state.check_not_ended().err()).await
    }

    /// Fails all further requests with `error`, and drops the buffers.
    pub(crate) fn end(&self, error: VolumeError) {
        let buffers = self.0.state.update(|state| {
            if state.check_not_ended().is_ok() {
                state.phase = Phase::Ended(error);
            }
            (
                std::mem::take(&mut state.overlay),
                state.open_batch.take(),
                std::mem::take(&mut state.unlogged),
            )
        });
        self.0.durability_changed.notify_waiters();
        drop(buffers);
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
