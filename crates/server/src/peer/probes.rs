//! Checks whether a peer is reachable and still holds its lease.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_engine::volume::Volume;
use snapdisk_format::LogId;
use snapdisk_format::manifest::Incarnation;

use super::{ServerRequest, VolumeRequest};
use crate::Server;
use crate::cluster::ClosedLog;
use crate::error::OwnerError;

/// Returns the log of the incarnation that now listens at an address.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

impl ServerRequest for Ping {
    type Response = LogId;

    async fn execute(self, server: &Server) -> Result<LogId, ApiError> {
        Ok(server.get_latest_engine().get_incarnation().log)
    }
}

/// Succeeds when the owner holds its lease.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ConfirmOwnership;

impl VolumeRequest for ConfirmOwnership {
    type Response = ();

    async fn execute(self, server: &Server, _: &Volume) -> Result<(), OwnerError> {
        server.get_latest_engine().wait_for_lease().await.map_err(OwnerError::create_retry)
    }
}

/// The reason to stop waiting for a server's answer.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum OwnerLoss {
    #[error("server {name} has lost its lease")]
    LogClosed { name: String, log: Arc<ClosedLog> },
    #[error("server {name} has been unreachable for {duration:?}")]
    Unreachable { name: String, duration: Duration },
}

impl Server {
    pub(crate) async fn is_reachable(&self, member: &Incarnation) -> bool {
        self.query_peer(member, Ping).await == Some(member.log)
    }

    /// Returns once `member` has answered no ping for `duration`.
    pub(crate) async fn wait_until_unreachable(&self, member: &Incarnation, duration: Duration) {
        let interval = self.config.cluster.monitor_interval;
        let ping_until_answered = || async {
            while !self.is_reachable(member).await {
                self.runtime.sleep(interval).await;
            }
        };
        while self.runtime.timeout(duration, ping_until_answered()).await.is_ok() {
            self.runtime.sleep(interval).await;
        }
    }

    /// Runs beside a request to `member`, and returns when no answer can be expected. It sends
    /// nothing at first, so a prompt answer costs no store request.
    pub(crate) async fn wait_until_lost(&self, member: &Incarnation) -> OwnerLoss {
        self.runtime.sleep(self.config.cluster.monitor_interval / 2).await;
        let (name, duration) = (member.name.clone(), self.config.cluster.unreachable_timeout);
        tokio::select! {
            biased;
            log = self.watch_log(member) => OwnerLoss::LogClosed { name, log },
            () = self.wait_until_unreachable(member, duration) => {
                OwnerLoss::Unreachable { name, duration }
            }
        }
    }
}
