//! Records which chunks of a cached extent have been read.

use std::iter::from_fn;
use std::sync::atomic::{AtomicU64, Ordering};

use snapdisk_format::Location;

/// Each run of chunks that is copied needs a directory entry, of which a ring has one for 32 KiB.
const MIN_CHUNK_BYTES: u32 = 64 << 10;

/// One bit for each of up to 64 chunks of equal length.
#[derive(Default)]
pub(super) struct ReadChunks(AtomicU64);

fn get_chunk_bytes(extent: Location) -> u32 {
    extent.length.div_ceil(u64::BITS).max(MIN_CHUNK_BYTES)
}

/// Returns the bits from `first_index` to `last_index`, both included.
fn create_mask(first_index: u32, last_index: u32) -> u64 {
    (u64::MAX << first_index) & (u64::MAX >> (u64::BITS - 1 - last_index))
}

impl ReadChunks {
    /// `extent` must contain `location`.
    pub fn record_read(&self, extent: Location, location: Location) {
        let (start, chunk_bytes) = (location.offset - extent.offset, get_chunk_bytes(extent));
        if location.length > 0 {
            let mask =
                create_mask(start / chunk_bytes, (start + location.length - 1) / chunk_bytes);
            self.0.fetch_or(mask, Ordering::Relaxed);
        }
    }

    pub fn is_any_read(&self) -> bool {
        self.0.load(Ordering::Relaxed) != 0
    }

    /// Returns the runs of read chunks. Each recorded location is within one of them.
    pub fn list_read_parts(&self, extent: Location) -> impl Iterator<Item = Location> + use<> {
        let (mut bits, chunk_bytes) = (self.0.load(Ordering::Relaxed), get_chunk_bytes(extent));
        from_fn(move || {
            let first_index = (bits != 0).then(|| bits.trailing_zeros())?;
            let count = (bits >> first_index).trailing_ones();
            bits &= !create_mask(first_index, first_index + count - 1);
            let start = first_index * chunk_bytes;
            let length = count.saturating_mul(chunk_bytes).min(extent.length - start);
            Some(Location { offset: extent.offset + start, length, ..extent })
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use snapdisk_format::{EntryNumber, LogId, ObjectId};

    use super::*;
    use crate::object_cache::extent::contains_location;

    proptest! {
        #[test]
        fn read_parts_contain_each_read_and_little_else(
            length in 1..20_u32 << 20,
            starts in proptest::collection::vec(any::<u32>(), 0..10),
        ) {
            let object = ObjectId::LogEntry { log: LogId(1), number: EntryNumber(0) };
            let (extent, chunks) = (Location { object, offset: 7, length }, ReadChunks::default());
            let reads = Vec::from_iter(starts.iter().map(|start| start % length).map(|start| {
                Location { object, offset: 7 + start, length: 4096.min(length - start) }
            }));
            reads.iter().for_each(|&read| chunks.record_read(extent, read));
            let parts = Vec::from_iter(chunks.list_read_parts(extent));
            prop_assert!(parts.iter().all(|&part| contains_location(extent, part)));
            for &read in &reads {
                prop_assert!(parts.iter().any(|&part| contains_location(part, read)));
            }
            let total_bytes: u32 = parts.iter().map(|part| part.length).sum();
            prop_assert!(total_bytes <= 2 * reads.len() as u32 * get_chunk_bytes(extent));
        }
    }
}
