//! Replacement of mutable records that are corrupt or lost.
//!
//! A replacement is conditioned on the damage, so it never overwrites an intact record.

use snapdisk_format::envelope::Record;
use snapdisk_store::{ETag, Store};

use crate::context::Context;
use crate::error::ObjectError;
use crate::records::{SwapOutcome, swap_record};

/// The observation that a key holds no intact record.
pub(crate) struct RecordDamage {
    key: String,
    /// `None` if the object does not exist.
    etag: Option<ETag>,
}

/// Returns `None` if `key` holds an intact record, which may have a newer format.
pub(crate) async fn find_record_damage<T: Record>(
    store: &Store,
    key: &str,
) -> Result<Option<RecordDamage>, ObjectError> {
    let inspect = || async {
        let object = store.get(key).await?;
        let is_damaged = object.as_ref().is_none_or(|object| {
            T::decode(key, &object.bytes)
                .is_err_and(|cause| ObjectError::from_decode_error(key.into(), cause).is_damage())
        });
        let etag = object.map(|object| object.etag);
        Ok(is_damaged.then(|| RecordDamage { key: key.to_owned(), etag }))
    };
    // The first response may have been damaged in transit.
    match inspect().await? {
        Some(RecordDamage { etag: Some(_), .. }) => inspect().await,
        damage => Ok(damage),
    }
}

impl RecordDamage {
    pub async fn replace_record<T: Record>(
        self,
        store: &Store,
        value: T,
    ) -> Result<SwapOutcome<T>, ObjectError> {
        tracing::warn!(key = self.key, "replacing a corrupt or missing object");
        swap_record(store, &self.key, self.etag.as_ref(), value).await
    }
}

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
