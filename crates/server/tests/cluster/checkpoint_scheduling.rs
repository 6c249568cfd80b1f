//! The checkpoints of a server with many volumes, under overload and beside failing requests.

mod cold_reads;
mod slow_shards;

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::get_name_key;
use snapdisk_format::keys::get_log_entry_prefix;
use snapdisk_nbd::Client;
use snapdisk_server::{MemoryOptions, MemoryPressure, ServerConfig};
use snapdisk_store::Operation;

use crate::harness::*;
use crate::isolation::{create_data, measure_seconds};
use crate::known_issues::shared_stalls::{
    commit_mebibytes, create_snapshot, disable_compression, get_log_shard, start_shard_outage,
};

const MIB: u64 = 1 << 20;

/// Each client commits `data` at the start of each of the first `commit_count` MiB of its volume.
async fn commit_in_rounds(clients: &[Client], data: &bytes::Bytes, commit_count: u64) {
    for index in 0..commit_count {
        let commit = async |client: &Client| {
            client.write(index * MIB, data.clone()).await.unwrap();
            client.flush().await.unwrap();
        };
        join_all(clients.iter().map(commit)).await;
    }
}

fn use_smallest_memory_limit(config: &mut ServerConfig) {
    let options = MemoryOptions { limit_bytes: Some(512 * MIB), ..Default::default() };
    config.apply_memory_options(options).unwrap();
    config.engine.checkpoint_interval = Duration::from_secs(3600);
    disable_compression(config);
}

fn set_segment_latency(cluster: &Cluster, latency: Duration) {
    let faults = FaultConfig { tail_probability: 1.0, ..Default::default() };
    cluster.nodes[0].set_store_faults(FaultConfig {
        key_substring: "/segments/".to_owned(),
        operations: vec![Operation::Put],
        tail_delay: snapdisk_emulator::DelayRange { min: latency, max: latency },
        ..faults
    });
}

async fn create_snapshots(cluster: &Cluster, volume_count: usize) {
    let create = async |index| create_snapshot(cluster, 0, &format!("v{index}")).await.unwrap();
    join_all((0..volume_count).map(create)).await;
}

#[test]
fn checkpoints_fetch_an_uncached_log_entry_once_for_all_volumes() {
    const VOLUME_COUNT: usize = 40;
    const COMMIT_COUNT: u64 = 100;
    let disable_cache = |config: &mut ServerConfig| config.object_cache.memory_cache_bytes = 0;
    run_seed(0, 1, 0, disable_cache, async |cluster| {
        let clients = cluster.connect_new_volumes(0, VOLUME_COUNT).await;
        for index in 0..COMMIT_COUNT {
            let commit = async |client: &Client| {
                client.write(index * MIB, create_block(1)).await.unwrap();
                client.flush().await.unwrap();
            };
            join_all(clients.iter().map(commit)).await;
        }
        let count_gets = || cluster.nodes[0].requests.get_counts(Operation::Get).request_count;
        let initial_count = count_gets();
        create_snapshots(cluster, VOLUME_COUNT).await;
        let (get_count, write_count) =
            (count_gets() - initial_count, VOLUME_COUNT as u64 * COMMIT_COUNT);
        assert!(get_count < write_count / 2, "the checkpoints sent a GET for each write");
    });
}

/// No segment can be stored, so the server still holds each block that its checkpoints have read.
#[test]
fn concurrent_checkpoints_stay_within_the_memory_limit() {
    const VOLUME_COUNT: usize = 160;
    const LIMIT_BYTES: u64 = 512 * MIB;
    let configure = |config: &mut ServerConfig| {
        let options = MemoryOptions { limit_bytes: Some(LIMIT_BYTES), ..Default::default() };
        config.apply_memory_options(options).unwrap();
        config.object_cache.memory_cache_bytes = 0;
        config.engine.checkpoint_interval = Duration::from_secs(3600);
        disable_compression(config);
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, VOLUME_COUNT).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: "/segments/".to_owned(),
            is_unavailable: true,
            ..Default::default()
        });
        let data = create_data(1, MIB / 4);
        for index in 0..16 {
            let commit = async |client: &Client| {
                client.write(index * MIB, data.clone()).await.unwrap();
                client.flush().await.unwrap();
            };
            join_all(clients.iter().map(commit)).await;
        }
        let snapshots = create_snapshots(cluster, VOLUME_COUNT);
        cluster.runtime.timeout(Duration::from_secs(30), snapshots).await.unwrap_err();
        let read_bytes = cluster.nodes[0].requests.get_counts(Operation::Get).byte_count;
        assert!(read_bytes < LIMIT_BYTES, "the checkpoints hold more than the memory limit");
    });
}

