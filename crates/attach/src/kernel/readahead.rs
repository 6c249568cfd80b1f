//! The amount of a file that the kernel reads from the device before a process asks for it.

use std::{fs, io};

const KERNEL_DEFAULT_KIB: &str = "128";
/// A larger value also enlarges the read of each page fault. See `journal/device-readahead.md`.
const READAHEAD_KIB: &str = "2048";

/// Keeps a value that an administrator has set. The write can wait for the device's requests.
pub(super) fn raise_readahead(device_name: &str) -> io::Result<()> {
    let path = format!("/sys/block/{device_name}/queue/read_ahead_kb");
    if fs::read_to_string(&path)?.trim() == KERNEL_DEFAULT_KIB {
        fs::write(&path, READAHEAD_KIB)?;
    }
    Ok(())
}
