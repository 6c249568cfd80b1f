//! Writes back what the kernel caches for a block device.
//!
//! `BLKFLSBUF` covers one device and the filesystem that is mounted directly on it. Partitions and
//! stacked devices have their own caches. `sync` would cover them all, but it also waits for
//! unrelated devices, such as that of a killed gateway, so it is only the fallback for a device
//! that this process cannot open.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use procfs::process::{MountInfo, Process, all_processes};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, major, openat, statx, syncfs};
use rustix::ioctl::{Getter, NoArg, Opcode, ioctl, opcode};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen,
};

use super::device_node::{find_device_node, open_device, read_device_number};
use super::error::ignore_absence;

/// `BLKFLSBUF` of `<linux/fs.h>`.
const FLUSH_BUFFERS: Opcode = opcode::none(0x12, 97);
/// `LOOP_GET_STATUS64` of `<linux/loop.h>`.
const GET_LOOP_STATUS: Opcode = 0x4C05;
const LOOP_STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// A flush that makes no progress for this long, while the gateway's device has no request, waits for
/// another device.
const UNRELATED_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Of loop devices whose lower devices are unknown, and that are on each other.
const MAX_NESTING_DEPTH: usize = 4;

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

/// The bound loop devices of the host, by their sysfs directories.
#[derive(Default)]
struct LoopDevices {
    statuses: Vec<(PathBuf, LoopStatus)>,
    /// Those that this process cannot open, as in a container that may use only some devices.
    inaccessible: Vec<PathBuf>,
}

/// Writes back the device `name`, such as `nbd0`, after the devices that write to it: its
/// partitions, its holders (dm-crypt, LVM, RAID), and the loop devices on it or on its files.
/// `create_flush_command` returns a command whose process calls [`flush_device`].
pub(super) fn write_back_device(
    name: &str,
    create_flush_command: impl Fn(&str) -> Command,
) -> io::Result<()> {
    let LoopDevices { statuses: loop_devices, inaccessible } = list_loop_devices()?;
    // Any of them may write to `name`, directly or through each other.
    for _ in inaccessible.iter().filter(|it| is_writable(it)).take(MAX_NESTING_DEPTH) {
        sync_all_devices();
    }
    let stack = list_stack(name, &loop_devices)?;
    let mut result = Ok(());
    if stack.iter().any(|name| is_claimed(name)) {
        let mut candidates = list_anonymous_stacks(&loop_devices)?;
        // They can also write to each other. Each pass completes one level.
        for _ in 0..candidates.len().min(MAX_NESTING_DEPTH) {
            candidates.retain(|stack| {
                stack.iter().all(|it| {
                    flush_in_child_process(it, name, create_flush_command(it)).unwrap_or_else(
                        |error| {
                            result = Err(error);
                            false
                        },
                    )
                })
            });
        }
    }
    stack.iter().map(|name| flush_device(name)).fold(result, Result::and)
}

/// Reports whether a filesystem or a holder uses the device `name`.
fn is_claimed(name: &str) -> bool {
    open_device(name, OFlags::EXCL).is_err()
}

/// In doubt, the device counts as writable.
fn is_writable(directory: &Path) -> bool {
    let attribute = ignore_absence(fs::read(directory.join("ro")));
    attribute.map_or(true, |text| text.is_some_and(|it| it.starts_with(b"0")))
}

/// `sync` writes the filesystems before the caches of block devices, so only a second call covers a
/// file that backs a loop device.
fn sync_all_devices() {
    rustix::fs::sync();
    rustix::fs::sync();
}

/// The files of btrfs, overlayfs and FUSE have anonymous device numbers, so a writable loop device on
/// such a file may write to any device.
fn list_anonymous_stacks(loop_devices: &[(PathBuf, LoopStatus)]) -> io::Result<Vec<Vec<String>>> {
    let candidates = loop_devices.iter().filter(|(directory, status)| {
        is_writable(directory) && status.backing_device == 0 && major(status.filesystem_device) == 0
    });
    candidates.map(|(directory, _)| list_stack(&get_device_name(directory), loop_devices)).collect()
}

