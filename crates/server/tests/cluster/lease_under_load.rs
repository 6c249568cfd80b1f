//! A running server keeps its volumes while the store cannot serve its renewals.

use std::time::Duration;

use snapdisk_emulator::{DelayRange, FaultConfig};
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
