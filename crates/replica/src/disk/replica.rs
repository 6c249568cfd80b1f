//! The state of one replica in memory.

use std::collections::VecDeque;

use bytes::Bytes;
use snapdisk_format::RecordNumber;
use snapdisk_runtime::Instant;

use super::allocator::Allocator;
use super::layout::{FrameHeader, FrameLocation, HEADER_BYTES, ReplicaDescriptor};
use crate::interface::{ReplicaCondition, StreamObserver};

pub struct Replica {
    pub descriptor: ReplicaDescriptor,
    pub condition: ReplicaCondition,
    /// It accepts records, and acknowledges them. This never becomes true again.
    pub is_active: bool,
    /// Zero between a stream's connections.
    pub writer_count: usize,
    /// A durable catalog lists it.
    pub is_listed: bool,
    pub last_grant_time: Option<Instant>,
    pub observer: Option<StreamObserver>,
    /// The records from the trim point. Those from `durable_end` are being written, if it is active.
    pub records: VecDeque<Vec<FrameLocation>>,
    /// The records after those, which have no location yet.
    queued_records: VecDeque<Bytes>,
    queued_bytes: usize,
}

impl Replica {
    pub fn new(descriptor: ReplicaDescriptor, observer: StreamObserver) -> Self {
        Self {
            condition: ReplicaCondition::Complete,
            is_active: true,
            writer_count: 1,
            is_listed: false,
            observer: Some(observer),
            ..Self::from_scan(descriptor, VecDeque::new())
        }
    }

    pub fn from_scan(descriptor: ReplicaDescriptor, records: VecDeque<Vec<FrameLocation>>) -> Self {
        let is_damaged =
            descriptor.trim_point.0 + (records.len() as u64) < descriptor.durable_end.0;
        let condition =
            if is_damaged { ReplicaCondition::Damaged } else { ReplicaCondition::Restarted };
        Self {
            descriptor,
            condition,
            is_active: false,
            writer_count: 0,
            is_listed: true,
            last_grant_time: None,
            observer: None,
            records,
            queued_records: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    pub fn is_streaming(&self) -> bool {
        self.is_active && self.writer_count > 0
    }

    /// Returns the number after that of the last record with a location.
    pub fn get_allocated_end(&self) -> RecordNumber {
        RecordNumber(self.descriptor.trim_point.0 + self.records.len() as u64)
    }

    pub fn get_next_number(&self) -> RecordNumber {
        RecordNumber(self.get_allocated_end().0 + self.queued_records.len() as u64)
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn has_queued_records(&self) -> bool {
        !self.queued_records.is_empty()
    }

    pub fn queue_record(&mut self, record: Bytes) {
        self.queued_bytes += record.len();
        self.queued_records.push_back(record);
    }

    /// Passes the frames of the first queued record to `add_frame`, and returns the record's
    /// length. Returns `None` if there is no such record, or no space for it.
    pub fn encode_next_record(
        &mut self,
        allocator: &mut Allocator,
        mut add_frame: impl FnMut(FrameLocation, [Bytes; 2]),
    ) -> Option<usize> {
        let record_length = self.queued_records.front()?.len();
        let frames = allocator.allocate_record(record_length)?;
        let mut record = self.queued_records.pop_front()?;
        self.queued_bytes -= record_length;
        for &frame in &frames {
            let header = FrameHeader {
                replica: self.descriptor.id,
                number: self.get_allocated_end(),
                trim_point: self.descriptor.trim_point,
                durable_end: self.descriptor.durable_end,
                record_length,
                fragment_offset: record_length - record.len(),
            };
            add_frame(frame, header.encode_frame(record.split_to(frame.length - HEADER_BYTES)));
        }
        self.records.push_back(frames);
        Some(record_length)
    }

    /// `trim_point` may be beyond the last record, and then the records in between are skipped.
    pub fn trim_records(&mut self, trim_point: RecordNumber, allocator: &mut Allocator) {
        let Some(count) = trim_point.0.checked_sub(self.descriptor.trim_point.0) else { return };
        let allocated_count = self.records.len().min(count as usize);
        let queued_count = self.queued_records.len().min(count as usize - allocated_count);
        allocator.release_records(self.records.drain(..allocated_count));
        self.queued_bytes -=
            self.queued_records.drain(..queued_count).map(|record| record.len()).sum::<usize>();
        self.descriptor.trim_point = trim_point;
        self.descriptor.durable_end = self.descriptor.durable_end.max(trim_point);
    }

    /// Ends appends and acknowledgements, and drops the records that are not durable.
    pub fn stop_appends(&mut self, allocator: &mut Allocator) {
        if std::mem::take(&mut self.is_active) {
            let durable_count = self.descriptor.durable_end.0 - self.descriptor.trim_point.0;
            allocator.release_records(self.records.drain(durable_count as usize..));
            (self.queued_records, self.queued_bytes) = (VecDeque::new(), 0);
        }
    }
}