/// Returns `false` if the flush of `name` waits for another device than `gateway_device`. Its process
/// then remains, since that wait is uninterruptible.
fn flush_in_child_process(
    name: &str,
    gateway_device: &str,
    mut command: Command,
) -> io::Result<bool> {
    let read_attribute =
        |name, attribute| fs::read_to_string(format!("/sys/class/block/{name}/{attribute}"));
    let count_completed_writes =
        || read_attribute(name, "stat").ok()?.split_whitespace().nth(4).map(str::to_owned);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let (mut write_count, mut stall_duration) = (None, Duration::ZERO);
    while stall_duration < UNRELATED_STALL_TIMEOUT {
        std::thread::sleep(FLUSH_POLL_INTERVAL);
        if let Some(status) = child.try_wait()? {
            let create_error = || io::Error::other(format!("flushing /dev/{name}: {status}"));
            return status.success().then_some(true).ok_or_else(create_error);
        }
        if std::mem::replace(&mut write_count, count_completed_writes()) != write_count {
            stall_duration = Duration::ZERO;
        } else if read_attribute(gateway_device, "inflight")?.split_whitespace().all(|it| it == "0")
        {
            stall_duration += FLUSH_POLL_INTERVAL;
        }
    }
    Ok(false)
}

pub(super) enum LoopUse {
    Unused,
    Used,
    /// The backing file of the named loop device cannot be determined.
    Unknown(String),
}

/// Reports whether the device `name`, or one of its partitions, backs a loop device.
pub(super) fn detect_loop_use(name: &str) -> io::Result<LoopUse> {
    let LoopDevices { statuses, inaccessible } = list_loop_devices()?;
    for name in list_partitions(name)?.iter().map(|it| get_device_name(it)).chain([name.into()]) {
        if !find_upper_loop_devices(&name, &statuses)?.is_empty() {
            return Ok(LoopUse::Used);
        }
    }
    Ok(inaccessible.first().map_or(LoopUse::Unused, |it| LoopUse::Unknown(get_device_name(it))))
}

/// Returns the sysfs directories of the partitions of the device `name`.
pub(super) fn list_partitions(name: &str) -> io::Result<Vec<PathBuf>> {
    let directory = Path::new("/sys/class/block").join(name);
    Ok(list_directory(&directory)?.into_iter().filter(|it| it.join("partition").exists()).collect())
}

pub(super) fn get_device_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn find_upper_loop_devices(
    name: &str,
    loop_devices: &[(PathBuf, LoopStatus)],
) -> io::Result<Vec<PathBuf>> {
    let device_number = ignore_absence(read_device_number(name))?;
    let directories = loop_devices.iter().filter_map(|(directory, status)| {
        let lower_devices = [status.filesystem_device, status.backing_device];
        lower_devices.contains(&device_number?).then(|| directory.clone())
    });
    Ok(directories.collect())
}

/// Returns the device `name`, after the devices that are known to write to it.
fn list_stack(name: &str, loop_devices: &[(PathBuf, LoopStatus)]) -> io::Result<Vec<String>> {
    let holders = list_directory(&Path::new("/sys/class/block").join(name).join("holders"))?;
    let upper_devices =
        [list_partitions(name)?, holders, find_upper_loop_devices(name, loop_devices)?];
    let mut stack = Vec::new();
    for directory in upper_devices.concat() {
        stack.extend(list_stack(&get_device_name(&directory), loop_devices)?);
    }
    stack.push(name.to_owned());
    Ok(stack)
}

/// Writes back the cache of the device `name`, and the filesystem that is mounted directly on it.
pub(super) fn flush_device(name: &str) -> io::Result<()> {
    let Ok(device) = open_device(name, OFlags::empty()) else {
        // A device that has been removed has no cache.
        if !matches!(ignore_absence(read_device_number(name)), Ok(None)) {
            sync_all_devices();
        }
        return Ok(());
    };
    // The kernel does not associate a btrfs superblock with its devices, so BLKFLSBUF skips it.
    let mut filesystems =
        list_directory(Path::new("/sys/fs/btrfs"))?.into_iter().map(|it| it.join("devices"));
    let devices_directory = filesystems.find(|it| it.join(name).exists());
    let synced = devices_directory.map_or(Ok(()), |it| write_back_btrfs(name, &it));
    let mut result = synced.and(flush_buffers(&device));
    // BLKFLSBUF sends no FLUSH, which a holder such as a thin volume needs to commit its metadata.
    if !list_directory(&Path::new("/sys/class/block").join(name).join("slaves"))?.is_empty() {
        result = result.and(device.sync_all());
    }
    result.map_err(|error| io::Error::new(error.kind(), format!("/dev/{name}: {error}")))
}

