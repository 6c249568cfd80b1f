//! A server's memory exceeds the sum of its write buffer and its memory cache.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_nbd::Client;
use snapdisk_runtime::system::create_runtime;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::harness::{Cluster, ClusterOptions, connect_nbd};
use crate::memory::get_peak_memory_mib;

/// The sum of the default write buffer and the default memory cache.
const CONFIGURED_MIB: u64 = 512;
const WRITTEN_RANGE_BYTES: u64 = 128 << 20;

async fn transfer_data(client: Client, length: u32) {
    let runtime = create_runtime();
    let data: Bytes = (0..length / 8).flat_map(|_| runtime.random_u64().to_le_bytes()).collect();
    let step = u64::from(length);
    let draw_offset = || runtime.random_u64() % WRITTEN_RANGE_BYTES.div_ceil(step) * step;
    loop {
        client.write(draw_offset(), data.clone()).await.unwrap();
        client.flush().await.unwrap();
        client.read(draw_offset(), length).await.unwrap();
    }
}

/// Small commits, bulk writes and cold reads run together.
#[tokio::test]
#[should_panic(expected = "the RSS exceeds the write buffer and the memory cache by a quarter")]
async fn rss_stays_near_the_write_buffer_and_the_memory_cache() {
    let cluster = Cluster::start_with_options(ClusterOptions {
        store_latency: Duration::from_millis(50),
        server_arguments: ["--lease-duration=10s", "--disk-cache=0"].map(String::from).into(),
        ..ClusterOptions::default()
    })
    .await;
    let server = &cluster.servers[0];
    let mut clients = JoinSet::new();
    for (index, length) in [960 << 10, 8 << 20, 32 << 20].repeat(2).into_iter().enumerate() {
        let volume = cluster.create_volume(&format!("volume-{index}"), 1 << 30).await;
        for _ in 0..4 {
            let client = connect_nbd(server, &volume.export_name).await.unwrap();
            clients.spawn(transfer_data(client, length));
        }
    }
    for _ in 0..600 {
        assert!(clients.try_join_next().is_none(), "a client has failed");
        let peak_mib = get_peak_memory_mib(server);
        assert!(
            peak_mib <= CONFIGURED_MIB * 5 / 4,
            "the RSS exceeds the write buffer and the memory cache by a quarter: {peak_mib} MiB"
        );
        sleep(Duration::from_millis(100)).await;
    }
}
