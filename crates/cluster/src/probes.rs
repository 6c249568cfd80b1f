//! Requests that report a member's incarnation, lease and load, or the close of its log.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ServerState, ServerStatus};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{BLOCK_SIZE, FORMAT_VERSION, LogId};
use snapdisk_store::Store;
use snapdisk_volume::volume::Volume;

use crate::delays::DelayReport;
use crate::error::OwnerError;
use crate::lateness::ServerLoad;
use crate::node::Node;
use crate::request::{ServerRequest, VolumeRequest};

/// Returns the log of the incarnation that now listens at an address.
#[derive(Serialize, Deserialize)]
pub struct Ping;

impl ServerRequest for Ping {
    const NAME: &str = "Ping";
    type Handler = Arc<Node>;
    type Response = LogId;

    async fn execute(self, node: &Arc<Node>) -> Result<LogId, ApiError> {
        Ok(node.get_latest_engine().get_incarnation().log)
    }
}

/// Fences a server that cannot reach the store, so that its clients stop waiting for it.
#[derive(Serialize, Deserialize)]
pub struct ReportClosedLog(pub(crate) LogId);

impl ServerRequest for ReportClosedLog {
    const NAME: &str = "ReportClosedLog";
    const WRONG_RECIPIENT_RESPONSE: Option<()> = Some(());
    type Handler = Arc<Node>;
    type Response = ();

    async fn execute(self, node: &Arc<Node>) -> Result<(), ApiError> {
        let engine = node.get_latest_engine();
        if engine.get_incarnation().log == self.0 {
            engine.fence();
        }
        Ok(())
    }
}

/// See [`Volume::confirm_ownership`].
#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmOwnership;

impl VolumeRequest for ConfirmOwnership {
    const NAME: &str = "ConfirmOwnership";
    type Handler = Arc<Node>;
    type Response = ();

    async fn execute(self, _: &Arc<Node>, volume: &Volume) -> Result<(), OwnerError> {
        volume.confirm_ownership().await.map_err(OwnerError::create_retry)
    }
}

#[derive(Serialize, Deserialize)]
pub struct GetStatus;

#[derive(Serialize, Deserialize)]
pub struct MemberStatus {
    pub(crate) log: LogId,
    pub(crate) has_lease: bool,
    /// No shard has served or throttled a request of the member lately.
    pub(crate) is_store_unreachable: bool,
    /// The newest format version that the member supports.
    format_version: u16,
    /// The time since the start of the process.
    pub(crate) uptime: Duration,
    /// A server of format version 3 reports none.
    #[serde(default)]
    pub(crate) load: Option<ServerLoad>,
    /// A server of format version 4 reports none.
    #[serde(default)]
    pub(crate) delays: Option<DelayReport>,
    /// The volumes that it is acquiring, which `summary` omits. A server of format version 4 reports none.
    #[serde(default)]
    pub(crate) acquisition_count: u64,
    pub summary: ServerStatus,
}

impl MemberStatus {
    /// `store` has the active format version, which the member must support.
    pub fn is_taking_volumes(&self, member: &Incarnation, store: &Store) -> bool {
        self.log == member.log
            && self.has_lease
            && self.summary.state == ServerState::Serving
            && self.format_version >= store.get_format_version()
    }
}

impl ServerRequest for GetStatus {
    const NAME: &str = "GetStatus";
    type Handler = Arc<Node>;
    type Response = MemberStatus;

    async fn execute(self, node: &Arc<Node>) -> Result<MemberStatus, ApiError> {
        let engine = node.get_latest_engine();
        let volumes = engine.list_volumes();
        // In this order, since a drain changes the phase before it releases the lock.
        let is_draining = node.drain_check_lock.try_read().is_err() || node.is_draining();
        let summary = ServerStatus {
            name: node.name.clone(),
            nbd_address: node.nbd_address.clone(),
            state: if is_draining { ServerState::Draining } else { ServerState::Serving },
            volume_count: volumes.len() as u64,
            connection_count: node.connections.get_connection_count() as u64,
            dirty_bytes: volumes
                .iter()
                .map(|volume| volume.get_status().dirty_block_count * BLOCK_SIZE as u64)
                .sum(),
            replication: Some(node.describe_replication()),
        };
        let has_lease = engine.get_lease_start().is_some();
        Ok(MemberStatus {
            log: engine.get_incarnation().log,
            has_lease,
            is_store_unreachable: !node
                .store
                .has_responded_within(node.engine_config.lease_duration * 2 / 3),
            format_version: FORMAT_VERSION,
            uptime: node.runtime.now() - node.started_at,
            load: node.load_meter.get_server_load(),
            delays: Some(node.load_meter.get_delay_report()),
            acquisition_count: engine.count_running_acquisitions() as u64,
            summary,
        })
    }
}
