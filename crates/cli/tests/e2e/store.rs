//! The S3 client against `snapdisk store`, and against moto as an independent implementation.

mod conformance;
mod services;

use std::cell::RefCell;
use std::process::Command;

use bytes::Bytes;
use futures::future::{join, join_all};
use serde_json::json;
use snapdisk_format::keys::get_segment_prefix;
use snapdisk_runtime::system::create_runtime;
use snapdisk_store::{
    PutCondition, RequestError, S3Config, Shard, Store, StoreConfig, StoreLocation,
    connect_shards_with_variables, open_backend,
};

use self::conformance::{WRITER_COUNT, check_conformance};
use crate::harness::{
    Cluster, ClusterOptions, PortRange, Process, connect_nbd, create_http_client, run_qemu_io,
    wait_until,
};

const SECRET_KEY: &str = "test-secret-key";

fn create_config(url: &str, endpoint: &str) -> S3Config {
    let location = StoreLocation::parse(url, Some(endpoint)).unwrap();
    S3Config { locations: vec![location], ..S3Config::default() }
}

fn connect_shard(config: &S3Config, secret_key: &str) -> Shard {
    let get_variable = |name: &str| match name {
        "AWS_ACCESS_KEY_ID" => Some("test-access-key".to_owned()),
        "AWS_SECRET_ACCESS_KEY" => Some(secret_key.to_owned()),
        _ => None,
    };
    connect_shards_with_variables(config, get_variable).unwrap().remove(0)
}

pub fn connect_to_store(cluster: &Cluster) -> Store {
    let shard = connect_shard(&create_config(Cluster::STORE, &cluster.store_url), SECRET_KEY);
    Store::new(create_runtime(), shard.backend, StoreConfig::default())
}

async fn start_emulator(is_store_on_disk: bool) -> (Cluster, Shard) {
    let options = ClusterOptions { server_count: 0, is_store_on_disk, ..Default::default() };
    let cluster = Cluster::start_with_options(options).await;
    let config = create_config("s3://test/some/prefix/", &format!("{}/", cluster.store_url));
    (cluster, connect_shard(&config, SECRET_KEY))
}

