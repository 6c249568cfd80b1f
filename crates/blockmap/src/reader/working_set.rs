//! Records which blocks a volume's clients read, for the next server that opens the volume.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use rangemap::RangeSet;
use snapdisk_format::BlockIndex;
use snapdisk_format::working_set::WorkingSet;

/// The first reads are what a mount or a boot needs. The latest are what a takeover needs.
const FIRST_READ_COUNT: usize = 2048;
const LATEST_READ_COUNT: usize = 2048;
/// A longer read is cheap per byte even when it misses.
const MAX_READ_BLOCK_COUNT: u64 = 64;
/// A save costs a PUT, so it needs this many new reads, and this fraction of the saved ranges.
const MIN_NEW_READ_COUNT: usize = 16;
const MIN_NEW_READ_DIVISOR: usize = 4;

/// The first and the end block of a read.
type Read = (BlockIndex, BlockIndex);

#[derive(Default)]
pub(super) struct WorkingSetRecorder {
    first_reads: BTreeSet<Read>,
    /// Oldest first. Duplicates stay, since finding them would slow down every read.
    latest_reads: VecDeque<Read>,
    /// The content of the hint in the store.
    saved: RangeSet<BlockIndex>,
}

impl WorkingSetRecorder {
    pub(super) fn record_read(&mut self, blocks: &Range<BlockIndex>) {
        if blocks.end - blocks.start > MAX_READ_BLOCK_COUNT {
            return;
        }
        if self.first_reads.len() < FIRST_READ_COUNT {
            self.first_reads.insert((blocks.start, blocks.end));
            return;
        }
        if self.latest_reads.len() == LATEST_READ_COUNT {
            self.latest_reads.pop_front();
        }
        self.latest_reads.push_back((blocks.start, blocks.end));
    }

    /// Adopts a loaded hint. Returns its ranges, ascending, disjoint and within the limits.
    pub(super) fn load_hint(&mut self, hint: WorkingSet) -> Vec<Range<BlockIndex>> {
        let ranges = hint.ranges.into_iter().take(FIRST_READ_COUNT + LATEST_READ_COUNT);
        self.saved = ranges
            .filter(|range| !range.is_empty() && range.end - range.start <= MAX_READ_BLOCK_COUNT)
            .collect();
        self.saved.iter().cloned().collect()
    }

    /// Returns a hint to save, unless the last one is still good enough.
    pub(super) fn take_changed_hint(&mut self) -> Option<WorkingSet> {
        let reads: BTreeSet<_> = self.first_reads.iter().chain(&self.latest_reads).collect();
        let new_count = reads.iter().filter(|read| !self.saved.contains(&read.0)).count();
        if new_count < MIN_NEW_READ_COUNT.max(self.saved.len() / MIN_NEW_READ_DIVISOR) {
            return None;
        }
        let ranges: Vec<_> = reads.into_iter().map(|&(start, end)| start..end).collect();
        self.saved = ranges.iter().cloned().collect();
        Some(WorkingSet { ranges })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hint_keeps_the_first_and_the_latest_reads() {
        let mut recorder = WorkingSetRecorder::default();
        (0..10_000).for_each(|block| {
            recorder.record_read(&(BlockIndex(2 * block)..BlockIndex(2 * block + 1)))
        });
        let starts =
            recorder.take_changed_hint().unwrap().ranges.into_iter().map(|r| r.start.0 / 2);
        assert!(starts.eq((0..2048).chain(10_000 - 2048..10_000)));
    }

    #[test]
    fn short_session_does_not_replace_a_larger_hint() {
        let mut recorder = WorkingSetRecorder::default();
        recorder.load_hint(WorkingSet {
            ranges: (0..1000).map(|n| BlockIndex(2 * n)..BlockIndex(2 * n + 1)).collect(),
        });
        (5000..5100).map(BlockIndex).for_each(|block| recorder.record_read(&(block..block + 1)));
        assert_eq!(recorder.take_changed_hint(), None);
    }
}
