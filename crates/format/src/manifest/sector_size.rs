//! The logical block size of a volume's kernel devices, in which its partition tables count.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SectorSize {
    Bytes512 = 512,
    Bytes4096 = 4096,
}

#[derive(Debug, thiserror::Error)]
#[error("the sector size is {0} bytes, but must be 512 or 4096")]
pub struct InvalidSectorSize(u64);

impl SectorSize {
    pub fn from_bytes(bytes: u64) -> Result<Self, InvalidSectorSize> {
        match bytes {
            512 => Ok(Self::Bytes512),
            4096 => Ok(Self::Bytes4096),
            _ => Err(InvalidSectorSize(bytes)),
        }
    }

    /// Prefers 4096, with which no write reads a block first, unless a device with such sectors
    /// could not address the end of the volume.
    pub fn get_default(volume_size_bytes: u64) -> Self {
        if volume_size_bytes.is_multiple_of(4096) { Self::Bytes4096 } else { Self::Bytes512 }
    }

    pub fn get_bytes(self) -> u64 {
        self as u64
    }
}

/// The sector size of a volume or snapshot, and whether its user has requested it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SectorSizeRecord {
    /// The volume is from an earlier release, or from an image that does not show its sector size.
    #[default]
    Unknown,
    /// The default of a new volume, or the choice of a gateway of format version 3.
    Detected512,
    Detected4096,
    Requested512,
    Requested4096,
}

impl SectorSizeRecord {
    pub fn new(sector_size: SectorSize, is_requested: bool) -> Self {
        match (sector_size, is_requested) {
            (SectorSize::Bytes512, false) => Self::Detected512,
            (SectorSize::Bytes4096, false) => Self::Detected4096,
            (SectorSize::Bytes512, true) => Self::Requested512,
            (SectorSize::Bytes4096, true) => Self::Requested4096,
        }
    }

    pub fn get_size(self) -> Option<SectorSize> {
        match self {
            Self::Unknown => None,
            Self::Detected512 | Self::Requested512 => Some(SectorSize::Bytes512),
            Self::Detected4096 | Self::Requested4096 => Some(SectorSize::Bytes4096),
        }
    }

    pub fn is_requested(self) -> bool {
        matches!(self, Self::Requested512 | Self::Requested4096)
    }
}
