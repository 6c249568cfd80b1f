//! Clients that lose their connection, keep their cache, and later reconnect with the same name.
//!
//! They decide from the stored manifests, without any token, whether the content has been replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use snapdisk_api::{CreateSnapshotRequest, ResetExportRequest};
use snapdisk_format::export::EndpointId;
use snapdisk_format::manifest::Manifest;
use snapdisk_nbd::{Client, HandshakeError};

use super::model::VolumeModel;
use super::{Stage, Workload};
use crate::cluster::CLIENT_HOST;
use crate::disruptions::{Disruptions, Observation};

const MAX_CLIENT_INTERVAL: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Only the client that creates such a snapshot uses it, and its export name is never reset.
const REUSED_SNAPSHOT_PREFIX: &str = "reused-";
const SOCKET_ENDPOINTS: [&str; 2] = ["socket-a", "socket-b"];

#[derive(Default)]
pub(super) struct ReconnectionState {
    /// By export name. A reset permits a client to reach other content.
    resets: BTreeMap<String, Disruptions>,
    /// By volume name and endpoint: the most recent gateway.
    sockets: BTreeMap<(String, EndpointId), SocketState>,
}

struct SocketState {
    host: String,
    /// Set by the gateway's clean detach.
    client: Option<SocketClient>,
}

/// A client that has stayed mounted through the clean detach of its gateway.
struct SocketClient {
    export_name: String,
    manifest: Manifest,
}

/// The socket path of a new gateway.
pub(super) struct Socket {
    pub endpoint: EndpointId,
    /// The export name of a waiting client, if the content no longer continues what it saw.
    outdated_name: Option<String>,
}

impl Workload {
    pub(super) async fn start_reconnecting_clients(self: Arc<Self>) {
        loop {
            self.sleep_unless_stopping(self.runtime.random_duration(MAX_CLIENT_INTERVAL)).await;
            if self.get_stage() == Stage::Stopping {
                return;
            }
            let volume = self.random.pick_item(&self.state.lock().volumes);
            let (workload, name_use) = (self.clone(), volume.name_users.begin_disruption());
            self.spawn_task(async move {
                if workload.random.draw_bool(0.25) {
                    workload.reconnect_to_reused_snapshot_name(&volume).await;
                } else if let Some((manifest, resets)) = workload.lose_connection(&volume).await {
                    drop(name_use);
                    workload.reconnect_after_replacement(&manifest, &resets).await;
                }
            });
        }
    }

    /// Does what the refusal of a name without a token tells an operator to do.
    pub(super) fn reset_refused_export(&self, export_name: &str, error: &HandshakeError) {
        if !requires_reset(error) || export_name.contains(REUSED_SNAPSHOT_PREFIX) {
            return;
        }
        self.runtime.mark_coverage("admin_export_reset");
        let (volume, snapshot) = snapdisk_api::split_snapshot_name(export_name);
        let (volume, snapshot) = (volume.to_owned(), snapshot.map(str::to_owned));
        let (id, request) = (self.allocate_request_id(), ResetExportRequest { snapshot });
        let (cluster, period) =
            (self.cluster.clone(), self.get_resets(export_name).begin_disruption());
        self.spawn_task(async move {
            let reset = cluster.call_api(|server| {
                let (volume, request) = (volume.clone(), request.clone());
                async move { server.volumes.reset_export(id, &volume, request).await }
            });
            let result = reset.await.result;
            tracing::info!(volume, ?request, ?result, "an export name was reset");
            drop(period);
        });
    }

    fn get_resets(&self, export_name: &str) -> Disruptions {
        self.state.lock().reconnection.resets.entry(export_name.to_owned()).or_default().clone()
    }

    /// Returns `None` after a timeout.
    async fn connect_once(&self, export_name: &str) -> Option<Result<Client, HandshakeError>> {
        let node = self.cluster.pick_node();
        let open = self.open_export(CLIENT_HOST, &node.address, export_name).boxed();
        self.runtime.timeout(HANDSHAKE_TIMEOUT, open).await.ok()
    }

    /// Connects to the bare name, and closes without DISC. Returns a manifest from after the
    /// handshake, and the resets since before it.
    async fn lose_connection(&self, volume: &VolumeModel) -> Option<(Manifest, Observation)> {
        let resets = self.get_resets(&volume.name).begin_observation();
        let _client = self.connect_once(&volume.name).await?.ok()?;
        Some((self.cluster.store.find_manifest(&volume.name)?, resets))
    }

    async fn reconnect_after_replacement(&self, seen: &Manifest, resets: &Observation) {
        let event = loop {
            self.sleep_unless_stopping(POLL_INTERVAL).await;
            let current = self.cluster.store.find_manifest(&seen.name);
            match current.and_then(|current| find_replacement(seen, &current)) {
                Some(event) => break event,
                None if self.get_stage() == Stage::Stopping => return,
                None => {}
            }
        };
        match self.connect_once(&seen.name).await {
            Some(Ok(_)) => {
                let name = &seen.name;
                assert!(resets.was_disrupted(), "{name} accepted a client; expected {event}");
            }
            Some(Err(error)) if requires_reset(&error) => self.runtime.mark_coverage(event),
            _ => {}
        }
    }

