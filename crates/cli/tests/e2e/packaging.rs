//! The Debian package.

use std::process::Command;

use tokio::net::UnixDatagram;
use tokio::time::timeout;

use crate::bucket_copies::{read_objects, restore_bucket, stop_servers};
use crate::harness::{
    Cluster, CommandOutput, Guest, HANG_TIMEOUT, PortRange, Process, get_repository, run_command,
    run_qemu_io, wait_until,
};

async fn receive_notification(socket: &UnixDatagram) -> String {
    let mut message = Vec::with_capacity(64);
    timeout(HANG_TIMEOUT, socket.recv_buf(&mut message)).await.unwrap().unwrap();
    String::from_utf8(message).unwrap()
}

#[tokio::test]
async fn server_extends_its_start_timeout_while_it_joins_the_cluster() {
    let mut cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 20).await;
    stop_servers(&mut cluster).await;
    restore_bucket(&cluster, read_objects(&cluster, "").await).await;
    let faults = serde_json::json!({"is_unavailable": true, "key_substring": "cluster/copy"});
    cluster.set_store_faults(faults).await;
    let (path, ports) = (cluster.get_directory().join("notify"), PortRange::reserve());
    let notifications = UnixDatagram::bind(&path).unwrap();
    let mut command = cluster.create_command(&["server", "--disk-cache", "0"]);
    command.args(["--store", Cluster::STORE, "--store-endpoint", &cluster.store_url]);
    command.args(["--nbd-listen", &ports.get_address(0), "--api-listen", &ports.get_address(1)]);
    command.env("NOTIFY_SOCKET", path);
    let _server = Process::spawn("server", command);
    for _ in 0..2 {
        assert_eq!(receive_notification(&notifications).await, "EXTEND_TIMEOUT_USEC=60000000\n");
    }
    cluster.set_store_faults(serde_json::json!({})).await;
    while receive_notification(&notifications).await != "READY=1\n" {}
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
    assert!(directory.join("root/lib/udev/rules.d/90-snapdisk-nbd.rules").is_file());
    for name in ["prepare-shutdown", "detach-at-shutdown"] {
        assert!(directory.join("root/usr/lib/snapdisk").join(name).is_file(), "{name}");
    }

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
        let mut message = receive_notification(&notifications).await;
        while message.starts_with("EXTEND_TIMEOUT_USEC=") {
            message = receive_notification(&notifications).await;
        }
        assert_eq!(message, "READY=1\n");
    };

    let mut command = create_command(&["server", "--config", "root/etc/snapdisk/server.toml"]);
    command.args([
        "--store",
        Cluster::STORE,
        "--store-endpoint",
        &cluster.store_url,
        "--cache-dir",
        "cache",
        "--replica-dir",
        "replicas",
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

/// Runs the package's `prerm` script. It prints the arguments of `systemctl` instead of running that.
async fn run_removal_script(cluster: &Cluster) -> CommandOutput {
    let script = std::fs::read_to_string(get_repository().join("packaging/debian/prerm")).unwrap();
    let functions = concat!(
        r#"systemctl() { echo "$@"; }; snapdisk() { "#,
        env!("CARGO_BIN_EXE_snapdisk"),
        r#" "$@"; }"#
    );
    let script = format!("{functions}\n{}", script.replace("/run/systemd/system", "/"));
    let template = cluster.create_command(&[]);
    let mut command = Command::new("sh");
    command.args(["-c", &script, "prerm", "remove"]).current_dir(cluster.get_directory());
    command.envs(template.get_envs().filter_map(|(key, value)| Some((key, value?))));
    run_command(command).await
}

#[tokio::test]
async fn removal_is_refused_beside_an_attachment_and_then_stops_the_agent() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 20).await;
    let command = cluster.create_command(&["attach", "work", "--socket", "s"]);
    let mut gateway = Process::spawn("gateway", command);
    gateway.wait_for_line("nbd+unix").await;
    run_removal_script(&cluster).await.expect_failure("Detach these volumes");
    assert!(gateway.terminate().await.success());
    let calls = run_removal_script(&cluster).await.expect_success();
    assert!(calls.contains("disable --now snapdisk-host.service"), "{calls}");
}

/// The test has the role of systemd, which sends SIGTERM to a stop command at the unit's timeout.
#[tokio::test]
async fn shutdown_in_an_outage_frees_the_devices_at_the_stop_timeout() {
    let guest = Guest::boot().await;
    let mut cluster = Cluster::start(1).await;
    for name in ["first", "second"] {
        cluster.create_volume(name, 64 << 20).await;
    }
    let address = &cluster.servers[0].nbd_address;
    guest
        .run_script(&format!(
            r#"mkdir bin; printf '#!/bin/sh\necho stopping\n' >bin/systemctl; chmod +x bin/systemctl
            setsid snapdisk attach first --device /dev/nbd0 --server {address} >device 2>gateway.log &
            echo $! >gateway.pid
            setsid snapdisk host serve --listen /run/api --server {address} &>agent.log &
            echo $! >agent.pid
            until curl -s --unix-socket /run/api http://agent/healthz && [[ -s device ]]; do sleep 0.1; done
            curl -sSf --unix-socket /run/api -X PUT http://agent/v1/attachments/second -d '{{"device": "/dev/nbd1"}}'
            for name in nbd0 nbd1; do mkfs.ext4 -q /dev/$name; mkdir $name; mount /dev/$name $name; done
            sync; echo dirty | tee nbd0/file >nbd1/file"#
        ))
        .await;
    cluster.servers[0].process.pause();
    let command = get_repository().join("packaging/detach-at-shutdown");
    guest
        .run_script(&format!(
            "PATH=$PWD/bin:$PATH
            MAINPID=$(<gateway.pid) {command} /dev/nbd0 & first=$!
            MAINPID=$(<agent.pid) {command} & second=$!
            for name in nbd0 nbd1; do
                until grep -q '[1-9]$' /sys/block/$name/inflight; do sleep 0.1; done
            done
            until grep -q '^SigCgt:.*[4-7c-f]...$' /proc/$first/status &&
                grep -q '^SigCgt:.*[4-7c-f]...$' /proc/$second/status; do sleep 0.1; done
            kill $first $second; wait $first; wait $second
            umount nbd0 nbd1",
            command = command.display()
        ))
        .await;
}

