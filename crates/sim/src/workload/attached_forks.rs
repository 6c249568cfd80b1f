//! Forks that a gateway creates together with its attachment.

use snapdisk_api::{ApiError, ErrorCode, VolumeInfo};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_server::Server;

use super::Workload;
use crate::cluster::{CallOutcome, CrashKind};

impl Workload {
    /// Creates the volume `name` from `source`, and detaches it. Returns `None` if the cluster's format
    /// version lacks the feature.
    pub(super) async fn fork_with_gateway(
        &self,
        name: &str,
        source: String,
    ) -> Option<CallOutcome<VolumeInfo>> {
        let host = format!("gateway-{}", self.allocate_number());
        let config = self.create_gateway_config(name, &host);
        let config =
            GatewayConfig { fork_of: Some(source), attach_timeout: config.stall_timeout, ..config };
        let process = self.cluster.start_process(&host);
        let (runtime, network) =
            (process.get_runtime(), self.cluster.network.get_host_network(&host));
        let attach_and_detach =
            async move { NbdGateway::attach(runtime, network, config).await?.detach().await };
        let result = process.run_task(attach_and_detach).await;
        self.cluster.crash_process(&host, &process, CrashKind::Kill);
        match result {
            // The attachment expires if the gateway is cut off for long enough.
            Some(Ok(()) | Err(GatewayError::AttachmentEnded)) => {}
            Some(Err(GatewayError::Rejected(message))) if message.contains("format version") => {
                return None;
            }
            Some(Err(GatewayError::Rejected(message)))
                if message.contains("does not exist") || message.contains("was refused") =>
            {
                let result = Err(ApiError::new(ErrorCode::NotFound, message));
                return Some(CallOutcome { result, was_repeated: true });
            }
            result => panic!("the fork {name} of {host} failed: {result:?}"),
        }
        let get_volume = |server: Server| {
            let name = name.to_owned();
            async move { server.volumes.get_volume_without_space(&name).await }
        };
        Some(self.cluster.call_api(get_volume).await)
    }
}
