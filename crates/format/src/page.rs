//! The pages of a block map and of its segment table.
//!
//! A page is an uncompressed frame inside a segment, with a postcard body. The frame's checksum
//! covers the segment's key and the page's offset. A map page holds the locations of blocks (a
//! leaf) or of other map pages, so both kinds have one encoding.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::block::ObjectBuilder;
use crate::{DecodeError, Location, ObjectId, SegmentId, SegmentPosition, envelope, keys};

/// A map page has at most `1 << MAX_SLOT_BITS` slots.
pub const MAX_SLOT_BITS: u8 = 8;
const SLOT_COUNT: usize = 1 << MAX_SLOT_BITS;

pub trait Page: Serialize + DeserializeOwned {
    const MAGIC: [u8; 4];

    fn append_to(&self, builder: &mut ObjectBuilder) -> Location {
        let identity = format_identity(builder.get_object(), builder.get_length());
        let body = postcard::to_stdvec(self).expect("pages have no fallible field");
        builder.append_bytes(&envelope::encode_frame(Self::MAGIC, &identity, &body))
    }

    /// Checks that `bytes` are what was stored at `location`, and decodes them.
    fn decode(bytes: &[u8], location: Location) -> Result<Self, DecodeError> {
        let identity = format_identity(location.object, location.offset);
        let body = envelope::decode_frame(Self::MAGIC, &identity, bytes)?;
        postcard::from_bytes(body).map_err(DecodeError::from_cause)
    }

    /// Returns the approximate heap usage in bytes.
    fn get_heap_size(&self) -> usize;
}

fn format_identity(object: ObjectId, offset: u32) -> String {
    format!("{}@{offset}", keys::get_object_key(object))
}

/// Returns the segment of a location that a root references. No root references a log entry.
pub fn get_segment(location: Location) -> SegmentId {
    match location.object {
        ObjectId::Segment(segment) => segment,
        ObjectId::LogEntry { .. } => panic!("a root references {location:?}"),
    }
}

/// A sparse array of locations in segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "EncodedMapPage")]
pub struct MapPage {
    /// Ascending.
    segments: Box<[SegmentId]>,
    /// In ascending order of slot.
    entries: Box<[Entry]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    offset: u32,
    length: u16,
    slot: u8,
    segment_index: u8,
}

impl Entry {
    /// The ascending `segments` contain that of `location`.
    fn new(slot: u8, location: Location, segments: &[SegmentId]) -> Self {
        Self {
            offset: location.offset,
            length: location.length.try_into().expect("blocks and map pages are below 64 KiB"),
            slot,
            segment_index: segments.partition_point(|&other| other < get_segment(location)) as u8,
        }
    }
}

impl MapPage {
    /// Builds a page from ascending slots. Each location is a block or a map page in a segment.
    pub fn new(slots: &[(u8, Location)]) -> Self {
        assert!(slots.is_sorted_by(|left, right| left.0 < right.0), "slots must ascend");
        let mut segments: Vec<_> = slots.iter().map(|slot| get_segment(slot.1)).collect();
        segments.dedup();
        segments.sort_unstable();
        segments.dedup();
        let entries = slots.iter().map(|&(slot, location)| Entry::new(slot, location, &segments));
        Self { entries: entries.collect(), segments: segments.into() }
    }

