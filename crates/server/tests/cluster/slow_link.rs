//! Bulk writes, backups and restores on a link that is slower than all their transfers together.

use std::num::NonZeroU64;
use std::time::Duration;

use futures::future::try_join_all;
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::Client;
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;

use crate::harness::*;
use crate::isolation::{create_data, measure_seconds};

const MIB: u64 = 1 << 20;
const WRITTEN_MIB: u64 = 180;
const MIN_UTILIZATION: f64 = 0.8;

fn disable_compression(config: &mut ServerConfig) {
    config.object_cache.is_compression_enabled = false;
}

fn create_link(megabits_per_second: u64) -> FaultConfig {
    let max_bytes_per_second = NonZeroU64::new(megabits_per_second * 125_000);
    FaultConfig { max_bytes_per_second, ..FaultConfig::with_latency(Duration::from_millis(50)) }
}

async fn write_in_bulk(client: &Client) {
    let data = create_data(1, MIB);
    let writes = (0..WRITTEN_MIB).map(|index| client.write(index * MIB, data.clone()));
    try_join_all(writes).await.unwrap();
    client.flush().await.unwrap();
}

/// Requires that `work`, which transfers the written bytes once, uses most of the link.
async fn expect_full_link(cluster: &Cluster, megabits_per_second: u64, work: impl Future) {
    let megabits = (WRITTEN_MIB * MIB * 8) as f64 / 1e6;
    let utilization = megabits / measure_seconds(cluster, work).await / megabits_per_second as f64;
    println!("{megabits_per_second} Mbit/s: utilization {utilization:.2}");
    assert!(utilization > MIN_UTILIZATION, "{utilization} of {megabits_per_second} Mbit/s");
}

#[test]
fn bulk_write_does_not_congest_a_slow_link() {
    for megabits_per_second in [25, 50] {
        run_seed(0, 1, 0, disable_compression, async |cluster| {
            let clients = cluster.connect_new_volumes(0, 2).await;
            let node = &cluster.nodes[0];
            node.set_store_faults(create_link(megabits_per_second));
            let mut max_commit_seconds = 0.0_f64;
            let commit_forever = async {
                loop {
                    cluster.sleep(0.2).await;
                    let commit = async { clients[1].write(0, create_block(1)).await.unwrap() };
                    max_commit_seconds =
                        max_commit_seconds.max(measure_seconds(cluster, commit).await);
                }
            };
            tokio::select! {
                biased;
                () = expect_full_link(cluster, megabits_per_second, write_in_bulk(&clients[0])) => {}
                () = commit_forever => {}
            }
            let sent_mib = node.requests.get_counts(Operation::Put).byte_count / MIB;
            println!("{sent_mib} MiB sent, longest commit {max_commit_seconds} s");
            assert!(sent_mib < WRITTEN_MIB * 5 / 4, "the uploads were sent again: {sent_mib} MiB");
            // At 25 Mbit/s, the first uploads overflow the link's queue.
            assert!(megabits_per_second < 50 || max_commit_seconds < 1.5, "{max_commit_seconds} s");
            assert_eq!(cluster.get_event_count("server_rejoined"), 0);
        });
    }
}

#[test]
fn backup_and_restore_use_most_of_a_slow_link() {
    for megabits_per_second in [25, 50] {
        run_seed(0, 1, 0, disable_compression, async |cluster| {
            write_in_bulk(&cluster.connect_new_volumes(0, 1).await[0]).await;
            cluster.backup_bucket.faults.set_config(create_link(megabits_per_second));
            expect_full_link(cluster, megabits_per_second, cluster.back_up_all()).await;
            let backup = cluster.list_backup_ids().await[0];
            let restore = cluster.restore_as(backup, "v0", "restored");
            expect_full_link(cluster, megabits_per_second, restore).await;
            let client = cluster.connect(0, "restored").await;
            let data = client.read((WRITTEN_MIB - 1) * MIB, MIB as u32).await.unwrap();
            assert!(data == create_data(1, MIB));
        });
    }
}
