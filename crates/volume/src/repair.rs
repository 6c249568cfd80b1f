//! Replacement of damaged records under the lease.

use snapdisk_format::envelope::Record;
use snapdisk_records::{ObjectError, SwapOutcome, find_record_damage};

use crate::context::Context;

impl Context {
    /// Writes `value` over a damaged record that no other server changes before a takeover. Returns
    /// `None` if the record is intact, or if the lease is not held.
    ///
    /// A lease that is held after the damage was observed proves that the damaged version was this
    /// server's own. Otherwise `value` could undo a takeover.
    pub(crate) async fn repair_owned_record<T: Record>(
        &self,
        key: &str,
        value: T,
    ) -> Result<Option<SwapOutcome<T>>, ObjectError> {
        let damage = find_record_damage::<T>(&self.store, key).await?;
        let Some(damage) = damage.filter(|_| self.lease.is_held()) else { return Ok(None) };
        self.runtime.count_event("damaged_record_replaced");
        damage.replace_record(&self.store, value).await.map(Some)
    }
}
