//! Parsers of the argument types that several commands share.

use std::fmt;
use std::num::NonZeroU16;
use std::str::FromStr;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_format::manifest::SectorSize;
pub use snapdisk_host::VolumeOrSnapshot;

use crate::output::format_size;

pub fn parse_sector_size(text: &str) -> Result<SectorSize, String> {
    SectorSize::from_bytes(parse_size(text)?).map_err(|error| error.to_string())
}

/// Parses a size. A one-letter unit is binary, as in `truncate`, `lvcreate` and `qemu-img`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let mut normalized = text.trim().to_ascii_lowercase();
    if normalized.ends_with(['k', 'm', 'g', 't', 'p']) {
        normalized.push_str("ib");
    }
    // `ByteSize` saturates on overflow.
    match normalized.parse() {
        Ok(ByteSize(bytes)) if bytes < u64::MAX => Ok(bytes),
        _ => Err(format!("{text:?} is not a size; expected a value such as 4096, 512MiB or 20G")),
    }
}

/// A size in a flag or in a configuration file, where it may also be a number of bytes.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_size(text).map(Self)
    }
}

impl TryFrom<toml::Value> for Size {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl fmt::Debug for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_size(self.0))
    }
}

/// Parses the `HOST:PORT` of a server, without resolving the host.
pub fn parse_address(text: &str) -> Result<String, String> {
    let is_valid = |(host, port): (&str, &str)| {
        !["", "0.0.0.0", "[::]"].contains(&host)
            && !host.contains(['/', ' '])
            && port.parse::<NonZeroU16>().is_ok()
    };
    match text.trim() {
        address if address.rsplit_once(':').is_some_and(is_valid) => Ok(address.to_owned()),
        _ => Err(format!("{text:?} is not HOST:PORT with a specific host")),
    }
}

/// `NAME@SNAPSHOT`.
#[derive(Clone, Debug)]
pub struct SnapshotName {
    pub volume: String,
    pub snapshot: String,
}

impl FromStr for SnapshotName {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        match text.parse()? {
            VolumeOrSnapshot { volume, snapshot: Some(snapshot) } => Ok(Self { volume, snapshot }),
            _ => Err(ApiError::new(ErrorCode::InvalidArgument, "expected NAME@SNAPSHOT")),
        }
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.volume, self.snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_sizes_as_people_type_them() {
        for text in ["20G", "20g", "20GiB", "20 gib", " 20Gi ", "20 G", "20480M", "21474836480"] {
            assert_eq!(parse_size(text), Ok(20 << 30), "{text:?}");
        }
        assert_eq!(parse_size("1.5T"), Ok(3 << 39));
        assert_eq!(parse_size("20GB"), Ok(20_000_000_000));
    }

    #[test]
    fn rejects_malformed_sizes() {
        for text in ["", "G", "-1G", "20 apples", "1,5G", "99999999999P", "99999999999999999999"] {
            assert!(parse_size(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn parses_addresses() {
        for text in ["host:1", " 10.0.0.1:10809 ", "[::1]:10809"] {
            assert_eq!(parse_address(text).unwrap(), text.trim());
        }
        for text in ["host", ":1", "host:0", "host:65536", "nbd://host:1", "0.0.0.0:1", "[::]:1"] {
            assert!(parse_address(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn parses_snapshot_names() {
        assert_eq!("a@b".parse::<SnapshotName>().unwrap().to_string(), "a@b");
        for text in ["a", "a@", "@b", "a@b@c"] {
            assert!(text.parse::<SnapshotName>().is_err(), "{text:?}");
        }
    }
}
