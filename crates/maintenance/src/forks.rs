//! Finds the forks of a volume after the loss of their pins: by their child entries or, for a volume
//! that was created before format version 4, by the manifests of all volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_catalog::{list_complete_index, write_pin};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{Pin, get_origin_marker_prefix, parse_origin_marker_key};
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_records::{ObjectError, Versioned, read_manifest, read_unverified_record};

use crate::Maintainer;
use crate::fork_index::ForkIndex;
use crate::pins::is_pin_stale;

const MAX_CONCURRENT_MANIFEST_READS: usize = 32;
const RELATED_READ_TIMEOUT: Duration = Duration::from_secs(10);

impl Maintainer {
    /// Returns the pins that the forks of `manifest` need, and possibly some that they once needed.
    pub(crate) async fn list_expected_pins(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<Pin>, ObjectError> {
        let entries = self.store.list_all(&Pin::get_child_entry_prefix(manifest.id), None).await?;
        let mut pins: BTreeSet<_> =
            entries.iter().filter_map(|entry| Pin::parse_child_entry_key(&entry.key)).collect();
        if !manifest.has_child_entries {
            pins.extend(self.scan_expected_pins(manifest).await?);
        }
        Ok(pins.into_iter().collect())
    }

    /// Concurrent calls share a scan. It fails if the store withholds the origin of any volume.
    async fn scan_expected_pins(&self, manifest: &Manifest) -> Result<Vec<Pin>, ObjectError> {
        let parent = manifest.id;
        let ForkIndex { started_scan_count, latest_scan } = &self.fork_index;
        let arrival_number = started_scan_count.load(Ordering::SeqCst);
        let mut scan = latest_scan.lock().await;
        scan.pins.insert(parent, find_required_pin(manifest));
        if scan.number <= arrival_number {
            let number = started_scan_count.fetch_add(1, Ordering::SeqCst) + 1;
            scan.error = self.scan_origins(&mut scan.pins).await.err();
            scan.number = number;
        }
        scan.error.clone().map_or(Ok(()), Err)?;
        Ok(scan.pins.values().flatten().filter(|pin| pin.parent == parent).copied().collect())
    }

    async fn scan_origins(
        &self,
        pins: &mut BTreeMap<VolumeId, Option<Pin>>,
    ) -> Result<(), ObjectError> {
        let mut ids =
            BTreeSet::from_iter(list_complete_index(&self.store).await?.iter().map(|it| it.volume));
        pins.retain(|id, _| ids.remove(id));
        let mut reads = stream::iter(ids)
            .map(|id| async move { Ok::<_, ObjectError>((id, self.read_origin(id).await?)) })
            .buffer_unordered(MAX_CONCURRENT_MANIFEST_READS);
        while let Some((id, origin)) = reads.try_next().await? {
            pins.extend(origin.map(|pin| (id, pin)));
        }
        Ok(())
    }

    /// Returns `None` for a volume that is being created, or whose manifest and marker are both
    /// lost. Only its pin protects such a fork, since lasting damage must stop no other volume.
    async fn read_origin(&self, id: VolumeId) -> Result<Option<Option<Pin>>, ObjectError> {
        self.request_limiter.acquire_tokens(1).await;
        let error = match self.read_related_manifest(id).await {
            Ok(child) if child.state == VolumeState::Creating => return Ok(None),
            Ok(child) => return Ok(Some(find_required_pin(&child))),
            Err(error) => error,
        };
        let prefix = get_origin_marker_prefix(id);
        let listing = self.store.list_all(&prefix, None);
        let Ok(markers) = self.runtime.timeout(RELATED_READ_TIMEOUT, listing).await else {
            return Err(ObjectError::TimedOut { key: prefix, timeout: RELATED_READ_TIMEOUT });
        };
        match markers?.iter().find_map(|marker| parse_origin_marker_key(&marker.key)) {
            None if !error.is_damage() => Err(error),
            origin => Ok(origin),
        }
    }

    /// Reads a manifest that must not stall the collection of another volume.
    pub(crate) async fn read_related_manifest(
        &self,
        id: VolumeId,
    ) -> Result<Versioned<Manifest>, ObjectError> {
        self.limit_related_read(id, read_manifest(&self.store, id)).await
    }

    /// Reports whether the pin of the fork `id` is stale. It needs no version record: staleness is
    /// permanent, so a rolled-back manifest can only keep a pin for longer.
    pub(crate) async fn read_pin_staleness(&self, id: VolumeId) -> Result<bool, ObjectError> {
        let key = get_manifest_key(id);
        let child = self
            .limit_related_read(id, read_unverified_record::<Manifest>(&self.store, &key))
            .await?;
        child.map(|child| is_pin_stale(&child)).ok_or(ObjectError::Missing { key })
    }

    async fn limit_related_read<T>(
        &self,
        id: VolumeId,
        read: impl Future<Output = Result<T, ObjectError>>,
    ) -> Result<T, ObjectError> {
        let timeout = RELATED_READ_TIMEOUT;
        let result = self.runtime.timeout(timeout, read).await;
        result.map_err(|_| ObjectError::TimedOut { key: get_manifest_key(id), timeout })?
    }

    /// Rewrites the missing `pin` if its child references an inherited segment. Returns the loss
    /// that it has repaired, if any.
    pub(crate) async fn rewrite_required_pin(
        &self,
        pin: Pin,
    ) -> Result<Option<ObjectError>, ObjectError> {
        // Another collector may have removed the pin for a later manifest.
        let child = self.read_related_manifest(pin.child).await?;
        if is_pin_stale(&child)
            || self.read_usage(&child).await?.keys().all(|segment| segment.volume == pin.child)
        {
            return Ok(None);
        }
        write_pin(&self.store, pin).await?;
        Ok(Some(ObjectError::Missing { key: pin.get_key() }))
    }
}

pub(crate) fn find_required_pin(child: &Manifest) -> Option<Pin> {
    child.get_origin_pin().filter(|_| !is_pin_stale(child))
}
