//! The workload's model of the metadata of each volume and snapshot.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use snapdisk_workload::{SnapshotKey, VolumeKey};

use crate::disruptions::Disruptions;

pub struct VolumeModel {
    pub name: String,
    /// Unlike the name, never reused.
    pub id: String,
    pub key: VolumeKey,
    /// An upper bound on the size.
    pub max_size_bytes: AtomicU64,
    /// The manual snapshots whose deletion has not started.
    pub snapshots: Mutex<Vec<Arc<SnapshotModel>>>,
    /// Starts with the first request to delete the volume, and never ends.
    pub deletion: Disruptions,
    /// The tasks that use `name`, which cannot be reused until they end.
    pub name_users: Disruptions,
    /// A restore may close plain connections that it finds idle in a forwarder.
    pub restores: Disruptions,
    /// An attachment refuses plain writes, and changes the token.
    pub attachments: Disruptions,
    pub forced_detaches: Disruptions,
    /// While this is active, the volume's clients disconnect so that a restore can succeed.
    pub idle_requests: Disruptions,
    /// Each unanswered NBD request holds a clone, so the strong count exceeds their number by one.
    pub pending_requests: Arc<()>,
}

pub struct SnapshotModel {
    pub name: String,
    pub key: SnapshotKey,
    /// The tasks that use `name`.
    pub name_users: Disruptions,
    /// Starts with the first request to delete the snapshot, and never ends.
    pub deletion: Disruptions,
}

impl SnapshotModel {
    /// After the deletion of a restore's backup, a restore in the same second gives its backup the
    /// same name. A request that still carried the name would then act on an unknown snapshot.
    pub fn may_delete(&self) -> bool {
        let is_name_reusable = self.name.starts_with("before-restore");
        !(self.deletion.is_active() || is_name_reusable && self.name_users.is_active())
    }
}

impl VolumeModel {
    pub fn new(name: String, id: String, key: VolumeKey, size_bytes: u64) -> Self {
        Self {
            name,
            id,
            key,
            max_size_bytes: size_bytes.into(),
            snapshots: Mutex::default(),
            deletion: Disruptions::default(),
            name_users: Disruptions::default(),
            restores: Disruptions::default(),
            attachments: Disruptions::default(),
            forced_detaches: Disruptions::default(),
            idle_requests: Disruptions::default(),
            pending_requests: Arc::default(),
        }
    }

    pub fn add_snapshot(&self, name: String, key: SnapshotKey) {
        let snapshot = SnapshotModel {
            name,
            key,
            name_users: Disruptions::default(),
            deletion: Disruptions::default(),
        };
        self.snapshots.lock().push(Arc::new(snapshot));
    }

    pub fn is_deleting_snapshot(&self, snapshot: &SnapshotModel) -> bool {
        self.deletion.is_active() || snapshot.deletion.is_active()
    }
}