async fn expect_start_failure(shard: Shard, expected_text: &str) {
    let result = open_backend(&create_runtime(), vec![shard], None).await;
    let message = result.map(drop).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

#[tokio::test]
async fn emulator_in_memory_conforms() {
    let (cluster, shard) = start_emulator(false).await;
    check_conformance(shard, WRITER_COUNT).await;
    let config =
        S3Config { is_payload_signed: true, ..create_config("s3://B", &cluster.store_url) };
    check_conformance(connect_shard(&config, SECRET_KEY), WRITER_COUNT).await;
    expect_start_failure(connect_shard(&config, "wrong"), "403 SignatureDoesNotMatch").await;
}

#[tokio::test]
async fn emulator_on_disk_conforms() {
    let (_cluster, shard) = start_emulator(true).await;
    check_conformance(shard, WRITER_COUNT).await;
}

#[tokio::test]
async fn moto_conforms() {
    let ports = PortRange::reserve();
    let mut command = Command::new("moto_server");
    command.args(["-H", "127.0.0.1", "-p", &ports.first_port.to_string()]);
    let mut moto = Process::spawn("moto_server", command);
    let endpoint = format!("http://{}", ports.get_address(0));
    let client = create_http_client();
    wait_until("moto creates the bucket", async || {
        assert!(moto.is_running(), "moto_server exited");
        let response = client.put(format!("{endpoint}/test")).send().await;
        response.is_ok_and(|response| response.status().is_success())
    })
    .await;
    let connect_url = |url| connect_shard(&create_config(url, &endpoint), SECRET_KEY);
    // moto checks the condition of a PUT and stores its object in two steps, without a lock.
    check_conformance(connect_url("s3://test/prefix"), 1).await;
    let backend = connect_url("s3://test/copies").backend;
    assert_eq!(backend.copy_object("source", "target").await, Err(RequestError::NotFound));
    backend.put("source", "content".into(), PutCondition::Always).await.unwrap();
    backend.copy_object("source", "target").await.unwrap();
    assert_eq!(backend.get("target", None).await.unwrap().bytes, "content");
    expect_start_failure(connect_url("s3://missing"), "404 NoSuchBucket").await;
}

#[tokio::test]
async fn injected_statuses_reach_the_client_without_retries() {
    let (cluster, Shard { backend, .. }) = start_emulator(false).await;
    let create_object = || backend.put("key", "content".into(), PutCondition::IfAbsent);
    cluster.set_store_faults(json!({ "conflict_probability": 1 })).await;
    assert_eq!(create_object().await, Err(RequestError::Conflict));
    cluster.set_store_faults(json!({ "throttle_probability": 1 })).await;
    assert_eq!(create_object().await, Err(RequestError::Throttled));
    assert_eq!(backend.list("a/", None).await, Err(RequestError::Throttled));
    assert_eq!(backend.delete(&["key".to_owned()]).await, Err(RequestError::Throttled));
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    assert!(matches!(backend.get("key", None).await, Err(RequestError::Unavailable(_))));
    cluster.set_store_faults(json!({})).await;
    create_object().await.unwrap();
    let expected = json!({
        "requests": { "PUT": 3, "GET": 1, "HEAD": 0, "LIST": 1, "DELETE": 1 },
        "object_count": 1,
        "stored_bytes": 7,
        "received_bytes": 21,
        "sent_bytes": 0,
    });
    assert_eq!(cluster.get_store_statistics().await, expected);
}

#[tokio::test]
async fn invalid_faults_are_refused() {
    let (cluster, _) = start_emulator(false).await;
    for (body, expected_text) in [
        (r#"{"hang_probability": 2}"#, "hang_probability is 2"),
        (r#"{"tail_delay": {"min": "2s", "max": "1s"}}"#, "tail_delay.min is 2s"),
        (r#"{"latency": "500years"}"#, "latency is"),
        (r#"{"latancy": "1s"}"#, "unknown field `latancy`"),
    ] {
        let request = create_http_client().put(format!("{}/_admin/faults", cluster.store_url));
        let response = request.body(body).send().await.unwrap();
        assert_eq!(response.status(), 400);
        assert!(response.text().await.unwrap().contains(expected_text), "{body}");
    }
}

#[tokio::test]
async fn on_disk_emulator_keeps_acknowledged_writes_when_killed() {
    let (mut cluster, Shard { backend, .. }) = start_emulator(true).await;
    // Half of the versions are small enough to be stored in the database.
    let create_content =
        |version: u64| Bytes::from(version.to_le_bytes().repeat(1 + 5000 * (version as usize % 2)));
    let versions = RefCell::new([0_u64; 16]);
    for round in 1..=5 {
        let overwrite_repeatedly = async |index: usize| {
            loop {
                let content = create_content(versions.borrow()[index] + 1);
                if backend.put(&index.to_string(), content, PutCondition::Always).await.is_err() {
                    return;
                }
                versions.borrow_mut()[index] += 1;
            }
        };
        let kill_store = async {
            let has_progressed =
                async || versions.borrow().iter().all(|version| *version > round * 10);
            wait_until("each writer has written", has_progressed).await;
            cluster.store.kill();
        };
        join(join_all((0..16).map(overwrite_repeatedly)), kill_store).await;
        cluster.restart_store().await;

        let (mut stored_bytes, mut large_count) = (0, 0);
        for (index, version) in versions.clone().into_inner().into_iter().enumerate() {
            let bytes = backend.get(&index.to_string(), None).await.unwrap().bytes;
            assert!(bytes == create_content(version) || bytes == create_content(version + 1));
            stored_bytes += bytes.len();
            large_count += usize::from(bytes.len() > 8);
        }
        assert_eq!(cluster.get_store_statistics().await["stored_bytes"], stored_bytes);
        let files = std::fs::read_dir(cluster.get_store_directory().join("contents")).unwrap();
        assert_eq!(files.count(), large_count);
    }
}

#[tokio::test]
async fn sharded_cluster_keeps_its_volumes_and_refuses_another_layout() {
    let server_arguments = ["--store", "s3://second"].map(String::from).to_vec();
    let options = ClusterOptions { server_arguments, ..Default::default() };
    let mut cluster = Cluster::start_with_options(options).await;
    let names: Vec<_> = (0..20).map(|index| format!("volume-{index}")).collect();
    join_all(names.iter().map(|name| cluster.create_volume(name, 1 << 30))).await;
    cluster.servers[0].restart().await;
    let listing = cluster.run_cli("volume list").await.expect_success();
    assert_eq!(listing.matches("volume-").count(), names.len(), "{listing}");
    let second = connect_shard(&create_config("s3://second", &cluster.store_url), SECRET_KEY);
    assert!(!second.backend.list("volumes/", None).await.unwrap().objects.is_empty());

    let command_line = format!(
        "server --store s3://test --store-endpoint {} --cache-dir cache \
         --nbd-listen 127.0.0.1:0 --api-listen 127.0.0.1:0",
        cluster.store_url
    );
    cluster.run_cli(&command_line).await.expect_failure("must name the same stores");
}

#[tokio::test]
async fn check_names_a_corrupt_and_a_missing_segment() {
    let cluster = Cluster::start(1).await;
    let volume = cluster.create_volume("work", 1 << 30).await;
    run_qemu_io(&volume.uri, &["write -P 1 0 64k"]).await.expect_success();
    cluster.run_cli("snapshot create work@first").await.expect_success();
    cluster.run_cli("check").await.expect_success();

    let store =
        connect_shard(&create_config(Cluster::STORE, &cluster.store_url), SECRET_KEY).backend;
    let prefix = get_segment_prefix(volume.id.parse().unwrap());
    let key = store.list(&prefix, None).await.unwrap().objects.remove(0).key;
    let mut bytes = store.get(&key, None).await.unwrap().bytes.to_vec();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    store.put(&key, bytes.into(), PutCondition::Always).await.unwrap();
    cluster.run_cli("check work").await.expect_failure(&key);

    store.delete(std::slice::from_ref(&key)).await.unwrap();
    cluster.run_cli("check --quick").await.expect_failure(&key);
}

#[tokio::test]
async fn hanging_store_is_named_by_the_api_the_log_and_the_metrics() {
    let cluster = Cluster::start(1).await;
    let server = &cluster.servers[0];
    let get_text = async |path: &str| {
        let request =
            crate::harness::create_http_client().get(format!("{}/{path}", server.api_url));
        request.send().await.unwrap().text().await.unwrap()
    };
    cluster.set_store_faults(json!({ "hang_probability": 1 })).await;
    let status = get_text("v1/status").await;
    assert!(status.contains("the object store has served no request"), "{status}");
    assert!(server.process.read_stderr().contains("a store request keeps failing"));
    let metrics = get_text("metrics").await;
    let (_, error_count) = metrics.split_once("store_errors_total{operation=\"PUT\"} ").unwrap();
    assert!(!error_count.starts_with('0'), "{metrics}");
}

#[tokio::test]
async fn volume_recover_keeps_the_writes_before_a_lost_log_entry() {
    let mut cluster = Cluster::start(1).await;
    cluster.create_volume("work", 1 << 20).await;
    cluster.run_cli("volume recover work").await.expect_failure("needs no recovery");
    let client = connect_nbd(&cluster.servers[0], "work").await.unwrap();
    for value in [1, 2] {
        client.write(0, vec![value; 4096].into()).await.unwrap();
    }
    let store =
        connect_shard(&create_config(Cluster::STORE, &cluster.store_url), SECRET_KEY).backend;
    let objects = store.list("logs/", None).await.unwrap().objects;
    let find_last = |part| objects.iter().rfind(|object| object.key.contains(part)).unwrap();
    let (last_entry, log_state) = (find_last("/entries/"), find_last("/state"));
    // The second renewal starts after the writes, so it records that they are committed.
    let get_etag = async || store.get(&log_state.key, None).await.unwrap().etag;
    for _ in 0..2 {
        let etag = get_etag().await;
        wait_until("the lease is renewed", async || get_etag().await != etag).await;
    }
    cluster.servers[0].process.kill();
    cluster.servers[0].wipe();
    store.delete(&[last_entry.key.clone(), format!("copies/{}", last_entry.key)]).await.unwrap();
    cluster.servers[0].restart().await;
    assert!(connect_nbd(&cluster.servers[0], "work").await.is_err());

    let output = cluster.run_cli("volume recover work").await.expect_success();
    let (_, uri) = output.split_once("URI: ").unwrap();
    run_qemu_io(uri.trim(), &["read -P 1 0 4k"]).await.expect_success();
}

#[tokio::test]
async fn emulator_recovers_from_a_full_disk() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = std::process::Command::new("unshare");
    command.args(["--mount", "--net", "--pid", "--kill-child", "bash", "-euc"]);
    command.args([include_str!("store/full_disk.sh"), env!("CARGO_BIN_EXE_snapdisk")]);
    command.current_dir(&directory);
    crate::harness::run_command(command).await.expect_success();
}
