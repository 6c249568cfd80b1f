//! The volumes that an incarnation owns.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_log::lease::Fenced;

use super::{Volume, VolumeError};

/// A volume is removed only when its release is confirmed, or when its log is fenced.
#[derive(Default)]
pub(crate) struct VolumeRegistry(Mutex<BTreeMap<VolumeId, Volume>>);

impl VolumeRegistry {
    pub fn get_volume(&self, id: VolumeId) -> Option<Volume> {
        self.0.lock().get(&id).cloned()
    }

    pub fn list_volumes(&self) -> Vec<Volume> {
        self.0.lock().values().cloned().collect()
    }

    pub fn count_volumes(&self) -> u64 {
        self.0.lock().len() as u64
    }

    pub fn refresh_dirty_levels(&self) {
        let volumes = self.list_volumes();
        for volume in &volumes {
            volume.refresh_dirty_level(volumes.len() as u64);
        }
    }

    /// Removes and ends the volumes of `log`, which must be fenced.
    pub fn end_fenced_volumes(&self, log: LogId) {
        let is_fenced = |_: &VolumeId, volume: &mut Volume| volume.0.log.get_id() == log;
        let volumes: Vec<_> = self.0.lock().extract_if(.., is_fenced).collect();
        for (_, volume) in volumes {
            volume.end_epoch(VolumeError::Fenced);
        }
    }

    pub(super) fn insert_volume(&self, volume: &Volume) -> Result<(), Fenced> {
        let mut volumes = self.0.lock();
        // Checked under the lock, since `end_fenced_volumes` may have run already.
        if volume.get_lease().is_fenced() {
            return Err(Fenced);
        }
        volumes.insert(volume.get_id(), volume.clone());
        Ok(())
    }

    pub(super) fn remove_volume(&self, id: VolumeId) {
        self.0.lock().remove(&id);
    }
}
