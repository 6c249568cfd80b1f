//! Reads of objects that the store keeps refusing.

use std::time::Duration;

use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{Client, ClientError, ErrorCode};
use snapdisk_store::Operation;

use crate::damaged_restore::create_snapshot;
use crate::harness::{BLOCK_BYTES, Cluster, create_block, get_write_back_name, run_cluster};

const READ_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns clients of a volume and of its snapshot, whose first block no cache of their server has.
async fn connect_cold_clients(cluster: &mut Cluster) -> [Client; 2] {
    let client = cluster.connect_new_volumes(0, 1).await.remove(0);
    client.write(0, create_block(1)).await.unwrap();
    create_snapshot(cluster, "a").await;
    cluster.restart_with_empty_cache(0).await;
    cluster.move_volume("v0", 0, 1).await;
    let client = cluster.connect(0, &get_write_back_name(&cluster.read_manifest("v0").await)).await;
    [client, cluster.connect(1, "v0@a").await]
}

fn reject_reads(cluster: &Cluster, key_substring: &str) {
    let faults = FaultConfig {
        operations: vec![Operation::Get],
        key_substring: key_substring.into(),
        rejection_probability: 1.0,
        ..FaultConfig::default()
    };
    cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
}

#[test]
fn read_of_a_permanently_refused_object_fails() {
    run_cluster(2, async |cluster| {
        let [client, snapshot] = connect_cold_clients(cluster).await;
        reject_reads(cluster, "/segments/");
        let start = cluster.runtime.now();
        let reads = [&client, &snapshot].map(|client| client.read(0, BLOCK_BYTES));
        let results = cluster.runtime.timeout(READ_TIMEOUT, futures::future::join_all(reads)).await;
        for result in results.expect("a read of a refused object has no reply") {
            assert!(matches!(result, Err(ClientError::Server(ErrorCode::Io))), "{result:?}");
        }
        assert!(cluster.runtime.now() - start >= Duration::from_secs(300));
        let commit = async { client.write(0, create_block(2)).await.and(client.flush().await) };
        let commit = cluster.runtime.timeout(Duration::from_secs(10), commit);
        commit.await.expect("the whole volume stalls").unwrap();
    });
}

/// An open bug: only a client's read has a timeout for a refused object.
#[test]
#[should_panic(expected = "the partial write has no reply")]
fn partial_write_to_a_block_of_a_permanently_refused_object_fails() {
    run_cluster(2, async |cluster| {
        let [client, _] = connect_cold_clients(cluster).await;
        reject_reads(cluster, "/segments/");
        let write = cluster.runtime.timeout(READ_TIMEOUT, client.write(0, vec![2; 512].into()));
        let result = write.await.expect("the partial write has no reply");
        assert!(matches!(result, Err(ClientError::Server(ErrorCode::Io))), "{result:?}");
    });
}

#[test]
fn read_outlasts_the_rejection_of_all_objects_of_its_volume() {
    run_cluster(2, async |cluster| {
        let clients = connect_cold_clients(cluster).await;
        reject_reads(cluster, "volumes/");
        let reads = clients.each_ref().map(|client| client.read(0, BLOCK_BYTES));
        cluster.runtime.sleep(READ_TIMEOUT).await;
        cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
        for read in reads {
            assert_eq!(read.await.unwrap(), create_block(1));
        }
    });
}

/// As when the shard of the source rejects all requests, and the shard of the fork serves them.
#[test]
fn read_of_a_fork_outlasts_the_rejection_of_all_objects_of_its_source() {
    run_cluster(2, async |cluster| {
        let source = cluster.create_volume("v0").await.id;
        cluster.write_block("v0", 0, 1).await;
        cluster.fork_volume("v0", "fork").await;
        for index in 0..2 {
            cluster.restart_with_empty_cache(index).await;
        }
        reject_reads(cluster, &format!("volumes/{source}/"));
        let client = cluster.connect(1, "fork").await;
        let mut read = Box::pin(client.read(0, BLOCK_BYTES));
        let result = cluster.runtime.timeout(READ_TIMEOUT, &mut read).await;
        assert!(result.is_err(), "the read ended during the rejection: {result:?}");
        cluster.nodes.iter().for_each(|node| node.set_store_faults(FaultConfig::default()));
        assert_eq!(read.await.unwrap(), create_block(1));
    });
}
