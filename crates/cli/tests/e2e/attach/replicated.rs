//! SQLite on a kernel mount of a `replicated` volume.

use std::time::{Duration, Instant};

use serde_json::json;

use super::device::GuestGateway;
use super::socket::{attach_volume, write_chunk};
use super::{Fault, VOLUME, VOLUME_BYTES, find_owner, inject_fault, wait_for_new_owner};
use crate::harness::{Cluster, ClusterOptions, Guest, HANG_TIMEOUT, wait_until};

const COMMITS_PER_STEP: usize = 50;

async fn time_commits(guest: &Guest, commit_count: usize) -> Duration {
    let statements = "INSERT INTO rows VALUES (randomblob(1000));".repeat(commit_count);
    let script = format!("sqlite3 mount/database 'PRAGMA synchronous = FULL; {statements}'");
    let start = Instant::now();
    guest.run_script(&script).await;
    start.elapsed()
}

async fn commit_rows(guest: &Guest, description: &str) {
    let duration = time_commits(guest, COMMITS_PER_STEP).await;
    println!("{COMMITS_PER_STEP} SQLite commits, {description}: {duration:?}");
}

async fn wait_for_replica_set(cluster: &Cluster) {
    let (client, owner) = (cluster.create_client(), &cluster.servers[find_owner(cluster).await]);
    wait_until("the owner has a replica set", async || {
        let mut servers = client.get_status().await.unwrap().servers.into_iter();
        let status = servers.find(|server| server.name == owner.name);
        status.and_then(|status| status.replication).is_some_and(|status| status.peers.len() == 2)
    })
    .await;
}

async fn start_cluster() -> Cluster {
    let options = ClusterOptions {
        server_count: 3,
        store_latency: Duration::from_millis(50),
        has_replicas: true,
        ..ClusterOptions::default()
    };
    let cluster = Cluster::start_with_options(options).await;
    cluster.create_volume(VOLUME, VOLUME_BYTES).await;
    cluster
}

async fn create_database(guest: &Guest, gateway: &GuestGateway<'_>) {
    gateway.format_and_mount().await;
    let schema = "PRAGMA journal_mode = WAL; CREATE TABLE rows (content BLOB UNIQUE)";
    guest.run_script(&format!("sqlite3 mount/database '{schema}'")).await;
}

/// An ephemeral attachment sends no write to a server, so it shows the guest's own share.
#[tokio::test]
#[ignore = "a measurement for a release build; see docs/bench.md"]
async fn measure_sqlite_commits() {
    let guest = Guest::boot().await;
    let cluster = start_cluster().await;
    cluster.run_cli("snapshot create work@empty").await.expect_success();
    for (mode, commit_count) in [("ephemeral", 300), ("store", 30), ("replicated", 300)] {
        let arguments = if mode == "ephemeral" { "work@empty --ephemeral" } else { VOLUME };
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
        create_database(&guest, &gateway).await;
        if mode == "replicated" {
            cluster.run_cli("volume set work --durability replicated").await.expect_success();
            wait_for_replica_set(&cluster).await;
        }
        for _ in 0..3 {
            let duration = time_commits(&guest, commit_count).await / commit_count as u32;
            println!("one SQLite commit, {mode}: {duration:.2?}");
        }
        guest.run_script("umount mount").await;
        gateway.terminate().await;
    }
}

#[tokio::test]
async fn sqlite_survives_changes_of_the_class_and_the_loss_of_the_owner() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster().await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, VOLUME).await;
    create_database(&guest, &gateway).await;
    commit_rows(&guest, "store").await;
    cluster.run_cli("volume set work --durability replicated").await.expect_success();
    wait_for_replica_set(&cluster).await;
    commit_rows(&guest, "replicated").await;

    let faults =
        json!({ "is_unavailable": true, "operations": ["PUT"], "key_substring": "/entries/" });
    cluster.set_store_faults(faults).await;
    commit_rows(&guest, "while the store refuses log entries").await;
    let owner = find_owner(&cluster).await;
    cluster.servers[owner].wipe();
    std::fs::remove_dir_all(cluster.get_replica_directory(owner)).unwrap();
    cluster.set_store_faults(json!({})).await;
    wait_for_new_owner(&cluster, owner).await;
    commit_rows(&guest, "with two servers").await;
    let status = cluster.run_cli("status").await.expect_success();
    assert!(status.contains("No replica set"), "{status}");

    cluster.servers[owner].restart().await;
    for fault in [Fault::Terminate, Fault::PausePastLease] {
        wait_for_replica_set(&cluster).await;
        let description = format!("during {fault:?}");
        tokio::join!(commit_rows(&guest, &description), inject_fault(&mut cluster, fault));
    }
    cluster.run_cli("volume set work --durability store").await.expect_success();
    gateway.check_and_remount().await;
    let query = "sqlite3 mount/database 'PRAGMA integrity_check; SELECT count(*) FROM rows'";
    assert_eq!(guest.run_script(query).await, format!("ok\n{}\n", 6 * COMMITS_PER_STEP));
    guest.run_script("if busybox dmesg | grep 'I/O error'; then exit 1; fi").await;
    cluster.run_cli("check").await.expect_success();
}

#[tokio::test]
async fn reload_is_refused_during_a_store_outage_and_commits_continue() {
    let cluster = start_cluster().await;
    cluster.run_cli("volume set work --durability replicated").await.expect_success();
    let attachment = attach_volume(&cluster, "work --socket s").await;
    wait_for_replica_set(&cluster).await;
    let client = attachment.connect_client().await;
    let commit = async |value| {
        write_chunk(&client, 0, value).await;
        client.flush().await.unwrap();
    };
    commit(1).await;
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    cluster.run_cli("reload work").await.expect_failure("its store did not answer");
    tokio::time::timeout(HANG_TIMEOUT, commit(2)).await.unwrap();
}
