//! Creation of a volume whose segments a restore of a backup writes first.
//!
//! The volume stays in the state `Creating` meanwhile, without its name, so no client can open it. A
//! collector leaves such a draft alone while the restore renews it. Safety does not depend on that
//! timing: the segments of a draft are deleted only once it is a tombstone, which cannot become ready.

use std::time::Duration;

use snapdisk_format::catalog::Pin;
use snapdisk_format::manifest::{ForkOrigin, Manifest, RestoreOrigin, VolumeState};
use snapdisk_format::root::Root;
use snapdisk_format::{SnapshotId, VolumeId};
use snapdisk_model::{CatalogError, RequestId};
use snapdisk_records::{SwapOutcome, Versioned, read_manifest, swap_manifest};
use snapdisk_runtime::Runtime;

use crate::creation::{FreeName, NameState};
use crate::{Creator, NewVolume, write_pin};

pub const RESTORE_RENEWAL_INTERVAL: Duration = Duration::from_mins(5);
const RESTORE_TIMEOUT: Duration = Duration::from_mins(30);

/// Reports whether `manifest` is the draft of a restore that has recently renewed it.
pub fn is_restore_running(runtime: &Runtime, manifest: &Manifest) -> bool {
    let age_seconds = runtime.get_unix_time().as_secs().abs_diff(manifest.created_at_unix_seconds);
    manifest.state == VolumeState::Creating
        && manifest.restored_from.is_some()
        && age_seconds < RESTORE_TIMEOUT.as_secs()
}

pub struct RestoreDraft {
    manifest: Versioned<Manifest>,
    /// The root that the draft has pinned, and whose segments the volume may reference.
    pub source_root: Option<Root>,
}

impl RestoreDraft {
    pub fn get_id(&self) -> VolumeId {
        self.manifest.id
    }
}

impl Creator {
    /// Creates a draft with the tenant and the labels of `content`, which is a fork of `source` if that snapshot is live. Returns `None` if the
    /// caller must start again.
    pub async fn begin_restore(
        &self,
        name: &str,
        content: &Manifest,
        restored_from: RestoreOrigin,
        source: Option<(VolumeId, SnapshotId)>,
    ) -> Result<Option<RestoreDraft>, CatalogError> {
        let (free_name, _) = self.require_free_name(name).await?;
        let (mut origin, mut source_root) = (None, None);
        if let Some((parent, id)) = source {
            let parent = read_manifest(&self.store, parent).await?;
            if let Some(snapshot) = parent.find_snapshot(id).filter(|it| !it.is_retired) {
                let depth = parent.origin.filter(|it| it.is_pin_required).map_or(0, |it| it.depth);
                origin = Some(ForkOrigin {
                    volume: parent.id,
                    snapshot: snapshot.root_id,
                    depth: depth.saturating_add(1),
                    is_pin_required: true,
                });
                source_root = Some(snapshot.root.clone());
            }
        }
        let parent = origin.map(|origin| (origin.volume, origin.snapshot, None));
        let labels = content.labels.iter().map(|(key, label)| (key.clone(), label.value.clone()));
        let (tenant, labels) = (content.tenant.as_deref(), &labels.collect());
        let volume = NewVolume { tenant, labels, ..NewVolume::from(name) };
        let Some(manifest) = self.create_draft(volume, &free_name, parent).await? else {
            return Ok(None);
        };
        let mut draft = RestoreDraft { manifest, source_root };
        let restored_from = Some(restored_from);
        let next = Manifest { origin, restored_from, ..draft.manifest.value.clone() };
        if !self.replace_draft(&mut draft, next).await? {
            return Ok(None);
        }
        if let Some(pin) = draft.manifest.get_origin_pin()
            && !self.pin_live_snapshot(pin).await?
        {
            return self.abandon_restore(draft).await.map(|()| None);
        }
        Ok(Some(draft))
    }

    /// Returns `false` if the draft has been abandoned.
    pub async fn renew_restore(&self, draft: &mut RestoreDraft) -> Result<bool, CatalogError> {
        let created_at_unix_seconds = self.runtime.get_unix_time().as_secs();
        let next = Manifest { created_at_unix_seconds, ..draft.manifest.value.clone() };
        self.replace_draft(draft, next).await
    }

    /// Makes the draft's segments garbage.
    pub async fn abandon_restore(&self, draft: RestoreDraft) -> Result<(), CatalogError> {
        let volume = NewVolume::from(&*draft.manifest.name);
        self.finish_creation(RequestId::default(), volume, &draft.manifest, None).await.map(drop)
    }

    /// Gives the draft its name, and `content`, which is a result of [`Manifest::create_backup_copy`]
    /// with the new roots. Returns `None` if the caller must start again.
    /// See [`NewVolume::tenant_creation_time`].
    pub async fn finish_restore(
        &self,
        draft: RestoreDraft,
        content: Manifest,
        tenant_creation_time: Option<u64>,
    ) -> Result<Option<Manifest>, CatalogError> {
        let (name, stored) = (draft.manifest.name.clone(), &draft.manifest);
        let (free_name, request_id) = loop {
            let (free_name, request_id) = match self.require_free_name(&name).await {
                Ok(found) => found,
                Err(error) => return self.abandon_restore(draft).await.and(Err(error)),
            };
            self.verify_free_name(stored, &free_name).await?;
            if self.bind_name(stored, &free_name).await? {
                break (free_name, request_id);
            }
        };
        let Manifest { token, generation, request_ids, refused_request_ids, predecessor, .. } =
            self.create_manifest(stored.id, &name, &free_name);
        let ready = Manifest {
            id: stored.id,
            name,
            state: stored.state,
            origin: stored.origin,
            restored_from: stored.restored_from,
            tenant: stored.tenant.clone(),
            labels: stored.labels.clone(),
            has_child_entries: stored.has_child_entries,
            last_snapshot_id: content.snapshots.last().map(|last| last.id).unwrap_or_default(),
            token,
            generation,
            request_ids,
            refused_request_ids,
            predecessor,
            ..content
        };
        let volume = NewVolume {
            is_temporary: ready.is_temporary,
            tenant_creation_time,
            ..NewVolume::from(&*stored.name)
        };
        self.finish_creation(request_id, volume, stored, Some(ready)).await
    }

    /// Also returns a new request identifier, which no volume of that name has recorded.
    async fn require_free_name(&self, name: &str) -> Result<(FreeName, RequestId), CatalogError> {
        let request_id = RequestId(self.runtime.random_u64());
        match self.check_name(request_id, name).await? {
            NameState::Free(free_name) => Ok((free_name, request_id)),
            NameState::CreatedByRequest(_) => {
                Err(CatalogError::AlreadyExists(format!("volume {name} already exists")))
            }
        }
    }

    async fn replace_draft(
        &self,
        draft: &mut RestoreDraft,
        next: Manifest,
    ) -> Result<bool, CatalogError> {
        // Any other writer makes the draft a tombstone.
        let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
            swap_manifest(&self.runtime, &self.store, &draft.manifest, next).await?;
        draft.manifest = current;
        Ok(draft.manifest.state == VolumeState::Creating)
    }

    /// A collector that sees the snapshot retired after this read also lists the pin.
    async fn pin_live_snapshot(&self, pin: Pin) -> Result<bool, CatalogError> {
        write_pin(&self.store, pin).await?;
        let parent = read_manifest(&self.store, pin.parent).await?;
        Ok(parent.find_pinned_snapshot(pin.snapshot).is_some_and(|found| !found.is_retired))
    }
}
