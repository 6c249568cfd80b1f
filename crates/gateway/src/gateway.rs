//! One attachment, from the attach to the detach or the failure.

use std::sync::Arc;

use snapdisk_block::Completion;
use snapdisk_format::AttachmentId;
use snapdisk_format::export::{compute_snapshot_token, compute_volume_token};
use snapdisk_format::manifest::Incarnation;
use snapdisk_protocol::gateway::{AttachRequest, Attached, Call, Export, Refusal, Resolved};
use snapdisk_runtime::{Network, Runtime, Task};

use crate::cluster::Cluster;
use crate::config::GatewayConfig;
use crate::context::Context;
use crate::device::QueuedDevice;
use crate::error::GatewayError;
use crate::supervisor;

/// A running attachment. Dropping it abandons the attachment, as a crash would.
pub struct Gateway<C> {
    context: Arc<Context<C>>,
    export_name: String,
    has_default_name: bool,
    _supervisor: Task<()>,
}

impl<C: Completion + Send + 'static> Gateway<C> {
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
        let has_default_name = attached.gateway_token.is_none();
        let is_read_only = matches!(export, Export::Snapshot { .. });
        let device = Arc::new(QueuedDevice::new(runtime.clone(), &config, is_read_only));
        let context =
            Arc::new(Context { runtime: runtime.clone(), config, cluster, export, device });
        let _supervisor =
            runtime.spawn(supervisor::supervise_links(context.clone(), attached.owner));
        runtime
            .timeout(deadline - runtime.now(), context.device.wait_until_ready())
            .await
            .map_err(|_| create_timeout_error(&context.cluster))??;
        Ok(Self { context, export_name, has_default_name, _supervisor })
    }

    pub fn get_device(&self) -> &Arc<QueuedDevice<C>> {
        &self.context.device
    }

    pub fn get_config(&self) -> &GatewayConfig {
        &self.context.config
    }

    /// Returns the name that identifies the device's content to a client that reconnects.
    pub fn get_export_name(&self) -> &str {
        &self.export_name
    }

    /// Reports whether a client may omit the export name's token. It may unless the volume has been
    /// restored, or an attachment of it has ended uncleanly.
    pub fn has_default_name(&self) -> bool {
        self.has_default_name
    }

    /// Returns the error for a request that has exceeded the stall timeout.
    pub fn create_stall_error(&self) -> GatewayError {
        self.context.create_stall_error()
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
    let call = Call::Attach(AttachRequest {
        volume,
        token,
        attachment,
        holder,
        endpoint,
        is_forced,
        dead_attachments: config.dead_attachments.clone(),
    });
    Ok((Export::Volume { volume, attachment }, cluster.call_any_server(&servers, &call).await?))
}
