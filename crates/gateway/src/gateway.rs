//! One attachment, from the attach to the detach or the failure.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use snapdisk_format::export::{compute_snapshot_token, compute_volume_token};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{AttachmentId, ExportToken};
use snapdisk_nbd::{Command, ErrorCode, ExportInfo, Request, Response};
use snapdisk_protocol::gateway::{
    AttachRequest, Attached, Call, Export, Query, QueryKind, Refusal, Resolved,
};
use snapdisk_runtime::{Connection, Disk, Listener, Network, Runtime, Task, Watch};
use tokio::sync::{Semaphore, oneshot};

use crate::cluster::Cluster;
use crate::frontend::{self, ClientReply};
use crate::overlay::Overlay;
use crate::queue::RequestQueue;
use crate::{GatewayConfig, GatewayError, ephemeral, supervisor};

/// The gateway flushes by itself after this fraction of the write buffer, so that several flushes
/// overlap and a bulk writer does not wait for one round trip to the store at a time.
const FLUSHES_PER_WRITE_BUFFER: u32 = 8;

/// The time for which a DISC may stay unread in a socket.
const DISCONNECT_TIMEOUT: Duration = Duration::from_millis(100);

/// A running attachment. Dropping the last clone abandons it, as a crash would.
#[derive(Clone)]
pub struct Gateway {
    shared: Arc<Shared>,
    _supervisor: Arc<Task<()>>,
}

pub(crate) struct Shared {
    pub runtime: Runtime,
    pub config: GatewayConfig,
    pub cluster: Arc<Cluster>,
    pub export: Export,
    pub export_name: String,
    is_read_only: bool,
    /// The empty name and the bare target are accepted too.
    pub has_default_name: AtomicBool,
    /// The connections that have used one of them, and have not ended with DISC.
    pub default_name_client_count: Watch<u64>,
    pub queue: Watch<RequestQueue<ClientReply>>,
    pub write_buffer: Arc<Semaphore>,
    pub status: Watch<Status>,
}

#[derive(Default)]
pub(crate) struct Status {
    /// `None` until the first link is open.
    pub size_bytes: Option<u64>,
    /// `Ok` after a clean detach.
    pub outcome: Option<Result<(), GatewayError>>,
}

impl Gateway {
    /// Attaches the volume or snapshot, and returns once its server is ready for requests.
    pub async fn attach(
        runtime: Runtime,
        network: Arc<dyn Network>,
        config: GatewayConfig,
    ) -> Result<Self, GatewayError> {
        config.validate()?;
        let cluster = Cluster::new(runtime.clone(), network, &config);
        let timeout = config.attach_timeout;
        let deadline = runtime.now() + timeout;
        let create_timeout_error = |cluster: &Cluster| GatewayError::AttachTimeout {
            timeout,
            last_error: cluster.get_last_error(),
        };
        let (export, attached) = runtime
            .timeout(timeout, create_attachment(&runtime, &cluster, &config))
            .await
            .map_err(|_| create_timeout_error(&cluster))??;
        let export_name = format_export_name(&config.target, export, &attached);
        let shared = Arc::new(Shared {
            has_default_name: AtomicBool::new(attached.gateway_token.is_none()),
            ..Shared::new(runtime.clone(), config, Arc::new(cluster), export, export_name)
        });
        let supervisor = runtime.spawn(supervisor::run(shared.clone(), attached.owner));
        let is_open = shared.status.wait_for(|status| {
            status.outcome.clone().or_else(|| status.size_bytes.map(|_| Ok(())))
        });
        runtime
            .timeout(deadline - runtime.now(), is_open)
            .await
            .map_err(|_| create_timeout_error(&shared.cluster))??;
        Ok(Self { shared, _supervisor: Arc::new(supervisor) })
    }

