//! `snapdisk attach`, with a socket and with the kernel's NBD client.

mod agent;
mod backups;
mod deleted_snapshots;
mod device;
mod device_operations;
mod environment;
mod ephemeral;
mod exercisers;
mod exit_detection;
mod failover;
mod forks;
mod handover;
mod host;
mod io_scheduler;
mod late_reconnection;
mod migration_issues;
mod multiprocessor;
mod namespaces;
mod proxy;
mod recipes;
mod replica_loss;
mod replicated;
mod resume;
mod sector_size;
mod snapshot_holds;
mod socket;

use std::time::Duration;

use serde_json::json;

use crate::harness::{Cluster, ClusterOptions, wait_until};

/// The volume that every test attaches.
const VOLUME: &str = "work";
const VOLUME_BYTES: u64 = 1 << 30;

/// Its servers save a write only when it is flushed, so a crash is certain to lose the others.
async fn start_cluster(server_count: usize, extra_config: &str) -> Cluster {
    let options = ClusterOptions {
        server_count,
        store_latency: Duration::from_millis(10),
        server_config: format!("write_back_delay = \"1h\"\n{extra_config}"),
        ..ClusterOptions::default()
    };
    let cluster = Cluster::start_with_options(options).await;
    cluster.create_volume(VOLUME, VOLUME_BYTES).await;
    cluster
}

async fn find_owner(cluster: &Cluster) -> usize {
    cluster.find_owner(VOLUME).await.expect("an attached volume has an owner")
}

/// Asks only another server, since `old_owner` may be paused.
async fn wait_for_new_owner(cluster: &Cluster, old_owner: usize) {
    let client = cluster.servers[(old_owner + 1) % cluster.servers.len()].create_client();
    let old_name = &cluster.servers[old_owner].name;
    wait_until("the volume has a new owner", async || {
        client.get_volume(VOLUME).await.unwrap().owner.is_some_and(|name| name != *old_name)
    })
    .await;
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    /// A kill while the owner has a log entry that the store has refused.
    KillBeforeCommit,
    PausePastLease,
    Move,
    Terminate,
}

/// Takes the volume from its owner, and returns when every server runs again.
async fn inject_fault(cluster: &mut Cluster, fault: Fault) {
    let owner = find_owner(cluster).await;
    let process = &mut cluster.servers[owner].process;
    match fault {
        Fault::Kill => process.kill(),
        Fault::KillBeforeCommit => kill_before_commit(cluster, owner).await,
        Fault::PausePastLease => process.pause(),
        Fault::Terminate => assert!(process.terminate().await.success()),
        Fault::Move => {
            cluster.run_cli(&format!("volume move {VOLUME}")).await.expect_success();
            return;
        }
    }
    wait_for_new_owner(cluster, owner).await;
    let server = &mut cluster.servers[owner];
    if let Fault::PausePastLease = fault {
        server.process.resume();
        server.wait_until_ready().await;
    } else {
        server.wipe();
        server.restart().await;
    }
}

async fn kill_before_commit(cluster: &mut Cluster, owner: usize) {
    let get_put_errors = async || {
        let metrics = cluster.servers[owner].get_metrics().await;
        let name = r#"snapdisk_store_errors_total{operation="PUT"}"#;
        metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().to_owned()
    };
    let earlier_errors = get_put_errors().await;
    let faults =
        json!({ "is_unavailable": true, "operations": ["PUT"], "key_substring": "/entries/" });
    cluster.set_store_faults(faults).await;
    wait_until("a log entry is refused", async || get_put_errors().await != earlier_errors).await;
    cluster.servers[owner].process.kill();
    cluster.set_store_faults(json!({})).await;
}
