//! Commits of `replicated` volumes while peers or the store fail.

mod early_commits;
mod large_commits;
mod log_shard_outage;
mod outages;
mod replica_disks;
mod set_changes;

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{CreateVolumeRequest, DurabilityClass, RequestId, ServerReplication};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys;
use snapdisk_log::takeover::read_log_state;
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;
use crate::replicated_takeover::connect_replicated_volume;

const VOLUME: &str = "database";
const REPLICA_COMMIT_LIMIT: Duration = Duration::from_millis(15);

fn use_separate_domains(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
}

fn use_small_buffer(config: &mut ServerConfig) {
    use_separate_domains(config);
    config.engine.write_buffer_bytes = 512 << 10;
    config.engine.log_entry_bytes = 32 << 10;
    config.engine.max_log_entries_in_flight = 2;
    config.engine.checkpoint_interval = Duration::from_secs(5);
}

/// Connects to a new volume on server 0, and waits for that server's set.
async fn connect_volume(cluster: &Cluster) -> Client {
    let client = connect_new_volume(cluster).await;
    // A set takes two CASes, of which the first can wait for a lease renewal.
    cluster.sleep(0.2).await;
    assert_eq!(get_replication(cluster).peers.len(), 2);
    client
}

async fn connect_new_volume(cluster: &Cluster) -> Client {
    let durability = Some(DurabilityClass::Replicated);
    let request = CreateVolumeRequest {
        name: VOLUME.into(),
        size_bytes: VOLUME_BYTES,
        durability,
        ..Default::default()
    };
    let id = RequestId(cluster.runtime.random_u64());
    let create = async move |server: Server| server.volumes.create_volume(id, request).await;
    cluster.nodes[0].call(create).await.unwrap();
    let export_name = get_write_back_name(&cluster.read_manifest(VOLUME).await);
    cluster.connect(0, &export_name).await
}

fn get_replication(cluster: &Cluster) -> ServerReplication {
    cluster.nodes[0].server.get_statistics().replication
}

fn set_store_unavailable(cluster: &Cluster, is_unavailable: bool) {
    for node in &cluster.nodes {
        node.set_store_faults(FaultConfig { is_unavailable, ..FaultConfig::default() });
    }
}

/// Commits each of `blocks` by itself, every 10 ms. Returns the longest latency.
async fn commit_blocks(
    cluster: &Cluster,
    client: &Client,
    blocks: std::ops::Range<u64>,
) -> Duration {
    let mut longest = Duration::ZERO;
    for block in blocks {
        let start = cluster.runtime.now();
        client.write(block * 4096, create_block(block + 1)).await.unwrap();
        client.flush().await.unwrap();
        longest = longest.max(cluster.runtime.now() - start);
        cluster.sleep(0.01).await;
    }
    println!("longest commit: {longest:?}");
    longest
}

fn create_content(block_count: u64) -> Vec<u8> {
    (1..=block_count).flat_map(create_block).collect()
}

async fn verify_blocks(client: &Client, block_count: u64) {
    let data = client.read(0, block_count as u32 * BLOCK_BYTES).await.unwrap();
    assert!(data == create_content(block_count));
}

/// Reads the volume on the server that takes it over from server 0.
async fn verify_takeover(cluster: &Cluster, index: usize, block_count: u64) {
    cluster.wait_until(async || cluster.get_owner_name(VOLUME).await.unwrap() != "server-0").await;
    let export_name = get_write_back_name(&cluster.read_manifest(VOLUME).await);
    verify_blocks(&cluster.connect(index, &export_name).await, block_count).await;
}

#[test]
fn writes_are_stored_within_half_a_second_although_uploads_take_300_ms() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        cluster.nodes[0].set_store_latency(Duration::from_millis(300));
        commit_blocks(cluster, &client, 0..100).await;
        for block in 100..400 {
            commit_blocks(cluster, &client, block..block + 1).await;
            let age = get_replication(cluster).unstored_age_milliseconds;
            assert!(age <= 500, "the store lacks a write that is {age} ms old");
        }
    });
}

#[test]
fn commits_skip_the_store_and_reach_it_in_few_entries() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        let start = cluster.runtime.now();
        assert!(commit_blocks(cluster, &client, 0..300).await < REPLICA_COMMIT_LIMIT);
        cluster.sleep(0.5).await;
        let status = get_replication(cluster);
        assert_eq!((status.replica_commit_count, status.store_commit_count), (300, 0));
        assert_eq!(status.unstored_age_milliseconds, 0);
        let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
        let entry_count = cluster.objects.list_objects(&keys::get_log_entry_prefix(log)).len();
        assert!(entry_count as f64 <= 4.0 * (cluster.runtime.now() - start).as_secs_f64());
    });
}