    /// Makes the attachment of a snapshot writable. Its writes go only to `overlay_file`, and are
    /// lost at its end. So it has an export name of its own, and no default name.
    pub fn into_ephemeral(self, overlay_file: Arc<dyn Disk>) -> Self {
        let Shared { runtime, config, cluster, export, is_read_only, status, .. } = &*self.shared;
        assert!(is_read_only, "an overlay needs content that never changes");
        let export_name = format!("{}+{}", config.target, ExportToken(runtime.random_u64()));
        let shared = Arc::new(Shared {
            is_read_only: false,
            status: Watch::new(Status { size_bytes: status.lock().size_bytes, outcome: None }),
            ..Shared::new(runtime.clone(), config.clone(), cluster.clone(), *export, export_name)
        });
        let serve = ephemeral::run(shared.clone(), self, Overlay::new(overlay_file));
        Self { _supervisor: Arc::new(shared.runtime.spawn(serve)), shared }
    }

    /// Returns the name under which [`Gateway::serve`] offers the volume.
    pub fn get_export_name(&self) -> String {
        self.shared.export_name.clone()
    }

    /// Reports whether the empty export name and the bare target are accepted too. They are unless
    /// the volume has been restored, or an attachment of it has ended uncleanly.
    pub fn has_default_name(&self) -> bool {
        self.shared.has_default_name.load(Ordering::Relaxed)
    }

    /// For a listener on which a client may have mounted other content under a default name.
    pub fn disable_default_name(&self) {
        self.shared.has_default_name.store(false, Ordering::Relaxed);
    }

    /// Reports whether a client of a default name may reconnect, since it has not sent DISC.
    pub async fn has_default_name_client(&self) -> bool {
        let wait = self.shared.default_name_client_count.wait_until(|&count| count == 0);
        self.shared.runtime.timeout(DISCONNECT_TIMEOUT, wait).await.is_err()
    }

    pub fn get_export_info(&self) -> ExportInfo {
        self.shared.get_export_info()
    }

    pub fn get_config(&self) -> &GatewayConfig {
        &self.shared.config
    }

    /// Serves NBD clients until the attachment ends, and then disconnects them.
    pub async fn serve(&self, listener: &dyn Listener) {
        tokio::select! {
            biased;
            _ = self.wait_until_ended() => {}
            () = frontend::accept_clients(&self.shared, listener) => {}
        }
    }

    /// Serves a client that skips the handshake, as the kernel does, until the task is dropped.
    pub(crate) fn serve_transmission(&self, connection: Connection) -> Task<()> {
        self.shared.runtime.spawn(frontend::serve_transmission(self.shared.clone(), connection))
    }

    pub(crate) fn push_query(&self, query: Query, reply: ClientReply) {
        self.shared.queue.update(|queue| queue.push_query(query, reply));
    }

    /// The range must be within the volume.
    pub(crate) async fn read_data(&self, offset: u64, length: u32) -> Result<Bytes, ErrorCode> {
        let (sender, receiver) = oneshot::channel();
        let request = Request::new(Command::Read, offset, length);
        let reply = ClientReply::with_callback(request, |result| drop(sender.send(result)));
        self.push_query(Query { kind: QueryKind::Read, offset, length }, reply);
        match receiver.await {
            Ok(Ok(Response::Data(data))) => Ok(data),
            Ok(Err(code)) => Err(code),
            _ => Err(ErrorCode::Io),
        }
    }

    /// Returns the volume's size once it differs from `known_size_bytes`.
    pub async fn wait_for_resize(&self, known_size_bytes: u64) -> u64 {
        let status = &self.shared.status;
        status.wait_for(|status| status.size_bytes.filter(|size| *size != known_size_bytes)).await
    }

    /// After a failure every request gets EIO, and writes that were not flushed may be lost.
    pub async fn wait_until_failed(&self) -> GatewayError {
        self.shared.status.wait_for(|status| status.outcome.clone()?.err()).await
    }

    /// Refuses new requests, makes all writes durable and ends the attachment.
    pub async fn detach(&self) -> Result<(), GatewayError> {
        self.shared.queue.update(RequestQueue::close);
        self.wait_until_ended().await
    }

