//! One attachment, from the attach to the detach or the failure.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use snapdisk_block::Completion;
use snapdisk_format::AttachmentId;
use snapdisk_format::export::{compute_snapshot_token, compute_volume_token};
use snapdisk_format::manifest::{HandoverSource, Incarnation, SectorSizeRecord};
use snapdisk_protocol::gateway::{
    AttachForkRequest, AttachRequest, Attached, Call, Export, Forked, Refusal, Resolved,
};
use snapdisk_runtime::{Network, Runtime, Task};

use crate::cluster::Cluster;
use crate::config::GatewayConfig;
use crate::context::Context;
use crate::device::QueuedDevice;
use crate::error::GatewayError;
use crate::resume_state::ResumeState;
use crate::snapshot_hold::HoldState;
use crate::supervisor;
use crate::write_ring::{Recovered, SharedMemory, WriteRing};

/// A running attachment. Dropping it abandons the attachment, as a crash would.
pub struct Gateway<C> {
    context: Arc<Context<C>>,
    initial_state: ResumeState,
    /// [`Attached::sector_size`], until its first use.
    initial_sector_size: Mutex<Option<SectorSizeRecord>>,
    _supervisor: Task<()>,
}

/// How a gateway gets its attachment, and where it retains its writes.
pub enum StartMode {
    /// A new attachment, which ends uncleanly with its process.
    Volatile,
    /// A new attachment, which another process can resume.
    Resumable(Box<dyn SharedMemory>),
    /// The attachment of a process that has ended, with the memory that it has left.
    Resume(ResumeState, Box<dyn SharedMemory>),
    /// The result of [`ResumeState::describe_unused_attachment`], in order to detach it.
    ResumeUnused(ResumeState),
}

