//! Determines in constant time that a range overlaps none of a volume's latest writes.

use std::ops::Range;

use snapdisk_format::BLOCK_SIZE;

const BUCKET_BITS: u32 = 14;
/// A longer range counts as overlapping everything. Its request costs more than a search does.
const MAX_BLOCK_COUNT: u64 = 16;
/// 2^64 divided by the golden ratio, which spreads any stride over the buckets.
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Write numbers wrap around, which can only make a write look more recent.
pub(super) struct OverlapFilter {
    /// The number of the last write to a block with each hash.
    buckets: Box<[u16]>,
    last_long_number: u16,
    last_number: u16,
}

impl OverlapFilter {
    /// The writes before this call count as overlapping everything.
    pub fn new() -> Self {
        Self { buckets: vec![0; 1 << BUCKET_BITS].into(), last_long_number: 0, last_number: 0 }
    }

    pub fn add_write(&mut self, range: &Range<u64>) {
        self.last_number = self.last_number.wrapping_add(1);
        match list_buckets(range) {
            Some(buckets) => buckets.for_each(|bucket| self.buckets[bucket] = self.last_number),
            None => self.last_long_number = self.last_number,
        }
    }

    /// Returns a number of latest writes of which none overlaps `range`.
    pub fn count_disjoint_writes(&self, range: &Range<u64>) -> usize {
        let Some(buckets) = list_buckets(range) else { return 0 };
        let get_age = |number| usize::from(self.last_number.wrapping_sub(number));
        buckets
            .map(|bucket| get_age(self.buckets[bucket]))
            .fold(get_age(self.last_long_number), usize::min)
    }
}

fn list_buckets(range: &Range<u64>) -> Option<impl Iterator<Item = usize> + use<>> {
    let blocks = range.start / BLOCK_SIZE as u64..range.end.div_ceil(BLOCK_SIZE as u64);
    let hash = |block: u64| (block.wrapping_mul(HASH_MULTIPLIER) >> (64 - BUCKET_BITS)) as usize;
    (blocks.end - blocks.start <= MAX_BLOCK_COUNT).then(|| blocks.map(hash))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_never_includes_an_overlapping_write() {
        let mut filter = OverlapFilter::new();
        let mut writes: Vec<Range<u64>> = Vec::new();
        let mut total_count = 0;
        // More writes than there are numbers.
        for index in 0..70_000_u64 {
            let start = index * index * 7919 % (1 << 21);
            let range = start..start + if index % 1000 == 0 { 1 << 20 } else { 1 + index % 9000 };
            let count = filter.count_disjoint_writes(&range);
            let mut latest_writes = writes[writes.len() - count..].iter();
            assert!(latest_writes.all(|it| it.end <= range.start || range.end <= it.start));
            total_count += count;
            filter.add_write(&range);
            writes.push(range);
        }
        assert!(total_count > 10 * writes.len(), "{total_count}");
    }
}
