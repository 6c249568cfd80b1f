//! Opens a snapshot for a gateway, and keeps it readable after its deletion or expiry.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_cluster::Node;
use snapdisk_format::catalog::SnapshotLease;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::{Snapshot, SnapshotKind};
use snapdisk_format::snapshot_hold::{HoldRecord, SnapshotHold};
use snapdisk_format::{AttachmentId, Feature, SnapshotId, VolumeId};
use snapdisk_protocol::gateway::Refusal;
use snapdisk_records::{read_manifest, read_snapshot_source};
use snapdisk_runtime::{Task, Watch};
use snapdisk_store::Store;

use super::link::RECEIVE_TIMEOUT;
use super::refusal::{convert_attachment_error, convert_store_error};
use super::snapshot_lease::{has_lease, renew_lease, write_lease};

const MAX_HOLDER_CHARACTERS: usize = 256;
/// The store can lose a hold, and an operator or a clone that cannot reach this server can release it.
const HOLD_REPAIR_INTERVAL: Duration = Duration::from_secs(5 * 60);
/// A gateway closes a link just before it releases that link's hold. This is shorter than the delay
/// after which it repeats the release on another server.
const LINK_CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// The holds of the links that are open on this server.
pub(super) type LinkHolds = Arc<Watch<Vec<AttachmentId>>>;

/// Keeps `hold` in the store until the link closes.
pub(super) struct HeldLink {
    pub hold: SnapshotHold,
    link_holds: LinkHolds,
    _repair_task: Task<()>,
}

impl Drop for HeldLink {
    fn drop(&mut self) {
        self.link_holds.update(|ids| {
            ids.iter().position(|id| *id == self.hold.id).map(|index| ids.swap_remove(index))
        });
    }
}

pub(super) async fn open_held_snapshot(
    node: &Arc<Node>,
    link_holds: &LinkHolds,
    mut hold: SnapshotHold,
    holder: &str,
    is_confirmed: bool,
) -> Result<(SnapshotReader, HeldLink), Refusal> {
    let (store, SnapshotHold { volume, snapshot: id, .. }) = (&node.store, hold);
    if !is_confirmed {
        write_hold(node, hold, holder).await?;
    }
    // A refusal leaves the hold, since another attempt of this call may have confirmed it.
    let snapshot = find_served_snapshot(store, volume, id, is_confirmed.then_some(hold)).await?;
    let reader = SnapshotReader::new(node.object_cache.clone(), volume, &snapshot);
    // A collector of format version 3 ignores holds.
    let needs_lease = |node: &Node| !node.store.is_feature_active(Feature::SnapshotHolds);
    if is_confirmed {
        hold.id = AttachmentId(node.runtime.random_u64());
    } else if needs_lease(node) {
        write_lease(node, volume, id).await?;
    }
    let (task_node, holder) = (node.clone(), truncate_holder(holder));
    let _repair_task = node.runtime.spawn(async move {
        let node = &task_node;
        futures::join!(
            renew_lease(node, volume, id, needs_lease),
            repair_hold(node, hold, &holder)
        );
    });
    link_holds.lock().push(hold.id);
    Ok((reader, HeldLink { hold, link_holds: link_holds.clone(), _repair_task }))
}

/// For a gateway of format version 3, which neither takes nor releases a hold. The task must
/// run for as long as the link.
pub(super) async fn open_leased_snapshot(
    node: &Arc<Node>,
    volume: VolumeId,
    id: SnapshotId,
) -> Result<(SnapshotReader, Task<()>), Refusal> {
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

/// Replaces `hold` with a lease, unless another copy of the calling gateway still uses the hold's
/// link. The lease keeps the snapshot for a copy that has yet to open its own link, and for a
/// collection whose listing misses both `hold` and its successor.
pub(super) async fn release_hold(
    node: &Arc<Node>,
    link_holds: &LinkHolds,
    hold: SnapshotHold,
) -> Result<(), Refusal> {
    let (task_node, link_holds) = (node.clone(), link_holds.clone());
    let is_closed = move |ids: &Vec<AttachmentId>| !ids.contains(&hold.id);
    if node.runtime.timeout(LINK_CLOSE_TIMEOUT, link_holds.wait_until(is_closed)).await.is_ok() {
        return replace_hold_with_lease(node, hold).await;
    }
    // If the network has lost the link's close, the link ends within `RECEIVE_TIMEOUT`.
    node.runtime.spawn_detached(async move {
        let link_close = link_holds.wait_until(is_closed);
        if task_node.runtime.timeout(RECEIVE_TIMEOUT, link_close).await.is_ok()
            && let Err(error) = replace_hold_with_lease(&task_node, hold).await
        {
            tracing::warn!(?hold, %error, "cannot release the hold of a closed link");
        }
    });
    Ok(())
}

async fn replace_hold_with_lease(node: &Node, hold: SnapshotHold) -> Result<(), Refusal> {
    // Without the hold, the volume may be gone, and no collection would delete the lease.
    if has_hold(&node.store, hold).await? {
        let unix_time = node.runtime.get_unix_time();
        let key = SnapshotLease::replace_hold(hold.volume, hold.snapshot, unix_time).get_key();
        node.store.create_immutable(&key, Default::default()).await.map_err(convert_store_error)?;
    }
    delete_hold(&node.store, hold).await
}

pub(super) async fn delete_hold(store: &Store, hold: SnapshotHold) -> Result<(), Refusal> {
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

fn truncate_holder(holder: &str) -> String {
    holder.chars().take(MAX_HOLDER_CHARACTERS).collect()
}

/// The content of any attempt will do, and a conditional PUT would need a GET after each retry.
pub(super) async fn write_hold(
    node: &Node,
    hold: SnapshotHold,
    holder: &str,
) -> Result<(), Refusal> {
    let created_at_unix_seconds = node.runtime.get_unix_time().as_secs();
    let record = HoldRecord { holder: truncate_holder(holder), created_at_unix_seconds };
    let key = hold.get_key();
    node.store.put_hint(&key, record.encode(&key)).await.map_err(convert_store_error)
}

async fn repair_hold(node: &Node, hold: SnapshotHold, holder: &str) {
    loop {
        node.runtime.sleep(HOLD_REPAIR_INTERVAL).await;
        if has_hold(&node.store, hold).await == Ok(false)
            && let Err(error) = write_hold(node, hold, holder).await
        {
            tracing::warn!(?hold, %error, "cannot restore the hold of a connected gateway");
        }
    }
}
