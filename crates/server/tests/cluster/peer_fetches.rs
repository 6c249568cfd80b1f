//! Forks read their template through other servers' caches, with the store as the fallback.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;

use crate::harness::{
    BLOCK_BYTES, Cluster, create_block, get_write_back_name, run_configured_cluster,
};

const SERVER_COUNT: usize = 6;
const TEMPLATE_BLOCK_COUNT: u64 = 4096;
const TEMPLATE_BYTES: u64 = TEMPLATE_BLOCK_COUNT * BLOCK_BYTES as u64;
const READ_BLOCK_COUNT: u64 = 64;

fn configure_server(config: &mut ServerConfig) {
    config.object_cache.is_compression_enabled = false;
    config.object_cache.segment_bytes = 256 << 10;
}

/// Returns a client of one fork on each server but the first, which has written the template.
async fn connect_forks(cluster: &Cluster) -> Vec<Client> {
    let template = cluster.create_volume("template").await;
    let client = cluster.connect(0, &get_write_back_name(&template)).await;
    for block in 0..TEMPLATE_BLOCK_COUNT {
        client.write(block * u64::from(BLOCK_BYTES), create_block(block + 1)).await.unwrap();
        if (block + 1) % READ_BLOCK_COUNT == 0 {
            client.flush().await.unwrap();
        }
    }
    let connect_fork = async |index: usize| {
        let name = format!("fork-{index}");
        cluster.fork_volume("template", &name).await;
        cluster.connect(index, &name).await
    };
    let clients = join_all((1..SERVER_COUNT).map(connect_fork)).await;
    for index in 1..SERVER_COUNT {
        let owner_name = cluster.get_owner_name(&format!("fork-{index}")).await;
        assert_eq!(owner_name.as_ref(), Some(&cluster.nodes[index].name));
    }
    clients
}

/// Checks all blocks of the template, and returns the duration of the slowest read.
async fn read_template(cluster: &Cluster, client: &Client) -> Duration {
    let mut max_duration = Duration::ZERO;
    for first_block in (0..TEMPLATE_BLOCK_COUNT).step_by(READ_BLOCK_COUNT as usize) {
        let (start, length) = (cluster.runtime.now(), READ_BLOCK_COUNT as u32 * BLOCK_BYTES);
        let bytes = client.read(first_block * u64::from(BLOCK_BYTES), length).await.unwrap();
        max_duration = max_duration.max(cluster.runtime.now() - start);
        for (block, bytes) in (first_block..).zip(bytes.chunks(BLOCK_BYTES as usize)) {
            assert!(bytes == create_block(block + 1), "block {block} has other content");
        }
    }
    max_duration
}

/// Returns the bytes that the store has served for all forks' reads, over the template's size.
async fn measure_amplification(cluster: &Cluster) -> f64 {
    let count_fetched_bytes = || -> u64 {
        cluster.nodes.iter().map(|it| it.requests.get_counts(Operation::Get).byte_count).sum()
    };
    let clients = connect_forks(cluster).await;
    let earlier_bytes = count_fetched_bytes();
    join_all(clients.iter().map(|client| read_template(cluster, client))).await;
    (count_fetched_bytes() - earlier_bytes) as f64 / TEMPLATE_BYTES as f64
}

#[test]
fn store_serves_a_template_once_for_all_servers() {
    run_configured_cluster(SERVER_COUNT, configure_server, async |cluster| {
        let amplification = measure_amplification(cluster).await;
        assert!(amplification < 1.2, "{amplification}");
        assert_eq!(cluster.get_event_count("segment_home_suspended"), 0);
    });
}

#[test]
fn each_server_fetches_a_template_without_peer_fetches() {
    let configure = |config: &mut ServerConfig| {
        configure_server(config);
        config.object_cache.is_peer_fetch_enabled = false;
    };
    run_configured_cluster(SERVER_COUNT, configure, async |cluster| {
        let amplification = measure_amplification(cluster).await;
        assert!(amplification >= (SERVER_COUNT - 1) as f64, "{amplification}");
    });
}

#[test]
fn reads_fall_back_to_the_store_if_a_home_is_killed_or_paused() {
    run_configured_cluster(SERVER_COUNT, configure_server, async |cluster| {
        let clients = connect_forks(cluster).await;
        cluster.kill_node(2);
        cluster.nodes[3].process.pause();
        let max_duration = read_template(cluster, &clients[0]).await;
        assert!(max_duration < Duration::from_millis(1200), "{max_duration:?}");
        assert!(cluster.get_event_count("segment_home_suspended") >= 2);
        assert!(cluster.get_event_count("extent_fetched_from_home") > 0);
    });
}
