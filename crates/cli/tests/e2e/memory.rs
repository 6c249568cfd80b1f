//! A server's memory does not grow with the number of requests that wait.

mod limit;

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use serde_json::json;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::{Manifest, Snapshot};
use snapdisk_format::{SnapshotId, keys};
use tokio::time::sleep;

use crate::harness::{Cluster, ClusterOptions, HANG_TIMEOUT, ServerProcess, connect_nbd};
use crate::store::connect_to_store;

pub fn get_peak_memory_mib(server: &ServerProcess) -> u64 {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", server.process.get_pid())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn queued_small_reads_have_bounded_memory() {
    let mut cluster = Cluster::start(1).await;
    let volume = cluster.create_volume("a", 1 << 30).await;
    let writer = connect_nbd(&cluster.servers[0], &volume.export_name).await.unwrap();
    writer.write(0, Bytes::from(vec![7; 4 << 20])).await.unwrap();
    writer.disconnect().await;
    assert!(cluster.servers[0].process.terminate().await.success());
    cluster.servers[0].wipe();
    cluster.servers[0].restart().await;

    let server = &cluster.servers[0];
    let connections = (0..160).map(|_| connect_nbd(server, &volume.export_name));
    let clients = try_join_all(connections).await.unwrap();
    cluster.set_store_faults(json!({"hang_probability": 1.0})).await;
    let reads = clients.iter().flat_map(|client| (0..1024).map(|it| client.read(it * 4096, 512)));
    let end_outage = async {
        sleep(Duration::from_secs(5)).await;
        cluster.set_store_faults(json!({})).await;
    };
    for read in tokio::join!(join_all(reads), end_outage).0 {
        assert_eq!(read.unwrap()[..], [7; 512]);
    }
    let peak_mib = get_peak_memory_mib(server);
    println!("peak memory: {peak_mib} MiB");
    assert!(peak_mib < 500);
}

/// Adds copies of the first snapshot to the stored manifest of a volume without an owner.
async fn duplicate_snapshot(cluster: &Cluster, volume_id: &str, snapshot_count: u64) {
    let (store, key) =
        (connect_to_store(cluster), keys::get_manifest_key(volume_id.parse().unwrap()));
    let object = store.get(&key).await.unwrap().unwrap();
    let mut manifest = Manifest::decode(&key, &object.bytes).unwrap();
    let first = manifest.snapshots[0].clone();
    manifest.last_snapshot_id = SnapshotId(first.id.0 + snapshot_count - 1);
    let ids = (first.id.0 + 1..=manifest.last_snapshot_id.0).map(SnapshotId);
    manifest.snapshots.extend(ids.map(|id| Snapshot {
        id,
        root_id: id,
        sector_size: Default::default(),
        is_temporary: false,
        name: format!("snapshot-{id}"),
        ..first.clone()
    }));
    store.compare_and_swap(&key, Some(&object.etag), manifest.encode(&key)).await.unwrap();
}

#[tokio::test]
async fn concurrent_calls_on_a_large_manifest_have_bounded_memory() {
    let cluster = Cluster::start(1).await;
    let volume = cluster.create_volume("a", 1 << 30).await;
    cluster.run_cli("snapshot create a@first").await.expect_success();
    duplicate_snapshot(&cluster, &volume.id, 9_000).await;
    cluster.set_store_faults(json!({"latency": "200ms"})).await;

    let server = &cluster.servers[0];
    let client = &server.create_http_client();
    let fork = async |index| {
        let request = client.post(format!("{}/v1/volumes/a/fork", server.api_url));
        let body = json!({"name": format!("fork-{index}"), "snapshot": "first"});
        assert_eq!(request.json(&body).send().await.unwrap().status(), 201);
    };
    join_all((0..600).map(fork)).await;
    let peak_mib = get_peak_memory_mib(server);
    println!("peak memory: {peak_mib} MiB");
    assert!(peak_mib < 500);
}

async fn start_cluster_with_large_manifest() -> Cluster {
    let cluster = Cluster::start(1).await;
    let volume = cluster.create_volume("a", 1 << 30).await;
    cluster.run_cli("snapshot create a@first").await.expect_success();
    duplicate_snapshot(&cluster, &volume.id, 9_000).await;
    cluster
}

/// The calls are cancelled after 10 s, but only once some have completed.
#[tokio::test]
async fn concurrent_creations_and_checks_have_bounded_memory() {
    const MIN_COMPLETED_CALL_COUNT: usize = 64;
    let cluster = start_cluster_with_large_manifest().await;
    cluster.set_store_faults(json!({"latency": "200ms"})).await;
    let server = &cluster.servers[0];
    let client = &server.create_http_client();
    let creation = ("volumes", json!({"name": "a", "size_bytes": 4096}), "already_exists");
    let check = ("check", json!({"volume": "a", "verify_data": false}), "problems");
    for (path, body, expected_text) in [creation, check] {
        let call = async |_| {
            let request = client.post(format!("{}/v1/{path}", server.api_url)).json(&body);
            let response = request.send().await.unwrap();
            assert!([200, 409].contains(&response.status().as_u16()), "{response:?}");
            let text = response.text().await.unwrap();
            assert!(text.contains(expected_text), "{text}");
        };
        let mut calls: FuturesUnordered<_> = (0..900).map(call).collect();
        let deadline = tokio::time::Instant::now() + Duration::from_secs(10);
        let first_calls = calls.by_ref().take(MIN_COMPLETED_CALL_COUNT).count();
        tokio::time::timeout(HANG_TIMEOUT, first_calls).await.expect("too few calls completed");
        tokio::time::timeout_at(deadline, calls.count()).await.ok();
        let peak_mib = get_peak_memory_mib(server);
        println!("peak memory after /v1/{path}: {peak_mib} MiB");
    }
    // The admitted calls need about 500 MiB. All 900 at once need over 2,500.
    assert!(get_peak_memory_mib(server) < 1200);
}

#[tokio::test]
async fn reads_of_evicted_data_have_bounded_memory() {
    let options =
        ClusterOptions { server_count: 3, has_replicas: true, ..ClusterOptions::default() };
    let cluster = Cluster::start_with_options(options).await;
    let volume = cluster.run_cli_json("volume create a --size 1G --durability replicated").await;
    let export_name = volume["export_name"].as_str().unwrap();
    let client = connect_nbd(&cluster.servers[0], export_name).await.unwrap();
    let owner = &cluster.servers[cluster.find_owner("a").await.unwrap()];
    owner.wait_for_replica_set().await;
    cluster.set_store_faults(json!({"is_unavailable": true})).await;
    sleep(Duration::from_secs(3)).await;
    let runtime = snapdisk_runtime::system::create_runtime();
    let data: Bytes = (0..1 << 17).flat_map(|_| runtime.random_u64().to_le_bytes()).collect();
    let mut transfer = std::pin::pin!(async {
        for index in 0..128 {
            client.write(index << 20, data.clone()).await.unwrap();
        }
        client.flush().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        for read in join_all((0..1000).map(|index| client.read((index % 128) << 20, 4096))).await {
            assert!(read.unwrap() == data[..4096]);
        }
    });
    // On an overloaded host the set can fail, and the transfer then needs the store.
    if tokio::time::timeout(Duration::from_secs(60), &mut transfer).await.is_err() {
        cluster.set_store_faults(json!({})).await;
        transfer.await;
    }
    let peak_mib = get_peak_memory_mib(owner);
    println!("peak memory: {peak_mib} MiB");
    assert!(peak_mib < 700);
}
