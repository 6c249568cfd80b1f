//! Summarizes the writes that have left a history, in constant memory.

use std::ops::Range;

use snapdisk_format::BLOCK_SIZE;
use snapdisk_runtime::Instant;

use crate::rule::ConnectionId;

const MAX_REGION_COUNT: u64 = 1024;

/// The times of the last writes of a sequence.
#[derive(Clone, Copy, Default)]
pub(super) struct LastWrites {
    pub last_writer: Option<ConnectionId>,
    pub last_time: Instant,
    /// The last write of any connection but `last_writer`.
    pub other_time: Instant,
}

impl LastWrites {
    /// Returns the time of the last write of any connection but `writer`.
    pub fn get_other_time(&self, writer: ConnectionId) -> Instant {
        if self.last_writer == Some(writer) { self.other_time } else { self.last_time }
    }

    pub fn add_write(&mut self, writer: ConnectionId, time: Instant) {
        if self.last_writer.replace(writer) != Some(writer) {
            self.other_time = self.last_time;
        }
        self.last_time = time;
    }

    fn merge_writes(self, other: Self) -> Self {
        let (older, newer) =
            if self.last_time < other.last_time { (self, other) } else { (other, self) };
        let time = newer.last_writer.map_or(older.last_time, |writer| older.get_other_time(writer));
        Self { other_time: newer.other_time.max(time), ..newer }
    }
}

pub(super) struct ForgottenWrites {
    /// The writes of earlier epochs. Their ranges are unknown, so they overlap everything.
    unlocated: LastWrites,
    /// A write counts as overlapping all of each region that it touches.
    regions: Vec<LastWrites>,
    region_bytes: u64,
}

impl ForgottenWrites {
    pub fn new(unlocated: LastWrites) -> Self {
        Self { unlocated, regions: Vec::new(), region_bytes: BLOCK_SIZE as u64 }
    }

    pub fn add_write(&mut self, writer: ConnectionId, time: Instant, range: Range<u64>) {
        while range.end.div_ceil(self.region_bytes) > MAX_REGION_COUNT {
            self.regions = self.regions.chunks(2).map(merge_regions).collect();
            self.region_bytes *= 2;
        }
        let indexes = self.get_indexes(&range);
        self.regions.resize(self.regions.len().max(indexes.end), LastWrites::default());
        self.regions[indexes].iter_mut().for_each(|region| region.add_write(writer, time));
    }

    /// Reports whether a connection other than `writer` may have written to `range` after `since`.
    pub fn has_conflict(&self, writer: ConnectionId, range: &Range<u64>, since: Instant) -> bool {
        let indexes = self.get_indexes(range);
        let regions = self.regions.iter().take(indexes.end).skip(indexes.start);
        regions.chain([&self.unlocated]).any(|writes| writes.get_other_time(writer) >= since)
    }

    pub fn summarize_writes(&self) -> LastWrites {
        merge_regions(&self.regions).merge_writes(self.unlocated)
    }

    fn get_indexes(&self, range: &Range<u64>) -> Range<usize> {
        (range.start / self.region_bytes) as usize..range.end.div_ceil(self.region_bytes) as usize
    }
}

fn merge_regions(regions: &[LastWrites]) -> LastWrites {
    regions.iter().copied().reduce(LastWrites::merge_writes).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn every_write_conflicts_with_other_writers_after_regions_have_merged() {
        let mut forgotten = ForgottenWrites::new(LastWrites::default());
        let create_write = |index: u64| {
            let start = index * index * 7919 % (index << 16);
            (
                ConnectionId(index * index % 7),
                Instant(Duration::from_secs(index)),
                start..start + index * 9,
            )
        };
        for (writer, time, range) in (1..3000).map(create_write) {
            forgotten.add_write(writer, time, range);
        }
        for (writer, time, range) in (1..3000).map(create_write) {
            for other in (0..7).map(ConnectionId).filter(|&other| other != writer) {
                for offset in [range.start, range.end - 1] {
                    assert!(forgotten.has_conflict(other, &(offset..offset + 1), time));
                }
                assert!(forgotten.summarize_writes().get_other_time(other) >= time);
            }
        }
        let since = Instant(Duration::from_secs(1));
        assert!(!forgotten.has_conflict(ConnectionId(9), &(1 << 40..1 << 41), since));
    }
}
