//! The loss of two or three replica disks under a gateway.

use std::fs;

use serde_json::json;
use snapdisk_nbd::Client;

use super::socket::{Attachment, attach_volume, connect_client, expect_chunk, write_chunk};
use crate::harness::{Cluster, ClusterOptions, wait_until};

/// Kills all servers while chunk 0 is in the store, and the flushed chunk 1 only in their replicas.
async fn crash_after_a_replica_commit() -> (Cluster, Attachment, Client) {
    let options =
        ClusterOptions { server_count: 3, has_replicas: true, ..ClusterOptions::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    cluster.run_cli("volume create work --size 1G --durability replicated").await.expect_success();
    let attachment = attach_volume(&cluster, "work --socket socket").await;
    let client = attachment.connect_client().await;
    wait_until("the replica set has acknowledged a commit", async || {
        write_chunk(&client, 0, 1).await;
        client.flush().await.unwrap();
        let servers = cluster.create_client().get_status().await.unwrap().servers;
        servers.into_iter().filter_map(|it| it.replication).any(|it| it.replica_commit_count > 0)
    })
    .await;
    cluster.run_cli("snapshot create work@stored").await.expect_success();

    let faults =
        json!({ "is_unavailable": true, "operations": ["PUT"], "key_substring": "/entries/" });
    cluster.set_store_faults(faults).await;
    write_chunk(&client, 1, 2).await;
    client.flush().await.unwrap();
    cluster.servers.iter_mut().for_each(|server| server.process.pause());
    cluster.servers.iter_mut().for_each(|server| server.process.kill());
    cluster.set_store_faults(json!({})).await;
    (cluster, attachment, client)
}

/// Neither lost machine returns, and nothing takes over its address.
async fn expect_recovery_from_one_machine(survivor_index: usize) {
    let (mut cluster, mut attachment, client) = crash_after_a_replica_commit().await;
    cluster.servers[survivor_index].restart().await;
    let lost_indexes = [1, 2].map(|offset| (survivor_index + offset) % 3);
    for index in lost_indexes {
        fs::remove_dir_all(cluster.get_replica_directory(index)).unwrap();
    }
    let survivor = cluster.servers[survivor_index].create_client();
    for server in lost_indexes.map(|index| &cluster.servers[index]) {
        wait_until("the status names the awaited server", async || {
            let logs = survivor.get_status().await.unwrap().waiting_logs;
            logs.iter().any(|log| log.awaited_servers.contains(&server.name))
        })
        .await;
        cluster.run_cli(&format!("declare-lost {}", server.name)).await.expect_success();
    }
    expect_chunk(&client, 1, 2).await;
    write_chunk(&client, 2, 3).await;
    client.flush().await.unwrap();

    client.disconnect().await;
    assert!(attachment.process.terminate().await.success());
    let successor = attach_volume(&cluster, "work --socket socket").await;
    assert_eq!(successor.uri.export_name, attachment.uri.export_name);
    let client = successor.connect_client().await;
    for (index, value) in [(0, 1), (1, 2), (2, 3)] {
        expect_chunk(&client, index, value).await;
    }
}

#[tokio::test]
async fn flushed_write_survives_the_permanent_loss_of_any_two_machines() {
    for survivor_index in 0..3 {
        expect_recovery_from_one_machine(survivor_index).await;
    }
}

#[tokio::test]
async fn volume_waits_for_the_operator_and_its_gateway_fails() {
    let (mut cluster, mut attachment, client) = crash_after_a_replica_commit().await;
    for index in 0..3 {
        fs::remove_dir_all(cluster.get_replica_directory(index)).unwrap();
        cluster.servers[index].restart().await;
    }

    for server in &cluster.servers {
        wait_until("the status names the awaited server", async || {
            let logs = cluster.create_client().get_status().await.unwrap().waiting_logs;
            logs.iter().any(|log| log.awaited_servers.contains(&server.name))
        })
        .await;
        assert!(attachment.process.is_running());
        cluster.run_cli(&format!("declare-lost {}", server.name)).await.expect_success();
    }
    assert!(client.read(0, 4096).await.is_err());
    assert!(!attachment.process.wait_for_exit().await.success());

    let successor = attach_volume(&cluster, "work --socket socket").await;
    assert!(connect_client(&successor.uri.address, &attachment.uri.export_name).await.is_err());
    expect_chunk(&successor.connect_client().await, 0, 1).await;
}
