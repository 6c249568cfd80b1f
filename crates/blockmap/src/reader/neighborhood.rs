//! Detects clusters among a volume's cache misses, and decides what to prefetch around them.
//!
//! Misses pay for a prefetch, and the span that they justify grows faster than their number. A linear
//! price would also be paid by the chance clusters among uniformly random reads of a large volume.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use snapdisk_format::{BLOCK_SIZE, BlockIndex};
use snapdisk_runtime::Instant;

const BLOCKS_PER_MIB: u64 = (1 << 20) / BLOCK_SIZE as u64;
const HISTORY_LENGTH: usize = 128;
/// After this long without a miss, earlier misses and prefetches say nothing about the next one.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(10);
/// A miss that starts this soon after another one has ended was probably waiting for it. A
/// program that is starting computes and reads cached blocks between two misses.
const MAX_DEPENDENT_DELAY: Duration = Duration::from_millis(25);
const MAX_PREFETCHED_RANGE_COUNT: usize = 256;

const MAX_SPAN: u64 = 512 * BLOCKS_PER_MIB;
/// The number of dependent misses that justify `MAX_SPAN`. They take 2 s at a latency of 50 ms.
const MAX_SPAN_MISS_COUNT: u64 = 40;
const MAX_SMALL_CLUSTER_LENGTH: u64 = 16 * BLOCKS_PER_MIB;
/// Up to this many dependent misses are near each other by chance.
const CHANCE_MISS_COUNT: u64 = 3;
/// Any two of the last `PAIR_HISTORY_LENGTH` misses justify this span, which costs about as much as
/// one more GET.
const PAIR_SPAN: u64 = BLOCKS_PER_MIB / 4;
const PAIR_HISTORY_LENGTH: usize = 16;
/// A prefetch extends beyond its outermost misses by twice their mean distance, within these limits.
const MIN_MARGIN: u64 = BLOCKS_PER_MIB / 8;
const MAX_MARGIN: u64 = 16 * BLOCKS_PER_MIB;

#[derive(Clone, Copy)]
struct Miss {
    block: BlockIndex,
    is_dependent: bool,
}

pub(super) struct ClusterDetector {
    misses: VecDeque<Miss>,
    /// When recent misses ended. Several are needed, since a client can have many in flight.
    miss_ends: VecDeque<Instant>,
    /// The ranges whose prefetch has started.
    prefetched: RangeSet<BlockIndex>,
    max_block_count: u64,
}

impl ClusterDetector {
    /// No cluster of more than `max_block_count` blocks is prefetched.
    pub(super) fn new(max_block_count: u64) -> Self {
        let (misses, miss_ends, prefetched) = Default::default();
        Self { misses, miss_ends, prefetched, max_block_count }
    }

    /// Records a read of `block` that waited for the store throughout `period`. Returns the
    /// ranges to prefetch.
    pub(super) fn record_miss(
        &mut self,
        block: BlockIndex,
        period: Range<Instant>,
    ) -> Vec<Range<BlockIndex>> {
        if self.miss_ends.back().is_some_and(|&end| period.start - end > HISTORY_TIMEOUT)
            || self.prefetched.len() > MAX_PREFETCHED_RANGE_COUNT
        {
            *self = Self::new(self.max_block_count);
        }
        let is_dependent = (self.miss_ends.iter())
            .any(|&end| end <= period.start && period.start - end <= MAX_DEPENDENT_DELAY);
        push_bounded(&mut self.miss_ends, period.end, HISTORY_LENGTH);
        if self.prefetched.contains(&block) {
            return Vec::new();
        }
        let miss = Miss { block, is_dependent };
        let cluster = self.find_cluster(miss);
        // The misses of a small cluster, such as one file, count as one towards a larger cluster.
        if let Some(cluster) =
            cluster.as_ref().filter(|it| it.end - it.start <= MAX_SMALL_CLUSTER_LENGTH)
        {
            self.misses.retain(|miss| !cluster.contains(&miss.block));
        }
        push_bounded(&mut self.misses, miss, HISTORY_LENGTH);
        let Some(cluster) = cluster else { return Vec::new() };
        let ranges = self.prefetched.gaps(&cluster).collect();
        self.prefetched.insert(cluster);
        ranges
    }

