//! Gateways and their clients, which must see no error while the attachment lasts.

mod resume;
pub(super) mod shared_memory;

use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{DetachVolumeRequest, ErrorCode};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway, StartMode};
use snapdisk_nbd::ClientError;
use snapdisk_runtime::Instant;
use snapdisk_sim_runtime::Process;
use snapdisk_workload::{
    BLOCK_BYTES, CacheMode, CheckedClient, GatewayPause, OperationError, Session,
};

use self::shared_memory::SimulatedMemory;
use super::Workload;
use super::model::VolumeModel;
use super::operations::{Failure, Load};
use super::reconnection::Socket;
use crate::cluster::CrashKind;
use crate::disruptions::{Disruption, Observation};

/// Longer than any run, so that a gateway and its clients wait instead of failing.
const UNLIMITED_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// A client that gives up on its requests closes the connection, and resends them on a new one.
const ABANDON_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_PAUSE: Duration = Duration::from_secs(8);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum GatewayFault {
    Crash,
    Pause,
    /// A pause during which the volume's next user starts, and usually displaces the gateway.
    Displacement,
}

struct Attachment {
    volume: Arc<VolumeModel>,
    host: String,
    process: Process,
    gateway: NbdGateway,
    memory: SimulatedMemory,
    socket: Socket,
    pause: Arc<GatewayPause>,
    forced_detaches: Observation,
    _period: Disruption,
}

impl Workload {
    pub(super) async fn use_gateway(
        self: &Arc<Self>,
        volume: &Arc<VolumeModel>,
        duration: Duration,
    ) {
        let Some(attachment) = self.attach_gateway(volume).await else { return };
        let end = self.runtime.now() + duration;
        let faults = [GatewayFault::Crash, GatewayFault::Pause, GatewayFault::Displacement];
        let fault = (self.may_inject_faults() && self.random.draw_bool(0.3))
            .then(|| self.random.pick_item(&faults));
        let has_restarts =
            fault.is_none() && self.may_inject_faults() && self.random.draw_bool(0.5);
        let (host, process) = (attachment.host.clone(), attachment.process.clone());
        let pause_record = attachment.pause.clone();
        let has_pause = fault.is_some_and(|fault| fault != GatewayFault::Crash);
        let clients = self.clone().run_attachment(attachment, end, has_restarts, has_pause);
        let clients = self.runtime.spawn(clients);
        if let Some(fault) = fault {
            self.runtime.sleep(self.runtime.random_duration(duration)).await;
            tracing::info!(host, ?fault);
            self.runtime.mark_coverage("fault_gateway");
            self.runtime.mark_coverage("total_faults");
            if fault == GatewayFault::Crash {
                let kind = self.random.pick_item(&[CrashKind::Kill, CrashKind::PowerLoss]);
                self.cluster.crash_process(&host, &process, kind);
                // Returning cancels the clients, which were on the same host.
                volume.attachments.begin_endless_disruption();
                return;
            }
            pause_record.record_start();
            process.pause();
            let pause = self.runtime.sleep(self.random.draw_duration(MAX_PAUSE / 64..=MAX_PAUSE));
            let resume = async move {
                pause.await;
                pause_record.record_end();
                process.resume();
                clients.await;
            };
            return match fault {
                GatewayFault::Displacement => self.spawn_task(resume),
                _ => resume.await,
            };
        }
        if self.random.draw_bool(0.3) {
            self.run_plain_client(volume, end).await;
        }
        clients.await;
    }

    pub(super) fn create_gateway_config(&self, export_name: &str, host: &str) -> GatewayConfig {
        let addresses = self.cluster.nodes.iter().map(|node| node.address.clone()).collect();
        GatewayConfig {
            write_buffer_bytes: self.config.gateway_write_buffer_bytes,
            stall_timeout: UNLIMITED_TIMEOUT,
            ..GatewayConfig::new(export_name, addresses, host)
        }
    }

    /// The gateway's address is the name of its host.
    pub(super) fn serve_gateway(&self, host: &str, process: &Process, gateway: &NbdGateway) {
        let (listener, gateway) = (self.cluster.network.listen(host, host), gateway.clone());
        drop(process.run_task(async move { gateway.serve(&*listener).await }));
    }

