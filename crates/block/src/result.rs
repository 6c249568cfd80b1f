//! The results of requests.

use std::ops::Range;

use bytes::Bytes;

pub type BlockResult = Result<Output, BlockError>;

/// The result of a successful request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Done,
    /// The whole range of a read.
    Data(Bytes),
    /// The ascending byte ranges that hold data, within the first `length` bytes of the query.
    DataRanges {
        length: u32,
        ranges: Vec<Range<u64>>,
    },
}

/// The failure of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("input/output error (EIO)")]
    Io,
    #[error("the device accepts no writes from this client")]
    ReadOnly,
    #[error("the range exceeds the size of the device")]
    OutOfRange,
}

/// Receives the result of one request.
pub trait Completion {
    /// May run while the device is locked, so it must neither block nor call the device.
    fn complete(self, result: BlockResult);
}
