//! No client continues on a copy of its bucket.

use std::path::Path;
use std::time::Duration;

use serde_json::json;
use snapdisk_format::cluster::{COPY_RECORD_KEY, CopyRecord, GENERATION_RECORD_KEY};
use snapdisk_format::envelope::Record;
use snapdisk_store::Object;

use crate::harness::{
    Cluster, ClusterOptions, Process, ServerProcess, run_command, run_qemu_io, wait_until,
};
use crate::store::connect_to_store;

pub(crate) const CURRENT_BINARY: &str = env!("CARGO_BIN_EXE_snapdisk");
const PREVIOUS_RELEASE: &str = "snapdisk-format-3";
const MARKER_PREFIX: &str = "cluster/copy-markers/";

pub(crate) async fn read_objects(cluster: &Cluster, prefix: &str) -> Vec<(String, Object)> {
    let (store, mut objects) = (connect_to_store(cluster), Vec::new());
    for listed in store.list_all(prefix, None).await.unwrap() {
        objects.push((listed.key.clone(), store.get(&listed.key).await.unwrap().unwrap()));
    }
    objects
}

async fn write_objects(cluster: &Cluster, objects: Vec<(String, Object)>) {
    // Modification times have a resolution of one second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let store = connect_to_store(cluster);
    for (key, object) in objects {
        store.put_hint(&key, object.bytes).await.unwrap();
    }
}

pub(crate) async fn restore_bucket(cluster: &Cluster, backup: Vec<(String, Object)>) {
    let keys = Vec::from_iter(read_objects(cluster, "").await.into_iter().map(|(key, _)| key));
    connect_to_store(cluster).delete(&keys).await.unwrap();
    write_objects(cluster, backup).await;
}

pub(crate) async fn stop_servers(cluster: &mut Cluster) {
    for server in &mut cluster.servers {
        assert!(!server.process.is_running() || server.process.terminate().await.success());
    }
}

/// Expects a start to be refused, and repeats it with `arguments` and the code from the error.
pub(crate) async fn confirm_restore(server: &mut ServerProcess, arguments: &[&str]) {
    confirm_start(server, "--store-confirmation ", arguments).await;
}

/// The code follows the last `code_prefix` in the error.
async fn confirm_start(server: &mut ServerProcess, code_prefix: &str, arguments: &[&str]) {
    server.process.respawn();
    let (client, url) = (server.create_http_client(), format!("{}/readyz", server.api_url));
    wait_until("the start is refused", async || {
        let is_ready = client.get(&url).send().await.is_ok_and(|it| it.status().is_success());
        assert!(!is_ready, "the server serves a restored bucket without a confirmation");
        !server.process.is_running()
    })
    .await;
    let log = server.process.read_stderr();
    let code = log.rsplit_once(code_prefix).unwrap().1.split(';').next().unwrap().trim();
    let arguments = [arguments, &["--store-confirmation", code]].concat();
    server.process.respawn_as(CURRENT_BINARY.as_ref(), &arguments);
    server.wait_until_ready().await;
}

/// Stops the server and the store, and starts them again. `is_copied` rewrites each object, as a
/// restore does.
async fn restart_cluster(cluster: &mut Cluster, is_copied: bool) {
    stop_servers(cluster).await;
    cluster.restart_store().await;
    if is_copied {
        write_objects(cluster, read_objects(cluster, "").await).await;
    }
    cluster.servers[0].restart().await;
}

async fn start_cluster() -> Cluster {
    Cluster::start_with_options(ClusterOptions { is_store_on_disk: true, ..Default::default() })
        .await
}

#[tokio::test]
async fn token_and_bare_name_are_refused_after_a_bucket_restore() {
    let mut cluster = start_cluster().await;
    let uri = cluster.create_volume("work", 1 << 20).await.uri;
    let bare_uri = cluster.servers[0].get_uri("work");
    restart_cluster(&mut cluster, false).await;
    run_qemu_io(&uri, &["write -P 1 0 4k"]).await.expect_success();
    restart_cluster(&mut cluster, true).await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
    run_qemu_io(&bare_uri, &["read 0 4k"]).await.expect_failure("reset-export");
    cluster.run_cli("volume reset-export work").await.expect_success();
    let uri = cluster.create_client().get_volume("work").await.unwrap().uri;
    restart_cluster(&mut cluster, false).await;
    for uri in [uri, bare_uri] {
        run_qemu_io(&uri, &["read -P 1 0 4k"]).await.expect_success();
    }
}

