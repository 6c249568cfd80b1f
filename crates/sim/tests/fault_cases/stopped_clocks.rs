//! A hypervisor pauses the owner, one of its peers and its gateway, and stops their clocks.

use std::time::Duration;

use snapdisk_api::{DetachVolumeRequest, DurabilityClass, RequestId, UpdateVolumeRequest};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{Client, ClientHandshake};
use snapdisk_sim::cluster::{CLIENT_HOST, ClusterConfig};
use snapdisk_sim_runtime::Process;
use snapdisk_workload::{CacheMode, CheckedClient, OperationError, PendingOperation};

use crate::fixture::*;

fn create_config() -> ClusterConfig {
    let mut config = ClusterConfig { replica_disk_bytes: 8 << 20, ..ClusterConfig::default() };
    config.server.cluster.rebalance_interval = None;
    config
}

impl Fixture {
    /// Gives the volume to server 0, and waits for any replica set.
    async fn prepare_volume(&self, class: DurabilityClass) {
        let update = self.cluster.call_api(|server| async move {
            let request = UpdateVolumeRequest { durability: Some(class), ..Default::default() };
            server.volumes.update_volume(RequestId(1), VOLUME, request).await
        });
        update.await.result.unwrap();
        self.move_volume(self.get_node(0)).await;
        self.sleep(3 * SECOND).await;
    }

    async fn connect_with_block_status(
        &self,
        host: &str,
        address: &str,
        export_name: &str,
    ) -> CheckedClient {
        let connection =
            self.cluster.network.get_host_network(host).connect(address).await.unwrap();
        let mut handshake = ClientHandshake::start(connection).await.unwrap();
        assert!(handshake.negotiate_features(export_name).await.unwrap().has_block_status);
        let client =
            Client::start(&self.cluster.runtime, handshake.open_export(export_name).await.unwrap());
        let session =
            self.checker.open_session(self.volume, 0, CacheMode::WriteBack(export_name.into()));
        CheckedClient::new(client, self.checker.clone(), session)
    }

    /// Returns the paused processes, after 30 s. Only server 2 keeps running.
    async fn pause_host(&self, gateway: Option<Process>) -> Vec<Process> {
        let servers = [0, 1].map(|index| self.get_node(index).get_process());
        let processes = Vec::from_iter(servers.into_iter().chain(gateway));
        processes.iter().for_each(Process::pause_and_stop_clock);
        self.sleep(30 * SECOND).await;
        processes
    }

    async fn write_through_new_owner(&self) {
        let client = self.connect_write_through(self.get_node(2), VOLUME, self.volume).await;
        client.write(0, VOLUME_BYTES, true).await.unwrap();
    }
}

