//! Fences the owner of a volume whose manifest is damaged, before that manifest is discarded.
//!
//! Only the manifest names the owner, so each member must either answer or be fenced. No server can
//! acquire a damaged manifest, so a member that answers that it is not the owner does not become it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{Feature, LogId, VolumeId};
use snapdisk_log::fence::FencePurpose;

use crate::error::OwnerError;
use crate::failure_detection::FailureDetector;
use crate::membership::{Member, Membership};
use crate::node::Node;
use crate::peer_sets::Fencer;
use crate::peers::Peers;
use crate::request::ServerRequest;

/// The caller then asks again, since a release may have begun to block the repair.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);

/// Succeeds if the incarnation with `log` does not own `volume`, has restored its manifest, or
/// will never serve it again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RepairOwnedManifest {
    log: LogId,
    volume: VolumeId,
}

impl ServerRequest for RepairOwnedManifest {
    const NAME: &str = "RepairOwnedManifest";
    type Handler = Arc<Node>;
    type Response = ();

    async fn execute(self, node: &Arc<Node>) -> Result<(), ApiError> {
        let engine = node.get_latest_engine();
        if engine.get_incarnation().log != self.log {
            let message = format!("server {} no longer has log {}", node.name, self.log);
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        engine.wait_for_acquisitions().await;
        let Some(volume) = engine.get_volume(self.volume) else { return Ok(()) };
        node.runtime.mark_coverage("manifest_repaired_for_deletion");
        let repair = node.runtime.timeout(REPAIR_TIMEOUT, volume.repair_damaged_manifest()).await;
        Ok(repair.map_err(OwnerError::create_retry)?.map_err(OwnerError::from)?)
    }
}

#[derive(Clone)]
pub struct UnknownOwnerFence {
    pub(crate) node: Arc<Node>,
    pub(crate) membership: Arc<Membership>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) failure_detector: Arc<FailureDetector>,
    pub(crate) fencer: Arc<Fencer>,
}

impl UnknownOwnerFence {
    /// The caller must have found the manifest of `volume` damaged. After a success, either its owner
    /// has restored that manifest, or no server can reply to the volume's clients.
    pub async fn repair_or_fence_owner(&self, volume: VolumeId) -> Result<(), ApiError> {
        let mut members = self.membership.list_members().await?;
        // A server of an earlier release does not know the request. After the activation none owns a
        // volume, and a truncated member entry would exclude a current one.
        if !self.node.store.is_feature_active(Feature::OwnerRepair) {
            members
                .retain(|member| member.supports_format(Feature::OwnerRepair.get_format_version()));
        }
        let attempts = members.iter().map(|Member { incarnation: member, .. }| async move {
            let attempt = self.repair_or_fence_member(member, volume);
            let result = self.node.runtime.timeout(self.node.config.request_timeout, attempt).await;
            result.unwrap_or_else(|timeout| Err(format!("the call to it {timeout}"))).map_err(
                |cause| {
                    let name = &member.name;
                    let message = format!("server {name} may own volume {volume}: {cause}");
                    ApiError::new(ErrorCode::Unavailable, message)
                },
            )
        });
        try_join_all(attempts).await.map(drop)
    }

    /// The error is the reason why `member` is not fenced.
    async fn repair_or_fence_member(
        &self,
        member: &Incarnation,
        volume: VolumeId,
    ) -> Result<(), String> {
        let Node { runtime, config, .. } = &*self.node;
        let request = RepairOwnedManifest { log: member.log, volume };
        let call = async {
            while self.peers.send_server_request(member, request).await.is_err() {
                runtime.sleep(config.monitor_interval).await;
            }
        };
        let wait_until_closed = async {
            runtime.sleep(config.monitor_interval / 2).await;
            self.failure_detector.watch_log(member).await
        };
        tokio::select! {
            biased;
            () = call => return Ok(()),
            _ = wait_until_closed => {}
        }
        let (replicas, peer_set) = futures::join!(
            self.membership.replicated_logs.close_member_log(member),
            self.fencer.fence_log(member.log, FencePurpose::AttachmentEnd)
        );
        replicas.map_err(|error| error.to_string())?;
        peer_set.map_err(|error| error.to_string())
    }
}
