//! Replacement of mutable records that are corrupt or lost.
//!
//! A replacement is conditioned on the damage, so it never overwrites an intact record.

use snapdisk_format::envelope::Record;
use snapdisk_store::{ETag, Store};

use crate::error::ObjectError;
use crate::records::{SwapOutcome, swap_record};

/// The observation that a key holds no intact record.
pub struct RecordDamage {
    key: String,
    /// `None` if the object does not exist.
    etag: Option<ETag>,
}

/// Returns `None` if `key` holds an intact record, which may have a newer format.
pub async fn find_record_damage<T: Record>(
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