    async fn reconnect_to_reused_snapshot_name(&self, volume: &VolumeModel) -> Option<()> {
        let name = format!("{REUSED_SNAPSHOT_PREFIX}{}", self.allocate_number());
        let (uses_token, sends_disc) =
            self.random.pick_item(&[(true, false), (false, false), (false, true)]);
        let token_name = self.create_reused_snapshot(volume, &name).await?;
        let export_name = if uses_token { token_name } else { format!("{}@{name}", volume.name) };
        let client = self.connect_once(&export_name).await.and_then(Result::ok);
        if let Some(client) = client.as_ref().filter(|_| sends_disc) {
            self.runtime.timeout(HANDSHAKE_TIMEOUT, client.disconnect()).await.ok();
        }
        self.delete_reused_snapshot(volume, &name).await;
        let _open_connection = self.random.draw_bool(0.5).then_some(client?);
        self.create_reused_snapshot(volume, &name).await?;
        match self.connect_once(&export_name).await {
            Some(Ok(_)) => {
                assert!(sends_disc, "a client of {export_name} reconnected to another snapshot");
                self.runtime.mark_coverage("client_reused_name_after_disconnect");
            }
            Some(Err(HandshakeError::Refused { message, .. }))
                if volume.deletion.is_active()
                    && message == format!("volume {} does not exist", volume.name) => {}
            Some(Err(error @ HandshakeError::Refused { .. })) => {
                let is_allowed = !sends_disc || !self.config.is_fault_free;
                assert!(is_allowed, "{export_name} was refused after DISC: {error}");
                self.runtime.mark_coverage("client_refused_by_new_snapshot");
            }
            _ => {}
        }
        self.delete_reused_snapshot(volume, &name).await;
        Some(())
    }

    /// Returns the snapshot's export name, with its token.
    async fn create_reused_snapshot(&self, volume: &VolumeModel, name: &str) -> Option<String> {
        let id = self.allocate_request_id();
        let outcome = self.call_idempotent_api(|server| {
            let (volume, request) =
                (volume.name.clone(), CreateSnapshotRequest { name: name.to_owned() });
            async move { server.volumes.create_snapshot(id, &volume, request).await }
        });
        Some(outcome.await.result.ok()?.export_name)
    }

    async fn delete_reused_snapshot(&self, volume: &VolumeModel, name: &str) {
        let id = self.allocate_request_id();
        let outcome = self.call_idempotent_api(|server| {
            let (volume, name) = (volume.name.clone(), name.to_owned());
            async move { server.volumes.delete_snapshot(id, &volume, &name).await }
        });
        // The final verification finds the snapshot if it remains in a volume that is not deleted.
        drop(outcome.await);
    }

    /// Chooses the socket path of the gateway on `host`, before it attaches to `manifest`.
    pub(super) fn pick_socket(&self, host: &str, manifest: &Manifest) -> Socket {
        let endpoint = EndpointId::new(self.random.pick_item(&SOCKET_ENDPOINTS));
        let key = (manifest.name.clone(), endpoint);
        let state = SocketState { host: host.to_owned(), client: None };
        let previous = self.state.lock().reconnection.sockets.insert(key, state);
        let outdated_client = previous.and_then(|previous| previous.client).filter(|client| {
            manifest.covered_sequence > client.manifest.covered_sequence
                || find_replacement(&client.manifest, manifest).is_some()
        });
        Socket { endpoint, outdated_name: outdated_client.map(|client| client.export_name) }
    }

    pub(super) async fn reconnect_to_socket(&self, host: &str, socket: &Socket) {
        if let Some(export_name) = &socket.outdated_name {
            let result = self.open_export(host, host, export_name).await;
            assert!(result.is_err(), "{host} accepted {export_name} after another writer");
            self.runtime.mark_coverage("client_refused_by_gateway");
        }
    }

    pub(super) fn record_socket_client(
        &self,
        host: &str,
        socket: &Socket,
        volume: &VolumeModel,
        export_name: String,
    ) {
        let manifest = self.cluster.store.find_manifest(&volume.name);
        let key = (volume.name.clone(), socket.endpoint);
        let sockets = &mut self.state.lock().reconnection.sockets;
        if let Some(state) = sockets.get_mut(&key).filter(|state| state.host == host) {
            state.client = manifest.map(|manifest| SocketClient { export_name, manifest });
        }
    }
}

fn requires_reset(error: &HandshakeError) -> bool {
    matches!(error, HandshakeError::Refused { .. }) && error.to_string().contains("reset-export")
}

/// Returns the counter of the expected refusal, if `current` does not continue `seen`.
fn find_replacement(seen: &Manifest, current: &Manifest) -> Option<&'static str> {
    let mut new_snapshots =
        current.snapshots.iter().filter(|snapshot| snapshot.id > seen.last_snapshot_id);
    let attachment = current.attachment.as_ref().map(|attachment| attachment.position.attachment);
    if current.id != seen.id {
        Some("client_refused_by_new_volume")
    } else if new_snapshots.any(|snapshot| snapshot.name.starts_with("before-restore")) {
        Some("client_refused_after_restore")
    } else if attachment.is_some_and(|id| seen.find_attachment(id).is_none()) {
        Some("client_refused_after_attach")
    } else {
        None
    }
}
