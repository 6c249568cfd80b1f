//! The last attachment of each volume that this host has served on a socket.
//!
//! A restored memory image can contain a client that reconnects under an earlier export name, after
//! another copy of the host has written to the volume. The owner detects that from this history. Unlike
//! an attachment's record, an entry outlives the detach and `snapdisk host free`.

use std::fs;
use std::io;
use std::path::PathBuf;

use snapdisk_attach::{AttachmentHistory, NbdGateway};
use snapdisk_format::{AttachmentId, VolumeId};
use snapdisk_protocol::gateway::{Export, LastAttachment};

use crate::json_file::{read_json_file, write_durably};

/// Beyond this count, the least recently written entries of detached volumes are removed.
const MAX_ENTRY_COUNT: usize = 1024;
/// Stands for an entry that is damaged or may have been removed. It causes a new export name.
const UNKNOWN_ATTACHMENT: LastAttachment =
    LastAttachment { id: AttachmentId(0), is_detached: false };

#[derive(Debug)]
pub struct HistoryDirectory(pub PathBuf);

impl AttachmentHistory for HistoryDirectory {
    fn find_last_attachment(&self, volume: VolumeId) -> Option<LastAttachment> {
        let path = self.get_entry_path(volume);
        // Entries are removed only from a full directory, which stays full.
        let is_full = || fs::read_dir(&self.0).is_ok_and(|it| it.count() >= MAX_ENTRY_COUNT);
        read_json_file(&path).or_else(|| (path.exists() || is_full()).then_some(UNKNOWN_ATTACHMENT))
    }

    fn record_resumed_detach(&self, volume: VolumeId, id: AttachmentId) {
        if self.find_last_attachment(volume).is_some_and(|last| last.id == id) {
            self.record_entry(volume, LastAttachment { id, is_detached: true });
        }
    }
}

impl HistoryDirectory {
    /// Call it before a client can connect to `gateway`, and again after its detach.
    pub fn record_attachment(&self, gateway: &NbdGateway) {
        let Export::Volume { volume, attachment: id } = gateway.get_export() else { return };
        self.record_entry(
            volume,
            LastAttachment { id, is_detached: gateway.is_detach_confirmed() },
        );
    }

    fn record_entry(&self, volume: VolumeId, entry: LastAttachment) {
        if let Err(error) = self.save_entry(volume, entry) {
            tracing::warn!(%error, %volume, "cannot record the attachment in {}", self.0.display());
        }
    }

    fn save_entry(&self, volume: VolumeId, entry: LastAttachment) -> io::Result<()> {
        if self.find_last_attachment(volume) == Some(entry) {
            return Ok(());
        }
        write_durably(&self.0, &self.get_entry_path(volume), &entry)?;
        self.remove_excess_entries()
    }

    fn remove_excess_entries(&self) -> io::Result<()> {
        let mut paths: Vec<_> = fs::read_dir(&self.0)?.flatten().map(|it| it.path()).collect();
        let excess_count = paths.len().saturating_sub(MAX_ENTRY_COUNT);
        if excess_count > 0 {
            paths.sort_by_cached_key(|path| fs::metadata(path).and_then(|it| it.modified()).ok());
        }
        let is_detached = |path: &&PathBuf| {
            read_json_file::<LastAttachment>(path).is_some_and(|it| it.is_detached)
        };
        // Another gateway may remove the same entries.
        paths
            .iter()
            .filter(is_detached)
            .take(excess_count)
            .for_each(|it| drop(fs::remove_file(it)));
        Ok(())
    }

    fn get_entry_path(&self, volume: VolumeId) -> PathBuf {
        self.0.join(format!("{volume}.json"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_of_detached_volumes_are_removed() {
        let directory = tempfile::tempdir().unwrap();
        let history = HistoryDirectory(directory.path().to_owned());
        let create_entry = |is_detached| LastAttachment { id: AttachmentId(1), is_detached };
        for index in 0..MAX_ENTRY_COUNT as u64 + 5 {
            let content = serde_json::to_vec(&create_entry(index > 0)).unwrap();
            fs::write(history.get_entry_path(VolumeId(index)), content).unwrap();
        }
        history.save_entry(VolumeId(u64::MAX), create_entry(false)).unwrap();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), MAX_ENTRY_COUNT);
        assert_eq!(history.find_last_attachment(VolumeId(0)), Some(create_entry(false)));
        let find_entry = |index| history.find_last_attachment(VolumeId(index));
        let entries: Vec<_> = (1..MAX_ENTRY_COUNT as u64 + 5).map(find_entry).collect();
        assert_eq!(entries.iter().filter(|it| **it == Some(UNKNOWN_ATTACHMENT)).count(), 6);
    }

    #[test]
    fn damaged_entry_differs_from_a_missing_one() {
        let directory = tempfile::tempdir().unwrap();
        let history = HistoryDirectory(directory.path().to_owned());
        assert_eq!(history.find_last_attachment(VolumeId(1)), None);
        fs::write(history.get_entry_path(VolumeId(1)), "{").unwrap();
        assert_eq!(history.find_last_attachment(VolumeId(1)), Some(UNKNOWN_ATTACHMENT));
    }
}
