//! Byte ranges of immutable objects: grouping them into requests, and finding the one that
//! contains a block or a page.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use snapdisk_format::{Location, ObjectId};

pub(super) fn get_end(location: Location) -> u64 {
    u64::from(location.offset) + u64::from(location.length)
}

pub(super) fn contains_location(extent: Location, location: Location) -> bool {
    extent.object == location.object
        && extent.offset <= location.offset
        && get_end(location) <= get_end(extent)
}

/// Returns `extent` extended to the end of `next`, which does not start before it, unless they
/// are in different objects or a limit is exceeded.
pub(super) fn merge_extents(
    extent: Location,
    next: Location,
    max_gap: u64,
    max_length: u32,
) -> Option<Location> {
    if extent.object != next.object || u64::from(next.offset) > get_end(extent) + max_gap {
        return None;
    }
    let length = get_end(extent).max(get_end(next)) - u64::from(extent.offset);
    (length <= max_length.into()).then_some(Location { length: length as u32, ..extent })
}

/// A range of an object with its bytes, which are not verified.
#[derive(Clone)]
pub(super) struct Extent {
    pub(super) location: Location,
    pub(super) bytes: Bytes,
}

impl Extent {
    pub(super) fn new(object: ObjectId, offset: u32, bytes: Bytes) -> Self {
        let length = bytes.len().try_into().unwrap_or(u32::MAX);
        Self { location: Location { object, offset, length }, bytes }
    }

    /// Returns the part of `location` that exists: a truncated object yields fewer bytes.
    pub(super) fn get_slice(&self, location: Location) -> &[u8] {
        let rest = self.bytes.get((location.offset - self.location.offset) as usize..);
        let rest = rest.unwrap_or_default();
        &rest[..rest.len().min(location.length as usize)]
    }
}

/// Extents with a value each. Extents may overlap, but none contains another. So of those that
/// start at or before an offset, the last one also ends last.
pub(super) struct ExtentIndex<V>(BTreeMap<(ObjectId, u32), (u32, V)>);

impl<V> Default for ExtentIndex<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V> ExtentIndex<V> {
    /// Returns an extent that contains all of `location`.
    pub(super) fn find_extent(&self, location: Location) -> Option<(Location, &V)> {
        let (&(object, offset), (length, value)) =
            self.0.range(..=(location.object, location.offset)).next_back()?;
        let extent = Location { object, offset, length: *length };
        contains_location(extent, location).then_some((extent, value))
    }

    /// Replaces the extents within `extent`. Does nothing if an extent contains `extent`.
    pub(super) fn insert_extent(&mut self, extent: Location, value: V) {
        if self.find_extent(extent).is_some() {
            return;
        }
        let key = (extent.object, extent.offset);
        while let Some((&(object, offset), &(length, _))) = self.0.range(key..).next()
            && contains_location(extent, Location { object, offset, length })
        {
            self.0.remove(&(object, offset));
        }
        self.0.insert(key, (extent.length, value));
    }

    /// Removes exactly `extent`, if it is present.
    pub(super) fn remove_extent(&mut self, extent: Location) {
        let key = (extent.object, extent.offset);
        if self.0.get(&key).is_some_and(|entry| entry.0 == extent.length) {
            self.0.remove(&key);
        }
    }

    /// Removes every extent that contains `location`.
    pub(super) fn invalidate_location(&mut self, location: Location) {
        while let Some((extent, _)) = self.find_extent(location) {
            self.remove_extent(extent);
        }
    }
}

/// An index that evicts in the order of insertion.
pub(super) struct ExtentQueue<V> {
    /// The values are sequence numbers of `entries`.
    index: ExtentIndex<u64>,
    entries: VecDeque<(Location, V)>,
    first_sequence: u64,
}

impl<V> Default for ExtentQueue<V> {
    fn default() -> Self {
        Self { index: ExtentIndex::default(), entries: VecDeque::new(), first_sequence: 0 }
    }
}

impl<V> ExtentQueue<V> {
    pub(super) fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn find_extent(&self, location: Location) -> Option<(Location, &V)> {
        let (extent, sequence) = self.index.find_extent(location)?;
        Some((extent, &self.entries[(sequence - self.first_sequence) as usize].1))
    }

    pub(super) fn list_extents(&self, object: ObjectId) -> impl Iterator<Item = &(Location, V)> {
        let entries = self.index.0.range((object, 0)..=(object, u32::MAX));
        entries.map(|(_, (_, sequence))| &self.entries[(sequence - self.first_sequence) as usize])
    }

    pub(super) fn push_extent(&mut self, extent: Location, value: V) {
        self.index.insert_extent(extent, self.first_sequence + self.entries.len() as u64);
        self.entries.push_back((extent, value));
    }

    pub(super) fn get_oldest(&self) -> Option<&(Location, V)> {
        self.entries.front()
    }

    pub(super) fn pop_oldest(&mut self) -> Option<V> {
        let (extent, value) = self.entries.pop_front()?;
        // The extent may have been invalidated and inserted again.
        if self.index.find_extent(extent).is_some_and(|found| *found.1 == self.first_sequence) {
            self.index.remove_extent(extent);
        }
        self.first_sequence += 1;
        Some(value)
    }

    /// Hides the extents that contain `location`. They stay in the queue until their eviction.
    pub(super) fn invalidate_location(&mut self, location: Location) {
        self.index.invalidate_location(location);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use snapdisk_format::{EntryNumber, LogId};

    use super::*;

    fn generate_location() -> impl Strategy<Value = Location> {
        (0..2_u64, 0..20_u32, 1..10_u32).prop_map(|(number, offset, length)| Location {
            object: ObjectId::LogEntry { log: LogId(1), number: EntryNumber(number) },
            offset,
            length,
        })
    }

    proptest! {
        #[test]
        fn index_finds_every_contained_location(
            extents in vec(generate_location(), 0..20),
            location in generate_location(),
        ) {
            let mut index = ExtentIndex::default();
            extents.iter().for_each(|&extent| index.insert_extent(extent, ()));
            let expected = extents.iter().any(|&extent| contains_location(extent, location));
            prop_assert_eq!(index.find_extent(location).is_some(), expected);
        }

        #[test]
        fn queue_returns_the_value_of_the_found_extent(
            operations in vec((0..4, generate_location()), 0..60),
        ) {
            let mut queue = ExtentQueue::default();
            for (operation, location) in operations {
                match operation {
                    0 => drop(queue.pop_oldest()),
                    1 => queue.invalidate_location(location),
                    _ => queue.push_extent(location, location),
                }
                if let Some((extent, value)) = queue.find_extent(location) {
                    prop_assert_eq!(extent, *value);
                }
            }
            while queue.pop_oldest().is_some() {}
            prop_assert!(queue.index.0.is_empty());
        }
    }
}
