//! Application of an [`Edit`]: by the volume's owner or, without one, by a direct compare-and-swap.

use std::time::Duration;

use async_trait::async_trait;
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Manifest;
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;

use super::{Edit, EditOutcome};
use crate::records::{SwapOutcome, Versioned, read_manifest, swap_manifest};

const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF_EXPONENT: u32 = 5;

/// Reaches a volume wherever it is owned.
#[async_trait]
pub trait Router: Send + Sync {
    /// Applies `edit`. `manifest` must have been read after the request for the edit arrived.
    async fn edit_volume(
        &self,
        manifest: Versioned<Manifest>,
        edit: Edit,
    ) -> Result<EditOutcome, ApiError>;
}

/// Returns `None` if the volume has an owner, after replacing `manifest` with the one that says so.
pub async fn edit_ownerless_volume(
    runtime: &Runtime,
    store: &Store,
    manifest: &mut Versioned<Manifest>,
    edit: &Edit,
) -> Result<Option<EditOutcome>, ApiError> {
    let mut conflict_count = 0;
    while manifest.owner.is_none() {
        let mut next = manifest.value.clone();
        let outcome = edit.apply(runtime, &mut next)?;
        if next == manifest.value {
            return Ok(Some(outcome));
        }
        match swap_manifest(runtime, store, manifest, next).await? {
            SwapOutcome::Applied(_) => return Ok(Some(outcome)),
            SwapOutcome::Superseded(current) => *manifest = current,
        }
        runtime.count_event("catalog_edit_superseded");
        if conflict_count > 0 {
            let backoff = INITIAL_BACKOFF * 2_u32.pow(conflict_count.min(MAX_BACKOFF_EXPONENT));
            runtime.sleep(runtime.random_duration(backoff)).await;
            *manifest = read_manifest(store, manifest.id).await?;
        }
        conflict_count += 1;
    }
    Ok(None)
}
