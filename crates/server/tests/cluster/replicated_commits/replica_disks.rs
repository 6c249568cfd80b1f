//! Failovers and drains after a slow or full replica disk, or the loss of a log's objects.

use std::sync::Arc;

use snapdisk_emulator::{FaultyStore, MemoryStore};
use snapdisk_sim_runtime::DiskFaults;

use super::*;

async fn drain_server(cluster: &Cluster, index: usize) -> u64 {
    let name = cluster.nodes[index].name.clone();
    let drain = async move |server: Server| server.drain_server(&name).await;
    cluster.nodes[index].call(drain).await.unwrap().remaining_replica_count
}

#[test]
fn failover_needs_no_other_disk_after_failed_writes_of_both_peers() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        commit_blocks(cluster, &client, 0..10).await;
        for index in [1, 2] {
            let faults = DiskFaults { is_full: true, ..DiskFaults::default() };
            cluster.get_replica_file(index).set_faults(faults);
        }
        drop(client.write(10 * 4096, create_block(11)));
        cluster.sleep(2.0).await;
        assert!(cluster.get_event_count("replica_write_failed") >= 2);
        cluster.kill_node(0);
        set_store_unavailable(cluster, false);
        let takeover = verify_takeover(cluster, 1, 10);
        assert!(cluster.runtime.timeout(Duration::from_secs(30), takeover).await.is_ok());
    });
}

#[test]
fn replicas_of_timed_out_creations_are_discarded() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let faults = DiskFaults { max_latency: Duration::from_secs(60), ..DiskFaults::default() };
        let client = connect_volume(cluster).await;
        cluster.get_replica_file(2).set_faults(faults);
        commit_blocks(cluster, &client, 0..200).await;
        drain_server(cluster, 2).await;
        cluster.get_replica_file(2).set_faults(DiskFaults::default());
        cluster.sleep(120.0).await;
        assert_eq!(drain_server(cluster, 2).await, 0);
    });
}

#[test]
fn drain_succeeds_after_a_bucket_restore() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        commit_blocks(cluster, &client, 0..10).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        // The backup is that of the empty bucket.
        let keys = Vec::from_iter(cluster.objects.list_objects("").into_iter().map(|it| it.key));
        cluster.store.delete(&keys).await.unwrap();
        cluster.nodes = join_all((0..3).map(|index| cluster.start_node(index))).await;
        cluster.sleep(60.0).await;
        assert_eq!(cluster.get_event_count("replica_of_unknown_log_discarded"), 0);
        assert_eq!(drain_server(cluster, 1).await, 0);
        assert_eq!(cluster.get_event_count("replica_of_unknown_log_discarded"), 1);
    });
}

#[test]
fn drain_reports_the_replicas_of_another_bucket_separately() {
    run_seed(1, 3, 1, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        commit_blocks(cluster, &client, 0..10).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let objects = Arc::new(MemoryStore::new());
        let shard = FaultyStore::new(cluster.runtime.clone(), objects, FaultConfig::default());
        cluster.shards = vec![Arc::new(shard)];
        cluster.nodes = join_all((0..3).map(|index| cluster.start_node(index))).await;
        cluster.sleep(10.0).await;
        let drain = async |server: Server| server.drain_server("server-0").await;
        let report = cluster.nodes[0].call(drain).await.unwrap();
        assert_eq!((report.remaining_replica_count, report.other_bucket_replica_count), (1, 1));
    });
}

#[test]
fn drain_keeps_the_replicas_of_another_bucket() {
    run_seed(1, 3, 1, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        cluster.set_shard_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        commit_blocks(cluster, &client, 0..10).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        let objects = Arc::new(MemoryStore::new());
        let wrong_shard =
            FaultyStore::new(cluster.runtime.clone(), objects, FaultConfig::default());
        let shards = std::mem::replace(&mut cluster.shards, vec![Arc::new(wrong_shard)]);
        for index in 0..3 {
            cluster.nodes = join_all((0..3).map(|index| cluster.start_node(index))).await;
            cluster.sleep(10.0).await;
            assert_eq!(drain_server(cluster, index).await, 1);
            (0..3).for_each(|index| cluster.kill_node(index));
        }
        cluster.shards = shards;
        cluster.set_shard_faults(FaultConfig::default());
        cluster.nodes = join_all((0..3).map(|index| cluster.start_node(index))).await;
        // The next owner may be the restarted server 0.
        verify_blocks(&cluster.connect(1, VOLUME).await, 10).await;
    });
}
