//! Open bugs in which a server's work or memory grows beyond what the job needs.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::Client;
use snapdisk_server::{MemoryOptions, ServerConfig};
use snapdisk_store::Operation;

use super::shared_stalls::{create_snapshot, disable_compression};
use crate::harness::*;
use crate::isolation::create_data;

const MIB: u64 = 1 << 20;

async fn create_snapshots(cluster: &Cluster, volume_count: usize) {
    let create = async |index| create_snapshot(cluster, 0, &format!("v{index}")).await.unwrap();
    join_all((0..volume_count).map(create)).await;
}

#[test]
#[should_panic(expected = "the checkpoints sent a GET for each write")]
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
#[should_panic(expected = "the checkpoints hold more than the memory limit")]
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
