//! The [`SnapshotLease`] of a link whose gateway or whose cluster has format version 3.

use std::time::Duration;

use snapdisk_cluster::Node;
use snapdisk_format::catalog::{SnapshotLease, get_volume_prefix};
use snapdisk_format::{SnapshotId, VolumeId};
use snapdisk_protocol::gateway::Refusal;
use snapdisk_store::Store;

use super::refusal::convert_store_error;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn has_lease(
    store: &Store,
    volume: VolumeId,
    snapshot: SnapshotId,
) -> Result<bool, Refusal> {
    let prefix = SnapshotLease::get_prefix(volume, snapshot);
    let page = store.limit_retries().list_page(&get_volume_prefix(volume), Some(&prefix)).await;
    let page = page.map_err(convert_store_error)?;
    // The manifest sorts after the leases.
    let first = page.objects.first().ok_or_else(|| {
        Refusal::Unavailable(format!("the listing of volume {volume} lacks its manifest"))
    })?;
    Ok(first.key.starts_with(&prefix))
}

pub(super) async fn write_lease(
    node: &Node,
    volume: VolumeId,
    snapshot: SnapshotId,
) -> Result<(), Refusal> {
    let key = SnapshotLease::new(volume, snapshot, node.runtime.get_unix_time()).get_key();
    node.store.create_immutable(&key, Default::default()).await.map_err(convert_store_error)
}

pub(super) async fn renew_lease(
    node: &Node,
    volume: VolumeId,
    snapshot: SnapshotId,
    is_needed: fn(&Node) -> bool,
) {
    let _registration = node.object_cache.get_open_snapshots().register_reader(volume, snapshot);
    while is_needed(node) {
        let (started_at, mut interval) = (node.runtime.now(), RETRY_INTERVAL);
        match write_lease(node, volume, snapshot).await {
            Ok(()) => interval = SnapshotLease::RENEWAL_INTERVAL,
            Err(error) => tracing::warn!(%error, "cannot renew the lease of a snapshot"),
        }
        node.runtime.sleep_until(started_at + interval).await;
    }
}
