//! The transitions of a checkpoint: its triggers, its frozen writes, its segments and its manifest.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use snapdisk_format::manifest::write_loss::WriteLoss;
use snapdisk_format::manifest::{GatewayPosition, Manifest, VolumeState};
use snapdisk_format::{EntryNumber, SegmentId, SegmentPosition, WriteSequence};
use snapdisk_log::WritePosition;
use snapdisk_records::Versioned;
use snapdisk_runtime::{Instant, Runtime};

use super::State;
use crate::config::CommitMode;
use crate::dirty_blocks::DirtyLevel;
use crate::volume::error::VolumeError;
use crate::volume::overlay::Layer;

/// An exclusive checkpoint pauses the volume once at most this many blocks remain to be written.
pub(crate) const MAX_PAUSED_BLOCK_COUNT: u64 = 256;
/// A volume checkpoints once it needs a log entry from this many generations ago, which leaves it a
/// third of the log cache's retention time before that entry's eviction.
pub(crate) const MAX_GENERATION_AGE: usize = 32;
/// A volume's writes wait while it has this many times its limit of dirty blocks.
const DIRTY_STALL_FACTOR: u64 = 3;
/// A volume's share of the dirty block budget is computed for a volume count in this range.
const BUDGET_SHARE_COUNTS: (u64, u64) = (4, 64);

#[derive(Clone, Copy, Default)]
pub(super) struct DirtyWrites {
    /// Counts a range of zeros as one block, and an overwritten block again. In an outage, blocks count less.
    pub block_count: u64,
    pub logged_bytes: u64,
    /// The first bulk segment, which the watermark must not pass.
    pub first_segment_sequence: Option<u64>,
}

/// The inputs of the decision to start a background checkpoint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::volume) struct CheckpointStatus {
    pub covered_sequence: WriteSequence,
    pub is_needed: bool,
    /// The checkpoint must not wait for its interval.
    pub is_urgent: bool,
    /// Only a checkpoint or a spill can complete a flush.
    pub is_flush_waiting: bool,
}

/// The writes that a checkpoint or a spill contains.
pub(in crate::volume) struct FrozenWrites {
    pub layer: Arc<Layer>,
    pub end: WritePosition,
}

/// A volume's first limit is random, so that volumes that start together do not checkpoint together.
pub(super) fn draw_max_generation_age(runtime: &Runtime) -> usize {
    MAX_GENERATION_AGE - (runtime.random_u64() % (MAX_GENERATION_AGE as u64 * 7 / 8)) as usize
}

impl State {
    /// Returns the written blocks that no checkpoint covers yet.
    pub fn get_dirty_block_count(&self) -> u64 {
        self.dirty.block_count + self.frozen_block_count
    }

    /// Reports whether writes must wait for a checkpoint, or for the store to accept segments.
    pub fn is_write_stalled(&self) -> bool {
        self.get_dirty_block_count() >= DIRTY_STALL_FACTOR * self.dirty_block_limit
            || self.get_dirty_level() == DirtyLevel::Full
            || self.are_uploads_stalled
    }

    /// Returns the previous value.
    pub fn set_uploads_stalled(&mut self, are_stalled: bool) -> bool {
        std::mem::replace(&mut self.are_uploads_stalled, are_stalled)
    }

    fn is_dirty_limit_reached(&self) -> bool {
        self.get_dirty_block_count() >= self.dirty_block_limit
            || self.get_dirty_level() >= DirtyLevel::High
    }

    fn get_dirty_level(&self) -> DirtyLevel {
        let (level, min_block_count) = self.dirty_level;
        if self.get_dirty_block_count() >= min_block_count { level } else { DirtyLevel::Normal }
    }

    /// The limits of fewer volumes than the largest share count bound their total already.
    pub fn set_dirty_level(&mut self, level: DirtyLevel, volume_count: u64) {
        self.dirty_level = match volume_count > BUDGET_SHARE_COUNTS.1 {
            true => (level, (self.config.dirty_block_budget / volume_count).max(1)),
            false => Default::default(),
        };
    }

    /// A small checkpoint, or that of a pause, waits only for its memory.
    pub fn needs_checkpoint_slot(&self) -> bool {
        self.frozen_block_count > MAX_PAUSED_BLOCK_COUNT && self.check_serving().is_some()
    }

