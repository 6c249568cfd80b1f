//! The owner's report of its contact with an attachment's gateway.

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, GatewayContact};
use snapdisk_cluster::{Cluster, ServerRequest};
use snapdisk_format::{AttachmentId, VolumeId};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GetGatewayContact {
    pub volume: VolumeId,
    pub attachment: AttachmentId,
}

impl ServerRequest for GetGatewayContact {
    const NAME: &str = "GetGatewayContact";
    type Handler = Cluster;
    /// `None` unless this server has the volume with that attachment.
    type Response = Option<GatewayContact>;

    async fn execute(self, cluster: &Cluster) -> Result<Self::Response, ApiError> {
        let volume = cluster.node.get_latest_engine().get_volume(self.volume);
        let volume =
            volume.filter(|it| it.get_manifest().find_attachment(self.attachment).is_some());
        let now = cluster.node.runtime.get_unix_time();
        Ok(volume.map(|volume| volume.get_status()).map(|status| GatewayContact {
            is_connected: status.is_gateway_connected,
            last_contact_unix_seconds: (status.gateway_idle_duration)
                .map(|duration| now.saturating_sub(duration).as_secs()),
            incoming_count: status.incoming_gateway_count as u64,
        }))
    }
}
