//! A server's RSS stays below `--memory-limit`.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use serde_json::json;
use snapdisk_nbd::Client;
use snapdisk_runtime::system::create_runtime;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::get_peak_memory_mib;
use crate::harness::{Cluster, ClusterOptions, ServerProcess, connect_nbd};

const LIMIT_MIB: u64 = 512;
const WRITTEN_RANGE_BYTES: u64 = 64 << 20;

async fn start_cluster(server_count: usize) -> Cluster {
    Cluster::start_with_options(ClusterOptions {
        server_count,
        has_replicas: server_count > 1,
        store_latency: Duration::from_millis(50),
        server_arguments: ["--lease-duration=10s", "--disk-cache=0"].map(String::from).into(),
        server_config: format!("memory_limit = '{LIMIT_MIB}MiB'"),
        ..ClusterOptions::default()
    })
    .await
}

fn create_random_data(length: u32) -> Bytes {
    let runtime = create_runtime();
    (0..length / 8).flat_map(|_| runtime.random_u64().to_le_bytes()).collect()
}

/// Uses the range with `range_index`, since a write that has waited for the write buffer is refused
/// if it overlaps that of another connection.
async fn transfer_data(client: Client, range_index: u64, data: Bytes) {
    let (runtime, step) = (create_runtime(), data.len() as u64);
    let draw_offset = || {
        range_index * WRITTEN_RANGE_BYTES
            + runtime.random_u64() % (WRITTEN_RANGE_BYTES / step) * step
    };
    loop {
        client.write(draw_offset(), data.clone()).await.unwrap();
        client.flush().await.unwrap();
        let result = client.read(draw_offset(), step as u32).await.unwrap();
        assert!(result == data || result == vec![0; data.len()]);
    }
}

/// Unlike a read of stored data, a `replicated` commit continues in an outage.
async fn commit_data(client: Client, range_index: u64, data: Bytes) {
    for offset in (0..WRITTEN_RANGE_BYTES / 2).step_by(data.len()).cycle() {
        client.write(range_index * WRITTEN_RANGE_BYTES + offset, data.clone()).await.unwrap();
        client.flush().await.unwrap();
    }
}

#[track_caller]
fn check_peak_memory(server: &ServerProcess) {
    let peak_mib = get_peak_memory_mib(server);
    println!("peak memory of {}: {peak_mib} MiB", server.name);
    assert!(peak_mib <= LIMIT_MIB, "the RSS of {} has reached {peak_mib} MiB", server.name);
}

/// Small commits, bulk writes and cold reads run together.
#[tokio::test]
async fn mixed_load_and_a_store_outage_stay_below_the_limit() {
    let cluster = start_cluster(1).await;
    let server = &cluster.servers[0];
    let mut clients = JoinSet::new();
    for (index, length) in [960 << 10, 8 << 20, 32 << 20].repeat(2).into_iter().enumerate() {
        let volume = cluster.create_volume(&format!("volume-{index}"), 1 << 30).await;
        let data = create_random_data(length);
        for range_index in 0..4 {
            let client = connect_nbd(server, &volume.export_name).await.unwrap();
            clients.spawn(transfer_data(client, range_index, data.clone()));
        }
    }
    for (is_unavailable, seconds) in [(false, 10), (true, 3), (false, 10)] {
        cluster
            .set_store_faults(json!({"latency": "50ms", "is_unavailable": is_unavailable}))
            .await;
        sleep(Duration::from_secs(seconds)).await;
        assert!(clients.try_join_next().is_none(), "a client has failed");
        check_peak_memory(server);
    }
    let metrics = server.get_metrics().await;
    assert!(metrics.contains(&format!("snapdisk_memory_limit_bytes {}", LIMIT_MIB << 20)));
    assert!(metrics.contains("snapdisk_memory_used_bytes{budget=\"reads\"}"));
}

/// The owner evicts the writes of the outage to its replicas, and reads them back for their upload.
#[tokio::test]
async fn large_replicated_writes_in_a_store_outage_stay_below_the_limit() {
    let cluster = start_cluster(3).await;
    let mut clients = JoinSet::new();
    for (index, length) in [960 << 10, 8 << 20, 32 << 20].repeat(2).into_iter().enumerate() {
        let command = format!("volume create volume-{index} --size 1G --durability replicated");
        let volume = cluster.run_cli_json(&command).await;
        let (export_name, data) =
            (volume["export_name"].as_str().unwrap(), create_random_data(length));
        // The first connection makes its server the owner, and the last one is forwarded.
        for (range_index, server_index) in (0..).zip([0, 0, 1]) {
            let client = connect_nbd(&cluster.servers[server_index], export_name).await.unwrap();
            match range_index {
                0 => clients.spawn(transfer_data(client, range_index, data.clone())),
                _ => clients.spawn(commit_data(client, range_index, data.clone())),
            };
        }
    }
    cluster.servers[0].wait_for_replica_set().await;
    // The largest batches reach the replicas only once the lease has expired.
    for (is_unavailable, seconds) in [(false, 3), (true, 16), (false, 12)] {
        cluster
            .set_store_faults(json!({"latency": "50ms", "is_unavailable": is_unavailable}))
            .await;
        sleep(Duration::from_secs(seconds)).await;
        assert!(clients.try_join_next().is_none(), "a client has failed");
        cluster.servers.iter().for_each(check_peak_memory);
    }
}

/// Each connection keeps requests in its own budget, and unread ones in its buffer.
#[tokio::test]
async fn stalled_connections_stay_below_the_limit() {
    let cluster = start_cluster(1).await;
    let server = &cluster.servers[0];
    let volume = cluster.create_volume("a", 1 << 30).await;
    let connections = (0..900).map(|_| connect_nbd(server, &volume.export_name));
    let clients = try_join_all(connections).await.unwrap();
    let data = create_random_data(128 << 10);
    let fill = (0..1024).map(|index| clients[0].write(index << 17, data.clone()));
    try_join_all(fill).await.unwrap();
    clients[0].flush().await.unwrap();
    cluster.set_store_faults(json!({"latency": "2s"})).await;
    let transfers = clients.iter().zip(0..).map(async |(client, index)| {
        let reads = try_join_all((0..8).map(|step| client.read((index + step) << 17, 4096)));
        let write = client.write((1024 + index) << 17, data.clone());
        let (results, _) = tokio::try_join!(reads, write).unwrap();
        assert!(results.iter().all(|result| result[..] == data[..4096]));
    });
    let end_delay = async {
        sleep(Duration::from_secs(3)).await;
        cluster.set_store_faults(json!({"latency": "50ms"})).await;
    };
    tokio::join!(futures::future::join_all(transfers), end_delay);
    check_peak_memory(server);
}
