//! Shutdowns that cannot move all volumes within their timeout.

use std::num::NonZeroU64;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_format::keys::{get_log_state_key, get_manifest_key};
use snapdisk_nbd::{Client, Command, Cookie, Request};
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::damaged_restore::{delete_root_page, disable_cache, prepare_volume};
use crate::harness::*;

async fn stop_server(cluster: &Cluster) -> Duration {
    let start = cluster.runtime.now();
    cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
    cluster.kill_node(0);
    cluster.runtime.now() - start
}

fn set_store_outage(cluster: &Cluster, is_unavailable: bool) {
    for node in &cluster.nodes {
        node.set_store_faults(FaultConfig { is_unavailable, ..FaultConfig::default() });
    }
}

async fn connect_forwarded_client(cluster: &Cluster, name: &str) -> Client {
    cluster.connect(1, &get_write_back_name(&cluster.read_manifest(name).await)).await
}

#[test]
fn volumes_that_are_not_moved_in_time_keep_their_writes_and_connections() {
    let configure =
        |config: &mut ServerConfig| config.cluster.shutdown_timeout = Duration::from_secs(1);
    run_seed(0, 2, 0, configure, async |cluster| {
        let mut loads = Vec::new();
        let count = cluster.connect_new_volumes(0, 160).await.len();
        let connect = async |index| connect_forwarded_client(cluster, &format!("v{index}")).await;
        for client in futures::future::join_all((0..count).map(connect)).await {
            loads.push(Load::start(&cluster.runtime, client, 0));
        }
        stop_server(cluster).await;
        cluster.sleep(1.0).await;
        futures::future::join_all(loads.into_iter().map(Load::finish)).await;
    });
}

#[test]
fn bandwidth_limit_does_not_delay_the_last_releases() {
    let configure = |config: &mut ServerConfig| {
        config.object_cache.is_compression_enabled = false;
        config.object_cache.background_bytes_per_second = NonZeroU64::new(32 << 10);
    };
    run_configured_cluster(2, configure, async |cluster| {
        for client in cluster.connect_new_volumes(0, 8).await {
            client.write(0, Bytes::from(vec![1; 512 << 10])).await.unwrap();
        }
        let load = Load::start(&cluster.runtime, connect_forwarded_client(cluster, "v7").await, 0);
        cluster.sleep(1.0).await;
        assert!(stop_server(cluster).await < Duration::from_secs(20));
        load.finish().await;
    });
}

#[test]
fn shutdown_outlasts_a_store_outage() {
    run_cluster(2, async |cluster| {
        drop(cluster.connect_new_volumes(0, 1).await);
        let client = connect_forwarded_client(cluster, "v0").await;
        let count_log_objects = || cluster.objects.list_objects("logs/").len();
        let object_count = count_log_objects();
        client.write(0, create_block(1)).await.unwrap();
        set_store_outage(cluster, true);
        assert_eq!(count_log_objects(), object_count, "the write was logged before the outage");
        let end_outage = async {
            cluster.sleep(40.0).await;
            set_store_outage(cluster, false);
        };
        futures::join!(stop_server(cluster), end_outage);
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

#[test]
fn volume_that_cannot_checkpoint_keeps_its_writes_and_connections() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        prepare_volume(cluster).await;
        stop_server(cluster).await;
        cluster.nodes[0] = cluster.start_node(0).await;
        delete_root_page(cluster).await;
        cluster.move_volume("v0", 0, 0).await;
        let client = connect_forwarded_client(cluster, "v0").await;
        client.write(0, create_block(3)).await.unwrap();
        stop_server(cluster).await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(3));

        let manifest = cluster.read_manifest("v0").await;
        assert!(manifest.spill.is_some());
        cluster.kill_node(1);
        cluster.nodes[0] = cluster.start_node(0).await;
        cluster.connect(0, "v0").await;
        assert_ne!(cluster.read_manifest("v0").await.token, manifest.token);
    });
}

