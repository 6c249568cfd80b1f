//! Rounds in which an incoming gateway starts beside a source, during failovers and crashes of both.

use std::time::Duration;

use futures::FutureExt;
use snapdisk_api::DetachVolumeRequest;
use snapdisk_attach::{GatewayConfig, GatewayError, StartMode};
use snapdisk_format::manifest::Manifest;
use snapdisk_nbd::Client;
use snapdisk_protocol::gateway::{Call, Export, HandoverRequest, Refusal, TakenOver};
use snapdisk_protocol::{Service, call_service, dial_server};
use snapdisk_workload::BLOCK_BYTES;

use super::gateway::GatewayProcess;
use super::{
    DELIVERY_DELAY, MAX_FAULT_DURATION, NEW_VALUE, OLD_VALUE, Round, VOLUME_BYTES,
    check_read_result, create_block,
};
use crate::workload::gateway::shared_memory::SimulatedMemory;

/// The source writes only the first block, and the incoming gateway only the second.
const INCOMING_OFFSET: u64 = BLOCK_BYTES;
const MAX_CONCURRENT_WRITE_COUNT: u8 = 100;
/// Allows for a failover.
const MAX_STEP_DELAY: Duration = Duration::from_secs(2);

/// A gateway with a client, and the memory from which it can be resumed.
pub(super) struct Host<'a> {
    pub gateway: GatewayProcess<'a>,
    pub client: Client,
    memory: Box<SimulatedMemory>,
}

