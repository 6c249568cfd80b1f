//! A volume's labels, and the counts of its I/O.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The requests that a volume's owners have executed since its creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoTotals {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    pub flush_count: u64,
}

impl AddAssign for IoTotals {
    fn add_assign(&mut self, other: Self) {
        self.read_count = self.read_count.saturating_add(other.read_count);
        self.read_bytes = self.read_bytes.saturating_add(other.read_bytes);
        self.write_count = self.write_count.saturating_add(other.write_count);
        self.written_bytes = self.written_bytes.saturating_add(other.written_bytes);
        self.flush_count = self.flush_count.saturating_add(other.flush_count);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub value: String,
    /// The identifier of the request that set the label, or zero for the creation. It is part of the
    /// index entry's key, so a late DELETE cannot remove the entry of a label that was set again.
    pub tag: u64,
}