    /// Returns a copy with `updates` applied, whose slots are distinct. Unlike [`Self::new`], it
    /// searches for the segment of no other slot.
    pub fn replace_slots(&self, updates: &[(u8, Option<Location>)]) -> Self {
        let mut is_updated = [false; SLOT_COUNT];
        updates.iter().for_each(|&(slot, _)| is_updated[usize::from(slot)] = true);
        let mut entries = Vec::with_capacity(SLOT_COUNT.min(self.entries.len() + updates.len()));
        entries.extend(self.entries.iter().filter(|entry| !is_updated[usize::from(entry.slot)]));
        let mut is_used = [false; SLOT_COUNT];
        entries.iter().for_each(|entry: &Entry| is_used[usize::from(entry.segment_index)] = true);

        let added = updates.iter().filter_map(|&(slot, location)| Some((slot, location?)));
        let mut segments = Vec::with_capacity(self.segments.len() + updates.len());
        segments.extend(self.segments.iter().zip(is_used).filter(|pair| pair.1).map(|pair| pair.0));
        segments.extend(added.clone().map(|(_, location)| get_segment(location)));
        // The stable sort merges runs that are already in order.
        segments.sort();
        segments.dedup();
        let (mut new_indexes, mut index) = ([0; SLOT_COUNT], 0);
        for (new_index, old) in new_indexes.iter_mut().zip(&self.segments) {
            index += segments[index..].iter().take_while(|&new| new < old).count();
            *new_index = index as u8;
        }
        for entry in &mut entries {
            entry.segment_index = new_indexes[usize::from(entry.segment_index)];
        }
        entries.extend(added.map(|(slot, location)| Entry::new(slot, location, &segments)));
        entries.sort_by_key(|entry| entry.slot);
        assert!(entries.is_sorted_by(|left, right| left.slot < right.slot), "slots must differ");
        Self { segments: segments.into(), entries: entries.into() }
    }

