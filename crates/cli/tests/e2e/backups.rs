//! `snapdisk backup`, with a second store for the backups.

mod credentials;

use serde_json::json;

use crate::harness::{Cluster, run_qemu_io};

const VOLUME_BYTES: u64 = 1 << 30;

/// Returns a store without servers, and the options that name a location in it.
pub async fn start_backup_store() -> (Cluster, String) {
    let store = Cluster::start(0).await;
    let location = format!("--location s3://backups/disks --endpoint {}", store.store_url);
    (store, location)
}

async fn run_on_volume(cluster: &Cluster, name: &str, commands: &[&str]) {
    let export_name = cluster.create_client().get_volume(name).await.unwrap().export_name;
    run_qemu_io(&cluster.servers[0].get_uri(&export_name), commands).await.expect_success();
}

#[tokio::test]
async fn commands_back_up_list_verify_restore_and_prune() {
    let (_store, location) = start_backup_store().await;

    let cluster = Cluster::start(2).await;
    cluster.create_volume("work", VOLUME_BYTES).await;
    run_on_volume(&cluster, "work", &["write -P 1 0 4M"]).await;
    cluster.run_cli("snapshot create work@first").await.expect_success();
    let report = cluster.run_cli_json(&format!("backup create {location}")).await;
    assert_eq!((&report["backup"]["id"], &report["problems"]), (&json!(1), &json!([])));
    run_on_volume(&cluster, "work", &["write -P 2 0 1M"]).await;
    cluster.run_cli(&format!("backup create {location} work")).await.expect_success();

    let text = cluster.run_cli(&format!("backup list {location}")).await.expect_success();
    assert!(text.contains("1 (all)") && text.contains("1 (named)"), "{text}");
    let volumes = cluster.run_cli_json(&format!("backup list {location} --backup 1")).await;
    assert_eq!(volumes, json!([{"name": "work", "size_bytes": VOLUME_BYTES, "snapshot_count": 1}]));
    cluster.run_cli(&format!("backup verify {location}")).await.expect_success();
    let restore = format!("backup restore {location} work");
    cluster.run_cli(&restore).await.expect_failure("volume work already exists");
    cluster.run_cli(&format!("{restore} --backup 1 --as old")).await.expect_success();
    run_on_volume(&cluster, "old", &["read -P 1 0 4M"]).await;

    let report = cluster.run_cli_json(&format!("backup prune {location} 1")).await;
    assert_eq!(report["removed_backups"], json!([1]));
    cluster.run_cli(&format!("{restore} --as new")).await.expect_success();
    run_on_volume(&cluster, "new", &["read -P 2 0 1M", "read -P 1 1M 3M"]).await;

    let schedule = format!("backup schedule {location} --every 6h --keep 3");
    assert_eq!(cluster.run_cli_json(&schedule).await["schedule"]["interval_seconds"], 21_600);
    assert!(cluster.run_cli("backup schedule").await.expect_success().contains("every 6h"));
    assert_eq!(cluster.run_cli_json("backup schedule --off").await["schedule"], json!(null));

    let (own_store, closed_store) = (Cluster::STORE, crate::harness::PortRange::reserve());
    let closed_address = closed_store.get_address(0);
    for (arguments, expected_text) in [
        (format!("create {location} missing"), "volume missing does not exist"),
        (format!("create --location {own_store}"), "it is the store of a cluster"),
        ("create --location backups".to_owned(), "expected s3://BUCKET[/PREFIX]"),
        (
            format!("list --location s3://b --endpoint http://{closed_address} --api-timeout 10s"),
            "cannot use backup",
        ),
        (format!("verify {location} --backup 1"), "has no complete backup 1"),
        (format!("restore {location} work old --as x"), "exactly one volume"),
        (format!("prune {location} --keep 0"), "must be at least 1"),
        (format!("prune {location} 9"), "has no backup 9"),
    ] {
        cluster.run_cli(&format!("backup {arguments}")).await.expect_failure(expected_text);
    }
}

#[tokio::test]
async fn server_refuses_a_location_as_its_store_and_one_of_the_previous_release_prevents_no_restore()
 {
    let mut store = Cluster::start(0).await;
    let location = format!("--location {} --endpoint {}", Cluster::STORE, store.store_url);
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", VOLUME_BYTES).await;
    cluster.run_cli(&format!("backup create {location}")).await.expect_success();
    let ports = crate::harness::PortRange::reserve();
    let command_line = format!(
        "server --store {} --store-endpoint {} --nbd-listen {} --api-listen {} --cache-dir cache \
         --disk-cache 0",
        Cluster::STORE,
        store.store_url,
        ports.get_address(0),
        ports.get_address(1)
    );
    store.run_cli(&command_line).await.expect_failure("--store is a backup location");
    store.add_server_of_release(Some("snapdisk-format-4")).await;
    let report = cluster.run_cli_json(&format!("backup restore {location} work --as copy")).await;
    assert_eq!(report["restored_volume_count"], json!(1));
}

#[tokio::test]
async fn clusters_of_this_and_the_previous_release_share_a_location() {
    let (_store, location) = start_backup_store().await;
    let mut clusters = [Cluster::start(1).await, Cluster::start(0).await];
    clusters[1].add_server_of_release(Some("snapdisk-format-4")).await;
    let mut ids = [json!(null), json!(null)];
    for pattern in [1, 2] {
        for (cluster, id) in clusters.iter().zip(&mut ids) {
            if pattern == 1 {
                cluster.create_volume("work", VOLUME_BYTES).await;
            }
            run_on_volume(cluster, "work", &[&format!("write -P {pattern} 0 1M")]).await;
            *id = cluster.run_cli_json(&format!("backup create {location}")).await["backup"]["id"]
                .take();
        }
    }
    let report = clusters[1].run_cli_json(&format!("backup prune {location} 2")).await;
    assert_eq!(report["removed_backups"], json!([2]));
    let report = clusters[0].run_cli_json(&format!("backup prune {location} --keep 1")).await;
    assert_eq!(report["removed_backups"], json!([1]));
    for (cluster, id) in clusters.iter().zip(ids.iter().rev()) {
        let command_line = format!("backup restore {location} --backup {id} work --as copy");
        cluster.run_cli(&command_line).await.expect_success();
        run_on_volume(cluster, "copy", &["read -P 2 0 1M"]).await;
    }
}
