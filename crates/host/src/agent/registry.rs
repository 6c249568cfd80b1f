//! The list of an agent's attachments, from which its next process resumes them.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, split_snapshot_name};
use snapdisk_nbd::NbdUri;
use xxhash_rust::xxh3::xxh3_128;

use super::request::AttachmentRequest;
use crate::error::{HostError, IoContext, Result};
use crate::identity::read_boot_id;
use crate::json_file::{overwrite_json_file, read_json_file, replace_json_file};
use crate::state::{StateDirectory, StateRoot};
use crate::supervisor::ReadyReport;

/// A killed process holds its lock until it has exited.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    pub name: String,
    pub request: AttachmentRequest,
    /// `Some` once clients may have used the attachment. A restart then only resumes it.
    pub report: Option<ReadyReport>,
    pub is_detaching: bool,
    /// A detach or a handover has saved all writes. Without it, a missing state proves nothing.
    #[serde(default)]
    pub has_ended_cleanly: bool,
    /// The error with which the attachment has ended. Only a `PUT` resumes it, and no restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<ApiError>,
}

impl Registration {
    pub fn new(name: &str, request: AttachmentRequest) -> Self {
        Self {
            name: name.to_owned(),
            request,
            report: None,
            is_detaching: false,
            has_ended_cleanly: false,
            failure: None,
        }
    }

    /// Names the device that clients use, since other gateways may have left devices of one snapshot.
    pub fn get_resume_request(&self) -> AttachmentRequest {
        let device = self.report.as_ref().and_then(|report| report.device.clone());
        let device = device.or(self.request.device.clone());
        AttachmentRequest { device, force: false, ..self.request.clone() }
    }

    /// Returns a request for the socket or device that clients have used last. `request` differs from it
    /// after a `PUT` that has failed.
    pub fn get_reported_endpoint(&self) -> Option<AttachmentRequest> {
        let ReadyReport { device, uri, .. } = self.report.clone()?;
        let socket = match uri {
            Some(uri) => Some(uri.parse::<NbdUri>().ok()?.address.strip_prefix("unix:")?.into()),
            None => None,
        };
        Some(AttachmentRequest { socket, device, ..AttachmentRequest::default() })
    }

    pub fn is_snapshot(&self) -> bool {
        split_snapshot_name(&self.name).1.is_some()
    }
}

/// A locked directory in `--state-dir`, with one file for each [`Registration`].
pub struct Registry {
    pub directory: StateDirectory,
    /// Files with another extension are from an earlier boot, whose attachments cannot be resumed.
    extension: String,
}

impl Registry {
    /// Each `listen_path` has its own registry. A reload is confirmed in the previous program's directory.
    pub async fn open(state: &StateRoot, listen_path: &Path, is_reloaded: bool) -> Result<Self> {
        let has_registration = |path: &Path| {
            let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
            entries.any(|entry| entry.path().extension().is_some())
        };
        let path =
            state.create_agent_directory(listen_path, |it| is_reloaded || has_registration(it))?;
        let lock = async {
            loop {
                match StateDirectory::try_lock(&path).transpose() {
                    Some(result) => return result,
                    None => tokio::time::sleep(LOCK_RETRY_DELAY).await,
                }
            }
        };
        let result = tokio::time::timeout(LOCK_TIMEOUT, lock).await;
        let directory = result.map_err(|_| HostError::AgentRunning(listen_path.to_owned()))??;
        let boot_id = read_boot_id().with_context(|| "cannot read the kernel's boot_id".into())?;
        Ok(Self { directory, extension: boot_id.trim().to_owned() })
    }

    /// Also removes the files of earlier boots. Call it before any [`Self::save_registration`].
    pub fn load_registrations(&self) -> Result<Vec<Registration>> {
        let directory = self.directory.get_path();
        let describe = || format!("cannot list {}", directory.display());
        let mut registrations = Vec::new();
        for entry in fs::read_dir(directory).with_context(describe)? {
            let path = entry.with_context(describe)?.path();
            match path.extension() {
                None => {}
                Some(extension) if *extension != *self.extension => drop(fs::remove_file(path)),
                Some(_) => match read_json_file(&path) {
                    Some(registration) => registrations.push(registration),
                    None => tracing::error!(
                        "cannot read {}: repeat the PUT of its attachment to resume it",
                        path.display()
                    ),
                },
            }
        }
        Ok(registrations)
    }

    pub fn save_registration(&self, registration: &Registration) -> Result<()> {
        let path = self.get_file_path(&registration.name);
        let result = match replace_json_file(&path, registration) {
            Err(error) if error.kind() == ErrorKind::StorageFull && path.exists() => {
                overwrite_json_file(&path, registration)
            }
            result => result.map(drop),
        };
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove_registration(&self, name: &str) {
        let path = self.get_file_path(name);
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot remove {}", path.display());
        }
    }

    /// A hash, since `NAME@SNAPSHOT` can exceed the length of a file name.
    fn get_file_path(&self, name: &str) -> PathBuf {
        let file_name = format!("{:032x}.{}", xxh3_128(name.as_bytes()), self.extension);
        self.directory.get_path().join(file_name)
    }
}
