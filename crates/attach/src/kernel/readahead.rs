//! The amount of a file that the kernel reads from the device before a process asks for it.

use std::{fs, io};

const MIN_DEFAULT_KIB: u64 = 128;
/// A larger value also enlarges the read of each page fault. See `journal/device-readahead.md`.
const READAHEAD_KIB: &str = "2048";

/// Keeps a value that an administrator has set. The write can wait for the device's requests.
pub(super) fn raise_readahead(device_name: &str) -> io::Result<()> {
    let get_path = |name| format!("/sys/block/{device_name}/queue/{name}");
    let read_number =
        |name| fs::read_to_string(get_path(name))?.trim().parse::<u64>().map_err(io::Error::other);
    // The kernel derives its default from the optimal size, which the driver of Linux 6.12 sets.
    let default_kib = MIN_DEFAULT_KIB.max(2 * read_number("optimal_io_size")? / 1024);
    if [MIN_DEFAULT_KIB, default_kib].contains(&read_number("read_ahead_kb")?) {
        fs::write(get_path("read_ahead_kb"), READAHEAD_KIB)?;
    }
    Ok(())
}
