//! The life cycle of snapshots.

use snapdisk_api::{
    ApiError, CatalogError, ChangedRange, CreateSnapshotRequest, ErrorCode, Page, PageRequest,
    RequestContext, RequestId, SnapshotInfo,
};
use snapdisk_catalog::{
    EditOutcome, Precondition, UserEdit, create_unknown_result_error, find_snapshot,
    find_snapshot_source, find_volume,
};
use snapdisk_format::export::compute_snapshot_token;
use snapdisk_format::manifest::{Snapshot, SnapshotKind};
use snapdisk_format::{SnapshotId, VolumeId};
use snapdisk_maintenance::list_changed_ranges;

use super::VolumeOperations;
use crate::export_uri::format_export_uri;

impl VolumeOperations {
    pub async fn create_snapshot(
        &self,
        context: impl Into<RequestContext>,
        volume: &str,
        request: CreateSnapshotRequest,
    ) -> Result<SnapshotInfo, ApiError> {
        self.create_snapshot_with(context, volume, request, false).await
    }

    pub async fn create_snapshot_with(
        &self,
        context: impl Into<RequestContext>,
        volume: &str,
        CreateSnapshotRequest { name }: CreateSnapshotRequest,
        is_temporary: bool,
    ) -> Result<SnapshotInfo, ApiError> {
        let edit =
            UserEdit::CreateSnapshot { name, precondition: Precondition::None, is_temporary };
        let (id, outcome) = self.apply_guarded_edit(&context.into(), volume, edit).await?;
        Ok(self.describe_snapshot(id, volume, &require_snapshot(volume, outcome)?))
    }

    /// Lists the oldest first.
    pub async fn list_snapshots(
        &self,
        volume: &str,
        request: PageRequest,
    ) -> Result<Page<SnapshotInfo>, ApiError> {
        let limit = request.get_limit()?;
        let first_id = request.cursor.as_deref().map_or(Ok(SnapshotId::default()), |cursor| {
            cursor.parse().map_err(|_| {
                let message = format!("cursor {cursor:?} is not from a list of snapshots");
                ApiError::new(ErrorCode::InvalidArgument, message)
            })
        })?;
        let manifest = find_snapshot_source(&self.node.store, volume).await?;
        let mut snapshots =
            manifest.iterate_visible_snapshots().filter(|snapshot| snapshot.id >= first_id);
        Ok(Page {
            items: snapshots
                .by_ref()
                .take(limit)
                .map(|snapshot| self.describe_snapshot(manifest.id, volume, snapshot))
                .collect(),
            next_cursor: snapshots.next().map(|snapshot| snapshot.id.to_string()),
        })
    }

    pub async fn delete_snapshot(
        &self,
        request_id: RequestId,
        volume: &str,
        snapshot: &str,
    ) -> Result<(), ApiError> {
        let edit = UserEdit::DeleteSnapshot { name: snapshot.to_owned() };
        self.apply_user_edit(request_id, volume, edit).await.map(drop)
    }

    pub async fn diff_snapshots(
        &self,
        volume: &str,
        old: &str,
        new: &str,
        request: PageRequest,
    ) -> Result<Page<ChangedRange>, ApiError> {
        let mut manifest = find_volume(&self.node.store, volume).await?;
        loop {
            let snapshots =
                [find_snapshot(&manifest, old)?.clone(), find_snapshot(&manifest, new)?.clone()];
            let result = list_changed_ranges(
                &self.node.object_cache,
                &snapshots[0],
                &snapshots[1],
                &request,
            )
            .await;
            if !matches!(result, Err(CatalogError::Damaged(_))) {
                return Ok(result?);
            }
            // The pages of a snapshot that was deleted or compacted meanwhile are not lost data.
            manifest = find_volume(&self.node.store, volume).await?;
            if snapshots.iter().all(|snapshot| manifest.snapshots.contains(snapshot)) {
                return Ok(result?);
            }
        }
    }

    fn describe_snapshot(&self, id: VolumeId, volume: &str, snapshot: &Snapshot) -> SnapshotInfo {
        let token = compute_snapshot_token(id, snapshot.id);
        let export_name = format!("{volume}@{}+{token}", snapshot.name);
        SnapshotInfo {
            uri: format_export_uri(&self.node, &self.node.nbd_address, &export_name),
            export_name,
            volume: volume.to_owned(),
            name: snapshot.name.clone(),
            size_bytes: snapshot.size_bytes,
            created_at_unix_seconds: snapshot.created_at_unix_seconds,
            is_scheduled: snapshot.kind == SnapshotKind::Scheduled,
            volume_token: snapshot.token.map(|token| token.to_string()),
        }
    }
}

/// The outcome of a repeated request has no snapshot if an earlier release has dropped it.
pub(super) fn require_snapshot(volume: &str, outcome: EditOutcome) -> Result<Snapshot, ApiError> {
    Ok(outcome.ok_or_else(|| create_unknown_result_error(volume))?)
}
