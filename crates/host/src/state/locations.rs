//! The directories that can hold the state of this user's gateways.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::error::{HostError, IoContext, Result};
use crate::identity::read_boot_id;

/// With its default `RemoveIPC=yes`, logind deletes the files in `/dev/shm` of every higher user id,
/// when that user's last login ends.
const MAX_SYSTEM_USER_ID: u32 = 999;
/// One of them exists on a host with systemd or elogind.
const LOGIND_PATHS: [&str; 2] = ["/run/systemd/system", "/run/systemd/seats"];
/// Distinguishes the directories of boots from the states of a command with the same `--state-dir`.
const BOOT_PREFIX: &str = "boot-";
const TEMPORARY_DIRECTORY: &str = "/var/tmp";

pub struct StateLocation {
    path: PathBuf,
    /// Its subdirectory for the current boot, if `path` outlives a reboot.
    boot_id: Option<String>,
    /// A logout would delete a new state in it.
    pub is_deleted_at_logout: bool,
}

impl StateLocation {
    /// Returns `state_dir`, or else the defaults of the current user, in their order of preference.
    pub fn list_locations(state_dir: Option<&Path>) -> Result<Vec<Self>> {
        let user_id = rustix::process::geteuid().as_raw();
        let create_volatile = |path| Self { path, boot_id: None, is_deleted_at_logout: false };
        if let Some(path) = state_dir.or((user_id == 0).then_some(Path::new("/run/snapdisk"))) {
            return Ok(vec![create_volatile(path.to_owned())]);
        }
        let name = format!("snapdisk-{user_id}");
        let shared_memory = create_volatile(Path::new("/dev/shm").join(&name));
        if user_id <= MAX_SYSTEM_USER_ID || !LOGIND_PATHS.iter().any(|it| Path::new(it).exists()) {
            return Ok(vec![shared_memory]);
        }
        let boot_id = read_boot_id().with_context(|| "cannot read the kernel's boot_id".into())?;
        let create_persistent =
            |path| Self { boot_id: Some(boot_id.trim().to_owned()), ..create_volatile(path) };
        let temporary = (!is_private_mount(TEMPORARY_DIRECTORY))
            .then(|| Path::new(TEMPORARY_DIRECTORY).join(&name));
        // Other hosts may share the home directory.
        let machine_hash = xxh3_64(&fs::read("/etc/machine-id").unwrap_or_default());
        let home = dirs::state_dir().map(|it| it.join(format!("snapdisk-{machine_hash:016x}")));
        let persistent = temporary.into_iter().chain(home).map(create_persistent);
        Ok(persistent.chain([Self { is_deleted_at_logout: true, ..shared_memory }]).collect())
    }

    /// Returns `None` if it does not exist, or if this process cannot reach it.
    pub fn find_root(&self) -> Result<Option<PathBuf>> {
        let user_id = rustix::process::geteuid().as_raw();
        let Ok(metadata) = fs::metadata(&self.path) else { return Ok(None) };
        // Whoever can write to the directory could make a gateway replay any data.
        if metadata.uid() != user_id || metadata.mode() & 0o002 != 0 {
            return Err(HostError::UntrustedStateDirectory { path: self.path.clone(), user_id });
        }
        Ok(Some(self.get_root()))
    }

    /// Also removes the state of earlier boots, which is never resumed.
    pub fn create_root(&self) -> Result<PathBuf> {
        let (root, describe) =
            (self.get_root(), || format!("cannot use --state-dir {}", self.path.display()));
        self.find_root()?;
        DirBuilder::new().recursive(true).mode(0o700).create(&root).with_context(describe)?;
        // Another user may have created it since the first check.
        self.find_root()?;
        rustix::fs::access(&root, rustix::fs::Access::WRITE_OK).with_context(describe)?;
        if self.boot_id.is_some() {
            let entries = fs::read_dir(&self.path).with_context(describe)?.flatten();
            let entries =
                entries.filter(|it| it.file_name().to_string_lossy().starts_with(BOOT_PREFIX));
            for path in entries.map(|entry| entry.path()).filter(|path| *path != root) {
                // Another attach may remove it at the same time.
                fs::remove_dir_all(path).ok();
            }
        }
        Ok(root)
    }

    fn get_root(&self) -> PathBuf {
        self.boot_id
            .as_ref()
            .map_or_else(|| self.path.clone(), |it| self.path.join(format!("{BOOT_PREFIX}{it}")))
    }
}

/// Reports whether `path` is a directory that systemd's `PrivateTmp=` deletes at each restart.
fn is_private_mount(path: &str) -> bool {
    let mounts = procfs::process::Process::myself().and_then(|process| process.mountinfo());
    let mount = mounts.into_iter().flatten().rfind(|it| it.mount_point == Path::new(path));
    mount.is_some_and(|mount| mount.root != "/")
}
