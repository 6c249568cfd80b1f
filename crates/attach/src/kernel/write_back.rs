//! Writes back what the kernel caches for a block device.
//!
//! `BLKFLSBUF` covers one device and the filesystem that is mounted directly on it. Partitions and
//! stacked devices have their own caches. `sync` would cover them all, but it also waits for
//! unrelated devices, such as that of a killed gateway.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::ioctl::{NoArg, Opcode, ioctl, opcode};

/// `BLKFLSBUF` of `<linux/fs.h>`.
const FLUSH_BUFFERS: Opcode = opcode::none(0x12, 97);

/// Writes back the device `name`, such as `nbd0`, after the devices that write to it: its
/// partitions, and its holders (dm-crypt, LVM, RAID).
pub(super) fn write_back_device(name: &str) -> io::Result<()> {
    let directory = Path::new("/sys/class/block").join(name);
    let partitions = list_directory(&directory).filter(|path| path.join("partition").exists());
    let mut result = Ok(());
    for upper_device in partitions.chain(list_directory(&directory.join("holders"))) {
        let upper_name = upper_device.file_name().unwrap_or_default().to_string_lossy();
        result = result.and(write_back_device(&upper_name));
    }
    // The kernel does not associate a btrfs superblock with its devices, so BLKFLSBUF skips it.
    if list_directory(Path::new("/sys/fs/btrfs")).any(|it| it.join("devices").join(name).exists()) {
        rustix::fs::sync();
    }
    let path = format!("/dev/{name}");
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
