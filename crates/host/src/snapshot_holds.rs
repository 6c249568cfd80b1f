//! The snapshot holds of this host's gateways, as one file for each, which its gateway keeps locked.
//!
//! A failure to write a file only means that an operator must release that hold after a crash.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_attach::HoldRegistry;
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_format::{AttachmentId, VolumeId};

use crate::identity::HostIdentity;
use crate::json_file::read_json_file;

#[derive(Serialize, Deserialize)]
struct HoldFile {
    hold: SnapshotHold,
    /// A clone of the host's disk has the files of the original's running gateways.
    host: HostIdentity,
}

#[derive(Debug)]
pub(crate) struct HoldDirectory {
    path: PathBuf,
    host: HostIdentity,
    locked_files: Mutex<BTreeMap<AttachmentId, File>>,
}

impl HoldDirectory {
    /// Each value registers the holds of one gateway.
    pub fn new(path: PathBuf, host: HostIdentity) -> Self {
        Self { path, host, locked_files: Mutex::default() }
    }

    fn get_file_path(&self, hold: SnapshotHold) -> PathBuf {
        self.path.join(format!("{}.json", hold.id))
    }

    fn create_locked_file(&self, hold: SnapshotHold) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
        let mut file = File::create_new(self.get_file_path(hold))?;
        // Other processes ignore an empty file, so they never see this one as dead.
        file.lock()?;
        self.locked_files.lock().insert(hold.id, file.try_clone()?);
        file.write_all(&serde_json::to_vec(&HoldFile { hold, host: self.host.clone() })?)?;
        file.sync_all()?;
        File::open(&self.path)?.sync_all()
    }
}

impl HoldRegistry for HoldDirectory {
    fn add_hold(&self, hold: SnapshotHold) {
        if let Err(error) = self.create_locked_file(hold) {
            let path = self.path.display();
            tracing::warn!(%error, "cannot write to {path}, so a crash would leave the snapshot held");
        }
    }

    fn list_dead_holds(&self, volume: VolumeId) -> Vec<SnapshotHold> {
        let find_dead_hold = |entry: fs::DirEntry| {
            let HoldFile { hold, host } = read_json_file(&entry.path())?;
            let is_dead = hold.volume == volume
                && (!self.host.is_other_boot(&host) || self.host.is_later_boot_of(&host))
                && File::open(entry.path()).ok()?.try_lock_shared().is_ok();
            is_dead.then_some(hold)
        };
        fs::read_dir(&self.path)
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(find_dead_hold)
            .collect()
    }

    fn remove_hold(&self, hold: SnapshotHold) {
        // Another gateway may have removed it. A remaining file only causes another release.
        fs::remove_file(self.get_file_path(hold)).ok();
        self.locked_files.lock().remove(&hold.id);
    }
}
