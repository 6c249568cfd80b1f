//! Opens a block device by the number that sysfs reports for it.
//!
//! Sysfs lists the devices of the whole host. A container's `/dev` may lack their nodes, or have
//! nodes of the same names for other devices.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use rustix::fs::{FileType, Mode, OFlags, major, makedev, minor, mknodat, open, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

/// `name` is a device's name in sysfs, such as `nbd0p1`.
pub(super) fn read_device_number(name: &str) -> io::Result<u64> {
    let text = fs::read_to_string(format!("/sys/class/block/{name}/dev"))?;
    let parse_number = || {
        let (major, minor) = text.trim().split_once(':')?;
        Some(makedev(major.parse().ok()?, minor.parse().ok()?))
    };
    parse_number().ok_or_else(|| io::Error::other(format!("{name} has device number {text:?}")))
}

/// Returns `/dev/NAME`, or an error unless that path denotes the device `name`.
pub(super) fn find_device_node(name: &str) -> io::Result<String> {
    let (path, number) = (format!("/dev/{name}"), read_device_number(name)?);
    if fs::metadata(&path).is_ok_and(|it| it.file_type().is_block_device() && it.rdev() == number) {
        return Ok(path);
    }
    let (major, minor) = (major(number), minor(number));
    Err(io::Error::other(format!("{path} is not the block device {major}:{minor}")))
}

/// Opens the device `name` for reading. Without its node in `/dev`, this needs `CAP_MKNOD`.
pub(super) fn open_device(name: &str, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDONLY | OFlags::CLOEXEC;
    if let Ok(path) = find_device_node(name) {
        return Ok(open(path, flags, Mode::empty())?.into());
    }
    // The mount has no path, and ends with its last descriptor.
    let context = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let mount = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    mknodat(&mount, name, FileType::BlockDevice, Mode::RUSR, read_device_number(name)?)?;
    Ok(openat(&mount, name, flags, Mode::empty())?.into())
}
