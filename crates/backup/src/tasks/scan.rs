//! Reads the properties of a volume from which a coordinator plans its work.

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, CatalogError};
use snapdisk_catalog::{find_volume, read_listed_manifest};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::{ForkOrigin, Manifest, RestoreOrigin, VolumeState};
use snapdisk_records::read_manifest;

use super::Worker;
use crate::format::compute_digest;

/// A manifest and its version record.
const REQUESTS_PER_MANIFEST: u64 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ScanTask {
    /// Yields the ready volume of that name.
    Name(String),
    /// Yields the volume of that index entry if it is ready.
    IndexEntry(String, VolumeId),
    /// Yields the volume in any state.
    Ancestor(VolumeId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ScannedVolume {
    pub id: VolumeId,
    pub name: String,
    /// Only while the volume may reference inherited segments.
    pub origin: Option<ForkOrigin>,
    pub restored_from: Option<RestoreOrigin>,
    pub is_temporary: bool,
    /// `None` if an owner may have writes that the root lacks.
    pub digest: Option<u64>,
}

impl ScanTask {
    pub(super) async fn execute(self, worker: &Worker) -> Result<Option<ScannedVolume>, ApiError> {
        let store = &worker.context.store;
        worker.context.request_limiter.acquire_tokens(REQUESTS_PER_MANIFEST).await;
        let manifest = match self {
            Self::Name(name) => match find_volume(store, &name).await {
                Err(CatalogError::NotFound(_)) => None,
                result => Some(result?.value),
            },
            Self::IndexEntry(name, volume) => {
                read_listed_manifest(store, &IndexEntry { name, volume }).await?
            }
            Self::Ancestor(volume) => Some(read_manifest(store, volume).await?.value),
        };
        Ok(manifest.map(describe_volume))
    }
}

fn describe_volume(manifest: Manifest) -> ScannedVolume {
    let is_settled = manifest.state == VolumeState::Ready && manifest.owner.is_none();
    ScannedVolume {
        digest: is_settled.then(|| compute_digest(&manifest)),
        id: manifest.id,
        origin: manifest.origin.filter(|origin| origin.is_pin_required),
        restored_from: manifest.restored_from,
        is_temporary: manifest.is_temporary,
        name: manifest.name,
    }
}
