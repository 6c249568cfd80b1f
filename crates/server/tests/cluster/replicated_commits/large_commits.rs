//! Commits above the size of an inline batch, in both classes.

use bytes::Bytes;
use futures::future::try_join_all;
use snapdisk_format::ObjectId;

use super::*;

const BLOCKS_PER_MIB: u64 = 256;
const BLOCKS_PER_WRITE: u64 = 32;
/// Below two round trips to the store.
const STORE_COMMIT_LIMIT: Duration = Duration::from_millis(80);

/// Writes the first `size_mib` of the volume in concurrent requests.
async fn write_content(client: &Client, size_mib: u64) {
    let content = Bytes::from(create_content(size_mib * BLOCKS_PER_MIB));
    let write_bytes = BLOCKS_PER_WRITE as usize * 4096;
    let write =
        |offset: usize| client.write(offset as u64, content.slice(offset..offset + write_bytes));
    try_join_all((0..content.len()).step_by(write_bytes).map(write)).await.unwrap();
}

/// Returns the latency of the flush.
async fn commit_content(cluster: &Cluster, client: &Client, size_mib: u64) -> Duration {
    write_content(client, size_mib).await;
    let start = cluster.runtime.now();
    client.flush().await.unwrap();
    cluster.runtime.now() - start
}

fn count_segments(cluster: &Cluster) -> usize {
    let is_segment = |key: &str| matches!(keys::parse_object_key(key), Some(ObjectId::Segment(_)));
    cluster.objects.list_objects("").iter().filter(|object| is_segment(&object.key)).count()
}

#[test]
fn large_replicated_commit_skips_the_store_and_survives_a_takeover() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        for size_mib in [1, 4, 8] {
            let latency = commit_content(cluster, &client, size_mib).await;
            assert!(latency < REPLICA_COMMIT_LIMIT, "{size_mib} MiB took {latency:?}");
        }
        assert_eq!(count_segments(cluster), 0);
        cluster.kill_node(0);
        verify_takeover(cluster, 1, 8 * BLOCKS_PER_MIB).await;
    });
}

#[test]
fn writer_without_flushes_streams_only_its_first_bytes() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        config.engine.large_commit_bytes = 1 << 20;
    };
    run_configured_cluster(3, configure, async |cluster| {
        let client = connect_volume(cluster).await;
        for _ in 0..3 {
            write_content(&client, 8).await;
            cluster.sleep(1.0).await;
        }
        // 4 MiB, in batches of 256 KiB.
        let streamed_count = cluster.get_event_count("large_commit_streamed");
        assert!((14..=16).contains(&streamed_count), "{streamed_count} streamed batches");
        client.flush().await.unwrap();
        assert!(commit_content(cluster, &client, 2).await < REPLICA_COMMIT_LIMIT);
    });
}

#[test]
fn large_commit_beside_a_silent_peer_waits_for_the_store_once() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        cluster.set_link_blocked(0, 1, true);
        let latency = commit_content(cluster, &client, 8).await;
        assert!(latency < Duration::from_millis(150), "the flush took {latency:?}");
    });
}

#[test]
fn large_commits_continue_in_a_store_outage_after_the_budget_is_used() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        config.engine.large_commit_bytes = 1 << 20;
    };
    run_configured_cluster(3, configure, async |cluster| {
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        assert!(commit_content(cluster, &client, 2).await < REPLICA_COMMIT_LIMIT);
        cluster.sleep(2.0).await;
        for _ in 0..6 {
            assert!(commit_content(cluster, &client, 2).await < REPLICA_COMMIT_LIMIT);
        }
        assert!(cluster.get_event_count("bulk_batch_streamed") > 0);
        cluster.kill_node(0);
        set_store_unavailable(cluster, false);
        verify_takeover(cluster, 1, 2 * BLOCKS_PER_MIB).await;
    });
}

#[test]
fn large_store_commit_takes_one_round_trip_and_only_one_at_a_time_does() {
    run_cluster(1, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        for size_mib in [1, 4, 4] {
            let latency = commit_content(cluster, &clients[0], size_mib).await;
            assert!(latency < STORE_COMMIT_LIMIT, "{size_mib} MiB took {latency:?}");
            cluster.sleep(0.5).await;
        }
        assert_eq!(count_segments(cluster), 0);
        join_all(clients.iter().map(|client| commit_content(cluster, client, 4))).await;
        assert_eq!(count_segments(cluster), 1);
        verify_blocks(&clients[1], 4 * BLOCKS_PER_MIB).await;
    });
}
