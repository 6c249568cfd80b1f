//! The life cycle of one attachment.

mod discovery;
mod export_record;
mod mount_namespace;
mod replaced_device;
mod resume;
mod resume_deadline;
mod socket_mount;

use std::env;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use snapdisk_api::ApiError;
use snapdisk_attach::kernel::{
    Device, DeviceError, DevicePath, Driver, PendingDevice, SectorSize, SocketClients,
    is_peer_closed, select_sector_size,
};
use snapdisk_attach::{
    ClusterMatch, GatewayConfig, GatewayError, NbdGateway, ResumeState, StartMode,
};
use snapdisk_format::AttachmentId;
use snapdisk_nbd::NbdUri;
use snapdisk_runtime::system::{FileDisk, create_runtime};
use tokio::net::{UnixListener, UnixSocket};

use self::discovery::{ApiDiscovery, list_servers};
use self::export_record::{ExportRecord, identify_endpoint};
use self::replaced_device::free_replaced_device;
pub use self::resume::check_credentials;
use self::resume::{SavedState, lock_interrupted_starts};
use self::resume_deadline::ResumeDeadline;
use crate::cluster_access::ClusterAccess;
use crate::identity::{HostIdentity, get_host_name};
use crate::process::create_device_command;
use crate::process::inheritance::{Inheritance, replace_program};
use crate::process::signals::PendingSignals;
use crate::record::RecordDirectory;
use crate::socket_file::remove_stale_socket;
use crate::state::StateRoot;
use crate::target::VolumeOrSnapshot;

/// A resume that takes this long checks whether its addresses lead to another cluster by now.
const CLUSTER_CHECK_DELAY: Duration = Duration::from_secs(3);

/// The options of `snapdisk attach`.
pub struct AttachOptions {
    pub target: VolumeOrSnapshot,
    pub device: Option<DevicePath>,
    pub sector_size: Option<SectorSize>,
    pub default_sector_size: Option<SectorSize>,
    pub ephemeral: bool,
    pub overlay_dir: Option<PathBuf>,
    pub socket: Option<PathBuf>,
    pub force: bool,
    pub host: HostIdentity,
    pub server: Vec<String>,
    pub stall_timeout: Duration,
    pub write_buffer: u32,
    pub busy_poll: Duration,
    pub no_resume: bool,
    pub records: RecordDirectory,
    pub state: StateRoot,
    pub report_ready: Box<dyn Fn(ReadyReport)>,
}

#[derive(Default, Serialize)]
pub struct ReadyReport {
    pub device: Option<String>,
    pub uri: Option<String>,
    size_bytes: u64,
    sector_size_bytes: Option<u64>,
    is_read_only: bool,
}

/// The context of an error after which the same command can succeed, and has served no client.
#[derive(Debug)]
pub struct ClusterUnavailable;

impl std::fmt::Display for ClusterUnavailable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the cluster is unavailable")
    }
}

/// An error after which the same command succeeds once the attachment of a dead host has expired.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0}. It is from an earlier boot of this host, or from the host that this one was cloned from: \
     wait for its expiry, or always attach with --host-id"
)]
pub struct AttachedByOtherBoot(GatewayError);

fn classify_start_error(error: anyhow::Error) -> anyhow::Error {
    let is_retryable = error.downcast_ref().is_some_and(ApiError::is_retryable)
        || matches!(error.downcast_ref(), Some(GatewayError::AttachTimeout { .. }));
    if is_retryable { error.context(ClusterUnavailable) } else { error }
}

/// An outage that fails the sector size selection can also fail the detach, whose error has priority.
fn classify_connect_error(error: anyhow::Error, detached: Result<()>) -> anyhow::Error {
    use DeviceError::{SectorSizeRecord, UnreadableHeader};
    let is_selection_error =
        matches!(error.downcast_ref(), Some(SectorSizeRecord(_) | UnreadableHeader { .. }));
    let error = detached.err().unwrap_or(error);
    let is_timeout = matches!(error.downcast_ref(), Some(GatewayError::Stalled { .. }))
        || matches!(error.downcast_ref(), Some(SectorSizeRecord(GatewayError::Stalled { .. })));
    if is_selection_error && is_timeout { error.context(ClusterUnavailable) } else { error }
}

