//! The names of the temporary volumes and snapshots that import and export work in.

use crate::MAX_NAME_LENGTH;

const IMPORT_SUFFIX: &str = ".snapdisk-incomplete-import";
const EXPORT_PREFIX: &str = "snapdisk-temporary-export-";

/// An import's name has only this many characters of its volume's name.
pub const MAX_IMPORT_PREFIX_LENGTH: usize = MAX_NAME_LENGTH - IMPORT_SUFFIX.len();

/// Returns the name under which an import of `volume` writes until it is complete.
pub fn format_import_name(volume: &str) -> String {
    format!("{volume:.MAX_IMPORT_PREFIX_LENGTH$}{IMPORT_SUFFIX}")
}

/// Returns the volume that the incomplete import `name` is for. A long name is truncated.
pub fn parse_import_name(name: &str) -> Option<&str> {
    name.strip_suffix(IMPORT_SUFFIX).map(|volume| volume.trim_end_matches(IMPORT_SUFFIX))
}

pub fn format_export_snapshot_name(random: u64) -> String {
    format!("{EXPORT_PREFIX}{random:016x}")
}
