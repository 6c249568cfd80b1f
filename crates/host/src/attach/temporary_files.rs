//! The files of a gateway that have no name, so that the kernel frees them however the process ends.

use std::path::PathBuf;
use std::{env, io};

use snapdisk_runtime::system::FileDisk;

use super::options::AttachOptions;
use crate::error::{HostError, IoContext, Result};

pub fn create_overlay_file(options: &AttachOptions) -> Result<FileDisk> {
    if options.target.snapshot.is_none() {
        return Err(HostError::EphemeralVolume(options.target.volume.clone()));
    }
    let directory = options.overlay_directory.clone().unwrap_or_else(get_temporary_directory);
    tempfile::tempfile_in(&directory)
        .map(FileDisk::from)
        .with_context(|| format!("cannot create a file in --overlay-dir {}", directory.display()))
}

pub fn create_spill_file() -> io::Result<FileDisk> {
    let directory = get_temporary_directory();
    tempfile::tempfile_in(&directory).map(FileDisk::from).map_err(|error| {
        io::Error::other(format!("cannot create a file in {}: {error}", directory.display()))
    })
}

fn get_temporary_directory() -> PathBuf {
    // Unlike /tmp, the default is not in memory.
    env::var_os("TMPDIR").filter(|value| !value.is_empty()).unwrap_or("/var/tmp".into()).into()
}