pub async fn run(
    arguments: &AttachOptions,
    options: &ClusterAccess,
    protection: Result<(), DeviceError>,
) -> Result<()> {
    let signals = &PendingSignals::install()?;
    let mut state = SavedState::open(arguments, options, signals).await?;
    let result = match &arguments.socket {
        Some(path) => serve_socket(path, arguments, options, &mut state, signals).await,
        None => serve_device(arguments, options, &mut state, signals, protection).await,
    };
    let is_needed = state.record.gateway.is_some() || state.record.starting_attachment.is_some();
    result.and(if is_needed { Ok(()) } else { state.directory.remove() })
}

async fn serve_socket(
    path: &Path,
    arguments: &AttachOptions,
    options: &ClusterAccess,
    state: &mut SavedState,
    signals: &PendingSignals,
) -> Result<()> {
    let socket = Socket::bind(path, state.inheritance.as_ref().map(|it| it.socket.as_fd())).await?;
    let mut connections =
        state.inheritance.as_mut().map(|it| std::mem::take(&mut it.clients)).unwrap_or_default();
    let attach = attach_gateway(arguments, options, state, signals);
    let gateway = SocketClients::sample_inherited_sockets(&mut connections, attach).await?;
    let gateway = gateway.with_spill_files(Arc::new(|| Ok(Arc::new(create_spill_file()?))));
    let _status = arguments.records.publish_status(
        &gateway,
        socket.path.display().to_string(),
        None,
        options,
    );
    let serve = async {
        let is_reloaded = state.inheritance.is_some();
        let client_count = state.inheritance.take().and_then(|it| it.default_name_client_count);
        let record =
            match ExportRecord::create(&socket.path, &arguments.records, &gateway, client_count) {
                Err(error) if is_reloaded => {
                    tracing::warn!("the default export name is refused from now on: {error:#}");
                    gateway.disable_default_name();
                    None
                }
                result => result?,
            };
        let mut clients = SocketClients::new(&gateway, connections);
        let address = format!("unix:{}", socket.path.display());
        let uri = NbdUri::new(address, gateway.get_export_name()).to_string();
        if !is_reloaded {
            report_ready(&gateway, arguments, ReadyReport { uri: Some(uri), ..Default::default() });
        }
        let serve_clients = async {
            loop {
                let request = tokio::select! {
                    request = state.wait_for_reload(&gateway) => request,
                    never = clients.serve_connections(&socket.listener) => match never {},
                };
                let error = match clients.stop_connections(&gateway).await {
                    Ok(clients) => replace_program(&Inheritance {
                        clients,
                        default_name_client_count: record
                            .as_ref()
                            .map(|_| gateway.count_default_name_clients()),
                        ..state.create_inheritance(socket.listener.as_fd())
                    }),
                    Err(error) => error.into(),
                };
                request.report_failure(&error);
            }
        };
        tokio::select! {
            biased;
            _ = gateway.wait_until_failed() => return Ok(()),
            () = signals.wait_for_signal() => {}
            () = serve_clients => {}
        }
        // The clients are still connected.
        if let Some(record) = record
            && !gateway.has_default_name_client().await
        {
            record.remove();
        }
        Ok(())
    };
    let served = serve.await;
    run_until_second_signal(signals, detach_gateway(&gateway, arguments, state)).await.and(served)
}

