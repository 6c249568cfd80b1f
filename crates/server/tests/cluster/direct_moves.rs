//! The pause of a move, whose target stores the release and its acquisition in one CAS.

use std::time::Duration;

use snapdisk_api::{ApiError, DurabilityClass, MoveVolumeRequest, RequestId};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_nbd::Client;
use snapdisk_runtime::Task;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::Operation;

use crate::harness::*;
use crate::replicated_takeover::connect_replicated_volume;

#[derive(Clone, Copy, Debug)]
enum ClientPath {
    Gateway,
    /// A plain connection to the server with this index.
    Plain(usize),
}

fn use_separate_domains(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
}

/// Creates `v0` on server 0. The task is that of the gateway.
async fn connect_volume(
    cluster: &Cluster,
    class: DurabilityClass,
    path: ClientPath,
) -> (Client, Option<Task<()>>) {
    let first_client = match class {
        DurabilityClass::Store => cluster.connect_new_volumes(0, 1).await.remove(0),
        DurabilityClass::Replicated => {
            connect_replicated_volume(cluster, 0, "v0", VOLUME_BYTES).await
        }
    };
    first_client.disconnect().await;
    cluster.sleep(1.0).await;
    if let ClientPath::Plain(index) = path {
        let export_name = get_write_back_name(&cluster.read_manifest("v0").await);
        return (cluster.connect(index, &export_name).await, None);
    }
    let network = cluster.network.get_host_network("gateway");
    let config = GatewayConfig::new("v0", vec!["server-0".into()], "gateway");
    let gateway = NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap();
    let (export_name, listener) =
        (gateway.get_export_name(), cluster.network.listen("client", "v0"));
    let task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
    let connection = cluster.network.get_host_network("client").connect("v0").await.unwrap();
    (Client::connect(&cluster.runtime, connection, &export_name).await.unwrap(), Some(task))
}

async fn try_move(cluster: &Cluster, target: usize) -> Result<String, ApiError> {
    let request = MoveVolumeRequest { to: Some(cluster.nodes[target].name.clone()) };
    let id = RequestId(cluster.runtime.random_u64());
    let call = async move |server: Server| server.volumes.move_volume(id, "v0", request).await;
    cluster.nodes[0].call(call).await.map(|response| response.owner)
}

fn delay_puts(key_substring: &str, delay_milliseconds: u64) -> FaultConfig {
    FaultConfig {
        operations: vec![Operation::Put],
        key_substring: key_substring.into(),
        tail_probability: 1.0,
        tail_delay: DelayRange::from_millis(delay_milliseconds, delay_milliseconds),
        ..FaultConfig::default()
    }
}

/// Returns the longest commit and the longest read of an earlier commit, around one move.
async fn measure_move(cluster: &Cluster, client: &Client) -> [Duration; 2] {
    let runtime = &cluster.runtime;
    let commit = async {
        let (end, mut maxima) = (runtime.now() + Duration::from_secs(4), [Duration::ZERO; 2]);
        for value in (1..).take_while(|_| runtime.now() < end) {
            let start = runtime.now();
            client.write(value << 20, create_block(value)).await.unwrap();
            client.flush().await.unwrap();
            let (commit_end, earlier) = (runtime.now(), value.div_ceil(2));
            assert!(
                client.read(earlier << 20, BLOCK_BYTES).await.unwrap() == create_block(earlier)
            );
            let latencies = [commit_end - start, runtime.now() - commit_end];
            maxima = [0, 1].map(|index| maxima[index].max(latencies[index]));
            runtime.sleep(Duration::from_millis(5)).await;
        }
        maxima
    };
    let transfer = async {
        runtime
            .sleep(Duration::from_secs(2) + runtime.random_duration(Duration::from_millis(60)))
            .await;
        cluster.move_volume("v0", 0, 1).await;
    };
    futures::join!(commit, transfer).0
}

