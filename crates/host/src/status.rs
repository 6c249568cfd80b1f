//! The status of each device or socket: a directory that its gateway holds a shared lock on.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_attach::kernel::ConnectedDevice;
use snapdisk_attach::{GatewayStatistics, NbdGateway};
use snapdisk_protocol::gateway::Export;
use snapdisk_runtime::Task;
use snapdisk_runtime::system::create_runtime;
use snapdisk_security::TlsNetwork;
use xxhash_rust::xxh3::xxh3_64;

use super::json_file::{read_json_file, replace_json_file};
use super::probe_lock::run_with_probe_lock;
use crate::error::{IoContext, Result};

const FILE_NAME: &str = "status.json";
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayStatus {
    pub target: String,
    /// The device or socket.
    pub path: String,
    /// `None` for a socket.
    pub backend_identifier: Option<String>,
    pub export: Export,
    pub pid: u32,
    pub version: String,
    pub certificate_expiry_unix_seconds: Option<u64>,
    pub statistics: GatewayStatistics,
}

impl GatewayStatus {
    pub fn read_from(directory: &Path) -> Option<Self> {
        read_json_file(&directory.join(FILE_NAME))
    }

    /// A gateway with another status directory may have connected the same path and name since.
    pub fn has_device(&self, device: &ConnectedDevice) -> bool {
        device.path.to_string() == self.path
            && device.target == self.target
            && self.backend_identifier.as_ref() == Some(&device.backend_identifier)
    }
}

/// Returns the directory for the device or socket `path`.
pub fn get_status_directory(parent_directory: &Path, path: &str) -> PathBuf {
    parent_directory.join(format!("{:016x}", xxh3_64(path.as_bytes())))
}

/// Returns an exclusive lock, or `None` if a gateway uses `directory`.
pub fn lock_if_unused(directory: &Path) -> Result<Option<File>> {
    run_with_probe_lock(directory, || try_lock_directory(directory))
}

/// Like [`lock_if_unused`], but no other attempt sees its lock.
pub fn is_status_in_use(directory: &Path) -> Result<bool> {
    run_with_probe_lock(directory, || try_lock_directory(directory).map(|it| it.is_none()))
}

fn try_lock_directory(directory: &Path) -> Result<Option<File>> {
    let file = match File::open(directory) {
        // Only the holder of its lock removes it.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot open {}", directory.display()))?,
    };
    Ok(file.try_lock().is_ok().then_some(file))
}

/// Keeps a gateway's status current, and removes it when it is dropped.
pub struct StatusPublisher {
    directory: PathBuf,
    lock: File,
    _updates: Task<()>,
}

impl StatusPublisher {
    pub fn start(
        parent_directory: &Path,
        gateway: &NbdGateway,
        path: String,
        backend_identifier: Option<String>,
        network: Option<TlsNetwork>,
    ) -> io::Result<Self> {
        let directory = get_status_directory(parent_directory, &path);
        let lock = loop {
            DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
            let lock = File::open(&directory)?;
            lock.lock_shared()?;
            // The previous holder of the lock may have removed the directory.
            if lock.metadata()?.nlink() > 0 {
                break lock;
            }
        };
        let gateway = gateway.clone();
        let get_status = move || GatewayStatus {
            target: gateway.get_config().target.clone(),
            path: path.clone(),
            backend_identifier: backend_identifier.clone(),
            export: gateway.get_export(),
            pid: std::process::id(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            certificate_expiry_unix_seconds: network
                .as_ref()
                .and_then(TlsNetwork::get_expiry_unix_seconds),
            statistics: gateway.get_statistics(),
        };
        let file_path = directory.join(FILE_NAME);
        replace_json_file(&file_path, &get_status())?;
        let _updates = create_runtime().spawn(update_file(file_path, get_status));
        Ok(Self { directory, lock, _updates })
    }
}

impl Drop for StatusPublisher {
    fn drop(&mut self) {
        // A successor may have taken the device or socket. `host free` removes what remains.
        if self.lock.try_lock().is_ok() {
            let _ = fs::remove_dir_all(&self.directory);
        }
    }
}

async fn update_file(path: PathBuf, get_status: impl Fn() -> GatewayStatus) {
    let (runtime, mut published) = (create_runtime(), None);
    loop {
        runtime.sleep_aligned(UPDATE_INTERVAL).await;
        let (path, status) = (path.clone(), get_status());
        if published.as_ref() != Some(&status) {
            let write = move || replace_json_file(&path, &status).ok().map(|_| status);
            published = tokio::task::spawn_blocking(write).await.ok().flatten();
        }
    }
}
