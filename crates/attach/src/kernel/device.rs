//! A kernel block device whose requests go to a gateway in this process.

use std::fs;
use std::io;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use rustix::thread::{CapabilitySet, capabilities};
use snapdisk_format::manifest::SectorSize;
use snapdisk_runtime::{PeerCloseProbe, Task};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::timeout_at;

use super::device_path::DevicePath;
use super::error::{DeviceError, describe_error, ignore_absence};
use super::idle_monitor::start_idle_monitor;
use super::netlink::{ConnectParameters, NbdNetlink};
use super::request_load::{RequestLoad, is_resize_blocking};
use super::request_sampler::{RequestSample, RequestSampler};
use super::scheduler::open_active_scheduler;
use super::sector_size::get_device_size_bytes;
use super::socket::{
    InputControl, RequestTracker, STOP_TIMEOUT, create_connection, enlarge_send_buffer,
};
use crate::nbd_gateway::NbdGateway;
use crate::transmission::ConnectionEnd;

/// The interval at which the kernel checks whether a request's socket has been replaced. It adds
/// up to 1.28 s, so a resume that misses the first check stalls for that and twice this interval. The
/// kernel logs each request that takes longer, so the interval exceeds a typical flush.
const RESEND_INTERVAL: Duration = Duration::from_millis(200);

/// The driver's own request timeout. A device keeps another value until it is set again.
const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// For a gateway that cannot resume, the kernel's request timeout exceeds the stall timeout by this
/// much, so that it only fails the requests of a killed gateway.
const REQUEST_TIMEOUT_MARGIN: Duration = Duration::from_secs(60);
/// With a request timeout, the driver resends the requests of a closed socket only when it expires. So
/// a longer stall timeout gets none. See `journal/volatile-device-resent-no-request.md`.
const MAX_REQUEST_STALL_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// A gateway that cannot resume must still have the time to replace a socket that the driver closes.
const VOLATILE_RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The driver ignores a new socket until it has noticed the end of the previous one.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);

const MIN_SOCKET_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SOCKET_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// The time that is allowed for passing a new socket to the driver.
const RECONNECT_MARGIN: Duration = Duration::from_millis(500);

/// The driver keeps its timeout in 32-bit jiffies, which limits it to 24 days at 1,000 Hz.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const DRAIN_WARNING_POLL_COUNT: u64 = 200;

/// How long an operation other than the write-back waits for free descriptors, processes or memory.
const RESOURCE_TIMEOUT: Duration = Duration::from_secs(10);
const RESOURCE_RETRY_DELAY: Duration = Duration::from_millis(100);

const BUSY_RETRY_COUNT: usize = 10;
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns how long after the end of its socket a writable device may get a new one. After
/// `reconnect_timeout` the driver fails writes, and ext4 would continue without their metadata.
pub fn get_max_reconnect_delay(reconnect_timeout: Duration) -> Duration {
    Duration::from_secs(reconnect_timeout.min(MAX_STALL_TIMEOUT).as_secs())
        .saturating_sub(RECONNECT_MARGIN)
}

/// Returns the interval at which to record that a device's socket is open. A record's age shortens
/// `max_reconnect_delay`, by at most 1% of a long one.
pub fn get_socket_check_interval(max_reconnect_delay: Duration) -> Duration {
    (max_reconnect_delay / 100).clamp(MIN_SOCKET_CHECK_INTERVAL, MAX_SOCKET_CHECK_INTERVAL)
}

/// Access to the NBD driver. Open it before attaching, so that a refusal changes no volume.
#[derive(Clone)]
pub struct Driver {
    netlink: Arc<NbdNetlink>,
}

