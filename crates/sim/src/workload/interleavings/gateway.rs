//! Rounds that pause or kill a gateway.

use std::time::Duration;

use snapdisk_api::{CreateSnapshotRequest, DetachVolumeRequest, RequestContext};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway, StartMode};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::Client;
use snapdisk_sim_runtime::Process;
use snapdisk_store::Operation;
use snapdisk_workload::BLOCK_BYTES;

use super::{
    DELIVERY_DELAY, NEW_VALUE, OLD_VALUE, Round, SNAPSHOT_NAME, VOLUME_BYTES, check_read_result,
    create_block, verify_value,
};
use crate::cluster::CrashKind;
use crate::workload::Workload;
use crate::workload::gateway::shared_memory::SimulatedMemory;
use crate::workload::plain::ABANDON_TIMEOUT;

/// A round waits for an expiry only up to this attachment timeout.
const MAX_AWAITED_TIMEOUT: Duration = Duration::from_secs(10);

/// Dropping it kills the gateway.
pub(super) struct GatewayProcess<'a> {
    workload: &'a Workload,
    pub host: String,
    pub process: Process,
    pub gateway: NbdGateway,
}

impl Drop for GatewayProcess<'_> {
    fn drop(&mut self) {
        self.workload.cluster.crash_process(&self.host, &self.process, CrashKind::Kill);
    }
}

impl GatewayProcess<'_> {
    pub async fn connect_client(&self) -> Option<Client> {
        let export_name = self.gateway.get_export_name();
        self.workload.open_export(&self.host, &self.host, &export_name).await.ok()
    }
}

