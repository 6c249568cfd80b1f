//! The directories in which gateways keep what a later process needs to resume them.

mod locations;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use snapdisk_attach::ResumeState;
use snapdisk_attach::kernel::{DeviceIdentity, MappedFile, PendingDevice};
use snapdisk_format::AttachmentId;
use xxhash_rust::xxh3::xxh3_64;

use self::locations::StateLocation;
use crate::error::{IoContext, Result};
use crate::probe_lock::run_with_probe_lock;
use crate::socket_file::resolve_socket_path;

/// Covers `record.json`, `writes` and what a reload passes on.
pub const STATE_VERSION: u32 = 2;
const RECORD_FILE_NAME: &str = "record.json";
const CONTROL_FILE_NAME: &str = "control";
const WRITES_FILE_NAME: &str = "writes";

/// The parents of the state directories. A search covers all defaults of the user.
#[derive(Clone)]
pub struct StateRoot {
    /// `None` selects the default of the current user.
    pub state_dir: Option<PathBuf>,
}

impl StateRoot {
    /// Returns the directory of each attachment.
    pub fn list_directories(&self) -> Result<Vec<PathBuf>> {
        self.list_matches(|name| name.starts_with("attachment-"))
    }

    /// Like [`Self::list_directories`], but omits those whose names belong to other targets. The
    /// names of the previous release contain no target, and so no `.`.
    pub fn list_candidates(&self, target: &str) -> Result<Vec<PathBuf>> {
        let prefix = format_directory_prefix(target);
        self.list_matches(|name| {
            name.starts_with(&prefix) || (name.starts_with("attachment-") && !name.contains('.'))
        })
    }

    /// Returns the directories and the valid records of `target`.
    pub fn list_records(&self, target: &str) -> Result<Vec<(PathBuf, StateRecord)>> {
        let mut records = Vec::new();
        for path in self.list_candidates(target)? {
            let record = StateDirectory::find_record(&path)?.filter(|it| it.target == target);
            records.extend(record.map(|record| (path, record)));
        }
        Ok(records)
    }

    pub fn list_agent_directories(&self) -> Result<Vec<PathBuf>> {
        self.list_matches(|name| name.starts_with("agent-"))
    }

    fn list_matches(&self, is_match: impl Fn(&str) -> bool) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for location in self.list_locations()? {
            let Some(root) = location.find_root()? else { continue };
            let entries = match fs::read_dir(&root) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => {
                    result.with_context(|| format!("cannot list --state-dir {}", root.display()))?
                }
            };
            let entries = entries.flatten();
            let entries = entries.filter(|it| is_match(&it.file_name().to_string_lossy()));
            paths.extend(entries.map(|entry| entry.path()));
        }
        Ok(paths)
    }

    fn list_locations(&self) -> Result<Vec<StateLocation>> {
        StateLocation::list_locations(self.state_dir.as_deref())
    }

    /// Returns true if a new state may be in another directory than releases up to format version 4 search.
    pub fn has_several_locations(&self) -> bool {
        self.list_locations().is_ok_and(|locations| locations.len() > 1)
    }

    /// Uses the first location that this process can write to.
    fn create_root(&self) -> Result<PathBuf> {
        let mut locations = self.list_locations()?;
        let last = locations.pop().expect("each user has a default location");
        if let Some(root) = locations.iter().find_map(|location| location.create_root().ok()) {
            return Ok(root);
        }
        if last.is_deleted_at_logout {
            tracing::warn!(
                "the state is in /dev/shm, which a logout of this user empties, since neither \
                 /var/tmp nor the home directory can keep it: pass --state-dir"
            );
        }
        last.create_root()
    }

    /// Returns the directory of the agent that serves `listen_path`. That is the last one in use of
    /// those for which `is_needed` holds, or else the one in the preferred location.
    pub fn create_agent_directory(
        &self,
        listen_path: &Path,
        is_needed: impl Fn(&Path) -> bool,
    ) -> Result<PathBuf> {
        let hash = xxh3_64(resolve_socket_path(listen_path).as_os_str().as_encoded_bytes());
        let name = format!("agent-{hash:016x}");
        let get_start_time = |path: &PathBuf| {
            fs::metadata(path.join(CONTROL_FILE_NAME)).and_then(|it| it.modified()).ok()
        };
        let existing = self.list_matches(|it| it == name)?.into_iter().filter(|it| is_needed(it));
        if let Some(path) = existing.max_by_key(get_start_time) {
            return Ok(path);
        }
        let path = self.create_root()?.join(name);
        let result = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        result.with_context(|| format!("cannot create {}", path.display())).map(|()| path)
    }

    pub fn create_directory(&self, target: &str) -> Result<StateDirectory> {
        let (root, prefix) = (self.create_root()?, format_directory_prefix(target));
        let describe = || format!("cannot use --state-dir {}", root.display());
        let mut builder = tempfile::Builder::new();
        builder.prefix(&prefix).permissions(fs::Permissions::from_mode(0o700));
        self.remove_unrecorded_directories(&prefix)?;
        loop {
            let path = builder.tempdir_in(&root).with_context(describe)?.keep();
            // Another attach of `target` can remove the directory until this one has locked it.
            let lock = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result.with_context(describe)?,
            };
            lock.lock().with_context(describe)?;
            if path.try_exists().with_context(describe)? {
                return Ok(StateDirectory { path, lock });
            }
        }
    }

    /// Removes the directories with `prefix` whose processes were killed before their first record.
    /// Such a process has requested no attachment, and has had no client.
    fn remove_unrecorded_directories(&self, prefix: &str) -> Result<()> {
        let is_unrecorded =
            |path: &Path| matches!(path.join(RECORD_FILE_NAME).try_exists(), Ok(false));
        for path in self.list_matches(|name| name.starts_with(prefix))? {
            if is_unrecorded(&path)
                && let Ok(Some(directory)) = StateDirectory::try_lock(&path)
                && is_unrecorded(&path)
                && let Err(error) = directory.remove()
            {
                tracing::debug!("{error}");
            }
        }
        Ok(())
    }
}

