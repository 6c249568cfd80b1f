//! `snapdisk host`, and the attachments that a host has left behind.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use super::device::GuestGateway;
use super::socket::{attach_volume, expect_chunk, write_chunk};
use super::{find_owner, start_cluster};
use crate::harness::{
    Cluster, ClusterOptions, Guest, PortRange, Process, create_http_client, get_repository,
    wait_until,
};

const RETRY_EXIT_CODE: u8 = 75;

/// Returns `VOLUME DEVICE STATE` for each attachment.
async fn list_attachments(guest: &Guest) -> Vec<String> {
    let entries: Vec<Value> =
        serde_json::from_str(&guest.run_script("snapdisk host list --json").await).unwrap();
    let format_entry = |entry: &Value| {
        ["target", "device", "state"].map(|key| entry[key].as_str().unwrap_or("-")).join(" ")
    };
    entries.iter().map(format_entry).collect()
}

async fn expect_failure(guest: &Guest, script: &str, expected_text: &str) {
    let output = guest.try_run_script(script).await;
    assert!(output.exit_code != 0 && output.text.contains(expected_text), "{script}: {output:?}");
}

async fn kill_gateway(guest: &Guest, gateway: &GuestGateway<'_>) {
    guest.run_script("kill -KILL $(<gateway.pid)").await;
    gateway.wait_for_exit().await;
}

#[tokio::test]
async fn dead_device_is_freed_without_touching_the_mount_of_another_host() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.create_volume("other", 1 << 30).await;
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "work --device /dev/nbd0").await;
    gateway.format_and_mount().await;
    assert_eq!(list_attachments(&guest).await, ["work /dev/nbd0 running"]);
    expect_failure(&guest, "snapdisk host free /dev/nbd0 --force", "is running").await;
    expect_failure(&guest, "snapdisk host free /dev/nbd1", "no attachment").await;
    kill_gateway(&guest, &gateway).await;
    assert_eq!(list_attachments(&guest).await, ["work /dev/nbd0 dead"]);

    let mut elsewhere = attach_volume(&cluster, "work --socket s --force").await;
    let client = elsewhere.connect_client().await;
    write_chunk(&client, 0, 1).await;
    let address = &cluster.servers[0].nbd_address;
    let attach = format!("snapdisk attach other --device /dev/nbd0 --server {address}");
    expect_failure(&guest, &attach, "snapdisk host free /dev/nbd0").await;
    expect_failure(&guest, "snapdisk host free /dev/nbd0", "is mounted").await;
    guest.run_script("snapdisk host free /dev/nbd0 --force; umount mount").await;
    assert_eq!(list_attachments(&guest).await, ["work - lost"]);
    guest.run_script("snapdisk host free work").await;
    assert!(list_attachments(&guest).await.is_empty());
    let gateway =
        GuestGateway::attach_to_cluster(&guest, &cluster, "other --device /dev/nbd0").await;

    // A device is found also without its status, as with another `--record-dir`.
    guest.run_script("mkdir empty").await;
    expect_failure(&guest, "snapdisk host free /dev/nbd0 --record-dir empty", "is running").await;
    kill_gateway(&guest, &gateway).await;
    guest.run_script("snapdisk host free /dev/nbd0 --record-dir empty").await;
    guest.run_script("[[ $(</sys/block/nbd0/size) == 0 ]]; snapdisk host free --all").await;
    assert_eq!(list_attachments(&guest).await, ["other - lost"]);
    expect_chunk(&client, 0, 1).await;
    assert!(elsewhere.process.terminate().await.success());
}

/// Gives the guest a new boot. Its hardware identifier is always the same, as in a perfect clone.
async fn change_boot_id(guest: &Guest) {
    guest
        .run_script(
            "boot_id=$(mktemp); cat /proc/sys/kernel/random/uuid >$boot_id
            mount --no-mtab --bind $boot_id /proc/sys/kernel/random/boot_id
            class=$(mktemp -d); mkdir -p $class/dmi/id $class/block
            echo constant >$class/dmi/id/product_uuid
            mount --no-mtab --bind /sys/class/block $class/block; mount --no-mtab --rbind $class /sys/class",
        )
        .await;
}

/// Removes what a power failure removes. The records stay, as they do on the host's disk and in an
/// image of it.
async fn simulate_boot(guest: &Guest) {
    guest
        .run_script(
            "snapdisk host free --all --force --record-dir absent
            rm -rf /run/snapdisk $SNAPDISK_RECORD_DIR/status
            if mountpoint -q mount; then umount mount; fi",
        )
        .await;
    change_boot_id(guest).await;
}