impl Driver {
    pub fn open() -> Result<Self, DeviceError> {
        let netlink = NbdNetlink::open().map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => DeviceError::DriverMissing,
            _ => describe_error("opening the NBD netlink family")(cause),
        })?;
        if capabilities(None).is_ok_and(|sets| !sets.effective.contains(CapabilitySet::SYS_ADMIN)) {
            return Err(DeviceError::PermissionDenied);
        }
        Ok(Self { netlink: Arc::new(netlink) })
    }

    /// Connects `path`, or a free device, to `gateway`.
    ///
    /// It never takes a device that is still open: the gateway that served it may have lost
    /// writes that its filesystem relies on.
    pub async fn connect_device(
        &self,
        gateway: &NbdGateway,
        path: Option<DevicePath>,
        pending: PendingDevice,
        is_resumable: bool,
    ) -> Result<Device, DeviceError> {
        let PendingDevice { backend_identifier, sector_size } = pending;
        let export = gateway.get_export_info();
        let config = gateway.get_config();
        if config.stall_timeout > MAX_STALL_TIMEOUT {
            return Err(DeviceError::StallTimeoutTooLong {
                timeout: config.stall_timeout,
                limit: MAX_STALL_TIMEOUT,
            });
        }
        let (kernel_socket, connection) = DeviceConnection::create(gateway, true)?;
        let reconnect_timeout =
            if is_resumable { config.stall_timeout } else { VOLATILE_RECONNECT_TIMEOUT };
        let request_timeout = match is_resumable || config.stall_timeout > MAX_REQUEST_STALL_TIMEOUT
        {
            true => Duration::ZERO,
            false => config.stall_timeout + REQUEST_TIMEOUT_MARGIN,
        };
        let identifier = backend_identifier.clone();
        gateway.get_device().record_idle_kernel_device(gateway.get_runtime().now());
        let result = self.run_command(move |netlink| {
            connect_when_closed(
                netlink,
                &ConnectParameters {
                    index: path.map(|path| path.index),
                    size_bytes: get_device_size_bytes(sector_size, export.size_bytes),
                    block_size_bytes: sector_size.get_bytes(),
                    request_timeout,
                    reconnect_timeout,
                    transmission_flags: export.flags.bits(),
                    backend_identifier: &identifier,
                    socket: kernel_socket.as_fd(),
                },
            )
        });
        let index = result.await.map_err(|cause| match path {
            Some(path) if cause.kind() == io::ErrorKind::ResourceBusy => DeviceError::Busy(path),
            _ => describe_error("NBD_CMD_CONNECT")(cause),
        })?;
        if request_timeout.is_zero()
            && let Err(error) = set_request_timeout(index, RESEND_INTERVAL)
        {
            tracing::warn!(%error, "cannot set io_timeout of nbd{index}: a resume after a crash can take 30 s");
        }
        let identity =
            DeviceIdentity { path: DevicePath { index }, backend_identifier, sector_size };
        connection.update_probe();
        let _idle_monitor = connection.start_idle_monitor(gateway, identity.path).await;
        Ok(Device {
            _idle_monitor,
            driver: self.clone(),
            identity,
            size_bytes: export.size_bytes,
            connection,
            reconnect_timeout,
            resize_lock: Arc::default(),
            reconnect_error: None,
        })
    }

    /// Connects the device of an earlier process to `gateway`, which has resumed its attachment.
    pub async fn resume_device(
        &self,
        gateway: &NbdGateway,
        identity: DeviceIdentity,
        inherited_socket: Option<UnixStream>,
    ) -> Result<Device, DeviceError> {
        let connection = match inherited_socket {
            Some(socket) => {
                // The previous program may have had a shorter default. The driver would then fail
                // requests while the device still counts as resumable.
                self.reconfigure_device(gateway, &identity, None).await?;
                DeviceConnection::start(gateway, socket, false)?
            }
            None => self.replace_socket(gateway, &identity).await?,
        };
        connection.update_probe();
        let _idle_monitor = connection.start_idle_monitor(gateway, identity.path).await;
        // The volume may have been resized meanwhile.
        let sector_count =
            fs::read_to_string(format!("/sys/block/nbd{}/size", identity.path.index));
        let size_bytes = sector_count.unwrap_or_default().trim().parse().unwrap_or(0u64) * 512;
        Ok(Device {
            _idle_monitor,
            driver: self.clone(),
            identity,
            size_bytes,
            connection,
            reconnect_timeout: gateway.get_config().stall_timeout,
            resize_lock: Arc::default(),
            reconnect_error: None,
        })
    }

    /// Sets the device's reconnect timeout to the stall timeout of `gateway`, and offers it `socket`.
    async fn reconfigure_device(
        &self,
        gateway: &NbdGateway,
        identity: &DeviceIdentity,
        socket: Option<UnixStream>,
    ) -> Result<(), DeviceError> {
        let reconnect_timeout = gateway.get_config().stall_timeout.min(MAX_STALL_TIMEOUT);
        let DeviceIdentity { path, backend_identifier, .. } = identity.clone();
        self.run_command(move |netlink| {
            let socket = socket.as_ref().map(AsFd::as_fd);
            netlink.reconfigure(path.index, &backend_identifier, reconnect_timeout, socket)
        })
        .await
        .map_err(|cause| match cause.kind() {
            // A disconnected device keeps its identifier until its last user has closed it.
            io::ErrorKind::InvalidInput => DeviceError::Disconnected(path),
            _ => describe_error("NBD_CMD_RECONFIGURE")(cause),
        })
    }

    async fn replace_socket(
        &self,
        gateway: &NbdGateway,
        identity: &DeviceIdentity,
    ) -> Result<DeviceConnection, DeviceError> {
        // A refusal before the reconnect leaves the device's requests waiting for a later resume.
        open_active_scheduler(&identity.path.get_name())
            .map_err(describe_error("disabling the I/O scheduler"))?;
        for _ in 0..BUSY_RETRY_COUNT {
            let (kernel_socket, connection) = DeviceConnection::create(gateway, false)?;
            self.reconfigure_device(gateway, identity, Some(kernel_socket)).await?;
            if !(connection.is_closed)() {
                return Ok(connection);
            }
            gateway.get_runtime().sleep(BUSY_RETRY_DELAY).await;
        }
        Err(DeviceError::StillConnected(identity.path))
    }

    pub async fn disconnect_device(&self, path: DevicePath) -> Result<(), DeviceError> {
        let result =
            self.run_command(move |netlink| disconnect_and_reset(netlink, path.index)).await;
        result.map_err(describe_error("NBD_CMD_DISCONNECT"))
    }

    /// A command can wait for the device's requests, so it must not block the thread that serves
    /// them.
    async fn run_command<T: Send + 'static>(
        &self,
        command: impl FnOnce(&NbdNetlink) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let netlink = self.netlink.clone();
        tokio::task::spawn_blocking(move || command(&netlink)).await?
    }
}

