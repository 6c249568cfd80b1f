//! Requests. The serializable types are part of the gateway protocol's wire format.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The longest range of a [`QueryKind::DataRanges`] query on a gateway's link, which bounds the
/// size of its answer.
pub const MAX_DATA_RANGES_QUERY_BYTES: u32 = 256 << 20;

/// A request without its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// With `is_fua`, the write completes only when it is durable.
    Write {
        offset: u64,
        kind: WriteKind,
        is_fua: bool,
    },
    /// Completes when every write that completed before it is durable.
    Flush,
    Query(Query),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// The request's payload.
    Data,
    /// A zeroing or a trim.
    Zeros { length: u32 },
}

/// A request that changes nothing, and so can be sent again after a failover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub kind: QueryKind,
    pub offset: u64,
    pub length: u32,
}

impl Query {
    /// The end saturates, so that an overflowing range is outside every device.
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }

    /// Returns the most memory that its result takes until it has been sent.
    pub fn get_max_result_bytes(&self) -> u32 {
        match self.kind {
            QueryKind::Read => self.length,
            QueryKind::DataRanges => {
                // A block adds at most one extent of 8 bytes, to a vector that grows by doubling.
                let block_count = self.length.min(MAX_DATA_RANGES_QUERY_BYTES) / 4096 + 2;
                block_count * 16
            }
            QueryKind::Prefetch => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryKind {
    Read,
    DataRanges,
    Prefetch,
}
