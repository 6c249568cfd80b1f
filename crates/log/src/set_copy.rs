//! The copy of a replicated log's set in the state of its incarnation's log.
//!
//! Without it, one damaged object would hide the members that grant the owner a lease, and that
//! hold its last saved writes.

use snapdisk_format::replication::ReplicaSet;
use snapdisk_runtime::Watch;

/// Passes a set from the replicated log to the lease renewals, which store it.
#[derive(Default)]
pub(crate) struct SetCopy(Watch<Versions>);

#[derive(Default)]
struct Versions {
    requested: Option<ReplicaSet>,
    stored: Option<ReplicaSet>,
}

impl SetCopy {
    /// Returns once a renewal has stored `set`.
    pub async fn store_set(&self, set: ReplicaSet) {
        self.0.update(|versions| versions.requested = Some(set));
        self.0.wait_until(|versions| versions.stored == versions.requested).await;
    }

    pub async fn wait_for_request(&self) {
        self.0.wait_until(|versions| versions.stored != versions.requested).await;
    }

    pub fn get_requested_set(&self) -> Option<ReplicaSet> {
        self.0.lock().requested.clone()
    }

    pub fn mark_stored(&self, set: Option<ReplicaSet>) {
        self.0.update(|versions| versions.stored = set);
    }
}