/// Requires that `attach work` with `options` is refused because the volume is attached.
async fn expect_refusal(guest: &Guest, cluster: &Cluster, options: &str, expected_exit_code: u8) {
    let address = &cluster.servers[0].nbd_address;
    let script = format!("timeout 40 snapdisk attach work --server {address} {options}");
    let output = guest.try_run_script(&script).await;
    assert!(
        output.exit_code == expected_exit_code && output.text.contains("is attached by"),
        "{output:?}"
    );
}

#[tokio::test]
async fn rebooted_host_replaces_its_own_attachment_but_a_clone_does_not() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let arguments = "work --host-id original";
    simulate_boot(&guest).await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    gateway.format_and_mount().await;
    guest.run_script("echo saved >mount/file; sync").await;
    kill_gateway(&guest, &gateway).await;

    // The servers get no packet from the original, as if it were cut off.
    simulate_boot(&guest).await;
    for options in ["", "--host-id clone"] {
        expect_refusal(&guest, &cluster, options, RETRY_EXIT_CODE).await;
    }
    assert_eq!(guest.run_script("ls /run/snapdisk").await, "", "a refusal has left a state");
    simulate_boot(&guest).await;
    assert_eq!(list_attachments(&guest).await, ["work - lost"]);
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    gateway.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "saved\n");

    // Another host has attached during the reboot, and its gateway is absent too.
    kill_gateway(&guest, &gateway).await;
    simulate_boot(&guest).await;
    attach_volume(&cluster, "work --socket s --force").await.process.kill();
    expect_refusal(&guest, &cluster, "--host-id original", 1).await;
}

#[tokio::test]
async fn clone_does_not_replace_a_gateway_that_is_paused_across_a_failover() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    change_boot_id(&guest).await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    gateway.format_and_mount().await;
    guest.run_script("echo unsynced >mount/file; kill -STOP $(<gateway.pid)").await;
    cluster.servers[0].process.kill();
    cluster.servers[0].restart().await;

    change_boot_id(&guest).await;
    expect_refusal(&guest, &cluster, "--state-dir clone", RETRY_EXIT_CODE).await;
    guest.run_script("kill -CONT $(<gateway.pid)").await;
    gateway.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "unsynced\n");
}

/// The loop is that of the packaged unit.
#[tokio::test]
async fn rebooted_host_without_a_host_id_attaches_after_the_expiry() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "attachment_timeout = '15s'").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    kill_gateway(&guest, &gateway).await;
    simulate_boot(&guest).await;
    let script = format!(
        r#"printf '%s\n' '#!/bin/bash' \
            'until snapdisk "$@"; do [[ $? == {RETRY_EXIT_CODE} ]] || exit 1; sleep 2; done' >program
        chmod +x program"#
    );
    guest.run_script(&script).await;
    let address = &cluster.servers[0].nbd_address;
    let gateway =
        GuestGateway::attach_with_program(&guest, "./program", "unit", address, "work").await;
    gateway.format_and_mount().await;
}

