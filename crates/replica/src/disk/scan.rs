//! Finds the replicas that earlier processes have left in the file.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use snapdisk_format::{RecordNumber, ReplicaId};
use snapdisk_runtime::{Backoff, DurableFile, Runtime, SECTOR_BYTES};

use super::layout::{
    CATALOG_SLOT_BYTES, CATALOG_SLOT_COUNT, Catalog, EXTENT_BYTES, FrameHeader, FrameLocation,
    HEADER_BYTES, ReplicaDescriptor, get_extent_offset,
};
use super::replica::Replica;
use super::run_with_disk_timeout;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
const READ_CONCURRENCY: usize = 16;

struct ScannedReplica {
    descriptor: ReplicaDescriptor,
    /// The location and the record's length, by record number and fragment offset.
    frames: BTreeMap<(RecordNumber, usize), (FrameLocation, usize)>,
}

impl ScannedReplica {
    fn add_frame(&mut self, header: FrameHeader, location: FrameLocation) {
        let descriptor = &mut self.descriptor;
        descriptor.trim_point = descriptor.trim_point.max(header.trim_point);
        descriptor.durable_end = descriptor.durable_end.max(header.durable_end);
        let key = (header.number, header.fragment_offset);
        self.frames.insert(key, (location, header.record_length));
    }

    fn find_record(&self, number: RecordNumber) -> Option<Vec<FrameLocation>> {
        let (mut locations, mut fragment_offset) = (Vec::new(), 0);
        loop {
            let &(location, record_length) = self.frames.get(&(number, fragment_offset))?;
            locations.push(location);
            fragment_offset += (location.length - HEADER_BYTES).max(1);
            if fragment_offset >= record_length {
                return Some(locations);
            }
        }
    }

    /// Keeps the records from the trim point to the first gap.
    fn into_replica(self) -> Replica {
        let numbers = (self.descriptor.trim_point.0..u64::MAX).map(RecordNumber);
        let records: VecDeque<_> = numbers.map_while(|number| self.find_record(number)).collect();
        Replica::from_scan(self.descriptor, records)
    }
}

/// Returns the newest catalog and its replicas. Repeats each request until it succeeds, since
/// bytes that cannot be read may hold the only copy of a record, or the proof that one is missing.
pub async fn scan_file(
    runtime: &Runtime,
    file: &dyn DurableFile,
    report_error: &impl Fn(&io::Error),
) -> (Catalog, BTreeMap<ReplicaId, Replica>) {
    // The last process may have ended before the fsync of a catalog that this one relies on.
    retry_request(runtime, report_error, || file.write_and_sync(Vec::new())).await;
    let read = move |offset, length| {
        retry_request(runtime, report_error, move || file.read_at(offset, length))
    };
    let mut catalogs = Vec::new();
    for slot in 0..CATALOG_SLOT_COUNT {
        let data = read(slot * CATALOG_SLOT_BYTES as u64, CATALOG_SLOT_BYTES).await;
        catalogs.extend(Catalog::decode_slot(&data));
    }
    let catalog = catalogs.into_iter().max_by_key(|catalog| catalog.generation).unwrap_or_default();
    let mut replicas = BTreeMap::new();
    for &descriptor in &catalog.replicas {
        replicas.insert(descriptor.id, ScannedReplica { descriptor, frames: BTreeMap::new() });
    }
    let extent_count = if replicas.is_empty() { 0 } else { catalog.extent_count };
    let mut extents = stream::iter((0..extent_count).map(get_extent_offset))
        .map(|offset| async move { (offset, read(offset, EXTENT_BYTES).await) })
        .buffered(READ_CONCURRENCY);
    while let Some((offset, data)) = extents.next().await {
        scan_extent(offset, &data, &mut replicas);
    }
    (catalog, replicas.into_iter().map(|(id, replica)| (id, replica.into_replica())).collect())
}

fn scan_extent(offset: u64, data: &Bytes, replicas: &mut BTreeMap<ReplicaId, ScannedReplica>) {
    let mut position = 0;
    while position < data.len() {
        let Some((header, fragment)) = FrameHeader::decode_frame(&data[position..]) else {
            position = (position + 1).next_multiple_of(SECTOR_BYTES);
            continue;
        };
        let length = HEADER_BYTES + fragment.len();
        if let Some(replica) = replicas.get_mut(&header.replica) {
            replica.add_frame(header, FrameLocation { offset: offset + position as u64, length });
        }
        position += length;
    }
}

async fn retry_request<T, F: Future<Output = io::Result<T>>>(
    runtime: &Runtime,
    report_error: &impl Fn(&io::Error),
    send_request: impl Fn() -> F,
) -> T {
    let mut backoff = RETRY_BACKOFF;
    loop {
        match run_with_disk_timeout(runtime, send_request()).await {
            Ok(output) => return output,
            Err(error) => report_error(&error),
        }
        runtime.sleep(backoff.increase_delay()).await;
    }
}
