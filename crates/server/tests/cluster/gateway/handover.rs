//! The handover of an attachment to an incoming gateway, and the contact that the API shows.

use std::time::Duration;

use snapdisk_api::{CreateSnapshotRequest, GatewayContact, RequestContext, RequestId};
use snapdisk_attach::{AttachmentEnd, GatewayConfig, GatewayError, NbdGateway, StartMode};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::manifest::write_loss::WriteLossId;
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_sim_runtime::Process;

use super::shared_memory::TestMemory;
use crate::harness::{
    BLOCK_BYTES, Cluster, create_block, run_cluster, run_configured_cluster,
    run_in_both_confirmation_modes,
};

const MAX_STALL: Duration = Duration::from_millis(300);

pub(crate) struct Host {
    name: &'static str,
    pub process: Process,
    pub gateway: NbdGateway,
    pub client: Client,
    pub(super) memory: TestMemory,
}

impl Host {
    pub async fn attach_source(cluster: &Cluster) -> Self {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let source = Self::attach_incoming(cluster, "source").await;
        source.write_block(0, 1).await;
        source
    }

    /// The first one finds no attachment, and so attaches at once.
    pub async fn attach_incoming(cluster: &Cluster, name: &'static str) -> Self {
        let memory = TestMemory::default();
        let mode = StartMode::Resumable(Box::new(memory.clone()));
        Self::start_gateway(cluster, name, mode, memory).await.unwrap()
    }

    pub(super) async fn start_gateway(
        cluster: &Cluster,
        name: &'static str,
        mode: StartMode,
        memory: TestMemory,
    ) -> Result<Self, GatewayError> {
        let process = cluster.simulation.start_process(name, 0);
        Self::start_in_process(cluster, name, process, mode, memory).await
    }

    async fn start_in_process(
        cluster: &Cluster,
        name: &'static str,
        process: Process,
        mode: StartMode,
        memory: TestMemory,
    ) -> Result<Self, GatewayError> {
        let servers = cluster.nodes.iter().map(|node| node.name.clone()).collect();
        let config = GatewayConfig { is_incoming: true, ..GatewayConfig::new("v0", servers, name) };
        let network = cluster.network.get_host_network(name);
        let start = NbdGateway::start(process.get_runtime(), network.clone(), config, mode);
        let gateway = process.run_task(start).await.unwrap()?;
        let (served, listener) = (gateway.clone(), cluster.network.listen(name, name));
        drop(process.run_task(async move { served.serve(&*listener).await }));
        let connection = network.connect(name).await.unwrap();
        let client = Client::connect(&cluster.runtime, connection, "v0").await.unwrap();
        Ok(Self { name, process, gateway, client, memory })
    }

    /// Stops this process for good, and continues its state on the host `name`.
    pub async fn resume_as(
        &self,
        cluster: &Cluster,
        name: &'static str,
    ) -> Result<Self, GatewayError> {
        self.process.pause();
        let memory = self.memory.copy_content();
        let mode = StartMode::Resume(self.gateway.get_resume_state(), Box::new(memory.clone()));
        let process = cluster.simulation.start_process_beside(name, &self.process);
        Self::start_in_process(cluster, name, process, mode, memory).await
    }

    pub async fn write_block(&self, index: u64, value: u64) {
        self.client.write(index * u64::from(BLOCK_BYTES), create_block(value)).await.unwrap();
    }

    pub async fn expect_block(&self, index: u64, value: u64) {
        let block = self.client.read(index * u64::from(BLOCK_BYTES), BLOCK_BYTES).await.unwrap();
        assert!(block == create_block(value), "{}: block {index} is not {value}", self.name);
    }
}

pub(super) fn disable_write_back(config: &mut ServerConfig) {
    config.engine.write_back_delay = Duration::from_secs(3600);
}

pub(super) async fn get_holder(cluster: &Cluster) -> Option<String> {
    Some(cluster.read_manifest("v0").await.attachment?.holder)
}

async fn get_contact(cluster: &Cluster, index: usize) -> Option<GatewayContact> {
    let get_volume = async |server: Server| server.volumes.get_volume("v0").await;
    cluster.nodes[index].call(get_volume).await.unwrap().attachment.unwrap().gateway
}