#[tokio::test]
async fn exporter_reports_stalls_reconnects_retained_bytes_version_and_expiry() {
    let server_config = "write_back_delay = '1h'".to_owned();
    let options = ClusterOptions {
        server_count: 2,
        has_credentials: true,
        server_config,
        ..Default::default()
    };
    let mut cluster = Cluster::start_with_options(options).await;
    cluster.create_volume("work", 1 << 30).await;
    let issue = "credentials issue host --authority pki/authority --attach-only --valid-for 10h";
    cluster.run_cli(issue).await.expect_success();
    let mut attachment = attach_volume(&cluster, "work --socket s --credentials pki/host").await;
    let ports = PortRange::reserve();
    let command = cluster.create_command(&["host", "metrics", "--listen", &ports.get_address(0)]);
    let mut exporter = Process::spawn("exporter", command);
    let (http, url) = (create_http_client(), format!("http://{}/metrics", ports.get_address(0)));
    exporter.wait_for_http_success(&http, &url).await;
    let wait_for_metric = async |name: &str, is_expected: &dyn Fn(f64) -> bool| {
        let prefix = format!("snapdisk_gateway_{name}{{volume=\"work\"");
        wait_until(&format!("{name} has the expected value"), async || {
            let text = http.get(&url).send().await.unwrap().text().await.unwrap();
            let line = text.lines().find(|line| line.starts_with(&prefix));
            line.is_some_and(|line| is_expected(line.rsplit(' ').next().unwrap().parse().unwrap()))
        })
        .await;
    };

    let expiry = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64() + 36_000.0;
    wait_for_metric("certificate_expiry_timestamp_seconds", &|it| (it - expiry).abs() < 3600.0)
        .await;
    wait_for_metric("up", &|value| value == 1.0).await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    wait_for_metric("retained_bytes", &|value| value > 0.0).await;

    let owner = find_owner(&cluster).await;
    cluster.servers[1 - owner].process.pause();
    cluster.servers[owner].process.kill();
    let end_stall = async {
        wait_for_metric("current_stall_seconds", &|value| value > 0.0).await;
        cluster.servers[1 - owner].process.resume();
    };
    tokio::join!(client.flush(), end_stall).0.unwrap();
    for name in ["stalls_total", "stall_seconds_total", "reconnects_total", "replayed_writes_total"]
    {
        wait_for_metric(name, &|value| value > 0.0).await;
    }
    for name in ["retained_bytes", "current_stall_seconds"] {
        wait_for_metric(name, &|value| value == 0.0).await;
    }

    let metrics = cluster.run_cli("host metrics").await.expect_success();
    assert!(metrics.contains(&format!("version=\"{}\"", env!("CARGO_PKG_VERSION"))), "{metrics}");
    let read_file = |path| fs::read_to_string(get_repository().join(path)).unwrap();
    let list_names = |text: &str| -> std::collections::BTreeSet<String> {
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let names = words.filter(|word| word.starts_with("snapdisk_gateway_"));
        names.map(|name| name.trim_end_matches("_total").to_owned()).collect()
    };
    let names = list_names(&metrics);
    assert_eq!(list_names(&read_file("docs/monitoring.md")), names);
    assert!(list_names(&read_file("packaging/monitoring/alerts.yml")).is_subset(&names));

    attachment.process.kill();
    wait_for_metric("up", &|value| value == 0.0).await;
    cluster.run_cli("host free s").await.expect_success();
    assert!(!cluster.get_directory().join("s").exists());
    cluster.run_cli("host free work").await.expect_success();
    assert_eq!(cluster.run_cli_json("host list").await, serde_json::json!([]));
    assert!(cluster.create_client().get_volume("work").await.unwrap().attachment.is_some());
}

#[tokio::test]
async fn concurrent_readers_do_not_report_a_killed_gateway_as_running() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    attachment.process.kill();
    attachment.process.wait_for_exit().await;
    let scrape_exporter = async |_| {
        let ports = PortRange::reserve();
        let address = ports.get_address(0);
        let command = cluster.create_command(&["host", "metrics", "--listen", &address]);
        let mut exporter = Process::spawn("exporter", command);
        let (http, url) = (create_http_client(), format!("http://{address}/metrics"));
        exporter.wait_for_http_success(&http, &url).await;
        for _ in 0..2000 {
            let text = http.get(&url).send().await.unwrap().text().await.unwrap();
            let line = text.lines().find(|line| line.starts_with("snapdisk_gateway_up{")).unwrap();
            assert_eq!(line.rsplit(' ').next().unwrap().parse(), Ok(0.0), "{line}");
        }
    };
    futures::future::join_all((0..4).map(scrape_exporter)).await;
}

/// A limit: nothing shows whether a resume will follow, and a failed request would corrupt the mount.
#[tokio::test]
#[should_panic(expected = "the request waits for a resume")]
async fn request_of_a_killed_gateway_fails_without_an_operator() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0 --stall-timeout 15s";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    cluster.servers[0].process.pause();
    guest
        .run_script(
            "(dd if=/dev/nbd0 of=/dev/null bs=4K count=1 iflag=direct || touch failed) &>/dev/null &
            until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done",
        )
        .await;
    kill_gateway(&guest, &gateway).await;
    let has_failed = guest.try_run_script("sleep 20; [[ -e failed ]]").await.exit_code == 0;
    guest
        .run_script("snapdisk host free --force work; until [[ -e failed ]]; do sleep 0.1; done")
        .await;
    assert!(has_failed, "the request waits for a resume");
}

/// A limit: without `--host-id`, the next boot looks like a clone whose original is cut off.
#[tokio::test]
#[should_panic(expected = "the attachment of the earlier boot refuses the host")]
async fn rebooted_host_without_a_host_id_attaches_at_once() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    kill_gateway(&guest, &gateway).await;
    simulate_boot(&guest).await;
    let script =
        format!("timeout 40 snapdisk attach work --server {}", cluster.servers[0].nbd_address);
    let output = guest.try_run_script(&script).await;
    assert!(
        output.exit_code != RETRY_EXIT_CODE || !output.text.contains("is attached by"),
        "the attachment of the earlier boot refuses the host"
    );
    assert!(output.text.contains("/dev/nbd"), "{output:?}");
}
