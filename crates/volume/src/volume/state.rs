//! The mutable state of an owned volume. One lock covers it, and is never held across an await.
//!
//! Invariants:
//! - `manifest.covered_sequence <= durable.sequence <= applied.sequence`.
//! - The manifest's root with the overlay on top is the volume's content at `applied`.
//! - Batches are contiguous in write order, and a checkpoint never covers part of one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use snapdisk_format::manifest::{GatewayPosition, Manifest};
use snapdisk_format::{EntryNumber, WriteSequence};
use snapdisk_records::Versioned;
use snapdisk_runtime::Instant;

use super::VolumeError;
use super::overlay::Overlay;
use super::pipeline::{ClosedBatch, OpenBatch};

pub(super) struct State {
    pub phase: Phase,
    /// The last manifest that is known to be stored.
    pub manifest: Arc<Versioned<Manifest>>,
    /// Not earlier than the time at which `manifest` was stored.
    pub manifest_stored_at: Instant,
    pub overlay: Overlay,
    pub applied: Position,
    pub durable: Position,
    /// The last write that must become durable without further delay.
    pub flush_target: WriteSequence,
    pub open_batch: Option<OpenBatch>,
    /// Closed batches that no log entry holds yet, oldest first.
    pub unlogged: VecDeque<ClosedBatch>,
    pub is_in_log_queue: bool,
    /// The log entries with batches that the manifest does not cover, oldest first.
    pub needed_entries: VecDeque<(EntryNumber, WriteSequence)>,
    /// The damaged entries of this server's log that a spill references.
    pub retained_entries: BTreeSet<EntryNumber>,
    /// The log cache will soon evict the entries below this one.
    pub first_unexpired_entry: EntryNumber,
    /// The age at which a generation of log entries expires for this volume. At least 1.
    pub max_generation_age: usize,
    pub next_segment_sequence: u64,
    /// The first sequence of each `SegmentAllocator`, which the watermark must not pass.
    pub allocator_sequences: Vec<u64>,
    /// The writes since the last checkpoint started.
    pub dirty: Dirty,
    /// The `block_count` of the writes before that, until their checkpoint is committed.
    pub frozen_block_count: u64,
    /// The volume's share of the dirty block budget.
    pub dirty_block_limit: u64,
    pub is_replay_pending: bool,
    pub users: Users,
    pub written_bytes: u64,
    pub flush_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Serving,
    /// A commit that may end sessions is in progress, so requests wait.
    Paused,
    Ended(VolumeError),
}

/// A prefix of the volume's writes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    pub sequence: WriteSequence,
    pub gateway: Option<GatewayPosition>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Dirty {
    /// Counts a range of zeros as one block, and an overwritten block again.
    pub block_count: u64,
    pub logged_bytes: u64,
    /// The first bulk segment, which the watermark must not pass.
    pub first_segment_sequence: Option<u64>,
}

#[derive(Default)]
pub(super) struct Users {
    pub session_count: usize,
    /// Plain sessions that have written.
    pub writer_count: usize,
    pub gateway_count: usize,
    pub compaction_count: usize,
    pub last_session_end: Instant,
    pub last_gateway_end: Instant,
}

impl State {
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

    pub fn has_unflushed_writes(&self) -> bool {
        self.applied.sequence > self.flush_target
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.applied.sequence > self.manifest.covered_sequence
            || !self.manifest.replay.is_empty()
            || self.manifest.spill.is_some()
    }

    pub fn advance_durable(&mut self, position: Position) {
        if position.sequence > self.durable.sequence {
            self.durable = position;
        }
    }
}
