//! All servers crash in a store outage, and replica disks then return to an earlier state.

use std::fs;
use std::process::Command;

use bytes::Bytes;
use serde_json::json;

use crate::harness::{Cluster, ClusterOptions, connect_nbd, run_command};

const OLDER_VALUE: u8 = 2;
const NEWER_VALUE: u8 = 3;

/// Returns the first block after the rollback of `disk_count` disks, or `None` if it is unreadable.
async fn read_after_rollback(disk_count: usize) -> Option<Bytes> {
    let mut cluster = Cluster::start_with_options(ClusterOptions {
        server_count: 3,
        has_replicas: true,
        // Neither rebalancing nor a loaded host may change the volume's owner.
        server_arguments: ["--lease-duration=10s", "--rebalancing=false"].map(String::from).into(),
        ..ClusterOptions::default()
    })
    .await;
    cluster.run_cli("volume create a --size 1G --durability replicated").await.expect_success();
    let client = connect_nbd(&cluster.servers[0], "a").await.unwrap();
    let save_block = async |value| client.write(0, vec![value; 4096].into()).await.unwrap();
    cluster.servers[0].wait_for_replica_set().await;
    save_block(1).await;
    cluster.set_store_faults(json!({"is_unavailable": true})).await;
    save_block(OLDER_VALUE).await;
    let directories = Vec::from_iter((0..disk_count).map(|it| cluster.get_replica_directory(it)));
    for directory in &directories {
        let mut command = Command::new("cp");
        command.arg("-a").arg(directory).arg(directory.with_extension("backup"));
        run_command(command).await.expect_success();
    }
    save_block(NEWER_VALUE).await;

    for server in &mut cluster.servers {
        server.process.kill();
    }
    for directory in &directories {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(directory.with_extension("backup"), directory).unwrap();
    }
    cluster.set_store_faults(json!({})).await;
    for server in cluster.servers.iter_mut().rev() {
        server.restart().await;
    }
    connect_nbd(&cluster.servers[0], "a").await.ok()?.read(0, 4096).await.ok()
}

#[tokio::test]
#[should_panic(expected = "a replicated write is missing with no error")]
async fn rollback_of_all_replica_disks_is_reported() {
    if let Some(data) = read_after_rollback(3).await {
        assert!(data[..] != [OLDER_VALUE; 4096], "a replicated write is missing with no error");
        assert!(data[..] == [NEWER_VALUE; 4096], "the block starts with {}", data[0]);
    }
}

/// The control of the expected failure: one intact disk suffices.
#[tokio::test]
async fn rollback_of_two_replica_disks_loses_no_write() {
    assert!(read_after_rollback(2).await.unwrap()[..] == [NEWER_VALUE; 4096]);
}