    pub fn is_stalled_by_damage(&self) -> bool {
        self.manifest.spill.is_some() && self.is_write_stalled()
    }

    /// Limits the volume's dirty blocks to its share among `volume_count` volumes.
    pub fn share_dirty_block_budget(&mut self, volume_count: u64) {
        let share_count = volume_count.clamp(BUDGET_SHARE_COUNTS.0, BUDGET_SHARE_COUNTS.1);
        self.dirty_block_limit = (self.config.dirty_block_budget / share_count).max(1);
    }

    /// While `is_affected`, no checkpoint completes, so large writes use less of the budget.
    pub fn set_outage_status(&mut self, is_affected: bool) {
        self.is_affected_by_outage = is_affected;
    }

    /// Returns the first log entry that a takeover would replay.
    pub fn get_first_needed_entry(&self) -> Option<EntryNumber> {
        self.needed_entries.front().map(|&(number, _)| number)
    }

    pub fn find_needed_range(&self, start: EntryNumber) -> Option<Range<EntryNumber>> {
        let index = self.needed_entries.partition_point(|&(number, _)| number < start);
        Some(self.needed_entries.get(index)?.0..self.needed_entries.back()?.0.add_entries(1))
    }

    pub fn get_retained_entries(&self) -> &BTreeSet<EntryNumber> {
        &self.retained_entries
    }

    /// Makes a checkpoint urgent if a needed entry is in a generation that has reached the age
    /// limit. `generation_ends` starts with the newest.
    pub fn expire_log_entries(&mut self, generation_ends: &VecDeque<EntryNumber>) {
        if let Some(&end) = generation_ends.get(self.max_generation_age - 1)
            && self.needs_entry_below(end)
        {
            self.first_unexpired_entry = end;
            self.max_generation_age = MAX_GENERATION_AGE;
        }
    }

    fn needs_entry_below(&self, end: EntryNumber) -> bool {
        self.get_first_needed_entry().is_some_and(|number| number < end)
    }

    /// Returns whether requests or a closed log depend on the end of the checkpoint in progress.
    pub fn is_checkpoint_awaited(&self) -> bool {
        self.commit_mode == CommitMode::CheckpointPerFlush
            || self.is_dirty_limit_reached()
            || !self.manifest.replay.is_empty()
    }

    pub(super) fn get_checkpoint_status(&self) -> CheckpointStatus {
        let Manifest { covered_sequence, replay, spill, .. } = &self.manifest.value;
        let is_flush_waiting = self.commit_mode == CommitMode::CheckpointPerFlush
            && self.flush_target > self.durable.sequence;
        CheckpointStatus {
            covered_sequence: *covered_sequence,
            is_needed: self.applied.sequence > *covered_sequence
                || !replay.is_empty()
                || spill.is_some(),
            is_flush_waiting,
            is_urgent: is_flush_waiting
                || self.needs_entry_below(self.first_unexpired_entry)
                || self.is_dirty_limit_reached()
                || self.dirty.logged_bytes >= self.config.checkpoint_logged_bytes,
        }
    }

    pub fn peek_next_segment(&self) -> SegmentId {
        self.next_segment
    }

    pub fn allocate_segment(&mut self) -> SegmentId {
        let segment = self.next_segment;
        self.next_segment.position.sequence += 1;
        segment
    }

    /// Keeps the watermark at or below the next segment, whose position it returns.
    pub fn pin_watermark(&mut self) -> SegmentPosition {
        self.allocator_sequences.push(self.next_segment.position.sequence);
        self.next_segment.position
    }

    pub fn unpin_watermark(&mut self, position: SegmentPosition) {
        let sequences = &mut self.allocator_sequences;
        if let Some(index) = sequences.iter().position(|&first| first == position.sequence) {
            sequences.swap_remove(index);
        }
    }

    /// Returns the watermark for a checkpoint of the frozen writes. Of the allocated segments, only
    /// later bulk batches and those of an allocator can gain a reference after that checkpoint.
    pub fn compute_watermark(&self) -> SegmentPosition {
        let next = self.next_segment.position;
        let pinned = self.allocator_sequences.iter().chain(&self.dirty.first_segment_sequence);
        SegmentPosition { sequence: pinned.copied().min().unwrap_or(next.sequence), ..next }
    }