    /// Keeps the next miss from counting as dependent on an earlier one.
    pub(super) fn clear_dependencies(&mut self) {
        self.miss_ends.clear();
    }

    /// Allows prefetching everything again if `block` was prefetched, but is not cached.
    pub(super) fn report_lost_block(&mut self, block: BlockIndex) {
        if self.prefetched.contains(&block) {
            self.prefetched.clear();
        }
    }

    /// Returns the largest range that `newest` and the misses nearest to it justify.
    fn find_cluster(&self, newest: Miss) -> Option<Range<BlockIndex>> {
        let mut misses = Vec::from_iter(self.misses.iter().rev().zip(1..));
        misses.sort_by_key(|(miss, _)| miss.block.0.abs_diff(newest.block.0));
        let (mut first, mut last) = (newest.block, newest.block);
        let (mut dependent_count, mut cluster) = (u64::from(newest.is_dependent), None);
        for ((miss, age), gap_count) in misses.into_iter().zip(1..) {
            (first, last) = (first.min(miss.block), last.max(miss.block));
            dependent_count += u64::from(miss.is_dependent);
            let span = last - first;
            let margin = if span < get_justified_span(dependent_count) {
                (2 * span / gap_count).clamp(MIN_MARGIN, MAX_MARGIN)
            } else if span <= PAIR_SPAN && age < PAIR_HISTORY_LENGTH {
                MIN_MARGIN
            } else {
                continue;
            };
            let range = BlockIndex(first.0.saturating_sub(margin))..last + 1 + margin;
            if range.end - range.start <= self.max_block_count {
                cluster = Some(range);
            }
        }
        cluster
    }
}

/// Grows with the power 1.5: 4 misses justify 2 MiB, 6 justify 11 MiB, and 10 justify 41 MiB.
fn get_justified_span(dependent_count: u64) -> u64 {
    let get_weight = |count: u64| count.saturating_sub(CHANCE_MISS_COUNT).pow(3).isqrt();
    (MAX_SPAN * get_weight(dependent_count) / get_weight(MAX_SPAN_MISS_COUNT)).min(MAX_SPAN)
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, capacity: usize) {
    if queue.len() == capacity {
        queue.pop_front();
    }
    queue.push_back(value);
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Random;

    use super::*;

    /// Returns the MiB that are prefetched for 1,000 misses of 50 ms within `span_mib`.
    fn count_prefetched_mib(span_mib: u64, period_milliseconds: u64) -> u64 {
        simulate_misses(1, 1000, span_mib, period_milliseconds)
    }

    fn simulate_misses(seed: u64, miss_count: u64, span_mib: u64, period_milliseconds: u64) -> u64 {
        let mut detector = ClusterDetector::new(u64::MAX);
        let random = Random::new(seed);
        let ranges = (0..miss_count).flat_map(|index| {
            let start = Instant(Duration::from_millis(index * period_milliseconds));
            let block = random.draw_number(0..=span_mib * BLOCKS_PER_MIB);
            detector.record_miss(BlockIndex(block), start..start + Duration::from_millis(50))
        });
        ranges.map(|range| range.end - range.start).sum::<u64>() / BLOCKS_PER_MIB
    }

    #[test]
    fn misses_whose_dependencies_are_cleared_prefetch_nothing() {
        let mut detector = ClusterDetector::new(u64::MAX);
        for index in 0..100 {
            let start = Instant(Duration::from_millis(index * 51));
            detector.clear_dependencies();
            let period = start..start + Duration::from_millis(50);
            assert_eq!(detector.record_miss(BlockIndex(index * BLOCKS_PER_MIB), period), []);
        }
    }

    #[test]
    fn dependent_misses_in_one_region_prefetch_it_once() {
        for period_milliseconds in [51, 70] {
            assert!((512..=530).contains(&count_prefetched_mib(512, period_milliseconds)));
        }
    }

    #[test]
    fn few_dependent_misses_in_a_large_region_prefetch_little() {
        let total_mib: u64 = (0..100).map(|seed| simulate_misses(seed, 100, 2048, 51)).sum();
        assert!(total_mib < 100 * 100, "100 seeds prefetched {total_mib} MiB");
    }

    #[test]
    fn uniform_or_independent_misses_prefetch_little() {
        assert!(count_prefetched_mib(20 << 10, 51) < 4);
        assert!(count_prefetched_mib(512, 100) < 16);
    }
}
