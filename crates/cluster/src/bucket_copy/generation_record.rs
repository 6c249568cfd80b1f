//! A second object with the [`CopyRecord`] of a bucket whose generation is not zero.
//!
//! A manifest keeps the original's tokens until its next commit. So if the loss of `cluster/copy` reset the
//! generation, those tokens would be valid again.

use snapdisk_format::Generation;
use snapdisk_format::cluster::{COPY_RECORD_KEY, CopyRecord, GENERATION_RECORD_KEY};
use snapdisk_format::envelope::Record;
use snapdisk_records::{ObjectError, SwapOutcome, swap_record};
use snapdisk_store::{ETag, Store};

/// Returns no record if `key` is missing or corrupt, and no ETag if it is missing.
pub(super) async fn read_copy_record(
    store: &Store,
    key: &str,
) -> Result<(Option<CopyRecord>, Option<ETag>), ObjectError> {
    let decoded = store.get_decoded(key, |bytes| CopyRecord::decode(key, bytes)).await?;
    Ok(decoded.map(|it| (it.value.ok(), Some(it.object.etag))).unwrap_or_default())
}

/// Copies `cluster/copy` to `cluster/generation`, unless that has the same generation and pending resets.
pub(super) async fn save_generation_record(store: &Store) -> Result<(), ObjectError> {
    let get_summary = |it: &CopyRecord| (it.position.generation, it.has_unknown_clients);
    while store.get_generation() != Generation::default() {
        // In this order, a delayed server cannot replace a later version.
        let (saved, etag) = read_copy_record(store, GENERATION_RECORD_KEY).await?;
        let (Some(record), _) = read_copy_record(store, COPY_RECORD_KEY).await? else { break };
        if saved.as_ref().map(get_summary) == Some(get_summary(&record)) {
            break;
        }
        let outcome = swap_record(store, GENERATION_RECORD_KEY, etag.as_ref(), record).await?;
        if let SwapOutcome::Applied(_) = outcome {
            break;
        }
    }
    Ok(())
}