async fn serve_device(
    arguments: &AttachOptions,
    options: &ClusterAccess,
    state: &mut SavedState,
    signals: &PendingSignals,
    protection: Result<(), DeviceError>,
) -> Result<()> {
    let driver = Driver::open()?;
    match protection {
        // A refusal would fail the mount that an earlier process has served.
        Err(error) if state.record.gateway.is_some() => tracing::warn!("{error}"),
        result => result?,
    }
    let gateway = attach_gateway(arguments, options, state, signals).await?;
    let is_resumable = state.record.gateway.is_some();
    let is_reloaded = state.inheritance.is_some();
    let mut resumed_identity = state.record.device.clone().filter(|device| device.is_configured());
    let has_open_socket = state.inheritance.as_ref().is_some_and(|it| !is_peer_closed(&it.socket));
    let is_late = !has_open_socket
        && !gateway.get_export_info().is_read_only()
        && ResumeDeadline::has_passed(&state.directory);
    if let Some(path) = resumed_identity.take_if(|_| is_late).map(|device| device.get_path()) {
        tracing::warn!(
            "{path} may have failed requests, so it is not resumed: unmount it, and mount again"
        );
        driver.disconnect_device(path).await?;
        state.record.device = None;
    }
    let deadline = ResumeDeadline::open(&state.directory, &gateway)
        .with_context(|| format!("cannot write to {}", state.directory.get_path().display()))?;
    let connect = async {
        ensure!(!is_reloaded, "the device was disconnected during a reload");
        let requested_size = arguments.sector_size.or(arguments.default_sector_size);
        let sector_size = tokio::select! {
            result = select_sector_size(&gateway, requested_size) => result?,
            () = signals.wait_for_signal() => bail!("interrupted before the device was ready"),
        };
        if let Some(path) = arguments.device.filter(|_| arguments.force) {
            free_replaced_device(&driver, &arguments.records, path, gateway.get_export()).await?;
        }
        deadline.renew_before_connect();
        let pending = PendingDevice::new(&gateway, sector_size);
        state.record.pending_device = Some(pending.clone());
        state.save_record()?;
        state.record.pending_device = None;
        Ok(driver.connect_device(&gateway, arguments.device, pending, is_resumable).await?)
    };
    let connected = match resumed_identity {
        Some(identity) => {
            drop(connect);
            let socket = state.inheritance.take().map(|it| it.socket.into());
            Ok(driver.resume_device(&gateway, identity, socket).await?)
        }
        None => connect.await,
    };
    let mut device = match connected {
        Ok(device) => device,
        Err(error) => {
            let detach = detach_gateway(&gateway, arguments, state);
            let detached = run_until_second_signal(signals, detach).await;
            return Err(classify_connect_error(error, detached));
        }
    };
    let _renewal = deadline.start_renewal(device.get_socket_probe());
    let _status = arguments.records.publish_status(
        &gateway,
        device.get_path().to_string(),
        Some(device.get_identity().backend_identifier.clone()),
        options,
    );
    let is_resumed = state.record.device.as_ref() == Some(device.get_identity());
    // A resume must succeed also if the state directory is full.
    if !is_resumed {
        state.record.device = Some(device.get_identity().clone());
        state.save_record()?;
    }
    let report = ReadyReport {
        device: Some(device.get_path().to_string()),
        sector_size_bytes: Some(device.get_sector_size().get_bytes()),
        ..Default::default()
    };
    // A refusal would fail the mount that an earlier process has served.
    let check_step = |result: Result<(), DeviceError>| match result {
        Err(error) if is_resumed => {
            tracing::warn!("{error}");
            Ok(())
        }
        result => result,
    };
    let prepare = async {
        let disabled = device.disable_scheduler(&gateway, create_device_command).await;
        if is_reloaded {
            return check_step(disabled);
        }
        disabled?;
        check_step(device.scan_partitions(&gateway, create_device_command).await)
    };
    let (is_ready, scanned) = tokio::select! {
        () = signals.wait_for_signal() => (false, Ok(())),
        result = prepare => (result.is_ok(), result),
    };
    if is_resumed && let Err(error) = scanned {
        // The device still has an I/O scheduler. Without a detach, its requests wait for the next resume.
        return Err(error.into());
    }
    if is_ready {
        if !is_reloaded {
            report_ready(&gateway, arguments, report);
        }
        serve_until_detach(&gateway, &mut device, state, signals).await?;
    }
    let detached =
        run_until_second_signal(signals, detach_device(&gateway, &mut device, arguments, state))
            .await;
    let disconnected = device.disconnect(detached.is_ok(), create_device_command).await;
    if disconnected.is_ok() && state.record.gateway.is_some() {
        // The device has failed requests, so a resume must connect a new one.
        state.record.device = None;
        state.save_record().unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }
    detached.and(scanned.and(disconnected).map_err(Into::into))
}