/// A configuration before the driver has chosen its device. If it is saved before the connect, a
/// later process finds that device.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct PendingDevice {
    backend_identifier: String,
    sector_size: SectorSize,
}

impl PendingDevice {
    pub fn new(gateway: &NbdGateway, sector_size: SectorSize) -> Self {
        let (target, number) = (&gateway.get_config().target, gateway.get_runtime().random_u64());
        Self { backend_identifier: format!("snapdisk:{target}:{number:016x}"), sector_size }
    }

    pub(super) fn match_device(
        &self,
        path: DevicePath,
        identifier: &str,
    ) -> Option<DeviceIdentity> {
        let Self { backend_identifier, sector_size } = self.clone();
        Some(DeviceIdentity { path, backend_identifier, sector_size })
            .filter(|it| it.backend_identifier == identifier)
    }
}

/// One configuration of a device. A later one of the same path has another identity.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DeviceIdentity {
    path: DevicePath,
    pub backend_identifier: String,
    sector_size: SectorSize,
}

impl DeviceIdentity {
    pub fn get_path(&self) -> DevicePath {
        self.path
    }

    pub fn is_configured(&self) -> Result<bool, DeviceError> {
        Ok(read_backend_identifier(self.path)?.as_ref() == Some(&self.backend_identifier))
    }

    /// Returns false only if the configuration is known to have ended.
    fn may_be_configured(&self) -> bool {
        self.is_configured().unwrap_or(true)
    }
}

/// Follows a device from socket to socket, and keeps none of them open.
#[derive(Clone, Default)]
pub struct SocketProbe(Arc<parking_lot::Mutex<Option<WeakProbes>>>);

struct WeakProbes {
    is_closed: Weak<dyn Fn() -> bool + Send + Sync>,
    sampler: Weak<RequestSampler>,
}

impl SocketProbe {
    /// Reports whether the driver has a socket of this process, and has not closed it.
    pub fn is_open(&self) -> bool {
        self.0
            .lock()
            .as_ref()
            .and_then(|it| it.is_closed.upgrade())
            .is_some_and(|is_closed| !is_closed())
    }

    /// Returns `None` unless the socket is open, and has received no modification.
    fn sample_requests(&self) -> Option<RequestSample> {
        let sampler = self.0.lock().as_ref()?.sampler.upgrade()?;
        sampler.take_sample().filter(|_| self.is_open())
    }
}

