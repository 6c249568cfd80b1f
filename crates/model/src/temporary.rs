//! The reserved names of the volumes and snapshots that import and export work in. Garbage
//! collection removes those that a killed command has left behind.

use crate::MAX_NAME_LENGTH;

const IMPORT_SUFFIX: &str = ".snapdisk-incomplete-import";
const EXPORT_PREFIX: &str = "snapdisk-temporary-export-";

/// Returns the name under which an import of `volume` writes until it is complete.
pub fn format_import_name(volume: &str) -> String {
    format!("{volume:.0$}{IMPORT_SUFFIX}", MAX_NAME_LENGTH - IMPORT_SUFFIX.len())
}

/// Returns the volume that the incomplete import `name` is for. A long name is truncated.
pub fn parse_import_name(name: &str) -> Option<&str> {
    name.strip_suffix(IMPORT_SUFFIX)
}

pub fn format_export_snapshot_name(random: u64) -> String {
    format!("{EXPORT_PREFIX}{random:016x}")
}

pub fn is_export_snapshot_name(name: &str) -> bool {
    name.starts_with(EXPORT_PREFIX)
}