    /// Calls `visit` for each slot that differs, in ascending order, with its two locations.
    pub fn visit_differences(
        &self,
        other: &Self,
        mut visit: impl FnMut(u8, [Option<Location>; 2]),
    ) {
        let (mut left, mut right) =
            (self.entries.iter().peekable(), other.entries.iter().peekable());
        for slot in 0..=u8::MAX {
            let old =
                left.next_if(|entry| entry.slot == slot).map(|entry| self.locate_entry(entry));
            let new =
                right.next_if(|entry| entry.slot == slot).map(|entry| other.locate_entry(entry));
            if old != new {
                visit(slot, [old, new]);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_location(&self, slot: u8) -> Option<Location> {
        self.iterate_range(slot.into()..u64::from(slot) + 1).next().map(|(_, location)| location)
    }

    /// Returns the occupied slots in ascending order.
    pub fn iterate(&self) -> impl Iterator<Item = (u8, Location)> {
        self.iterate_range(0..u64::MAX)
    }

    /// Returns the occupied slots within `slots` in ascending order.
    pub fn iterate_range(&self, slots: Range<u64>) -> impl Iterator<Item = (u8, Location)> {
        // A full page needs no search, which would cost several cache misses.
        let start = match self.entries.get(slots.start as usize) {
            Some(entry) if u64::from(entry.slot) == slots.start => slots.start as usize,
            _ => self.entries.partition_point(|entry| u64::from(entry.slot) < slots.start),
        };
        let entries = self.entries[start..].iter();
        entries
            .take_while(move |entry| u64::from(entry.slot) < slots.end)
            .map(|entry| (entry.slot, self.locate_entry(entry)))
    }

    #[inline]
    fn locate_entry(&self, entry: &Entry) -> Location {
        let object = ObjectId::Segment(self.segments[usize::from(entry.segment_index)]);
        Location { object, offset: entry.offset, length: entry.length.into() }
    }
}

impl Page for MapPage {
    const MAGIC: [u8; 4] = *b"SDMP";

    fn get_heap_size(&self) -> usize {
        size_of_val(&*self.segments) + size_of_val(&*self.entries)
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedMapPage {
    segments: SegmentList,
    runs: Vec<Run>,
    /// One for each occupied slot.
    lengths: Vec<u16>,
}

/// Consecutive slots whose bytes are consecutive in one segment.
#[derive(Serialize, Deserialize)]
struct Run {
    first_slot: u8,
    last_slot: u8,
    segment_index: u8,
    offset: u32,
}

impl Serialize for MapPage {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let runs = self.entries.chunk_by(|left, right| {
            left.slot + 1 == right.slot
                && left.segment_index == right.segment_index
                && left.offset.checked_add(left.length.into()) == Some(right.offset)
        });
        let runs = runs.map(|run| Run {
            first_slot: run[0].slot,
            last_slot: run[run.len() - 1].slot,
            segment_index: run[0].segment_index,
            offset: run[0].offset,
        });
        let encoded = EncodedMapPage {
            segments: SegmentList::new(self.segments.iter().copied()),
            runs: runs.collect(),
            lengths: self.entries.iter().map(|entry| entry.length).collect(),
        };
        encoded.serialize(serializer)
    }
}

impl TryFrom<EncodedMapPage> for MapPage {
    type Error = &'static str;

    fn try_from(encoded: EncodedMapPage) -> Result<Self, Self::Error> {
        let segments = encoded.segments.decode()?.into_boxed_slice();
        let mut entries: Vec<Entry> = Vec::with_capacity(encoded.lengths.len());
        let mut lengths = encoded.lengths.into_iter();
        for Run { first_slot, last_slot, segment_index, mut offset } in encoded.runs {
            if entries.last().is_some_and(|last| last.slot >= first_slot)
                || usize::from(segment_index) >= segments.len()
            {
                return Err("a run is out of order or has no segment");
            }
            for slot in first_slot..=last_slot {
                let length = lengths.next().filter(|&length| length > 0).ok_or("invalid length")?;
                entries.push(Entry { offset, length, slot, segment_index });
                offset = offset.checked_add(length.into()).ok_or("a run ends past 4 GiB")?;
            }
        }
        Ok(Self { segments, entries: entries.into() })
    }
}

/// Ascending segments: for each volume and epoch, the first one and the others' distances to it.
#[derive(Serialize, Deserialize)]
struct SegmentList(Vec<(SegmentId, Vec<u64>)>);

impl SegmentList {
    fn new(segments: impl Iterator<Item = SegmentId>) -> Self {
        let mut groups: Vec<(SegmentId, Vec<u64>)> = Vec::new();
        for segment in segments {
            match groups.last_mut() {
                Some((first, distances))
                    if (first.volume, first.position.epoch)
                        == (segment.volume, segment.position.epoch) =>
                {
                    distances.push(segment.position.sequence - first.position.sequence);
                }
                _ => groups.push((segment, Vec::new())),
            }
        }
        Self(groups)
    }

    fn decode(&self) -> Result<Vec<SegmentId>, &'static str> {
        let segments = self.0.iter().flat_map(|(first, distances)| {
            [&0].into_iter().chain(distances).map(|&distance| {
                let sequence = first.position.sequence.wrapping_add(distance);
                SegmentId { position: SegmentPosition { sequence, ..first.position }, ..*first }
            })
        });
        let segments: Vec<_> = segments.collect();
        segments.is_sorted_by(|a, b| a < b).then_some(segments).ok_or("segments are out of order")
    }
}

/// A part of a segment table: in ascending order of segment, the stored bytes of the blocks and
/// map pages that one root references there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedTablePage", try_from = "EncodedTablePage")]
pub struct TablePage(pub Vec<(SegmentId, u64)>);

impl Page for TablePage {
    const MAGIC: [u8; 4] = *b"SDTP";

    fn get_heap_size(&self) -> usize {
        size_of_val(&*self.0)
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedTablePage {
    segments: SegmentList,
    live_bytes: Vec<u64>,
}

impl From<TablePage> for EncodedTablePage {
    fn from(page: TablePage) -> Self {
        Self {
            segments: SegmentList::new(page.0.iter().map(|entry| entry.0)),
            live_bytes: page.0.iter().map(|entry| entry.1).collect(),
        }
    }
}

impl TryFrom<EncodedTablePage> for TablePage {
    type Error = &'static str;

    fn try_from(encoded: EncodedTablePage) -> Result<Self, Self::Error> {
        let segments = encoded.segments.decode()?;
        if segments.len() != encoded.live_bytes.len() {
            return Err("the segments do not match the byte counts");
        }
        Ok(Self(segments.into_iter().zip(encoded.live_bytes).collect()))
    }
}

#[cfg(test)]
mod tests;
