//! Detects sequential streams among a volume's reads, and decides what to read ahead.
//!
//! All streams of a server share one memory queue. Each gets a part of it in proportion to its read
//! rate, so all windows last equally long, and the queue evicts no window before it is read.

use std::ops::Range;

use snapdisk_format::{BLOCK_SIZE, BlockIndex};
use snapdisk_runtime::Instant;

use crate::read_rate::ReadRate;

const STREAM_COUNT: usize = 32;
/// Each stream may use this fraction of the capacity beside its share. So a new stream can start,
/// and streams that the store limits converge to equal shares.
const BASE_WINDOW_DIVISOR: u64 = 64;
/// A shorter stream is more likely one small file than a scan.
const MIN_STREAM_BLOCK_COUNT: u64 = 8;
/// The window is this many times what the stream has read. So a stream that ends early wastes a
/// bounded multiple of its length, and a long one reaches the maximum in a few round trips.
const WINDOW_GROWTH: u64 = 8;
/// The window advances in steps of this fraction, because a larger step needs fewer GETs.
const WINDOW_STEP_DIVISOR: u64 = 4;
/// Bounds the overflow when a stream passes from compressible to incompressible data.
const MIN_ASSUMED_BLOCK_LENGTH: u64 = BLOCK_SIZE as u64 / 2;
/// Large requests that are in flight together, on several connections, arrive out of order.
const MIN_REORDERED_BLOCK_COUNT: u64 = 32;
const REORDERED_REQUEST_COUNT: u64 = 4;

#[derive(Clone, Copy, Default)]
struct Stream {
    first_block: BlockIndex,
    next_block: BlockIndex,
    read_block_count: u64,
    /// Readahead has been started up to this block.
    window_end: BlockIndex,
    rate: ReadRate,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ReadPattern {
    Random,
    /// The read continues a stream.
    Sequential {
        /// The range to read ahead now, which may be empty.
        step: Range<BlockIndex>,
        /// How many such steps the window would reach, from the start of this one, if the memory
        /// did not limit it.
        expected_step_count: u64,
    },
}

pub(super) struct StreamDetector {
    /// The most recently used stream is first.
    streams: [Stream; STREAM_COUNT],
    /// The stored bytes that the windows of all streams of the server may occupy.
    capacity_bytes: u64,
    max_window_block_count: u64,
}

impl StreamDetector {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        let max_window_block_count = capacity_bytes / BLOCK_SIZE as u64;
        Self { streams: Default::default(), capacity_bytes, max_window_block_count }
    }

    /// Adapts the window to the mean stored length of the blocks that a stream has just read.
    pub(super) fn set_stored_block_length(&mut self, length: u64) {
        self.max_window_block_count = self.capacity_bytes / length.max(MIN_ASSUMED_BLOCK_LENGTH);
    }

    /// Makes the stream of `block` read its window ahead again. Call it if that block was not cached:
    /// the prefetch of its step was skipped, or the caches have dropped it.
    pub(super) fn report_miss(&mut self, block: BlockIndex) {
        let has_read =
            |stream: &&mut Stream| (stream.first_block..stream.next_block).contains(&block);
        self.streams.iter_mut().filter(has_read).for_each(|stream| stream.window_end = block);
    }

    /// `server_rate` is that of all streams that use the memory queue, before this read.
    pub(super) fn record_read(
        &mut self,
        blocks: &Range<BlockIndex>,
        now: Instant,
        server_rate: impl FnOnce() -> ReadRate,
    ) -> ReadPattern {
        let length = blocks.end - blocks.start;
        let request_slack =
            if length >= MIN_REORDERED_BLOCK_COUNT { REORDERED_REQUEST_COUNT * length } else { 0 };
        let index = self.streams.iter().position(|stream| {
            let stream_slack = (stream.next_block - stream.first_block) / 4;
            let slack = request_slack + stream_slack.min(self.max_window_block_count / 4);
            stream.read_block_count > 0 && stream.next_block.0.abs_diff(blocks.start.0) <= slack
        });
        self.streams[..=index.unwrap_or(STREAM_COUNT - 1)].rotate_right(1);
        let stream = &mut self.streams[0];
        if index.is_none() {
            let (first_block, next_block) = (blocks.start, blocks.end);
            *stream =
                Stream { first_block, next_block, read_block_count: length, ..Stream::default() };
            return ReadPattern::Random;
        }
        stream.next_block = stream.next_block.max(blocks.end);
        stream.read_block_count += length;
        // Neither reading the same blocks again nor skipping blocks lengthens a stream.
        let stream_length = stream.read_block_count.min(stream.next_block - stream.first_block);
        if stream_length < MIN_STREAM_BLOCK_COUNT {
            return ReadPattern::Random;
        }
        let unlimited_window = stream_length * WINDOW_GROWTH;
        let share = stream.rate.get_share_of(server_rate(), now);
        stream.rate.add_blocks(length, now);
        let max_window = self.max_window_block_count;
        let shared_window = (max_window as f64 * share) as u64 + max_window / BASE_WINDOW_DIVISOR;
        let window = unlimited_window.min(shared_window).min(max_window);
        let step = stream.window_end.max(stream.next_block)..stream.next_block + window;
        if step.start + window / WINDOW_STEP_DIVISOR > step.end {
            return ReadPattern::Sequential { step: Range::default(), expected_step_count: 0 };
        }
        stream.window_end = step.end;
        let expected_step_count = 1 + (unlimited_window - window) / (step.end - step.start).max(1);
        ReadPattern::Sequential { step, expected_step_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interleaved_streams_are_each_read_ahead_once() {
        let mut detector = StreamDetector::new(1024 * BLOCK_SIZE as u64);
        let mut window_ends = [32, (1 << 20) + 32];
        for request in 0..200 {
            for (start, window_end) in [0, 1 << 20].into_iter().zip(&mut window_ends) {
                let blocks =
                    BlockIndex(start + request * 16)..BlockIndex(start + request * 16 + 16);
                if let ReadPattern::Sequential { step, .. } =
                    detector.record_read(&blocks, Instant::default(), ReadRate::default)
                    && !step.is_empty()
                {
                    assert_eq!(step.start.0, *window_end);
                    assert!(step.end <= blocks.end + 1024);
                    *window_end = step.end.0;
                }
            }
        }
        assert!(window_ends[0] >= 200 * 16 + 768, "{window_ends:?}");
        assert_eq!(window_ends[1] - window_ends[0], 1 << 20);
    }

    #[test]
    fn scattered_and_repeated_reads_are_random() {
        let mut detector = StreamDetector::new(1024 * BLOCK_SIZE as u64);
        for index in 0..1000_u64 {
            let block = BlockIndex(if index % 2 == 0 { 7 } else { index * 7919 % 100_003 });
            let pattern =
                detector.record_read(&(block..block + 1), Instant::default(), ReadRate::default);
            assert_eq!(pattern, ReadPattern::Random);
        }
    }
}
