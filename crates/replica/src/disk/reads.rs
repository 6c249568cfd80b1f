//! Reads of a replica's records. Those that share an extent share a request.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use snapdisk_format::{RecordNumber, ReplicaId};

use super::layout::{FrameHeader, FrameLocation, get_extent_index};
use super::{ReplicaDisk, run_with_disk_timeout};
use crate::interface::ReplicaError;

const READ_CONCURRENCY: usize = 8;

/// Consecutive records and their frames. A record that the replica lacks has none.
type RecordGroup = Vec<(RecordNumber, Vec<FrameLocation>)>;

impl ReplicaDisk {
    pub fn read_records(
        self: &Arc<Self>,
        id: ReplicaId,
        mut numbers: Range<RecordNumber>,
    ) -> BoxStream<'static, Result<Bytes, ReplicaError>> {
        let disk = self.clone();
        let reads = std::iter::from_fn(move || {
            let group = (!numbers.is_empty()).then(|| disk.find_group(id, numbers.clone()))?;
            numbers.start.0 += group.len() as u64;
            let disk = disk.clone();
            Some(async move { disk.read_group(id, group).await })
        });
        stream::iter(reads).buffered(READ_CONCURRENCY).flat_map(stream::iter).boxed()
    }

    pub(super) async fn read_record(
        &self,
        id: ReplicaId,
        number: RecordNumber,
    ) -> Result<Bytes, ReplicaError> {
        let group = self.find_group(id, number..RecordNumber(number.0.saturating_add(1)));
        self.read_group(id, group).await.swap_remove(0)
    }

    /// Returns the first of `numbers`, and the following ones that start in its extent.
    fn find_group(&self, id: ReplicaId, numbers: Range<RecordNumber>) -> RecordGroup {
        let state = self.state.lock();
        let find_record = |number: u64| {
            let frames = state.replicas.get(&id).and_then(|replica| {
                replica.records.get(number.checked_sub(replica.descriptor.trim_point.0)? as usize)
            });
            (RecordNumber(number), frames.cloned().unwrap_or_default())
        };
        let get_first_extent =
            |frames: &[FrameLocation]| frames.first().map(|frame| get_extent_index(frame.offset));
        let first = find_record(numbers.start.0);
        let extent = get_first_extent(&first.1);
        let others = (numbers.start.0..numbers.end.0).skip(1).map(find_record);
        let others =
            others.take_while(|(_, frames)| extent.is_some() && get_first_extent(frames) == extent);
        std::iter::once(first).chain(others).collect()
    }

    /// Returns a result for each record, or only the error of a failed request.
    async fn read_group(
        &self,
        id: ReplicaId,
        group: RecordGroup,
    ) -> Vec<Result<Bytes, ReplicaError>> {
        let locations: Vec<_> = group.iter().flat_map(|(_, frames)| frames).copied().collect();
        let mut frames = match self.read_frames(&locations).await {
            Ok(frames) => frames.into_iter(),
            Err(error) => return vec![Err(error.into())],
        };
        let decode = |(number, locations): (_, Vec<_>)| {
            let frames: Vec<_> = frames.by_ref().take(locations.len()).collect();
            decode_record(id, number, &frames).ok_or(ReplicaError::UnreadableRecord { id, number })
        };
        group.into_iter().map(decode).collect()
    }

    async fn read_frames(&self, locations: &[FrameLocation]) -> std::io::Result<Vec<Bytes>> {
        let mut frames = Vec::with_capacity(locations.len());
        for run in locations.chunk_by(can_share_request) {
            let (start, last) = (run[0].offset, run[run.len() - 1]);
            let read = self.file.read_at(start, (last.offset - start) as usize + last.length);
            let data = run_with_disk_timeout(&self.runtime, read).await?;
            for frame in run {
                let offset = (frame.offset - start) as usize;
                frames.push(data.slice(offset..offset + frame.length));
            }
        }
        Ok(frames)
    }
}

fn can_share_request(frame: &FrameLocation, next: &FrameLocation) -> bool {
    frame.offset < next.offset && get_extent_index(frame.offset) == get_extent_index(next.offset)
}

fn decode_record(id: ReplicaId, number: RecordNumber, frames: &[Bytes]) -> Option<Bytes> {
    let mut record = Vec::new();
    for frame in frames {
        let (header, fragment) = FrameHeader::decode_frame(frame)?;
        if (header.replica, header.number, header.fragment_offset) != (id, number, record.len()) {
            return None;
        }
        record.extend_from_slice(fragment);
    }
    (!frames.is_empty()).then(|| record.into())
}
