//! Replacement of mutable records that are corrupt or lost.
//!
//! A replacement needs a proof of the damage and is conditioned on the damaged version, so it never
//! overwrites an intact record.

use snapdisk_format::envelope::Record;
use snapdisk_store::{DamageEvidence, ETag, RequestError, Store, StoreError};

use crate::error::ObjectError;
use crate::records::{SwapOutcome, is_rolled_back, swap_record};

/// The observation that a key holds no intact record.
#[derive(PartialEq, Eq)]
pub struct RecordDamage {
    key: String,
    /// `None` if the object does not exist.
    etag: Option<ETag>,
    evidence: DamageEvidence,
}

/// Returns `None` if `key` holds an intact record, which may have a newer format.
pub async fn find_record_damage<T: Record>(
    store: &Store,
    key: &str,
) -> Result<Option<RecordDamage>, ObjectError> {
    let read = store
        .get_decoded(key, |bytes| T::decode(key, bytes).map(|record| record.list_successor_keys()));
    let Some(decoded) = read.await? else { return Ok(Some(RecordDamage::from_missing_key(key))) };
    let successor_keys = decoded.value.unwrap_or_default();
    let is_stale =
        Box::pin(is_rolled_back(store, key, successor_keys, &decoded.object.etag)).await?;
    let etag = Some(decoded.object.etag);
    let evidence = decoded.damage.or(is_stale.then_some(DamageEvidence::Proven));
    Ok(evidence.map(|evidence| RecordDamage { key: key.to_owned(), etag, evidence }))
}

impl RecordDamage {
    /// The replacement of a missing record is a creation, which the store refuses if it exists.
    pub fn from_missing_key(key: &str) -> Self {
        Self { key: key.to_owned(), etag: None, evidence: DamageEvidence::Proven }
    }

    /// Returns `None` if the object does not exist.
    pub fn get_etag(&self) -> Option<&ETag> {
        self.etag.as_ref()
    }

    /// Fails if the stored record may be intact.
    pub fn require_proof(&self) -> Result<(), ObjectError> {
        if self.evidence == DamageEvidence::Proven {
            return Ok(());
        }
        let cause = "the body is damaged, but the ETag is not its digest, so the stored object may \
                     be intact; if every client of the store reads it as damaged, restore or delete it";
        let cause = RequestError::InvalidResponse(cause.to_owned());
        Err(StoreError { operation: "GET", key: self.key.clone(), cause }.into())
    }

    pub async fn replace_record<T: Record>(
        self,
        store: &Store,
        value: T,
    ) -> Result<SwapOutcome<T>, ObjectError> {
        self.require_proof()?;
        self.replace_record_without_proof(store, value).await
    }

    /// Only for a `value` that would also be a correct successor of the intact record.
    pub async fn replace_record_without_proof<T: Record>(
        self,
        store: &Store,
        value: T,
    ) -> Result<SwapOutcome<T>, ObjectError> {
        tracing::warn!(key = self.key, "replacing a corrupt or missing object");
        swap_record(store, &self.key, self.etag.as_ref(), value).await
    }
}
