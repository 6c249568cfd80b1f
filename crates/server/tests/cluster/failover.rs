//! Failure detection, takeover, eviction and store outages.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_log::recovery::ClosedLogCache;
use snapdisk_log::takeover::read_log_state;
use snapdisk_nbd::HandshakeError;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{Operation, StoreBackend};

use crate::damaged_restore::{disable_cache, prepare_volume};
use crate::harness::*;
use crate::known_issues::shared_stalls::create_snapshot;
use crate::replica_sets::{use_separate_domains, use_shared_domains};
use crate::replicated_takeover::connect_replicated_volume;

const VOLUME_COUNT: usize = 40;

/// Loads server 0, applies `fault` to it, and returns the time until all its volumes serve their
/// flushed data again. With `is_on_demand`, clients ask at once; otherwise they leave the recovery
/// to the monitors.
async fn measure_recovery(cluster: &Cluster, is_on_demand: bool, fault: impl Fn()) -> Duration {
    let clients = cluster.connect_new_volumes(0, VOLUME_COUNT).await;
    let loads: Vec<_> =
        clients.into_iter().map(|client| Load::start(&cluster.runtime, client, 0)).collect();
    cluster
        .runtime
        .sleep(Duration::from_secs(1) + cluster.runtime.random_duration(Duration::from_secs(1)))
        .await;
    fault();
    let start = cluster.runtime.now();
    if !is_on_demand {
        let count_recovered =
            || cluster.nodes[1..].iter().map(Node::get_volume_count).sum::<usize>();
        cluster.wait_until(async || count_recovered() == VOLUME_COUNT).await;
    }
    let recovered_at = cluster.runtime.now();
    let read_value = async |number: usize| loop {
        let index = 1 + number % (cluster.nodes.len() - 1);
        let client = cluster.connect(index, &format!("v{number}")).await;
        // The old owner may still accept the connection, but it cannot commit.
        if client.write(VOLUME_BYTES / 2, create_block(1)).await.is_ok() {
            let block = client.read(0, BLOCK_BYTES).await.unwrap();
            break u64::from_le_bytes(*block.first_chunk().unwrap());
        }
    };
    let values = join_all((0..VOLUME_COUNT).map(read_value)).await;
    let duration = if is_on_demand { cluster.runtime.now() } else { recovered_at } - start;
    println!("recovery took {duration:?}");
    cluster.nodes[0].process.resume();
    for (load, value) in loads.into_iter().zip(values) {
        let report = load.stop().await;
        assert!(report.flushed_value > 0 && value >= report.flushed_value, "{value} {report:?}");
    }
    duration
}

/// Returns the indexes of the nodes in ring order. Each node monitors the next three.
async fn list_ring(cluster: &Cluster) -> Vec<usize> {
    let members = cluster.objects.list("cluster/members/", None).await.unwrap().objects;
    let find_node = |key: &str| {
        cluster.nodes.iter().position(|node| key.contains(&format!("!{}!", node.name))).unwrap()
    };
    members.iter().map(|member| find_node(&member.key)).collect()
}

fn create_hang() -> FaultConfig {
    FaultConfig { hang_probability: 1.0, ..FaultConfig::default() }
}

#[test]
fn monitors_spread_the_volumes_of_a_killed_server_and_reclaim_its_log() {
    run_cluster(5, async |cluster| {
        let duration = measure_recovery(cluster, false, || cluster.kill_node(0)).await;
        assert!(duration <= Duration::from_secs(3));
        assert!(cluster.nodes[1..].iter().all(|node| node.get_volume_count() == VOLUME_COUNT / 4));
        cluster
            .wait_until(async || cluster.objects.list_objects("cluster/members/").len() == 4)
            .await;
        assert_eq!(cluster.get_event_count("server_evicted"), 0);
    });
}

#[test]
fn clients_take_over_from_a_killed_server() {
    run_cluster(5, async |cluster| {
        assert!(
            measure_recovery(cluster, true, || cluster.kill_node(0)).await
                <= Duration::from_secs(3)
        );
    });
}

#[test]
fn paused_server_is_replaced_and_rejoins() {
    run_cluster(3, async |cluster| {
        let duration = measure_recovery(cluster, true, || cluster.nodes[0].process.pause()).await;
        assert!(duration <= Duration::from_secs(3));
        cluster.wait_until(async || cluster.get_event_count("server_rejoined") == 1).await;
        cluster.move_volume("v0", 1, 0).await;
    });
}

#[test]
fn server_without_the_store_is_replaced_and_closes_its_connections() {
    run_cluster(3, async |cluster| {
        let duration =
            measure_recovery(cluster, true, || cluster.nodes[0].set_store_faults(create_hang()))
                .await;
        assert!(duration <= Duration::from_secs(3));
        assert!(!cluster.nodes[0].server.is_ready());
    });
}

