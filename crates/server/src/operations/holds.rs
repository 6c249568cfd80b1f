//! An operator's view of the holds that gateways have on snapshots.

use futures::{StreamExt, TryStreamExt};
use snapdisk_api::{ApiError, ErrorCode, HoldInfo, Page, PageRequest, validate_name};
use snapdisk_catalog::is_foreign_entry;
use snapdisk_format::AttachmentId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::snapshot_hold::{HoldRecord, SnapshotHold};
use snapdisk_records::{ObjectError, read_manifest, read_record};

use super::VolumeOperations;

const MAX_CONCURRENT_READS: usize = 64;

impl VolumeOperations {
    /// Includes the holds of deleted snapshots, and those of deleted volumes named `name`.
    pub async fn list_holds(
        &self,
        name: &str,
        request: PageRequest,
    ) -> Result<Page<HoldInfo>, ApiError> {
        let limit = request.get_limit()?;
        let first_id =
            request.cursor.as_deref().map(|it| parse_hold_id("cursor", it)).transpose()?;
        let mut holds = self.find_holds(name).await?;
        holds.retain(|hold| Some(hold.id) >= first_id);
        holds.sort_unstable_by_key(|hold| hold.id);
        let next_cursor = holds.get(limit).map(|hold| hold.id.to_string());
        holds.truncate(limit);
        holds.sort_by_key(|hold| (hold.volume, hold.snapshot));
        let mut items = Vec::new();
        while let Some(volume) = holds.first().map(|hold| hold.volume) {
            let manifest = read_manifest(&self.node.store, volume).await?;
            let group: Vec<_> = holds.extract_if(.., |hold| hold.volume == volume).collect();
            let reads =
                futures::stream::iter(group).map(|hold| self.describe_hold(&manifest, hold));
            let described: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
            items.extend(described.into_iter().flatten());
        }
        Ok(Page { items, next_cursor })
    }

    /// Succeeds if the hold does not exist, since an earlier attempt may have released it.
    pub async fn release_hold(&self, name: &str, id: &str) -> Result<(), ApiError> {
        let id = parse_hold_id("hold", id)?;
        if let Some(hold) = self.find_holds(name).await?.into_iter().find(|hold| hold.id == id) {
            self.node.store.delete(&[hold.get_key()]).await.map_err(ObjectError::from)?;
        }
        Ok(())
    }

    /// A deleted volume keeps its index entry until its last snapshot is dropped.
    async fn find_holds(&self, name: &str) -> Result<Vec<SnapshotHold>, ApiError> {
        validate_name("volume", name)?;
        let list_objects = async |prefix: String| {
            self.node.store.list_all(&prefix, None).await.map_err(ObjectError::from)
        };
        let mut holds = Vec::new();
        for object in list_objects(IndexEntry::get_name_prefix(name)).await?.iter() {
            let Some(entry) = IndexEntry::parse_key(&object.key) else { continue };
            if is_foreign_entry(&self.node.store, &entry).await? {
                continue;
            }
            let objects = list_objects(SnapshotHold::get_prefix(entry.volume)).await?;
            holds.extend(objects.iter().filter_map(|object| SnapshotHold::parse_key(&object.key)));
        }
        Ok(holds)
    }

    /// Returns `None` if the hold has been released meanwhile, or its snapshot has been dropped.
    async fn describe_hold(
        &self,
        manifest: &Manifest,
        hold: SnapshotHold,
    ) -> Result<Option<HoldInfo>, ObjectError> {
        let record = match read_record::<HoldRecord>(&self.node.store, &hold.get_key()).await {
            Ok(None) => return Ok(None),
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        Ok(manifest.find_snapshot(hold.snapshot).map(|snapshot| HoldInfo {
            id: hold.id.to_string(),
            volume: manifest.name.clone(),
            snapshot: snapshot.name.clone(),
            is_snapshot_deleted: snapshot.is_retired,
            created_at_unix_seconds: record.as_ref().map(|record| record.created_at_unix_seconds),
            holder: record.map(|record| record.value.holder),
        }))
    }
}

fn parse_hold_id(parameter: &str, text: &str) -> Result<AttachmentId, ApiError> {
    text.parse().map_err(|_| {
        let message = format!("{parameter} {text:?} is not the hexadecimal identifier of a hold");
        ApiError::new(ErrorCode::InvalidArgument, message)
    })
}
