//! Plain NBD clients, which reconnect by themselves and resend what got no reply, as QEMU does.

use std::io;
use std::time::Duration;

use futures::future::OptionFuture;
use snapdisk_nbd::{Client, ClientError, HandshakeError};
use snapdisk_runtime::Instant;
use snapdisk_workload::{BLOCK_BYTES, CacheMode, CheckedClient};

use super::model::VolumeModel;
use super::operations::{Failure, Load, MAX_QUEUE_DEPTH};
use super::{RETRY_DELAY, Stage, Workload};
use crate::cluster::CLIENT_HOST;

/// A request that is sent after all faults are undone must be answered within this time.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// A client abandons a connection and resends its requests after this, which exceeds the stall limit.
pub(super) const ABANDON_TIMEOUT: Duration = Duration::from_millis(2200);
/// The same, but far below the stall limit.
const SHORT_ABANDON_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a client that has sent DISC waits for its outstanding replies.
const DISCONNECT_TIMEOUT: Duration = Duration::from_millis(20);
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
        let request_timeout = self.draw_request_timeout();
        // A second, open connection lets the client resend without the delay of a handshake.
        let has_standby = self.may_inject_faults() && self.random.draw_bool(0.5);
        let mut load = Load::new(volume, end, request_timeout, None);
        let mut client_id = self.allocate_number();
        let (mut known_export_name, mut standby) = (None, None);
        while !self.is_load_over(&load) && !volume.deletion.is_active() {
            let export_name = match known_export_name.take() {
                Some(export_name) => export_name,
                None if uses_token => self.get_token_export_name(volume),
                None => volume.name.clone(),
            };
            let interruptions = [&volume.restores, &volume.attachments, &volume.deletion]
                .map(|disruptions| disruptions.begin_observation());
            let partitions = self.cluster.client_partitions.begin_observation();
            let refused_write_count = self.count_refused_writes();
            let open = match standby.take() {
                Some(client) => Ok(client),
                None => {
                    let open_standby = OptionFuture::from(
                        has_standby.then(|| self.open_plain_export(volume, &export_name)),
                    );
                    let (main, second) =
                        futures::join!(self.open_plain_export(volume, &export_name), open_standby);
                    standby = second.and_then(Result::ok);
                    main.or_else(|error| standby.take().ok_or(error))
                }
            };
            let client = match open {
                Ok(client) => client,
                Err(error) => {
                    if matches!(error, HandshakeError::Refused { .. }) {
                        self.runtime.mark_coverage("client_export_refused");
                    } else {
                        known_export_name = Some(export_name);
                    }
                    self.runtime.sleep(RETRY_DELAY).await;
                    continue;
                }
            };
            let mode = match uses_token {
                true => CacheMode::WriteBack(export_name.clone()),
                false => CacheMode::WriteThrough,
            };
            let session = self.checker.open_session(volume.key, client_id, mode);
            let client = CheckedClient::new(client, self.checker.clone(), session);
            let Err(failure) = self.send_requests(&client, &mut load).await else { return };
            tracing::info!(export_name, client_id, ?failure, "a plain client has failed");
            let is_allowed = match failure {
                Failure::Client(ClientError::Disconnected(_)) => {
                    self.runtime.mark_coverage("client_disconnected");
                    !self.config.is_fault_free
                        || interruptions.iter().any(|observation| observation.was_disrupted())
                        || self.claim_backlog_refusal(&load, refused_write_count)
                }
                Failure::Client(ClientError::Server(_)) => volume.deletion.is_active(),
                Failure::Timeout(stage) => {
                    self.runtime.mark_coverage("client_abandoned_requests");
                    !self.config.is_fault_free
                        && (stage == Stage::Faulty || request_timeout < PROGRESS_TIMEOUT)
                        // A replay that no gateway finishes holds plain requests until the expiry.
                        || volume.attachments.is_active()
                }
            };
            assert!(is_allowed, "a plain request to {export_name} failed: {failure:?}");
            let is_partition_detectable = self.has_only_long_client_partitions();
            self.close_plain_connection(client).await;
            if standby.is_some() {
                self.runtime.mark_coverage("client_resent_on_open_connection");
            } else {
                self.runtime.sleep(self.runtime.random_duration(RETRY_DELAY)).await;
            }
            if partitions.was_disrupted() && !is_partition_detectable {
                // Only a gateway is protected from a partition that is shorter than the stall limit.
                client_id = self.allocate_number();
            }
            known_export_name = Some(export_name);
        }
    }

    /// Reports whether the clients are cut off from a server, and from none for less than the stall
    /// limit.
    fn has_only_long_client_partitions(&self) -> bool {
        let get_time = |node: &str| self.cluster.network.get_blocked_time(CLIENT_HOST, node);
        let times = self.cluster.nodes.iter().map(|node| get_time(&node.name));
        times.filter(|time| !time.is_zero()).min().is_some_and(|time| time >= ABANDON_TIMEOUT)
    }

    fn draw_request_timeout(&self) -> Duration {
        // Before the stall limit, only the close protects the client. A full buffer would delay it.
        let max_outstanding_bytes =
            (MAX_QUEUE_DEPTH as u64 + 1) * self.config.max_request_block_count * BLOCK_BYTES;
        let can_close_promptly =
            self.cluster.config.network.socket_buffer_bytes as u64 > max_outstanding_bytes;
        if !self.may_inject_faults() {
            PROGRESS_TIMEOUT
        } else if can_close_promptly && self.random.draw_bool(0.3) {
            SHORT_ABANDON_TIMEOUT
        } else {
            self.random.pick_item(&[ABANDON_TIMEOUT, ABANDON_TIMEOUT, PROGRESS_TIMEOUT])
        }
    }

    async fn open_plain_export(
        &self,
        volume: &VolumeModel,
        export_name: &str,
    ) -> Result<Client, HandshakeError> {
        let (node, attachments) =
            (self.cluster.pick_node(), volume.attachments.begin_observation());
        let open = self.open_export(CLIENT_HOST, &node.address, export_name);
        let result = self.runtime.timeout(HANDSHAKE_TIMEOUT, open).await;
        let result =
            result.unwrap_or_else(|_| Err(io::Error::from(io::ErrorKind::TimedOut).into()));
        tracing::info!(export_name, node.name, error = ?result.as_ref().err(), "a handshake has ended");
        let is_read_only = result.as_ref().is_ok_and(|client| client.get_export().is_read_only());
        assert!(!is_read_only || attachments.was_disrupted(), "{export_name} is read-only");
        result
    }

    /// A client that has seen its connection closed may resend at once.
    async fn close_plain_connection(&self, client: CheckedClient) {
        if client.get_client().get_close_reason().is_some() {
            return;
        }
        if self.random.draw_bool(0.3) {
            self.runtime.mark_coverage("client_closed_after_disconnect_request");
            self.runtime.timeout(DISCONNECT_TIMEOUT, client.get_client().disconnect()).await.ok();
        }
        drop(client);
        self.wait_for_close_delivery().await;
    }

    /// After a long backlog, a server closes a connection rather than risk an abandoned write.
    /// Each refusal since `initial_refused_count` explains at most one disconnect.
    fn claim_backlog_refusal(&self, load: &Load<'_>, initial_refused_count: u64) -> bool {
        const CLAIM_EVENT: &str = "client_disconnected_by_backlog";
        self.runtime.mark_coverage(CLAIM_EVENT);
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
