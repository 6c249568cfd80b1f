//! Limits of a volume's size and snapshot count.

use snapdisk_model::CatalogError;

/// Per volume, retired and hidden snapshots included.
pub const MAX_SNAPSHOT_COUNT: usize = 10_000;
/// Schedules and compaction add entries up to this multiple of the users' limit. A snapshot expires
/// only once a newer one exists, so a list that users have filled would otherwise never change.
pub const BACKGROUND_LIMIT_FACTOR: usize = 2;
pub const MAX_VOLUME_SIZE_BYTES: u64 = 1 << 50;
/// Block devices round their size down to whole sectors.
const SECTOR_BYTES: u64 = 512;

pub(crate) fn validate_size(size_bytes: u64) -> Result<(), CatalogError> {
    if (1..=MAX_VOLUME_SIZE_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(SECTOR_BYTES)
    {
        return Ok(());
    }
    let message = format!(
        "size is {size_bytes} bytes; expected a positive multiple of {SECTOR_BYTES} up to 1 PiB"
    );
    Err(CatalogError::InvalidArgument(message))
}
