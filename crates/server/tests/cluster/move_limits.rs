//! Moves and drains whose source or target cannot proceed.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{MoveVolumeRequest, RequestId};
use snapdisk_emulator::FaultConfig;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::Operation;

use crate::gateway::start_loads;
use crate::harness::*;

fn fail_writes(node: &Node, key_substring: &str) {
    node.set_store_faults(FaultConfig {
        operations: vec![Operation::Put],
        key_substring: key_substring.into(),
        is_unavailable: true,
        ..FaultConfig::default()
    });
}

#[test]
fn move_to_a_full_server_keeps_connections() {
    let configure = |config: &mut ServerConfig| config.connections.max_connection_count = 2;
    run_configured_cluster(2, configure, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        cluster.create_volume("other").await;
        let _clients = join_all([(); 2].map(|()| cluster.connect(1, "other"))).await;
        cluster.move_volume("v0", 0, 1).await;
        client.write(0, create_block(1)).await.unwrap();
        assert!(cluster.open_export(0, "v0").await.is_err());
    });
}

#[test]
fn drain_waits_for_a_target_to_regain_its_lease() {
    run_cluster(2, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 2).await;
        fail_writes(&cluster.nodes[1], "/state");
        cluster.sleep(2.0).await;
        let drain = cluster.nodes[0].call(async |server| server.drain_server("server-0").await);
        let end_outage = async {
            cluster.sleep(3.0).await;
            cluster.nodes[1].set_store_faults(FaultConfig::default());
        };
        assert_eq!(futures::join!(drain, end_outage).0.unwrap().moved_volume_count, 2);
    });
}

#[test]
fn move_can_be_retried_until_a_target_regains_its_lease() {
    run_cluster(2, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        fail_writes(&cluster.nodes[1], "/state");
        cluster.sleep(2.0).await;
        let move_volume = async |server: Server| {
            server.volumes.move_volume(RequestId(1), "v0", MoveVolumeRequest { to: None }).await
        };
        let error = cluster.nodes[0].call(move_volume).await.unwrap_err();
        assert_eq!(error.code, snapdisk_api::ErrorCode::Unavailable, "{error}");
        cluster.nodes[1].set_store_faults(FaultConfig::default());
        cluster.sleep(5.0).await;
        assert_eq!(cluster.nodes[0].call(move_volume).await.unwrap().owner, "server-1");
    });
}

#[test]
fn one_of_two_servers_is_evicted_if_its_gateway_cannot_reach_it_either() {
    run_cluster(2, async |cluster| {
        let (load, _task) = start_loads(cluster, 1).await.remove(0);
        cluster.set_link_blocked(0, 1, true);
        cluster.sleep(20.0).await;
        assert_eq!(cluster.get_event_count("server_rejoined"), 0);
        cluster.network.set_route_blocked("gateway", "server-0", true);
        cluster.network.set_route_blocked("server-0", "gateway", true);
        cluster.sleep(20.0).await;
        assert_eq!(cluster.get_owner_name("v0").await.unwrap(), "server-1");
        load.finish().await;
    });
}

#[test]
fn drain_starts_no_further_moves_while_a_batch_hangs() {
    run_cluster(2, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 64).await;
        fail_writes(&cluster.nodes[0], "/manifest");
        let drain = cluster.nodes[1].call(async |server| server.drain_server("server-0").await);
        let count_paused_volumes = async {
            cluster.sleep(20.0).await;
            let reads = clients.iter().map(|client| {
                cluster.runtime.timeout(Duration::from_secs(5), client.read(0, BLOCK_BYTES))
            });
            join_all(reads).await.iter().filter(|read| read.is_err()).count()
        };
        let drain = cluster.runtime.timeout(Duration::from_secs(30), drain);
        let (_, count) = futures::join!(drain, count_paused_volumes);
        assert!(count <= 16, "the drain has paused more than one batch: {count} volumes");
    });
}

#[test]
fn drain_names_a_volume_that_cannot_checkpoint_and_moves_it_later() {
    run_cluster(2, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        let id = cluster.read_manifest("v0").await.id;
        fail_writes(&cluster.nodes[0], &format!("{id}/segments/"));
        clients[0].write(0, create_block(1)).await.unwrap();
        let drain = cluster.nodes[1].call(async |server| server.drain_server("server-0").await);
        let result = cluster.runtime.timeout(Duration::from_secs(200), drain).await;
        let error = result.expect("the drain has not ended").unwrap_err();
        assert!(error.message.contains("1 volumes [\"v0\"]"), "{error}");

        cluster.nodes[0].set_store_faults(FaultConfig::default());
        cluster.sleep(70.0).await;
        assert_eq!(cluster.read_manifest("v0").await.owner.unwrap().name, "server-1");
        assert_eq!(clients[0].read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
    });
}

