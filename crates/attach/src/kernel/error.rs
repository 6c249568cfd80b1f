//! The errors of a kernel device.

use std::io;
use std::time::Duration;

use rustix::io::Errno;
use snapdisk_block::BlockError;
use snapdisk_gateway::GatewayError;

use super::device_path::DevicePath;

#[derive(Debug, thiserror::Error)]
pub enum DeviceError {
    #[error("invalid sector size {0:?}: expected 512 or 4096")]
    InvalidSectorSize(String),
    #[error(
        "the volume's partition table, whose first partition starts at sector {first_sector}, may \
         count in either sector size: pass --sector-size 512 or --sector-size 4096"
    )]
    AmbiguousSectorSize { first_sector: u64 },
    #[error(
        "the LVM logical volume at offset {offset} has a partition table for 4 KiB sectors: pass \
         --sector-size 4096, or --sector-size 512 if only a virtual machine uses that table"
    )]
    LogicalVolumeTable { offset: u64 },
    #[error(
        "the volume's MBR or container does not show its sector size: pass --sector-size \
         {previous_bytes} if it was created on the volume's last device, or --sector-size \
         {other_bytes} if it is a copy of a disk with such sectors; a volume keeps that value"
    )]
    UncertainSectorSize { previous_bytes: u64, other_bytes: u64 },
    #[error("cannot read or write the record of the volume's sector size: {0}")]
    SectorSizeRecord(GatewayError),
    #[error(
        "cannot read the volume at offset {offset} to detect its sector size: {cause}; pass \
         --sector-size 512 or --sector-size 4096"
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

pub(super) fn describe_error(operation: &'static str) -> impl Fn(io::Error) -> DeviceError {
    move |cause| match Errno::from_io_error(&cause) {
        Some(Errno::PERM) => DeviceError::PermissionDenied,
        _ => DeviceError::System { operation, cause },
    }
}
