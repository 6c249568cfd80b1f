//! The settings of one attachment.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_attach::MemoryPool;
use snapdisk_attach::kernel::{DevicePath, SectorSize};

use crate::cluster_access::ClusterAccess;
use crate::error::{HostError, Result};
use crate::identity::HostIdentity;
use crate::record::RecordDirectory;
use crate::state::StateRoot;
use crate::target::VolumeOrSnapshot;

pub struct AttachOptions {
    pub target: VolumeOrSnapshot,
    /// The snapshot from which a new attachment creates `target`.
    pub fork_of: Option<VolumeOrSnapshot>,
    /// The Unix socket to serve. `None` selects a kernel device.
    pub socket: Option<PathBuf>,
    /// `None` selects a free device.
    pub device: Option<DevicePath>,
    pub sector_size: Option<SectorSize>,
    /// Accepts writes to a snapshot, and discards them at the end.
    pub is_ephemeral: bool,
    /// Holds the writes of an ephemeral attachment. `None` selects the temporary directory.
    pub overlay_directory: Option<PathBuf>,
    /// Keeps the writes in `state`, so that another process can resume. `is_ephemeral` overrides it.
    pub is_resumable: bool,
    /// Ends the volume's current attachment, unless it can be resumed.
    pub is_forced: bool,
    /// Starts beside the volume's current attachment, and takes it over at the first write.
    pub is_incoming: bool,
    /// NBD addresses of the cluster. If it is empty, the API of `cluster` supplies them.
    pub servers: Vec<String>,
    pub stall_timeout: Duration,
    pub write_buffer_bytes: u32,
    /// The memory limit of all attachments of this process.
    pub memory_pool: Option<Arc<MemoryPool>>,
    pub busy_poll_duration: Duration,
    pub skip_overwrite_waits: bool,
    pub cluster: ClusterAccess,
    pub host: HostIdentity,
    pub records: RecordDirectory,
    pub state: StateRoot,
    /// Identifies the agent that runs the attachment.
    pub agent: Option<String>,
}

impl AttachOptions {
    pub(crate) fn check_fork_source(&self) -> Result<()> {
        match &self.fork_of {
            Some(source) if source.snapshot.is_none() || self.target.snapshot.is_some() => {
                let (target, fork_of) = (self.target.to_string(), source.to_string());
                Err(HostError::InvalidForkSource { target, fork_of })
            }
            _ => Ok(()),
        }
    }
}
