//! Keeps a client of a socket from reconnecting to other content.
//!
//! The default export name does not say what the client has mounted. So the file `PATH.export`
//! does, for as long as such a client may exist.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use snapdisk_attach::NbdGateway;
use snapdisk_protocol::gateway::EndpointId;

use crate::host::resolve_socket_path;
use crate::process::get_host_name;

/// Host names are not unique. A container often has no machine identifier, but only its kernel's.
const HOST_ID_PATHS: [&str; 2] = ["/etc/machine-id", "/proc/sys/kernel/random/boot_id"];

/// Returns a value that two gateways share only if a client of one can reconnect to the other.
pub fn identify_endpoint(socket_path: Option<&Path>) -> EndpointId {
    let read_id = |path| fs::read_to_string(path).ok().filter(|id| !id.trim().is_empty());
    let host_id = HOST_ID_PATHS.into_iter().find_map(read_id).unwrap_or_default();
    let socket_path = socket_path.map(resolve_socket_path).unwrap_or_default();
    EndpointId::new(&format!("{host_id} {} {}", get_host_name(), socket_path.display()))
}

pub struct ExportRecord(PathBuf);

impl ExportRecord {
    /// Records the gateway's export, or else makes the gateway refuse its default name. Returns
    /// only a new record: a DISC on this gateway says nothing about the clients of an earlier one.
    /// After a reload, `inherited_client_count` accounts for those.
    pub fn create(
        socket_path: &Path,
        gateway: &NbdGateway,
        inherited_client_count: Option<u64>,
    ) -> Result<Option<Self>> {
        if !gateway.has_default_name() {
            return Ok(None);
        }
        let mut path = socket_path.as_os_str().to_owned();
        path.push(".export");
        let (path, export_name) = (PathBuf::from(path), gateway.get_export_name());
        match fs::read_to_string(&path) {
            Ok(recorded) if recorded == export_name => match inherited_client_count {
                Some(client_count) => gateway.add_default_name_clients(client_count),
                None => return Ok(None),
            },
            Ok(recorded) => {
                tracing::warn!(
                    "a client may still have {recorded} mounted through this socket, so the default \
                     export name is refused; once it has unmounted, delete {} and attach again",
                    path.display()
                );
                gateway.disable_default_name();
                return Ok(None);
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                fs::write(&path, export_name)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            Err(error) => {
                return Err(error).with_context(|| format!("cannot read {}", path.display()));
            }
        }
        Ok(Some(Self(path)))
    }

    pub fn remove(self) {
        if let Err(error) = fs::remove_file(&self.0) {
            tracing::warn!(%error, "cannot remove {}", self.0.display());
        }
    }
}