    async fn attach_gateway(&self, volume: &Arc<VolumeModel>) -> Option<Attachment> {
        let host = format!("gateway-{}", self.allocate_number());
        let manifest = self.cluster.store.find_manifest(&volume.name)?;
        let socket = self.pick_socket(&host, &manifest);
        let config = GatewayConfig {
            endpoint: socket.endpoint,
            is_forced: manifest.attachment.is_some() && !self.config.is_fault_free,
            ..self.create_gateway_config(&volume.name, &host)
        };
        if config.is_forced {
            drop(volume.forced_detaches.begin_disruption());
        }
        let forced_detaches = volume.forced_detaches.begin_observation();
        let _period = volume.attachments.begin_disruption();
        let process = self.cluster.start_process(&host);
        let network = self.cluster.network.get_host_network(&host);
        let memory = SimulatedMemory::default();
        let mode = StartMode::Resumable(Box::new(memory.clone()));
        match process
            .run_task(NbdGateway::start(process.get_runtime(), network, config, mode))
            .await?
        {
            Ok(gateway) => {
                tracing::info!(volume.name, host, "a gateway has attached");
                let volume = volume.clone();
                Some(Attachment {
                    volume,
                    host,
                    process,
                    gateway,
                    memory,
                    socket,
                    pause: GatewayPause::new(self.runtime.clone()),
                    forced_detaches,
                    _period,
                })
            }
            Err(error) => {
                tracing::info!(volume.name, host, %error, "a gateway could not attach");
                self.runtime.mark_coverage("client_attach_failed");
                // A delayed request can still start the attachment.
                volume.attachments.begin_endless_disruption();
                self.cluster.crash_process(&host, &process, CrashKind::Kill);
                None
            }
        }
    }

    /// Attaches a gateway that crashes at once.
    pub(super) async fn abandon_attachment(&self, volume: &Arc<VolumeModel>) {
        if let Some(Attachment { host, process, .. }) = self.attach_gateway(volume).await {
            self.cluster.crash_process(&host, &process, CrashKind::Kill);
            volume.attachments.begin_endless_disruption();
        }
    }

    /// Runs clients until `end`, and detaches.
    async fn run_attachment(
        self: Arc<Self>,
        mut attachment: Attachment,
        end: Instant,
        has_restarts: bool,
        has_pause: bool,
    ) {
        let Attachment { volume, host, process, gateway, socket, .. } = &attachment;
        let _name_use = volume.name_users.begin_disruption();
        self.serve_gateway(host, process, gateway);
        self.reconnect_to_socket(host, socket).await;
        let open_session = |_| {
            let mode = CacheMode::WriteBack(host.clone());
            self.checker.open_session(volume.key, self.allocate_number(), mode)
        };
        let sessions: Vec<_> = (0..=self.random.draw_index(3)).map(open_session).collect();
        if has_restarts && self.run_restarts(&mut attachment, &sessions, end).await.is_break() {
            return self.cluster.crash_process(
                &attachment.host,
                &attachment.process,
                CrashKind::Kill,
            );
        }
        let Attachment { volume, host, process, gateway, socket, .. } = &attachment;
        let abandon_write = async {
            if has_pause && self.random.draw_bool(0.5) {
                self.abandon_write_in_pause(&attachment, end).await;
            }
        };
        let (failures, ()) =
            futures::join!(self.run_gateway_clients(&attachment, &sessions, end), abandon_write);
        let (export_name, gateway) = (gateway.get_export_name(), gateway.clone());
        let result = process.run_task(async move { gateway.detach().await }).await;
        tracing::info!(host, ?result, ?failures, "a gateway has stopped");
        match result {
            Some(Ok(())) if failures.iter().all(Result::is_ok) => {
                self.runtime.mark_coverage("client_detached");
                self.record_socket_client(host, socket, volume, export_name);
            }
            Some(Err(GatewayError::AttachmentEnded)) if self.may_have_ended(&attachment) => {
                self.runtime.mark_coverage("client_attachment_ended");
            }
            Some(Err(GatewayError::Rejected(_))) if volume.deletion.is_active() => {}
            _ => panic!("{host} of {} failed: {result:?}, {failures:?}", volume.name),
        }
        self.cluster.crash_process(host, process, CrashKind::Kill);
    }

