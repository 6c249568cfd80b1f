//! A volume's data is cached again soon after a failover or a move.

use super::*;

const BLOCK_COUNT: u64 = 200;
/// Too far apart for readahead and for the prefetch of clusters.
const STRIDE_BYTES: u64 = VOLUME_BYTES / BLOCK_COUNT / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;

async fn connect_gateway(cluster: &Cluster, name: &str) -> (Client, Task<()>) {
    cluster.move_volume(name, 0, 0).await;
    let gateway = force_attach(cluster, name).await;
    let task = serve_socket(cluster, &gateway);
    let transmission = open_socket(cluster, &gateway.get_export_name()).await.unwrap();
    (Client::start(&cluster.runtime, transmission), task)
}

/// Two checkpoints cover the first two thirds of the blocks, and the rest is only in the log.
async fn write_blocks(cluster: &Cluster, client: &Client) {
    for index in 0..BLOCK_COUNT {
        client.write(index * STRIDE_BYTES, create_block(index + 1)).await.unwrap();
        client.flush().await.unwrap();
        if index % 70 == 69 {
            cluster.sleep(40.0).await;
        }
    }
}

/// Returns the number of stored blocks and pages for which the servers had to wait for the store.
async fn count_read_misses(cluster: &Cluster, client: &Client) -> u64 {
    let count_misses = || -> u64 {
        let statistics = cluster.nodes[1..].iter().map(|node| node.server.get_statistics());
        statistics.map(|statistics| statistics.object_cache.miss_count).sum()
    };
    let initial_count = count_misses();
    for index in 0..BLOCK_COUNT {
        let block = client.read(index * STRIDE_BYTES, BLOCK_BYTES).await.unwrap();
        assert!(block == create_block(index + 1), "block {index}");
    }
    count_misses() - initial_count
}

#[test]
fn new_owner_caches_what_the_volume_wrote_before_a_failover() {
    run_cluster(3, async |cluster| {
        cluster.create_volume("v0").await;
        let (client, _task) = connect_gateway(cluster, "v0").await;
        write_blocks(cluster, &client).await;
        cluster.kill_node(0);
        cluster.sleep(8.0).await;
        assert_eq!(count_read_misses(cluster, &client).await, 0);
    });
}

#[test]
fn target_of_a_move_copies_the_cache_of_the_owner() {
    run_cluster(2, async |cluster| {
        cluster.create_volume("v0").await;
        let (client, _task) = connect_gateway(cluster, "v0").await;
        write_blocks(cluster, &client).await;
        cluster.sleep(40.0).await;
        let key_substring = "/segments/".into();
        let faults = FaultConfig { key_substring, is_unavailable: true, ..Default::default() };
        cluster.nodes[1].set_store_faults(faults);
        cluster.move_volume("v0", 0, 1).await;
        assert_eq!(count_read_misses(cluster, &client).await, 0);
    });
}