/// Replaces systemd's commands. The listing with index N is the file `jobs-N`, or else `jobs`.
const MOCK_COMMANDS: &str = r#"
systemctl() {
  [ "$1" = list-jobs ] || { echo "$SYSTEM_STATE"; return; }
  index=$(wc -l <listings); echo >>listings
  cat "jobs-$index" 2>/dev/null || cat jobs
}
export -f systemctl
systemd-notify() { echo "$1" >>notifications; }
export -f systemd-notify
: >listings
bash "$0" /dev/missing
wc -l <listings"#;

/// `scripts/test-package` tests the same command under systemd.
#[tokio::test]
async fn gateway_units_stop_after_the_other_units_at_a_shutdown() {
    let (directory, packaging) = (tempfile::tempdir().unwrap(), get_repository().join("packaging"));
    for name in ["snapdisk-host", "snapdisk-attach@"] {
        let unit = std::fs::read_to_string(packaging.join(format!("systemd/{name}.service")));
        let unit = unit.unwrap();
        let first_command = unit.lines().find(|line| line.starts_with("ExecStop="));
        assert!(first_command.is_some_and(|it| it.contains("/prepare-shutdown")), "{name}");
        assert!(!unit.contains("snapdisk-server.service"), "a restart of {name} would wait");
    }
    let gateway_jobs = "1 snapdisk-host.service stop running\n\
        2 snapdisk-attach@work.service stop running\n3 network.target stop waiting\n";
    let user_states = ["running", "running", "waiting", "running", "running"];
    for (index, state) in user_states.into_iter().enumerate() {
        let jobs = format!("{gateway_jobs}4 database.service stop {state}\n");
        std::fs::write(directory.path().join(format!("jobs-{index}")), jobs).unwrap();
    }
    std::fs::write(directory.path().join("jobs"), gateway_jobs).unwrap();
    for (system_state, expected_count) in [("running", 0), ("stopping", user_states.len() + 2)] {
        let mut command = Command::new("bash");
        command.args(["-c", MOCK_COMMANDS]).arg(packaging.join("prepare-shutdown"));
        command.current_dir(&directory).env("MAINPID", "1").env("SYSTEM_STATE", system_state);
        let listing_count = run_command(command).await.expect_success();
        assert_eq!(listing_count.trim(), expected_count.to_string(), "{system_state}");
    }
    let notifications = std::fs::read_to_string(directory.path().join("notifications")).unwrap();
    assert_eq!(notifications.matches("EXTEND_TIMEOUT_USEC=").count(), user_states.len() + 1);
}

/// Runs the unit's command with a socket instead of a device.
fn start_attach_unit(cluster: &Cluster) -> Process {
    let path = get_repository().join("packaging/systemd/snapdisk-attach@.service");
    let unit = std::fs::read_to_string(path).unwrap();
    let script = unit.split('\'').nth(1).unwrap().replace("$$", "$");
    let script = script
        .replace(
            "/usr/bin/snapdisk",
            concat!("setpriv --pdeathsig KILL ", env!("CARGO_BIN_EXE_snapdisk")),
        )
        .replace("--device \"$DEVICE\"", "--socket s");
    let template = cluster.create_command(&[]);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", &script, "work"]).current_dir(cluster.get_directory());
    command.envs(template.get_envs().filter_map(|(key, value)| Some((key, value?))));
    Process::spawn("unit", command)
}

#[tokio::test]
async fn attach_unit_delays_its_retries_while_no_server_runs() {
    let mut cluster = Cluster::start(1).await;
    cluster.servers[0].process.kill();
    let (start, unit) = (std::time::Instant::now(), start_attach_unit(&cluster));
    wait_until("three attaches have failed", async || {
        unit.read_stderr().matches("the cluster is unavailable").count() >= 3
    })
    .await;
    assert!(start.elapsed().as_secs() >= 4, "three attaches took {:?}", start.elapsed());
}

#[tokio::test]
async fn attach_unit_retries_until_the_store_returns() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 30).await;
    cluster.set_store_faults(serde_json::json!({ "is_unavailable": true })).await;
    let mut gateway = start_attach_unit(&cluster);
    wait_until("an attach has failed", async || {
        gateway.read_stderr().lines().any(|line| line.starts_with("error: "))
    })
    .await;
    cluster.set_store_faults(serde_json::json!({})).await;
    gateway.wait_for_line("nbd+unix").await;
}