impl Round<'_> {
    /// During a pause, a client abandons a write, and sends newer data on another open connection.
    pub(super) async fn abandon_write_in_gateway_pause(&self) -> Option<()> {
        let Self { cluster, workload, .. } = self;
        let name = workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let mode = StartMode::Resumable(Box::<SimulatedMemory>::default());
        let gateway = self.start_gateway(&name, mode).await?;
        let (first, second) = (gateway.connect_client().await?, gateway.connect_client().await?);
        // The write of a silent connection would wait for a close.
        first.read(0, BLOCK_BYTES as u32).await.ok()?;
        gateway.process.pause();
        drop(first.write(0, create_block(OLD_VALUE)));
        cluster.runtime.sleep(DELIVERY_DELAY).await;
        if workload.random.draw_bool(0.5) {
            drop(first);
            workload.wait_for_close_delivery().await;
        } else {
            cluster.runtime.sleep(ABANDON_TIMEOUT).await;
        }
        let write = second.write(0, create_block(NEW_VALUE));
        cluster.runtime.sleep(DELIVERY_DELAY).await;
        gateway.process.resume();
        write.await.ok()?;
        cluster.runtime.sleep(DELIVERY_DELAY * 10).await;
        // The attachment may have expired.
        check_read_result(Ok(second.read(0, BLOCK_BYTES as u32).await.ok()?), NEW_VALUE)
    }

    /// A resumed gateway retains writes in a further page of its memory, and is killed again.
    pub(super) async fn resume_gateway_twice(&self) -> Option<()> {
        let name = self.workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let memory = Box::<SimulatedMemory>::default();
        let mut gateway = self.start_gateway(&name, StartMode::Resumable(memory.clone())).await?;
        let selection = self.select_requests(Operation::Put, "/entries/");
        self.run_with_store_faults(FaultConfig { error_probability: 1.0, ..selection }, async {
            for lengths in [&[BLOCK_BYTES][..], &[VOLUME_BYTES; 2]] {
                let client = gateway.connect_client().await?;
                for &length in lengths {
                    drop(client.write(0, vec![NEW_VALUE; length as usize].into()));
                }
                self.cluster.runtime.sleep(DELIVERY_DELAY * 5).await;
                let mode = StartMode::Resume(gateway.gateway.get_resume_state(), memory.clone());
                drop(gateway);
                gateway = self.start_gateway(&name, mode).await?;
            }
            Some(())
        })
        .await
    }

    /// A write that the gateway's memory lacks must be durable before it completes.
    pub(super) async fn resume_after_full_memory(&self) -> Option<()> {
        let name = self.workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let memory = Box::<SimulatedMemory>::default();
        let gateway = self.start_gateway(&name, StartMode::Resumable(memory.clone())).await?;
        memory.set_full(true);
        let client = gateway.connect_client().await?;
        client.write(0, create_block(NEW_VALUE)).await.ok()?;
        // The resumed gateway must recognize this write if the next owner has it.
        drop(client.write(BLOCK_BYTES, create_block(NEW_VALUE)));
        self.cluster.runtime.sleep(DELIVERY_DELAY).await;
        let mode = StartMode::Resume(gateway.gateway.get_resume_state(), memory);
        drop(gateway);
        self.restart_volume_owner(&name).await?;
        let gateway = self.start_gateway(&name, mode).await?;
        let data = gateway.connect_client().await?.read(0, BLOCK_BYTES as u32).await.ok()?;
        check_read_result(Ok(data), NEW_VALUE)
    }

    /// A gateway and its owner crash, and the attachment is ended, while a snapshot's request is delayed.
    pub(super) async fn detach_before_replay(&self) -> Option<()> {
        let Self { cluster, workload, .. } = self;
        let name = workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let mode = StartMode::Resumable(Box::<SimulatedMemory>::default());
        let gateway = self.start_gateway(&name, mode).await?;
        gateway.connect_client().await?.write(0, create_block(NEW_VALUE)).await.ok()?;
        let (runtime, started_at) = (cluster.runtime.clone(), cluster.runtime.now());
        drop(gateway);
        self.restart_volume_owner(&name).await?;
        let attachment = cluster.store.find_manifest(&name)?.attachment?.position.attachment;
        let export_name = format!("{name}@{SNAPSHOT_NAME}");
        let snapshot_id = workload.allocate_request_id();
        self.call_server(async move |server, id, _| {
            let request =
                DetachVolumeRequest { attachment_id: attachment.to_string(), force: true };
            server.volumes.detach_volume(id, &name, request).await?;
            let context = RequestContext { age: runtime.now() - started_at, ..snapshot_id.into() };
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(context, &name, request).await
        })
        .await?;
        verify_value(&self.connect_without_token(&export_name).await?, NEW_VALUE).await
    }

    /// A gateway and its owner crash, the attachment expires, and another client may write.
    pub(super) async fn resume_after_expiry(&self) -> Option<()> {
        let Self { cluster, workload, .. } = self;
        let timeout = cluster.config.server.engine.attachment_timeout;
        (timeout <= MAX_AWAITED_TIMEOUT).then_some(())?;
        let name = workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let memory = Box::<SimulatedMemory>::default();
        let gateway = self.start_gateway(&name, StartMode::Resumable(memory.clone())).await?;
        gateway.connect_client().await?.write(0, create_block(OLD_VALUE)).await.ok()?;
        let mode = StartMode::Resume(gateway.gateway.get_resume_state(), memory);
        drop(gateway);
        self.restart_volume_owner(&name).await?;
        // Its read waits for the replay or the expiry.
        drop(self.connect_without_token(&name).await?.read(0, BLOCK_BYTES as u32).await);
        cluster.runtime.sleep(timeout * 2).await;
        cluster.store.find_manifest(&name)?.attachment.is_none().then_some(())?;
        if workload.random.draw_bool(0.5) {
            // The expiry has closed the reader's connection, so the bare name can be refused.
            let export_name = format!("{name}+{}", cluster.store.find_manifest(&name)?.token);
            let client = self.connect_without_token(&export_name).await?;
            client.write(0, create_block(NEW_VALUE)).await.ok()?;
            client.flush().await.ok()?;
            let is_resumed = self.start_gateway(&name, mode).await.is_some();
            assert!(!is_resumed, "the gateway of {name} was resumed after another client's write");
            return Some(());
        }
        let gateway = self.start_gateway(&name, mode).await?;
        let data = gateway.connect_client().await?.read(0, BLOCK_BYTES as u32).await.ok()?;
        check_read_result(Ok(data), OLD_VALUE)
    }

    pub(super) async fn start_gateway(
        &self,
        name: &str,
        mode: StartMode,
    ) -> Option<GatewayProcess<'_>> {
        self.start_gateway_on_host(format!("gateway-{name}"), name, mode).await
    }

    pub(super) async fn start_gateway_on_host(
        &self,
        host: String,
        name: &str,
        mode: StartMode,
    ) -> Option<GatewayProcess<'_>> {
        let config = self.workload.create_gateway_config(name, &host);
        self.start_configured_gateway(host, config, mode).await
    }

    pub(super) async fn start_configured_gateway(
        &self,
        host: String,
        config: GatewayConfig,
        mode: StartMode,
    ) -> Option<GatewayProcess<'_>> {
        let Self { cluster, workload, .. } = self;
        let process = cluster.start_process(&host);
        let network = cluster.network.get_host_network(&host);
        let start = NbdGateway::start(process.get_runtime(), network, config, mode);
        let gateway = match process.run_task(start).await? {
            Err(error @ (GatewayError::InvalidState(_) | GatewayError::Diverged { .. })) => {
                panic!("{host} could not resume: {error}")
            }
            result => result.ok()?,
        };
        workload.serve_gateway(&host, &process, &gateway);
        Some(GatewayProcess { workload, host, process, gateway })
    }
}
