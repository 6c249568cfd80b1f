//! Start-up, configuration and shutdown of `snapdisk server`.

use std::fs;

use serde_json::Value;
use snapdisk_format::FORMAT_VERSION;
use snapdisk_format::cluster::{CLUSTER_RECORD_KEY, ClusterRecord};
use snapdisk_format::envelope::Record;

use crate::harness::{Cluster, ClusterOptions, PortRange, Process, run_qemu_io, wait_until};

#[tokio::test]
async fn refuses_unusable_options() {
    let cluster = Cluster::start(1).await;
    fs::write(cluster.get_directory().join("typo.toml"), "write_bufer = '1G'").unwrap();
    let store = format!("--store {} --store-endpoint {}", Cluster::STORE, cluster.store_url);
    let listen = "--nbd-listen 127.0.0.1:0 --api-listen 127.0.0.1:0";
    let used_address = &cluster.servers[0].nbd_address;
    for (options, expected) in [
        (listen.to_owned(), "--store is required"),
        (format!("{store} --nbd-listen 127.0.0.1:0"), "--api-listen is required"),
        (format!("{store} {listen} --config typo.toml"), "unknown field `write_bufer`"),
        (format!("{store} {listen} --config absent.toml"), "absent.toml"),
        (format!("{store} {listen} --write-buffer 256"), "--write-buffer is 256 B"),
        (format!("{store} {listen} --cache-dir server-0"), "another server uses --cache-dir"),
        (format!("{store} {listen} --credentials absent"), "absent/ca-cert.pem"),
        (format!("{store} --nbd-listen {used_address} --api-listen 127.0.0.1:0"), used_address),
        (format!("{store} --nbd-listen 0.0.0.0:0 --api-listen 127.0.0.1:0"), "--insecure"),
        (format!("{store} --nbd-listen 127.0.0.1:0 --api-listen 0.0.0.0:0"), "--insecure"),
    ] {
        cluster.run_cli(&format!("server {options}")).await.expect_failure(expected);
    }
}

#[tokio::test]
async fn starts_from_a_file_saved_on_windows_and_logs_json() {
    let cluster = Cluster::start(1).await;
    let ports = PortRange::reserve();
    let config = format!(
        "\u{feff}store = '{}'\r\nstore_endpoint = '{}/'\r\nnbd_listen = '{}'\r\napi_listen = '{}'\r\n\
         name = 'from-file'\r\ndisk_cache = 0\r\nlog_format = 'json'\r\n",
        Cluster::STORE,
        cluster.store_url,
        ports.get_address(0),
        ports.get_address(1)
    );
    fs::write(cluster.get_directory().join("windows.toml"), config).unwrap();
    let command =
        cluster.create_command(&["server", "--config", "windows.toml", "--name", "from-flag"]);
    let mut server = Process::spawn("server", command);
    wait_until("the server logs its start", async || server.read_stderr().contains("serving"))
        .await;
    assert!(server.terminate().await.success());
    let log = server.read_stderr();
    let records: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(records.iter().any(|record| record["name"] == "from-flag"), "{log}");
    assert!(!log.contains("test-secret-key"));
}

