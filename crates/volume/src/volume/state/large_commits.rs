//! Decides which batches above `max_inline_batch_bytes` avoid the upload of a segment.
//!
//! A segment costs a flush one more round trip to the store. The log saves that, but it uploads the
//! blocks three times, and later commits of all volumes wait behind them. So only a volume without a
//! segment in flight may use the log, and only within a budget that the volumes of a class share.
//! See `journal/large-commits.md`.

use std::collections::VecDeque;

use snapdisk_format::WriteSequence;
use tokio::sync::OwnedSemaphorePermit;

use super::State;
use crate::large_commit_budget::LargeCommitBudget;

/// The streamed bytes between two flushes, as a multiple of `large_commit_bytes`. Beyond that size,
/// parallel uploads of segments are faster than three replicas.
const STREAMED_COMMIT_FACTOR: u64 = 4;
/// The size of a streamed batch, as a fraction of `max_inline_batch_bytes`.
const STREAMED_BATCH_DIVISOR: u64 = 4;

pub(in crate::volume) struct LargeCommits {
    budget: LargeCommitBudget,
    /// Reports whether a replica set currently acknowledges the records of the volume's log.
    has_replica_set: Box<dyn Fn() -> bool + Send>,
    /// The shares of `budget`, each with the last write of its batch.
    permits: VecDeque<(WriteSequence, OwnedSemaphorePermit)>,
    /// The last write whose durability a client has requested.
    awaited_sequence: WriteSequence,
    /// The last write before the current commit.
    commit_start: WriteSequence,
    /// The bytes written since `commit_start`.
    commit_bytes: u64,
}

impl LargeCommits {
    pub fn new(
        budget: LargeCommitBudget,
        has_replica_set: impl Fn() -> bool + Send + 'static,
    ) -> Self {
        Self {
            budget,
            has_replica_set: Box::new(has_replica_set),
            permits: VecDeque::new(),
            awaited_sequence: WriteSequence::default(),
            commit_start: WriteSequence::default(),
            commit_bytes: 0,
        }
    }

    pub(super) fn record_client_flush(&mut self, sequence: WriteSequence) {
        self.awaited_sequence = self.awaited_sequence.max(sequence);
    }

    /// Returns the shares of the batches up to the write `sequence` to the budget.
    pub(super) fn release_permits(&mut self, sequence: WriteSequence) {
        while self.permits.pop_front_if(|(end, _)| *end <= sequence).is_some() {}
    }

    /// Returns `false` if there is no `permit`.
    fn keep_permit(&mut self, end: WriteSequence, permit: Option<OwnedSemaphorePermit>) -> bool {
        permit.map(|permit| self.permits.push_back((end, permit))).is_some()
    }
}

impl State {
    /// Must precede the write's sequence. A bulk writer always has a segment in flight, so its
    /// flushes start no new commit.
    pub(super) fn count_commit_bytes(&mut self, byte_count: u64) {
        if self.large_commits.awaited_sequence > self.large_commits.commit_start
            && self.get_first_upload_end().is_none()
        {
            self.large_commits.commit_start = self.applied.sequence;
            self.large_commits.commit_bytes = 0;
        }
        self.large_commits.commit_bytes += byte_count;
    }

    /// Reports whether the log may still take an open batch of `byte_count` bytes.
    pub(super) fn is_large_commit_possible(&self, byte_count: u64) -> bool {
        byte_count <= self.config.large_commit_bytes && self.get_first_upload_end().is_none()
    }

    /// Returns `true` if the open batch of `byte_count` bytes must be streamed before its flush.
    pub(super) fn try_reserve_streamed_batch(&mut self, byte_count: u64) -> bool {
        byte_count >= self.config.max_inline_batch_bytes / STREAMED_BATCH_DIVISOR
            && self.large_commits.commit_bytes
                <= self.config.large_commit_bytes * STREAMED_COMMIT_FACTOR
            && self.is_large_commit_possible(byte_count)
            && (self.large_commits.has_replica_set)()
            && {
                let permit = self.large_commits.budget.try_reserve_streamed_batch(byte_count);
                self.large_commits.keep_permit(self.applied.sequence, permit)
            }
    }

    /// Returns `true` if the log must take the open batch of `byte_count` bytes, which follows the
    /// write `previous_sequence`, although it exceeds `max_inline_batch_bytes`.
    pub(super) fn try_reserve_whole_commit(
        &mut self,
        previous_sequence: WriteSequence,
        byte_count: u64,
    ) -> bool {
        self.large_commits.awaited_sequence > previous_sequence
            && self.is_large_commit_possible(byte_count)
            && {
                let permit = self.large_commits.budget.try_reserve_whole_commit(byte_count);
                self.large_commits.keep_permit(self.applied.sequence, permit)
            }
    }
}