struct DeviceConnection {
    socket: Arc<UnixStream>,
    /// `None` once it has ended.
    task: Option<Task<ConnectionEnd>>,
    /// The command that passes the other end of `socket` to the driver, until it has returned.
    reconnection: Option<JoinHandle<io::Result<()>>>,
    is_closed: PeerCloseProbe,
    /// Shared with the device's earlier connections.
    probe: SocketProbe,
    /// The last time at which the socket is known to have been open.
    open_at: Instant,
    tracker: RequestTracker,
    sampler: Arc<RequestSampler>,
    /// A stop ends `task`, once that has answered every request that it has begun to read.
    input: Arc<InputControl>,
}

impl DeviceConnection {
    /// Also returns the kernel's end.
    fn create(
        gateway: &NbdGateway,
        is_first_socket: bool,
    ) -> Result<(UnixStream, Self), DeviceError> {
        let (kernel_socket, socket) =
            UnixStream::pair().map_err(describe_error("creating a socket"))?;
        enlarge_send_buffer(&kernel_socket).map_err(describe_error("SO_SNDBUF"))?;
        Ok((kernel_socket, Self::start(gateway, socket, is_first_socket)?))
    }

    fn start(
        gateway: &NbdGateway,
        socket: UnixStream,
        is_first_socket: bool,
    ) -> Result<Self, DeviceError> {
        let (socket, tracker) = (Arc::new(socket), RequestTracker::default());
        let (connection, input) = create_connection(&socket, tracker.clone(), || true)
            .map_err(describe_error("registering a socket"))?;
        let is_closed = connection.is_peer_closed.clone();
        let sampler =
            Arc::new(RequestSampler::new(socket.clone(), tracker.clone(), is_first_socket));
        let task_sampler = sampler.clone();
        let task =
            gateway.serve_transmission(connection, move |it| task_sampler.set_reply_queue(it));
        Ok(Self {
            socket,
            task: Some(task),
            reconnection: None,
            is_closed,
            probe: SocketProbe::default(),
            open_at: Instant::now(),
            tracker,
            sampler,
            input,
        })
    }

    /// Call it once the driver has the other end of `socket`.
    fn update_probe(&self) {
        *self.probe.0.lock() = Some(WeakProbes {
            is_closed: Arc::downgrade(&self.is_closed),
            sampler: Arc::downgrade(&self.sampler),
        });
    }

    async fn start_idle_monitor(&self, gateway: &NbdGateway, path: DevicePath) -> Task<()> {
        let probe = self.probe.clone();
        start_idle_monitor(gateway, path, move || probe.sample_requests()).await
    }

    /// Returns once the device has been disconnected. The driver also closes its socket without that,
    /// as Linux 6.12 does after a signal has interrupted a send, and then gets a new one. Cancel-safe.
    async fn serve_until_disconnected(
        &mut self,
        driver: &Driver,
        identity: &DeviceIdentity,
        gateway: &NbdGateway,
        reconnect_timeout: Duration,
    ) -> Result<(), DeviceError> {
        loop {
            if let Some(reconnection) = &mut self.reconnection {
                let result = reconnection.await.unwrap_or_else(|error| Err(error.into()));
                self.reconnection = None;
                if let Err(error) = result {
                    self.task = None;
                    return Err(describe_error("NBD_CMD_RECONFIGURE")(error));
                }
                self.update_probe();
            }
            let Some(task) = &mut self.task else { return Ok(()) };
            loop {
                let now = Instant::now();
                if !(self.is_closed)() {
                    self.open_at = now;
                }
                let interval = get_socket_check_interval(reconnect_timeout);
                if tokio::time::timeout(interval, &mut *task).await.is_ok() {
                    break;
                }
            }
            self.task = None;
            // A reply fails once the driver has sent DISC, which can end the task before it reads that.
            if self.tracker.drain_until_disconnect(&self.socket) || !identity.may_be_configured() {
                return Ok(());
            }
            let path = identity.path;
            if self.open_at.elapsed() > get_max_reconnect_delay(reconnect_timeout)
                && !gateway.get_export_info().is_read_only()
            {
                return Err(DeviceError::ReconnectTimeout(path));
            }
            tracing::warn!(%path, "the device's connection ended without DISC; replacing it");
            self.start_reconnection(driver, identity, gateway, reconnect_timeout)?;
        }
    }

