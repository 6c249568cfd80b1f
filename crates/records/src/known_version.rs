//! A commit in two requests, for a writer that already knows the version record.

use snapdisk_format::envelope::{Record, VersionRecord};
use snapdisk_format::keys::{get_manifest_key, get_version_record_key};
use snapdisk_format::manifest::Manifest;
use snapdisk_store::{ETag, Store};

use crate::error::ObjectError;
use crate::manifest::ManifestCommit;
use crate::records::{SwapOutcome, swap_unverified_record};
use crate::rollback::{VersionBound, advance_version_record};

/// States that the version record with `etag` had `commit`.
///
/// It may be outdated. If a later commit has been rolled back since, the replacement of the version
/// record fails, and that record still supersedes the new manifest, so the damage remains visible.
#[derive(Clone, Debug)]
pub struct KnownVersion {
    etag: ETag,
    commit: VersionRecord,
}

impl KnownVersion {
    /// Returns `None` unless the version record has the commit of `manifest`. A result therefore
    /// also proves that `manifest` is no rolled-back version.
    pub async fn read_version(
        store: &Store,
        manifest: &Manifest,
    ) -> Result<Option<Self>, ObjectError> {
        let key = get_manifest_key(manifest.id);
        let VersionBound { etag, commit } =
            VersionBound::read_bound::<Manifest>(store, &key).await?;
        let known = etag.zip(commit).map(|(etag, commit)| Self { etag, commit });
        Ok(known.filter(|known| known.matches_manifest(manifest)))
    }

    pub fn matches_manifest(&self, manifest: &Manifest) -> bool {
        manifest.get_tracked_version() == Some(self.commit)
    }

    /// Stores `commit` and its version record, but not the copy of the snapshots. Returns `None` if
    /// another writer has interfered, in which case `commit` may or may not have been applied.
    pub async fn swap_manifest(
        self,
        store: &Store,
        commit: &ManifestCommit<'_>,
    ) -> Result<Option<Self>, ObjectError> {
        let (current, next) = commit.get_manifests();
        let Some(record) = next.get_tracked_version().filter(|_| self.matches_manifest(current))
        else {
            return Ok(None);
        };
        let key = get_manifest_key(current.id);
        let outcome =
            swap_unverified_record(store, &key, Some(&current.etag), next.clone()).await?;
        if let SwapOutcome::Superseded(_) = outcome {
            return Ok(None);
        }
        let key = get_version_record_key(current.id);
        match swap_unverified_record(store, &key, Some(&self.etag), record).await {
            Ok(SwapOutcome::Applied(stored)) => {
                Ok(Some(Self { etag: stored.etag, commit: record }))
            }
            _ => Ok(advance_version_record(store, next).await.map(|()| None)?),
        }
    }
}
