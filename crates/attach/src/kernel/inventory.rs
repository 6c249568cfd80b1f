//! The devices that gateways have connected on this host, whether or not those still run.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use rustix::fs::OFlags;

use super::device::{DeviceIdentity, Driver, PendingDevice, read_backend_identifier};
use super::device_node::open_device;
use super::device_path::DevicePath;
use super::error::{DeviceError, describe_error};
use super::write_back::{LoopUse, detect_loop_use, get_device_name, list_directory};

/// The first open after a connect or a resize scans the partitions, which waits for the dead gateway
/// until the disconnect. With `O_EXCL`, the open of a mounted device fails before that scan.
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
/// The result of this open decides nothing.
const FORCED_OPEN_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct ConnectedDevice {
    pub path: DevicePath,
    /// `NAME` or `NAME@SNAPSHOT`.
    pub target: String,
    pub backend_identifier: String,
}

/// Needs no privilege. The devices of other programs are not listed.
pub fn list_connected_devices() -> Result<Vec<ConnectedDevice>, DeviceError> {
    let directories = match list_directory("/sys/block".as_ref()) {
        // A sandbox that denies access to sysfs can use only sockets.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Vec::new(),
        result => result.map_err(describe_error("listing /sys/block"))?,
    };
    let mut devices = Vec::new();
    for directory in directories {
        if let Ok(path) = format!("/dev/{}", get_device_name(&directory)).parse()
            && let Some(backend_identifier) = read_backend_identifier(path)?
            && let Some(suffix) = backend_identifier.strip_prefix("snapdisk:")
            && let Some(target) = suffix.split([':', '+']).next().map(str::to_owned)
        {
            devices.push(ConnectedDevice { path, target, backend_identifier });
        }
    }
    Ok(devices)
}

impl PendingDevice {
    /// Returns the device that the driver has connected for it.
    pub fn find_device(&self) -> Result<Option<DeviceIdentity>, DeviceError> {
        let devices = list_connected_devices()?;
        Ok(devices.iter().find_map(|it| self.match_device(it.path, &it.backend_identifier)))
    }
}

impl Driver {
    /// Disconnects the device of a dead gateway. With `is_forced`, it may be mounted.
    pub async fn free_device(
        &self,
        device: &ConnectedDevice,
        is_forced: bool,
    ) -> Result<(), DeviceError> {
        self.disconnect_backend(device.path, &device.backend_identifier, is_forced).await
    }

    /// Disconnects `path` if it still has `backend_identifier`.
    pub(super) async fn disconnect_backend(
        &self,
        path: DevicePath,
        backend_identifier: &str,
        is_forced: bool,
    ) -> Result<(), DeviceError> {
        // A loop device does not claim its backing device, so `O_EXCL` does not detect it.
        if !is_forced {
            match detect_loop_use(&path.get_name())
                .map_err(describe_error("listing loop devices"))?
            {
                LoopUse::Unused => {}
                LoopUse::Used => return Err(DeviceError::Mounted(path)),
                LoopUse::Unknown(name) => return Err(DeviceError::InaccessibleLoop { path, name }),
            }
        }
        let (flags, timeout) = match is_forced {
            true => (OFlags::empty(), FORCED_OPEN_TIMEOUT),
            false => (OFlags::EXCL, OPEN_TIMEOUT),
        };
        // While the device is open, the driver does not reassign it.
        let (sender, receiver) = mpsc::channel();
        let open = move || drop(sender.send(open_device(&path.get_name(), flags)));
        std::thread::Builder::new().spawn(open).map_err(describe_error("starting a thread"))?;
        let _file = receiver.recv_timeout(timeout).ok().transpose().map_err(|cause| match cause
            .kind()
        {
            io::ErrorKind::ResourceBusy => DeviceError::Mounted(path),
            _ => describe_error("opening the device")(cause),
        })?;
        if read_backend_identifier(path)?.as_deref() == Some(backend_identifier) {
            self.disconnect_device(path).await?;
        }
        Ok(())
    }
}
