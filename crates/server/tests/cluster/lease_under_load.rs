//! A running server keeps its volumes while the store cannot serve its renewals.

use std::time::Duration;

use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::keys::get_log_entry_prefix;
use snapdisk_store::Operation;

use crate::harness::*;

#[test]
fn outages_of_one_shard_cause_no_takeover() {
    let unavailable = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
    let read_only = FaultConfig { operations: vec![Operation::Put], ..unavailable.clone() };
    let hanging = FaultConfig { is_unavailable: false, hang_probability: 1.0, ..read_only.clone() };
    for (seed, faults) in (0..).zip([read_only, hanging, unavailable]) {
        run_seed(
            seed,
            4,
            2,
            |_| {},
            async |cluster| {
                let durations = [1.6, 3.0, 3.0, 7.0, 11.5, 11.8, 12.1, 13.0, 14.5, 15.0, 35.0];
                for (shard, seconds) in cluster.shards.iter().cycle().zip(durations) {
                    let healthy = shard.get_config();
                    shard.set_config(FaultConfig { latency: healthy.latency, ..faults.clone() });
                    cluster.sleep(seconds).await;
                    shard.set_config(healthy);
                    cluster.sleep(6.0).await;
                    assert_eq!(
                        cluster.get_event_count("server_rejoined"),
                        0,
                        "{seconds} s of {faults:?}"
                    );
                }
            },
        );
    }
}

#[test]
fn renewals_that_a_saturated_store_delays_cause_no_takeover() {
    let throttling = FaultConfig { throttle_probability: 0.95, ..FaultConfig::default() };
    let queueing = FaultConfig {
        operations: vec![Operation::Put],
        tail_probability: 1.0,
        tail_delay: DelayRange::from_millis(3000, 3000),
        ..FaultConfig::default()
    };
    for faults in [throttling, queueing] {
        run_cluster(3, async |cluster| {
            let client = cluster.connect_new_volumes(0, 1).await.remove(0);
            let load = Load::start(&cluster.runtime, client, 0);
            cluster.nodes[0].set_store_faults(faults.clone());
            cluster.wait_until(async || !cluster.nodes[0].server.is_ready()).await;
            cluster.sleep(8.0).await;
            cluster.nodes[0].set_store_faults(FaultConfig::default());
            cluster.sleep(5.0).await;
            load.finish().await;
        });
    }
}

#[test]
fn server_that_can_only_read_the_store_is_replaced() {
    run_cluster(3, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        cluster.sleep(1.0).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            operations: vec![Operation::Put],
            is_unavailable: true,
            ..FaultConfig::default()
        });
        cluster.sleep(18.0).await;
        assert_ne!(cluster.get_owner_name("v0").await.unwrap(), "server-0");
    });
}

#[test]
fn server_whose_renewals_are_all_late_is_replaced() {
    for delay_ms in [1500, 1700, 2500, 4000] {
        run_cluster(3, async |cluster| {
            let _clients = cluster.connect_new_volumes(0, 1).await;
            cluster.sleep(1.0).await;
            cluster.nodes[0].set_store_faults(FaultConfig {
                operations: vec![Operation::Put],
                tail_probability: 1.0,
                tail_delay: DelayRange::from_millis(delay_ms, delay_ms),
                ..FaultConfig::default()
            });
            cluster.sleep(20.0).await;
            assert_ne!(cluster.get_owner_name("v0").await.unwrap(), "server-0", "{delay_ms} ms");
        });
    }
}

#[test]
fn congested_server_that_misses_its_lease_and_pings_is_not_replaced() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let load = Load::start(&cluster.runtime, client, 0);
        let set_pings_blocked =
            |is_blocked| (1..3).for_each(|index| cluster.set_link_blocked(0, index, is_blocked));
        cluster.nodes[0].set_store_latency(Duration::from_millis(600));
        cluster.sleep(5.0).await;
        cluster.nodes[0].set_store_latency(Duration::from_secs(6));
        set_pings_blocked(true);
        cluster.sleep(3.0).await;
        set_pings_blocked(false);
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        cluster.sleep(10.0).await;
        load.finish().await;
    });
}

#[test]
fn congested_server_that_is_paused_is_replaced() {
    run_cluster(3, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 1).await;
        cluster.nodes[0].set_store_latency(Duration::from_millis(600));
        cluster.sleep(5.0).await;
        cluster.nodes[0].process.pause();
        cluster.sleep(14.0).await;
        assert_ne!(cluster.get_owner_name("v0").await.unwrap(), "server-0");
    });
}

#[test]
fn volume_leaves_an_owner_that_renews_its_lease_but_cannot_commit() {
    run_cluster(3, async |cluster| {
        let manifest = cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let client = cluster.connect(1, &get_write_back_name(&manifest)).await;
        let log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: get_log_entry_prefix(log) + "0",
            hang_probability: 1.0,
            ..FaultConfig::default()
        });
        let _commit = (client.write(0, create_block(1)), client.flush());
        cluster.sleep(300.0).await;
        let has_left = cluster.read_manifest("v0").await.get_owner_log() != Some(log);
        assert!(has_left, "a server that cannot commit has kept its volume");
    });
}

#[test]
fn paused_owner_is_replaced_while_the_store_is_slow() {
    run_cluster(3, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        cluster.nodes.iter().for_each(|node| node.set_store_latency(Duration::from_millis(800)));
        cluster.sleep(2.0).await;
        cluster.nodes[0].process.pause();
        cluster.sleep(120.0).await;
        let owner = cluster.get_owner_name("v0").await;
        assert!(
            owner.as_ref() != Some(&cluster.nodes[0].name),
            "the paused owner was not replaced"
        );
    });
}

