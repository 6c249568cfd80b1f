//! Copies of the bucket, and its rollback to one.

use snapdisk_emulator::MemoryStore;
use snapdisk_store::{PutCondition, StoreBackend};

use super::{MonitoredStore, StoreState};

/// The bucket at one instant, with what the monitor knew of it.
pub struct Backup {
    pub objects: MemoryStore,
    state: StoreState,
}

impl MonitoredStore {
    pub async fn create_backup(&self) -> Backup {
        let _roots_guard = self.segments_by_root.lock().await;
        let objects = MemoryStore::new();
        copy_objects(&self.memory, &objects).await;
        Backup { objects, state: self.state.lock().clone() }
    }

    /// Gives every object the current modification time, as a copy or a re-encryption does.
    pub fn rewrite_objects(&self) {
        let now = self.get_unix_seconds();
        self.state.lock().modification_times.values_mut().for_each(|time| *time = now);
    }

    pub(super) fn get_unix_seconds(&self) -> i64 {
        self.simulation.get_runtime().get_unix_time().as_secs() as i64
    }

    /// Also restores the modification times, like an image of the store's disk.
    /// No server may be running, and no request may be outstanding.
    pub async fn restore_backup(&self, backup: Backup) {
        self.segments_by_root.lock().await.clear();
        let keys = Vec::from_iter(self.memory.list_objects("").into_iter().map(|it| it.key));
        self.memory.delete(&keys).await.expect("a memory store has no faults");
        copy_objects(&backup.objects, &self.memory).await;
        *self.state.lock() = backup.state;
    }
}

/// Is atomic, because each request completes on its first poll.
async fn copy_objects(source: &MemoryStore, destination: &MemoryStore) {
    for listed in source.list_objects("") {
        let object = source.get(&listed.key, None).await.expect("a listed object exists");
        let result = destination.put(&listed.key, object.bytes, PutCondition::IfAbsent).await;
        result.expect("the destination is empty");
    }
}
