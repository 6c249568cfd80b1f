//! The mutable state of an owned volume. It does no I/O, and changes only in [`StateCell::update`].
//!
//! Besides what [`State::assert_invariants`] checks:
//! - The manifest's root with the overlay on top is the volume's content at `applied`.
//! - A checkpoint never covers part of a batch.

mod batches;
mod cell;
mod checkpoint;
mod connections;
mod large_commits;
mod mark;
#[cfg(test)]
mod tests;
mod users;
mod write_cache;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use snapdisk_blockmap::block_range::get_covering_blocks;
use snapdisk_format::log::BatchRecord;
use snapdisk_format::manifest::{Durability, Manifest};
use snapdisk_format::{BlockIndex, EntryNumber, SegmentId, SegmentPosition, WriteSequence};
use snapdisk_log::WritePosition;
use snapdisk_records::Versioned;
use snapdisk_runtime::{Instant, Runtime};

pub(super) use self::batches::{BulkUpload, StreamedBatch};
use self::batches::{ClosedBatch, OpenBatch};
pub(super) use self::cell::{Scheduler, StateCell};
use self::checkpoint::DirtyWrites;
pub(super) use self::checkpoint::{CheckpointStatus, FrozenWrites};
pub(crate) use self::checkpoint::{MAX_GENERATION_AGE, MAX_PAUSED_BLOCK_COUNT};
use self::connections::Connections;
pub(super) use self::large_commits::LargeCommits;
pub use self::users::GatewayAbsence;
use self::users::Users;
use self::write_cache::WriteCache;
use super::error::VolumeError;
use super::overlay::Overlay;
use crate::config::{CommitMode, EngineConfig};
use crate::dirty_blocks::DirtyLevel;

pub(super) struct State {
    config: Arc<EngineConfig>,
    /// A `replicated` volume always uses the log, which alone reaches its replicas.
    pub commit_mode: CommitMode,
    phase: Phase,
    pause_edit: PauseEdit,
    /// Each outcome of that CAS ends the epoch.
    is_release_sent: bool,
    /// The server is about to exit, so a pause does not end.
    is_stopping: bool,
    /// The last manifest that is known to be stored.
    manifest: Arc<Versioned<Manifest>>,
    /// A time at which the last write loss had at least the age that `manifest` records.
    manifest_stored_at: Instant,
    /// When the response to the PUT of `manifest` arrived.
    manifest_confirmed_at: Instant,
    mark: mark::MarkState,
    overlay: Overlay,
    is_replay_pending: bool,
    users: Users,
    write_cache: WriteCache,
    pub connections: Connections,
    written_bytes: u64,

    /// The writes that are readable.
    applied: WritePosition,
    /// The last write that must become durable without further delay.
    flush_target: WriteSequence,
    /// The writes that the log has acknowledged or the manifest covers.
    durable: WritePosition,
    /// The last durable write that is in the store.
    stored_sequence: WriteSequence,

    open_batch: Option<OpenBatch>,
    /// Closed batches that the log has not taken yet, oldest first.
    unlogged: VecDeque<ClosedBatch>,
    /// Empty between updates.
    unstarted_uploads: Vec<BulkUpload>,
    is_in_log_queue: bool,
    /// The bytes written since the volume last had no batch.
    burst_bytes: u64,
    large_commits: LargeCommits,

    /// The log entries with batches that the manifest does not cover, oldest first.
    needed_entries: VecDeque<(EntryNumber, WriteSequence)>,
    /// The damaged entries of the volume's log that a spill references.
    retained_entries: BTreeSet<EntryNumber>,
    /// The log cache will soon evict the entries below this one.
    first_unexpired_entry: EntryNumber,
    /// The age at which a generation of log entries expires for this volume. At least 1.
    max_generation_age: usize,

