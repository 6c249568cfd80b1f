//! Plain NBD clients, which reconnect by themselves and resend what got no reply, as QEMU does.

use std::time::Duration;

use snapdisk_nbd::{ClientError, HandshakeError};
use snapdisk_runtime::Instant;
use snapdisk_workload::{CacheMode, CheckedClient};

use super::model::VolumeModel;
use super::operations::{Failure, Load};
use super::{RETRY_DELAY, Stage, Workload};
use crate::cluster::CLIENT_HOST;

/// A request that is sent after all faults are undone must be answered within this time.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// A client abandons a connection and resends its requests after this, which exceeds the stall limit.
const ABANDON_TIMEOUT: Duration = Duration::from_millis(2200);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

impl Workload {
    pub(super) async fn use_plain_connections(&self, volume: &VolumeModel, duration: Duration) {
        let end = self.runtime.now() + duration;
        self.end_leftover_attachment(volume).await;
        let clients = (0..=self.random.draw_index(3)).map(|_| self.run_plain_client(volume, end));
        futures::future::join_all(clients).await;
    }

    pub(super) async fn run_plain_client(&self, volume: &VolumeModel, end: Instant) {
        let uses_token = self.random.draw_bool(self.config.token_probability);
        let request_timeout = if self.may_inject_faults() {
            self.random.pick_item(&[ABANDON_TIMEOUT, ABANDON_TIMEOUT, PROGRESS_TIMEOUT])
        } else {
            PROGRESS_TIMEOUT
        };
        let mut load = Load::new(volume, end, request_timeout, true);
        let mut client_id = self.allocate_number();
        let mut known_export_name = None;
        while !self.is_load_over(&load) && !volume.deletion.is_active() {
            let export_name = match known_export_name.take() {
                Some(export_name) => export_name,
                None if uses_token => self.get_token_export_name(volume),
                None => volume.name.clone(),
            };
            let address = &self.cluster.pick_node().address;
            let interruptions = [&volume.restores, &volume.attachments, &volume.deletion]
                .map(|disruptions| disruptions.begin_observation());
            let partitions = self.cluster.client_partitions.begin_observation();
            let refused_write_count = self.count_refused_writes();
            let open = self.open_export(CLIENT_HOST, address, &export_name);
            let client = match self.runtime.timeout(HANDSHAKE_TIMEOUT, open).await {
                Ok(Ok(client)) => client,
                result => {
                    tracing::debug!(export_name, address, "the handshake failed");
                    if matches!(result, Ok(Err(HandshakeError::Refused { .. }))) {
                        self.runtime.count_event("client_export_refused");
                    } else {
                        known_export_name = Some(export_name);
                    }
                    self.runtime.sleep(RETRY_DELAY).await;
                    continue;
                }
            };
            tracing::info!(export_name, address, client_id, "a plain client has connected");
            let mode = match uses_token {
                true => CacheMode::WriteBack(export_name.clone()),
                false => CacheMode::WriteThrough,
            };
            let session = self.checker.open_session(volume.key, client_id, mode);
            let client = CheckedClient::new(client, self.checker.clone(), session);
            let Err(failure) = self.send_requests(&client, &mut load).await else { return };
            drop(client);
            tracing::info!(export_name, address, client_id, ?failure, "a plain client has failed");
            let is_allowed = match failure {
                Failure::Client(ClientError::Disconnected(_)) => {
                    self.runtime.count_event("client_disconnected");
                    !self.config.is_fault_free
                        || interruptions.iter().any(|observation| observation.was_disrupted())
                        || self.claim_backlog_refusal(&load, refused_write_count)
                }
                Failure::Client(ClientError::Server(_)) => volume.deletion.is_active(),
                Failure::Timeout(stage) => {
                    self.runtime.count_event("client_abandoned_requests");
                    !self.config.is_fault_free
                        && (stage == Stage::Faulty || request_timeout < PROGRESS_TIMEOUT)
                        // A replay that no gateway finishes holds plain requests until the expiry.
                        || volume.attachments.is_active()
                }
            };
            assert!(is_allowed, "a plain request to {export_name} failed: {failure:?}");
            // The close must reach the servers before the client's next write does.
            self.runtime.sleep(RETRY_DELAY).await;
            if partitions.was_disrupted() {
                // Only a gateway is protected from a write that is delayed before the first server.
                client_id = self.allocate_number();
            }
            known_export_name = Some(export_name);
        }
    }

    /// After a long backlog, a server closes a connection rather than risk an abandoned write.
    /// Each refusal since `initial_refused_count` explains at most one disconnect.
    fn claim_backlog_refusal(&self, load: &Load<'_>, initial_refused_count: u64) -> bool {
        const CLAIM_EVENT: &str = "client_disconnected_by_backlog";
        self.runtime.count_event(CLAIM_EVENT);
        let stall_limit = self.cluster.config.server.connections.stall_limit;
        let refused_count = self.count_refused_writes();
        refused_count > initial_refused_count
            && refused_count >= self.cluster.simulation.get_event_count(CLAIM_EVENT)
            && self.runtime.now() - load.busy_since > stall_limit * 3 / 4
    }

    fn count_refused_writes(&self) -> u64 {
        self.cluster.simulation.get_event_count("abandoned_write_refused")
    }

    /// Returns what `snapdisk volume show` would print, without that call's delay.
    fn get_token_export_name(&self, volume: &VolumeModel) -> String {
        let manifest = self.cluster.store.find_manifest(&volume.name);
        format!("{}+{}", volume.name, manifest.map(|manifest| manifest.token).unwrap_or_default())
    }
}
