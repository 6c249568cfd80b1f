//! Joins the gateways' status and state directories, the kernel's devices and the host's records.

use std::cell::LazyCell;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use serde::Serialize;
use snapdisk_api::split_snapshot_name;
use snapdisk_attach::kernel::{ConnectedDevice, DevicePath, Driver, list_connected_devices};
use snapdisk_format::AttachmentId;
use snapdisk_protocol::gateway::Export;

use crate::error::{HostError, IoContext, Result};
use crate::namespace::is_in_host_pid_namespace;
use crate::record::RecordDirectory;
use crate::reload::find_process_id;
use crate::socket_file::remove_stale_socket;
use crate::state::{StateDirectory, StateRecord, StateRoot, ignore_removal};
use crate::status::{GatewayStatus, is_status_in_use, lock_if_unused};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryState {
    Running,
    /// The gateway has left a device, a status or retained writes.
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
    state_paths: Vec<PathBuf>,
    #[serde(skip)]
    connected_device: Option<ConnectedDevice>,
    /// The configuration of the device that a state names.
    #[serde(skip)]
    backend_identifier: Option<String>,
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

    /// Reports whether this entry could resume from the state that `state_entry` describes.
    fn has_state(&self, state_entry: &Self) -> bool {
        match (self.attachment, state_entry.attachment) {
            (Some(own), Some(saved)) => own == saved,
            _ => {
                self.target == state_entry.target
                    && self.get_location() == state_entry.get_location()
            }
        }
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.target)?;
        self.get_location().map_or(Ok(()), |location| write!(formatter, " on {location}"))
    }
}

#[derive(Clone)]
pub struct Inventory {
    pub state: StateRoot,
    pub records: RecordDirectory,
}