#[test]
fn fenced_server_closes_a_connection_whose_partial_write_waits_for_the_store() {
    run_configured_cluster(3, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        cluster.move_volume("v0", 1, 1).await;
        let client = cluster.connect(1, "v0").await;
        cluster.nodes[1]
            .set_store_faults(FaultConfig { key_substring: "segments".into(), ..create_hang() });
        let write = client.write(0, create_block(1).slice(..512));
        cluster.sleep(0.1).await;
        cluster.nodes[1].process.pause();
        cluster.sleep(4.0).await;
        cluster.nodes[1].process.resume();
        assert!(cluster.runtime.timeout(Duration::from_secs(5), write).await.unwrap().is_err());
    });
}

#[test]
fn unreachable_server_is_evicted_and_evicts_nobody() {
    run_cluster(4, async |cluster| {
        cluster.create_volume("other").await;
        let other = Load::start(&cluster.runtime, cluster.connect(1, "other").await, 0);
        let isolate = || (1..4).for_each(|index| cluster.set_link_blocked(0, index, true));
        assert!(measure_recovery(cluster, true, isolate).await <= Duration::from_secs(5));
        cluster.sleep(30.0).await;
        other.finish().await;
        assert_eq!(cluster.get_event_count("server_rejoined"), 1);
        assert_eq!(cluster.nodes[0].get_volume_count(), 0);
    });
}

#[test]
fn one_broken_link_evicts_nobody_and_closes_its_forwarded_connection() {
    run_cluster(4, async |cluster| {
        let direct =
            Load::start(&cluster.runtime, cluster.connect_new_volumes(0, 1).await.remove(0), 0);
        let forwarded = cluster.connect(1, "v0").await;
        cluster.set_link_blocked(0, 1, true);
        forwarded.wait_until_closed().await;
        cluster.sleep(10.0).await;
        direct.finish().await;
        assert_eq!(cluster.get_event_count("server_evicted"), 0);
    });
}

#[test]
fn old_token_is_refused_and_forwarded_connection_closes_after_a_takeover() {
    run_cluster(3, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("a").await);
        let write_through = cluster.connect(0, "a").await;
        let forwarded = cluster.connect(1, &export_name).await;
        write_through.write(0, create_block(1)).await.unwrap();
        cluster.nodes[0].process.pause();
        let (refusal, _) =
            futures::join!(cluster.open_export(2, &export_name), forwarded.wait_until_closed());
        assert!(matches!(refusal, Err(HandshakeError::Refused { .. })));
        let client = cluster.connect(1, "a").await;
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
    });
}

#[test]
fn store_outages_cause_no_takeover() {
    run_cluster(4, async |cluster| {
        let direct =
            Load::start(&cluster.runtime, cluster.connect_new_volumes(0, 1).await.remove(0), 0);
        let forwarded =
            Load::start(&cluster.runtime, cluster.connect(1, "v0").await, Load::BLOCK_COUNT);
        let unavailable = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
        let throttled = FaultConfig { throttle_probability: 1.0, ..FaultConfig::default() };
        let read_only = FaultConfig { operations: vec![Operation::Put], ..unavailable.clone() };
        for faults in [create_hang(), unavailable, throttled, read_only] {
            for seconds in [0.7, 1.2, 1.6, 2.1, 5.0, 35.0] {
                cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
                cluster.sleep(seconds).await;
                cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
                cluster.sleep(4.0).await;
                assert_eq!(
                    cluster.get_event_count("fenced_by_log_state"),
                    0,
                    "{seconds} s of {faults:?}"
                );
            }
        }
        direct.finish().await;
        forwarded.finish().await;
    });
}

/// A renewal whose first attempt is slow needs a PUT and a GET when it is resent.
#[test]
fn renewals_resume_on_a_store_that_stays_slow() {
    run_cluster(3, async |cluster| {
        for delay_ms in [1200, 550] {
            let faults = FaultConfig {
                slow_response_probability: 1.0,
                slow_response_delay: DelayRange::from_millis(delay_ms, delay_ms),
                ..FaultConfig::default()
            };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
            cluster.sleep(15.0).await;
        }
        assert!(cluster.nodes.iter().all(|node| node.server.is_ready()));
        assert_eq!(cluster.get_event_count("server_rejoined"), 0);
    });
}

#[test]
fn volumes_of_a_killed_server_go_to_ten_servers() {
    run_cluster(25, async |cluster| {
        measure_recovery(cluster, false, || cluster.kill_node(0)).await;
        let counts = cluster.nodes[1..].iter().map(Node::get_volume_count);
        assert_eq!(Vec::from_iter(counts.filter(|&count| count > 0)), [VOLUME_COUNT / 10; 10]);
    });
}

