//! Records which blocks a volume's clients read, for the next server that opens the volume.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use rangemap::RangeSet;
use snapdisk_format::BlockIndex;
use snapdisk_format::working_set::WorkingSet;

/// The first reads are what a mount or a boot needs. The latest are what a takeover needs.
const FIRST_READ_COUNT: usize = 2048;
const LATEST_READ_COUNT: usize = 2048;
/// A longer read counts as part of a stream, and so does a longer range of a hint.
const MAX_READ_BLOCK_COUNT: u64 = 64;
/// The kernel's readahead turns the start of a program into short streams, each of which begins with
/// a miss. A hint has the first 128 MiB of them. See `journal/streams-in-the-working-set.md`.
const MAX_STREAM_BLOCK_COUNT: u64 = 32 << 10;
const MAX_STREAM_COUNT: usize = 1024;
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
    first_streams: Streams,
    /// The content of the hint in the store.
    saved: RangeSet<BlockIndex>,
}

#[derive(Default)]
struct Streams {
    ranges: RangeSet<BlockIndex>,
    /// Counts a block again each time that it is added.
    block_count: u64,
}

impl Streams {
    /// Adds the part of `blocks` that is within the limits.
    fn add_blocks(&mut self, blocks: &Range<BlockIndex>) {
        let count = (blocks.end - blocks.start).min(MAX_STREAM_BLOCK_COUNT - self.block_count);
        if count > 0 && self.ranges.len() < MAX_STREAM_COUNT {
            self.ranges.insert(blocks.start..blocks.start + count);
            self.block_count += count;
        }
    }
}

impl WorkingSetRecorder {
    pub(super) fn record_stream_read(&mut self, blocks: &Range<BlockIndex>) {
        self.first_streams.add_blocks(blocks);
    }

    pub(super) fn record_read(&mut self, blocks: &Range<BlockIndex>) {
        if blocks.end - blocks.start > MAX_READ_BLOCK_COUNT {
            return self.record_stream_read(blocks);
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
    ///
    /// The result has the streams only if `is_inherited`. A fork repeats the start of its origin,
    /// whereas a client that continues after a takeover has its programs in memory.
    pub(super) fn load_hint(
        &mut self,
        hint: WorkingSet,
        is_inherited: bool,
    ) -> Vec<Range<BlockIndex>> {
        let (mut reads, mut streams) = (RangeSet::new(), Streams::default());
        let ranges =
            hint.ranges.into_iter().take(FIRST_READ_COUNT + LATEST_READ_COUNT + MAX_STREAM_COUNT);
        for range in ranges.filter(|range| !range.is_empty()) {
            match range.end - range.start {
                ..=MAX_READ_BLOCK_COUNT => reads.insert(range),
                _ => streams.add_blocks(&range),
            }
        }
        self.saved = reads.iter().chain(streams.ranges.iter()).cloned().collect();
        if is_inherited { &self.saved } else { &reads }.iter().cloned().collect()
    }

    /// Returns a hint to save, unless the last one is still good enough.
    pub(super) fn take_changed_hint(&mut self) -> Option<WorkingSet> {
        let reads: BTreeSet<_> = self.first_reads.iter().chain(&self.latest_reads).collect();
        let min_count = MIN_NEW_READ_COUNT.max(self.saved.len() / MIN_NEW_READ_DIVISOR);
        // The streams of a backup or a scan must not replace the hint of a program's start.
        if reads.len() < min_count {
            return None;
        }
        let reads = reads.into_iter().map(|&(start, end)| start..end);
        let ranges: Vec<_> = reads.chain(self.first_streams.ranges.iter().cloned()).collect();
        if ranges.iter().filter(|range| !self.saved.contains(&range.start)).count() < min_count {
            return None;
        }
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
        recorder.load_hint(
            WorkingSet {
                ranges: (0..1000).map(|n| BlockIndex(2 * n)..BlockIndex(2 * n + 1)).collect(),
            },
            false,
        );
        (5000..5100).map(BlockIndex).for_each(|block| recorder.record_read(&(block..block + 1)));
        (0..1000)
            .map(|n| BlockIndex(n << 20))
            .for_each(|it| recorder.record_stream_read(&(it..it + 8)));
        assert_eq!(recorder.take_changed_hint(), None);
    }

    #[test]
    fn streams_of_a_hint_are_bounded() {
        let stream = BlockIndex(0)..BlockIndex(1 << 40);
        let hint = WorkingSet { ranges: vec![stream; 2] };
        let ranges = WorkingSetRecorder::default().load_hint(hint, true);
        assert!(
            ranges
                .into_iter()
                .eq(std::iter::once(BlockIndex(0)..BlockIndex(MAX_STREAM_BLOCK_COUNT)))
        );
    }
}