impl<C: Completion + Send + 'static> Gateway<C> {
    /// Attaches the volume or snapshot, and returns once its server is ready for requests.
    /// If the previous process has begun to detach, a resume completes
    /// that, and fails with [`GatewayError::Detached`].
    pub async fn start(
        runtime: Runtime,
        network: Arc<dyn Network>,
        mut config: GatewayConfig,
        mode: StartMode,
    ) -> Result<Self, GatewayError> {
        let saved_state = match &mode {
            StartMode::Resume(state, _) | StartMode::ResumeUnused(state) => Some(state.clone()),
            _ => None,
        };
        if let Some(state) = &saved_state {
            state.update_config(&mut config);
        }
        config.validate()?;
        let is_resumed = saved_state.is_some();
        let checksum_seed = match &mode {
            StartMode::Volatile | StartMode::ResumeUnused(_) => 0,
            StartMode::Resumable(_) => runtime.random_u64(),
            StartMode::Resume(state, _) => state.checksum_seed,
        };
        let ring = open_ring(mode, checksum_seed, config.write_buffer_bytes)?;
        let is_detaching = ring.as_ref().is_some_and(|(_, recovered)| recovered.is_detaching);
        let cluster = Cluster::new(runtime.clone(), network, &config);
        let timeout = config.attach_timeout;
        let deadline = runtime.now() + timeout;
        let create_timeout_error = |cluster: &Cluster| GatewayError::AttachTimeout {
            timeout,
            last_error: cluster.get_last_error(),
        };
        let initial_sector_size = Mutex::default();
        let find_owner = async {
            if let Some(state) = saved_state {
                return match state.locate_owner(&cluster).await {
                    // The volume was deleted after all writes had become durable.
                    Err(GatewayError::AttachmentEnded) if is_detaching => {
                        Err(GatewayError::Detached)
                    }
                    result => result.map(|owner| (state, owner)),
                };
            }
            let (export, attached) = create_attachment(&runtime, &cluster, &config).await?;
            *initial_sector_size.lock() = attached.sector_size;
            let state = ResumeState {
                export,
                export_name: format_export_name(&config.target, export, &attached),
                has_default_name: attached.gateway_token.is_none(),
                is_single_writer: attached.is_single_writer,
                write_buffer_bytes: config.write_buffer_bytes,
                checksum_seed,
                servers: Vec::new(),
                cluster_log: None,
                last_owner: None,
                confirmed_hold: None,
                handover_source: attached.source.map(|attachment| HandoverSource {
                    attachment,
                    gateway_token: attached.gateway_token,
                    is_single_writer: attached.is_single_writer,
                    sector_size: SectorSizeRecord::Unknown,
                }),
            };
            Ok::<_, GatewayError>((state, attached.owner))
        };
        let (initial_state, owner) = runtime
            .timeout(timeout, find_owner)
            .await
            .map_err(|_| create_timeout_error(&cluster))??;
        let export = initial_state.export;
        let is_read_only = matches!(export, Export::Snapshot { .. });
        let device = Arc::new(QueuedDevice::new(runtime.clone(), &config, is_read_only));
        if let Some((ring, recovered)) = ring {
            device.set_ring(ring, recovered)?;
        }
        let hold =
            HoldState::new(&runtime, &config, export, is_resumed, initial_state.confirmed_hold);
        // On a slow store, the lookup can use most of the timeout before the hold's PUT starts.
        let deadline = match hold {
            Some(_) => deadline.max(runtime.now() + config.call_timeout * 2),
            None => deadline,
        };
        let (handover_source, context_runtime) = (Default::default(), runtime.clone());
        let context = Arc::new(Context {
            runtime: context_runtime,
            config,
            cluster,
            export,
            is_resumed,
            last_owner: Mutex::new(owner.clone()),
            hold,
            device,
            handover_source,
            is_handover_deferred: Default::default(),
        });
        // Without `is_incoming`, a resume must not displace the source, and so succeeds only after the
        // handover. The previous process also records a detach only after the handover.
        let may_take_over = context.config.is_incoming && !context.device.is_drained();
        context.set_handover_source(initial_state.handover_source.filter(|_| may_take_over));
        let _supervisor = runtime.spawn(supervisor::supervise_links(context.clone(), owner));
        let wait_until_ready = async {
            if context.device.is_drained() {
                context.device.wait_until_ended().await?;
                if let (Some(history), Export::Volume { volume, attachment }) =
                    (&context.config.history, export)
                    && context.device.is_detach_confirmed()
                {
                    history.record_resumed_detach(volume, attachment);
                }
                return Err(GatewayError::Detached);
            }
            // Otherwise a read could return a write that the next failover replaces by an empty one.
            context.device.wait_until_resumable().await;
            context.device.wait_until_ready().await
        };
        runtime
            .timeout(deadline - runtime.now(), wait_until_ready)
            .await
            .map_err(|_| create_timeout_error(&context.cluster))??;
        Ok(Self { context, initial_state, initial_sector_size, _supervisor })
    }

    /// Returns the state for [`StartMode::Resume`]. Save it before the device gets its first write.
    pub fn get_resume_state(&self) -> ResumeState {
        let cluster = &self.context.cluster;
        let (servers, cluster_log) = (cluster.list_servers(None), cluster.get_cluster_log());
        let confirmed_hold = self.context.hold.as_ref().and_then(HoldState::get_confirmed_id);
        let handover_source = self.context.get_handover_source();
        ResumeState {
            servers,
            cluster_log,
            last_owner: Some(self.context.last_owner.lock().clone()),
            confirmed_hold,
            handover_source,
            ..self.initial_state.clone()
        }
    }

    /// Reports the count of the clients' flushes with the next request. A resume starts a new count.
    pub fn request_flush_report(&self) {
        self.context.device.request_flush_report();
    }

    /// Returns once a server has accepted a new connection and has read the store, as a resume needs.
    pub async fn probe_cluster(&self) -> Result<(), GatewayError> {
        let Context { cluster, config, export, .. } = &*self.context;
        let call = Call::Resolve { target: config.target.clone() };
        let resolved: Resolved =
            cluster.call_any_server(&cluster.list_servers(None), &call).await?;
        // The open link still serves a deleted snapshot, but a new one would be refused.
        self.check_snapshot_name(&resolved)?;
        // Unlike `Resolve`, it needs the access that the attachment needs.
        let call = Call::Locate(*export);
        cluster.call_any_server::<Incarnation>(&cluster.list_servers(None), &call).await?;
        Ok(())
    }

    /// Returns the record of the volume or snapshot, or `None` if the cluster keeps none. The
    /// handover to an incoming gateway then requires that size.
    pub async fn read_sector_size(&self) -> Result<Option<SectorSizeRecord>, GatewayError> {
        if let Some(record) = self.initial_sector_size.lock().take() {
            return Ok(Some(record));
        }
        let target = self.context.config.target.clone();
        let resolved: Resolved = self.call_cluster(&Call::Resolve { target }).await?;
        if let Some(source) = &mut *self.context.handover_source.lock() {
            source.sector_size = resolved.sector_size.unwrap_or_default();
        }
        self.check_snapshot_name(&resolved).map(|()| resolved.sector_size)
    }

    /// Asks the volume's owner to accept `record`, which it refuses if partitions could move. Does
    /// nothing for a snapshot. An incoming gateway only compares the sizes, and its handover records it.
    pub async fn record_sector_size(&self, record: SectorSizeRecord) -> Result<(), GatewayError> {
        let Export::Volume { volume, attachment } = self.context.export else { return Ok(()) };
        if self.context.get_handover_source().is_some() {
            self.read_sector_size().await?;
        }
        if let Some(source) = &mut *self.context.handover_source.lock() {
            if let Some(size) = source.sector_size.get_size()
                && !source.accepts_sector_size(record)
            {
                return Err(GatewayError::Rejected(format!(
                    "volume {} has {}-byte sectors, which --incoming cannot change",
                    self.context.config.target,
                    size.get_bytes()
                )));
            }
            source.sector_size = record;
            return Ok(());
        }
        self.call_cluster(&Call::RecordSectorSize { volume, attachment, record }).await
    }

    async fn call_cluster<T: DeserializeOwned>(&self, call: &Call) -> Result<T, GatewayError> {
        let Context { runtime, cluster, config, .. } = &*self.context;
        let servers = cluster.list_servers(None);
        let result = runtime.timeout(config.stall_timeout, cluster.call_any_server(&servers, call));
        Ok(result.await.map_err(|_| self.create_stall_error())??)
    }

    fn check_snapshot_name(&self, resolved: &Resolved) -> Result<(), GatewayError> {
        if let Export::Snapshot { volume, snapshot } = self.context.export
            && (resolved.volume, resolved.snapshot) != (volume, Some(snapshot))
        {
            return Err(GatewayError::SnapshotNameReused(self.context.config.target.clone()));
        }
        Ok(())
    }

    pub fn get_device(&self) -> &Arc<QueuedDevice<C>> {
        &self.context.device
    }

    pub fn get_export(&self) -> Export {
        self.context.export
    }

    pub fn get_config(&self) -> &GatewayConfig {
        &self.context.config
    }

    /// Returns the name that identifies the device's content to a client that reconnects.
    pub fn get_export_name(&self) -> &str {
        &self.initial_state.export_name
    }

    /// Reports whether a client may omit the export name's token. It may unless the volume has been
    /// restored, or an attachment of it has ended uncleanly.
    pub fn has_default_name(&self) -> bool {
        self.initial_state.has_default_name
    }

    /// See [`Attached::is_single_writer`].
    pub fn is_single_writer(&self) -> bool {
        self.initial_state.is_single_writer
    }

    /// Returns the error for a request that has exceeded the stall timeout.
    pub fn create_stall_error(&self) -> GatewayError {
        self.context.create_stall_error()
    }
}