#[test]
fn drain_moves_the_other_volumes_beside_an_acquisition_that_cannot_commit() {
    run_cluster(2, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        let id = cluster.create_volume("stuck").await.id;
        fail_writes(&cluster.nodes[0], &format!("{id}/manifest"));
        let open = cluster.runtime.timeout(Duration::from_secs(5), cluster.open_export(0, "stuck"));
        assert!(open.await.is_err());
        let drain = cluster.nodes[1].call(async |server| server.drain_server("server-0").await);
        let result = cluster.runtime.timeout(Duration::from_secs(200), drain).await;
        let error = result.expect("the drain has not ended").unwrap_err();
        assert!(error.message.contains("1 unfinished acquisitions"), "{error}");
        assert_eq!(cluster.get_owner_name("v0").await.unwrap(), "server-1");
    });
}

#[test]
fn partial_write_does_not_starve_beside_rewrites_of_its_block() {
    let configure = |config: &mut ServerConfig| config.object_cache.memory_cache_bytes = 0;
    run_configured_cluster(2, configure, async |cluster| {
        let partial_writer = cluster.connect_new_volumes(0, 1).await.remove(0);
        let rewriter = cluster.connect(0, "v0").await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            operations: vec![Operation::Get],
            key_substring: "/entries/".into(),
            tail_probability: 1.0,
            tail_delay: snapdisk_emulator::DelayRange::from_millis(200, 200),
            ..FaultConfig::default()
        });
        let runtime = cluster.runtime.clone();
        let _rewrites = cluster.runtime.spawn(async move {
            loop {
                let period = runtime.sleep(Duration::from_millis(250));
                futures::join!(rewriter.write(0, create_block(1)), period).0.unwrap();
            }
        });
        cluster.sleep(0.4).await;
        let write = partial_writer.write(0, create_block(2).slice(..512));
        let result = cluster.runtime.timeout(Duration::from_secs(2), write).await;
        result.expect("the partial write starves").unwrap();
    });
}

#[test]
fn partial_write_to_a_rewritten_and_an_uncached_block_does_not_starve() {
    let configure = |config: &mut ServerConfig| config.object_cache.memory_cache_bytes = 0;
    run_configured_cluster(2, configure, async |cluster| {
        let partial_writer = cluster.connect_new_volumes(0, 1).await.remove(0);
        partial_writer.write(4096, create_block(3)).await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        let rewriter = cluster.connect(1, "v0").await;
        cluster.nodes[1].set_store_faults(FaultConfig {
            operations: vec![Operation::Get],
            key_substring: "/segments/".into(),
            tail_probability: 1.0,
            tail_delay: snapdisk_emulator::DelayRange::from_millis(200, 200),
            ..FaultConfig::default()
        });
        let runtime = cluster.runtime.clone();
        let _rewrites = cluster.runtime.spawn(async move {
            loop {
                let period = runtime.sleep(Duration::from_millis(100));
                futures::join!(rewriter.write(0, create_block(1)), period).0.unwrap();
            }
        });
        let write = partial_writer.write(2048, create_block(2));
        let result = cluster.runtime.timeout(Duration::from_millis(1500), write).await;
        result.expect("the partial write starves").unwrap();
        let expected = [&create_block(2)[2048..], &create_block(3)[2048..]].concat();
        assert!(partial_writer.read(4096, BLOCK_BYTES).await.unwrap() == expected);
    });
}

#[test]
fn volumes_leave_a_server_that_cannot_keep_up() {
    expect_moves_from_slow_server(1500);
}

#[test]
fn volumes_leave_a_server_whose_commits_time_out() {
    expect_moves_from_slow_server(3000);
}

fn expect_moves_from_slow_server(delay_ms: u64) {
    let configure = |config: &mut ServerConfig| {
        config.cluster.rebalance_interval = Some(Duration::from_secs(5));
    };
    run_configured_cluster(2, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 8).await;
        let _loads =
            Vec::from_iter(clients.into_iter().map(|it| Load::start(&cluster.runtime, it, 0)));
        cluster.sleep(90.0).await;
        let initial_count = cluster.nodes[0].get_volume_count();
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: "/entries/".into(),
            tail_probability: 1.0,
            tail_delay: snapdisk_emulator::DelayRange::from_millis(delay_ms, delay_ms),
            ..FaultConfig::default()
        });
        cluster.sleep(120.0).await;
        let count = cluster.nodes[0].get_volume_count();
        assert!(count < initial_count, "the slow server keeps all its volumes");
    });
}

