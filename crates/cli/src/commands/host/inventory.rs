//! Joins the gateways' status directories, the kernel's devices and the host's records.

use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use anyhow::{Context, Result};
use serde::Serialize;
use snapdisk_attach::kernel::{ConnectedDevice, DevicePath, Driver, list_connected_devices};
use snapdisk_format::AttachmentId;
use snapdisk_protocol::gateway::Export;

use crate::attachment_state::{StateDirectory, StateOptions};
use crate::host::{GatewayStatus, RecordDirectory, lock_if_unused};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryState {
    Running,
    /// The gateway has left a device or a status.
    Dead,
    /// Only the host's record remains.
    #[default]
    Lost,
}

impl EntryState {
    fn from_liveness(is_running: bool) -> Self {
        if is_running { Self::Running } else { Self::Dead }
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Entry {
    pub target: String,
    pub state: EntryState,
    device: Option<String>,
    socket: Option<String>,
    pub status: Option<GatewayStatus>,
    #[serde(skip)]
    directory: Option<PathBuf>,
    #[serde(skip)]
    connected_device: Option<ConnectedDevice>,
    #[serde(skip)]
    attachment: Option<AttachmentId>,
}

impl Entry {
    pub fn get_location(&self) -> Option<&str> {
        self.device.as_deref().or(self.socket.as_deref())
    }

    pub fn is_named_by(&self, subject: &str) -> bool {
        let is_location = |path: PathBuf| self.get_location().map(Path::new) == Some(&path);
        self.target == subject || std::path::absolute(subject).is_ok_and(is_location)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.target)?;
        self.get_location().map_or(Ok(()), |location| write!(formatter, " on {location}"))
    }
}

#[derive(clap::Args)]
pub struct Inventory {
    #[command(flatten)]
    state: StateOptions,
    #[command(flatten)]
    records: RecordDirectory,
}

impl Inventory {
    pub fn list_entries(&self) -> Result<Vec<Entry>> {
        let mut devices = list_connected_devices();
        let mut entries = Vec::new();
        let path = self.records.get_status_path();
        let directories = match fs::read_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result.with_context(|| format!("cannot read {}", path.display()))?),
        };
        for directory in directories.into_iter().flatten() {
            entries.extend(describe_directory(directory?.path(), &mut devices));
        }
        entries.extend(devices.into_iter().map(|device| Entry {
            target: device.target.clone(),
            state: EntryState::from_liveness(has_attach_process(&device)),
            device: Some(device.path.to_string()),
            connected_device: Some(device),
            ..Entry::default()
        }));
        for record in self.records.list_records() {
            let attachment = Some(record.attachment);
            // A gateway that has just started has no status yet.
            let is_listed = |entry: &Entry| {
                entry.attachment.or(attachment) == attachment && entry.target == record.target
            };
            if !entries.iter().any(is_listed) {
                entries.push(Entry { target: record.target, attachment, ..Entry::default() });
            }
        }
        entries.sort_by_cached_key(Entry::to_string);
        Ok(entries)
    }

    /// Locks the state from which `entry` could resume.
    fn lock_states(&self, entry: &Entry) -> Result<Vec<StateDirectory>> {
        let is_own = |path: &PathBuf| {
            StateDirectory::read_record(path).is_ok_and(|record| {
                record.target == entry.target
                    && record.socket.as_deref() == entry.socket.as_deref().map(Path::new)
                    && record.device.map(|device| device.get_path().to_string()) == entry.device
            })
        };
        let paths = self.state.list_directories()?.into_iter().filter(is_own);
        paths
            .map(|path| StateDirectory::try_lock(&path)?.context("its gateway is running"))
            .collect()
    }

    /// Removes the unused state directories that belong to no entry, since they lack a valid record.
    pub fn remove_damaged_states(&self) -> Result<()> {
        let mut paths = self.state.list_directories()?;
        paths.retain(|path| StateDirectory::read_record(path).is_err());
        let mut states = paths.iter().filter_map(|path| StateDirectory::try_lock(path).ok()?);
        states.try_for_each(StateDirectory::remove)
    }

    pub async fn free_entry(&self, entry: &Entry, is_forced: bool) -> Result<()> {
        let lock_directory = |path| lock_if_unused(path).context("its gateway is running again");
        let _lock = entry.directory.as_deref().map(lock_directory).transpose()?;
        let states = self.lock_states(entry)?;
        if let Some(device) = &entry.connected_device {
            Driver::open()?.free_device(device, is_forced).await?;
        }
        if let Some(socket) = &entry.socket {
            remove_stale_socket(socket.as_ref())?;
        }
        states.into_iter().try_for_each(StateDirectory::remove)?;
        entry.directory.as_ref().map(fs::remove_dir_all).transpose()?;
        // The record of a dead gateway stays: it lets this host replace the attachment.
        let attachment = entry.attachment.filter(|_| entry.state == EntryState::Lost);
        attachment.map(|attachment| self.records.remove_record(attachment)).transpose()?;
        Ok(())
    }
}

/// Takes the gateway's device out of `devices`.
fn describe_directory(directory: PathBuf, devices: &mut Vec<ConnectedDevice>) -> Option<Entry> {
    let status = GatewayStatus::read_from(&directory)?;
    let is_device = status.path.parse::<DevicePath>().is_ok();
    let is_own =
        |it: &ConnectedDevice| it.path.to_string() == status.path && it.target == status.target;
    Some(Entry {
        target: status.target.clone(),
        state: EntryState::from_liveness(lock_if_unused(&directory).is_none()),
        device: is_device.then(|| status.path.clone()),
        socket: (!is_device).then(|| status.path.clone()),
        directory: Some(directory),
        connected_device: devices.iter().position(is_own).map(|index| devices.swap_remove(index)),
        attachment: match status.export {
            Export::Volume { attachment, .. } => Some(attachment),
            Export::Snapshot { .. } => None,
        },
        status: Some(status),
    })
}

fn remove_stale_socket(path: &Path) -> io::Result<()> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && UnixStream::connect(path).is_err_and(is_refused) {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// For the device of a gateway with another `--record-dir`, or of release 0.1.0. The driver does
/// not report whether its socket is open. In doubt, the gateway counts as running.
fn has_attach_process(device: &ConnectedDevice) -> bool {
    let Ok(processes) = procfs::process::all_processes() else { return true };
    processes.flatten().filter_map(|process| process.cmdline().ok()).any(|arguments| {
        ["attach", &device.target].iter().all(|word| arguments.iter().any(|it| it == word))
    })
}
