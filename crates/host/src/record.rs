//! The attachments that this host has started and not ended. Unlike the state of a gateway, these
//! records outlive a reboot, and prove to the volume's owner which attachment was this host's.

use std::fs;
use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_format::{AttachmentId, VolumeId};
use snapdisk_protocol::gateway::Export;

use super::identity::HostIdentity;
use super::json_file::{read_json_file, write_durably};
use super::status::StatusPublisher;
use crate::attachment_history::HistoryDirectory;
use crate::cluster_access::ClusterAccess;

#[derive(Clone, Serialize, Deserialize)]
pub struct AttachmentRecord {
    pub target: String,
    pub volume: VolumeId,
    pub attachment: AttachmentId,
    pub host: HostIdentity,
    /// The gateway's name in refusals. It is empty in a record of the previous release.
    #[serde(default)]
    pub holder: String,
}

#[derive(Clone)]
pub struct RecordDirectory {
    /// `None` selects the default of the current user.
    pub record_dir: Option<PathBuf>,
}

impl RecordDirectory {
    pub fn get_path(&self) -> PathBuf {
        let user_directory = dirs::state_dir().filter(|_| !rustix::process::geteuid().is_root());
        let default = user_directory.unwrap_or_else(|| "/var/lib".into()).join("snapdisk-attach");
        self.record_dir.clone().unwrap_or(default)
    }

    pub(crate) fn get_history(&self) -> HistoryDirectory {
        HistoryDirectory(self.get_path().join("history"))
    }

    /// By default the status, which changes every second, is in memory.
    pub fn get_status_path(&self) -> PathBuf {
        let is_root = rustix::process::geteuid().is_root();
        let runtime_directory = if is_root { Some("/run".into()) } else { dirs::runtime_dir() };
        match runtime_directory.filter(|_| self.record_dir.is_none()) {
            Some(directory) => directory.join("snapdisk-status"),
            None => self.get_path().join("status"),
        }
    }

    /// Shows the gateway of the device or socket `path` to `snapdisk host`, while the result lives.
    pub fn publish_status(
        &self,
        gateway: &NbdGateway,
        path: String,
        backend_identifier: Option<String>,
        options: &ClusterAccess,
    ) -> Option<StatusPublisher> {
        let (directory, network) = (self.get_status_path(), options.get_tls_network().cloned());
        StatusPublisher::start(&directory, gateway, path, backend_identifier, network)
            .inspect_err(|error| tracing::warn!(%error, "cannot write to {}", directory.display()))
            .ok()
    }

    fn get_record_path(&self, attachment: AttachmentId) -> PathBuf {
        self.get_path().join(format!("{attachment}.json"))
    }

    /// Skips what it cannot read: such an attachment needs `--force`, like that of another host.
    pub fn list_records(&self) -> Vec<AttachmentRecord> {
        let entries = fs::read_dir(self.get_path()).into_iter().flatten().flatten();
        let paths = entries.map(|entry| entry.path());
        let paths = paths.filter(|path| path.extension().is_some_and(|it| it == "json"));
        paths.filter_map(|path| read_json_file(&path)).collect()
    }

    /// Returns the recorded attachments of `target` that `host` may replace: those of its earlier
    /// boots or, with `is_forced`, all.
    pub fn find_dead_attachments(
        &self,
        target: &str,
        host: &HostIdentity,
        is_forced: bool,
    ) -> Vec<AttachmentId> {
        let mut records = self.list_records();
        records.retain(|it| it.target == target && (is_forced || host.is_later_boot_of(&it.host)));
        records.iter().map(|record| record.attachment).collect()
    }

    /// Reports whether `error` refuses an attach of `target` because of an attachment that another boot
    /// has recorded here. Unless this host is a clone, that attachment will expire.
    pub fn is_refusal_for_other_boot(
        &self,
        target: &str,
        host: &HostIdentity,
        error: &GatewayError,
    ) -> bool {
        let GatewayError::Rejected(message) = error else { return false };
        // The protocol has the holder only in the refusal's message.
        self.list_records().iter().any(|record| {
            record.target == target
                && host.is_other_boot(&record.host)
                && message.contains(&format!("is attached by {}", record.holder))
        })
    }

    /// Replaces the earlier records of the same volume. A failure costs only a later `--force`.
    pub fn save_record(&self, gateway: &NbdGateway, host: &HostIdentity) {
        let Export::Volume { volume, attachment } = gateway.get_export() else { return };
        let path = self.get_record_path(attachment);
        // A resume can add or change the host identifier, and otherwise writes nothing.
        let saved = read_json_file::<AttachmentRecord>(&path);
        if saved.is_some_and(|saved| !host.has_host_id() || saved.host == *host) {
            return;
        }
        let GatewayConfig { target, holder, .. } = gateway.get_config().clone();
        let record = AttachmentRecord { target, volume, attachment, host: host.clone(), holder };
        if let Err(error) = write_durably(&self.get_path(), &path, &record) {
            let path = path.display();
            tracing::warn!(%error, "cannot write {path}, so attaching after a reboot needs --force");
        }
        // The source of an incoming gateway may be on this host, and may keep its attachment.
        let source = gateway.get_resume_state().handover_source.map(|source| source.attachment);
        for earlier in self.list_records().into_iter().filter(|it| Some(it.attachment) != source) {
            if earlier.volume == record.volume && earlier.attachment != record.attachment {
                self.forget_attachment(earlier.attachment);
            }
        }
    }

    pub fn remove_record(&self, attachment: AttachmentId) -> io::Result<()> {
        match fs::remove_file(self.get_record_path(attachment)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Call it after a clean detach or a handover.
    pub fn record_detach(&self, export: Export) {
        if let Export::Volume { attachment, .. } = export {
            self.forget_attachment(attachment);
        }
    }

    /// For an attachment that has ended, whose record is harmless.
    fn forget_attachment(&self, attachment: AttachmentId) {
        if let Err(error) = self.remove_record(attachment) {
            tracing::warn!(%error, %attachment, "cannot remove the record of an attachment");
        }
    }
}