async fn serve_until_detach(
    gateway: &NbdGateway,
    device: &mut Device,
    state: &mut SavedState,
    signals: &PendingSignals,
) -> Result<()> {
    loop {
        let request = tokio::select! {
            _ = gateway.wait_until_failed() => break,
            () = device.wait_until_disconnected(gateway) => break,
            () = signals.wait_for_signal() => break,
            request = state.wait_for_reload(gateway) => request,
        };
        let transfer = device
            .transfer_socket(gateway, |socket| replace_program(&state.create_inheritance(socket)));
        tokio::select! {
            biased;
            // The new program would continue after the requests that this one has failed.
            _ = gateway.wait_until_failed() => break,
            () = signals.wait_for_signal() => break,
            result = transfer => request.report_failure(&result?),
        }
    }
    Ok(())
}

async fn detach_gateway(
    gateway: &NbdGateway,
    arguments: &AttachOptions,
    state: &mut SavedState,
) -> Result<()> {
    let result = gateway.detach().await;
    if arguments.target.snapshot.is_some()
        || result.as_ref().err().is_none_or(GatewayError::is_final)
    {
        state.record.gateway = None;
    } else if state.record.gateway.is_some() {
        tracing::warn!(
            "the unflushed writes remain in {}: the same command saves them, and `snapdisk host \
             free` discards them",
            state.directory.get_path().display()
        );
    }
    result?;
    arguments.records.record_detach(gateway);
    Ok(())
}

async fn detach_device(
    gateway: &NbdGateway,
    device: &mut Device,
    arguments: &AttachOptions,
    state: &mut SavedState,
) -> Result<()> {
    device.cancel_transfer(gateway).await?;
    let written = device.write_back(gateway, create_device_command).await;
    detach_gateway(gateway, arguments, state).await?;
    Ok(written?)
}

async fn run_until_second_signal(
    signals: &PendingSignals,
    detach: impl Future<Output = Result<()>>,
) -> Result<()> {
    tokio::select! {
        result = detach => result.context("the attachment failed"),
        () = signals.wait_for_signal() => {
            bail!("interrupted before the detach completed: unflushed writes may be lost")
        }
    }
}

async fn attach_gateway(
    arguments: &AttachOptions,
    options: &ClusterAccess,
    state: &mut SavedState,
    signals: &PendingSignals,
) -> Result<NbdGateway> {
    while let Some(saved) = state.record.gateway.clone() {
        let resume = resume_gateway(arguments, options, state, saved);
        let result = match state.inheritance {
            Some(_) => signals.defer_signal(resume).await,
            None => signals.run_until_signal(resume).await,
        };
        match result {
            Ok(Some(gateway)) => {
                tracing::info!("resumed the attachment");
                return Ok(gateway);
            }
            Ok(None) => {}
            Err(error) if !error.downcast_ref().is_some_and(GatewayError::is_final) => {
                return Err(classify_start_error(error));
            }
            Err(_) if !state.is_same_endpoint => {}
            Err(error) => {
                tracing::warn!("cannot resume the previous attachment: {}", error.root_cause());
                state.record.gateway = None;
                // Its filesystem relies on writes that may be lost.
                if let Some(device) = state.record.device.take().filter(|it| it.is_configured()) {
                    Driver::open()?.disconnect_device(device.get_path()).await?;
                }
            }
        }
        if state.inheritance.is_some() {
            break;
        }
        let has_ended = state.record.gateway.is_none();
        let directory = signals.run_until_signal(state.open_next(arguments, options)).await?;
        if has_ended {
            directory.remove()?;
        }
    }
    ensure!(state.inheritance.is_none(), "the attachment has ended during a reload");
    let is_resumable = !arguments.ephemeral && !arguments.no_resume;
    let mode = match is_resumable {
        true => StartMode::Resumable(state.directory.open_writes()?),
        false => StartMode::Volatile,
    };
    let overlay_file = arguments.ephemeral.then(|| create_overlay_file(arguments)).transpose()?;
    let servers = signals.run_until_signal(list_servers(&arguments.server, options)).await;
    let mut config = create_config(arguments, options, servers.map_err(classify_start_error)?)?;
    let interrupted_starts = lock_interrupted_starts(arguments, &state.record)?;
    config.dead_attachments.extend(interrupted_starts.iter().map(|(attachment, _)| *attachment));
    config.attachment = Some(AttachmentId(create_runtime().random_u64()));
    state.record.starting_attachment = config.attachment;
    let is_requested = config.is_attachment_requested.clone();
    let start = async {
        state.save_record()?;
        start_gateway(arguments, options, config, mode).await
    };
    let result = signals.defer_signal(start).await;
    // After a second signal or a timeout, the next `attach` must replace a possible attachment.
    let is_outcome_unknown = is_requested.load(Ordering::Relaxed)
        && result.as_ref().is_err_and(|error| {
            !error.is::<AttachedByOtherBoot>()
                && matches!(error.downcast_ref(), None | Some(GatewayError::AttachTimeout { .. }))
        });
    state.record.starting_attachment.take_if(|_| !is_outcome_unknown);
    let mut gateway = result.map_err(classify_start_error)?;
    for (_, directory) in interrupted_starts {
        directory.remove().unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }
    if let Some(file) = overlay_file {
        gateway = gateway.into_ephemeral(Arc::new(file));
    }
    state.record.gateway = is_resumable.then(|| gateway.get_resume_state());
    state.save_record().map(|()| gateway)
}