#[test]
fn unreachable_peer_costs_a_store_commit_and_is_replaced() {
    for is_killed in [false, true] {
        run_in_both_confirmation_modes(4, use_separate_domains, async |cluster| {
            let client = connect_volume(cluster).await;
            commit_blocks(cluster, &client, 0..10).await;
            let [lost, kept] = [0, 1].map(|index| {
                let name = &get_replication(cluster).peers[index];
                cluster.nodes.iter().position(|node| node.name == *name).unwrap()
            });
            match is_killed {
                true => cluster.kill_node(lost),
                false => cluster.set_link_blocked(0, lost, true),
            }
            assert!(
                commit_blocks(cluster, &client, 10..150).await
                    < Duration::from_millis(100) + STORE_CONFIRMATION_TIME
            );
            assert!(!get_replication(cluster).peers.contains(&cluster.nodes[lost].name));
            assert!(commit_blocks(cluster, &client, 150..160).await < REPLICA_COMMIT_LIMIT);
            cluster.kill_node(0);
            verify_takeover(cluster, kept, 160).await;
        });
    }
}

#[test]
fn commits_continue_in_a_store_outage_beyond_the_write_buffer() {
    for is_owner_killed in [false, true] {
        run_configured_cluster(3, use_small_buffer, async |cluster| {
            let client = connect_volume(cluster).await;
            set_store_unavailable(cluster, true);
            cluster.sleep(2.0).await;
            assert!(commit_blocks(cluster, &client, 0..1000).await < Duration::from_millis(50));
            verify_blocks(&client, 1000).await;
            assert!(cluster.get_event_count("evicted_batch_read") > 0);
            if is_owner_killed {
                cluster.kill_node(0);
                set_store_unavailable(cluster, false);
                return verify_takeover(cluster, 1, 1000).await;
            }
            set_store_unavailable(cluster, false);
            for end in (1010..1600).step_by(10) {
                let latency = commit_blocks(cluster, &client, end - 10..end).await;
                assert!(latency < Duration::from_millis(100));
                verify_blocks(&client, end).await;
            }
            assert!(get_replication(cluster).unstored_age_milliseconds < 500);
            cluster.kill_node(0);
            verify_takeover(cluster, 1, 1590).await;
        });
    }
}

#[test]
fn bulk_batch_is_streamed_in_a_store_outage() {
    // Only the second size exceeds the limit of a large commit.
    for (block_count, bulk_batch_count) in [(512, 0), (21 * 256, 1)] {
        run_configured_cluster(3, use_separate_domains, async |cluster| {
            let client = connect_volume(cluster).await;
            set_store_unavailable(cluster, true);
            client.write(0, create_content(block_count).into()).await.unwrap();
            client.flush().await.unwrap();
            assert_eq!(cluster.get_event_count("bulk_batch_streamed"), bulk_batch_count);
            verify_blocks(&client, block_count).await;
            set_store_unavailable(cluster, false);
            cluster
                .wait_until(async || cluster.read_manifest(VOLUME).await.covered_sequence.0 > 0)
                .await;
            cluster.kill_node(0);
            verify_takeover(cluster, 1, block_count).await;
        });
    }
}

#[test]
fn isolated_owner_stops_replying_before_the_takeover() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        cluster.nodes[0]
            .set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        commit_blocks(cluster, &client, 0..10).await;
        [1, 2].into_iter().for_each(|peer| cluster.set_link_blocked(0, peer, true));
        verify_takeover(cluster, 1, 10).await;
        let read = cluster.runtime.timeout(Duration::from_secs(1), client.read(0, BLOCK_BYTES));
        assert!(!matches!(read.await, Ok(Ok(_))));
    });
}

#[test]
fn idle_owner_repairs_the_state_of_its_replicated_log() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let _client = connect_volume(cluster).await;
        cluster.sleep(2.0).await;
        let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
        cluster.store.delete(&[keys::get_log_state_key(log)]).await.unwrap();
        cluster.sleep(2.5).await;
        let state = read_log_state(&cluster.store, log).await.unwrap();
        assert_eq!(state.get_replica_members().len(), 3);
    });
}