#[tokio::test]
async fn gateway_is_refused_by_a_copy_at_the_address_of_its_server() {
    let mut cluster = start_cluster().await;
    cluster.create_volume("work", 1 << 20).await;
    let command = cluster.create_command(&["attach", "work", "--socket", "work.sock"]);
    let mut gateway = Process::spawn("gateway", command);
    gateway.wait_for_line("work.sock").await;
    let count_links = |log: &str| log.matches("a gateway connected").count();
    assert!(cluster.servers[0].process.terminate().await.success());
    let link_count = count_links(&cluster.servers[0].process.read_stderr());
    restart_cluster(&mut cluster, true).await;
    wait_until("the gateway is refused", async || {
        let log = cluster.servers[0].process.read_stderr();
        assert_eq!(count_links(&log), link_count, "the copy accepted the gateway");
        log.contains("belongs to another cluster")
    })
    .await;
}

#[tokio::test]
async fn names_that_are_newer_than_the_backup_are_refused_after_a_restore() {
    let mut cluster = start_cluster().await;
    stop_servers(&mut cluster).await;
    let backup = read_objects(&cluster, "").await;
    restore_bucket(&cluster, backup).await;
    cluster.servers[0].restart().await;
    cluster.create_volume("work", 1 << 20).await;
    cluster.run_cli("snapshot create work@built").await.expect_success();
    restart_cluster(&mut cluster, false).await;
    let read = async |cluster: &Cluster, name| {
        let mut command = std::process::Command::new("qemu-io");
        command.args(["-r", "-f", "raw", "-c", "read 0 4k", &cluster.servers[0].get_uri(name)]);
        run_command(command).await
    };
    for name in ["work", "work@built"] {
        read(&cluster, name).await.expect_failure("--after-restore");
    }
    cluster.run_cli("volume reset-export work").await.expect_success();
    read(&cluster, "work").await.expect_success();
    read(&cluster, "work@built").await.expect_failure("--after-restore");
    cluster.run_cli("volume reset-export --after-restore").await.expect_success();
    read(&cluster, "work@built").await.expect_success();
    restart_cluster(&mut cluster, true).await;
    read(&cluster, "work").await.expect_failure("--after-restore");
}

#[tokio::test]
async fn token_is_refused_after_a_restore_of_the_stores_disk() {
    let mut cluster = start_cluster().await;
    let uri = restore_disk_image(&mut cluster).await;
    cluster.servers[0].restart().await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
}

#[tokio::test]
#[should_panic(expected = "the token was accepted for content without its saved write")]
async fn token_is_refused_after_a_restore_of_all_disks() {
    let mut cluster = start_cluster().await;
    let uri = restore_disk_image(&mut cluster).await;
    cluster.servers[0].wipe();
    cluster.servers[0].restart().await;
    let output = run_qemu_io(&uri, &["read -P 0 0 4k"]).await;
    assert!(!output.status.success(), "the token was accepted for content without its saved write");
}

/// Restores a backup without its objects whose keys contain `key_substring`, which return after the start.
async fn check_incomplete_restore(key_substring: &str) {
    let mut cluster = start_cluster().await;
    let uri = cluster.create_volume("work", 1 << 20).await.uri;
    stop_servers(&mut cluster).await;
    let objects = read_objects(&cluster, "").await.into_iter();
    let (omitted, backup) = objects.partition(|(key, _)| key.contains(key_substring));
    cluster.servers[0].restart().await;
    run_qemu_io(&uri, &["write -P 1 0 4k"]).await.expect_success();
    stop_servers(&mut cluster).await;
    cluster.servers[0].wipe();
    restore_bucket(&cluster, backup).await;
    if key_substring == MARKER_PREFIX {
        confirm_restore(&mut cluster.servers[0], &[]).await;
    } else {
        cluster.servers[0].restart().await;
    }
    write_objects(&cluster, omitted).await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
    let uri = cluster.create_client().get_volume("work").await.unwrap().uri;
    run_qemu_io(&uri, &["read -P 0 0 4k"]).await.expect_success();
}

#[tokio::test]
async fn token_is_refused_after_an_incomplete_restore_without_a_manifest() {
    check_incomplete_restore("/manifest").await;
}

#[tokio::test]
async fn token_is_refused_after_an_incomplete_restore_without_an_index_entry() {
    check_incomplete_restore("index/").await;
}