    /// Overwrites a write from the start of a pause through a second connection, and closes neither.
    async fn abandon_write_in_pause(&self, attachment: &Attachment, end: Instant) -> Option<()> {
        let Attachment { volume, host, gateway, pause, .. } = attachment;
        let mode = CacheMode::WriteBack(host.clone());
        let session = self.checker.open_session(volume.key, self.allocate_number(), mode);
        let connect_client = async || {
            let client = self.open_export(host, host, &gateway.get_export_name()).await.ok()?;
            let client = CheckedClient::new(client, self.checker.clone(), session);
            Some(client.with_tracker(pause.track_connection()))
        };
        let mut clients = [connect_client().await?, connect_client().await?];
        clients.rotate_left(self.random.draw_index(2));
        while !pause.has_started() {
            (self.runtime.now() < end).then_some(())?;
            self.runtime.sleep(PAUSE_POLL_INTERVAL).await;
        }
        let length = BLOCK_BYTES as u32;
        let offset = (gateway.get_export_info().size_bytes / 2).next_multiple_of(BLOCK_BYTES);
        clients[0].send_abandoned_write(offset, length).unwrap_or_else(|error| panic!("{error}"));
        self.runtime.sleep(super::plain::ABANDON_TIMEOUT).await;
        self.runtime.mark_coverage("client_abandoned_write_in_gateway_pause");
        let check_result = |result| match result {
            Err(OperationError::Violation(violation)) => panic!("{violation}"),
            result => result.ok(),
        };
        check_result(clients[1].write(offset, length, false).await)?;
        check_result(clients[1].read(offset, length).await)
    }

    fn may_have_ended(&self, attachment: &Attachment) -> bool {
        let can_expire = self.cluster.config.server.engine.attachment_timeout
            < self.cluster.simulation.get_time();
        attachment.forced_detaches.was_disrupted()
            || attachment.volume.deletion.is_active()
            || can_expire && !self.config.is_fault_free
    }

    async fn run_gateway_clients(
        &self,
        attachment: &Attachment,
        sessions: &[Session],
        end: Instant,
    ) -> Vec<Result<(), String>> {
        let clients =
            sessions.iter().map(|&session| self.run_gateway_client(attachment, session, end));
        futures::future::join_all(clients).await
    }

    async fn run_gateway_client(
        &self,
        attachment: &Attachment,
        session: Session,
        end: Instant,
    ) -> Result<(), String> {
        let Attachment { volume, host, gateway, .. } = attachment;
        let abandons_requests = self.may_inject_faults() && self.random.draw_bool(0.3);
        let timeout = if abandons_requests { ABANDON_TIMEOUT } else { UNLIMITED_TIMEOUT };
        let mut load = Load::new(volume, end, timeout, Some(host));
        loop {
            let client = self.open_export(host, host, &gateway.get_export_name()).await;
            let client = client.map_err(|error| error.to_string())?;
            let tracker = attachment.pause.track_connection();
            let client = CheckedClient::new(client, self.checker.clone(), session);
            let client = client.with_tracker(tracker.clone());
            match self.send_requests(&client, &mut load).await {
                Err(Failure::Client(ClientError::Disconnected(_)))
                    if tracker.has_unordered_write() =>
                {
                    self.runtime.mark_coverage("client_disconnected_after_gateway_pause");
                }
                Err(Failure::Timeout(_)) if timeout == ABANDON_TIMEOUT => drop(client),
                result => return result.map_err(|failure| format!("{failure:?}")),
            }
            self.wait_for_close_delivery().await;
        }
    }

    pub(super) async fn end_leftover_attachment(&self, volume: &VolumeModel) {
        let manifest = self.cluster.store.find_manifest(&volume.name);
        if manifest.is_some_and(|manifest| manifest.attachment.is_some()) {
            self.force_detach(volume).await;
        }
    }

    pub(super) async fn force_detach(&self, volume: &VolumeModel) {
        let manifest = self.cluster.store.find_manifest(&volume.name);
        let Some(attachment) = manifest.and_then(|manifest| manifest.attachment.clone()) else {
            return;
        };
        let attachment_id = attachment.position.attachment.to_string();
        let id = self.allocate_request_id();
        let request = DetachVolumeRequest { attachment_id, force: true };
        let _period = volume.forced_detaches.begin_disruption();
        let outcome = self.call_idempotent_api(|server| {
            let (name, request) = (volume.name.clone(), request.clone());
            async move { server.volumes.detach_volume(id, &name, request).await }
        });
        let outcome = outcome.await;
        self.accept_result("detach", volume, outcome.result, &[ErrorCode::FailedPrecondition]);
    }
}