#[test]
fn streams_that_break_in_a_store_outage_resume() {
    run_configured_cluster(3, use_small_buffer, async |cluster| {
        let client = connect_volume(cluster).await;
        cluster.sleep(2.0).await;
        set_store_unavailable(cluster, true);
        // The owner still holds its lease.
        cluster.network.reset_connections("server-0", "server-1");
        cluster.sleep(2.0).await;
        let reset_connections = async {
            for peer in ["server-1", "server-2"].repeat(4) {
                cluster.network.reset_connections("server-0", peer);
                cluster.sleep(0.7).await;
            }
        };
        let (latency, ()) =
            futures::join!(commit_blocks(cluster, &client, 0..1000), reset_connections);
        assert!(latency < Duration::from_millis(100));

        // This partition outlasts the idle timeout of a stream.
        cluster.set_link_blocked(0, 1, true);
        let heal_partition = async {
            cluster.sleep(25.0).await;
            cluster.set_link_blocked(0, 1, false);
        };
        let (latency, ()) =
            futures::join!(commit_blocks(cluster, &client, 1000..1010), heal_partition);
        assert!(latency < Duration::from_secs(27));

        // The set is replaced only after the upload of the backlog.
        set_store_unavailable(cluster, false);
        assert!(commit_blocks(cluster, &client, 1010..2500).await < Duration::from_millis(500));
        cluster.kill_node(0);
        verify_takeover(cluster, 1, 2500).await;
    });
}

#[test]
fn busy_volume_exceeds_its_share_of_the_dirty_blocks_in_a_store_outage() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        config.engine.dirty_block_budget = 2000;
    };
    run_configured_cluster(3, configure, async |cluster| {
        let _idle_clients = cluster.connect_new_volumes(0, 20).await;
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        assert!(commit_blocks(cluster, &client, 0..1000).await < REPLICA_COMMIT_LIMIT);
    });
}

#[test]
fn backlog_of_one_class_does_not_delay_the_other() {
    for stalled_class in [DurabilityClass::Store, DurabilityClass::Replicated] {
        run_in_both_confirmation_modes(3, use_small_buffer, async |cluster| {
            let mut stalled_clients = cluster.connect_new_volumes(0, 24).await;
            let connect = async |number| {
                let name = format!("r{number}");
                connect_replicated_volume(cluster, 0, &name, VOLUME_BYTES).await
            };
            let mut other_clients = join_all((0..24).map(connect)).await;
            let mut log = cluster.read_manifest("v0").await.get_owner_log().unwrap();
            if stalled_class == DurabilityClass::Replicated {
                std::mem::swap(&mut stalled_clients, &mut other_clients);
                log = log.get_replicated_log();
                // Neither the replicas nor the store accept its records.
                cluster.set_link_blocked(0, 1, true);
            }
            cluster.nodes[0].set_store_faults(FaultConfig {
                key_substring: keys::get_log_entry_prefix(log),
                hang_probability: 1.0,
                ..FaultConfig::default()
            });
            for client in &stalled_clients {
                for block in 0..16 {
                    drop(client.write(block * 4096, create_block(1)));
                }
                cluster.sleep(0.01).await;
            }
            assert!(cluster.get_event_count("write_buffer_full") > 0);
            let latency = commit_blocks(cluster, &other_clients[0], 0..100).await;
            // The store confirms while a peer is cut off.
            let confirmation_time = match stalled_class {
                DurabilityClass::Replicated => STORE_CONFIRMATION_TIME,
                DurabilityClass::Store => cluster.get_confirmation_time(1),
            };
            assert!(latency < Duration::from_millis(100) + confirmation_time);
        });
    }
}

#[test]
fn move_does_not_pause_a_volume_during_the_upload_of_a_backlog() {
    run_configured_cluster(3, use_small_buffer, async |cluster| {
        let client = connect_volume(cluster).await;
        let moved_client = connect_replicated_volume(cluster, 0, "moved", VOLUME_BYTES).await;
        set_store_unavailable(cluster, true);
        commit_blocks(cluster, &client, 0..1000).await;
        commit_blocks(cluster, &moved_client, 0..10).await;
        commit_blocks(cluster, &client, 1000..1200).await;
        set_store_unavailable(cluster, false);
        let commits = async {
            let mut longest = Duration::ZERO;
            for block in 10..100 {
                longest =
                    longest.max(commit_blocks(cluster, &moved_client, block..block + 1).await);
                cluster.sleep(0.1).await;
            }
            longest
        };
        let (latency, ()) = futures::join!(commits, cluster.move_volume("moved", 0, 1));
        assert!(latency < Duration::from_millis(500));
        verify_blocks(&moved_client, 100).await;
    });
}