#[test]
fn shutdown_outlasts_rejections_by_the_store() {
    run_cluster(2, async |cluster| {
        drop(cluster.connect_new_volumes(0, 1).await);
        let load = Load::start(&cluster.runtime, connect_forwarded_client(cluster, "v0").await, 0);
        let reject_requests = async {
            let faults = FaultConfig { rejection_probability: 1.0, ..FaultConfig::default() };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
            cluster.sleep(10.0).await;
            set_store_outage(cluster, false);
        };
        futures::join!(reject_requests, stop_server(cluster));
        load.finish().await;
    });
}

#[test]
fn silent_member_does_not_delay_the_releases() {
    run_cluster(2, async |cluster| {
        let _clients = cluster.connect_new_volumes(0, 120).await;
        cluster.set_link_blocked(0, 1, true);
        assert!(stop_server(cluster).await < Duration::from_secs(8));
        assert_eq!(cluster.get_owner_name("v0").await, None);
    });
}

#[test]
fn forwarded_payload_outlasts_the_owner() {
    run_cluster(2, async |cluster| {
        drop(cluster.connect_new_volumes(0, 1).await);
        let mut connection = cluster.open_export(1, "v0").await.unwrap().connection;
        let header = Request::new(Command::Write, 0, BLOCK_BYTES).encode(Cookie(1));
        connection.writer.write_all(&header).await.unwrap();
        stop_server(cluster).await;
        cluster.sleep(1.0).await;
        connection.writer.write_all(&create_block(1)).await.unwrap();
        connection.reader.read_u32().await.unwrap();
        let client = connect_forwarded_client(cluster, "v0").await;
        assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
    });
}

#[test]
fn slow_forwarded_read_follows_the_volume_of_a_stopping_owner() {
    run_configured_cluster(2, disable_cache, async |cluster| {
        let client = cluster.connect_new_volumes(1, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        cluster.move_volume("v0", 1, 0).await;
        cluster.sleep(5.0).await;
        // Only reads are slow, so that the move itself is prompt.
        cluster.nodes[0].set_store_faults(FaultConfig {
            operations: vec![Operation::Get],
            key_substring: "/segments/".into(),
            tail_probability: 1.0,
            tail_delay: DelayRange::from_millis(20_000, 20_000),
            ..FaultConfig::default()
        });
        let mut read = std::pin::pin!(client.read(0, BLOCK_BYTES));
        assert!(cluster.runtime.timeout(Duration::from_secs(1), &mut read).await.is_err());
        assert!(stop_server(cluster).await < Duration::from_secs(10));
        assert!(read.await.unwrap() == create_block(1));
        client.write(0, create_block(2)).await.unwrap();
    });
}

#[test]
fn outage_of_one_shard_does_not_keep_the_volumes_of_the_other() {
    run_seed(
        0,
        1,
        2,
        |_| {},
        async |cluster| {
            let count = cluster.connect_new_volumes(0, 400).await.len();
            let read_manifest = async |index| cluster.read_manifest(&format!("v{index}")).await;
            let manifests = futures::future::join_all((0..count).map(read_manifest)).await;
            let log_key = get_log_state_key(manifests[0].get_owner_log().unwrap());
            let failed_index = 1 - cluster.store.get_shard_index(&log_key);
            let shard_indexes =
                manifests.iter().map(|it| cluster.store.get_shard_index(&get_manifest_key(it.id)));
            let failed_count = shard_indexes.filter(|&index| index == failed_index).count();
            let faults =
                FaultConfig { is_unavailable: true, ..cluster.shards[failed_index].get_config() };
            cluster.shards[failed_index].set_config(faults);
            let end_outage = async {
                cluster.sleep(20.0).await;
                assert_eq!(cluster.nodes[0].get_volume_count(), failed_count);
                cluster.set_shard_faults(FaultConfig::default());
            };
            futures::join!(stop_server(cluster), end_outage);
        },
    );
}
