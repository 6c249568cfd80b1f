//! A map from every byte offset to a value, whose pieces are edited in place.
//!
//! `rangemap` can only replace values, with about eight tree searches for each edit.

use std::collections::BTreeMap;
use std::ops::Range;

/// Each key starts a piece, which ends at the next key. There is always a key 0.
#[derive(Clone)]
pub(super) struct Partition<V>(BTreeMap<u64, V>);

impl<V: Clone + PartialEq> Partition<V> {
    pub fn new(value: V) -> Self {
        Self(BTreeMap::from([(0, value)]))
    }

    /// Returns the pieces that overlap the non-empty `range`, clipped to it, in ascending order.
    pub fn iterate_pieces(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, &V)> {
        let first_key = *self.find_piece(range.start).0;
        let mut pieces = self.0.range(first_key..range.end).peekable();
        std::iter::from_fn(move || {
            let (start, value) = pieces.next()?;
            let end = pieces.peek().map_or(range.end, |(next_start, _)| **next_start);
            Some((range.start.max(*start)..end, value))
        })
    }

    /// Returns a partition with the same values in the non-empty `range`, and the default elsewhere.
    pub fn copy_range(&self, range: &Range<u64>) -> Self
    where
        V: Default,
    {
        let outside = [(0, V::default()), (range.end, V::default())];
        let inside = self.iterate_pieces(range.clone());
        let mut pieces = BTreeMap::from(outside);
        pieces.extend(inside.map(|(range, value)| (range.start, value.clone())));
        Self(pieces)
    }

    /// Edits the values in `range`, and merges its adjacent pieces that become equal.
    pub fn edit_range(&mut self, range: &Range<u64>, mut edit: impl FnMut(&mut V)) {
        if range.is_empty() {
            return;
        }
        // Most edits are of one whole piece, which one search finds.
        let mut pieces = self.0.range_mut(range.start..);
        if let (Some((&start, value)), Some((&end, _))) = (pieces.next(), pieces.next())
            && (start..end) == *range
        {
            return edit(value);
        }
        self.split_piece(range.start);
        self.split_piece(range.end);
        let mut previous: Option<&V> = None;
        let mut merged_keys = Vec::new();
        for (key, value) in self.0.range_mut(range.clone()) {
            edit(value);
            if previous == Some(value) {
                merged_keys.push(*key);
            }
            previous = Some(value);
        }
        for key in merged_keys {
            self.0.remove(&key);
        }
    }

    fn find_piece(&self, offset: u64) -> (&u64, &V) {
        self.0.range(..=offset).next_back().expect("a piece starts at 0")
    }

    fn split_piece(&mut self, offset: u64) {
        let (start, value) = self.find_piece(offset);
        if *start != offset {
            self.0.insert(offset, value.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn behaves_like_an_array(
            edits in prop::collection::vec((0..20u64, 0..20u64, 0..3u8), 0..20),
            start in 0..20u64,
            length in 1..20u64,
        ) {
            let (mut partition, mut array) = (Partition::new(0), [0; 40]);
            for (start, length, factor) in edits {
                let edit = |value: &mut u8| *value = (*value * factor + 1) % 5;
                partition.edit_range(&(start..start + length), edit);
                array[start as usize..][..length as usize].iter_mut().for_each(edit);
            }
            let pieces = partition.iterate_pieces(start..start + length);
            let actual: Vec<_> =
                pieces.flat_map(|(range, value)| range.map(|offset| (offset, *value))).collect();
            let expected: Vec<_> =
                (start..start + length).map(|offset| (offset, array[offset as usize])).collect();
            prop_assert_eq!(actual, expected);
        }
    }
}
