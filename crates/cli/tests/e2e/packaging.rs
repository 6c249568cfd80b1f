//! The Debian package, and the monitoring files that it ships.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tokio::net::UnixDatagram;
use tokio::time::timeout;

use crate::harness::{Cluster, HANG_TIMEOUT, PortRange, Process, run_command, run_qemu_io};

fn get_repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Returns each maximal run of identifier characters in `text`.
fn split_identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
}

#[tokio::test]
async fn dashboard_alerts_and_manual_name_existing_metrics_and_events() {
    let cluster = Cluster::start(1).await;
    let metrics = cluster.servers[0].get_metrics().await;
    let read = |path| fs::read_to_string(get_repository().join(path)).unwrap();
    let manual = read("docs/monitoring.md");
    let queries =
        read("packaging/monitoring/alerts.yml") + &read("packaging/monitoring/dashboard.json");

    let exists = |name: &str| split_identifiers(&metrics).any(|identifier| identifier == name);
    for name in split_identifiers(&queries).chain(split_identifiers(&manual)) {
        // A server that has counted no event has only the family's description.
        let is_valid =
            !name.starts_with("snapdisk_") || exists(name) || name == "snapdisk_events_total";
        assert!(is_valid, "{name} is not in {metrics}");
    }
    for line in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")) {
        let name = line.split(' ').next().unwrap();
        assert!(manual.contains(name), "docs/monitoring.md does not describe {name}");
    }

    for matcher in queries.split("event=").skip(1) {
        for event in matcher.split('"').nth(1).unwrap().trim_end_matches('\\').split('|') {
            let mut command = Command::new("grep");
            command.current_dir(get_repository()).args([
                "-rqF",
                &format!("count_event(\"{event}\")"),
                "crates",
            ]);
            assert!(
                run_command(command).await.status.success(),
                "nothing counts the event {event}"
            );
        }
    }
}

#[tokio::test]
async fn packaged_server_starts_with_its_configuration_file_and_notifies_systemd() {
    let cluster = Cluster::start(0).await;
    let directory = cluster.get_directory();
    let mut build = Command::new(get_repository().join("scripts/build-deb"));
    build.arg(env!("CARGO_BIN_EXE_snapdisk")).arg(directory);
    let package = run_command(build).await.expect_success();
    let mut extract = Command::new("dpkg-deb");
    extract.current_dir(directory).args(["--extract", package.trim(), "root"]);
    run_command(extract).await.expect_success();

    let ports = PortRange::reserve();
    let create_command = |arguments: &[&str]| {
        let template = cluster.create_command(arguments);
        let mut command = Command::new(directory.join("root/usr/bin/snapdisk"));
        command.args(arguments).current_dir(directory).env_clear();
        command.envs(template.get_envs().filter_map(|(key, value)| Some((key, value?))));
        command.env("SNAPDISK_API", format!("http://{}", ports.get_address(1)));
        command.env("NOTIFY_SOCKET", directory.join("notify"));
        command
    };
    let notifications = UnixDatagram::bind(directory.join("notify")).unwrap();
    let wait_for_notification = async || {
        let mut message = Vec::with_capacity(64);
        timeout(HANG_TIMEOUT, notifications.recv_buf(&mut message)).await.unwrap().unwrap();
        assert_eq!(message, b"READY=1\n");
    };

    let mut command = create_command(&["server", "--config", "root/etc/snapdisk/server.toml"]);
    command.args([
        "--store",
        Cluster::STORE,
        "--store-endpoint",
        &cluster.store_url,
        "--cache-dir",
        "cache",
    ]);
    command.args(["--nbd-listen", &ports.get_address(0), "--api-listen", &ports.get_address(1)]);
    let _server = Process::spawn("server", command);
    wait_for_notification().await;
    run_command(create_command(&["volume", "create", "work", "--size", "1G"]))
        .await
        .expect_success();
    let mut gateway =
        Process::spawn("gateway", create_command(&["attach", "work", "--socket", "work.sock"]));
    wait_for_notification().await;
    let uri = gateway.wait_for_line("nbd+unix").await;
    run_qemu_io(&uri, &["write -P 1 0 4k", "read -P 1 0 4k"]).await.expect_success();
}
