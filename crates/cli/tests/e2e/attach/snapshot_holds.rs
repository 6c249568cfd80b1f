//! The holds of snapshots' gateways, as a host and an operator end them.

use serde_json::json;

use super::socket::{attach_volume, expect_chunk};
use super::start_cluster;
use crate::harness::{Cluster, wait_until};

async fn list_hold_ids(cluster: &Cluster) -> Vec<String> {
    let holds = cluster.servers[0].create_client().list_holds("work").await.unwrap();
    holds.into_iter().map(|hold| hold.id).collect()
}

#[tokio::test]
async fn resume_or_next_attach_releases_only_the_hold_of_a_killed_gateway() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let _bystander = attach_volume(&cluster, "work@one --socket other").await;
    let expected = list_hold_ids(&cluster).await;
    for arguments in ["work@one --socket s", "work@one --socket s --ephemeral"] {
        attach_volume(&cluster, arguments).await.process.kill();
        let ids = list_hold_ids(&cluster).await;
        let dead_id = ids.iter().find(|id| !expected.contains(id)).unwrap();
        let mut attachment = attach_volume(&cluster, arguments).await;
        wait_until("the dead gateway's hold is released", async || {
            !list_hold_ids(&cluster).await.contains(dead_id)
        })
        .await;
        assert_eq!(list_hold_ids(&cluster).await.len(), 2);
        assert!(attachment.process.terminate().await.success());
        assert_eq!(list_hold_ids(&cluster).await, expected);
    }
}

#[tokio::test]
async fn refused_resume_of_a_deleted_snapshot_releases_its_hold() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    attach_volume(&cluster, "work@one --socket s").await.process.kill();
    cluster.run_cli("snapshot delete work@one").await.expect_success();
    cluster.run_cli("attach work@one --socket s").await.expect_failure("does not exist");
    assert_eq!(list_hold_ids(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn snapshot_that_is_deleted_during_a_reload_is_served() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let attachment = attach_volume(&cluster, "work@one --socket s").await;
    let client = attachment.connect_client().await;
    cluster.set_store_faults(json!({ "key_substring": "/holds/", "is_unavailable": true })).await;
    let delete_snapshot = async {
        let hold_directory = cluster.get_directory().join("records/holds");
        wait_until("the new program registers its hold", async || {
            hold_directory.read_dir().unwrap().count() == 2
        })
        .await;
        cluster.run_cli("snapshot delete work@one").await.expect_success();
        cluster.set_store_faults(json!({})).await;
    };
    let (reload, ()) = tokio::join!(cluster.run_cli("reload work@one"), delete_snapshot);
    reload.expect_success();
    expect_chunk(&client, 0, 0).await;
}

#[tokio::test]
async fn reload_completes_while_the_store_refuses_its_hold() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    let attachment = attach_volume(&cluster, "work@one --socket s").await;
    let client = attachment.connect_client().await;
    let previous_ids = list_hold_ids(&cluster).await;
    cluster.set_store_faults(json!({ "key_substring": "/holds/", "is_unavailable": true })).await;
    cluster.run_cli("reload work@one").await.expect_success();
    expect_chunk(&client, 0, 0).await;
    cluster.set_store_faults(json!({})).await;
    wait_until("a new hold replaces the previous one", async || {
        let ids = list_hold_ids(&cluster).await;
        ids.len() == 1 && ids != previous_ids
    })
    .await;
}

#[tokio::test]
async fn operator_finds_and_releases_the_hold_of_a_dead_host() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@one").await.expect_success();
    attach_volume(&cluster, "work@one --socket s").await.process.kill();
    cluster.run_cli("snapshot delete work@one").await.expect_success();
    let holds = cluster.run_cli_json("snapshot holds work").await;
    let id = holds[0]["id"].as_str().unwrap();
    for (command, expected) in [
        ("snapshot list work", id),
        ("snapshot list work", "work@one (deleted)"),
        ("gc", "snapdisk snapshot holds work"),
    ] {
        let output = cluster.run_cli(command).await.expect_success();
        assert!(output.contains(expected), "expected {expected:?} from {command}: {output}");
    }
    cluster.run_cli("snapshot release work 123").await.expect_failure("has no hold");
    cluster.run_cli(&format!("snapshot release work {id}")).await.expect_success();
    assert!(list_hold_ids(&cluster).await.is_empty());
    assert!(!cluster.run_cli("gc").await.expect_success().contains("hold"));
}
