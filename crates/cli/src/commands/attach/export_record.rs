//! Keeps a client of a socket's default export name from reconnecting to other content.
//!
//! That name does not say what the client has mounted. So the file `PATH.export` does, for as long
//! as such a client may exist.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use snapdisk_gateway::Gateway;

pub struct ExportRecord(PathBuf);

impl ExportRecord {
    /// Records the gateway's export, or else makes the gateway refuse its default name.
    pub fn create(socket_path: &Path, gateway: &Gateway) -> Result<Option<Self>> {
        if !gateway.has_default_name() {
            return Ok(None);
        }
        let mut path = socket_path.as_os_str().to_owned();
        path.push(".export");
        let (path, export_name) = (PathBuf::from(path), gateway.get_export_name());
        match fs::read_to_string(&path) {
            Ok(recorded) if recorded == export_name => {}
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