#[tokio::test]
async fn token_is_refused_after_an_incomplete_restore_without_the_marker() {
    check_incomplete_restore(MARKER_PREFIX).await;
}

#[tokio::test]
async fn returning_server_does_not_report_an_earlier_restore_of_the_stores_disk() {
    let mut cluster = start_cluster().await;
    let uri = restore_disk_image(&mut cluster).await;
    cluster.add_server().await;
    restart_cluster(&mut cluster, false).await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_success();
}

/// Returns the URI of a volume whose saved write the image lacks. The server is left stopped.
async fn restore_disk_image(cluster: &mut Cluster) -> String {
    let uri = cluster.create_volume("work", 1 << 20).await.uri;
    stop_servers(cluster).await;
    cluster.store.kill();
    create_disk_image(cluster).await;
    restart_cluster(cluster, false).await;
    run_qemu_io(&uri, &["write -P 1 0 4k"]).await.expect_success();
    install_disk_image(cluster).await;
    uri
}

async fn create_disk_image(cluster: &Cluster) {
    let mut copy = std::process::Command::new("cp");
    copy.arg("-a").args([cluster.get_store_directory(), cluster.get_directory().join("image")]);
    run_command(copy).await.expect_success();
}

async fn install_disk_image(cluster: &mut Cluster) {
    stop_servers(cluster).await;
    cluster.store.kill();
    std::fs::remove_dir_all(cluster.get_store_directory()).unwrap();
    std::fs::rename(cluster.get_directory().join("image"), cluster.get_store_directory()).unwrap();
    cluster.restart_store().await;
}

async fn read_copy_record(cluster: &Cluster) -> CopyRecord {
    let object = connect_to_store(cluster).get(COPY_RECORD_KEY).await.unwrap().unwrap();
    CopyRecord::decode(COPY_RECORD_KEY, &object.bytes).unwrap()
}

async fn wait_for_later_positions(cluster: &Cluster, sequence: i64) {
    for server in &cluster.servers {
        let path = server.cache_directory.join("buckets.json");
        wait_until("the server has saved a later position", async || {
            let Ok(bytes) = std::fs::read(&path) else { return false };
            let positions: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
            positions[0]["sequence"].as_i64().unwrap() > sequence
        })
        .await;
    }
}

#[tokio::test]
async fn servers_save_a_position_that_another_server_has_advanced() {
    let cluster = Cluster::start(12).await;
    let sequence = read_copy_record(&cluster).await.position.sequence;
    wait_for_later_positions(&cluster, sequence).await;
    let advance_count = read_copy_record(&cluster).await.position.sequence - sequence;
    assert!(advance_count < 11, "the servers needed {advance_count} advances");
}

#[tokio::test]
async fn token_is_refused_after_a_restore_of_an_image_of_the_running_store() {
    for is_killed in [false, true] {
        let mut cluster = start_cluster().await;
        let uri = cluster.create_volume("work", 1 << 20).await.uri;
        cluster.store.pause();
        create_disk_image(&cluster).await;
        cluster.store.resume();
        run_qemu_io(&uri, &["write -P 1 0 4k"]).await.expect_success();
        if is_killed {
            let sequence = read_copy_record(&cluster).await.position.sequence;
            wait_for_later_positions(&cluster, sequence).await;
            cluster.servers[0].process.kill();
        }
        install_disk_image(&mut cluster).await;
        cluster.servers[0].restart().await;
        run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
    }
}

#[tokio::test]
async fn new_generation_needs_no_manifest_and_applies_to_all_servers() {
    let mut cluster = start_cluster().await;
    cluster.add_server().await;
    let uri = restore_disk_image(&mut cluster).await;
    cluster.servers[1].wipe();
    cluster.set_store_faults(json!({ "is_unavailable": true, "key_substring": "/manifest" })).await;
    cluster.servers[0].restart().await;
    cluster.servers[0].process.kill();
    cluster.servers[1].restart().await;
    cluster.set_store_faults(json!({})).await;
    let uri = cluster.servers[1].get_uri(uri.rsplit_once('/').unwrap().1);
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
}

#[tokio::test]
async fn upgrade_after_a_restore_by_the_previous_release_keeps_the_tokens() {
    let mut cluster = Cluster::start(0).await;
    cluster.add_server_of_release(Some(PREVIOUS_RELEASE)).await;
    let original_uri = cluster.create_volume("work", 1 << 20).await.uri;
    stop_servers(&mut cluster).await;
    restore_bucket(&cluster, read_objects(&cluster, "").await).await;
    cluster.servers[0].restart().await;
    let uri = cluster.create_client().get_volume("work").await.unwrap().uri;
    stop_servers(&mut cluster).await;
    cluster.servers[0].process.respawn_as(Path::new(CURRENT_BINARY), &[]);
    cluster.servers[0].wait_until_ready().await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_success();
    run_qemu_io(&original_uri, &["read 0 4k"]).await.expect_failure("token");
}

