//! The recorded working set of a volume.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::BlockIndex;
use crate::envelope::Record;

/// Blocks that clients have read. It is only a hint for prefetching, and can be stale or missing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkingSet {
    pub ranges: Vec<Range<BlockIndex>>,
}

impl Record for WorkingSet {
    const MAGIC: [u8; 4] = *b"SDWS";
}