/// `devices_directory` is `/sys/fs/btrfs/UUID/devices`, and has an entry for the device `name`.
fn write_back_btrfs(name: &str, devices_directory: &Path) -> io::Result<()> {
    // The mount can be in another mount namespace.
    let mut processes =
        Process::myself().into_iter().chain(all_processes().into_iter().flatten().flatten());
    let mount_root = processes.find_map(|process| {
        let mounts = process.mountinfo().ok()?;
        mounts.iter().find_map(|mount| open_btrfs_mount(&process, mount, devices_directory))
    });
    // No path may lead to it, as after `umount --lazy`. btrfs would keep the path of a temporary node.
    let create_mount = || create_detached_mount(&find_device_node(name).ok()?).ok();
    match mount_root.map(OwnedFd::from).or_else(create_mount) {
        Some(mount_root) => syncfs(mount_root)?,
        None => rustix::fs::sync(),
    }
    Ok(())
}

/// Opens the root of a second mount of a mounted btrfs, which shares the superblock of the first. It is
/// read-only, since a writable one would also make a read-only superblock writable.
fn create_detached_mount(device_path: &str) -> rustix::io::Result<OwnedFd> {
    let context = fsopen("btrfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_set_string(&context, "source", device_path)?;
    fsconfig_set_flag(&context, "ro")?;
    fsconfig_create(&context)?;
    let mount =
        fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_RDONLY)?;
    openat(mount, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
}

/// Returns `None` if `mount` is of another filesystem, or if another mount covers it.
fn open_btrfs_mount(
    process: &Process,
    mount: &MountInfo,
    devices_directory: &Path,
) -> Option<File> {
    let source = mount.mount_source.as_ref().filter(|_| mount.fs_type == "btrfs")?;
    // The source is a path of the mount's namespace, and may be missing in this one.
    let source = fs::canonicalize(source).unwrap_or_else(|_| source.into());
    fs::metadata(devices_directory.join(source.file_name()?)).ok()?;
    let mount_point = mount.mount_point.to_str()?.replace(r"\040", " ");
    let root = File::open(format!("/proc/{}/root{mount_point}", process.pid)).ok()?;
    let status = statx(&root, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?;
    (u64::try_from(mount.mnt_id) == Ok(status.stx_mnt_id)).then_some(root)
}

/// A missing directory has no entries.
pub(super) fn list_directory(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory).and_then(|it| it.map(|entry| Ok(entry?.path())).collect());
    Ok(ignore_absence(paths)?.unwrap_or_default())
}

#[allow(unsafe_code)]
fn flush_buffers(device: &File) -> io::Result<()> {
    // SAFETY: BLKFLSBUF takes no argument, and accesses no memory of this process.
    Ok(unsafe { ioctl(device, NoArg::<FLUSH_BUFFERS>::new()) }?)
}

/// Reading a status waits for the backing file's filesystem, which may be an unrelated one that has
/// stalled.
fn list_loop_devices() -> io::Result<LoopDevices> {
    let (sender, receiver) = mpsc::sync_channel(0);
    let directories = list_directory(Path::new("/sys/block"))?;
    for directory in directories.into_iter().filter(|it| it.join("loop").exists()) {
        let sender = sender.clone();
        std::thread::Builder::new().spawn(move || {
            let device = open_device(&get_device_name(&directory), OFlags::empty());
            drop(sender.send((directory, device.map(|device| read_loop_status(&device)))));
        })?;
    }
    drop(sender);
    let mut devices = LoopDevices::default();
    while let Ok((directory, result)) = receiver.recv_timeout(LOOP_STATUS_TIMEOUT) {
        match result {
            Ok(Ok(status)) => devices.statuses.push((directory, status)),
            Err(_) if directory.join("loop").exists() => devices.inaccessible.push(directory),
            // It has been unbound meanwhile, or its file's filesystem has failed.
            Ok(Err(_)) | Err(_) => {}
        }
    }
    Ok(devices)
}

#[allow(unsafe_code)]
fn read_loop_status(device: &File) -> io::Result<LoopStatus> {
    // SAFETY: LOOP_GET_STATUS64 writes all 232 bytes of a `loop_info64`, and nothing else.
    Ok(unsafe { ioctl(device, Getter::<GET_LOOP_STATUS, LoopStatus>::new()) }?)
}
