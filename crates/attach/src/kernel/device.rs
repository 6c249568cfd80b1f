//! A kernel block device whose requests go to a gateway in this process.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use rustix::thread::{CapabilitySet, capabilities};
use snapdisk_runtime::{Connection, PeerCloseProbe, Task};

use super::device_path::DevicePath;
use super::error::{DeviceError, describe_error};
use super::netlink::{ConnectParameters, NbdNetlink};
use super::sector_size::SectorSize;
use super::write_back::write_back_device;
use crate::nbd_gateway::NbdGateway;

/// The kernel's request timeout exceeds the stall timeout by this much, so that the kernel never
/// resends a request to a running gateway. It only fails the requests of a killed one.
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
    /// It never resumes a device that is still open: the gateway that served it may have lost
    /// writes that its filesystem relies on.
    pub async fn connect_device(
        &self,
        gateway: &NbdGateway,
        path: Option<DevicePath>,
        sector_size: SectorSize,
    ) -> Result<Device, DeviceError> {
        let export = gateway.get_export_info();
        let config = gateway.get_config();
        if config.stall_timeout > MAX_STALL_TIMEOUT {
            return Err(DeviceError::StallTimeoutTooLong {
                timeout: config.stall_timeout,
                limit: MAX_STALL_TIMEOUT,
            });
        }
        let backend_identifier = format!("snapdisk:{}", config.target);
        if let Some(path) = path
            && config.is_forced
            && read_backend_identifier(path).is_some_and(|found| found == backend_identifier)
        {
            // The forced attach has fenced the gateway of this device, if it still runs.
            self.disconnect_device(path).await?;
        }
        let (kernel_socket, connection) =
            create_connection().map_err(describe_error("creating a socket"))?;
        let is_closed = connection.is_peer_closed.clone();
        let connection = gateway.serve_transmission(connection);
        let request_timeout = config.stall_timeout + REQUEST_TIMEOUT_MARGIN;
        let identifier = backend_identifier.clone();
        let result = self.run_command(move |netlink| {
            connect_when_closed(
                netlink,
                &ConnectParameters {
                    index: path.map(|path| path.index),
                    size_bytes: sector_size.get_device_size_bytes(export.size_bytes),
                    block_size_bytes: sector_size.get_bytes(),
                    request_timeout,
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
        Ok(Device {
            driver: self.clone(),
            path: DevicePath { index },
            backend_identifier,
            initial_size_bytes: export.size_bytes,
            sector_size,
            connection,
            is_closed,
        })
    }

    pub(super) async fn disconnect_device(&self, path: DevicePath) -> Result<(), DeviceError> {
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

pub struct Device {
    driver: Driver,
    path: DevicePath,
    backend_identifier: String,
    initial_size_bytes: u64,
    sector_size: SectorSize,
    connection: Task<()>,
    is_closed: PeerCloseProbe,
}

impl Device {
    pub fn get_path(&self) -> DevicePath {
        self.path
    }

    pub fn get_sector_size(&self) -> SectorSize {
        self.sector_size
    }

    /// Passes the volume's resizes on to the device. Returns when the kernel has closed the
    /// connection, as it does after `nbd-client -d`.
    pub async fn wait_until_disconnected(&mut self, gateway: &NbdGateway) {
        let sector_size = self.sector_size;
        let Self { driver, path, backend_identifier, initial_size_bytes, connection, .. } = self;
        let follow_resizes = async {
            let mut size_bytes = *initial_size_bytes;
            loop {
                size_bytes = gateway.wait_for_resize(size_bytes).await;
                let size_bytes = sector_size.get_device_size_bytes(size_bytes);
                let (index, identifier) = (path.index, backend_identifier.clone());
                let resize =
                    move |netlink: &NbdNetlink| netlink.resize(index, &identifier, size_bytes);
                match driver.run_command(resize).await {
                    Ok(()) => tracing::info!(%path, size_bytes, "resized the device"),
                    Err(error) => tracing::error!(%path, size_bytes, %error, "resize failed"),
                }
            }
        };
        tokio::select! {
            biased;
            () = connection => {}
            () = follow_resizes => {}
        }
    }

    /// Writes back what the kernel caches for the device, also for filesystems that are mounted.
    pub async fn write_back(&self) -> Result<(), DeviceError> {
        let name = format!("nbd{}", self.path.index);
        let result = self.run_if_connected(move |_| write_back_device(&name)).await;
        result.map_err(describe_error("BLKFLSBUF"))
    }

    /// Fails the device's remaining requests. It can be used again once it has been unmounted.
    pub async fn disconnect(self) -> Result<(), DeviceError> {
        let index = self.path.index;
        let result = self.run_if_connected(move |netlink| netlink.disconnect(index)).await;
        result.map_err(describe_error("NBD_CMD_DISCONNECT"))
    }

    /// A device that someone else has disconnected may already belong to another process. While
    /// it is open, the driver does not reassign it, so the check holds until `command` returns.
    async fn run_if_connected(
        &self,
        command: impl FnOnce(&NbdNetlink) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (path, is_closed) = (self.path.to_string(), self.is_closed.clone());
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

/// Returns the kernel's end of a device's connection, and the gateway's.
fn create_connection() -> io::Result<(UnixStream, Connection)> {
    let (kernel_socket, socket) = UnixStream::pair()?;
    socket.set_nonblocking(true)?;
    Ok((kernel_socket, tokio::net::UnixStream::from_std(socket)?.try_into()?))
}

pub(super) fn read_backend_identifier(path: DevicePath) -> Option<String> {
    let identifier = fs::read_to_string(format!("/sys/block/nbd{}/backend", path.index)).ok()?;
    Some(identifier.trim_end().to_owned())
}