/// Returns `None` for the state of another cluster, and after it has saved the writes of another
/// endpoint. It starts with the saved addresses, so that an unavailable API causes no delay.
async fn resume_gateway(
    arguments: &AttachOptions,
    options: &ClusterAccess,
    state: &SavedState,
    saved: ResumeState,
) -> Result<Option<NbdGateway>> {
    let resume = async {
        let mode = StartMode::Resume(saved.clone(), state.directory.open_writes()?);
        let config = create_config(arguments, options, arguments.server.clone())?;
        let gateway = start_gateway(arguments, options, config, mode).await?;
        if !state.is_same_endpoint {
            gateway.flush_writes().await?;
        }
        // The previous program has checked the name before a reload.
        if arguments.target.snapshot.is_some() && state.inheritance.is_none() {
            check_snapshot_name(&gateway).await?;
        }
        Ok(state.is_same_endpoint.then_some(gateway))
    };
    if state.inheritance.is_some() {
        return resume.await;
    }
    let compare_cluster = async || -> Result<ClusterMatch> {
        let servers = list_servers(&arguments.server, options).await?;
        let config = create_config(arguments, options, servers)?;
        Ok(saved.compare_cluster(create_runtime(), options.create_network()?, &config).await?)
    };
    let detect_other_cluster = async {
        for attempt_index in 1.. {
            tokio::time::sleep(CLUSTER_CHECK_DELAY * attempt_index).await;
            if let Ok(ClusterMatch::Other) = compare_cluster().await {
                break;
            }
        }
    };
    let result = if state.has_common_address {
        tokio::select! {
            result = resume => result,
            () = detect_other_cluster => Ok(None),
        }
    } else {
        match compare_cluster()
            .await
            .with_context(|| format!("cannot attach {}", arguments.target))?
        {
            ClusterMatch::Same => resume.await,
            ClusterMatch::Ambiguous if arguments.force => Err(anyhow!(
                "its servers are not those of this command, which may name a clone of its cluster"
            )),
            ClusterMatch::Ambiguous | ClusterMatch::Other => Ok(None),
        }
    };
    result.with_context(|| {
        format!(
            "cannot resume the gateway of {} (repeat its command, or discard its writes with \
             `snapdisk host free`)",
            state.directory.get_path().display()
        )
    })
}

/// Fails unless the target of `gateway` still names its snapshot. Detaches if it names another one.
async fn check_snapshot_name(gateway: &NbdGateway) -> Result<(), GatewayError> {
    let timeout = gateway.get_config().attach_timeout;
    let result = tokio::time::timeout(timeout, gateway.probe_cluster()).await.map_err(|_| {
        let last_error = "no server resolved the snapshot's name".to_owned();
        GatewayError::AttachTimeout { timeout, last_error }
    })?;
    if let Err(GatewayError::SnapshotNameReused(_)) = result {
        gateway.detach().await?;
    }
    result
}

