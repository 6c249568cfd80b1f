//! Writes of the objects that only the holder of a lease changes.

use std::fmt::Display;
use std::time::Duration;

use snapdisk_format::envelope::Record;
use snapdisk_records::{ObjectError, SwapOutcome, find_record_damage};
use snapdisk_runtime::Runtime;

use crate::handle::Log;

const REJECTION_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Repeats a write that cannot be cancelled, because an earlier attempt may still be applied.
/// The store retries transient faults itself, so an error here needs an operator.
pub async fn retry_write<T, E: Display, F: Future<Output = Result<T, E>>>(
    runtime: &Runtime,
    write: impl Fn() -> F,
) -> T {
    loop {
        match write().await {
            Ok(output) => return output,
            Err(error) => {
                tracing::error!(%error, "a write to the store failed and will be retried")
            }
        }
        runtime.sleep(REJECTION_RETRY_DELAY).await;
    }
}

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