/// Each log entry has the blocks of one volume, so the checkpoints fetch only what they hold.
#[test]
fn checkpoints_that_wait_for_a_segment_hold_a_bounded_number_of_blocks() {
    const VOLUME_COUNT: usize = 16;
    const CACHE_BYTES: u64 = 8 << 30;
    const SEGMENT_BUDGET_BYTES: u64 = 16 * MIB;
    let configure = |config: &mut ServerConfig| {
        use_smallest_memory_limit(config);
        config.object_cache.segment_budget_bytes = SEGMENT_BUDGET_BYTES as usize;
        config.object_cache.memory_cache_bytes = CACHE_BYTES;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let data = create_data(1, MIB / 2);
        for client in cluster.connect_new_volumes(0, VOLUME_COUNT).await {
            commit_in_rounds(&[client], &data, 7).await;
        }
        let pressure = MemoryPressure { is_active: false, cache_reduction_bytes: CACHE_BYTES };
        cluster.nodes[0].server.set_memory_pressure(pressure);
        set_segment_latency(cluster, Duration::from_secs(60));
        let snapshots = create_snapshots(cluster, VOLUME_COUNT);
        cluster.runtime.timeout(Duration::from_secs(5), snapshots).await.unwrap_err();
        let read_bytes = cluster.nodes[0].requests.get_counts(Operation::Get).byte_count;
        let expected_bytes = SEGMENT_BUDGET_BYTES / 2..SEGMENT_BUDGET_BYTES * 5 / 4;
        assert!(expected_bytes.contains(&read_bytes), "the checkpoints hold {read_bytes} bytes");
    });
}

#[test]
fn outage_of_one_shard_stops_no_checkpoint_on_another() {
    // Like a disk cache, this holds the log for a whole checkpoint interval.
    create_snapshots_beside_a_failed_shard(|config| {
        disable_compression(config);
        config.object_cache.memory_cache_bytes = 4 << 30;
    });
}

/// The checkpoints of the failed shard are large enough to use up the budget of segments.
#[test]
fn large_checkpoints_of_a_failed_shard_return_their_memory() {
    create_snapshots_beside_a_failed_shard(|config| {
        use_smallest_memory_limit(config);
        config.engine.checkpoint_logged_bytes = 20 * MIB;
        config.object_cache.memory_cache_bytes = 256 << 30;
    });
}

fn create_snapshots_beside_a_failed_shard(configure: fn(&mut ServerConfig)) {
    run_seed(0, 1, 2, configure, async |cluster| {
        let failed_shard = 1 - get_log_shard(cluster, 0);
        let clients = cluster.connect_new_volumes(0, 40).await;
        let mut healthy_names = Vec::from_iter((0..40).map(|index| format!("v{index}")));
        healthy_names.retain(|it| cluster.store.get_shard_index(&get_name_key(it)) != failed_shard);
        start_shard_outage(cluster, failed_shard);
        let data = create_data(1, 512 << 10);
        for index in 0..50 {
            let commit = async |client: &Client| {
                client.write(index * MIB, data.clone()).await.unwrap();
                client.flush().await.unwrap();
            };
            join_all(clients.iter().map(commit)).await;
            cluster.sleep(1.0).await;
        }
        let snapshots =
            try_join_all(healthy_names.iter().map(|it| create_snapshot(cluster, 0, it)));
        let result = cluster.runtime.timeout(Duration::from_secs(30), snapshots).await;
        result.expect("the snapshot waited for another shard's checkpoints").unwrap();
    });
}

#[test]
fn checkpoints_of_a_few_volumes_fetch_only_their_own_blocks() {
    let configure = |config: &mut ServerConfig| {
        use_smallest_memory_limit(config);
        config.object_cache.memory_cache_bytes = 0;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 5).await;
        commit_in_rounds(&clients, &create_data(1, 8 << 10), 4).await;
        create_snapshots(cluster, clients.len()).await;
        assert_eq!(cluster.get_event_count("log_window_fetched"), 0);
    });
}

#[test]
fn memory_pressure_slows_no_checkpoint() {
    let configure = |config: &mut ServerConfig| {
        use_smallest_memory_limit(config);
        config.object_cache.memory_cache_bytes = 0;
    };
    let measure_snapshots = |is_active| {
        let seconds = Cell::new(0.0);
        run_seed(0, 1, 0, configure, async |cluster| {
            let clients = cluster.connect_new_volumes(0, 6).await;
            commit_in_rounds(&clients, &create_data(1, 4 << 10), 200).await;
            let pressure = MemoryPressure { is_active, cache_reduction_bytes: 0 };
            cluster.nodes[0].server.set_memory_pressure(pressure);
            seconds.set(measure_seconds(cluster, create_snapshots(cluster, clients.len())).await);
        });
        seconds.get()
    };
    let (usual, pressured) = (measure_snapshots(false), measure_snapshots(true));
    assert!(pressured < usual * 1.2, "{pressured} s under pressure, and {usual} s without");
}