#[test]
fn false_refusals_of_one_shard_fence_no_server() {
    run_cluster(3, async |cluster| {
        let _client = cluster.connect_new_volumes(0, 1).await;
        let log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
        // All keys of a log are on one shard.
        for node in &cluster.nodes {
            node.set_store_faults(FaultConfig {
                key_substring: log.to_string(),
                false_precondition_probability: 1.0,
                ..FaultConfig::default()
            });
        }
        cluster.sleep(22.0).await;
        cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
        cluster.sleep(10.0).await;
        assert!(cluster.get_event_count("server_rejoined") == 0, "a healthy server was fenced");
    });
}

#[test]
fn slow_store_delays_a_failover_but_fences_no_healthy_server() {
    for latency_ms in [760, 1000, 1400] {
        run_cluster(3, async |cluster| {
            let _client = cluster.connect_new_volumes(0, 1).await;
            let latency = Duration::from_millis(latency_ms);
            cluster.nodes.iter().for_each(|node| node.set_store_latency(latency));
            cluster.sleep(60.0).await;
            assert_eq!(cluster.get_event_count("server_rejoined"), 0, "{latency_ms} ms");
            cluster.nodes[0].process.pause();
            cluster.sleep(60.0).await;
            assert_ne!(cluster.get_owner_name("v0").await.unwrap(), "server-0", "{latency_ms} ms");
        });
    }
}

/// Makes the requests of `node` for the objects of volume `v0` hang, as if its shard were cut off.
async fn block_volume_objects(cluster: &Cluster, node: &Node) {
    let key_substring = cluster.read_manifest("v0").await.id.to_string();
    node.set_store_faults(FaultConfig {
        key_substring,
        hang_probability: 1.0,
        ..FaultConfig::default()
    });
}

#[test]
fn server_with_a_broken_path_to_one_shard_takes_no_volumes_until_it_returns() {
    run_cluster(3, async |cluster| {
        let mut clients = cluster.connect_new_volumes(0, 2).await;
        let other_load = Load::start(&cluster.runtime, cluster.connect(1, "v1").await, 0);
        block_volume_objects(cluster, &cluster.nodes[0]).await;
        let client = clients.remove(0);
        let write = client.write(0, vec![1; SEGMENT_COMMIT_BYTES].into());
        let commit = futures::future::try_join(write, client.flush());
        cluster.sleep(35.0).await;
        assert_ne!(cluster.get_owner_name("v1").await.unwrap(), "server-0");
        // The volume that it could move has kept its connection.
        other_load.finish().await;
        cluster.create_volume("new").await;
        let _client = cluster.connect(0, "new").await;
        assert_ne!(cluster.get_owner_name("new").await.unwrap(), "server-0");
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        commit.await.unwrap();
        cluster.sleep(10.0).await;
        cluster.move_volume("v1", 0, 0).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == vec![1; BLOCK_BYTES as usize]);
    });
}

#[test]
#[should_panic(expected = "a server that cannot reach a volume's shard has kept it")]
fn volume_leaves_an_owner_that_cannot_reach_its_shard() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        block_volume_objects(cluster, &cluster.nodes[0]).await;
        let _commit = (client.write(0, vec![1; 2 << 20].into()), client.flush());
        cluster.sleep(35.0).await;
        let has_left = cluster.get_owner_name("v0").await.unwrap() != "server-0";
        assert!(has_left, "a server that cannot reach a volume's shard has kept it");
    });
}

#[test]
fn owner_that_cannot_move_a_volume_keeps_its_unflushed_writes() {
    run_cluster(3, async |cluster| {
        let manifest = cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let client = cluster.connect(1, &get_write_back_name(&manifest)).await;
        block_volume_objects(cluster, &cluster.nodes[0]).await;
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        let unflushed_write = client.write(0, create_block(2));
        let _failing_write = client.write(1 << 20, vec![1; 2 << 20].into());
        unflushed_write.await.unwrap();
        cluster.sleep(90.0).await;
        assert!(cluster.get_event_count("store_path_broken") > 0);
        assert!(cluster.get_event_count("server_rejoined") == 0, "the owner has fenced itself");
        cluster.nodes[0].set_store_faults(FaultConfig::default());
        client.flush().await.unwrap();
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
    });
}

#[test]
fn requests_that_fail_on_all_servers_fence_none() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        for seconds in [6.0, 9.0, 13.0, 17.0, 26.0, 120.0] {
            for node in &cluster.nodes {
                block_volume_objects(cluster, node).await;
            }
            let commit =
                futures::future::try_join(client.write(0, vec![1; 2 << 20].into()), client.flush());
            cluster.sleep(seconds).await;
            cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
            commit.await.unwrap();
        }
        assert_eq!(cluster.get_owner_name("v0").await.unwrap(), "server-0");
    });
}

/// Other processes leave the server 0.1 s of every 2.5 s.
#[test]
#[should_panic(expected = "the starved server has lost its connection")]
fn starved_server_keeps_its_connections() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        for _ in 0..10 {
            cluster.nodes[0].process.pause();
            cluster.sleep(2.4).await;
            cluster.nodes[0].process.resume();
            cluster.sleep(0.1).await;
        }
        expect_open_connection(client.flush().await, "the starved server has lost its connection");
    });
}
