//! A commit without a read, for a writer that already knows the version record.

use futures::future::join;
use snapdisk_format::envelope::{Record, VersionRecord};
use snapdisk_format::keys::{get_manifest_key, get_version_record_key};
use snapdisk_format::manifest::Manifest;
use snapdisk_store::{ETag, Store};

use crate::error::ObjectError;
use crate::manifest::ManifestCommit;
use crate::records::{SwapOutcome, swap_unverified_record};
use crate::rollback::{VersionBound, advance_version_record};
use crate::snapshot_copy::{have_equal_snapshots, replace_snapshot_copy};

/// States that the version record with `etag` had `commit`.
///
/// It may be outdated. If a later commit has been rolled back since, the replacement of the version
/// record fails, and that record still supersedes the new manifest, so the damage remains visible.
#[derive(Clone, Debug)]
pub struct KnownVersion {
    etag: ETag,
    commit: VersionRecord,
    /// That of the copy of the snapshots, if this writer has stored it. It may be outdated too.
    copy_etag: Option<ETag>,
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
        let known = etag.zip(commit).map(|(etag, commit)| Self { etag, commit, copy_etag: None });
        Ok(known.filter(|known| known.matches_manifest(manifest)))
    }

    pub fn matches_manifest(&self, manifest: &Manifest) -> bool {
        manifest.get_tracked_version() == Some(self.commit)
    }

    /// Stores `commit` with its version record and the copy of the snapshots. Returns `None` if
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
        let save_copy = async {
            if have_equal_snapshots(current, next) {
                return Ok(self.copy_etag.clone());
            }
            replace_snapshot_copy(store, next, self.copy_etag.as_ref()).await
        };
        let save_version = swap_unverified_record(store, &key, Some(&self.etag), record);
        let (outcome, copy_etag) = Box::pin(join(save_version, save_copy)).await;
        // The next collection repeats it.
        let copy_etag = copy_etag.unwrap_or_else(|error| {
            tracing::warn!(volume = %next.id, %error, "cannot copy the list of snapshots");
            None
        });
        match outcome {
            Ok(SwapOutcome::Applied(stored)) => {
                Ok(Some(Self { etag: stored.etag, commit: record, copy_etag }))
            }
            _ => Ok(advance_version_record(store, next).await.map(|()| None)?),
        }
    }
}
