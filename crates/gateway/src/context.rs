//! State shared by the supervisor and the links of one attachment.

use std::sync::Arc;

use snapdisk_protocol::gateway::Export;
use snapdisk_runtime::Runtime;

use crate::cluster::Cluster;
use crate::config::GatewayConfig;
use crate::device::QueuedDevice;
use crate::error::GatewayError;
use crate::snapshot_hold::HoldState;

pub(crate) struct Context<C> {
    pub runtime: Runtime,
    pub config: GatewayConfig,
    pub cluster: Cluster,
    pub export: Export,
    /// `None` for a volume.
    pub hold: Option<HoldState>,
    pub device: Arc<QueuedDevice<C>>,
}

impl<C> Context<C> {
    pub fn create_stall_error(&self) -> GatewayError {
        let timeout = self.config.stall_timeout;
        GatewayError::Stalled { timeout, last_error: self.cluster.get_last_error() }
    }
}
