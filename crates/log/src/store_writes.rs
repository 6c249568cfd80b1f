//! Writes of the objects that only the holder of a lease changes.

use snapdisk_format::envelope::Record;
use snapdisk_records::{ObjectError, SwapOutcome, find_record_damage};

use crate::handle::Log;

/// Writes `value` over a damaged record that no other server changes before a takeover of `log`.
/// Returns `None` if the record is intact, or if the lease is not held.
///
/// If no takeover has begun after the damage was observed, the damaged version was this server's
/// own. Otherwise `value` could undo a takeover.
pub async fn repair_owned_record<T: Record>(
    log: &Log,
    key: &str,
    value: T,
) -> Result<Option<SwapOutcome<T>>, ObjectError> {
    let damage = find_record_damage::<T>(&log.store, key).await?;
    if damage.is_some() {
        Box::pin(log.ownership.store_check.fence_if_taken_over()).await?;
    }
    let Some(damage) = damage.filter(|_| log.get_lease().is_held()) else { return Ok(None) };
    log.runtime.record_event(&snapdisk_records::events::DAMAGED_RECORD_REPLACED);
    damage.replace_record(&log.store, value).await.map(Some)
}