/// Lets a search skip the records of other targets, of which a host can have thousands.
fn format_directory_prefix(target: &str) -> String {
    format!("attachment-{:08x}.", xxh3_64(target.as_bytes()) as u32)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StateRecord {
    pub version: u32,
    pub boot_id: String,
    pub target: String,
    /// The value of `--fork-of` in the command that started the attachment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fork_of: Option<String>,
    /// The agent that has started the attachment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agent: Option<String>,
    /// False up to format version 4, whose agents did not set `agent`.
    #[serde(default)]
    pub is_agent_known: bool,
    /// The values of `--server`, or else of `--api`: another cluster may have the same `target`.
    pub cluster_addresses: Vec<String>,
    pub socket: Option<PathBuf>,
    /// Identifies the sandbox that has `socket`.
    pub socket_mount: Option<String>,
    /// Identifies the sandbox of a snapshot's `device`.
    pub mount_namespace: Option<MountNamespace>,
    pub device: Option<DeviceIdentity>,
    /// Saved before the connect. [`StateDirectory::read_record`] moves its device to `device`.
    pub pending_device: Option<PendingDevice>,
    /// `None` for an ephemeral attachment, whose writes end with its process.
    pub gateway: Option<ResumeState>,
    /// The attachment that has been requested, until the gateway is ready. It has had no client.
    pub starting_attachment: Option<AttachmentId>,
}

impl StateRecord {
    /// Returns the path of the socket or device.
    pub fn get_location(&self) -> Option<PathBuf> {
        self.socket.clone().or_else(|| Some(self.device.as_ref()?.get_path().to_string().into()))
    }

    /// Reports whether the state of a failed device is that of another program than `agent`. Such a
    /// state has no device, so only its program distinguishes it from the others of its volume.
    pub fn is_foreign_failure(&self, agent: Option<&str>) -> bool {
        self.get_location().is_none() && self.is_agent_known && self.agent.as_deref() != agent
    }

    /// Returns `device` unless its configuration has ended.
    pub fn find_configured_device(&self) -> Result<Option<&DeviceIdentity>> {
        let Some(device) = &self.device else { return Ok(None) };
        Ok(device.is_configured()?.then_some(device))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MountNamespace {
    /// Not unique over time: the kernel gives that of an ended namespace to the next one.
    pub inode: u64,
    /// The creation time of the inode, which lasts while any descriptor or bind mount refers to it.
    #[serde(default)]
    pub inode_time: Option<SystemTime>,
    /// The identifier of its root mount, which Linux 6.8 and later never reuse.
    #[serde(default)]
    pub root_mount_id: Option<u64>,
    /// The ids and start times of its oldest processes.
    pub processes: Vec<(i32, u64)>,
}

impl MountNamespace {
    pub fn is_same_namespace(&self, other: &Self) -> bool {
        let has_same_inode_time = self.inode_time.is_some() && self.inode_time == other.inode_time;
        let has_common_process = self.processes.iter().any(|it| other.processes.contains(it));
        let has_same_root =
            self.root_mount_id.is_some() && self.root_mount_id == other.root_mount_id;
        self.inode == other.inode && (has_same_inode_time || has_common_process || has_same_root)
    }
}

/// The directory of one attachment, locked until this value is dropped or the process ends.
pub struct StateDirectory {
    path: PathBuf,
    lock: File,
}

impl StateDirectory {
    /// Returns `None` if another process holds the lock, or is being reloaded.
    pub fn try_lock(path: &Path) -> Result<Option<Self>> {
        run_with_probe_lock(path, || Self::try_lock_unless_reloading(path))
    }

    /// Like [`Self::try_lock`], but no other attempt sees its lock.
    pub fn is_in_use(path: &Path) -> Result<bool> {
        run_with_probe_lock(path, || Self::try_lock_unless_reloading(path).map(|it| it.is_none()))
    }

    fn try_lock_unless_reloading(path: &Path) -> Result<Option<Self>> {
        let Some(directory) = Self::try_lock_after_reload(path)? else { return Ok(None) };
        let writes_path = path.join(WRITES_FILE_NAME);
        let is_reloading = match File::open(&writes_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            result => result
                .with_context(|| format!("cannot open {}", writes_path.display()))?
                .try_lock()
                .is_err(),
        };
        Ok((!is_reloading).then_some(directory))
    }

    /// Returns a lock that can be held across `exec`. That of the directory cannot, since a released
    /// program would not recognize it as its own.
    pub fn lock_for_reload(&self) -> Result<File> {
        let path = self.path.join(WRITES_FILE_NAME);
        File::open(&path)
            .and_then(|file| file.lock_shared().map(|()| file))
            .with_context(|| format!("cannot lock {}", path.display()))
    }

    /// Like [`Self::try_lock`], for the process that holds the result of [`Self::lock_for_reload`].
    pub fn try_lock_after_reload(path: &Path) -> Result<Option<Self>> {
        let describe = || format!("cannot lock {}", path.display());
        let lock = File::open(path).with_context(describe)?;
        match lock.try_lock() {
            Ok(()) => Ok(Some(Self { path: path.to_owned(), lock })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(error) => Err(error).with_context(describe),
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn read_record(path: &Path) -> io::Result<StateRecord> {
        let mut record: StateRecord =
            serde_json::from_slice(&fs::read(path.join(RECORD_FILE_NAME))?)?;
        if let Some(pending) = record.pending_device.take()
            && let Some(identity) = pending.find_device().map_err(io::Error::other)?
        {
            record.device = Some(identity);
        }
        Ok(record)
    }

    /// Returns `None` if the record is missing or damaged. Any other error, such as `EMFILE`, may hide
    /// the record of retained writes.
    pub fn find_record(path: &Path) -> Result<Option<StateRecord>> {
        use io::ErrorKind::{InvalidData, NotADirectory, NotFound, UnexpectedEof};
        match Self::read_record(path) {
            Err(error)
                if matches!(
                    error.kind(),
                    NotFound | NotADirectory | InvalidData | UnexpectedEof
                ) =>
            {
                Ok(None)
            }
            result => result
                .map(Some)
                .with_context(|| format!("cannot read the record in {}", path.display())),
        }
    }

    pub fn write_record(&self, record: &StateRecord) -> Result<()> {
        let temporary_path = self.path.join("record.new");
        serde_json::to_vec(record)
            .map_err(io::Error::from)
            .and_then(|content| fs::write(&temporary_path, content))
            .and_then(|()| fs::rename(&temporary_path, self.path.join(RECORD_FILE_NAME)))
            .with_context(|| format!("cannot write {}", temporary_path.display()))
    }

    pub fn open_writes(&self) -> Result<Box<MappedFile>> {
        let path = self.path.join(WRITES_FILE_NAME);
        MappedFile::open(&path)
            .map(Box::new)
            .with_context(|| format!("cannot open {}", path.display()))
    }

    pub fn get_control_path(&self) -> PathBuf {
        get_control_path(&self.lock)
    }

    pub fn remove(self) -> Result<()> {
        fs::remove_dir_all(&self.path)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

/// Returns `None` if `result` is an error because the state directory `path` has been removed.
pub fn ignore_removal<T>(path: &Path, result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(_) if matches!(path.try_exists(), Ok(false)) => Ok(None),
        result => result.map(Some),
    }
}

/// Unlike the path of `directory`, the result always fits into a socket address.
pub fn get_control_path(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}/{CONTROL_FILE_NAME}", directory.as_raw_fd()).into()
}