/// The round trips are the last segment, the CAS and the version record. A `store` commit adds its own.
#[test]
fn move_delays_a_request_by_three_round_trips() {
    use ClientPath::{Gateway, Plain};
    let mut failures = Vec::new();
    for (class, limit_milliseconds) in
        [(DurabilityClass::Store, 250), (DurabilityClass::Replicated, 190)]
    {
        for path in [Gateway, Plain(0), Plain(1), Plain(2)] {
            let stalls = std::cell::RefCell::new(Vec::new());
            for seed in 0..4 {
                run_seed(seed, 4, 0, use_separate_domains, async |cluster| {
                    let (client, _gateway) = connect_volume(cluster, class, path).await;
                    let maxima = measure_move(cluster, &client).await;
                    stalls.borrow_mut().push(maxima.map(|latency| latency.as_millis()));
                });
            }
            let stalls = stalls.into_inner();
            println!("{class:?}, {path:?}: the longest commits and reads took {stalls:?} ms");
            if stalls.as_flattened().iter().any(|&stall| stall > limit_milliseconds) {
                failures.push((class, path));
            }
        }
    }
    assert!(failures.is_empty(), "a move has delayed the requests of {failures:?}");
}

#[test]
fn late_cas_of_a_target_replaces_no_later_write() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        cluster.nodes[1].set_store_faults(delay_puts("/manifest", 4000));
        let commit = async {
            cluster.sleep(1.0).await;
            client.write(0, create_block(2)).await.unwrap();
            client.flush().await.unwrap();
            assert_eq!(cluster.get_owner_name("v0").await.unwrap(), "server-0");
            cluster.sleep(4.0).await;
            cluster.nodes[1].set_store_faults(FaultConfig::default());
        };
        assert_eq!(futures::join!(try_move(cluster, 1), commit).0.unwrap(), "server-1");
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

#[test]
fn unflushed_write_survives_the_loss_of_the_confirmation_of_a_move() {
    run_cluster(3, async |cluster| {
        let (client, _) =
            connect_volume(cluster, DurabilityClass::Store, ClientPath::Plain(2)).await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.nodes[1].set_store_faults(delay_puts("/manifest", 600));
        let lose_confirmation = async {
            cluster.sleep(0.6).await;
            cluster.set_link_blocked(0, 1, true);
            cluster.wait_until(async || cluster.nodes[0].get_volume_count() == 0).await;
            cluster.set_link_blocked(0, 1, false);
        };
        assert_eq!(futures::join!(try_move(cluster, 1), lose_confirmation).0.unwrap(), "server-1");
        assert_eq!(cluster.get_event_count("release_superseded"), 1);
        client.flush().await.unwrap();
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

/// Only the release would make the write durable. The source still has its lease, since its clock has stopped.
#[test]
fn target_that_has_taken_the_volume_over_does_not_confirm_the_release() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        cluster.sleep(1.0).await;
        let (source, manifest) = (&cluster.nodes[0], cluster.read_manifest("v0").await);
        let entry_prefix =
            snapdisk_format::keys::get_log_entry_prefix(manifest.get_owner_log().unwrap());
        source.set_store_faults(FaultConfig {
            key_substring: entry_prefix,
            is_unavailable: true,
            ..FaultConfig::default()
        });
        client.write(0, create_block(1)).await.unwrap();
        let replace_source = async {
            // The manifest's probe follows the warm-up, and precedes the offer.
            let is_probed = async || cluster.read_manifest("v0").await.version > manifest.version;
            cluster.wait_until(is_probed).await;
            cluster.set_link_blocked(0, 1, true);
            cluster.sleep(0.3).await;
            source.process.pause_and_stop_clock();
            let reader = cluster.connect(1, "v0").await;
            assert!(reader.read(0, BLOCK_BYTES).await.unwrap() != create_block(1));
            cluster.set_link_blocked(0, 1, false);
            cluster.sleep(3.0).await;
            source.set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
            source.process.resume();
            cluster.sleep(1.0).await;
            source.set_store_faults(FaultConfig::default());
        };
        let (flush, ..) = futures::join!(client.flush(), try_move(cluster, 1), replace_source);
        assert!(flush.is_err(), "the source has acknowledged a flush of a lost write");
    });
}
