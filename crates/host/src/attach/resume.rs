//! Finds the state that a dead process of the same command has left, and saves that of this one.

use std::fs::{self, File};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_format::AttachmentId;
use snapdisk_runtime::system::create_runtime;

use super::AttachOptions;
use super::mount_namespace::identify_mount_namespace;
use super::socket_mount::identify_private_mount;
use crate::cluster_access::ClusterAccess;
use crate::process::inheritance::{Inheritance, check_installed_program, take_inheritance};
use crate::process::signals::PendingSignals;
use crate::reload::{ControlSocket, ReloadRequest, is_gateway_alive};
use crate::socket_file::resolve_socket_path;
use crate::state::{STATE_VERSION, StateDirectory, StateRecord};

/// Other commands hold a lock for a moment, and a killed process holds its own until it has exited.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

pub struct SavedState {
    pub directory: StateDirectory,
    pub record: StateRecord,
    /// `Some` after a reload.
    pub inheritance: Option<Inheritance>,
    /// False for the state of another socket or device, whose attachment `--force` is about to end.
    pub is_same_endpoint: bool,
    /// Whether the state's command and this one have a value of `--server` or `--api` in common.
    pub has_common_address: bool,
    control: ControlSocket,
    reload_lock: Option<File>,
    /// The states that have been considered before this one.
    skipped_paths: Vec<PathBuf>,
}

impl SavedState {
    /// `record.gateway` is set if there is an attachment to resume.
    pub async fn open(
        arguments: &AttachOptions,
        options: &ClusterAccess,
        signals: &PendingSignals,
    ) -> Result<Self> {
        let select_state =
            |inheritance| Self::select_state(arguments, options, inheritance, Vec::new());
        match take_inheritance()? {
            None => signals.run_until_signal(select_state(None)).await,
            inheritance => select_state(inheritance).await,
        }
    }

    /// Continues with the next dead attachment, or else with a new state. Returns the directory that
    /// it has left.
    pub async fn open_next(
        &mut self,
        arguments: &AttachOptions,
        options: &ClusterAccess,
    ) -> Result<StateDirectory> {
        let skipped_paths = [&self.skipped_paths[..], &[self.directory.get_path().into()]].concat();
        let next = Self::select_state(arguments, options, None, skipped_paths).await?;
        Ok(std::mem::replace(self, next).directory)
    }

    async fn select_state(
        arguments: &AttachOptions,
        options: &ClusterAccess,
        mut inheritance: Option<Inheritance>,
        skipped_paths: Vec<PathBuf>,
    ) -> Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id");
        let addresses = if arguments.server.is_empty() { &options.api } else { &arguments.server };
        let is_snapshot_device = arguments.target.snapshot.is_some() && arguments.socket.is_none();
        let record = StateRecord {
            version: STATE_VERSION,
            boot_id: boot_id.context("cannot read the kernel's boot_id")?,
            target: arguments.target.to_string(),
            cluster_addresses: addresses.clone(),
            socket: arguments.socket.as_deref().map(std::path::absolute).transpose()?,
            socket_mount: arguments.socket.as_deref().map(identify_private_mount),
            mount_namespace: is_snapshot_device.then(identify_mount_namespace).flatten(),
            device: None,
            pending_device: None,
            gateway: None,
            starting_attachment: None,
        };
        let found = match &inheritance {
            Some(inheritance) => lock_inherited_state(arguments, inheritance).await?,
            None => find_dead_attachment(arguments, &record, &skipped_paths).await?,
        };
        let (directory, saved) = match found {
            Some(found) => found,
            None => (arguments.state.create_directory()?, record.clone()),
        };
        inheritance.iter_mut().for_each(|inheritance| inheritance.reload_lock = None);
        Ok(Self {
            control: ControlSocket::bind(&directory)?,
            directory,
            is_same_endpoint: inheritance.is_some() || is_same_endpoint(arguments, &saved),
            has_common_address: saved.cluster_addresses.iter().any(|it| addresses.contains(it)),
            record: StateRecord { device: saved.device, gateway: saved.gateway, ..record },
            inheritance,
            reload_lock: None,
            skipped_paths,
        })
    }

    pub fn save_record(&self) -> Result<()> {
        self.directory.write_record(&self.record)
    }

    pub fn create_inheritance<'a>(&'a self, socket: BorrowedFd<'a>) -> Inheritance<BorrowedFd<'a>> {
        let directory_name = self.directory.get_path().file_name().unwrap_or_default().into();
        Inheritance {
            directory_name,
            socket,
            clients: Vec::new(),
            default_name_client_count: None,
            reload_lock: self.reload_lock.as_ref().map(File::as_fd),
        }
    }

    /// Returns a request once the installed program can resume. Meanwhile it saves the addresses of
    /// the servers that the gateway learns.
    pub async fn wait_for_reload(&mut self, gateway: &NbdGateway) -> ReloadRequest {
        loop {
            let Self { directory, record, control, .. } = self;
            let save_addresses = async {
                loop {
                    tokio::time::sleep(SAVE_INTERVAL).await;
                    update_addresses(directory, record, gateway);
                }
            };
            let request = tokio::select! {
                request = control.accept_reload() => request,
                never = save_addresses => never,
            };
            match self.prepare_reload(gateway).await {
                Ok(()) => return request,
                Err(error) => request.report_failure(&error),
            }
        }
    }

    async fn prepare_reload(&mut self, gateway: &NbdGateway) -> Result<()> {
        ensure!(
            self.record.gateway.is_some(),
            "with --ephemeral or --no-resume, an attachment ends with its process"
        );
        check_installed_program().await?;
        // The new program would stall in an outage that this one may survive without a stall.
        tokio::time::timeout(PROBE_TIMEOUT, gateway.probe_cluster()).await.with_context(
            || format!("the cluster or its store did not answer within {PROBE_TIMEOUT:?}"),
        )??;
        update_addresses(&self.directory, &mut self.record, gateway);
        self.reload_lock = Some(self.directory.lock_for_reload()?);
        Ok(())
    }
}