#[test]
fn server_that_is_cut_off_with_two_of_its_monitors_is_evicted() {
    run_cluster(20, async |cluster| {
        let ring = list_ring(cluster).await;
        let (group, majority) = ring.split_at(3);
        let _clients = cluster.connect_new_volumes(group[2], 1).await;
        cluster.sleep(1.0).await;
        for &index in majority {
            group.iter().for_each(|&other| cluster.set_link_blocked(index, other, true));
        }
        cluster.sleep(5.0).await;
        assert!(majority.iter().any(|&index| cluster.nodes[index].get_volume_count() == 1));
    });
}

/// The records exceed 8 MiB, below which a takeover keeps all of them.
#[test]
fn takeover_of_a_long_log_holds_no_record_that_a_checkpoint_covers() {
    const VOLUME_COUNT: usize = 400;
    const COMMIT_COUNT: u64 = 400;
    let configure = |config: &mut ServerConfig| config.engine.checkpoint_interval *= 100;
    run_seed(0, 2, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, VOLUME_COUNT).await;
        let commit_blocks = async |client: &snapdisk_nbd::Client| {
            for value in 1..=COMMIT_COUNT {
                client.write(0, create_block(value)).await.unwrap();
                client.flush().await.unwrap();
            }
        };
        join_all(clients.iter().map(commit_blocks)).await;
        create_snapshot(cluster, 0, "v0").await.unwrap();
        let manifest = cluster.read_manifest("v0").await;
        cluster.kill_node(0);
        let log = manifest.get_owner_log().unwrap();
        cluster
            .wait_until(async || read_log_state(&cluster.store, log).await.unwrap().is_closed())
            .await;
        let cache = ClosedLogCache::new(cluster.runtime.clone(), cluster.store.clone());
        let records = cache.read_log(log).await.unwrap();
        assert_eq!(records.iterate_batches(manifest.id, manifest.epoch).count(), 0);
        for name in ["v0", "v1"] {
            let block = cluster.connect(1, name).await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(block == create_block(COMMIT_COUNT));
        }
    });
}

/// Saves a block on each of eight servers, kills all, and restarts server 0.
async fn restart_one_of_eight_servers(cluster: &mut Cluster) {
    for index in 0..8 {
        cluster.create_volume(&format!("v{index}")).await;
        let client = cluster.connect(index, &format!("v{index}")).await;
        client.write(0, create_block(index as u64)).await.unwrap();
    }
    (0..8).for_each(|index| cluster.kill_node(index));
    cluster.nodes[0] = cluster.start_node(0).await;
}

async fn expect_eight_recovered_volumes(cluster: &Cluster) {
    cluster.wait_until(async || cluster.objects.list_objects("cluster/members/").len() == 1).await;
    assert_eq!(cluster.nodes[0].get_volume_count(), 8);
    for index in 0..8 {
        let client = cluster.connect(0, &format!("v{index}")).await;
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(index));
    }
}

#[test]
fn one_server_recovers_after_all_have_crashed() {
    let configure =
        |config: &mut ServerConfig| config.engine.confirmation = ConfirmationMode::Store;
    run_configured_cluster(8, configure, async |cluster| {
        restart_one_of_eight_servers(cluster).await;
        expect_eight_recovered_volumes(cluster).await;
    });
}

/// A limit of the fault model: a whole peer set that is silent may only be paused.
#[test]
fn one_server_recovers_all_but_the_volumes_of_silent_sets_until_a_declaration() {
    run_cluster(8, async |cluster| {
        restart_one_of_eight_servers(cluster).await;
        let mut silent_sets = BTreeMap::new();
        for index in 1..8 {
            let log = cluster.nodes[index].server.get_statistics().engine.log;
            let set = read_log_state(&cluster.store, log).await.unwrap().value.peer_set;
            let members = set.iter().flat_map(|set| set.iterate_members());
            let names = Vec::from_iter(members.map(|member| member.server.name.clone()));
            if !names.is_empty() && names.iter().all(|name| name != "server-0") {
                silent_sets.insert(cluster.nodes[index].name.clone(), names);
            }
        }
        assert!(!silent_sets.is_empty());
        cluster.sleep(60.0).await;
        assert_eq!(cluster.nodes[0].get_volume_count(), 8 - silent_sets.len());
        let status = cluster.nodes[0].call(async |server| server.get_status().await).await.unwrap();
        let waits = status.waiting_logs.into_iter().map(|log| (log.owner, log.awaited_servers));
        assert_eq!(BTreeMap::from_iter(waits), silent_sets);
        for owner in silent_sets.into_keys() {
            // An earlier declaration also applies to the other sets with that member.
            let declare = async move |server: Server| {
                let status = server.get_status().await.unwrap();
                if status.waiting_logs.iter().any(|log| log.owner == owner) {
                    server.declare_server_lost(&owner).await.unwrap();
                }
            };
            cluster.nodes[0].call(declare).await;
        }
        expect_eight_recovered_volumes(cluster).await;
    });
}

