//! A collection's view of the holds and leases of one volume's snapshots.

use std::collections::BTreeSet;
use std::time::Duration;

use snapdisk_format::SnapshotId;
use snapdisk_format::catalog::SnapshotLease;
use snapdisk_format::manifest::{Manifest, VolumeState};

use crate::compaction::CompactionRouter;
use crate::inventory::Inventory;

#[derive(Default)]
pub(crate) struct HoldReview {
    /// The snapshots that a gateway may still serve.
    pub held_snapshots: BTreeSet<SnapshotId>,
    pub stale_keys: Vec<String>,
}

/// `inventory` must have been listed after `manifest` was read.
pub(crate) async fn review_holds(
    router: &dyn CompactionRouter,
    manifest: &Manifest,
    inventory: &Inventory,
    unix_time: Duration,
) -> HoldReview {
    let mut review = HoldReview::default();
    for hold in &inventory.holds {
        if may_be_served(manifest, hold.snapshot) {
            review.held_snapshots.insert(hold.snapshot);
        } else {
            review.stale_keys.push(hold.get_key());
        }
    }
    for group in inventory.leases.chunk_by(|first, second| first.snapshot == second.snapshot) {
        let id = group[0].snapshot;
        // A link of format version 3 has no hold. While it is open, it outlasts a wrong wall clock and
        // renewals that the store has delayed. Only such a link makes a drop call the other servers.
        let link_lease = group.iter().rfind(|lease| lease.is_renewed_by_link());
        let is_kept = may_be_served(manifest, id)
            && (manifest.find_snapshot(id).is_none_or(|snapshot| !snapshot.is_retired)
                || group.iter().any(|lease| !lease.has_expired(unix_time))
                || (link_lease.is_some() && router.is_snapshot_open(manifest.id, id).await));
        review.held_snapshots.extend(is_kept.then_some(id));
        // The newest leases record that the snapshot has had a gateway, and a link without a hold.
        let is_stale = |lease: &&SnapshotLease| {
            !is_kept
                || (lease.has_expired(unix_time)
                    && ![group.last(), link_lease].contains(&Some(*lease)))
        };
        review.stale_keys.extend(group.iter().filter(is_stale).map(SnapshotLease::get_key));
    }
    review
}

/// A result of false is permanent.
fn may_be_served(manifest: &Manifest, id: SnapshotId) -> bool {
    match manifest.find_snapshot(id) {
        Some(_) => !manifest.is_deletion_forced,
        None => manifest.state == VolumeState::Ready && id > manifest.last_snapshot_id,
    }
}