/// Fails unless a server of this command's running gateway accepts the files of `--credentials`. That
/// gateway may have rejected them, and may still use earlier ones.
pub async fn check_credentials(arguments: &AttachOptions, options: &ClusterAccess) -> Result<()> {
    if options.credentials.is_none() {
        return Ok(());
    }
    let network = options.create_network()?;
    let config = GatewayConfig {
        stall_timeout: PROBE_TIMEOUT,
        ..GatewayConfig::new(arguments.target.to_string(), Vec::new(), "")
    };
    let start_probe = |path: PathBuf| {
        let saved = StateDirectory::read_record(&path).ok()?;
        let is_own = saved.target == config.target
            && is_same_endpoint(arguments, &saved)
            && StateDirectory::is_in_use(&path).ok()?;
        let state = saved.gateway.filter(|_| is_own)?;
        Some(Box::pin(state.probe_cluster(create_runtime(), network.clone(), config.clone())))
    };
    let probes: Vec<_> =
        arguments.state.list_directories()?.into_iter().filter_map(start_probe).collect();
    if !probes.is_empty() {
        futures::future::select_ok(probes).await.context("no server accepts --credentials")?;
    }
    Ok(())
}

/// A failure leaves older addresses, which stay valid.
fn update_addresses(directory: &StateDirectory, record: &mut StateRecord, gateway: &NbdGateway) {
    let current = record.gateway.as_ref().map(|_| gateway.get_resume_state());
    if current != record.gateway {
        record.gateway = current;
        directory.write_record(record).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }
}

fn is_same_endpoint(arguments: &AttachOptions, saved: &StateRecord) -> bool {
    let device = saved.device.as_ref().map(|device| device.get_path());
    saved.socket.as_deref().map(resolve_socket_path)
        == arguments.socket.as_deref().map(resolve_socket_path)
        && saved.socket_mount == arguments.socket.as_deref().map(identify_private_mount)
        && arguments.device.zip(device).is_none_or(|(requested, saved)| requested == saved)
}

async fn lock_inherited_state(
    arguments: &AttachOptions,
    inheritance: &Inheritance,
) -> Result<Option<(StateDirectory, StateRecord)>> {
    let paths = arguments.state.list_directories()?;
    let Some(path) = paths.iter().find(|path| path.ends_with(&inheritance.directory_name)) else {
        return Ok(None);
    };
    let lock = async {
        loop {
            if let Some(directory) = StateDirectory::try_lock_after_reload(path)? {
                return Ok(Some((directory, StateDirectory::read_record(path)?)));
            }
            tokio::time::sleep(LOCK_RETRY_DELAY).await;
        }
    };
    let result = tokio::time::timeout(LOCK_TIMEOUT, lock).await;
    result.with_context(|| format!("another process has locked {}", path.display()))?
}

