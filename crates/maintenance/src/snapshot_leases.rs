//! A collection's view of the leases of one volume's snapshots.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_format::SnapshotId;
use snapdisk_format::catalog::SnapshotLease;
use snapdisk_format::manifest::{Manifest, SnapshotKind, VolumeState};

use crate::compaction::CompactionRouter;

/// Each query is one call to each server.
const MAX_CONCURRENT_QUERIES: usize = 16;

#[derive(Default)]
pub(crate) struct LeaseReview {
    /// Retired snapshots that a gateway may still serve.
    pub leased_snapshots: BTreeSet<SnapshotId>,
    pub stale_keys: Vec<String>,
}

/// `leases` must be sorted, and have been listed after `manifest` was read.
pub(crate) async fn review_leases(
    router: &dyn CompactionRouter,
    manifest: &Manifest,
    leases: &[SnapshotLease],
    unix_time: Duration,
) -> LeaseReview {
    let mut review = LeaseReview::default();
    for group in leases.chunk_by(|first, second| first.snapshot == second.snapshot) {
        let id = group[0].snapshot;
        let is_kept = match manifest.find_snapshot(id) {
            Some(snapshot) if snapshot.is_retired => {
                // An open link outlasts a wrong wall clock, and renewals that the store has delayed.
                let is_leased = !manifest.is_deletion_forced
                    && (group.iter().any(|lease| !lease.has_expired(unix_time))
                        || router.is_snapshot_open(manifest.id, id).await);
                review.leased_snapshots.extend(is_leased.then_some(id));
                is_leased
            }
            Some(_) => true,
            None => manifest.state == VolumeState::Ready && id > manifest.last_snapshot_id,
        };
        // The newest lease records that the snapshot has had a gateway.
        let is_stale = |lease: &&SnapshotLease| {
            !is_kept || (lease.has_expired(unix_time) && Some(*lease) != group.last())
        };
        review.stale_keys.extend(group.iter().filter(is_stale).map(SnapshotLease::get_key));
    }
    review
}

/// Returns those of the retired snapshots `ids` that have a link, which may have stored no lease yet.
pub(crate) async fn find_open_snapshots(
    router: &dyn CompactionRouter,
    manifest: &Manifest,
    ids: &[SnapshotId],
) -> BTreeSet<SnapshotId> {
    let query_snapshot = |id| async move {
        let snapshot = manifest.find_snapshot(id).filter(|_| !manifest.is_deletion_forced)?;
        let may_have_link = snapshot.kind != SnapshotKind::Hidden && !snapshot.is_temporary;
        (may_have_link && router.is_snapshot_open(manifest.id, id).await).then_some(id)
    };
    let mut open_ids = BTreeSet::new();
    for group in ids.chunks(MAX_CONCURRENT_QUERIES) {
        let results = join_all(group.iter().copied().map(query_snapshot)).await;
        open_ids.extend(results.into_iter().flatten());
    }
    open_ids
}