#[tokio::test]
async fn restore_of_the_previous_releases_backup_refuses_its_clients_and_servers() {
    let mut cluster = Cluster::start(0).await;
    cluster.add_server_of_release(Some(PREVIOUS_RELEASE)).await;
    cluster.add_server_of_release(Some(PREVIOUS_RELEASE)).await;
    let export_name = cluster.create_volume("work", 1 << 20).await.export_name;
    stop_servers(&mut cluster).await;
    restore_bucket(&cluster, read_objects(&cluster, "").await).await;
    cluster.servers[0].process.respawn_as(Path::new(CURRENT_BINARY), &[]);
    cluster.servers[0].wait_until_ready().await;
    let previous = &mut cluster.servers[1].process;
    previous.respawn();
    wait_until("the previous release is refused", async || !previous.is_running()).await;
    assert!(previous.read_stderr().contains("store/layout"), "{}", previous.read_stderr());
    for (name, error) in [(&*export_name, "token"), ("work", "reset-export")] {
        run_qemu_io(&cluster.servers[0].get_uri(name), &["read 0 4k"]).await.expect_failure(error);
    }
}

/// A backup from before format version 3 has neither the record nor a marker.
#[tokio::test]
async fn operator_decides_on_a_bucket_without_its_copy_record() {
    let mut cluster = start_cluster().await;
    cluster.create_volume("work", 1 << 20).await;
    restart_cluster(&mut cluster, true).await;
    let uri = cluster.create_client().get_volume("work").await.unwrap().uri;
    let delete_copy_objects = async |cluster: &mut Cluster| {
        stop_servers(cluster).await;
        let keys = read_objects(cluster, "cluster/").await.into_iter().map(|(key, _)| key);
        let keys = Vec::from_iter(keys.filter(|key| key.starts_with(COPY_RECORD_KEY)));
        connect_to_store(cluster).delete(&keys).await.unwrap();
    };
    cluster.add_server().await;
    delete_copy_objects(&mut cluster).await;
    confirm_start(&mut cluster.servers[1], "clients with --store-confirmation ", &[]).await;
    cluster.servers[0].restart().await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_success();
    delete_copy_objects(&mut cluster).await;
    confirm_restore(&mut cluster.servers[0], &[]).await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
}

#[tokio::test]
async fn gateway_is_refused_after_an_incomplete_restore_without_the_logs() {
    let mut cluster = start_cluster().await;
    cluster.create_volume("work", 1 << 20).await;
    let command = cluster.create_command(&["attach", "work", "--socket", "work.sock"]);
    let mut gateway = Process::spawn("gateway", command);
    gateway.wait_for_line("work.sock").await;
    stop_servers(&mut cluster).await;
    let objects = read_objects(&cluster, "").await.into_iter();
    let (omitted, backup) = objects.partition(|(key, _)| key.starts_with("logs/"));
    let count_links = |cluster: &Cluster| {
        cluster.servers[0].process.read_stderr().matches("a gateway connected").count()
    };
    let link_count = count_links(&cluster);
    restore_bucket(&cluster, backup).await;
    cluster.servers[0].restart().await;
    write_objects(&cluster, omitted).await;
    wait_until("the gateway has failed", async || {
        assert_eq!(count_links(&cluster), link_count, "the copy accepted the gateway");
        !gateway.is_running()
    })
    .await;
    let command = cluster.create_command(&["attach", "work", "--force", "--socket", "work.sock"]);
    Process::spawn("next-gateway", command).wait_for_line("work.sock").await;
}

#[tokio::test]
async fn rewrite_of_the_marker_under_a_running_server_is_no_copy() {
    let mut cluster = start_cluster().await;
    cluster.create_volume("work", 1 << 20).await;
    for is_killed in [false, true] {
        let marker_id = read_copy_record(&cluster).await.marker_id;
        write_objects(&cluster, read_objects(&cluster, MARKER_PREFIX).await).await;
        if is_killed {
            wait_until("the server has replaced the marker", async || {
                read_copy_record(&cluster).await.marker_id != marker_id
            })
            .await;
            cluster.servers[0].process.kill();
        }
        restart_cluster(&mut cluster, false).await;
        run_qemu_io(&cluster.servers[0].get_uri("work"), &["read 0 4k"]).await.expect_success();
    }
}