/// Returns the states of the same endpoint first. Those of others matter only to `--force`.
async fn find_dead_attachment(
    arguments: &AttachOptions,
    expected: &StateRecord,
    skipped_paths: &[PathBuf],
) -> Result<Option<(StateDirectory, StateRecord)>> {
    let ends_attachment = arguments.force && arguments.target.snapshot.is_none();
    let select_path = |path: PathBuf| {
        let saved = StateDirectory::read_record(&path).ok()?;
        let is_other_endpoint = !is_same_endpoint(arguments, &saved);
        let is_selected = saved.target == expected.target
            && (ends_attachment || !is_other_endpoint)
            && !skipped_paths.contains(&path);
        is_selected.then_some((is_other_endpoint, path))
    };
    let mut candidates: Vec<_> =
        arguments.state.list_directories()?.into_iter().filter_map(select_path).collect();
    candidates.sort_by_key(|(is_other_endpoint, _)| *is_other_endpoint);
    if arguments.device.is_none() && !arguments.ephemeral {
        check_unique_device(candidates.iter().map(|(_, path)| path.as_path()))?;
    }
    for (_, path) in candidates {
        let directory = match tokio::time::timeout(LOCK_TIMEOUT, lock_unless_alive(&path)).await {
            Ok(result) => result?,
            Err(_) if ends_attachment => bail!(
                "the gateway of {} neither answers nor exits within {LOCK_TIMEOUT:?}; to discard its \
                 writes, run `snapdisk detach {} --force`, and attach without --force",
                path.display(),
                expected.target
            ),
            Err(_) => None,
        };
        let Some(directory) = directory else { continue };
        let Ok(saved) = StateDirectory::read_record(&path) else { continue };
        if saved.starting_attachment.is_some() && saved.boot_id == expected.boot_id {
            continue;
        }
        if saved.gateway.is_none() || saved.boot_id != expected.boot_id {
            directory.remove()?;
        } else if saved.version == expected.version && !arguments.ephemeral {
            if arguments.device.is_none() {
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
    if let Some(device) = saved.device.as_ref().filter(|device| device.is_configured())
        && let Some(namespace) = &saved.mount_namespace
    {
        ensure!(
            expected.mount_namespace.as_ref().is_some_and(|it| it.is_same_namespace(namespace)),
            "a dead gateway of this snapshot in another sandbox has left {}: pass --device with it \
             to resume it, or with a free one, or run `snapdisk host free`",
            device.get_path()
        );
    }
    Ok(())
}

/// Fails if the dead gateways of the states `paths` have left several devices of one snapshot.
fn check_unique_device<'a>(paths: impl Iterator<Item = &'a Path>) -> Result<()> {
    let read_dead_device = |path| {
        let saved = StateDirectory::read_record(path).ok()?;
        let device = saved.device.filter(|device| device.is_configured())?;
        let is_dead = !StateDirectory::is_in_use(path).ok()?;
        is_dead.then_some((saved.gateway?.export, device.get_path()))
    };
    let devices: Vec<_> = paths.filter_map(read_dead_device).collect();
    for (index, (export, path)) in devices.iter().enumerate() {
        if let Some((_, other_path)) = devices[..index].iter().find(|(it, _)| it == export) {
            bail!(
                "dead gateways of this snapshot have left both {other_path} and {path}: pass \
                 --device with the one to resume or with a free one, or run `snapdisk host free`"
            );
        }
    }
    Ok(())
}

/// Returns the attachments of this volume whose processes were killed before they were ready.
pub fn lock_interrupted_starts(
    arguments: &AttachOptions,
    expected: &StateRecord,
) -> Result<Vec<(AttachmentId, StateDirectory)>> {
    let lock_start = |path: PathBuf| {
        let directory = StateDirectory::try_lock(&path).ok()??;
        let saved = StateDirectory::read_record(&path).ok()?;
        let is_match = (&saved.target, &saved.boot_id) == (&expected.target, &expected.boot_id);
        Some((saved.starting_attachment.filter(|_| is_match)?, directory))
    };
    Ok(arguments.state.list_directories()?.into_iter().filter_map(lock_start).collect())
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
