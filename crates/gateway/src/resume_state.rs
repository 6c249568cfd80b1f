//! What a process needs, beside the retained writes, to continue the attachment of another.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::{HandoverSource, Incarnation};
use snapdisk_format::{AttachmentId, LogId};
use snapdisk_protocol::gateway::{Call, Export, Refusal, Resolved};
use snapdisk_runtime::{Network, Runtime};

use crate::cluster::Cluster;
use crate::config::GatewayConfig;
use crate::context::select_current_export;
use crate::error::GatewayError;

/// Keeps the list of servers from growing with each resume.
const MAX_SAVED_SERVER_COUNT: usize = 64;
/// The protocol distinguishes the refusal of an unknown name only by its message.
const NOT_FOUND_TEXT: &str = "does not exist";

/// Only `servers` and the later fields change during an attachment, and older values stay valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeState {
    pub export: Export,
    pub(crate) export_name: String,
    pub(crate) has_default_name: bool,
    #[serde(default)]
    pub(crate) is_single_writer: bool,
    pub(crate) write_buffer_bytes: u32,
    pub(crate) checksum_seed: u64,
    pub servers: Vec<String>,
    pub(crate) cluster_log: Option<LogId>,
    /// The server of the last link. In a store outage, no other one can answer.
    #[serde(default)]
    pub(crate) last_owner: Option<Incarnation>,
    /// Keeps a snapshot that is deleted before the next process has stored its own hold.
    #[serde(default)]
    pub(crate) confirmed_hold: Option<AttachmentId>,
    /// `Some` if the gateway may still be incoming.
    #[serde(default)]
    pub handover_source: Option<HandoverSource>,
}

/// Whether a command names the volume and the cluster of a [`ResumeState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClusterMatch {
    Same,
    Other,
    /// The same cluster with other servers, or a clone of it.
    Ambiguous,
}

impl ResumeState {
    /// Returns a state for `attachment` of the volume `config.target`, whose process has died before
    /// it had saved one. It has no export name, so it must get no client.
    pub async fn describe_unused_attachment(
        runtime: Runtime,
        network: Arc<dyn Network>,
        config: &GatewayConfig,
        attachment: AttachmentId,
    ) -> Result<Self, GatewayError> {
        let cluster = Cluster::new(runtime.clone(), network, config);
        let (call, timeout) =
            (Call::Resolve { target: config.target.clone() }, config.attach_timeout);
        let resolve = cluster.call_any_server::<Resolved>(&config.servers, &call);
        let resolved = runtime.timeout(timeout, resolve).await.map_err(|_| {
            GatewayError::AttachTimeout { timeout, last_error: cluster.get_last_error() }
        })??;
        Ok(Self {
            export: Export::Volume { volume: resolved.volume, attachment },
            export_name: String::new(),
            has_default_name: false,
            is_single_writer: false,
            write_buffer_bytes: config.write_buffer_bytes,
            checksum_seed: 0,
            servers: resolved.servers,
            cluster_log: None,
            last_owner: None,
            confirmed_hold: None,
            handover_source: None,
        })
    }

    /// Returns the export that the cluster knew when the state was saved.
    pub fn get_current_export(&self) -> Export {
        select_current_export(self.export, self.handover_source)
    }

    /// Calls only the servers of `config`, and changes nothing.
    pub async fn compare_cluster(
        &self,
        runtime: Runtime,
        network: Arc<dyn Network>,
        config: &GatewayConfig,
    ) -> Result<ClusterMatch, GatewayError> {
        config.validate()?;
        let cluster = Cluster::new(runtime.clone(), network, config);
        let compare = async {
            let call = Call::Resolve { target: config.target.clone() };
            let (Export::Volume { volume, .. } | Export::Snapshot { volume, .. }) = self.export;
            // The attachment of a snapshot outlives its name, so only the log identifies its cluster.
            let is_name_ignored =
                matches!(self.export, Export::Snapshot { .. }) && self.cluster_log.is_some();
            let is_other_volume =
                match cluster.call_any_server::<Resolved>(&config.servers, &call).await {
                    Err(Refusal::Rejected(text))
                        if is_name_ignored && text.contains(NOT_FOUND_TEXT) =>
                    {
                        false
                    }
                    result => {
                        let resolved = result?;
                        cluster.learn_servers(resolved.servers);
                        resolved.volume != volume && !is_name_ignored
                    }
                };
            cluster.set_cluster_log(self.cluster_log);
            Ok(if is_other_volume || !cluster.find_cluster_log(&call).await {
                ClusterMatch::Other
            } else if cluster.list_servers(None).iter().any(|it| self.servers.contains(it)) {
                ClusterMatch::Same
            } else {
                ClusterMatch::Ambiguous
            })
        };
        let timeout = config.attach_timeout;
        runtime.timeout(timeout, compare).await.unwrap_or_else(|_| {
            Err(GatewayError::AttachTimeout { timeout, last_error: cluster.get_last_error() })
        })
    }

    /// Makes the first call of a resume, but opens no link.
    pub async fn probe_cluster(
        self,
        runtime: Runtime,
        network: Arc<dyn Network>,
        mut config: GatewayConfig,
    ) -> Result<(), GatewayError> {
        self.update_config(&mut config);
        let cluster = Cluster::new(runtime.clone(), network, &config);
        let timeout = config.attach_timeout;
        match runtime.timeout(timeout, self.locate_owner(&cluster)).await {
            Ok(result) => result.map(drop),
            Err(_) => {
                Err(GatewayError::AttachTimeout { timeout, last_error: cluster.get_last_error() })
            }
        }
    }

    pub(crate) async fn locate_owner(
        &self,
        cluster: &Cluster,
    ) -> Result<Incarnation, GatewayError> {
        cluster.set_cluster_log(self.cluster_log);
        let servers = cluster.list_servers_from(self.last_owner.as_ref().map(|it| &*it.address));
        Ok(match &self.last_owner {
            Some(last_owner) => cluster.locate_owner(&servers, self.export, last_owner).await?,
            None => cluster.call_any_server(&servers, &Call::Locate(self.export)).await?,
        })
    }

    pub(crate) fn update_config(&self, config: &mut GatewayConfig) {
        let saved_servers = &self.servers[..self.servers.len().min(MAX_SAVED_SERVER_COUNT)];
        config.servers.retain(|address| !saved_servers.contains(address));
        config.servers = [saved_servers, &config.servers].concat();
        // The layout of the retained writes depends on it.
        config.write_buffer_bytes = self.write_buffer_bytes;
        // For the clients, an outage during a resume is a stall like any other.
        config.attach_timeout = config.stall_timeout;
    }
}
