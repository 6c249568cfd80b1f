//! Finds and locks the state that a dead or reloaded process of the same command has left.

use std::path::{Path, PathBuf};
use std::time::Duration;

use snapdisk_format::AttachmentId;

use super::options::AttachOptions;
use super::socket_mount::identify_private_mount;
use crate::error::{HostError, IoContext, Result};
use crate::identity::read_boot_id;
use crate::reload::is_gateway_alive;
use crate::socket_file::resolve_socket_path;
use crate::state::{StateDirectory, StateRecord, ignore_removal};
use crate::supervisor::Inheritance;

/// Other commands hold a lock for a moment, and a killed process holds its own until it has exited.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

pub fn is_same_endpoint(options: &AttachOptions, saved: &StateRecord) -> bool {
    let device = saved.device.as_ref().map(|device| device.get_path());
    // The device of another program may be the source of the migration.
    let may_be_source = options.is_incoming
        && options.socket.is_none()
        && options.device.is_none()
        && saved.agent != options.agent;
    !may_be_source
        && saved.socket.as_deref().map(resolve_socket_path)
            == options.socket.as_deref().map(resolve_socket_path)
        && saved.socket_mount == options.socket.as_deref().map(identify_private_mount)
        && options.device.zip(device).is_none_or(|(requested, saved)| requested == saved)
}

/// A new command may continue the attachment of another program's failed device, but a restart may not.
fn is_resumed_by_restart(options: &AttachOptions, saved: &StateRecord) -> bool {
    is_same_endpoint(options, saved) && !saved.is_foreign_failure(options.agent.as_deref())
}

pub async fn lock_inherited_state(
    options: &AttachOptions,
    inheritance: &Inheritance,
) -> Result<Option<(StateDirectory, StateRecord)>> {
    let paths = options.state.list_directories()?;
    let Some(path) = paths.iter().find(|path| path.ends_with(&inheritance.directory_name)) else {
        return Ok(None);
    };
    let lock = async {
        loop {
            if let Some(directory) = StateDirectory::try_lock_after_reload(path)? {
                let record = StateDirectory::read_record(path)
                    .with_context(|| format!("cannot read the record in {}", path.display()))?;
                return Ok(Some((directory, record)));
            }
            tokio::time::sleep(LOCK_RETRY_DELAY).await;
        }
    };
    let result = tokio::time::timeout(LOCK_TIMEOUT, lock).await;
    result.map_err(|_| HostError::StateLocked(path.clone()))?
}

/// Returns the state that has `options.device` connected first, and then the others of the same endpoint.
/// Those of other endpoints matter only to `--force`. A source precedes an incoming gateway, whose state
/// a command without `--incoming` may have to discard. `may_attach` is false in an agent's restart.
pub async fn find_dead_attachment(
    options: &AttachOptions,
    expected: &StateRecord,
    may_attach: bool,
    skipped_paths: &[PathBuf],
) -> Result<Option<(StateDirectory, StateRecord)>> {
    let ends_attachment = options.is_forced && options.target.snapshot.is_none();
    let is_match = if may_attach { is_same_endpoint } else { is_resumed_by_restart };
    let mut candidates = Vec::new();
    for (path, saved) in options.state.list_records(&expected.target)? {
        let is_other_endpoint = !is_match(options, &saved);
        if (ends_attachment || !is_other_endpoint) && !skipped_paths.contains(&path) {
            let has_requested_device = options.device.is_some()
                && !is_other_endpoint
                && saved.find_configured_device()?.is_some();
            let is_incoming = saved.gateway.is_some_and(|state| state.handover_source.is_some());
            candidates.push(((is_other_endpoint, !has_requested_device, is_incoming), path));
        }
    }
    candidates.sort_by_key(|(order, _)| *order);
    if options.device.is_none() && !options.is_ephemeral {
        check_unique_device(options, candidates.iter().map(|(_, path)| path.as_path()))?;
    }
    for (_, path) in candidates {
        let directory = match tokio::time::timeout(LOCK_TIMEOUT, lock_unless_alive(&path)).await {
            Ok(result) => result?,
            Err(_) if ends_attachment => {
                let target = expected.target.clone();
                return Err(HostError::UnresponsiveGateway { path, target, timeout: LOCK_TIMEOUT });
            }
            Err(_) => None,
        };
        let Some(directory) = directory else { continue };
        let Some(saved) = StateDirectory::find_record(&path)? else { continue };
        if saved.starting_attachment.is_some() && saved.boot_id == expected.boot_id {
            continue;
        }
        if saved.gateway.is_none() || saved.boot_id != expected.boot_id {
            directory.remove()?;
        } else if saved.version == expected.version && !options.is_ephemeral {
            if expected.fork_of.is_some() && saved.fork_of != expected.fork_of {
                return Err(HostError::UnrelatedSavedState(saved.target));
            }
            if options.device.is_none() {
                check_same_sandbox(&saved, expected)?;
            }
            return Ok(Some((directory, saved)));
        }
    }
    Ok(None)
}

