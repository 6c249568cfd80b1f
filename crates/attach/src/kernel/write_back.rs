//! Writes back what the kernel caches for a block device.
//!
//! `BLKFLSBUF` covers one device and the filesystem that is mounted directly on it. Partitions and
//! stacked devices have their own caches. `sync` would cover them all, but it also waits for
//! unrelated devices, such as that of a killed gateway.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use rustix::ioctl::{Getter, NoArg, Opcode, ioctl, opcode};

/// `BLKFLSBUF` of `<linux/fs.h>`.
const FLUSH_BUFFERS: Opcode = opcode::none(0x12, 97);
/// `LOOP_GET_STATUS64` of `<linux/loop.h>`.
const GET_LOOP_STATUS: Opcode = 0x4C05;
const LOOP_STATUS_TIMEOUT: Duration = Duration::from_secs(10);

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
    write_back_stack(name, &list_loop_devices()?)
}

fn write_back_stack(name: &str, loop_devices: &[(PathBuf, LoopStatus)]) -> io::Result<()> {
    let directory = Path::new("/sys/class/block").join(name);
    let partitions = list_directory(&directory).filter(|path| path.join("partition").exists());
    let holders = list_directory(&directory.join("holders"));
    let path = format!("/dev/{name}");
    let device_number = fs::metadata(&path).map(|metadata| metadata.rdev());
    let upper_loop_devices = loop_devices.iter().filter_map(|(directory, status)| {
        let lower_devices = [status.filesystem_device, status.backing_device];
        lower_devices.contains(device_number.as_ref().ok()?).then(|| directory.clone())
    });
    let mut result = Ok(());
    for upper_device in partitions.chain(holders).chain(upper_loop_devices) {
        let upper_name = upper_device.file_name().unwrap_or_default().to_string_lossy();
        result = result.and(write_back_stack(&upper_name, loop_devices));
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

/// Returns the sysfs directory and the status of each bound loop device. Reading a status waits for
/// the backing file's filesystem, which may be an unrelated one that has stalled.
fn list_loop_devices() -> io::Result<Vec<(PathBuf, LoopStatus)>> {
    let (sender, receiver) = mpsc::sync_channel(0);
    for directory in list_directory(Path::new("/sys/block")).filter(|it| it.join("loop").exists()) {
        let path = Path::new("/dev").join(directory.file_name().unwrap_or_default());
        let sender = sender.clone();
        std::thread::Builder::new().spawn(move || {
            match File::open(&path).and_then(|device| read_loop_status(&device)) {
                Ok(status) => drop(sender.send((directory, status))),
                Err(error) => tracing::warn!(%error, "cannot inspect {}", path.display()),
            }
        })?;
    }
    drop(sender);
    Ok(std::iter::from_fn(|| receiver.recv_timeout(LOOP_STATUS_TIMEOUT).ok()).collect())
}

#[allow(unsafe_code)]
fn read_loop_status(device: &File) -> io::Result<LoopStatus> {
    // SAFETY: LOOP_GET_STATUS64 writes all 232 bytes of a `loop_info64`, and nothing else.
    Ok(unsafe { ioctl(device, Getter::<GET_LOOP_STATUS, LoopStatus>::new()) }?)
}
