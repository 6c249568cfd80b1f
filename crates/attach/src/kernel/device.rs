//! A kernel block device whose requests go to a gateway in this process.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use rustix::thread::{CapabilitySet, capabilities};
use snapdisk_runtime::{PeerCloseProbe, Task};
use tokio::sync::oneshot;

use super::device_path::DevicePath;
use super::error::{DeviceError, describe_error};
use super::netlink::{ConnectParameters, NbdNetlink};
use super::sector_size::SectorSize;
use super::socket::{create_connection, enlarge_send_buffer};
use super::write_back::write_back_device;
use crate::nbd_gateway::NbdGateway;

/// The interval at which the kernel checks whether a request's socket has been replaced. It adds
/// up to 1.28 s, so a resume that misses the first check stalls for that and twice this interval. The
/// kernel logs each request that takes longer, so the interval exceeds a typical flush.
const RESEND_INTERVAL: Duration = Duration::from_millis(200);

/// For a gateway that cannot resume, the kernel's request timeout exceeds the stall timeout by this
/// much, so that it only fails the requests of a killed gateway.
const REQUEST_TIMEOUT_MARGIN: Duration = Duration::from_secs(60);

/// The driver keeps its timeout in 32-bit jiffies, which limits it to 24 days at 1,000 Hz.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);

