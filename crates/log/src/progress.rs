//! The appended, acknowledged and stored positions of a log.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use snapdisk_format::RecordNumber;

use crate::interface::{RecordSource, WritePosition};

/// Exclusive ends of prefixes of a log's records: `stored <= acknowledged <= appended`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogPositions {
    /// The records that have been taken from their sources.
    pub appended: RecordNumber,
    /// The records that a takeover would recover. Their flushes have completed.
    pub acknowledged: RecordNumber,
    /// The records in stored entries. Their memory has been freed.
    pub stored: RecordNumber,
}

#[derive(Default)]
pub(crate) struct Progress {
    positions: LogPositions,
    /// The records from `positions.acknowledged` to `positions.appended`.
    unacknowledged: VecDeque<(Weak<dyn RecordSource>, WritePosition)>,
}

impl Progress {
    pub fn get_positions(&self) -> LogPositions {
        self.positions
    }

    pub fn append_record(&mut self, source: &Arc<dyn RecordSource>, end: WritePosition) {
        self.unacknowledged.push_back((Arc::downgrade(source), end));
        self.positions.appended.0 += 1;
    }

    /// Returns the number of newly acknowledged records.
    pub fn acknowledge_records(&mut self, end: RecordNumber) -> u64 {
        let LogPositions { appended, acknowledged, .. } = &mut self.positions;
        assert!(end <= *appended, "end {end:?} exceeds the appended position {appended:?}");
        let record_count = end.0.saturating_sub(acknowledged.0);
        acknowledged.0 += record_count;
        for (source, position) in self.unacknowledged.drain(..record_count as usize) {
            if let Some(source) = source.upgrade() {
                source.mark_acknowledged(position);
            }
        }
        record_count
    }

    /// Also acknowledges those of the records that are not acknowledged yet.
    pub fn mark_stored(&mut self, end: RecordNumber) {
        self.acknowledge_records(end);
        self.positions.stored = end;
    }
}
