//! The I/O scheduler of a device, which must be `none`.

use std::fs::{self, File};
use std::io::{self, Write};

/// Waits for the device's requests if it has a scheduler.
pub(super) fn disable_scheduler(device_name: &str) -> io::Result<()> {
    open_active_scheduler(device_name)?.map_or(Ok(()), |mut file| file.write_all(b"none"))
}

/// Returns false if the setting is unreadable.
pub(super) fn is_scheduler_disabled(device_name: &str) -> bool {
    fs::read_to_string(get_setting_path(device_name))
        .is_ok_and(|it| it.contains("[none]") || it.trim() == "none")
}

fn get_setting_path(device_name: &str) -> String {
    format!("/sys/block/{device_name}/queue/scheduler")
}

/// Opens the device's setting for writing, or returns `None` if it is already `none`. It never waits
/// for the device's requests.
pub(super) fn open_active_scheduler(device_name: &str) -> io::Result<Option<File>> {
    if is_scheduler_disabled(device_name) {
        return Ok(None);
    }
    let path = get_setting_path(device_name);
    File::options().write(true).open(&path).map(Some).map_err(|cause| {
        io::Error::other(format!(
            "{cause}; with an I/O scheduler, reads can return wrong data: make {path} writable, or \
             write `none` to it on the host"
        ))
    })
}