/// Checks the store requests of the busiest idle server, and the mean rate of peer calls.
async fn check_idle_rates(cluster: &Cluster, max_call_rate: f64) {
    const IDLE_SECONDS: f64 = 20.0;
    let before: Vec<_> = cluster.nodes.iter().map(Node::count_requests).collect();
    let earlier_call_count = cluster.get_event_count("peer_called");
    cluster.sleep(IDLE_SECONDS).await;
    let counts =
        cluster.nodes.iter().zip(before).map(|(node, before)| node.count_requests() - before);
    let request_rate = counts.max().unwrap() as f64 / IDLE_SECONDS;
    let server_count = cluster.nodes.len();
    let call_count = cluster.get_event_count("peer_called") - earlier_call_count;
    let call_rate = call_count as f64 / server_count as f64 / IDLE_SECONDS;
    println!("{server_count} servers: {request_rate} requests, {call_rate:.1} peer calls a second");
    assert!(request_rate <= 15.0 && call_rate <= max_call_rate);
}

/// Gives each server an idle `replicated` volume, and the server that it then kills 40.
async fn check_replicated_cost(cluster: &Cluster, max_call_rate: f64) {
    let owners = (1..cluster.nodes.len()).chain([0; VOLUME_COUNT]).enumerate();
    let connect = async |(number, index)| {
        connect_replicated_volume(cluster, index, &format!("v{number}"), VOLUME_BYTES).await
    };
    let clients = join_all(owners.map(connect)).await;
    cluster.sleep(10.0).await;
    check_idle_rates(cluster, max_call_rate).await;
    cluster.kill_node(0);
    let start = cluster.runtime.now();
    let count_volumes = || cluster.nodes[1..].iter().map(Node::get_volume_count).sum::<usize>();
    cluster.wait_until(async || count_volumes() == clients.len()).await;
    let duration = cluster.runtime.now() - start;
    println!("recovery took {duration:?}");
    assert!(duration <= Duration::from_secs(3));
}

/// Checks an idle server's request rates, and the duration of a takeover, in both durability classes.
fn check_cost_per_server(server_count: usize) {
    run_cluster(server_count, async |cluster| {
        check_idle_rates(cluster, 8.0).await;
        let duration = measure_recovery(cluster, false, || cluster.kill_node(0)).await;
        assert!(duration <= Duration::from_secs(3));
    });
    println!("replicated, with a failure domain for each server");
    run_seed(0, server_count, 0, use_separate_domains, async |cluster| {
        check_replicated_cost(cluster, 12.0).await;
    });
    println!("replicated, with three failure domains");
    run_seed(0, server_count, 0, use_shared_domains::<3>, async |cluster| {
        check_replicated_cost(cluster, 30.0).await;
    });
}

#[test]
fn cost_per_server_does_not_grow_with_the_cluster() {
    check_cost_per_server(4);
    check_cost_per_server(100);
}

#[test]
#[ignore = "takes minutes in a release build; see docs/fleet.md"]
fn cost_per_server_does_not_grow_up_to_1000_servers() {
    check_cost_per_server(1000);
}

#[test]
fn volumes_of_several_paused_servers_are_recovered_in_a_large_cluster() {
    run_cluster(30, async |cluster| {
        let mut clients = Vec::new();
        for index in 0..3 {
            for number in 0..10 {
                let name = format!("v{index}-{number}");
                cluster.create_volume(&name).await;
                clients.push(cluster.connect(index, &name).await);
            }
        }
        cluster.sleep(1.0).await;
        cluster.nodes[..3].iter().for_each(|node| node.process.pause());
        let start = cluster.runtime.now();
        let list_counts = || cluster.nodes[3..].iter().map(Node::get_volume_count);
        cluster.wait_until(async || list_counts().sum::<usize>() == clients.len()).await;
        let duration = cluster.runtime.now() - start;
        println!("recovery took {duration:?}");
        assert!(duration <= Duration::from_secs(3));
        assert!(list_counts().all(|count| count <= 3));
    });
}

#[test]
fn small_partitioned_group_evicts_no_server_of_the_majority() {
    run_cluster(20, async |cluster| {
        let ring = list_ring(cluster).await;
        let (group, majority) = ring.split_at(3);
        // Only a server with a volume can be evicted.
        let mut clients = Vec::new();
        for &index in majority {
            let name = format!("v{index}");
            cluster.create_volume(&name).await;
            clients.push(cluster.connect(index, &name).await);
        }
        for &index in majority {
            group.iter().for_each(|&other| cluster.set_link_blocked(index, other, true));
        }
        cluster.sleep(20.0).await;
        assert_eq!(cluster.get_event_count("server_evicted"), 0);
        assert!(cluster.get_event_count("eviction_refused_by_minority") > 0);
    });
}