/// Fails if `saved` has a snapshot's device of another sandbox. The command of a new sandbox equals
/// that of a restarted one, and its detach would fail the mount of that device.
fn check_same_sandbox(saved: &StateRecord, expected: &StateRecord) -> Result<()> {
    if let Some(device) = saved.find_configured_device()?
        && let Some(namespace) = &saved.mount_namespace
        && !expected.mount_namespace.as_ref().is_some_and(|it| it.is_same_namespace(namespace))
    {
        return Err(HostError::DeviceOfOtherSandbox(device.get_path()));
    }
    Ok(())
}

/// Fails if the dead gateways of the states `paths` have left several devices that the command could
/// resume: those of one snapshot or, with `--incoming`, those of a source and its incoming gateways.
fn check_unique_device<'a>(
    options: &AttachOptions,
    paths: impl Iterator<Item = &'a Path>,
) -> Result<()> {
    let mut devices = Vec::new();
    for path in paths {
        if let Some(saved) = StateDirectory::find_record(path)?
            && let Some(device) = saved.find_configured_device()?
            && ignore_removal(path, StateDirectory::is_in_use(path))? == Some(false)
            && let Some(state) = &saved.gateway
        {
            let export =
                if options.is_incoming { state.get_current_export() } else { state.export };
            devices.push((export, device.get_path()));
        }
    }
    for (index, (export, path)) in devices.iter().enumerate() {
        if let Some((_, other_path)) = devices[..index].iter().find(|(it, _)| it == export) {
            return Err(HostError::AmbiguousDevice(*other_path, *path));
        }
    }
    Ok(())
}

/// Returns the attachments of this volume whose processes were killed before they were ready.
pub fn lock_interrupted_starts(
    options: &AttachOptions,
) -> Result<Vec<(AttachmentId, StateDirectory)>> {
    let target = options.target.to_string();
    let boot_id = read_boot_id().with_context(|| "cannot read the kernel's boot_id".into())?;
    let mut starts = Vec::new();
    for path in options.state.list_candidates(&target)? {
        if let Some(directory) = ignore_removal(&path, StateDirectory::try_lock(&path))?.flatten()
            && let Some(saved) = StateDirectory::find_record(&path)?
            && (&saved.target, &saved.boot_id) == (&target, &boot_id)
        {
            starts.extend(saved.starting_attachment.map(|attachment| (attachment, directory)));
        }
    }
    Ok(starts)
}

/// Returns `None` if the gateway of `path` is alive, or has removed its state.
async fn lock_unless_alive(path: &Path) -> Result<Option<StateDirectory>> {
    loop {
        match StateDirectory::try_lock(path) {
            Err(_) if !path.exists() => return Ok(None),
            Ok(None) if !is_gateway_alive(path).await.unwrap_or(false) => {}
            result => return result,
        }
        tokio::time::sleep(LOCK_RETRY_DELAY).await;
    }
}