#[test]
fn drained_server_acquires_no_volume_while_one_of_many_is_serving() {
    run_cluster(7, async |cluster| {
        for node in &cluster.nodes[..6] {
            let name = node.name.clone();
            node.call(async move |server| server.drain_server(&name).await).await.unwrap();
        }
        let _clients = cluster.connect_new_volumes(0, 20).await;
        assert_eq!(cluster.nodes[6].get_volume_count(), 20);
    });
}

#[test]
fn drained_server_keeps_no_volume_that_it_had_to_acquire() {
    run_cluster(2, async |cluster| {
        cluster.nodes[0].call(async |server| server.drain_server("server-0").await).await.unwrap();
        cluster.set_link_blocked(0, 1, true);
        let manifest = cluster.create_volume("v0").await;
        let client = cluster.connect(0, &get_write_back_name(&manifest)).await;
        assert_eq!(cluster.nodes[0].get_volume_count(), 1);
        let load = Load::start(&cluster.runtime, client, 0);
        cluster.set_link_blocked(0, 1, false);
        cluster.sleep(10.0).await;
        assert_eq!(cluster.nodes[0].get_volume_count(), 0);
        load.finish().await;
    });
}

#[test]
fn drained_server_acquires_no_volume_at_the_end_of_a_store_outage() {
    run_cluster(3, async |cluster| {
        cluster.nodes[0].call(async |server| server.drain_server("server-0").await).await.unwrap();
        cluster.create_volume("v0").await;
        let outage = snapdisk_emulator::FaultConfig {
            operations: vec![snapdisk_store::Operation::Put],
            is_unavailable: true,
            ..Default::default()
        };
        cluster.nodes.iter().for_each(|node| node.set_store_faults(outage.clone()));
        cluster.sleep(2.0).await;
        let end_outage = async {
            cluster.sleep(1.0).await;
            cluster.nodes.iter().for_each(|node| node.set_store_faults(Default::default()));
        };
        let _client = futures::join!(cluster.connect(0, "v0"), end_outage);
        assert_eq!(cluster.nodes[0].get_volume_count(), 0);
    });
}

/// The store is slow enough that a write waits for over 2 s in a move.
#[test]
fn writers_of_disjoint_blocks_survive_concurrent_moves() {
    let scenario = async |cluster: &mut Cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("v0").await);
        cluster.nodes.iter().for_each(|node| node.set_store_latency(Duration::from_millis(500)));
        let mut loads = Vec::new();
        for index in 0..4 {
            let client = cluster.connect(index, &export_name).await;
            loads.push(Load::start(&cluster.runtime, client, index as u64 * Load::BLOCK_COUNT));
        }
        cluster.sleep(10.0).await;
        let pick_node = || &cluster.nodes[cluster.runtime.random_u64() as usize % 4];
        let move_repeatedly = async |_| {
            for _ in 0..15 {
                let request = MoveVolumeRequest { to: Some(pick_node().name.clone()) };
                let id = RequestId(cluster.runtime.random_u64());
                let call =
                    async move |server: Server| server.volumes.move_volume(id, "v0", request).await;
                // Competing moves can time out.
                pick_node().call(call).await.ok();
            }
        };
        join_all((0..3).map(move_repeatedly)).await;
        assert!(cluster.get_event_count("volume_moved") >= 15);
        for load in loads {
            load.finish().await;
        }
    };
    for seed in 0..12 {
        run_seed(seed, 4, 0, |_| {}, scenario);
    }
}

#[test]
fn new_connection_takes_no_volume_of_concurrent_writers_from_the_target_of_a_move() {
    run_cluster(3, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("v0").await);
        cluster.move_volume("v0", 0, 0).await;
        let mut loads = Vec::new();
        for first_block in [0, Load::BLOCK_COUNT] {
            let client = cluster.connect(0, &export_name).await;
            loads.push(Load::start(&cluster.runtime, client, first_block));
        }
        cluster.sleep(2.0).await;
        // The release and the acquisition pause the writes for over 2 s.
        for node in &cluster.nodes[..2] {
            node.set_store_faults(FaultConfig {
                operations: vec![Operation::Put],
                key_substring: "manifest".into(),
                tail_probability: 1.0,
                tail_delay: snapdisk_emulator::DelayRange::from_millis(1700, 1700),
                ..FaultConfig::default()
            });
        }
        let connect_after_release = async {
            cluster.wait_until(async || cluster.read_manifest("v0").await.owner.is_none()).await;
            cluster.sleep(0.8).await;
            cluster.connect(2, &export_name).await
        };
        futures::join!(cluster.move_volume("v0", 0, 1), connect_after_release);
        for load in loads {
            load.finish().await;
        }
    });
}