impl Round<'_> {
    pub(super) async fn hand_over_attachment(&self) -> Option<()> {
        let random = &self.workload.random;
        let name = &self.workload.create_unchecked_volume(VOLUME_BYTES).await?;
        let (mut source, mut incoming) = self.start_source_and_incoming(name).await?;
        source.client.write(0, create_block(NEW_VALUE)).await.ok()?;
        if random.draw_bool(0.3) {
            source = self.kill_and_resume(name, source).await?;
        }
        if random.draw_bool(0.3) {
            incoming = self.kill_and_resume(name, incoming).await?;
        }
        if random.draw_bool(0.5) {
            let read = expect_first_block(&incoming.client, NEW_VALUE);
            self.run_before_replay(name, &source, read).await?;
        }
        match random.draw_index(8) {
            0 => self.cancel_migration(name, source, incoming).await,
            1 => self.detach_source(name, source, incoming).await,
            2 => self.end_source_uncleanly(name, source, incoming).await,
            3 => self.write_during_failover(name, source, incoming).await,
            4 => self.write_before_replay(name, source, incoming).await,
            5 => self.abandon_first_write(source, incoming).await,
            _ => self.write_on_both_hosts(name, source, incoming).await,
        }
    }

    /// The source has written [`OLD_VALUE`].
    pub(super) async fn start_source_and_incoming(
        &self,
        name: &str,
    ) -> Option<(Host<'_>, Host<'_>)> {
        let start_host = async |role: &str, is_incoming| {
            let (host, memory) = (format!("{role}-{name}"), Box::<SimulatedMemory>::default());
            let config =
                GatewayConfig { is_incoming, ..self.workload.create_gateway_config(name, &host) };
            let mode = StartMode::Resumable(memory.clone());
            let gateway = self.start_configured_gateway(host, config, mode).await?;
            Some(Host { client: gateway.connect_client().await?, gateway, memory })
        };
        let source = start_host("source", false).await?;
        source.client.write(0, create_block(OLD_VALUE)).await.ok()?;
        let incoming = start_host("incoming", true).await?;
        // Otherwise the source's attachment has expired.
        incoming.gateway.gateway.get_resume_state().handover_source?;
        expect_first_block(&incoming.client, OLD_VALUE).await?;
        Some((source, incoming))
    }

    /// The destination has only read and flushed, so the source must keep its attachment.
    async fn cancel_migration(
        &self,
        name: &str,
        source: Host<'_>,
        incoming: Host<'_>,
    ) -> Option<()> {
        source.client.flush().await.ok()?;
        incoming.client.flush().await.ok()?;
        if self.workload.random.draw_bool(0.5) {
            incoming.gateway.gateway.detach().await.ok()?;
        }
        drop(incoming);
        self.sleep_for_step().await;
        let handover = self.find_manifest(name)?.clean_ends.last_handover;
        assert_eq!(handover, None, "an incoming gateway of {name} took over without a write");
        source.client.write(0, create_block(OLD_VALUE)).await.ok()?;
        expect_first_block(&source.client, OLD_VALUE).await
    }

    /// The destination's client abandons a write, the source continues, and a second migration succeeds.
    async fn abandon_first_write(&self, source: Host<'_>, incoming: Host<'_>) -> Option<()> {
        let Host { gateway, client, .. } = incoming;
        let is_paused = self.workload.random.draw_bool(0.5);
        if is_paused {
            gateway.process.pause();
        }
        drop(client.write(0, create_block(NEW_VALUE)));
        self.cluster.runtime.sleep(DELIVERY_DELAY).await;
        drop(client);
        self.workload.wait_for_close_delivery().await;
        source.client.write(0, create_block(OLD_VALUE)).await.ok()?;
        if is_paused {
            gateway.process.resume();
        }
        let client = gateway.connect_client().await?;
        client.write(INCOMING_OFFSET, create_block(NEW_VALUE)).await.ok()?;
        expect_first_block(&client, OLD_VALUE).await
    }

    /// The incoming gateway follows the source's detach, unless another client has come between them.
    async fn detach_source(&self, name: &str, source: Host<'_>, incoming: Host<'_>) -> Option<()> {
        incoming.gateway.process.pause();
        source.gateway.gateway.detach().await.ok()?;
        let is_followed_by_other_client = match self.workload.random.draw_index(3) {
            0 => {
                let client = self.connect_without_token(name).await?;
                client.write(0, create_block(OLD_VALUE)).await.is_ok().then_some(true)?
            }
            1 => {
                let other = self.start_gateway(name, StartMode::Volatile).await?;
                other.connect_client().await?.write(0, create_block(OLD_VALUE)).await.ok()?;
                other.gateway.detach().await.is_ok().then_some(true)?
            }
            _ => false,
        };
        incoming.gateway.process.resume();
        let result = incoming.client.write(INCOMING_OFFSET, create_block(NEW_VALUE)).await;
        if is_followed_by_other_client {
            assert!(result.is_err(), "an incoming gateway of {name} followed another writer");
            return Some(());
        }
        result.ok()?;
        self.cluster.runtime.mark_coverage("handover_after_detach");
        expect_first_block(&incoming.client, NEW_VALUE).await
    }

    /// The source dies with the owner, and an operator ends its attachment.
    async fn end_source_uncleanly(
        &self,
        name: &str,
        source: Host<'_>,
        incoming: Host<'_>,
    ) -> Option<()> {
        let attachment_id = self.find_manifest(name)?.attachment?.position.attachment.to_string();
        drop(source);
        self.restart_volume_owner(name).await?;
        let volume_name = name.to_owned();
        self.call_server(async move |server, id, _| {
            let request = DetachVolumeRequest { attachment_id, force: true };
            server.volumes.detach_volume(id, &volume_name, request).await
        })
        .await?;
        let result = incoming.client.write(INCOMING_OFFSET, create_block(NEW_VALUE)).await;
        assert!(result.is_err(), "an incoming gateway of {name} followed an unclean end");
        Some(())
    }

    async fn write_before_replay(
        &self,
        name: &str,
        source: Host<'_>,
        incoming: Host<'_>,
    ) -> Option<()> {
        source.client.write(0, create_block(OLD_VALUE)).await.ok()?;
        let write =
            async { incoming.client.write(INCOMING_OFFSET, create_block(NEW_VALUE)).await.ok() };
        self.run_before_replay(name, &source, write).await?;
        expect_first_block(&incoming.client, OLD_VALUE).await
    }

    /// The owner, and perhaps the incoming gateway, is killed at a random step of the handover.
    async fn write_during_failover(
        &self,
        name: &str,
        source: Host<'_>,
        mut incoming: Host<'_>,
    ) -> Option<()> {
        let (runtime, random) = (&self.cluster.runtime, &self.workload.random);
        drop(incoming.client.write(INCOMING_OFFSET, create_block(NEW_VALUE)));
        runtime.sleep(runtime.random_duration(DELIVERY_DELAY * 10)).await;
        self.restart_volume_owner(name).await?;
        if random.draw_bool(0.5) {
            incoming = self.kill_and_resume(name, incoming).await?;
        }
        incoming.client.write(INCOMING_OFFSET, create_block(NEW_VALUE)).await.ok()?;
        self.verify_handover(name, source, incoming, NEW_VALUE).await
    }

    /// The source keeps writing. The volume must have exactly its acknowledged writes.
    async fn write_on_both_hosts(
        &self,
        name: &str,
        source: Host<'_>,
        incoming: Host<'_>,
    ) -> Option<()> {
        let runtime = &self.cluster.runtime;
        let write_on_source = async {
            let mut last_value = NEW_VALUE;
            while last_value < MAX_CONCURRENT_WRITE_COUNT
                && source.client.write(0, create_block(last_value + 1)).await.is_ok()
            {
                last_value += 1;
                runtime.sleep(runtime.random_duration(DELIVERY_DELAY)).await;
            }
            last_value
        };
        let write_on_incoming = async {
            if self.workload.random.draw_bool(0.5) {
                self.take_over_unconditionally(&incoming.gateway).await?;
            }
            incoming.client.write(INCOMING_OFFSET, create_block(NEW_VALUE)).await.ok()?;
            self.restart_volume_owner(name).await
        };
        let (last_value, result) = futures::join!(write_on_source, write_on_incoming);
        let failure = incoming.gateway.gateway.wait_until_failed().now_or_never();
        if failure == Some(GatewayError::SourceContinued) {
            expect_first_block(&source.client, last_value).await?;
            let data = source.client.read(INCOMING_OFFSET, BLOCK_BYTES as u32).await.ok()?;
            check_read_result(Ok(data), 0)?;
            source.client.write(0, create_block(OLD_VALUE)).await.ok()?;
            runtime.mark_coverage("source_kept_attachment");
            return Some(());
        }
        result?;
        // A write that has failed may have been applied.
        let data = incoming.client.read(0, BLOCK_BYTES as u32).await.ok()?;
        self.verify_handover(name, source, incoming, last_value + u8::from(data[0] > last_value))
            .await
    }

    /// Sends the call of a gateway of format version 4, which also displaces a source that still writes.
    async fn take_over_unconditionally(&self, incoming: &GatewayProcess<'_>) -> Option<()> {
        let (state, config) = (incoming.gateway.get_resume_state(), incoming.gateway.get_config());
        let Export::Volume { volume, attachment } = state.export else { return None };
        let call = Call::TakeOver(HandoverRequest {
            volume,
            source: state.handover_source?,
            attachment,
            holder: config.holder.clone(),
            endpoint: config.endpoint,
            trigger: None,
            sent_at: Duration::ZERO,
            follows_source_end: false,
            clock_samples: Vec::new(),
        });
        let network = self.cluster.network.get_host_network(&incoming.host);
        let exchange = async {
            let mut handshake = dial_server(&*network, state.servers.first()?).await.ok()?;
            let result: Result<TakenOver, Refusal> =
                call_service(&mut handshake, Service::Gateway, &call).await.ok()?;
            result.ok().map(drop)
        };
        self.cluster.runtime.timeout(MAX_FAULT_DURATION, exchange).await.ok()?
    }

    async fn verify_handover(
        &self,
        name: &str,
        source: Host<'_>,
        incoming: Host<'_>,
        expected: u8,
    ) -> Option<()> {
        let result = source.client.write(0, create_block(0)).await;
        assert!(result.is_err(), "the source of {name} wrote after the handover");
        if source.gateway.gateway.wait_until_failed().await == GatewayError::HandedOver {
            self.cluster.runtime.mark_coverage("gateway_handed_over");
        }
        expect_first_block(&incoming.client, expected).await?;
        incoming.gateway.gateway.detach().await.ok()?;
        expect_first_block(&self.connect_without_token(name).await?, expected).await
    }

    /// Kills the owner, and starts `step` while `source` is paused with its unflushed writes.
    async fn run_before_replay<T>(
        &self,
        name: &str,
        source: &Host<'_>,
        step: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        source.gateway.process.pause();
        self.restart_volume_owner(name).await?;
        let resume_source = async {
            // It can exceed the time for which the owner holds an incoming gateway's call.
            let runtime = &self.cluster.runtime;
            runtime.sleep(runtime.random_duration(MAX_FAULT_DURATION * 3)).await;
            source.gateway.process.resume();
        };
        futures::join!(step, resume_source).0
    }

    async fn kill_and_resume(&self, name: &str, host: Host<'_>) -> Option<Host<'_>> {
        let Host { gateway, memory, .. } = host;
        let mode = StartMode::Resume(gateway.gateway.get_resume_state(), memory.clone());
        let host_name = gateway.host.clone();
        let config = GatewayConfig {
            is_incoming: gateway.gateway.get_config().is_incoming,
            ..self.workload.create_gateway_config(name, &host_name)
        };
        drop(gateway);
        self.sleep_for_step().await;
        let gateway = self.start_configured_gateway(host_name, config, mode).await?;
        Some(Host { client: gateway.connect_client().await?, gateway, memory })
    }

    fn find_manifest(&self, name: &str) -> Option<Manifest> {
        self.cluster.store.find_manifest(name)
    }

    async fn sleep_for_step(&self) {
        self.cluster.runtime.sleep(self.cluster.runtime.random_duration(MAX_STEP_DELAY)).await;
    }
}

/// Returns `None` if the read fails, as it does after an attachment's expiry.
async fn expect_first_block(client: &Client, expected: u8) -> Option<()> {
    check_read_result(Ok(client.read(0, BLOCK_BYTES as u32).await.ok()?), expected)
}