    async fn wait_until_ended(&self) -> Result<(), GatewayError> {
        self.shared.status.wait_for(|status| status.outcome.clone()).await
    }
}

impl Shared {
    fn new(
        runtime: Runtime,
        config: GatewayConfig,
        cluster: Arc<Cluster>,
        export: Export,
        export_name: String,
    ) -> Self {
        Self {
            runtime,
            cluster,
            export,
            export_name,
            is_read_only: matches!(export, Export::Snapshot { .. }),
            has_default_name: AtomicBool::new(false),
            default_name_client_count: Watch::default(),
            queue: Watch::new(RequestQueue::new(get_flush_threshold_bytes(&config) as usize)),
            write_buffer: Arc::new(Semaphore::new(config.write_buffer_bytes as usize)),
            status: Watch::default(),
            config,
        }
    }

    /// Fails the remaining requests, and all later ones.
    pub fn end_attachment(&self, outcome: Result<(), GatewayError>) {
        if outcome.is_err() {
            self.runtime.mark_coverage("gateway_failed");
        }
        self.queue.update(RequestQueue::fail);
        self.status.update(|status| status.outcome = Some(outcome));
    }

    pub fn get_export_info(&self) -> ExportInfo {
        let size_bytes = self.status.lock().size_bytes.unwrap_or_default();
        ExportInfo::new(size_bytes, self.is_read_only)
    }

    /// Unflushed writes hold less than the flush threshold, and flushed ones are freed without
    /// further input. So a share of at most this size always becomes available.
    pub fn get_max_buffer_share_bytes(&self) -> u32 {
        self.config.write_buffer_bytes - get_flush_threshold_bytes(&self.config)
    }
}

/// Returns a name that no client can have used for other content, before writes were lost, or
/// before another writer.
fn format_export_name(target: &str, export: Export, attached: &Attached) -> String {
    let token = match export {
        Export::Volume { volume, .. } => {
            compute_volume_token(volume, attached.gateway_token, attached.name_salt)
        }
        Export::Snapshot { volume, snapshot } => compute_snapshot_token(volume, snapshot),
    };
    format!("{target}+{token}")
}

fn get_flush_threshold_bytes(config: &GatewayConfig) -> u32 {
    config.write_buffer_bytes / FLUSHES_PER_WRITE_BUFFER
}

async fn create_attachment(
    runtime: &Runtime,
    cluster: &Cluster,
    config: &GatewayConfig,
) -> Result<(Export, Attached), GatewayError> {
    loop {
        match try_create_attachment(runtime, cluster, config).await {
            Err(Refusal::TokenChanged) => runtime.mark_coverage("gateway_attach_token_changed"),
            result => return Ok(result?),
        }
    }
}

async fn try_create_attachment(
    runtime: &Runtime,
    cluster: &Cluster,
    config: &GatewayConfig,
) -> Result<(Export, Attached), Refusal> {
    let call = Call::Resolve { target: config.target.clone() };
    let Resolved { volume, token, snapshot, servers } =
        cluster.call_any_server(&cluster.list_servers(None), &call).await?;
    cluster.learn_servers(servers);
    let servers = cluster.list_servers(None);
    if let Some(snapshot) = snapshot {
        let export = Export::Snapshot { volume, snapshot };
        let owner: Incarnation = cluster.call_any_server(&servers, &Call::Locate(export)).await?;
        return Ok((export, Attached { owner, gateway_token: None, name_salt: 0 }));
    }
    let attachment = AttachmentId(runtime.random_u64());
    let (holder, is_forced) = (config.holder.clone(), config.is_forced);
    let endpoint = Some(config.endpoint);
    let call =
        Call::Attach(AttachRequest { volume, token, attachment, holder, endpoint, is_forced });
    Ok((Export::Volume { volume, attachment }, cluster.call_any_server(&servers, &call).await?))
}
