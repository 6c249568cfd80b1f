//! Replacement of mutable records that are corrupt or lost.
//!
//! A replacement needs a proof of the damage and is conditioned on the damaged version, so it never
//! overwrites an intact record.

use futures::future::try_join;
use snapdisk_format::envelope::Record;
use snapdisk_store::{DamageEvidence, DecodedObject, ETag, Store};

use crate::error::{ObjectError, create_unproven_damage_error};
use crate::records::{SwapOutcome, swap_record};
use crate::rollback::VersionBound;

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
    let decode = |bytes: &[u8]| T::decode(key, bytes).map(|record| record.get_tracked_version());
    let read = || Box::pin(store.get_decoded(key, decode));
    let (mut decoded, bound) = try_join(read(), VersionBound::read_bound::<T>(store, key)).await?;
    let is_excluded = |decoded: &DecodedObject<_>| {
        decoded.value.as_ref().is_ok_and(|&commit| bound.excludes_commit(commit))
    };
    // Only a read that follows that of `bound` proves a rollback.
    if decoded.as_ref().is_some_and(is_excluded) {
        decoded = read().await?;
    }
    let Some(decoded) = decoded else { return Ok(Some(RecordDamage::from_missing_key(key))) };
    let is_stale = is_excluded(&decoded);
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
        Err(create_unproven_damage_error(&self.key).into())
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
