//! Opens a snapshot for a gateway, and keeps it readable after its deletion or expiry.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_cluster::Node;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::{Snapshot, SnapshotKind};
use snapdisk_format::snapshot_hold::{HoldRecord, SnapshotHold};
use snapdisk_format::{AttachmentId, Feature, SnapshotId, VolumeId};
use snapdisk_protocol::gateway::Refusal;
use snapdisk_records::{read_manifest, read_snapshot_source};
use snapdisk_runtime::Task;
use snapdisk_store::Store;

use super::refusal::{convert_attachment_error, convert_store_error};
use super::snapshot_lease::{has_lease, renew_lease, write_lease};

const MAX_HOLDER_CHARACTERS: usize = 256;
/// The store can lose a hold, and a clone of the gateway's host or an operator can release it.
const HOLD_REPAIR_INTERVAL: Duration = Duration::from_secs(5 * 60);

/// A snapshot's reader, and the task that must run for as long as its link.
pub(super) type OpenSnapshot = (SnapshotReader, Task<()>);

pub(super) async fn open_held_snapshot(
    node: &Arc<Node>,
    hold: SnapshotHold,
    holder: &str,
    confirmed_id: Option<AttachmentId>,
) -> Result<OpenSnapshot, Refusal> {
    let (store, SnapshotHold { volume, snapshot: id, .. }) = (&node.store, hold);
    let record = HoldRecord {
        holder: holder.chars().take(MAX_HOLDER_CHARACTERS).collect(),
        created_at_unix_seconds: node.runtime.get_unix_time().as_secs(),
    };
    let confirmed_hold = confirmed_id.map(|id| SnapshotHold { id, ..hold });
    let is_confirmed = confirmed_hold == Some(hold);
    if !is_confirmed {
        write_hold(store, hold, &record).await?;
    }
    let result = find_served_snapshot(store, volume, id, confirmed_hold).await;
    if result == Err(Refusal::AttachmentEnded) {
        delete_hold(store, hold).await?;
    }
    let reader = SnapshotReader::new(node.object_cache.clone(), volume, &result?);
    // A collector of format version 3 ignores holds.
    let needs_lease = |node: &Node| !node.store.is_feature_active(Feature::SnapshotHolds);
    if !is_confirmed && needs_lease(node) {
        write_lease(node, volume, id).await?;
    }
    let task_node = node.clone();
    let task = node.runtime.spawn(async move {
        let node = &task_node;
        futures::join!(
            renew_lease(node, volume, id, needs_lease),
            repair_hold(node, hold, &record)
        );
    });
    Ok((reader, task))
}

/// For a gateway of format version 3, which neither takes nor releases a hold.
pub(super) async fn open_leased_snapshot(
    node: &Arc<Node>,
    volume: VolumeId,
    id: SnapshotId,
) -> Result<OpenSnapshot, Refusal> {
    let store = node.store.clone();
    let listing = node.runtime.spawn(async move { has_lease(&store, volume, id).await });
    let snapshot = find_served_snapshot(&node.store, volume, id, None).await?;
    // A reconnection must not depend on the store's PUTs, so an earlier lease is enough.
    tokio::select! {
        biased;
        Ok(true) = listing => {}
        result = write_lease(node, volume, id) => result?,
    }
    let task_node = node.clone();
    let task =
        node.runtime.spawn(async move { renew_lease(&task_node, volume, id, |_| true).await });
    Ok((SnapshotReader::new(node.object_cache.clone(), volume, &snapshot), task))
}

/// Replaces `hold` with a lease. Clones of the gateway's virtual machine share the hold, and the lease
/// keeps their snapshot until [`repair_hold`] has restored it.
pub(super) async fn release_hold(node: &Node, hold: SnapshotHold) -> Result<(), Refusal> {
    // Without the hold, the volume may be gone, and no collection would delete the lease.
    if has_hold(&node.store, hold).await? {
        write_lease(node, hold.volume, hold.snapshot).await?;
    }
    delete_hold(&node.store, hold).await
}

async fn delete_hold(store: &Store, hold: SnapshotHold) -> Result<(), Refusal> {
    store.delete(&[hold.get_key()]).await.map_err(convert_store_error)
}

/// Returns the snapshot `id` if it is visible, or was retired while it had `confirmed_hold` or a lease.
async fn find_served_snapshot(
    store: &Store,
    volume: VolumeId,
    id: SnapshotId,
    confirmed_hold: Option<SnapshotHold>,
) -> Result<Snapshot, Refusal> {
    let mut manifest = read_snapshot_source(store, volume).await;
    // The copy omits retired snapshots, so only the manifest proves that `id` is dropped.
    if manifest.as_ref().is_ok_and(|source| source.find_snapshot(id).is_none()) {
        manifest = Box::pin(read_manifest(store, volume)).await;
    }
    let manifest = manifest.map_err(|error| convert_attachment_error(error.into()))?;
    let snapshot = (manifest.find_snapshot(id))
        .filter(|found| found.kind != SnapshotKind::Hidden && !manifest.is_deletion_forced)
        .ok_or(Refusal::AttachmentEnded)?;
    let is_served = match confirmed_hold {
        _ if !snapshot.is_retired => true,
        Some(hold) if has_hold(store, hold).await? => true,
        _ => has_lease(store, volume, id).await?,
    };
    is_served.then(|| snapshot.clone()).ok_or(Refusal::AttachmentEnded)
}

async fn has_hold(store: &Store, hold: SnapshotHold) -> Result<bool, Refusal> {
    Ok(store.get(&hold.get_key()).await.map_err(convert_store_error)?.is_some())
}

/// The content of any attempt will do, and a conditional PUT would need a GET after each retry.
async fn write_hold(store: &Store, hold: SnapshotHold, record: &HoldRecord) -> Result<(), Refusal> {
    let key = hold.get_key();
    store.put_hint(&key, record.encode(&key)).await.map_err(convert_store_error)
}

async fn repair_hold(node: &Node, hold: SnapshotHold, record: &HoldRecord) {
    loop {
        node.runtime.sleep(HOLD_REPAIR_INTERVAL).await;
        if has_hold(&node.store, hold).await == Ok(false)
            && let Err(error) = write_hold(&node.store, hold, record).await
        {
            tracing::warn!(?hold, %error, "cannot restore the hold of a connected gateway");
        }
    }
}