#[test]
fn first_write_takes_over_within_the_stall_limit() {
    run_in_both_confirmation_modes(
        3,
        |_| {},
        async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            let export_name = incoming.gateway.get_export_name();
            // A checkpoint would have to upload these blocks.
            for index in 0..2000 {
                source.write_block(index * 100, 2).await;
            }
            incoming.expect_block(0, 2).await;
            source.client.flush().await.unwrap();
            let start = cluster.runtime.now();
            incoming.write_block(1, 3).await;
            let stall = cluster.runtime.now() - start;
            println!("stall: {stall:?}");
            assert!(stall <= MAX_STALL, "{stall:?}");
            assert_eq!(source.gateway.wait_until_failed().await, GatewayError::HandedOver);
            assert_eq!(source.gateway.detach().await, Ok(()));
            cluster.kill_node(0);
            incoming.expect_block(1999 * 100, 2).await;
            incoming.expect_block(1, 3).await;

            incoming.gateway.detach().await.unwrap();
            let next = Host::attach_incoming(cluster, "incoming").await;
            assert_eq!(next.gateway.get_export_name(), export_name);
        },
    );
}

#[test]
fn handover_saves_unflushed_writes_and_records_no_loss() {
    run_configured_cluster(3, disable_write_back, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        // The handover does not need the source.
        source.process.pause();
        let start = cluster.runtime.now();
        incoming.write_block(1, 2).await;
        println!("stall: {:?}", cluster.runtime.now() - start);
        assert!(cluster.runtime.now() - start <= MAX_STALL);
        assert_eq!(cluster.read_manifest("v0").await.last_write_loss.get_id(), WriteLossId::None);
        cluster.kill_node(0);
        incoming.expect_block(0, 1).await;
        let snapshot = async |server: Server| {
            let context = RequestContext { age: Duration::from_secs(5), ..RequestId(1).into() };
            server
                .volumes
                .create_snapshot(context, "v0", CreateSnapshotRequest { name: "s".into() })
                .await
        };
        cluster.nodes[1].call(snapshot).await.unwrap();
        let resumed = source.resume_as(cluster, "resumed").await;
        assert_eq!(resumed.err(), Some(GatewayError::HandedOver));
    });
}

#[test]
fn source_learns_of_its_handover_after_a_store_outage() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.process.pause();
        incoming.write_block(1, 2).await;
        cluster.nodes.iter().for_each(|node| {
            node.set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() })
        });
        source.process.resume();
        cluster.sleep(20.0).await;
        cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
        assert_eq!(source.gateway.wait_until_failed().await, GatewayError::HandedOver);
    });
}

#[test]
fn source_recognizes_its_handover_after_later_ones() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        source.process.pause();
        for name in ["second", "third", "fourth"] {
            Host::attach_incoming(cluster, name).await.write_block(0, 2).await;
        }
        source.process.resume();
        assert_eq!(source.gateway.wait_until_failed().await, GatewayError::HandedOver);
    });
}

#[test]
fn resume_distinguishes_a_detach_from_a_forced_end() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        source.gateway.detach().await.unwrap();
        let end = source.resume_as(cluster, "first").await.err().unwrap().get_end();
        assert_eq!(end, Some(AttachmentEnd::Detached));

        let displaced = Host::attach_incoming(cluster, "displaced").await;
        displaced.process.pause();
        let servers = vec![cluster.nodes[0].name.clone()];
        let config =
            GatewayConfig { is_forced: true, ..GatewayConfig::new("v0", servers, "other") };
        let network = cluster.network.get_host_network("other");
        NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap();
        let end = displaced.resume_as(cluster, "second").await.err().unwrap().get_end();
        assert_eq!(end, Some(AttachmentEnd::Unclean));
    });
}

#[test]
fn handover_waits_for_the_replay_of_a_resumed_source() {
    run_configured_cluster(3, disable_write_back, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.process.pause();
        cluster.kill_node(0);
        let resume_source = async {
            cluster.sleep(60.0).await;
            assert_eq!(get_holder(cluster).await.unwrap(), "source");
            // The handover can end the attachment before the resume has returned.
            source.resume_as(cluster, "resumed").await.ok()
        };
        let _results = futures::join!(incoming.write_block(1, 2), resume_source);
        incoming.expect_block(0, 1).await;
    });
}

#[test]
fn source_continues_after_cancelled_migrations() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.client.flush().await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        incoming.expect_block(0, 1).await;
        incoming.client.flush().await.unwrap();
        let resumed = incoming.resume_as(cluster, "resumed").await.unwrap();
        source.write_block(0, 2).await;
        resumed.expect_block(0, 2).await;
        resumed.gateway.detach().await.unwrap();
        source.write_block(0, 3).await;
        source.gateway.detach().await.unwrap();
        cluster.sleep(5.0).await;
        assert_eq!(get_holder(cluster).await, None);
    });
}

