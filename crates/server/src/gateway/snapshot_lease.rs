//! Keeps a snapshot readable for its gateways after its deletion or expiry. See [`SnapshotLease`].

use std::sync::Arc;
use std::time::Duration;

use snapdisk_cluster::Node;
use snapdisk_format::catalog::{SnapshotLease, get_volume_prefix};
use snapdisk_format::manifest::{Manifest, Snapshot, SnapshotKind};
use snapdisk_format::{SnapshotId, VolumeId};
use snapdisk_protocol::gateway::Refusal;
use snapdisk_runtime::{Instant, Task};
use snapdisk_store::Store;
use tokio::sync::Notify;

/// A link opens without its lease after this time, since reads must not depend on the store's PUTs.
const INITIAL_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the snapshot `id` if it is visible, or was retired while it had a lease.
pub(super) async fn find_served_snapshot<'a>(
    store: &Store,
    manifest: &'a Manifest,
    id: SnapshotId,
) -> Result<&'a Snapshot, Refusal> {
    let snapshot = (manifest.find_snapshot(id))
        .filter(|found| found.kind != SnapshotKind::Hidden && !manifest.is_deletion_forced)
        .ok_or(Refusal::AttachmentEnded)?;
    if snapshot.is_retired && !has_lease(store, manifest.id, id).await? {
        return Err(Refusal::AttachmentEnded);
    }
    Ok(snapshot)
}

async fn has_lease(store: &Store, volume: VolumeId, snapshot: SnapshotId) -> Result<bool, Refusal> {
    let prefix = SnapshotLease::get_prefix(volume, snapshot);
    let page = store.limit_retries().list_page(&get_volume_prefix(volume), Some(&prefix)).await;
    let page = page.map_err(|error| Refusal::Unavailable(error.to_string()))?;
    // The manifest sorts after the leases.
    let first = page.objects.first().ok_or_else(|| {
        Refusal::Unavailable(format!("the listing of volume {volume} lacks its manifest"))
    })?;
    Ok(first.key.starts_with(&prefix))
}

/// Returns the task that renews the lease of a link whose call began at `started_at`.
pub(super) async fn acquire_lease(
    node: &Arc<Node>,
    volume: VolumeId,
    snapshot: SnapshotId,
    started_at: Instant,
) -> Task<()> {
    let (runtime, attempt_ended) = (&node.runtime, Arc::new(Notify::new()));
    let task = runtime.spawn(renew_lease(node.clone(), volume, snapshot, attempt_ended.clone()));
    let timeout = INITIAL_WRITE_TIMEOUT.saturating_sub(runtime.now() - started_at);
    runtime.timeout(timeout, attempt_ended.notified()).await.ok();
    task
}

async fn renew_lease(
    node: Arc<Node>,
    volume: VolumeId,
    snapshot: SnapshotId,
    attempt_ended: Arc<Notify>,
) {
    let _registration = node.object_cache.get_open_snapshots().register_reader(volume, snapshot);
    let Node { runtime, store, .. } = &*node;
    loop {
        let (started_at, mut interval) = (runtime.now(), RETRY_INTERVAL);
        let key = SnapshotLease::new(volume, snapshot, runtime.get_unix_time()).get_key();
        match store.create_immutable(&key, Default::default()).await {
            Ok(()) => interval = SnapshotLease::RENEWAL_INTERVAL,
            Err(error) => tracing::warn!(%error, "cannot renew the lease of a snapshot"),
        }
        attempt_ended.notify_one();
        runtime.sleep_until(started_at + interval).await;
    }
}
