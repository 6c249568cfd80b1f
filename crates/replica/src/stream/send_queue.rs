//! What an owner has yet to send to one peer.

use std::collections::VecDeque;

use bytes::Bytes;
use snapdisk_format::RecordNumber;
use snapdisk_runtime::Instant;

use crate::wire::{Message, WINDOW_BYTES};

#[derive(Default)]
pub struct SendQueue {
    pub heartbeat_time: Option<Instant>,
    pub is_abandoned: bool,
    trim_point: RecordNumber,
    sent_trim_point: RecordNumber,
    unsent_records: VecDeque<(RecordNumber, Bytes)>,
    /// The sent records that are neither durable nor trimmed.
    window: VecDeque<(RecordNumber, Bytes)>,
    window_bytes: usize,
}

/// The lengths of consecutive records, and their sum.
#[derive(Default)]
pub struct RecordLengths {
    lengths: VecDeque<(RecordNumber, usize)>,
    pub total_bytes: usize,
}

impl RecordLengths {
    pub fn push_record(&mut self, number: RecordNumber, length: usize) {
        self.lengths.push_back((number, length));
        self.total_bytes += length;
    }

    pub fn remove_records(&mut self, end: RecordNumber) {
        while let Some((_, length)) = self.lengths.pop_front_if(|(number, _)| *number < end) {
            self.total_bytes -= length;
        }
    }
}

impl SendQueue {
    pub fn push_record(&mut self, number: RecordNumber, record: Bytes) {
        if number >= self.trim_point {
            self.unsent_records.push_back((number, record));
        }
    }

    /// A slow peer skips the trimmed records that it has not received, and so catches up.
    pub fn trim_records(&mut self, trim_point: RecordNumber) {
        self.trim_point = self.trim_point.max(trim_point);
        self.acknowledge_records(trim_point);
    }

    pub fn acknowledge_records(&mut self, end: RecordNumber) {
        while self.unsent_records.pop_front_if(|(number, _)| *number < end).is_some() {}
        while let Some((_, record)) = self.window.pop_front_if(|(number, _)| *number < end) {
            self.window_bytes -= record.len();
        }
    }

    /// Queues again all that a broken connection may have lost.
    pub fn rewind_window(&mut self) {
        self.window.append(&mut self.unsent_records);
        std::mem::swap(&mut self.window, &mut self.unsent_records);
        (self.window_bytes, self.sent_trim_point) = (0, RecordNumber(0));
    }

    pub fn take_messages(&mut self) -> Option<Vec<Message>> {
        if self.is_abandoned {
            return Some(vec![Message::Abandon]);
        }
        let mut messages = Vec::from_iter(self.heartbeat_time.take().map(Message::Heartbeat));
        if self.sent_trim_point < self.trim_point {
            self.sent_trim_point = self.trim_point;
            messages.push(Message::Trim(self.trim_point));
        }
        while self.window_bytes < WINDOW_BYTES
            && let Some((number, record)) = self.unsent_records.pop_front()
        {
            self.window_bytes += record.len();
            self.window.push_back((number, record.clone()));
            messages.push(Message::Record(number, record));
        }
        (!messages.is_empty()).then_some(messages)
    }
}