impl Inventory {
    pub fn list_entries(&self) -> Result<Vec<Entry>> {
        let mut devices = list_connected_devices()?;
        let mut entries = Vec::new();
        let path = self.records.get_status_path();
        let describe = || format!("cannot read {}", path.display());
        let directories = match fs::read_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result.with_context(describe)?),
        };
        for directory in directories.into_iter().flatten() {
            entries.extend(describe_directory(
                directory.with_context(describe)?.path(),
                &mut devices,
            )?);
        }
        let mut state_entries = Vec::new();
        for path in self.state.list_directories()? {
            state_entries.extend(describe_state(path)?);
        }
        let has_state = |device: &ConnectedDevice| {
            let identifier = Some(&device.backend_identifier);
            state_entries.iter().any(|it| it.backend_identifier.as_ref() == identifier)
        };
        let has_other_agent = LazyCell::new(|| self.has_agent_with_other_state());
        // The status of a gateway is unlocked until its resume has ended.
        for entry in entries.iter_mut().filter(|entry| entry.state == EntryState::Dead) {
            if let Some(device) = entry.connected_device.as_ref().filter(|it| !has_state(it))
                && is_in_host_pid_namespace()
                && (*has_other_agent || self.has_gateway_with_other_state(&device.target))
            {
                entry.state = EntryState::Running;
            }
        }
        let is_running = |device: &ConnectedDevice| {
            has_attach_process(device) || (!has_state(device) && *has_other_agent)
        };
        entries.extend(devices.into_iter().map(|device| Entry {
            target: device.target.clone(),
            state: EntryState::from_liveness(is_running(&device)),
            device: Some(device.path.to_string()),
            connected_device: Some(device),
            ..Entry::default()
        }));
        // A gateway that has failed, or that is resuming or reloading, has a state but no live status.
        for state_entry in state_entries {
            match entries.iter_mut().find(|entry| entry.has_state(&state_entry)) {
                Some(entry) => {
                    if state_entry.state == EntryState::Running {
                        entry.state = EntryState::Running;
                    }
                    entry.state_paths.extend(state_entry.state_paths);
                }
                None => entries.push(state_entry),
            }
        }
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

    /// The command line of such an agent does not name its volumes, so it may serve any device.
    fn has_agent_with_other_state(&self) -> bool {
        may_have_process(["host", "serve"], &list_process_ids(self.state.list_agent_directories()))
    }

    fn has_gateway_with_other_state(&self, target: &str) -> bool {
        may_have_process(["attach", target], &list_process_ids(self.state.list_candidates(target)))
    }

    /// Frees and returns the entries that `subject` names, or all, except those of running gateways.
    /// With `is_forced`, it also disconnects mounted devices.
    pub async fn free_entries(&self, subject: Option<&str>, is_forced: bool) -> Result<Vec<Entry>> {
        let mut entries = self.list_entries()?;
        if let Some(subject) = subject {
            entries.retain(|entry| entry.is_named_by(subject));
            let first =
                entries.first().ok_or_else(|| HostError::UnknownAttachment(subject.to_owned()))?;
            if entries.iter().all(|entry| entry.state == EntryState::Running) {
                return Err(HostError::GatewayRunning(first.to_string()));
            }
        } else {
            self.remove_damaged_states()?;
        }
        entries.retain(|entry| entry.state != EntryState::Running);
        // One mounted device must not keep the others from being freed.
        let mut failures = Vec::new();
        for entry in &entries {
            if let Err(error) = self.free_entry(entry, is_forced).await {
                failures.push((entry.to_string(), error));
            }
        }
        HostError::check_batch("free", failures).map(|()| entries)
    }

    /// Frees what the dead gateway of `target` has left, also a mounted device. `location` is its
    /// device or socket, which distinguishes the gateways of a snapshot. It spares the retained writes
    /// of a failed device of another program than `agent`.
    pub(crate) async fn free_attachment(
        &self,
        target: &str,
        location: Option<&Path>,
        agent: Option<&str>,
    ) -> Result<()> {
        let is_volume = split_snapshot_name(target).1.is_none();
        let entries = self.list_entries()?;
        let mut foreign_states = self.state.list_records(target)?;
        foreign_states.retain(|(_, saved)| saved.is_foreign_failure(agent));
        for mut entry in entries {
            entry.state_paths.retain(|path| foreign_states.iter().all(|(it, _)| it != path));
            let entry_location = entry.get_location().map(Path::new);
            let is_match = entry_location.map_or(is_volume, |it| Some(it) == location);
            if entry.target == target && entry.state == EntryState::Dead && is_match {
                self.free_entry(&entry, true).await?;
            }
        }
        Ok(())
    }

    /// Removes the unused state directories that belong to no entry, since they lack a valid record.
    fn remove_damaged_states(&self) -> Result<()> {
        let mut paths = self.state.list_directories()?;
        paths.retain(|path| matches!(StateDirectory::find_record(path), Ok(None)));
        let mut states = paths.iter().filter_map(|path| StateDirectory::try_lock(path).ok()?);
        states.try_for_each(StateDirectory::remove)
    }

    async fn free_entry(&self, entry: &Entry, is_forced: bool) -> Result<()> {
        let lock_directory = |path| lock_if_unused(path)?.ok_or(HostError::GatewayRestarted);
        let _lock = entry.directory.as_deref().map(lock_directory).transpose()?;
        let lock_state =
            |path: &PathBuf| StateDirectory::try_lock(path)?.ok_or(HostError::GatewayRestarted);
        let states = entry.state_paths.iter().map(lock_state).collect::<Result<Vec<_>>>()?;
        if let Some(device) = &entry.connected_device {
            Driver::open()?.free_device(device, is_forced).await?;
        }
        if let Some(socket) = &entry.socket {
            remove_stale_socket(socket.as_ref())
                .with_context(|| format!("cannot remove {socket}"))?;
        }
        states.into_iter().try_for_each(StateDirectory::remove)?;
        if let Some(path) = &entry.directory {
            fs::remove_dir_all(path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
        // The record of a dead gateway stays: it lets this host replace the attachment.
        if let Some(attachment) = entry.attachment.filter(|_| entry.state == EntryState::Lost) {
            self.records
                .remove_record(attachment)
                .with_context(|| format!("cannot remove the record of attachment {attachment}"))?;
        }
        Ok(())
    }
}

/// Takes the gateway's device out of `devices`.
fn describe_directory(
    directory: PathBuf,
    devices: &mut Vec<ConnectedDevice>,
) -> Result<Option<Entry>> {
    let Some(status) = GatewayStatus::read_from(&directory) else { return Ok(None) };
    let is_device = status.path.parse::<DevicePath>().is_ok();
    let device_index = devices.iter().position(|device| status.has_device(device));
    Ok(Some(Entry {
        target: status.target.clone(),
        state: EntryState::from_liveness(is_status_in_use(&directory)?),
        device: is_device.then(|| status.path.clone()),
        socket: (!is_device).then(|| status.path.clone()),
        directory: Some(directory),
        connected_device: device_index.map(|index| devices.swap_remove(index)),
        attachment: get_attachment(status.export),
        status: Some(status),
        ..Entry::default()
    }))
}

fn describe_state(path: PathBuf) -> Result<Option<Entry>> {
    let Some(record) = StateDirectory::find_record(&path)? else { return Ok(None) };
    let Some(is_in_use) = ignore_removal(&path, StateDirectory::is_in_use(&path))? else {
        return Ok(None);
    };
    let StateRecord { target, socket, device, gateway, .. } = record;
    Ok(Some(Entry {
        target,
        state: EntryState::from_liveness(is_in_use),
        device: device.as_ref().map(|device| device.get_path().to_string()),
        backend_identifier: device.map(|device| device.backend_identifier),
        socket: socket.map(|socket| socket.display().to_string()),
        attachment: gateway.and_then(|gateway| get_attachment(gateway.export)),
        state_paths: vec![path],
        ..Entry::default()
    }))
}

fn get_attachment(export: Export) -> Option<AttachmentId> {
    match export {
        Export::Volume { attachment, .. } => Some(attachment),
        Export::Snapshot { .. } => None,
    }
}

/// For the device of a gateway with another `--record-dir`. The driver does
/// not report whether its socket is open. In doubt, the gateway counts as running.
fn has_attach_process(device: &ConnectedDevice) -> bool {
    may_have_process(["attach", &device.target], &[])
}

fn list_process_ids(state_paths: Result<Vec<PathBuf>>) -> Vec<i32> {
    state_paths.iter().flatten().filter_map(|path| find_process_id(path)).collect()
}

/// Returns false only if no process outside `excluded_pids` has all of `words` as arguments.
fn may_have_process(words: [&str; 2], excluded_pids: &[i32]) -> bool {
    // `/sys/block` has the devices of the whole host, but a container's `/proc` only its own processes.
    if !is_in_host_pid_namespace() {
        return true;
    }
    let Ok(processes) = procfs::process::all_processes() else { return true };
    let processes = processes.flatten().filter(|process| !excluded_pids.contains(&process.pid));
    let mut command_lines = processes.filter_map(|process| process.cmdline().ok());
    command_lines.any(|arguments| words.iter().all(|word| arguments.iter().any(|it| it == word)))
}
