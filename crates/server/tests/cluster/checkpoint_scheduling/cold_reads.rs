//! Commits beside more uncached reads than a server can fetch.

use futures::future::join_all;
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;

use super::{MIB, create_snapshots, use_smallest_memory_limit};
use crate::harness::*;
use crate::isolation::{create_data, measure_seconds};

const VOLUME_COUNT: usize = 60;
const QUEUE_DEPTH: u64 = 64;

/// The waiting reads fill the memory for reads, so the server stops reading their connections.
#[test]
#[should_panic(expected = "a commit waited behind the reads of its connection")]
fn commits_do_not_wait_behind_cold_reads_that_overload_their_server() {
    let configure = |config: &mut ServerConfig| {
        use_smallest_memory_limit(config);
        config.object_cache.memory_cache_bytes = 0;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, VOLUME_COUNT + 1).await;
        let (idle_client, clients) = clients.split_last().unwrap();
        let data = create_data(1, QUEUE_DEPTH * 4096);
        join_all(clients.iter().map(async |it| it.write(0, data.clone()).await.unwrap())).await;
        create_snapshots(cluster, VOLUME_COUNT).await;
        let read_repeatedly = async |client: &Client, block: u64| {
            loop {
                assert!(client.read(block * 4096, BLOCK_BYTES).await.unwrap() == create_block(1));
            }
        };
        let lanes = clients.iter().flat_map(|it| (0..QUEUE_DEPTH).map(move |block| (it, block)));
        let reads = join_all(lanes.map(|(client, block)| read_repeatedly(client, block)));
        let commit = async |client: &Client| {
            client.write(MIB, create_block(2)).await.unwrap();
            client.flush().await.unwrap();
        };
        let commits = async {
            cluster.sleep(3.0).await;
            let seconds = measure_seconds(cluster, commit(idle_client)).await;
            assert!(seconds < 0.3, "the commit of a volume without reads took {seconds} s");
            let seconds = measure_seconds(cluster, join_all(clients.iter().map(commit))).await;
            assert!(
                seconds < 0.3,
                "a commit waited behind the reads of its connection: {seconds} s"
            );
        };
        tokio::select! {
            biased;
            () = commits => {}
            _ = reads => {}
        }
    });
}
