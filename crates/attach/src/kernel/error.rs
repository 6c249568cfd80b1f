//! The errors of a kernel device.

use std::io;
use std::time::Duration;

use rustix::io::Errno;
use snapdisk_block::BlockError;
use snapdisk_gateway::GatewayError;

use super::device_path::DevicePath;

#[derive(Debug, thiserror::Error)]
pub enum DeviceError {
    #[error(
        "the sector size is {volume_bytes}, but the content appears to be made for \
         {content_bytes}-byte sectors: run `snapdisk volume set NAME --sector-size \
         {content_bytes}` (for a snapshot, pass that option to attach), or pass --sector-size \
         {volume_bytes} if the size is correct"
    )]
    SectorSizeMismatch { volume_bytes: u64, content_bytes: u64 },
    #[error(
        "the volume has no sector size, and its MBR or container does not show one: pass \
         --sector-size with that of the disk on which it was made, 512 or 4096"
    )]
    UnknownSectorSize,
    #[error("cannot select the sector size: {0}")]
    SectorSizeRecord(GatewayError),
    #[error(
        "cannot read the volume at offset {offset} to check its sector size: {cause}; \
         --sector-size skips the check"
    )]
    UnreadableHeader { offset: u64, cause: BlockError },
    #[error(
        "the kernel's NBD driver is not loaded: run `modprobe nbd`, or use --socket PATH, which \
         needs no driver"
    )]
    DriverMissing,
    #[error(
        "configuring an NBD device needs CAP_SYS_ADMIN: run as root, or use --socket PATH, which \
         needs no privilege"
    )]
    PermissionDenied,
    #[error(
        "without {0}, the gateway of a device can deadlock under memory pressure: grant that \
         capability, or use --socket PATH, which needs no privilege"
    )]
    MissingCapability(&'static str),
    #[error(
        "{0} is in use: omit --device to get a free one or, if its gateway has ended, run \
         `snapdisk host free {0}` and unmount it"
    )]
    Busy(DevicePath),
    #[error("cannot resume {0}: another process still holds its connection")]
    StillConnected(DevicePath),
    #[error(
        "cannot resume {0}: it has been disconnected, as by `nbd-client -d`; unmount or close it, \
         and repeat this command"
    )]
    Disconnected(DevicePath),
    #[error(
        "{0} had no connection for so long that the driver may have failed requests: unmount it, \
         attach again, and mount"
    )]
    ReconnectTimeout(DevicePath),
    #[error(
        "{0} is mounted: run its `attach` command again to resume it, or pass --force to fail its \
         requests"
    )]
    Mounted(DevicePath),
    #[error(
        "{path} may back /dev/{name}, which this process cannot open: run the command with access \
         to the host's devices, or pass --force to fail its requests"
    )]
    InaccessibleLoop { path: DevicePath, name: String },
    #[error("stall timeout {timeout:?} exceeds the limit of {limit:?} for a kernel device")]
    StallTimeoutTooLong { timeout: Duration, limit: Duration },
    #[error("{operation} failed: {cause}")]
    System { operation: &'static str, cause: io::Error },
}

impl DeviceError {
    /// Reports whether a limit on descriptors, processes or memory has caused the error.
    pub(super) fn is_resource_exhausted(&self) -> bool {
        let Self::System { cause, .. } = self else { return false };
        matches!(
            Errno::from_io_error(cause),
            Some(Errno::MFILE | Errno::NFILE | Errno::AGAIN | Errno::NOMEM)
        )
    }
}

/// Returns `None` if the sysfs file of `result` does not exist, or has been removed since its `open`.
/// Any other error, such as `EMFILE`, proves nothing about the file.
pub(super) fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result.as_ref().err().and_then(Errno::from_io_error) {
        Some(Errno::NOENT | Errno::NODEV) => Ok(None),
        _ => result.map(Some),
    }
}

pub(super) fn describe_error(operation: &'static str) -> impl Fn(io::Error) -> DeviceError {
    move |cause| match Errno::from_io_error(&cause) {
        Some(Errno::PERM) => DeviceError::PermissionDenied,
        _ => DeviceError::System { operation, cause },
    }
}
