//! Mounted filesystems in a backup, and in the cluster that replaces theirs.

use std::time::Duration;

use serde_json::json;

use super::device::GuestGateway;
use super::{Fault, inject_fault, start_cluster};
use crate::harness::{Cluster, Guest, wait_until};

const FORKS: [&str; 2] = ["fork-1", "fork-2"];

/// Mounts `name` on the directory of that name, and starts a writer that lists its durable files in
/// `/run/NAME.saved`.
async fn mount_and_write(guest: &Guest, cluster: &Cluster, name: &str, preparation: &str) {
    let addresses = Vec::from_iter(cluster.servers.iter().map(|it| &*it.nbd_address)).join(",");
    let device = GuestGateway::attach(guest, name, &addresses, name).await.device;
    let script = format!(
        "
        device={device}; {preparation}
        mkdir {name}; mount $device {name}; cd {name}; touch /run/{name}.saved
        for ((index = 0; ; index++)); do
            head -c 50000 /dev/urandom >unsaved-$((index % 20))
            head -c 300000 /dev/urandom >{name}-$index
            sync {name}-$index .
            sha256sum {name}-$index >>/run/{name}.saved
            [[ ! -e /run/stop ]] || break
        done &>/dev/null &
        until [[ $(wc -l </run/{name}.saved) -ge 5 ]]; do sleep 0.05; done"
    );
    guest.run_script(&script).await;
}

#[tokio::test]
async fn busy_filesystems_survive_killed_servers_and_the_loss_of_their_bucket() {
    let guest = Guest::boot().await;
    let (mut cluster, backup_store) = (start_cluster(3, "").await, Cluster::start(0).await);
    let location = format!("--location s3://backups --endpoint {}", backup_store.store_url);
    mount_and_write(&guest, &cluster, "work", "mkfs.ext4 -q $device").await;
    guest.run_script("cp work.saved base.expected").await;
    cluster.run_cli("snapshot create work@base").await.expect_success();
    for fork in FORKS {
        cluster.run_cli(&format!("volume fork work@base {fork}")).await.expect_success();
        guest.run_script(&format!("cp base.expected {fork}.saved")).await;
        mount_and_write(&guest, &cluster, fork, ":").await;
    }
    let create = format!("backup create {location}");
    cluster.run_cli(&create).await.expect_success();

    // The second backup cannot store a pack until two owners and its coordinator have been killed.
    guest.run_script("for name in work fork-{1,2}; do cp $name.saved $name.expected; done").await;
    let faults =
        json!({ "is_unavailable": true, "operations": ["PUT"], "key_substring": "/packs/" });
    backup_store.set_store_faults(faults).await;
    let mut command = cluster.create_command(&Vec::from_iter(create.split(' ')));
    command.args(["--api-timeout", "10m"]);
    let mut backup = crate::harness::Process::spawn("backup", command);
    wait_until("the backup has started", async || {
        let list = cluster.run_cli_json(&format!("backup list {location}")).await;
        list["incomplete_backups"] != json!([])
    })
    .await;
    inject_fault(&mut cluster, Fault::Kill).await;
    cluster.servers[0].restart().await;
    inject_fault(&mut cluster, Fault::Kill).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    backup_store.set_store_faults(json!({})).await;
    assert!(backup.wait_for_exit().await.success(), "{}", backup.read_stderr());
    guest.run_script("touch stop").await;
    drop(cluster);

    let cluster = Cluster::start(2).await;
    cluster.run_cli(&format!("backup verify {location}")).await.expect_success();
    let report = cluster.run_cli_json(&format!("backup restore {location}")).await;
    assert_eq!((&report["backup"]["id"], &report["restored_volume_count"]), (&json!(2), &json!(3)));
    cluster.run_cli("volume fork work@base base").await.expect_success();
    for name in ["work", "base"].into_iter().chain(FORKS) {
        let (gateway_name, address) = (format!("new-{name}"), &cluster.servers[0].nbd_address);
        let gateway = GuestGateway::attach(&guest, &gateway_name, address, name).await;
        guest.run_script("mkdir -p mount").await;
        gateway.check_and_remount().await;
        let script =
            format!("(cd mount; sha256sum --check --strict /run/{name}.expected); umount mount");
        guest.run_script(&script).await;
        gateway.terminate().await;
    }
    cluster.run_cli("check").await.expect_success();
}
