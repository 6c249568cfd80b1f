//! The path of a kernel device.

use std::fmt;
use std::str::FromStr;

/// `/dev/nbdN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DevicePath {
    pub(super) index: u32,
}

impl DevicePath {
    /// Returns `nbdN`.
    pub(super) fn get_name(self) -> String {
        format!("nbd{}", self.index)
    }
}

impl fmt::Display for DevicePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "/dev/nbd{}", self.index)
    }
}

impl FromStr for DevicePath {
    type Err = InvalidDevicePath;

    fn from_str(path: &str) -> Result<Self, InvalidDevicePath> {
        let index = path.strip_prefix("/dev/nbd").and_then(|index| index.parse::<u16>().ok());
        let index = index.ok_or_else(|| InvalidDevicePath(path.to_owned()))?;
        Ok(Self { index: index.into() })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("invalid device {0:?}: expected /dev/nbdN, such as /dev/nbd0")]
pub struct InvalidDevicePath(String);
