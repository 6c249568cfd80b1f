//! Deletes the staged uploads that interrupted writers have left, under `store/uploads/ID/KEY`.

use std::collections::BTreeSet;
use std::time::Duration;

use snapdisk_runtime::Runtime;

use crate::{Store, StoreError};

pub(crate) const STAGED_UPLOADS_PREFIX: &str = "store/uploads/";
/// Exceeds the 15 minutes after which S3 refuses a delayed request.
const MIN_RETENTION: Duration = Duration::from_secs(3600);

/// `store` must be a single shard.
pub(crate) async fn sweep_staged_uploads(runtime: &Runtime, store: &Store) {
    let mut previous_keys = BTreeSet::new();
    loop {
        let objects =
            store.list_unverified(STAGED_UPLOADS_PREFIX, None, None).await.unwrap_or_default();
        let keys =
            BTreeSet::from_iter(objects.iterate_found_objects().map(|object| object.key.clone()));
        for key in keys.intersection(&previous_keys) {
            if let Err(error) = delete_staged_upload(store, key).await {
                tracing::warn!(%error, "cannot delete the staged upload {key}");
            }
        }
        previous_keys = keys;
        runtime.sleep(MIN_RETENTION).await;
    }
}

async fn delete_staged_upload(store: &Store, staged_key: &str) -> Result<(), StoreError> {
    if let Some((_, key)) = staged_key.trim_start_matches(STAGED_UPLOADS_PREFIX).split_once('/') {
        // This restores the object if it needs the staged upload.
        store.get(key).await?;
    }
    store.delete(&[staged_key.to_owned()]).await
}
