//! A gateway together with its NBD export.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_block::{BlockDevice, BlockError, Output, Query, QueryKind};
use snapdisk_format::ExportToken;
use snapdisk_format::manifest::SectorSizeRecord;
use snapdisk_gateway::{
    ClientKind, Gateway, GatewayConfig, GatewayError, GatewayStatistics, QueuedDevice, ResumeState,
    StartMode,
};
use snapdisk_nbd::{ExportInfo, Features, ReplyQueue, ServerTransmission};
use snapdisk_protocol::gateway::Export;
use snapdisk_runtime::{Connection, Disk, Listener, Network, Runtime, Task};
use tokio::sync::oneshot;

use crate::abandoned_writes::{AbandonedWriteFilter, SpillFileFactory};
use crate::client_reply::ClientReply;
use crate::ephemeral::start_ephemeral_device;
use crate::export_names::ExportNames;
use crate::listener::SocketServer;
use crate::transmission::{ConnectionEnd, serve_requests};

/// The time for which a DISC may stay unread in a socket.
const DISCONNECT_TIMEOUT: Duration = Duration::from_millis(100);

/// A running attachment for NBD clients. Dropping the last clone abandons it, as a crash would.
#[derive(Clone)]
pub struct NbdGateway {
    runtime: Runtime,
    gateway: Arc<Gateway<ClientReply>>,
    /// The device of `gateway`, or the ephemeral device above it.
    device: Arc<QueuedDevice<ClientReply>>,
    names: Arc<ExportNames>,
    create_spill_file: Option<SpillFileFactory>,
    _ephemeral_executor: Option<Arc<Task<()>>>,
}

impl NbdGateway {
    /// Attaches the volume or snapshot, and returns once its server is ready for requests.
    pub async fn attach(
        runtime: Runtime,
        network: Arc<dyn Network>,
        config: GatewayConfig,
    ) -> Result<Self, GatewayError> {
        Self::start(runtime, network, config, StartMode::Volatile).await
    }

    /// See [`Gateway::start`].
    pub async fn start(
        runtime: Runtime,
        network: Arc<dyn Network>,
        config: GatewayConfig,
        mode: StartMode,
    ) -> Result<Self, GatewayError> {
        let gateway = Arc::new(Gateway::start(runtime.clone(), network, config, mode).await?);
        let names = Arc::new(ExportNames::new(
            gateway.get_export_name().to_owned(),
            gateway.get_config().target.clone(),
            gateway.has_default_name(),
        ));
        let device = gateway.get_device().clone();
        Ok(Self {
            runtime,
            gateway,
            device,
            names,
            create_spill_file: None,
            _ephemeral_executor: None,
        })
    }

    /// Without it, a socket's connection is closed if its read-ahead exceeds the memory for that.
    pub fn with_spill_files(self, create_spill_file: SpillFileFactory) -> Self {
        Self { create_spill_file: Some(create_spill_file), ..self }
    }

    /// Makes the attachment of a snapshot writable. Its writes go only to `overlay_file`, and are
    /// lost at its end. So it has an export name of its own, and no default name.
    pub fn into_ephemeral(self, overlay_file: Arc<dyn Disk>) -> Self {
        assert!(self.device.get_info().is_read_only, "an overlay needs content that never changes");
        let Self { runtime, gateway, create_spill_file, .. } = self;
        let target = gateway.get_config().target.clone();
        let full_name = format!("{target}+{}", ExportToken(runtime.random_u64()));
        let names = Arc::new(ExportNames::new(full_name, target, false));
        let (device, executor) = start_ephemeral_device(&runtime, gateway.clone(), overlay_file);
        Self {
            runtime,
            gateway,
            device,
            names,
            create_spill_file,
            _ephemeral_executor: Some(Arc::new(executor)),
        }
    }

    /// Returns the name under which [`NbdGateway::serve`] offers the volume.
    pub fn get_export_name(&self) -> String {
        self.names.get_full_name()
    }

    /// Reports whether the empty export name and the bare target are accepted too.
    pub fn has_default_name(&self) -> bool {
        self.names.has_default_name()
    }

    /// For a listener on which a client may have mounted other content under a default name.
    pub fn disable_default_name(&self) {
        self.names.disable_default_name();
    }

    /// Reports whether a client of a default name may reconnect, since it has not sent DISC.
    pub async fn has_default_name_client(&self) -> bool {
        let wait = self.names.wait_until_default_name_unused();
        self.runtime.timeout(DISCONNECT_TIMEOUT, wait).await.is_err()
    }

    /// Returns the number of connections that have used a default name, and have not sent DISC.
    pub fn count_default_name_clients(&self) -> u64 {
        *self.names.default_name_client_count.lock()
    }

    /// Adds the result of an earlier process's [`NbdGateway::count_default_name_clients`].
    pub fn add_default_name_clients(&self, client_count: u64) {
        *self.names.default_name_client_count.lock() += client_count;
    }

    /// Like [`Gateway::probe_cluster`], after the volume's owner has answered a request.
    pub async fn probe_cluster(&self) -> Result<(), GatewayError> {
        self.gateway.request_flush_report();
        let _ = self.read_data(0, 1).await;
        self.probe_target().await
    }

