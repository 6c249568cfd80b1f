//! The replica directory of one server.

use std::path::{Path, PathBuf};

/// The most disks of one set whose loss the `replicated` class survives.
const UNRELIABLE_DISK_COUNT: u16 = 2;

pub struct ReplicaDisk {
    directory: PathBuf,
    server_index: u16,
}

impl ReplicaDisk {
    pub fn new(output_directory: &Path, server_index: u16) -> Self {
        Self { directory: output_directory.join(format!("replicas-{server_index}")), server_index }
    }

    pub fn list_server_options(&self) -> [String; 3] {
        [
            format!("--replica-dir={}", self.directory.display()),
            "--replica-disk=32MiB".to_owned(),
            format!("--failure-domain=domain-{}", self.server_index),
        ]
    }

    /// Returns the replica file, if faults may wipe it or roll it back.
    pub fn get_unreliable_path(&self) -> Option<PathBuf> {
        (self.server_index < UNRELIABLE_DISK_COUNT).then(|| self.directory.join("replicas"))
    }
}