/// A migration can be cancelled by a kill, which leaves the state of the incoming gateway behind.
#[test]
fn command_without_incoming_resumes_only_after_the_handover() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        let state = incoming.gateway.get_resume_state();
        let resume_without_incoming = async |host: &Host| {
            host.process.pause();
            let mode = StartMode::Resume(state.clone(), Box::new(host.memory.copy_content()));
            let config = GatewayConfig::new("v0", Vec::new(), "plain");
            let network = cluster.network.get_host_network("plain");
            NbdGateway::start(cluster.runtime.clone(), network, config, mode).await.map(drop)
        };
        assert_eq!(resume_without_incoming(&incoming).await, Err(GatewayError::AttachmentEnded));
        source.write_block(0, 2).await;

        let resumed = incoming.resume_as(cluster, "resumed").await.unwrap();
        resumed.write_block(0, 3).await;
        assert_eq!(resume_without_incoming(&resumed).await, Ok(()));
    });
}

#[test]
fn only_the_first_incoming_gateway_that_writes_takes_over() {
    run_cluster(3, async |cluster| {
        let _source = Host::attach_source(cluster).await;
        let first = Host::attach_incoming(cluster, "first").await;
        let second = Host::attach_incoming(cluster, "second").await;
        assert_eq!(get_contact(cluster, 1).await.unwrap().incoming_count, 2);
        second.write_block(0, 2).await;
        assert_eq!(first.gateway.wait_until_failed().await, GatewayError::AttachmentEnded);
        second.resume_as(cluster, "resumed").await.unwrap().expect_block(0, 2).await;
    });
}

#[test]
fn incoming_gateway_takes_over_at_the_detach_of_the_source() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.gateway.detach().await.unwrap();
        cluster.wait_until(async || get_holder(cluster).await.as_deref() == Some("incoming")).await;
        incoming.expect_block(0, 1).await;
        incoming.gateway.detach().await.unwrap();
        assert_eq!(get_holder(cluster).await, None);
    });
}

#[test]
fn attachment_of_a_dead_source_does_not_expire_beside_an_incoming_gateway() {
    let configure =
        |config: &mut ServerConfig| config.engine.attachment_timeout = Duration::from_secs(5);
    run_configured_cluster(3, configure, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.process.pause();
        cluster.sleep(40.0).await;
        incoming.expect_block(0, 1).await;
        incoming.gateway.detach().await.unwrap();
        cluster.wait_until(async || get_holder(cluster).await.is_none()).await;
    });
}

#[test]
fn detach_whose_answer_is_lost_is_confirmed_by_the_manifest() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        source.client.flush().await.unwrap();
        let kill_owner = async {
            // The manifest is stored, and its owner waits for the response.
            cluster.network.set_route_blocked(&cluster.nodes[0].name, "source", true);
            cluster.wait_until(async || get_holder(cluster).await.is_none()).await;
            cluster.kill_node(0);
        };
        futures::join!(source.gateway.detach(), kill_owner).0.unwrap();
        assert!(source.gateway.is_detach_confirmed());
    });
}

#[test]
fn api_shows_the_connection_and_the_last_contact() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let _incoming = Host::attach_incoming(cluster, "incoming").await;
        let get_age = |contact: &GatewayContact| {
            let now = cluster.nodes[0].process.get_runtime().get_unix_time().as_secs();
            now - contact.last_contact_unix_seconds.unwrap()
        };
        cluster.sleep(20.0).await;
        for index in 0..2 {
            let contact = get_contact(cluster, index).await.unwrap();
            assert!(contact.is_connected && get_age(&contact) <= 3, "{contact:?}");
        }
        source.process.pause();
        cluster.sleep(20.0).await;
        let contact = get_contact(cluster, 1).await.unwrap();
        assert!(!contact.is_connected && (20..=23).contains(&get_age(&contact)), "{contact:?}");

        cluster.move_volume("v0", 0, 1).await;
        let contact = get_contact(cluster, 2).await.unwrap();
        assert_eq!((contact.is_connected, contact.last_contact_unix_seconds), (false, None));
        cluster.set_link_blocked(1, 2, true);
        assert_eq!(get_contact(cluster, 2).await, None);
    });
}
