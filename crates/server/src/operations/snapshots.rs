//! The life cycle of snapshots.

use snapdisk_api::{
    ApiError, ChangedRange, CreateSnapshotRequest, ErrorCode, Page, PageRequest, RequestId,
    SnapshotInfo,
};
use snapdisk_engine::catalog::{EditOutcome, UserEdit, find_snapshot, find_volume};
use snapdisk_engine::maintenance::list_changed_ranges;
use snapdisk_format::SnapshotId;
use snapdisk_format::manifest::{Snapshot, SnapshotKind};

use crate::Server;

impl Server {
    pub async fn create_snapshot(
        &self,
        request_id: RequestId,
        volume: &str,
        request: CreateSnapshotRequest,
    ) -> Result<SnapshotInfo, ApiError> {
        let edit = UserEdit::CreateSnapshot { name: request.name };
        let (_, outcome) = self.apply_user_edit(request_id, volume, edit).await?;
        Ok(describe_snapshot(volume, &require_snapshot(volume, outcome)?))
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
        let manifest = find_volume(&self.store, volume).await?;
        let mut snapshots =
            manifest.iterate_visible_snapshots().filter(|snapshot| snapshot.id >= first_id);
        Ok(Page {
            items: snapshots
                .by_ref()
                .take(limit)
                .map(|snapshot| describe_snapshot(volume, snapshot))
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
        let manifest = find_volume(&self.store, volume).await?;
        let (old_snapshot, new_snapshot) =
            (find_snapshot(&manifest, old)?, find_snapshot(&manifest, new)?);
        let result = list_changed_ranges(&self.storage, old_snapshot, new_snapshot, &request).await;
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::DataLoss) {
            // The pages of a snapshot that was deleted meanwhile are not lost data.
            let manifest = find_volume(&self.store, volume).await?;
            find_snapshot(&manifest, old).and(find_snapshot(&manifest, new))?;
        }
        result
    }
}

/// The outcome of a repeated request has no snapshot if that has since been dropped.
pub(super) fn require_snapshot(volume: &str, outcome: EditOutcome) -> Result<Snapshot, ApiError> {
    outcome.ok_or_else(|| {
        let message = format!(
            "the request took effect on volume {volume}, but its snapshot was then deleted"
        );
        ApiError::new(ErrorCode::NotFound, message)
    })
}

fn describe_snapshot(volume: &str, snapshot: &Snapshot) -> SnapshotInfo {
    SnapshotInfo {
        volume: volume.to_owned(),
        name: snapshot.name.clone(),
        size_bytes: snapshot.size_bytes,
        created_at_unix_seconds: snapshot.created_at_unix_seconds,
        is_scheduled: snapshot.kind == SnapshotKind::Scheduled,
    }
}