fn create_config(
    arguments: &AttachOptions,
    options: &ClusterAccess,
    mut servers: Vec<String>,
) -> Result<GatewayConfig> {
    // Every gateway would otherwise send its calls to the same server.
    let rotation = create_runtime().random_u64() as usize % servers.len().max(1);
    servers.rotate_left(rotation);
    let target = arguments.target.to_string();
    let host = get_host_name();
    Ok(GatewayConfig {
        discovery: arguments
            .server
            .is_empty()
            .then(|| Arc::new(ApiDiscovery(options.clone())) as _),
        endpoint: identify_endpoint(arguments.socket.as_deref()),
        is_forced: arguments.force,
        dead_attachments: arguments.records.find_dead_attachments(
            &target,
            &arguments.host,
            arguments.force,
        ),
        busy_poll_duration: arguments.busy_poll,
        write_buffer_bytes: arguments.write_buffer,
        stall_timeout: arguments.stall_timeout,
        ..GatewayConfig::new(&target, servers, format!("{host} (pid {})", std::process::id()))
    })
}

async fn start_gateway(
    arguments: &AttachOptions,
    options: &ClusterAccess,
    config: GatewayConfig,
    mode: StartMode,
) -> Result<NbdGateway> {
    let gateway =
        NbdGateway::start(create_runtime(), options.create_network()?, config, mode).await;
    if let Err(error) = &gateway
        && arguments.records.is_refusal_for_other_boot(
            &arguments.target.to_string(),
            &arguments.host,
            error,
        )
    {
        return Err(AttachedByOtherBoot(error.clone()).into());
    }
    let gateway = gateway.with_context(|| format!("cannot attach {}", arguments.target))?;
    arguments.records.save_record(&gateway, &arguments.host);
    Ok(gateway)
}

/// The file has no name, so the kernel frees it however the process ends.
fn create_overlay_file(arguments: &AttachOptions) -> Result<FileDisk> {
    let AttachOptions { target: VolumeOrSnapshot { volume, snapshot }, overlay_dir, .. } =
        arguments;
    ensure!(
        snapshot.is_some(),
        "--ephemeral needs a snapshot, such as {volume}@nightly, not the volume {volume}"
    );
    let directory = overlay_dir.clone().unwrap_or_else(get_temporary_directory);
    let file = tempfile::tempfile_in(&directory).with_context(|| {
        format!("cannot create a file in --overlay-dir {}", directory.display())
    })?;
    Ok(file.into())
}

fn create_spill_file() -> std::io::Result<FileDisk> {
    let directory = get_temporary_directory();
    tempfile::tempfile_in(&directory).map(FileDisk::from).map_err(|error| {
        std::io::Error::other(format!("cannot create a file in {}: {error}", directory.display()))
    })
}

fn get_temporary_directory() -> PathBuf {
    // Unlike /tmp, the default is not in memory.
    env::var_os("TMPDIR").filter(|value| !value.is_empty()).unwrap_or("/var/tmp".into()).into()
}

fn report_ready(gateway: &NbdGateway, arguments: &AttachOptions, report: ReadyReport) {
    let export = gateway.get_export_info();
    let report = ReadyReport {
        size_bytes: export.size_bytes,
        is_read_only: export.is_read_only(),
        ..report
    };
    (arguments.report_ready)(report);
}

/// A listening socket, whose file is removed when it is dropped.
struct Socket {
    listener: UnixListener,
    path: PathBuf,
}

impl Socket {
    /// Replaces the socket of a killed process, but no other file.
    async fn bind(path: &Path, inherited: Option<BorrowedFd<'_>>) -> Result<Self> {
        let describe = || format!("cannot listen on socket {}", path.display());
        let path = std::path::absolute(path).with_context(describe)?;
        if let Some(listener) = inherited {
            return Ok(Self {
                listener: UnixListener::from_std(listener.try_clone_to_owned()?.into())?,
                path,
            });
        }
        remove_stale_socket(&path).with_context(describe)?;
        let listen = || {
            let socket = UnixSocket::new_stream()?;
            // The file gets this mode less the umask, so other users never have access by default.
            rustix::fs::fchmod(&socket, rustix::fs::Mode::RWXU | rustix::fs::Mode::RWXG)?;
            socket.bind(&path)?;
            socket.listen(libc::SOMAXCONN.cast_unsigned())
        };
        Ok(Self { listener: listen().with_context(describe)?, path })
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        // The path may belong to a successor, which accepts connections. The next gateway replaces a
        // socket that remains.
        let _ = rustix::net::shutdown(&self.listener, rustix::net::Shutdown::Both);
        let _ = remove_stale_socket(&self.path);
    }
}