#[tokio::test]
async fn sigterm_keeps_the_export_token_valid() {
    let server_config = "write_buffer = '64 mib'".to_owned();
    let options = ClusterOptions { server_count: 2, server_config, ..Default::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    let export_name = cluster.create_volume("work", 1 << 30).await.export_name;
    run_qemu_io(&cluster.servers[0].get_uri(&export_name), &["write -P 3 0 1M"])
        .await
        .expect_success();
    assert_eq!(cluster.find_owner("work").await, Some(0));
    assert!(cluster.servers[0].process.terminate().await.success());
    run_qemu_io(&cluster.servers[1].get_uri(&export_name), &["read -P 3 0 1M"])
        .await
        .expect_success();
}

#[tokio::test]
async fn http_proxy_does_not_apply_to_a_loopback_store() {
    let cluster = Cluster::start(1).await;
    let ports = PortRange::reserve();
    let mut command = cluster.create_command(&["server", "--store", Cluster::STORE]);
    command.args(["--store-endpoint", &cluster.store_url, "--disk-cache", "0", "--name", "direct"]);
    command.args(["--nbd-listen", &ports.get_address(0), "--api-listen", &ports.get_address(1)]);
    // The port is reserved, and nothing listens on it.
    command.env("HTTP_PROXY", format!("http://{}", ports.get_address(2)));
    let server = Process::spawn("server", command);
    wait_until("the server logs its start", async || server.read_stderr().contains("serving"))
        .await;
}

#[tokio::test]
async fn exits_when_a_later_release_has_activated_its_format() {
    let mut cluster = Cluster::start(1).await;
    let store = crate::store::connect_to_store(&cluster);
    let object = store.get(CLUSTER_RECORD_KEY).await.unwrap().unwrap();
    let record = ClusterRecord::decode(CLUSTER_RECORD_KEY, &object.bytes).unwrap();
    let bytes = record.encode_with_version(CLUSTER_RECORD_KEY, FORMAT_VERSION + 1);
    store.compare_and_swap(CLUSTER_RECORD_KEY, Some(&object.etag), bytes).await.unwrap();

    let process = &mut cluster.servers[0].process;
    assert!(!process.wait_for_exit().await.success());
    assert!(process.read_stderr().trim_end().ends_with("upgrade snapdisk"));
}

#[tokio::test]
async fn serves_although_nobody_reads_its_terminal() {
    const USE_UNREAD_TERMINAL: &str = "import os, sys; master, terminal = os.openpty(); \
        os.set_inheritable(master, True); os.dup2(terminal, 2); os.execv(sys.argv[1], sys.argv[1:])";
    let (cluster, ports) = (Cluster::start(0).await, PortRange::reserve());
    let mut command = std::process::Command::new("/usr/bin/python3");
    command
        .args(["-c", USE_UNREAD_TERMINAL, env!("CARGO_BIN_EXE_snapdisk"), "server"])
        .args(["--store", Cluster::STORE, "--store-endpoint", &cluster.store_url, "--disk-cache=0"])
        .args(["--nbd-listen", &ports.get_address(0), "--api-listen", &ports.get_address(1)])
        .env_clear()
        .envs([
            ("AWS_ACCESS_KEY_ID", "test-access-key"),
            ("AWS_SECRET_ACCESS_KEY", "test-secret-key"),
        ]);
    let mut server = Process::spawn("server", command);
    let (client, url) =
        (crate::harness::create_http_client(), format!("http://{}", ports.get_address(1)));
    server.wait_for_http_success(&client, &format!("{url}/readyz")).await;
    // Each call logs its path.
    for _ in 0..200 {
        let response = client.post(format!("{url}/{}", "a".repeat(3000))).send().await;
        assert_eq!(response.unwrap().status(), 404);
    }
}

#[tokio::test]
async fn smaller_disk_cache_frees_its_space() {
    let server_config = "disk_cache = '256MiB'".to_owned();
    let options = ClusterOptions { server_count: 1, server_config, ..Default::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    cluster.create_volume("work", 1 << 20).await;
    let (uri, directory) = (cluster.servers[0].get_uri("work"), cluster.get_directory().to_owned());
    run_qemu_io(&uri, &["write -P 7 0 64k"]).await.expect_success();
    // The log's part of the cache is at the end of the file.
    let get_size_bytes = || fs::metadata(directory.join("server-0/cache")).unwrap().len();
    wait_until("the cache has the write", async || get_size_bytes() > 64 << 20).await;
    for size_bytes in [64 << 20, 0] {
        assert!(cluster.servers[0].process.terminate().await.success());
        fs::write(directory.join("server.toml"), format!("disk_cache = {size_bytes}")).unwrap();
        cluster.servers[0].restart().await;
        assert!(get_size_bytes() <= size_bytes, "the cache has {} bytes", get_size_bytes());
        run_qemu_io(&uri, &["read -P 7 0 64k"]).await.expect_success();
    }
}
