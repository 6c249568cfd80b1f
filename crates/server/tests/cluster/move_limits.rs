//! Moves and drains whose source or target cannot proceed.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_server::ServerConfig;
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
#[should_panic(expected = "the partial write starves")]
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

/// A known issue: rebalancing counts only volumes.
#[test]
#[should_panic(expected = "the slow server keeps all its volumes")]
fn volumes_leave_a_server_that_cannot_keep_up() {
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
            tail_delay: snapdisk_emulator::DelayRange::from_millis(3000, 3000),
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
