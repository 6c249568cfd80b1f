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

use procfs::process::{MountInfo, Process, all_processes};
use rustix::fs::{AtFlags, StatxFlags, major, statx, syncfs};
use rustix::ioctl::{Getter, NoArg, Opcode, ioctl, opcode};

/// `BLKFLSBUF` of `<linux/fs.h>`.
const FLUSH_BUFFERS: Opcode = opcode::none(0x12, 97);
/// `LOOP_GET_STATUS64` of `<linux/loop.h>`.
const GET_LOOP_STATUS: Opcode = 0x4C05;
const LOOP_STATUS_TIMEOUT: Duration = Duration::from_secs(10);

/// `struct loop_info64` of `<linux/loop.h>`.
#[derive(Clone)]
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
pub(super) fn write_back_device(name: &str) -> io::Result<()> {
    write_back_stack(name, &list_loop_devices()?)
}

/// Reports whether the device `name`, or one of its partitions, backs a loop device.
pub(super) fn has_loop_device(name: &str) -> io::Result<bool> {
    let loop_devices = list_loop_devices()?;
    let mut names = list_partitions(name).map(|it| get_device_name(&it)).chain([name.to_owned()]);
    Ok(names.any(|name| !find_upper_loop_devices(&name, &loop_devices).is_empty()))
}

/// Returns the sysfs directories of the partitions of the device `name`.
pub(super) fn list_partitions(name: &str) -> impl Iterator<Item = PathBuf> + use<> {
    let directory = Path::new("/sys/class/block").join(name);
    list_directory(&directory).filter(|path| path.join("partition").exists())
}

fn get_device_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn find_upper_loop_devices(name: &str, loop_devices: &[(PathBuf, LoopStatus)]) -> Vec<PathBuf> {
    let device_number = fs::metadata(format!("/dev/{name}")).map(|metadata| metadata.rdev());
    let directories = loop_devices.iter().filter_map(|(directory, status)| {
        let lower_devices = [status.filesystem_device, status.backing_device];
        lower_devices.contains(device_number.as_ref().ok()?).then(|| directory.clone())
    });
    directories.collect()
}

fn write_back_stack(name: &str, loop_devices: &[(PathBuf, LoopStatus)]) -> io::Result<()> {
    let holders = list_directory(&Path::new("/sys/class/block").join(name).join("holders"));
    let upper_loop_devices = find_upper_loop_devices(name, loop_devices);
    let mut result = Ok(());
    for upper_device in list_partitions(name).chain(holders).chain(upper_loop_devices) {
        result = result.and(write_back_stack(&get_device_name(&upper_device), loop_devices));
    }
    // The kernel does not associate a btrfs superblock with its devices, so BLKFLSBUF skips it.
    let mut filesystems = list_directory(Path::new("/sys/fs/btrfs")).map(|it| it.join("devices"));
    if let Some(devices_directory) = filesystems.find(|it| it.join(name).exists()) {
        result = result.and(write_back_btrfs(&devices_directory, loop_devices));
    }
    let path = format!("/dev/{name}");
    let flushed = File::open(&path).and_then(|device| flush_buffers(&device));
    result.and(flushed.map_err(|error| io::Error::new(error.kind(), format!("{path}: {error}"))))
}

/// `devices_directory` is `/sys/fs/btrfs/UUID/devices`.
fn write_back_btrfs(
    devices_directory: &Path,
    loop_devices: &[(PathBuf, LoopStatus)],
) -> io::Result<()> {
    // Its files have anonymous device numbers, so any loop device on such a file may write to it.
    let (candidates, other_devices): (Vec<_>, Vec<_>) = loop_devices
        .iter()
        .cloned()
        .partition(|(_, it)| it.backing_device == 0 && major(it.filesystem_device) == 0);
    let mut result = Ok(());
    // They can also write to each other. Each pass completes one level.
    for (directory, _) in std::iter::repeat_n(&candidates, candidates.len()).flatten() {
        result = result.and(write_back_stack(&get_device_name(directory), &other_devices));
    }
    // The mount can be in another mount namespace.
    let mut processes =
        Process::myself().into_iter().chain(all_processes().into_iter().flatten().flatten());
    let mount_root = processes.find_map(|process| {
        let mounts = process.mountinfo().ok()?;
        mounts.iter().find_map(|mount| open_btrfs_mount(&process, mount, devices_directory))
    });
    match mount_root {
        Some(mount_root) => syncfs(mount_root)?,
        // No path leads to it, as after `umount --lazy`.
        None => rustix::fs::sync(),
    }
    result
}

/// Returns `None` if `mount` is of another filesystem, or if another mount covers it.
fn open_btrfs_mount(
    process: &Process,
    mount: &MountInfo,
    devices_directory: &Path,
) -> Option<File> {
    let source = mount.mount_source.as_ref().filter(|_| mount.fs_type == "btrfs")?;
    fs::metadata(devices_directory.join(get_device_name(&fs::canonicalize(source).ok()?))).ok()?;
    let mount_point = mount.mount_point.to_str()?.replace(r"\040", " ");
    let root = File::open(format!("/proc/{}/root{mount_point}", process.pid)).ok()?;
    let status = statx(&root, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?;
    (u64::try_from(mount.mnt_id) == Ok(status.stx_mnt_id)).then_some(root)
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
