//! A map from block ranges to values that is fast for scattered small writes.
//!
//! A tree with one entry for each such write outgrows the CPU's caches, and a quarter of a write's
//! time went into searching it. So short ranges are kept in bitmaps, above the tree of long ones.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use snapdisk_format::BlockIndex;

const GROUP_BLOCK_COUNT: u64 = u64::BITS as u64;
const MAX_SHORT_RANGE_BLOCK_COUNT: u64 = 4;

#[derive(Clone)]
pub(super) struct ExtentMap<V> {
    /// By `block / GROUP_BLOCK_COUNT`. A block in a group hides its value in `long_ranges`.
    groups: BTreeMap<u64, Group<V>>,
    long_ranges: RangeMap<BlockIndex, V>,
}

/// `values` has one element for each set bit of `mask`, in the same order. It is never empty.
#[derive(Clone)]
struct Group<V> {
    mask: u64,
    values: Vec<V>,
}

impl<V> Default for ExtentMap<V> {
    fn default() -> Self {
        Self { groups: BTreeMap::new(), long_ranges: RangeMap::new() }
    }
}

impl<V> Group<V> {
    /// Returns the number of values before `bit`, which is at most [`GROUP_BLOCK_COUNT`].
    fn count_values_below(&self, bit: u64) -> usize {
        (self.mask & create_mask(0..bit)).count_ones() as usize
    }

    fn insert_value(&mut self, bit: u64, value: V) {
        let index = self.count_values_below(bit);
        if self.mask & (1 << bit) == 0 {
            self.mask |= 1 << bit;
            self.values.insert(index, value);
        } else {
            self.values[index] = value;
        }
    }

    fn remove_values(&mut self, bits: Range<u64>) {
        self.values.drain(self.count_values_below(bits.start)..self.count_values_below(bits.end));
        self.mask &= !create_mask(bits);
    }

    fn iterate_values(&self, bits: Range<u64>) -> impl Iterator<Item = (u64, &V)> {
        let values = &self.values[self.count_values_below(bits.start)..];
        let mut mask = self.mask & create_mask(bits);
        values.iter().take(mask.count_ones() as usize).map(move |value| {
            let bit = mask.trailing_zeros().into();
            mask &= mask - 1;
            (bit, value)
        })
    }
}

impl<V: Clone + PartialEq> ExtentMap<V> {
    /// `blocks` must not be empty.
    pub fn insert_extent(&mut self, blocks: Range<BlockIndex>, value: V) {
        if blocks.end - blocks.start <= MAX_SHORT_RANGE_BLOCK_COUNT {
            for block in blocks.start.0..blocks.end.0 {
                let create_group = || Group { mask: 0, values: Vec::with_capacity(1) };
                let group =
                    self.groups.entry(block / GROUP_BLOCK_COUNT).or_insert_with(create_group);
                group.insert_value(block % GROUP_BLOCK_COUNT, value.clone());
            }
            return;
        }
        let emptied_groups = self.groups.extract_if(get_group_range(&blocks), |&index, group| {
            group.remove_values(get_bit_range(index, &blocks));
            group.mask == 0
        });
        emptied_groups.for_each(drop);
        self.long_ranges.insert(blocks, value);
    }

    /// Returns the disjoint extents within `range`, clipped to it, in ascending order.
    pub fn iterate_extents(
        &self,
        range: Range<BlockIndex>,
    ) -> impl Iterator<Item = (Range<BlockIndex>, &V)> {
        let Range { start, end } = range;
        let groups = self.groups.range(get_group_range(&range));
        let mut single_blocks = groups
            .flat_map(move |(&index, group)| {
                let values = group.iterate_values(get_bit_range(index, &(start..end)));
                values.map(move |(bit, value)| (BlockIndex(index * GROUP_BLOCK_COUNT + bit), value))
            })
            .peekable();
        let mut long_ranges = self.long_ranges.overlapping(range).peekable();
        let mut next_block = start;
        std::iter::from_fn(move || {
            while long_ranges.next_if(|(blocks, _)| blocks.end <= next_block).is_some() {}
            let gap_end = single_blocks.peek().map_or(end, |(block, _)| *block);
            let visible_part = long_ranges
                .peek()
                .map(|&(blocks, value)| {
                    (blocks.start.max(next_block)..blocks.end.min(gap_end), value)
                })
                .filter(|(blocks, _)| !blocks.is_empty());
            let (blocks, value) = visible_part
                .or_else(|| single_blocks.next().map(|(block, value)| (block..block + 1, value)))?;
            next_block = blocks.end;
            Some((blocks, value))
        })
    }
}

fn get_group_range(blocks: &Range<BlockIndex>) -> Range<u64> {
    blocks.start.0 / GROUP_BLOCK_COUNT..blocks.end.0.div_ceil(GROUP_BLOCK_COUNT)
}

/// Returns the bits of `blocks` in the group with `index`, which is in their group range.
fn get_bit_range(index: u64, blocks: &Range<BlockIndex>) -> Range<u64> {
    let first_block = index * GROUP_BLOCK_COUNT;
    blocks.start.0.saturating_sub(first_block)..(blocks.end.0 - first_block).min(GROUP_BLOCK_COUNT)
}

fn create_mask(bits: Range<u64>) -> u64 {
    ((1_u128 << bits.end) - (1_u128 << bits.start)) as u64
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn behaves_like_an_array(
            writes in vec((0..200_u64, prop_oneof![4 => 1..6_u64, 1 => 1..150_u64], 0..4_u8), 0..80),
            start in 0..200_u64,
            length in 0..200_u64,
        ) {
            let (mut map, mut array) = (ExtentMap::default(), [None; 400]);
            for (start, length, value) in writes {
                map.insert_extent(BlockIndex(start)..BlockIndex(start + length), value);
                array[start as usize..][..length as usize].fill(Some(value));
            }
            for range in [start..start + length, 0..u64::MAX] {
                let extents = map.iterate_extents(BlockIndex(range.start)..BlockIndex(range.end));
                let actual: Vec<_> =
                    extents.flat_map(|(blocks, value)| (blocks.start.0..blocks.end.0).map(|block| (block, *value))).collect();
                let expected: Vec<_> = (range.start..range.end.min(400))
                    .filter_map(|block| Some((block, array[block as usize]?)))
                    .collect();
                prop_assert_eq!(actual, expected);
            }
        }
    }
}