    /// The current socket must be closed. The driver sends its unanswered requests again.
    fn start_reconnection(
        &mut self,
        driver: &Driver,
        identity: &DeviceIdentity,
        gateway: &NbdGateway,
        reconnect_timeout: Duration,
    ) -> Result<(), DeviceError> {
        let DeviceIdentity { path, backend_identifier, .. } = identity.clone();
        let (kernel_socket, connection) = Self::create(gateway, false)?;
        let netlink = driver.netlink.clone();
        *self = Self { probe: self.probe.clone(), ..connection };
        self.reconnection = Some(tokio::task::spawn_blocking(move || {
            std::thread::sleep(RECONNECT_DELAY);
            let socket = Some(kernel_socket.as_fd());
            netlink.reconfigure(path.index, &backend_identifier, reconnect_timeout, socket)
        }));
        Ok(())
    }
}

pub struct Device {
    _idle_monitor: Task<()>,
    driver: Driver,
    identity: DeviceIdentity,
    /// The volume's size that the device reflects.
    size_bytes: u64,
    connection: DeviceConnection,
    /// How long the driver lets requests wait for a new socket.
    reconnect_timeout: Duration,
    /// Locked while a thread resizes the device, which can wait for all of its requests.
    resize_lock: Arc<Mutex<()>>,
    /// Why a socket that the driver closed was not replaced.
    reconnect_error: Option<DeviceError>,
}

impl Device {
    pub fn get_identity(&self) -> &DeviceIdentity {
        &self.identity
    }

    pub fn get_path(&self) -> DevicePath {
        self.identity.path
    }

    pub fn get_socket_probe(&self) -> SocketProbe {
        self.connection.probe.clone()
    }

    pub fn get_sector_size(&self) -> SectorSize {
        self.identity.sector_size
    }

