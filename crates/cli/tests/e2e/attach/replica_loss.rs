//! The loss of all three replica disks under a gateway.

use std::fs;

use serde_json::json;

use super::socket::{attach_volume, connect_client, expect_chunk, write_chunk};
use crate::harness::{Cluster, ClusterOptions, wait_until};

#[tokio::test]
async fn volume_waits_for_the_operator_and_its_gateway_fails() {
    let options =
        ClusterOptions { server_count: 3, has_replicas: true, ..ClusterOptions::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    cluster.run_cli("volume create work --size 1G --durability replicated").await.expect_success();
    let mut attachment = attach_volume(&cluster, "work --socket socket").await;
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
