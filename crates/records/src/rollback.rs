//! The version record, which exposes the rollback of a manifest.
//!
//! If the store loses a manifest, late duplicates of its PUTs can rebuild any earlier version. So a
//! commit is complete only once the version record has it. That record never precedes the manifest:
//! a manifest that is read after it, and that it supersedes, is damaged.

use snapdisk_format::envelope::{Record, VersionRecord};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_store::{DamageEvidence, ETag, Object, PutOutcome, Store, StoreError};

use crate::error::create_unproven_damage_error;

/// The result of one read of a version record.
#[derive(Clone, Default)]
pub(crate) struct VersionBound {
    /// `None` if the object does not exist.
    pub etag: Option<ETag>,
    /// `None` if the object does not exist or is corrupt.
    pub commit: Option<VersionRecord>,
}

impl VersionBound {
    /// Reads the version record of the record at `key`, if it has one.
    pub async fn read_bound<T: Record>(store: &Store, key: &str) -> Result<Self, StoreError> {
        let Some(key) = T::find_version_record_key(key) else { return Ok(Self::default()) };
        let decode = |bytes: &[u8]| VersionRecord::decode(&key, bytes);
        let decoded = Box::pin(store.get_decoded(&key, decode)).await?;
        // An intact record that was ignored could be the only evidence of a rollback.
        if decoded.as_ref().is_some_and(|it| it.damage == Some(DamageEvidence::Unproven)) {
            return Err(create_unproven_damage_error(&key));
        }
        Ok(Self::decode_object(&key, decoded.map(|decoded| decoded.object)))
    }

    fn decode_object(key: &str, object: Option<Object>) -> Self {
        let commit = object.as_ref().and_then(|it| VersionRecord::decode(key, &it.bytes).ok());
        Self { etag: object.map(|object| object.etag), commit }
    }

    pub fn excludes_commit(&self, commit: Option<VersionRecord>) -> bool {
        self.commit.zip(commit).is_some_and(|(bound, commit)| bound.supersedes_commit(commit))
    }

    /// `commit` must have been stored at `key`.
    pub fn plan_update<T: Record>(self, key: &str, commit: Option<VersionRecord>) -> VersionUpdate {
        VersionUpdate { bound: self, target: T::find_version_record_key(key).zip(commit) }
    }
}

/// The second step of a commit.
#[must_use]
pub struct VersionUpdate {
    bound: VersionBound,
    target: Option<(String, VersionRecord)>,
}

impl VersionUpdate {
    /// Makes the version record at least as new as the commit.
    pub async fn save_version(&self, store: &Store) -> Result<(), StoreError> {
        let Some((key, commit)) = &self.target else { return Ok(()) };
        let mut bound = self.bound.clone();
        while bound.commit.map_or(0, |stored| stored.version) < commit.version {
            let bytes = commit.encode_with_version(key, store.get_frame_version());
            let validate = |bytes: &[u8]| VersionRecord::decode(key, bytes).map(drop);
            let swap = store.compare_and_swap_validated(key, bound.etag.as_ref(), bytes, validate);
            let PutOutcome::Superseded(object) = Box::pin(swap).await? else { break };
            bound = VersionBound::decode_object(key, object);
        }
        Ok(())
    }
}

/// For a `manifest` that another server has stored or replaced, without a read of its version record.
pub fn plan_version_update(manifest: &Manifest) -> VersionUpdate {
    let key = get_manifest_key(manifest.id);
    VersionBound::default().plan_update::<Manifest>(&key, manifest.get_tracked_version())
}

/// Completes the commit of the stored `manifest`, whose writer may have crashed before it updated the
/// version record. Creates no record, since the volume may have been deleted.
pub async fn advance_version_record(store: &Store, manifest: &Manifest) -> Result<(), StoreError> {
    Box::pin(repair_version_record(store, manifest, true)).await
}

/// Replaces a version record that is missing, corrupt or older than the stored `manifest`.
pub async fn repair_version_record(
    store: &Store,
    manifest: &Manifest,
    is_listed: bool,
) -> Result<(), StoreError> {
    let key = get_manifest_key(manifest.id);
    let bound = VersionBound::read_bound::<Manifest>(store, &key).await?;
    // The creation of an object that exists, but reads as missing, would never end.
    if is_listed && bound.etag.is_none() {
        return Ok(());
    }
    bound.plan_update::<Manifest>(&key, manifest.get_tracked_version()).save_version(store).await
}