/// Returns the URI of a volume. The server is left killed.
async fn crash_after_marker_rewrite(cluster: &mut Cluster) -> String {
    let uri = cluster.create_volume("work", 1 << 20).await.uri;
    wait_for_later_positions(cluster, 0).await;
    // The pause keeps the server from checking the marker between the rewrite and its crash.
    cluster.servers[0].process.pause();
    write_objects(cluster, read_objects(cluster, MARKER_PREFIX).await).await;
    cluster.servers[0].process.kill();
    uri
}

#[tokio::test]
async fn rewrite_of_the_marker_just_before_a_crash_is_no_copy() {
    let mut cluster = start_cluster().await;
    let uri = crash_after_marker_rewrite(&mut cluster).await;
    confirm_start(&mut cluster.servers[0], "clients with --store-confirmation ", &[]).await;
    run_qemu_io(&uri, &["write -P 1 0 4k"]).await.expect_success();
    let log = cluster.servers[0].process.read_stderr();
    assert!(!log.contains("replacing all"), "a rewrite of the marker was taken for a copy");

    // The option is still set, but its code names the earlier marker.
    restart_cluster(&mut cluster, true).await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
}

#[tokio::test]
async fn confirmed_copy_after_a_crash_refuses_the_tokens() {
    let mut cluster = start_cluster().await;
    let uri = crash_after_marker_rewrite(&mut cluster).await;
    confirm_restore(&mut cluster.servers[0], &[]).await;
    run_qemu_io(&uri, &["read 0 4k"]).await.expect_failure("token");
}

#[tokio::test]
async fn rewrite_of_the_marker_before_the_loss_of_a_cache_directory_is_no_copy() {
    let mut cluster = start_cluster().await;
    let uri = crash_after_marker_rewrite(&mut cluster).await;
    cluster.servers[0].wipe();
    confirm_start(&mut cluster.servers[0], "clients with --store-confirmation ", &[]).await;
    run_qemu_io(&uri, &["write -P 1 0 4k"]).await.expect_success();
}

#[tokio::test]
async fn loss_of_the_copy_record_keeps_the_generation_and_the_pending_resets() {
    for is_marker_lost in [false, true] {
        let mut cluster = start_cluster().await;
        let original_uri = cluster.create_volume("work", 1 << 20).await.uri;
        restart_cluster(&mut cluster, true).await;
        let uri = cluster.create_client().get_volume("work").await.unwrap().uri;
        stop_servers(&mut cluster).await;
        let mut lost_keys = vec![COPY_RECORD_KEY.to_owned()];
        if is_marker_lost {
            lost_keys
                .extend(read_objects(&cluster, MARKER_PREFIX).await.into_iter().map(|it| it.0));
        }
        connect_to_store(&cluster).delete(&lost_keys).await.unwrap();
        cluster.servers[0].wipe();
        confirm_start(&mut cluster.servers[0], "clients with --store-confirmation ", &[]).await;
        run_qemu_io(&original_uri, &["read 0 4k"]).await.expect_failure("token");
        let bare_uri = cluster.servers[0].get_uri("work");
        run_qemu_io(&bare_uri, &["read 0 4k"]).await.expect_failure("reset-export");
        run_qemu_io(&uri, &["read 0 4k"]).await.expect_success();
    }
}

/// A limit of the fault model: nothing else records the restore.
#[tokio::test]
#[should_panic(expected = "the original's token was accepted after a restore")]
async fn token_is_refused_after_the_loss_of_both_records_of_the_generation() {
    let mut cluster = start_cluster().await;
    let original_uri = cluster.create_volume("work", 1 << 20).await.uri;
    restart_cluster(&mut cluster, true).await;
    stop_servers(&mut cluster).await;
    let lost_keys = [COPY_RECORD_KEY, GENERATION_RECORD_KEY].map(String::from);
    connect_to_store(&cluster).delete(&lost_keys).await.unwrap();
    cluster.servers[0].wipe();
    confirm_start(&mut cluster.servers[0], "clients with --store-confirmation ", &[]).await;
    let output = run_qemu_io(&original_uri, &["read 0 4k"]).await;
    assert!(!output.status.success(), "the original's token was accepted after a restore");
}
