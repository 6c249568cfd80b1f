//! Periodic checkpoints with the default settings, on a server with a slow link to the store.

use std::num::NonZeroU64;

use bytes::Bytes;
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;

use crate::harness::*;
use crate::isolation::measure_seconds;

/// 200 Mbit/s.
const LINK_BYTES_PER_SECOND: u64 = 25_000_000;
const CHECKPOINT_BYTES: u64 = 4 << 20;
const WRITE_BYTES: usize = 512 << 10;

fn configure_server(config: &mut ServerConfig) {
    config.object_cache.is_compression_enabled = false;
    // The cache holds all log entries, so that no checkpoint starts early.
    config.object_cache.memory_cache_bytes = 4 << 30;
}

async fn write_through_log(client: &Client) {
    for offset in (0..CHECKPOINT_BYTES).step_by(WRITE_BYTES) {
        client.write(offset, Bytes::from(vec![1; WRITE_BYTES])).await.unwrap();
        client.flush().await.unwrap();
    }
}

fn get_uploaded_bytes(cluster: &Cluster) -> u64 {
    cluster.nodes[0].server.get_statistics().object_cache.uploaded_segment_bytes
}

#[test]
fn periodic_checkpoints_build_no_queue_ahead_of_commits() {
    run_seed(0, 1, 0, configure_server, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 40).await;
        for client in &clients {
            write_through_log(client).await;
        }
        let max_bytes_per_second = NonZeroU64::new(LINK_BYTES_PER_SECOND);
        cluster.nodes[0]
            .set_store_faults(FaultConfig { max_bytes_per_second, ..Default::default() });
        let mut longest_seconds = 0.0_f64;
        while get_uploaded_bytes(cluster) < 40 * CHECKPOINT_BYTES {
            clients[0].write(0, create_block(1)).await.unwrap();
            let flush = async { clients[0].flush().await.unwrap() };
            longest_seconds = longest_seconds.max(measure_seconds(cluster, flush).await);
        }
        // One TCP window of an unpaced upload takes 10 ms.
        assert!((0.05..0.062).contains(&longest_seconds), "a commit took {longest_seconds} s");
    });
}

#[test]
fn move_ends_the_pacing_of_a_checkpoint() {
    run_seed(0, 2, 0, configure_server, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 1).await;
        write_through_log(&clients[0]).await;
        while cluster.nodes[0].requests.get_counts(Operation::Put).byte_count < 2 * CHECKPOINT_BYTES
        {
            cluster.sleep(0.01).await;
        }
        cluster.sleep(0.1).await;
        assert_eq!(get_uploaded_bytes(cluster), 0);
        let check_upload = async {
            cluster.sleep(0.7).await;
            assert!(get_uploaded_bytes(cluster) >= CHECKPOINT_BYTES);
        };
        futures::join!(cluster.move_volume("v0", 0, 1), check_upload);
    });
}

#[test]
fn slow_entries_defer_a_periodic_checkpoint_by_one_interval() {
    run_seed(0, 1, 0, configure_server, async |cluster| {
        let (client, node) = (&cluster.connect_new_volumes(0, 1).await[0], &cluster.nodes[0]);
        let count_checkpoints = || node.server.get_statistics().engine.checkpoint_count;
        let commit_until = async |is_done: &dyn Fn() -> bool| {
            while !is_done() {
                client.write(0, create_block(1)).await.unwrap();
                client.flush().await.unwrap();
            }
        };
        commit_until(&|| count_checkpoints() == 5).await;
        let max_bytes_per_second = NonZeroU64::new(100_000);
        node.set_store_faults(FaultConfig { max_bytes_per_second, ..Default::default() });
        let seconds = measure_seconds(cluster, commit_until(&|| count_checkpoints() == 6)).await;
        assert!((55.0..65.0).contains(&seconds), "the next checkpoint took {seconds} s");
    });
}