    /// See [`Gateway::probe_cluster`]. It does not wait for any request.
    pub async fn probe_target(&self) -> Result<(), GatewayError> {
        self.gateway.probe_cluster().await
    }

    /// See [`Gateway::read_sector_size`].
    pub async fn read_sector_size(&self) -> Result<Option<SectorSizeRecord>, GatewayError> {
        self.gateway.read_sector_size().await
    }

    /// See [`Gateway::record_sector_size`].
    pub async fn record_sector_size(&self, record: SectorSizeRecord) -> Result<(), GatewayError> {
        self.gateway.record_sector_size(record).await
    }

    /// See [`Gateway::get_resume_state`].
    pub fn get_resume_state(&self) -> ResumeState {
        self.gateway.get_resume_state()
    }

    pub(crate) fn get_device(&self) -> &QueuedDevice<ClientReply> {
        &self.device
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub fn get_export_info(&self) -> ExportInfo {
        self.device.get_info().into()
    }

    pub fn get_export(&self) -> Export {
        self.gateway.get_export()
    }

    pub fn get_statistics(&self) -> GatewayStatistics {
        self.gateway.get_device().get_statistics()
    }

    pub fn get_config(&self) -> &GatewayConfig {
        self.gateway.get_config()
    }

    /// Serves NBD clients until the attachment ends, and then disconnects them.
    pub async fn serve(&self, listener: &dyn Listener) {
        let server = self.create_socket_server();
        tokio::select! {
            biased;
            _ = self.device.wait_until_ended() => {}
            () = server.accept_clients(listener) => {}
        }
    }

    pub(crate) fn create_socket_server(&self) -> SocketServer {
        let Self { runtime, device, names, create_spill_file, .. } = self.clone();
        let filter = AbandonedWriteFilter::new(
            runtime.clone(),
            create_spill_file,
            self.gateway.is_single_writer(),
            self.get_config().skip_overwrite_waits,
        );
        if self.get_config().memory_pool.is_some() {
            filter.limit_uncharged_memory();
        }
        SocketServer { filter, runtime, device, names }
    }

    /// Serves a client that skips the handshake, as the kernel does, until the task is dropped.
    pub(crate) fn serve_transmission(
        &self,
        connection: Connection,
        inspect_replies: impl FnOnce(&ReplyQueue) + Send + 'static,
    ) -> Task<ConnectionEnd> {
        let (runtime, device) = (self.runtime.clone(), self.device.clone());
        self.runtime.spawn(async move {
            // A kernel device has one connection, so it meets the single-writer rule without a check.
            let guard = AbandonedWriteFilter::new(runtime.clone(), None, false, false)
                .create_guard(connection.count_unread_bytes.clone(), 0);
            let connection = guard.monitor_connection(connection);
            let transmission = ServerTransmission::new(connection, Features::default());
            inspect_replies(&transmission.replies);
            serve_requests(&runtime, &device, transmission, &guard, ClientKind::Kernel).await
        })
    }

    /// The range must be within the volume.
    pub(crate) async fn read_data(&self, offset: u64, length: u32) -> Result<Bytes, BlockError> {
        let (sender, receiver) = oneshot::channel();
        let reply = ClientReply::from_callback(|result| drop(sender.send(result)));
        self.device.submit_query(Query { kind: QueryKind::Read, offset, length }, reply);
        match receiver.await {
            Ok(Ok(Output::Data(data))) => Ok(data),
            Ok(Err(error)) => Err(error),
            _ => Err(BlockError::Io),
        }
    }

    /// Makes all writes durable.
    pub async fn flush_writes(&self) -> Result<(), GatewayError> {
        let (sender, receiver) = oneshot::channel();
        self.device.submit_flush(ClientReply::from_callback(|result| drop(sender.send(result))));
        match receiver.await {
            Ok(Ok(_)) => Ok(()),
            _ => self.device.wait_until_ended().await,
        }
    }

    /// Returns the volume's size once it differs from `known_size_bytes`.
    pub async fn wait_for_resize(&self, known_size_bytes: u64) -> u64 {
        self.device.wait_for_resize(known_size_bytes).await
    }

    /// See [`QueuedDevice::set_device_size_bytes`].
    pub(crate) fn set_device_size_bytes(&self, size_bytes: u64) {
        self.device.set_device_size_bytes(size_bytes);
    }

    /// See [`QueuedDevice::wait_until_resumable`].
    pub async fn wait_until_resumable(&self) {
        self.device.wait_until_resumable().await
    }

    /// See [`QueuedDevice::set_failure_callback`].
    pub fn set_failure_callback(&self, callback: impl FnOnce() + Send + 'static) {
        self.device.set_failure_callback(callback);
    }

    /// See [`QueuedDevice::wait_until_failed`].
    pub async fn wait_until_failed(&self) -> GatewayError {
        self.device.wait_until_failed().await
    }

    /// See [`QueuedDevice::detach`].
    pub async fn detach(&self) -> Result<(), GatewayError> {
        self.device.detach().await
    }

    /// See [`QueuedDevice::is_detach_confirmed`].
    pub fn is_detach_confirmed(&self) -> bool {
        self.gateway.get_device().is_detach_confirmed()
    }
}