    /// Keeps this epoch even if `manifest` becomes that of the next owner.
    next_segment: SegmentId,
    /// The first sequence of each `SegmentAllocator`, which the watermark must not pass.
    allocator_sequences: Vec<u64>,
    /// The writes since the last checkpoint started.
    dirty: DirtyWrites,
    /// The `block_count` of the writes before that, until their checkpoint is stored.
    frozen_block_count: u64,
    is_affected_by_outage: bool,
    /// A bulk batch has been logged instead, and no segment of the volume has been stored since.
    are_uploads_stalled: bool,
    /// The volume's share of the dirty block budget.
    dirty_block_limit: u64,
    /// The server's level, and the count from which it applies to this volume.
    dirty_level: (DirtyLevel, u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Phase {
    Serving,
    /// A manifest update that may end sessions is in progress, so requests wait.
    Paused,
    Ended(VolumeError),
}

/// The status of the edit that the latest pause is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PauseEdit {
    Unsent,
    /// The volume serves again, so the update in progress must not store it.
    Revoked,
    /// Its CAS may have been applied.
    Sent,
}

impl State {
    /// The volume's content is the root of `manifest`, and then `replayed_batches`.
    pub fn new(
        runtime: &Runtime,
        config: Arc<EngineConfig>,
        large_commits: LargeCommits,
        manifest: Versioned<Manifest>,
        replayed_batches: Vec<BatchRecord>,
    ) -> Self {
        let now = runtime.now();
        let commit_mode = match manifest.epoch_durability {
            Durability::Store => config.commit_mode,
            Durability::Replicated => CommitMode::SharedLog,
        };
        let attachment = manifest.attachment.as_ref();
        let mut position = WritePosition {
            sequence: manifest.covered_sequence,
            gateway: attachment.map(|attachment| attachment.position),
        };
        let mut overlay = Overlay::default();
        let mut dirty = DirtyWrites::default();
        for BatchRecord { layout, last_sequence, gateway_position, .. } in replayed_batches {
            overlay.insert_layout(&layout);
            dirty.block_count += layout.iterate_blocks().count() as u64;
            // A batch has another attachment than the manifest if it precedes a handover, or is of an
            // earlier cluster generation.
            let attachment_id = position.gateway.map(|current| current.attachment);
            let gateway = gateway_position.filter(|it| Some(it.attachment) == attachment_id);
            position =
                WritePosition { sequence: last_sequence, gateway: gateway.or(position.gateway) };
        }
        let max_generation_age = checkpoint::draw_max_generation_age(runtime);
        let sequence = SegmentPosition::create_first_sequence(runtime.random_u64());
        let first_position = SegmentPosition { epoch: manifest.epoch, sequence };
        Self {
            commit_mode,
            phase: Phase::Serving,
            pause_edit: PauseEdit::Unsent,
            is_release_sent: false,
            is_stopping: false,
            manifest_stored_at: now,
            manifest_confirmed_at: now,
            mark: Default::default(),
            overlay,
            is_replay_pending: attachment.is_some_and(|attachment| attachment.is_replay_pending),
            users: Users::new(now, &manifest),
            write_cache: WriteCache::new(&manifest),
            connections: Connections::new(&manifest.connections),
            written_bytes: 0,
            applied: position,
            flush_target: position.sequence,
            durable: position,
            stored_sequence: position.sequence,
            open_batch: None,
            unlogged: VecDeque::new(),
            unstarted_uploads: Vec::new(),
            is_in_log_queue: false,
            burst_bytes: 0,
            large_commits,
            needed_entries: VecDeque::new(),
            retained_entries: BTreeSet::new(),
            first_unexpired_entry: EntryNumber::default(),
            max_generation_age,
            next_segment: SegmentId { volume: manifest.id, position: first_position },
            allocator_sequences: Vec::new(),
            dirty,
            frozen_block_count: 0,
            is_affected_by_outage: false,
            are_uploads_stalled: false,
            dirty_block_limit: config.dirty_block_budget,
            dirty_level: Default::default(),
            manifest: Arc::new(manifest),
            config,
        }
    }

    pub fn get_manifest(&self) -> &Arc<Versioned<Manifest>> {
        &self.manifest
    }

    pub fn get_overlay(&self) -> &Overlay {
        &self.overlay
    }

    pub fn get_applied_position(&self) -> WritePosition {
        self.applied
    }

