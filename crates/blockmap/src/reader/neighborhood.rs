//! Detects clusters among a volume's cache misses, and decides what to prefetch around them.
//!
//! Each rule needs more misses near each other than uniformly random reads of a large volume
//! produce, so those cause almost no prefetching.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use snapdisk_format::{BLOCK_SIZE, BlockIndex};
use snapdisk_runtime::Instant;

const BLOCKS_PER_MIB: u64 = (1 << 20) / BLOCK_SIZE as u64;
const HISTORY_LENGTH: usize = 16;
/// After this long without a miss, earlier misses and prefetches say nothing about the next one.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(10);
/// A miss that starts this soon after another one has ended was probably waiting for it. A
/// program that is starting computes and reads cached blocks between two misses.
const MAX_DEPENDENT_DELAY: Duration = Duration::from_millis(25);
const MAX_PREFETCHED_RANGE_COUNT: usize = 256;

struct Rule {
    /// The rule applies if `miss_count` recent misses are within `radius` blocks of the newest.
    radius: u64,
    miss_count: usize,
    /// Whether only dependent misses count. Their reader mostly waits for the store.
    needs_dependency: bool,
    /// The prefetch covers those misses, and this many blocks on each side.
    margin: u64,
}

/// The first rule that applies is used.
const RULES: [Rule; 3] = [
    Rule {
        radius: 512 * BLOCKS_PER_MIB,
        miss_count: 10,
        needs_dependency: true,
        margin: 8 * BLOCKS_PER_MIB,
    },
    Rule {
        radius: 8 * BLOCKS_PER_MIB,
        miss_count: 4,
        needs_dependency: true,
        margin: 2 * BLOCKS_PER_MIB,
    },
    Rule {
        radius: BLOCKS_PER_MIB / 4,
        miss_count: 2,
        needs_dependency: false,
        margin: BLOCKS_PER_MIB / 8,
    },
];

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
        push_bounded(&mut self.misses, Miss { block, is_dependent }, HISTORY_LENGTH);
        push_bounded(&mut self.miss_ends, period.end, 8 * HISTORY_LENGTH);
        let Some(cluster) = RULES.iter().find_map(|rule| self.find_cluster(rule, block)) else {
            return Vec::new();
        };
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

    fn find_cluster(&self, rule: &Rule, block: BlockIndex) -> Option<Range<BlockIndex>> {
        let near = self.misses.iter().filter(|miss| miss.block.0.abs_diff(block.0) <= rule.radius);
        let counted = near.clone().filter(|miss| miss.is_dependent || !rule.needs_dependency);
        let start =
            BlockIndex(near.clone().map(|miss| miss.block.0).min()?.saturating_sub(rule.margin));
        let end = near.clone().map(|miss| miss.block).max()? + 1 + rule.margin;
        (counted.count() >= rule.miss_count && end - start <= self.max_block_count)
            .then_some(start..end)
    }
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
        let mut detector = ClusterDetector::new(u64::MAX);
        let random = Random::new(1);
        let ranges = (0..1000).flat_map(|index| {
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
    fn uniform_or_independent_misses_prefetch_little() {
        assert!(count_prefetched_mib(20 << 10, 51) < 4);
        assert!(count_prefetched_mib(512, 100) < 16);
    }
}