#[test]
fn move_overtakes_the_snapshots_of_other_volumes() {
    const VOLUME_COUNT: usize = 120;
    let configure = |config: &mut ServerConfig| {
        use_smallest_memory_limit(config);
        config.object_cache.memory_cache_bytes = 8 << 30;
    };
    run_seed(0, 2, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, VOLUME_COUNT + 1).await;
        commit_in_rounds(&clients, &create_data(1, MIB / 2), 5).await;
        set_segment_latency(cluster, Duration::from_millis(400));
        let move_volume = async {
            cluster.sleep(0.5).await;
            measure_seconds(cluster, cluster.move_volume(&format!("v{VOLUME_COUNT}"), 0, 1)).await
        };
        let (snapshot_seconds, move_seconds) = futures::join!(
            measure_seconds(cluster, create_snapshots(cluster, VOLUME_COUNT)),
            move_volume
        );
        assert!(move_seconds < snapshot_seconds / 2.0, "{move_seconds} s, {snapshot_seconds} s");
    });
}

/// The busy volumes could log several times as much as the checkpoints can store.
#[test]
fn busy_volumes_are_slowed_before_the_log_outruns_the_checkpoints() {
    const BUSY_VOLUME_COUNT: usize = 40;
    let configure = |config: &mut ServerConfig| {
        disable_compression(config);
        config.engine.checkpoint_logged_bytes = 2 * MIB;
        config.object_cache.memory_cache_bytes = 512 * MIB;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let mut clients = cluster.connect_new_volumes(0, BUSY_VOLUME_COUNT + 1).await;
        let quiet_client = clients.pop().unwrap();
        set_segment_latency(cluster, Duration::from_secs(2));
        let data = create_data(1, 64 << 10);
        let commit_counts = Vec::from_iter(clients.iter().map(|_| Cell::new(0_u64)));
        let busy_commits =
            join_all(clients.iter().zip(&commit_counts).map(async |(client, count)| {
                loop {
                    client.write(count.get() % 64 * MIB, data.clone()).await.unwrap();
                    client.flush().await.unwrap();
                    count.set(count.get() + 1);
                }
            }));
        let quiet_commits = async {
            for value in 0..120 {
                let commit = async {
                    quiet_client.write(0, create_block(value)).await.unwrap();
                    quiet_client.flush().await.unwrap();
                };
                let seconds = measure_seconds(cluster, commit).await;
                assert!(seconds < 0.2, "a commit of the quiet volume took {seconds} s");
                cluster.sleep(0.25).await;
            }
        };
        tokio::select! {
            biased;
            () = quiet_commits => {}
            _ = busy_commits => {}
        }
        let read_bytes = cluster.nodes[0].requests.get_counts(Operation::Get).byte_count;
        assert!(read_bytes < 10 * MIB, "the checkpoints fetched {read_bytes} bytes");
        let counts = Vec::from_iter(commit_counts.iter().map(Cell::get));
        let (min_count, max_count) = (counts.iter().min().unwrap(), counts.iter().max().unwrap());
        assert!(*min_count > 50 && *max_count < min_count * 3 / 2, "{counts:?}");
    });
}

#[test]
fn failing_segment_uploads_delay_no_commit_of_another_volume() {
    run_seed(0, 1, 0, disable_compression, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: cluster.read_manifest("v0").await.id.to_string(),
            operations: vec![Operation::Put],
            hang_probability: 1.0,
            ..Default::default()
        });
        let commit_repeatedly = async {
            for _ in 0..60 {
                let seconds = measure_seconds(cluster, commit_mebibytes(&clients[1], 8)).await;
                assert!(seconds < 4.0, "another volume's failing uploads delayed a commit");
                cluster.sleep(0.5).await;
            }
        };
        tokio::select! {
            biased;
            () = commit_repeatedly => {}
            () = commit_mebibytes(&clients[0], 64) => panic!("the failing volume has committed"),
        }
    });
}

/// The checkpoint of a bulk write reads no log entry.
#[test]
fn failing_reads_of_many_checkpoints_stop_no_other_checkpoint() {
    const VOLUME_COUNT: usize = 20;
    let configure = |config: &mut ServerConfig| {
        use_smallest_memory_limit(config);
        disable_large_commits(config);
        config.object_cache.memory_cache_bytes = 0;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let mut clients = cluster.connect_new_volumes(0, VOLUME_COUNT + 1).await;
        commit_mebibytes(&clients.pop().unwrap(), 32).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: get_log_entry_prefix(
                cluster.nodes[0].server.get_statistics().engine.log,
            ),
            operations: vec![Operation::Get],
            is_unavailable: true,
            ..Default::default()
        });
        let data = create_data(1, MIB / 2);
        commit_in_rounds(&clients, &data, 3).await;
        let save_other_volume = async {
            cluster.sleep(1.0).await;
            let name = format!("v{VOLUME_COUNT}");
            let snapshot = create_snapshot(cluster, 0, &name);
            let result = cluster.runtime.timeout(Duration::from_secs(30), snapshot).await;
            result.expect("the snapshot waited for the reads of other checkpoints").unwrap();
            cluster.nodes[0].set_store_faults(FaultConfig::default());
        };
        futures::join!(create_snapshots(cluster, VOLUME_COUNT), save_other_volume);
        for client in &clients {
            assert!(client.read(2 * MIB, data.len() as u32).await.unwrap() == data);
        }
    });
}