    /// Answers the requests that have been read, and passes the socket to `replace_program`. If
    /// that returns, this process continues to serve the device. So it does, with the result `None`, if
    /// a request does not complete within [`STOP_TIMEOUT`].
    pub async fn transfer_socket<T>(
        &mut self,
        gateway: &NbdGateway,
        replace_program: impl FnOnce(BorrowedFd<'_>) -> T,
    ) -> Result<Option<T>, DeviceError> {
        let socket =
            self.connection.socket.try_clone().map_err(describe_error("duplicating a socket"))?;
        drop(self.resize_lock.lock().await);
        self.connection.input.set_stopping(true);
        let deadline = tokio::time::Instant::now() + STOP_TIMEOUT;
        let stop = timeout_at(deadline, OptionFuture::from(self.connection.task.as_mut())).await;
        self.connection.task = None;
        if stop.is_err() && !(self.connection.is_closed)() {
            // The ended input cannot be continued while its task owes replies.
            socket.shutdown(Shutdown::Both).map_err(describe_error("shutting down a socket"))?;
            let Self { driver, identity, connection, reconnect_timeout, .. } = self;
            connection.start_reconnection(driver, identity, gateway, *reconnect_timeout)?;
            return Ok(None);
        }
        let is_resumable = timeout_at(deadline, gateway.wait_until_resumable()).await.is_ok();
        let output = (stop.is_ok() && is_resumable).then(|| replace_program(socket.as_fd()));
        let (probe, open_at) = (self.connection.probe.clone(), self.connection.open_at);
        self.connection =
            DeviceConnection { probe, open_at, ..DeviceConnection::start(gateway, socket, false)? };
        self.connection.update_probe();
        Ok(output)
    }

    /// Serves the device again if [`Self::transfer_socket`] has been cancelled.
    pub async fn cancel_transfer(&mut self, gateway: &NbdGateway) -> Result<(), DeviceError> {
        if self.connection.input.is_stopping() {
            self.transfer_socket(gateway, |_| ()).await?;
        }
        Ok(())
    }

    /// Passes the volume's resizes on to the device. Returns when the device has been
    /// disconnected, as by `nbd-client -d`.
    pub async fn wait_until_disconnected(&mut self, gateway: &NbdGateway) {
        while self.follow_resize(gateway).await.is_some() {}
    }

    /// Returns `None` once the device has been disconnected.
    async fn follow_resize(&mut self, gateway: &NbdGateway) -> Option<()> {
        gateway.set_device_size_bytes(self.size_bytes);
        self.serve_during(gateway, gateway.wait_for_resize(self.size_bytes)).await?;
        let guard = self.serve_during(gateway, self.resize_lock.clone().lock_owned()).await?;
        if is_resize_blocking() {
            self.wait_for_short_drain(gateway).await?;
        }
        let DeviceIdentity { path, backend_identifier, sector_size } = self.identity.clone();
        let volume_size_bytes = gateway.get_export_info().size_bytes;
        let size_bytes = get_device_size_bytes(sector_size, volume_size_bytes);
        let driver = self.driver.clone();
        let resize = driver.run_command(move |netlink| {
            let _guard = guard;
            netlink.resize(path.index, &backend_identifier, size_bytes)
        });
        match self.serve_during(gateway, resize).await? {
            Ok(()) => tracing::info!(%path, size_bytes, "resized the device"),
            Err(error) => tracing::error!(%path, size_bytes, %error, "resize failed"),
        }
        self.size_bytes = volume_size_bytes;
        Some(())
    }

    async fn wait_for_short_drain(&mut self, gateway: &NbdGateway) -> Option<()> {
        let path = self.identity.path;
        let mut load = RequestLoad::measure_device(path);
        for poll_index in 0_u64.. {
            // The driver does not count the requests that wait for a new socket.
            if self.connection.reconnection.is_none()
                && !(self.connection.is_closed)()
                && gateway.get_statistics().current_stall_duration.is_zero()
                && load.is_drain_short()
            {
                break;
            }
            if poll_index == DRAIN_WARNING_POLL_COUNT {
                tracing::warn!(%path, "the resize waits until the device is idle or its requests are fast");
            }
            self.serve_during(gateway, tokio::time::sleep(DRAIN_POLL_INTERVAL)).await?;
        }
        Some(())
    }

    /// Returns `None` if the device is disconnected before `future` completes.
    async fn serve_during<T>(
        &mut self,
        gateway: &NbdGateway,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let timeout = self.reconnect_timeout;
        let Self { driver, identity, connection, .. } = self;
        tokio::select! {
            biased;
            result = connection.serve_until_disconnected(driver, identity, gateway, timeout) => {
                self.reconnect_error = result.err();
                None
            }
            output = future => Some(output),
        }
    }

    pub fn has_scheduler(&self) -> bool {
        !matches!(open_active_scheduler(&self.identity.path.get_name()), Ok(None))
    }

    /// Waits for the device's requests if it has an I/O scheduler. Call it before announcing the device.
    pub async fn disable_scheduler(
        &mut self,
        gateway: &NbdGateway,
        create_command: CommandFactory,
    ) -> Result<(), DeviceError> {
        gateway.set_device_size_bytes(self.size_bytes);
        self.serve_operation(gateway, create_command, DeviceOperation::DisableScheduler).await
    }

    /// Replaces the partitions of the device's previous volume. Call it before announcing the device.
    pub async fn scan_partitions(
        &mut self,
        gateway: &NbdGateway,
        create_command: CommandFactory,
    ) -> Result<(), DeviceError> {
        gateway.set_device_size_bytes(self.size_bytes);
        self.serve_operation(gateway, create_command, DeviceOperation::ScanPartitions).await
    }

    /// Writes back what the kernel caches for the device, also for filesystems that are mounted.
    pub async fn write_back(
        &mut self,
        gateway: &NbdGateway,
        create_command: CommandFactory,
    ) -> Result<(), DeviceError> {
        self.serve_operation(gateway, create_command, DeviceOperation::WriteBack).await
    }

    /// Serves the device during `operation`. A closed socket is replaced: only DISC, or the end of the
    /// configuration, shows that someone else has disconnected the device.
    async fn serve_operation(
        &mut self,
        gateway: &NbdGateway,
        create_command: CommandFactory,
        operation: DeviceOperation,
    ) -> Result<(), DeviceError> {
        let timeout = self.reconnect_timeout;
        let Self { driver, identity, connection, reconnect_error, .. } = self;
        if connection.task.is_some() {
            let mut run = std::pin::pin!(run_in_child_process(create_command, identity, operation));
            tokio::select! {
                biased;
                result = connection.serve_until_disconnected(driver, identity, gateway, timeout) => match result {
                    Ok(()) => return run.await,
                    Err(error) => *reconnect_error = Some(error),
                },
                result = &mut run => return result,
            }
        }
        reconnect_error.take().filter(|_| identity.may_be_configured()).map_or(Ok(()), Err)
    }

    /// Fails the device's remaining requests. It can be used again once it has been unmounted.
    /// `is_draining` says that the gateway still reads every request.
    pub async fn disconnect(
        mut self,
        is_draining: bool,
        create_command: CommandFactory,
    ) -> Result<(), DeviceError> {
        let path = self.identity.path;
        if matches!(read_backend_identifier(path), Ok(None)) {
            reset_request_timeout(path.index);
        }
        if !is_draining {
            // A blocked sender in the kernel holds a lock that the disconnect needs.
            let result = self.connection.socket.shutdown(Shutdown::Both);
            result.map_err(describe_error("shutting down a socket"))?;
        }
        // After the disconnect, it would revive the device.
        OptionFuture::from(self.connection.reconnection.take()).await;
        run_in_child_process(create_command, &self.identity, DeviceOperation::Disconnect).await
    }
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub enum DeviceOperation {
    /// The driver requeues a request if a signal interrupts its transmission. An I/O scheduler can then
    /// change its tag, although its header has been sent, and the reply completes another request.
    DisableScheduler,
    /// The driver keeps the partitions of a device's previous volume until the next scan.
    ScanPartitions,
    WriteBack,
    /// A step of the write-back, for the named device, which may be unrelated and stalled.
    Flush(String),
    Disconnect,
}

/// Returns a command whose process calls `run_device_operation` with these arguments.
pub type CommandFactory = fn(&DeviceIdentity, DeviceOperation) -> Command;

/// Waits while the process is at a resource limit. The write-back has no timeout, since the detach
/// that follows it discards the kernel's caches. Its caller can abandon it.
async fn run_in_child_process(
    create_command: CommandFactory,
    identity: &DeviceIdentity,
    operation: DeviceOperation,
) -> Result<(), DeviceError> {
    let (start, mut has_warned) = (Instant::now(), false);
    loop {
        let result = try_run_in_child_process(create_command, identity, &operation).await;
        let may_retry =
            matches!(operation, DeviceOperation::WriteBack) || start.elapsed() < RESOURCE_TIMEOUT;
        match result {
            Err(error) if may_retry && error.is_resource_exhausted() => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(path = %identity.path, "waiting for free resources: {error}");
                }
                tokio::time::sleep(RESOURCE_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

async fn try_run_in_child_process(
    create_command: CommandFactory,
    identity: &DeviceIdentity,
    operation: &DeviceOperation,
) -> Result<(), DeviceError> {
    if !identity.is_configured()? {
        return Ok(());
    }
    let mut command = create_command(identity, operation.clone());
    let run = async {
        let output = tokio::task::spawn_blocking(move || command.output()).await??;
        let message =
            format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
        output.status.success().then_some(()).ok_or(io::Error::other(message))
    };
    run.await.map_err(describe_error(match operation {
        DeviceOperation::DisableScheduler => "disabling the I/O scheduler",
        DeviceOperation::ScanPartitions => "the partition scan",
        DeviceOperation::WriteBack | DeviceOperation::Flush(_) => "the write-back",
        DeviceOperation::Disconnect => "the disconnect",
    }))
}

fn set_request_timeout(index: u32, timeout: Duration) -> io::Result<()> {
    fs::write(format!("/sys/block/nbd{index}/queue/io_timeout"), timeout.as_millis().to_string())
}

fn reset_request_timeout(index: u32) {
    if let Err(error) = set_request_timeout(index, DEFAULT_REQUEST_TIMEOUT) {
        tracing::warn!(%error, "cannot reset io_timeout of nbd{index}");
    }
}

fn disconnect_and_reset(netlink: &NbdNetlink, index: u32) -> io::Result<()> {
    // After the disconnect, the device may have its next user.
    reset_request_timeout(index);
    netlink.disconnect(index)
}

/// udev, or a gateway that is ending, can have a disconnected device open for a moment.
fn connect_when_closed(
    netlink: &NbdNetlink,
    parameters: &ConnectParameters<'_>,
) -> io::Result<u32> {
    for _ in 0..BUSY_RETRY_COUNT {
        match netlink.connect(parameters) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                std::thread::sleep(BUSY_RETRY_DELAY);
            }
            result => return result,
        }
    }
    netlink.connect(parameters)
}

/// Returns `None` only if the device has no configuration.
pub(super) fn read_backend_identifier(path: DevicePath) -> Result<Option<String>, DeviceError> {
    let identifier =
        ignore_absence(fs::read_to_string(format!("/sys/block/nbd{}/backend", path.index)))
            .map_err(describe_error("reading the device's backend identifier"))?;
    Ok(identifier.map(|it| it.trim_end().to_owned()))
}
