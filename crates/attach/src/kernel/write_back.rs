//! Writes back what the kernel caches for a block device.
//!
//! `BLKFLSBUF` covers one device and the filesystem that is mounted directly on it. Partitions and
//! stacked devices have their own caches. `sync` would cover them all, but it also waits for
//! unrelated devices, such as that of a killed gateway.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::ioctl::{Getter, NoArg, Opcode, ioctl, opcode};

/// `BLKFLSBUF` of `<linux/fs.h>`.
const FLUSH_BUFFERS: Opcode = opcode::none(0x12, 97);
/// `LOOP_GET_STATUS64` of `<linux/loop.h>`.
const GET_LOOP_STATUS: Opcode = 0x4C05;

/// `struct loop_info64` of `<linux/loop.h>`.
#[repr(C)]
struct LoopStatus {
    /// The device of the backing file's filesystem.
    filesystem_device: u64,
    _inode: u64,
    /// The device that the backing file denotes, or 0 for a regular file.
    backing_device: u64,
    _rest: [u64; 26],
}

/// Writes back the device `name`, such as `nbd0`, after the devices that write to it: its
/// partitions, its holders (dm-crypt, LVM, RAID), and the loop devices on it or on its files.
pub fn write_back_device(name: &str) -> io::Result<()> {
    let directory = Path::new("/sys/class/block").join(name);
    let partitions = list_directory(&directory).filter(|path| path.join("partition").exists());
    let holders = list_directory(&directory.join("holders"));
    let path = format!("/dev/{name}");
    let device_number = fs::metadata(&path).map(|metadata| metadata.rdev());
    let loop_devices = list_directory(Path::new("/sys/block")).filter(|directory| {
        device_number.as_ref().is_ok_and(|&number| is_loop_device_on(directory, number))
    });
    let mut result = Ok(());
    for upper_device in partitions.chain(holders).chain(loop_devices) {
        let upper_name = upper_device.file_name().unwrap_or_default().to_string_lossy();
        result = result.and(write_back_device(&upper_name));
    }
    // The kernel does not associate a btrfs superblock with its devices, so BLKFLSBUF skips it.
    if list_directory(Path::new("/sys/fs/btrfs")).any(|it| it.join("devices").join(name).exists()) {
        // Its files have no device number either. The first call writes back their loop devices.
        rustix::fs::sync();
        rustix::fs::sync();
    }
    let flushed = File::open(&path).and_then(|device| flush_buffers(&device));
    result.and(flushed.map_err(|error| io::Error::new(error.kind(), format!("{path}: {error}"))))
}

/// A missing directory has no entries.
fn list_directory(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

#[allow(unsafe_code)]
fn flush_buffers(device: &File) -> io::Result<()> {
    // SAFETY: BLKFLSBUF takes no argument, and accesses no memory of this process.
    Ok(unsafe { ioctl(device, NoArg::<FLUSH_BUFFERS>::new()) }?)
}

/// `directory` is that of any block device in sysfs.
fn is_loop_device_on(directory: &Path, device_number: u64) -> bool {
    let path = Path::new("/dev").join(directory.file_name().unwrap_or_default());
    directory.join("loop").exists()
        && File::open(&path)
            .and_then(|device| read_loop_status(&device))
            .inspect_err(|error| tracing::warn!(%error, "cannot inspect {}", path.display()))
            .is_ok_and(|it| [it.filesystem_device, it.backing_device].contains(&device_number))
}

#[allow(unsafe_code)]
fn read_loop_status(device: &File) -> io::Result<LoopStatus> {
    // SAFETY: LOOP_GET_STATUS64 writes all 232 bytes of a `loop_info64`, and nothing else.
    Ok(unsafe { ioctl(device, Getter::<GET_LOOP_STATUS, LoopStatus>::new()) }?)
}