    /// Returns all applied writes that the root lacks.
    pub fn freeze_writes(&mut self) -> Result<FrozenWrites, VolumeError> {
        self.check_not_ended()?;
        // The batch still goes through the log, which must have no gap if the checkpoint fails.
        self.close_batch();
        self.frozen_block_count += std::mem::take(&mut self.dirty).block_count;
        Ok(FrozenWrites { layer: self.overlay.freeze(), end: self.applied })
    }

    /// Reads the frozen writes from `layer`, a spill that references `entries` of the volume's log.
    pub fn adopt_spill(&mut self, layer: Layer, entries: impl IntoIterator<Item = EntryNumber>) {
        self.retained_entries.extend(entries);
        self.overlay.replace_frozen(layer);
    }

    /// Records in `next` that it covers the writes up to `end`.
    pub fn record_coverage(&self, next: &mut Manifest, end: WritePosition) {
        next.covered_sequence = end.sequence;
        if let (Some(attachment), Some(position)) = (&mut next.attachment, end.gateway) {
            attachment.position = position;
            attachment.is_replay_pending = self.is_replay_pending;
        }
    }

    /// The last write loss had at least its recorded age at `origin`.
    pub fn set_loss_age_origin(&mut self, origin: Instant) {
        self.manifest_stored_at = origin;
    }

    /// Returns the last write loss, with its age at `now`.
    pub fn get_last_write_loss(&self, now: Instant) -> WriteLoss {
        let mut loss = self.manifest.last_write_loss;
        loss.add_age(now - self.manifest_stored_at);
        loss
    }

    /// Records the connections in `next` if they will follow the volume to another epoch.
    pub fn record_connections(&self, next: &mut Manifest, is_server_stopping: bool) {
        next.connections.clear();
        if (next.owner.is_none() || next.is_epoch_complete)
            && (next.state, next.token) == (VolumeState::Ready, self.manifest.token)
        {
            next.connections = self.connections.list_connections();
        }
        if let Some(owner) = self.manifest.owner.as_ref().filter(|_| is_server_stopping) {
            for connection in &mut next.connections {
                connection.is_server_stopping |= connection.server.log == owner.log;
            }
        }
    }

    /// Records that `manifest` is stored. `covered` is the end of its frozen writes, if it has any.
    pub fn adopt_manifest(
        &mut self,
        manifest: Arc<Versioned<Manifest>>,
        covered: Option<WritePosition>,
        now: Instant,
    ) {
        if let Some(covered) = covered {
            self.advance_stored(covered);
            self.needed_entries.retain(|&(_, last_sequence)| last_sequence > covered.sequence);
            if manifest.spill.is_none() {
                self.overlay.remove_frozen();
                self.frozen_block_count = 0;
                self.retained_entries.clear();
            }
        }
        if manifest.token != self.manifest.token {
            self.connections.clear_entries();
        }
        if !Arc::ptr_eq(&manifest, &self.manifest) {
            // An earlier loss has also aged during the PUT.
            let added_age =
                manifest.last_write_loss.compute_added_age(&self.manifest.last_write_loss);
            self.manifest_stored_at =
                added_age.map_or(now, |age| now.min(self.manifest_stored_at + age));
            (self.manifest, self.manifest_confirmed_at) = (manifest, now);
        }
        self.mark.is_changing = false;
        self.write_cache.may_be_disabled = self.manifest.is_write_cache_disabled;
        if !self.is_ended() {
            self.adopt_attachment(now);
        }
    }

    /// Restarts the gateway's write numbers if the manifest has another attachment, or none.
    fn adopt_attachment(&mut self, now: Instant) {
        let position = self.manifest.attachment.as_ref().map(|attachment| attachment.position);
        let get_id =
            |position: Option<GatewayPosition>| position.map(|position| position.attachment);
        if get_id(position) != get_id(self.applied.gateway) {
            self.applied.gateway = position;
            self.durable.gateway = position;
            let attachment = self.manifest.attachment.as_ref();
            self.is_replay_pending = attachment.is_some_and(|it| it.is_replay_pending);
            self.users.start_attachment(now);
        }
    }
}
