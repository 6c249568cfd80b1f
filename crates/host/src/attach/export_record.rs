//! Keeps a client of a socket from reconnecting to other content.
//!
//! The default export name does not say what the client has mounted. So the file `PATH.export`
//! does, for as long as such a client may exist. A copy in the record directory restores that file
//! after the removal of the socket's directory. Deleting only the file is the documented reset.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use snapdisk_attach::NbdGateway;
use snapdisk_protocol::gateway::EndpointId;

use super::socket_mount::identify_private_mount;
use crate::error::{IoContext, Result};
use crate::identity::{BOOT_ID_PATH, get_host_name};
use crate::json_file::{read_json_file, write_durably};
use crate::record::RecordDirectory;
use crate::socket_file::resolve_socket_path;

/// Host names are not unique. A container often has no machine identifier, but only its kernel's.
const HOST_ID_PATHS: [&str; 2] = ["/etc/machine-id", BOOT_ID_PATH];

/// Exceeds the length of any export name.
const MAX_RECORD_BYTES: u64 = 4096;

/// Returns a value that two gateways share only if a client of one can reconnect to the other.
pub fn identify_endpoint(socket_path: Option<&Path>) -> EndpointId {
    let read_id = |path| fs::read_to_string(path).ok().filter(|id| !id.trim().is_empty());
    let host_id = HOST_ID_PATHS.into_iter().find_map(read_id).unwrap_or_default();
    let mount = socket_path.map(identify_private_mount).unwrap_or_default();
    let socket_path = socket_path.map(resolve_socket_path).unwrap_or_default();
    EndpointId::new(&format!("{host_id} {} {}{mount}", get_host_name(), socket_path.display()))
}

#[derive(PartialEq, Serialize, Deserialize)]
struct DirectoryIdentity {
    inode: u64,
    /// Filesystems reuse inode numbers.
    created_at: Option<SystemTime>,
}

impl DirectoryIdentity {
    fn read_parent(path: &Path) -> Result<Self> {
        let metadata = fs::metadata(path.parent().unwrap_or(path))
            .with_context(|| format!("cannot read the directory of {}", path.display()))?;
        Ok(Self { inode: metadata.ino(), created_at: metadata.created().ok() })
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct RecordCopy {
    export_name: String,
    directory: DirectoryIdentity,
}

/// A client with fewer privileges may have put any kind of file into the socket's directory.
fn read_record_file(path: &Path) -> io::Result<String> {
    let create_error = || {
        io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file with an export name")
    };
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK | libc::O_NOCTTY;
    let file = File::options().read(true).custom_flags(flags).open(path).map_err(|error| {
        if error.raw_os_error() == Some(libc::ELOOP) { create_error() } else { error }
    })?;
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.len() > MAX_RECORD_BYTES {
        return Err(create_error());
    }
    io::read_to_string(file.take(MAX_RECORD_BYTES))
}

pub struct ExportRecord {
    path: PathBuf,
    copy_path: PathBuf,
}

impl ExportRecord {
    /// Records the gateway's export, or else makes the gateway refuse its default name. Returns
    /// only a new record: a DISC on this gateway says nothing about the clients of an earlier one.
    /// After a reload, `inherited_client_count` accounts for those.
    pub fn create(
        socket_path: &Path,
        records: &RecordDirectory,
        gateway: &NbdGateway,
        inherited_client_count: Option<u64>,
    ) -> Result<Option<Self>> {
        if !gateway.has_default_name() {
            return Ok(None);
        }
        let mut path = socket_path.as_os_str().to_owned();
        path.push(".export");
        let (path, export_name) = (PathBuf::from(path), gateway.get_export_name());
        let copy_directory = records.get_path().join("sockets");
        let endpoint = EndpointId::new(&resolve_socket_path(socket_path).to_string_lossy());
        let copy_path = copy_directory.join(format!("{}.json", serde_json::json!(endpoint)));
        let directory = DirectoryIdentity::read_parent(&path)?;
        let recorded = match read_record_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let copy = read_json_file::<RecordCopy>(&copy_path);
                let restored = copy.filter(|it| it.directory != directory).map(|it| it.export_name);
                let content = restored.as_ref().unwrap_or(&export_name);
                // `create_new` follows no symbolic link.
                File::create_new(&path)
                    .and_then(|mut file| file.write_all(content.as_bytes()))
                    .with_context(|| format!("cannot write {}", path.display()))?;
                restored
            }
            result => Some(result.with_context(|| format!("cannot read {}", path.display()))?),
        };
        let copy = RecordCopy {
            export_name: recorded.as_ref().unwrap_or(&export_name).clone(),
            directory,
        };
        if read_json_file(&copy_path).as_ref() != Some(&copy)
            && let Err(error) = write_durably(&copy_directory, &copy_path, &copy)
        {
            tracing::warn!(%error, "cannot write {}, so the socket's directory must be kept", copy_path.display());
        }
        match recorded {
            Some(recorded) if recorded == export_name => match inherited_client_count {
                Some(client_count) => gateway.add_default_name_clients(client_count),
                None => return Ok(None),
            },
            Some(recorded) => {
                tracing::warn!(
                    "a client may still have {recorded} mounted through this socket, so the default \
                     export name is refused; once it has unmounted, delete {} and {}, and attach again",
                    path.display(),
                    copy_path.display()
                );
                gateway.disable_default_name();
                return Ok(None);
            }
            None => {}
        }
        Ok(Some(Self { path, copy_path }))
    }

    pub fn remove(self) {
        for path in [self.copy_path, self.path] {
            if let Err(error) = fs::remove_file(&path) {
                tracing::warn!(%error, "cannot remove {}", path.display());
            }
        }
    }
}