    pub fn get_durable_position(&self) -> WritePosition {
        self.durable
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Reports whether the volume lacks acknowledged writes that its gateway will resend.
    pub fn is_replay_pending(&self) -> bool {
        self.is_replay_pending
    }

    pub fn finish_replay(&mut self) {
        self.is_replay_pending = false;
    }

    /// Returns the blocks that a byte range overlaps.
    pub fn check_range(&self, offset: u64, length: u64) -> Result<Range<BlockIndex>, VolumeError> {
        let size_bytes = self.manifest.size_bytes;
        match offset.checked_add(length) {
            Some(end) if end <= size_bytes => Ok(get_covering_blocks(offset, length)),
            _ => Err(VolumeError::OutOfRange { offset, length, size_bytes }),
        }
    }

    /// Returns `None` while a request has to wait for the end of a pause.
    pub fn check_serving(&self) -> Option<Result<(), VolumeError>> {
        match &self.phase {
            Phase::Serving => Some(Ok(())),
            Phase::Paused => None,
            Phase::Ended(error) => Some(Err(error.clone())),
        }
    }

    pub fn check_not_ended(&self) -> Result<(), VolumeError> {
        self.check_serving().unwrap_or(Ok(()))
    }

    fn is_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    pub fn pause_requests(&mut self) {
        if self.phase == Phase::Serving {
            self.phase = Phase::Paused;
        }
    }

    /// Pauses requests for the rest of the epoch, and flushes. Returns the last applied write.
    pub fn stop_requests(&mut self) -> WriteSequence {
        self.is_stopping = true;
        self.pause_requests();
        self.flush_applied_writes()
    }

    /// Ends the pause before its update, unless its CAS is sent. Returns whether it has ended.
    pub fn revoke_pause(&mut self) -> bool {
        if self.phase != Phase::Paused || self.is_stopping || self.pause_edit == PauseEdit::Sent {
            return false;
        }
        (self.phase, self.pause_edit) = (Phase::Serving, PauseEdit::Revoked);
        true
    }

    /// Precedes each CAS of the manifest. Returns `false` if its pause has been revoked.
    pub fn confirm_pause(&mut self) -> bool {
        if self.phase == Phase::Paused && self.pause_edit == PauseEdit::Unsent {
            self.pause_edit = PauseEdit::Sent;
        }
        self.pause_edit != PauseEdit::Revoked
    }

    pub fn record_sent_release(&mut self) {
        self.is_release_sent = true;
    }

    pub fn is_release_sent(&self) -> bool {
        self.is_release_sent
    }

    /// Returns the time from which a store with a limit for each key accepts the next manifest.
    pub fn find_throttling_end(&self) -> Option<Instant> {
        Some(self.manifest_confirmed_at + self.config.key_write_interval?)
    }

    /// Follows the update of a pause, also if that pause has been revoked.
    pub fn resume_requests(&mut self) {
        self.pause_edit = PauseEdit::Unsent;
        if self.phase == Phase::Paused && !self.is_stopping {
            self.phase = Phase::Serving;
        }
    }

    /// Fails all further requests with `error`. Returns the buffers, to be dropped without the lock.
    pub fn end_epoch(&mut self, error: VolumeError) -> impl Sized + use<> {
        if !self.is_ended() {
            self.phase = Phase::Ended(error);
        }
        self.large_commits.release_permits(self.applied.sequence);
        (
            std::mem::take(&mut self.overlay),
            self.open_batch.take(),
            std::mem::take(&mut self.unlogged),
        )
    }

    /// Takes constant time. An ended epoch has no invariants: its manifest may be the next owner's.
    fn assert_invariants(&self) {
        if self.is_ended() {
            return;
        }
        let volume = self.manifest.id;
        let (covered, stored) = (self.manifest.covered_sequence, self.stored_sequence);
        let (durable, applied) = (self.durable.sequence, self.applied.sequence);
        let flush_target = self.flush_target;
        assert!(
            covered <= stored && stored <= durable && durable.max(flush_target) <= applied,
            "volume {volume}: sequences out of order: covered {covered}, stored {stored}, \
             durable {durable}, flush_target {flush_target}, applied {applied}"
        );
        let closed_end = self.open_batch.as_ref().map_or(applied, |open| open.previous_sequence);
        let unlogged_end = self.unlogged.back().map(|batch| batch.end.sequence);
        assert!(
            durable <= closed_end && unlogged_end.is_none_or(|end| end == closed_end),
            "volume {volume}: the closed batches end at {closed_end}, but durable is {durable} \
             and the unlogged batches end at {unlogged_end:?}"
        );
        let first_needed_entry = self.needed_entries.front();
        assert!(
            first_needed_entry.is_none_or(|&(_, last_sequence)| last_sequence > covered),
            "volume {volume}: needed entry {first_needed_entry:?} is covered by sequence {covered}"
        );
        let logged_end = self.needed_entries.back().map_or(covered, |&(_, sequence)| sequence);
        assert!(
            durable <= logged_end || !self.manifest.replay.is_empty(),
            "volume {volume}: durable is {durable}, but the needed entries end at {logged_end}"
        );
        assert!(self.users.is_consistent(), "volume {volume}: inconsistent {:?}", self.users);
    }
}
