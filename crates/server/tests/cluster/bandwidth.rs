//! Commits beside bulk transfers, on a server whose link to the store has a limited bandwidth.

use std::num::NonZeroU64;
use std::pin::pin;

use bytes::Bytes;
use futures::future::{Either, join_all, select};
use snapdisk_api::GcRequest;
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;
use crate::isolation::measure_seconds;

/// 1 Gbit/s.
const LINK_BYTES_PER_SECOND: u64 = 125_000_000;
const BULK_VOLUME_COUNT: usize = 8;
const BULK_VOLUME_BYTES: u64 = 16 << 20;
const CHUNK_BYTES: u32 = 256 << 10;

fn configure_pacing(config: &mut ServerConfig) {
    config.object_cache.is_compression_enabled = false;
    config.object_cache.background_bytes_per_second =
        NonZeroU64::new(LINK_BYTES_PER_SECOND * 4 / 5);
}

fn list_chunk_offsets() -> impl Iterator<Item = u64> {
    (0..BULK_VOLUME_BYTES).step_by(CHUNK_BYTES as usize)
}

/// Writes the first `length` bytes of each chunk through the log.
async fn write_chunks(clients: &[Client], length: u32) {
    let data = Bytes::from(vec![1; length as usize]);
    let write_volume = async |client: &Client| {
        for offset in list_chunk_offsets() {
            client.write(offset, data.clone()).await.unwrap();
            client.flush().await.unwrap();
        }
    };
    join_all(clients.iter().map(write_volume)).await;
}

async fn run_gc(cluster: &Cluster) -> u64 {
    let call = async |server: Server| server.jobs.run_gc(GcRequest::default(), &|_| ()).await;
    cluster.nodes[0].call(call).await.unwrap().rewritten_bytes
}

/// Commits to a new volume of server `index` during `work`, and bounds the longest commit.
async fn expect_commits_within(
    cluster: &Cluster,
    index: usize,
    limit_seconds: f64,
    work: impl Future,
) {
    cluster.create_volume("committer").await;
    let (client, node) = (cluster.connect(index, "committer").await, &cluster.nodes[index]);
    let max_bytes_per_second = NonZeroU64::new(LINK_BYTES_PER_SECOND);
    node.set_store_faults(FaultConfig { max_bytes_per_second, ..Default::default() });
    let mut latencies = Vec::new();
    let commit_forever = async {
        loop {
            let commit = async { client.write(0, create_block(1)).await.unwrap() };
            latencies.push(measure_seconds(cluster, commit).await);
        }
    };
    let work = async {
        cluster.sleep(1.0).await;
        let seconds = measure_seconds(cluster, work).await;
        cluster.sleep(3.0).await;
        seconds
    };
    let work_seconds = match select(pin!(work), pin!(commit_forever)).await {
        Either::Left((seconds, _)) | Either::Right((seconds, _)) => seconds,
    };
    latencies.sort_by(|left, right| right.total_cmp(left));
    println!("work: {work_seconds} s, longest commits: {:?} s", &latencies[..8]);
    assert!(latencies[0] < limit_seconds);
    assert!(node.server.get_statistics().has_lease);
}

#[test]
fn commits_do_not_queue_behind_checkpoints() {
    // The cache holds all log entries, so that no checkpoint starts early.
    let configure = |config: &mut ServerConfig| {
        configure_pacing(config);
        config.object_cache.memory_cache_bytes = 4 << 30;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, BULK_VOLUME_COUNT).await;
        write_chunks(&clients, CHUNK_BYTES).await;
        let get_uploaded_bytes =
            || cluster.nodes[0].server.get_statistics().object_cache.uploaded_segment_bytes;
        let start_bytes = get_uploaded_bytes();
        expect_commits_within(cluster, 0, 0.1, run_gc(cluster)).await;
        assert!(get_uploaded_bytes() - start_bytes > 64 << 20);
    });
}

#[test]
fn commits_do_not_queue_behind_compaction() {
    run_seed(0, 1, 0, configure_pacing, async |cluster| {
        let clients = cluster.connect_new_volumes(0, BULK_VOLUME_COUNT).await;
        write_chunks(&clients, CHUNK_BYTES).await;
        run_gc(cluster).await;
        write_chunks(&clients, CHUNK_BYTES / 2).await;
        let compact = async { assert!(run_gc(cluster).await > 32 << 20) };
        expect_commits_within(cluster, 0, 0.1, compact).await;
    });
}

#[test]
fn commits_do_not_queue_behind_prefetching() {
    run_seed(0, 2, 0, configure_pacing, async |cluster| {
        let clients = cluster.connect_new_volumes(0, BULK_VOLUME_COUNT).await;
        write_chunks(&clients, CHUNK_BYTES).await;
        for index in 0..BULK_VOLUME_COUNT {
            cluster.move_volume(&format!("v{index}"), 0, 1).await;
        }
        let scan_volume = async |client: &Client| {
            for offset in list_chunk_offsets() {
                let data = client.read(offset, CHUNK_BYTES).await.unwrap();
                assert!(data == vec![1; CHUNK_BYTES as usize]);
            }
        };
        expect_commits_within(cluster, 1, 0.1, join_all(clients.iter().map(scan_volume))).await;
    });
}

#[test]
fn gc_checkpoints_busy_volumes_in_turn_by_default() {
    let configure = |config: &mut ServerConfig| {
        config.object_cache.is_compression_enabled = false;
        config.object_cache.memory_cache_bytes = 4 << 30;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, BULK_VOLUME_COUNT).await;
        write_chunks(&clients, CHUNK_BYTES / 2).await;
        expect_commits_within(cluster, 0, 0.07, run_gc(cluster)).await;
    });
}

/// The periodic checkpoints, every 30 s, end the wait earlier than a turn for each volume would.
#[test]
fn gc_of_many_busy_volumes_does_not_wait_for_all_their_turns() {
    let configure = |config: &mut ServerConfig| {
        config.object_cache.is_compression_enabled = false;
        config.object_cache.memory_cache_bytes = 4 << 30;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 64).await;
        let data = Bytes::from(vec![1; CHUNK_BYTES as usize / 2]);
        let write_volume = async |client: &Client| {
            for offset in list_chunk_offsets().take(9) {
                client.write(offset, data.clone()).await.unwrap();
                client.flush().await.unwrap();
            }
        };
        let write_volumes = || join_all(clients.iter().map(write_volume));
        write_volumes().await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: "/segments/".into(),
            tail_probability: 1.0,
            tail_delay: DelayRange::from_millis(500, 500),
            ..FaultConfig::default()
        });
        let write_forever = async {
            loop {
                cluster.sleep(4.0).await;
                write_volumes().await;
            }
        };
        let collect = measure_seconds(cluster, run_gc(cluster));
        let seconds = select(pin!(collect), pin!(write_forever)).await.factor_first().0;
        println!("gc: {seconds} s");
        assert!(seconds < 40.0);
    });
}