fn open_ring(
    mode: StartMode,
    checksum_seed: u64,
    write_buffer_bytes: u32,
) -> Result<Option<(WriteRing, Recovered)>, GatewayError> {
    let (memory, is_new) = match mode {
        StartMode::Volatile | StartMode::ResumeUnused(_) => return Ok(None),
        StartMode::Resumable(memory) => (memory, true),
        StartMode::Resume(_, memory) => (memory, false),
    };
    let mut ring = WriteRing::open(memory, checksum_seed, write_buffer_bytes)?;
    if is_new {
        ring.initialize_header();
    }
    let recovered = ring.recover_writes()?;
    Ok(Some((ring, recovered)))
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

async fn create_attachment(
    runtime: &Runtime,
    cluster: &Cluster,
    config: &GatewayConfig,
) -> Result<(Export, Attached), GatewayError> {
    // An attempt that commits without an answer must be this attachment, or it would refuse the next.
    let attachment = config.attachment.unwrap_or_else(|| AttachmentId(runtime.random_u64()));
    loop {
        match try_create_attachment(runtime, cluster, config, attachment).await {
            Err(Refusal::TokenChanged) => runtime.mark_coverage("gateway_attach_token_changed"),
            result => return Ok(result?),
        }
    }
}

async fn resolve_or_fork(
    runtime: &Runtime,
    cluster: &Cluster,
    config: &GatewayConfig,
    attachment: AttachmentId,
) -> Result<Forked, Refusal> {
    let (name, servers) = (config.target.clone(), cluster.list_servers(None));
    let Some(source) = config.fork_of.clone() else {
        let resolved = cluster.call_any_server(&servers, &Call::Resolve { target: name }).await?;
        return Ok(Forked { resolved, attached: None });
    };
    let (holder, endpoint, request_id) =
        (config.holder.clone(), config.endpoint, runtime.random_u64());
    let request = AttachForkRequest { name, source, request_id, attachment, holder, endpoint };
    config.is_attachment_requested.store(true, Ordering::Relaxed);
    cluster.call_any_server(&servers, &Call::AttachFork(request)).await
}

async fn try_create_attachment(
    runtime: &Runtime,
    cluster: &Cluster,
    config: &GatewayConfig,
    attachment: AttachmentId,
) -> Result<(Export, Attached), Refusal> {
    let Forked {
        resolved: Resolved { volume, token, snapshot, servers, supports_handover, .. },
        attached,
    } = resolve_or_fork(runtime, cluster, config, attachment).await?;
    cluster.learn_servers(servers);
    if let Some(attached) = attached {
        return Ok((Export::Volume { volume, attachment }, attached));
    }
    let servers = cluster.list_servers(None);
    if let Some(snapshot) = snapshot {
        let export = Export::Snapshot { volume, snapshot };
        let owner: Incarnation = cluster.call_any_server(&servers, &Call::Locate(export)).await?;
        return Ok((
            export,
            Attached {
                owner,
                gateway_token: None,
                name_salt: 0,
                is_single_writer: false,
                sector_size: None,
                source: None,
            },
        ));
    }
    if config.is_incoming && !supports_handover {
        return Err(Refusal::Rejected(
            "--incoming needs format version 4, which the cluster has not activated; `snapdisk status` \
             names the servers to upgrade"
                .to_owned(),
        ));
    }
    let (holder, is_forced) = (config.holder.clone(), config.is_forced);
    let endpoint = Some(config.endpoint);
    let call = Call::Attach(AttachRequest {
        volume,
        token,
        attachment,
        holder,
        endpoint,
        is_forced,
        dead_attachments: config.dead_attachments.clone(),
        supports_single_writer: true,
        is_incoming: config.is_incoming,
        last_attachment: config.history.as_ref().and_then(|it| it.find_last_attachment(volume)),
    });
    config.is_attachment_requested.store(true, Ordering::Relaxed);
    Ok((Export::Volume { volume, attachment }, cluster.call_any_server(&servers, &call).await?))
}