async fn expect_failures(requests: impl IntoIterator<Item = (&'static str, PendingOperation)>) {
    let mut answered_names = Vec::new();
    for (name, request) in requests {
        if !matches!(request.await, Err(OperationError::Client(_))) {
            answered_names.push(name);
        }
    }
    assert!(answered_names.is_empty(), "the replaced server answered {answered_names:?}");
}

fn check_plain_connection(class: DurabilityClass, server_index: usize) {
    run_scenario(&create_config(), async |fixture| {
        fixture.prepare_volume(class).await;
        let name = format!("{VOLUME}+{}", fixture.get_manifest().token);
        let address = &fixture.get_node(server_index).address;
        let client = fixture.connect_with_block_status(CLIENT_HOST, address, &name).await;
        client.write(0, BLOCK_BYTES, true).await.unwrap();
        client.read(0, VOLUME_BYTES).await.unwrap();
        // In the `store` class, the response that confirms this read arrives during the pause.
        drop(client.read(0, VOLUME_BYTES));
        fixture.sleep(fixture.cluster.config.store.latency * 3 / 4).await;
        let processes = fixture.pause_host(None).await;
        fixture.write_through_new_owner().await;
        let requests = [
            ("read", client.read(0, VOLUME_BYTES)),
            ("block status", client.get_block_status(0, VOLUME_BYTES)),
            ("flush", client.flush()),
            ("write", client.write(0, BLOCK_BYTES, false)),
        ];
        processes.iter().for_each(Process::resume);
        expect_failures(requests).await;
    });
}

fn check_gateway(class: DurabilityClass) {
    run_scenario(&create_config(), async |fixture| {
        fixture.prepare_volume(class).await;
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        let (host, name) = (&attachment.host, attachment.gateway.get_export_name());
        let client = fixture.connect_with_block_status(host, host, &name).await;
        client.write(0, BLOCK_BYTES, true).await.unwrap();
        client.read(0, VOLUME_BYTES).await.unwrap();
        let processes = fixture.pause_host(Some(attachment.process.clone())).await;
        let id = fixture.get_manifest().attachment.unwrap().position.attachment;
        let detach = fixture.get_node(2).call_server(async move |server| {
            let request = DetachVolumeRequest { attachment_id: id.to_string(), force: true };
            server.volumes.detach_volume(RequestId(2), VOLUME, request).await
        });
        detach.await.unwrap().unwrap();
        fixture.write_through_new_owner().await;
        let requests = [
            ("read", client.read(0, VOLUME_BYTES)),
            ("block status", client.get_block_status(0, VOLUME_BYTES)),
        ];
        processes.iter().for_each(Process::resume);
        expect_failures(requests).await;
    });
}

#[test]
fn replaced_server_answers_no_plain_request() {
    check_plain_connection(DurabilityClass::Store, 0);
}

#[test]
fn replaced_server_answers_no_forwarded_request() {
    check_plain_connection(DurabilityClass::Store, 1);
}

#[test]
fn replaced_server_answers_no_query_of_a_detached_gateway() {
    check_gateway(DurabilityClass::Store);
}

#[test]
fn replaced_server_with_grants_answers_no_plain_request() {
    check_plain_connection(DurabilityClass::Replicated, 0);
}

#[test]
fn replaced_server_with_grants_answers_no_forwarded_request() {
    check_plain_connection(DurabilityClass::Replicated, 1);
}

#[test]
fn replaced_server_with_grants_answers_no_query_of_a_detached_gateway() {
    check_gateway(DurabilityClass::Replicated);
}

#[test]
fn replaced_server_does_not_refuse_the_current_token() {
    run_scenario(&create_config(), async |fixture| {
        fixture.prepare_volume(DurabilityClass::Store).await;
        let processes = fixture.pause_host(None).await;
        fixture.write_through_new_owner().await;
        processes.iter().for_each(Process::resume);
        let name = format!("{VOLUME}+{}", fixture.get_manifest().token);
        let session =
            fixture.checker.open_session(fixture.volume, 0, CacheMode::WriteBack(name.clone()));
        let address = &fixture.get_node(0).address;
        let result = fixture.open_export(CLIENT_HOST, address, &name, session).await;
        result.expect("the current token was refused").read(0, VOLUME_BYTES).await.unwrap();
    });
}

/// Reads a cached block every millisecond for a second. Returns the longest latency.
async fn measure_cached_reads(fixture: &Fixture, client: &CheckedClient) -> Duration {
    let runtime = &fixture.cluster.runtime;
    let measure_read = async |index| {
        fixture.sleep(Duration::from_millis(index)).await;
        let start = runtime.now();
        client.read(0, BLOCK_BYTES).await.unwrap();
        runtime.now() - start
    };
    futures::future::join_all((0..1000).map(measure_read)).await.into_iter().max().unwrap()
}

#[test]
fn reads_share_at_most_fifty_store_requests_a_second() {
    let mut config = create_config();
    config.server.engine.confirmation = snapdisk_volume::ConfirmationMode::Store;
    run_scenario(&config, async |fixture| {
        let client = fixture.connect_write_back(fixture.get_node(0)).await;
        client.write(0, BLOCK_BYTES, true).await.unwrap();
        let initial_count = fixture.get_event_count("confirmation_read_sent");
        let latency = measure_cached_reads(fixture, &client).await;
        assert!(latency < fixture.cluster.config.store.latency * 3 / 2, "{latency:?}");
        let request_count = fixture.get_event_count("confirmation_read_sent") - initial_count;
        assert!((1..=51).contains(&request_count), "{request_count}");
    });
}

#[test]
fn peers_confirm_reads_with_and_without_the_store() {
    run_scenario(&create_config(), async |fixture| {
        fixture.prepare_volume(DurabilityClass::Replicated).await;
        let client = fixture.connect_write_back(fixture.get_node(0)).await;
        let initial_count = fixture.get_event_count("confirmation_read_sent");
        for is_unavailable in [false, true, true, true] {
            for node in &fixture.cluster.nodes {
                node.store.set_config(FaultConfig { is_unavailable, ..node.store.get_config() });
            }
            client.write(0, BLOCK_BYTES, false).await.unwrap();
            client.flush().await.unwrap();
            let latency = measure_cached_reads(fixture, &client).await;
            assert!(latency < SECOND / 200, "{latency:?}");
        }
        assert_eq!(fixture.get_event_count("confirmation_read_sent"), initial_count);
    });
}

#[test]
fn peer_set_confirms_reads_of_the_store_class() {
    run_scenario(&create_config(), async |fixture| {
        fixture.prepare_volume(DurabilityClass::Store).await;
        let client = fixture.connect_write_back(fixture.get_node(0)).await;
        client.write(0, BLOCK_BYTES, true).await.unwrap();
        let latency = measure_cached_reads(fixture, &client).await;
        assert!(latency < SECOND / 200, "{latency:?}");
    });
}
