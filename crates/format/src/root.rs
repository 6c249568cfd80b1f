//! The root of a block map.

use serde::{Deserialize, Serialize};

use crate::Location;

/// One immutable state of a volume's content. The default is all zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// The page that leads to the block map and to the table of referenced segments.
    pub page: Option<Location>,
    /// The number of blocks that hold data.
    pub mapped_block_count: u64,
}
