//! The name of what an attachment serves.

use std::fmt;
use std::str::FromStr;

use snapdisk_api::{ApiError, split_snapshot_name, validate_name};

/// `NAME` or `NAME@SNAPSHOT`.
#[derive(Clone, Debug)]
pub struct VolumeOrSnapshot {
    pub volume: String,
    pub snapshot: Option<String>,
}

impl fmt::Display for VolumeOrSnapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.volume)?;
        self.snapshot.iter().try_for_each(|snapshot| write!(formatter, "@{snapshot}"))
    }
}

impl FromStr for VolumeOrSnapshot {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let (volume, snapshot) = split_snapshot_name(text);
        validate_name("volume", volume)?;
        snapshot.map(|snapshot| validate_name("snapshot", snapshot)).transpose()?;
        Ok(Self { volume: volume.to_owned(), snapshot: snapshot.map(str::to_owned) })
    }
}