const BUSY_RETRY_COUNT: usize = 10;
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(200);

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
        sector_size: SectorSize,
        is_resumable: bool,
    ) -> Result<Device, DeviceError> {
        let export = gateway.get_export_info();
        let config = gateway.get_config();
        if config.stall_timeout > MAX_STALL_TIMEOUT {
            return Err(DeviceError::StallTimeoutTooLong {
                timeout: config.stall_timeout,
                limit: MAX_STALL_TIMEOUT,
            });
        }
        let backend_identifier =
            format!("snapdisk:{}:{:016x}", config.target, gateway.get_runtime().random_u64());
        let (kernel_socket, connection) = DeviceConnection::create(gateway)?;
        let (request_timeout, reconnect_timeout) = match is_resumable {
            true => (Duration::ZERO, config.stall_timeout),
            false => (config.stall_timeout + REQUEST_TIMEOUT_MARGIN, Duration::ZERO),
        };
        let identifier = backend_identifier.clone();
        let result = self.run_command(move |netlink| {
            connect_when_closed(
                netlink,
                &ConnectParameters {
                    index: path.map(|path| path.index),
                    size_bytes: sector_size.get_device_size_bytes(export.size_bytes),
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
        let timer_path = format!("/sys/block/nbd{index}/queue/io_timeout");
        if is_resumable
            && let Err(error) = fs::write(&timer_path, RESEND_INTERVAL.as_millis().to_string())
        {
            tracing::warn!(%error, "cannot write {timer_path}: a resume after a crash can take 30 s");
        }
        let identity =
            DeviceIdentity { path: DevicePath { index }, backend_identifier, sector_size };
        Ok(Device { driver: self.clone(), identity, size_bytes: export.size_bytes, connection })
    }

    /// Connects the device of an earlier process to `gateway`, which has resumed its attachment.
    pub async fn resume_device(
        &self,
        gateway: &NbdGateway,
        identity: DeviceIdentity,
        inherited_socket: Option<UnixStream>,
    ) -> Result<Device, DeviceError> {
        let connection = match inherited_socket {
            Some(socket) => DeviceConnection::start(gateway, socket)?,
            None => self.replace_socket(gateway, &identity).await?,
        };
        // The volume may have been resized meanwhile.
        let sector_count =
            fs::read_to_string(format!("/sys/block/nbd{}/size", identity.path.index));
        let size_bytes = sector_count.unwrap_or_default().trim().parse().unwrap_or(0u64) * 512;
        Ok(Device { driver: self.clone(), identity, size_bytes, connection })
    }

    async fn replace_socket(
        &self,
        gateway: &NbdGateway,
        identity: &DeviceIdentity,
    ) -> Result<DeviceConnection, DeviceError> {
        for _ in 0..BUSY_RETRY_COUNT {
            let (kernel_socket, connection) = DeviceConnection::create(gateway)?;
            let DeviceIdentity { path, backend_identifier, .. } = identity.clone();
            self.run_command(move |netlink| {
                netlink.reconnect(path.index, &backend_identifier, kernel_socket.as_fd())
            })
            .await
            .map_err(describe_error("NBD_CMD_RECONFIGURE"))?;
            if !(connection.is_closed)() {
                return Ok(connection);
            }
            gateway.get_runtime().sleep(BUSY_RETRY_DELAY).await;
        }
        Err(DeviceError::StillConnected(identity.path))
    }

    pub async fn disconnect_device(&self, path: DevicePath) -> Result<(), DeviceError> {
        let result = self.run_command(move |netlink| netlink.disconnect(path.index)).await;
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

    pub fn is_configured(&self) -> bool {
        read_backend_identifier(self.path).as_ref() == Some(&self.backend_identifier)
    }
}

struct DeviceConnection {
    socket: UnixStream,
    task: Task<()>,
    is_closed: PeerCloseProbe,
    /// Dropping it ends `task`, once that has answered every request that it has begun to read.
    stop_guard: Option<oneshot::Sender<()>>,
}

impl DeviceConnection {
    /// Also returns the kernel's end.
    fn create(gateway: &NbdGateway) -> Result<(UnixStream, Self), DeviceError> {
        let (kernel_socket, socket) =
            UnixStream::pair().map_err(describe_error("creating a socket"))?;
        enlarge_send_buffer(&kernel_socket).map_err(describe_error("SO_SNDBUF"))?;
        Ok((kernel_socket, Self::start(gateway, socket)?))
    }

    fn start(gateway: &NbdGateway, socket: UnixStream) -> Result<Self, DeviceError> {
        let (connection, stop_guard) =
            create_connection(&socket, || true).map_err(describe_error("registering a socket"))?;
        let is_closed = connection.is_peer_closed.clone();
        let task = gateway.serve_transmission(connection);
        Ok(Self { socket, task, is_closed, stop_guard: Some(stop_guard) })
    }
}

pub struct Device {
    driver: Driver,
    identity: DeviceIdentity,
    /// The volume's size that the device reflects.
    size_bytes: u64,
    connection: DeviceConnection,
}

impl Device {
    pub fn get_identity(&self) -> &DeviceIdentity {
        &self.identity
    }

    pub fn get_path(&self) -> DevicePath {
        self.identity.path
    }

    pub fn get_sector_size(&self) -> SectorSize {
        self.identity.sector_size
    }

    /// Answers the requests that have been read, and passes the socket to `replace_program`. If
    /// that returns, this process continues to serve the device.
    pub async fn transfer_socket<T>(
        &mut self,
        gateway: &NbdGateway,
        replace_program: impl FnOnce(BorrowedFd<'_>) -> T,
    ) -> Result<T, DeviceError> {
        let socket =
            self.connection.socket.try_clone().map_err(describe_error("duplicating a socket"))?;
        self.connection.stop_guard.take();
        (&mut self.connection.task).await;
        gateway.wait_until_resumable().await;
        let output = replace_program(socket.as_fd());
        self.connection = DeviceConnection::start(gateway, socket)?;
        Ok(output)
    }

    /// Passes the volume's resizes on to the device. Returns when the kernel has closed the
    /// connection, as it does after `nbd-client -d`.
    pub async fn wait_until_disconnected(&mut self, gateway: &NbdGateway) {
        let Self { driver, identity, size_bytes: known_size_bytes, connection } = self;
        let DeviceIdentity { path, backend_identifier, sector_size } = identity;
        let follow_resizes = async {
            loop {
                let volume_size_bytes = gateway.wait_for_resize(*known_size_bytes).await;
                let size_bytes = sector_size.get_device_size_bytes(volume_size_bytes);
                let (index, identifier) = (path.index, backend_identifier.clone());
                let resize =
                    move |netlink: &NbdNetlink| netlink.resize(index, &identifier, size_bytes);
                match driver.run_command(resize).await {
                    Ok(()) => tracing::info!(%path, size_bytes, "resized the device"),
                    Err(error) => tracing::error!(%path, size_bytes, %error, "resize failed"),
                }
                *known_size_bytes = volume_size_bytes;
            }
        };
        tokio::select! {
            biased;
            () = &mut connection.task => {}
            () = follow_resizes => {}
        }
    }

    /// Writes back what the kernel caches for the device, also for filesystems that are mounted.
    pub async fn write_back(&self) -> Result<(), DeviceError> {
        let name = format!("nbd{}", self.identity.path.index);
        let result = self.run_if_connected(move |_| write_back_device(&name)).await;
        result.map_err(describe_error("BLKFLSBUF"))
    }

    /// Fails the device's remaining requests. It can be used again once it has been unmounted.
    pub async fn disconnect(self) -> Result<(), DeviceError> {
        let index = self.identity.path.index;
        let result = self.run_if_connected(move |netlink| netlink.disconnect(index)).await;
        result.map_err(describe_error("NBD_CMD_DISCONNECT"))
    }

    /// A device that someone else has disconnected may already belong to another process. While
    /// it is open, the driver does not reassign it, so the check holds until `command` returns.
    async fn run_if_connected(
        &self,
        command: impl FnOnce(&NbdNetlink) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (path, is_closed) = (self.get_path().to_string(), self.connection.is_closed.clone());
        if is_closed() {
            return Ok(());
        }
        let run = move |netlink: &NbdNetlink| {
            let _file = File::open(path);
            if is_closed() { Ok(()) } else { command(netlink) }
        };
        self.driver.run_command(run).await
    }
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

pub(super) fn read_backend_identifier(path: DevicePath) -> Option<String> {
    let identifier = fs::read_to_string(format!("/sys/block/nbd{}/backend", path.index)).ok()?;
    Some(identifier.trim_end().to_owned())
}
