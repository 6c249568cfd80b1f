//! Sets of four, which commit on the owner and any two peers.

use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;

use super::{
    REPLICA_COMMIT_LIMIT, commit_blocks, connect_volume_with_peers, create_content,
    get_replication, set_store_unavailable, use_separate_domains, verify_blocks, verify_takeover,
};
use crate::harness::*;

/// Each is one record.
const CHUNK_BYTES: usize = 512 << 10;

fn use_three_peers(config: &mut ServerConfig) {
    use_separate_domains(config);
    config.cluster.replica_peer_count = 3;
    config.object_cache.is_compression_enabled = false;
}

/// Commits the first `byte_count` bytes of the volume's expected content.
async fn commit_chunks(client: &Client, byte_count: usize) -> u64 {
    let block_count = byte_count as u64 / u64::from(BLOCK_BYTES);
    for (index, chunk) in create_content(block_count).chunks(CHUNK_BYTES).enumerate() {
        client.write((index * CHUNK_BYTES) as u64, chunk.to_vec().into()).await.unwrap();
        client.flush().await.unwrap();
    }
    block_count
}

#[test]
fn one_stopped_peer_delays_no_commit_in_a_store_outage() {
    for is_killed in [false, true] {
        run_configured_cluster(4, use_three_peers, async |cluster| {
            let client = connect_volume_with_peers(cluster, 3).await;
            commit_blocks(cluster, &client, 0..10).await;
            set_store_unavailable(cluster, true);
            cluster.sleep(2.0).await;
            match is_killed {
                true => cluster.kill_node(1),
                false => cluster.nodes[1].process.pause(),
            }
            assert!(commit_blocks(cluster, &client, 10..1000).await < REPLICA_COMMIT_LIMIT);
            verify_blocks(&client, 1000).await;
            assert_eq!(get_replication(cluster).store_commit_count, 0);
        });
    }
}

/// The lagging peer misses more than its window. Its copy is the longest of the takeover, or ties.
#[test]
fn peer_that_has_missed_evicted_records_keeps_a_gapless_prefix() {
    run_configured_cluster(4, use_three_peers, async |cluster| {
        let client = connect_volume_with_peers(cluster, 3).await;
        set_store_unavailable(cluster, true);
        cluster.sleep(2.0).await;
        cluster.nodes[1].process.pause();
        let block_count = commit_chunks(&client, 28 << 20).await;
        cluster.sleep(0.5).await;
        assert!(cluster.get_event_count("records_evicted") > 0);
        cluster.nodes[1].process.resume();
        cluster.sleep(1.0).await;
        commit_blocks(cluster, &client, block_count..block_count + 10).await;
        cluster.kill_node(0);
        cluster.kill_node(2);
        set_store_unavailable(cluster, false);
        verify_takeover(cluster, 1, block_count + 10).await;
    });
}

#[test]
fn peer_that_has_missed_more_than_its_window_rejoins_the_quorum() {
    run_configured_cluster(4, use_three_peers, async |cluster| {
        let client = connect_volume_with_peers(cluster, 3).await;
        cluster.nodes[1].process.pause();
        let block_count = commit_chunks(&client, 20 << 20).await;
        cluster.nodes[1].process.resume();
        cluster.sleep(0.5).await;
        assert!(cluster.get_event_count("omitted_records_sent") > 0);
        set_store_unavailable(cluster, true);
        cluster.nodes[2].process.pause();
        let blocks = block_count..block_count + 10;
        assert!(commit_blocks(cluster, &client, blocks).await < REPLICA_COMMIT_LIMIT);
        cluster.kill_node(0);
        cluster.kill_node(3);
        cluster.nodes[2].process.resume();
        set_store_unavailable(cluster, false);
        verify_takeover(cluster, 1, block_count + 10).await;
    });
}

#[test]
fn set_shrinks_and_grows_with_the_number_of_servers() {
    run_configured_cluster(4, use_three_peers, async |cluster| {
        let client = connect_volume_with_peers(cluster, 3).await;
        cluster.kill_node(3);
        let longest = commit_blocks(cluster, &client, 0..300).await;
        assert!(longest.as_millis() <= 150, "{longest:?}");
        assert_eq!(get_replication(cluster).peers.len(), 2);
        cluster.nodes[3] = cluster.start_node(3).await;
        commit_blocks(cluster, &client, 300..800).await;
        assert_eq!(get_replication(cluster).peers.len(), 3);
        verify_blocks(&client, 800).await;
    });
}
