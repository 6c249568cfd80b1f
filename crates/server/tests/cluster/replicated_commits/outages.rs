//! Store outages that coincide with large writes, a full write buffer, moves and reconnections.

use snapdisk_attach::{GatewayConfig, NbdGateway, StartMode};
use snapdisk_store::Operation;

use super::*;
use crate::gateway::shared_memory::TestMemory;

/// Exceeds the lease, whose expiry reveals an outage.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const BLOCKS_PER_MIB: u64 = 256;

async fn commit_without_stall(cluster: &Cluster, client: &Client, block: u64, data: Vec<u8>) {
    let commit = async {
        client.write(block * 4096, data.into()).await.unwrap();
        client.flush().await.unwrap();
    };
    let result = cluster.runtime.timeout(STALL_TIMEOUT, commit).await;
    assert!(result.is_ok(), "a commit stalled in the store outage, at block {block}");
}

fn use_small_dirty_block_budget(config: &mut ServerConfig) {
    use_separate_domains(config);
    config.engine.dirty_block_budget = 2000;
}

#[test]
fn write_of_the_maximum_size_stalls_no_commit() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        let other_client = connect_replicated_volume(cluster, 0, "other", VOLUME_BYTES).await;
        set_store_unavailable(cluster, true);
        cluster.sleep(2.0).await;
        let block_count = 32 * BLOCKS_PER_MIB;
        client.write(0, create_content(block_count).into()).await.unwrap();
        cluster.sleep(1.0).await;
        commit_without_stall(cluster, &other_client, 0, create_content(1)).await;
        client.flush().await.unwrap();
        cluster.kill_node(0);
        set_store_unavailable(cluster, false);
        verify_takeover(cluster, 1, block_count).await;
    });
}

#[test]
fn write_of_the_maximum_size_after_a_large_open_batch_is_committed() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        // The first write ends the small batches of a burst, so the second stays in the open batch.
        for size_mib in [32, 7, 32] {
            drop(client.write(0, create_content(size_mib * BLOCKS_PER_MIB).into()));
        }
        cluster.sleep(3.0).await;
        commit_without_stall(cluster, &client, 0, create_content(1)).await;
    });
}

#[test]
fn entries_in_flight_and_the_next_entry_leave_the_write_buffer() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        config.engine.write_buffer_bytes = 512 << 10;
    };
    // Only a writer that holds its lease sends entries.
    for idle_seconds in [0.0, 2.0] {
        run_configured_cluster(3, configure, async |cluster| {
            let client = connect_volume(cluster).await;
            set_store_unavailable(cluster, true);
            cluster.sleep(idle_seconds).await;
            for (index, data) in (0..).zip(create_content(2048).chunks(16 * 4096)) {
                commit_without_stall(cluster, &client, index * 16, data.to_vec()).await;
            }
            verify_blocks(&client, 2048).await;
            set_store_unavailable(cluster, false);
            cluster
                .wait_until(async || get_replication(cluster).unstored_age_milliseconds == 0)
                .await;
            verify_blocks(&client, 2048).await;
            cluster.kill_node(0);
            verify_takeover(cluster, 1, 2048).await;
        });
    }
}

/// The small buffer evicts records, of which only the old replica has the first ones.
#[test]
fn commits_continue_in_an_outage_that_starts_during_a_change_of_the_set() {
    for delay_milliseconds in (0..1200).step_by(40) {
        run_seed(0, 4, 0, use_small_buffer, async |cluster| {
            let client = connect_volume(cluster).await;
            let name = get_replication(cluster).peers.remove(0);
            let drain = cluster.nodes[0].call(async move |server| server.drain_server(&name).await);
            let start_outage = async {
                cluster.runtime.sleep(Duration::from_millis(delay_milliseconds)).await;
                set_store_unavailable(cluster, true);
            };
            let commit = async {
                for block in 0..500 {
                    commit_without_stall(cluster, &client, block, create_block(block + 1).into())
                        .await;
                    cluster.sleep(0.01).await;
                }
                verify_blocks(&client, 500).await;
                set_store_unavailable(cluster, false);
            };
            drop(futures::join!(drain, start_outage, commit));
            cluster.wait_until(async || get_replication(cluster).set_change_count == 2).await;
            verify_blocks(&client, 500).await;
            let peer = get_replication(cluster).peers.remove(0);
            let index = cluster.nodes.iter().position(|node| node.name == peer).unwrap();
            cluster.kill_node(0);
            verify_takeover(cluster, index, 500).await;
        });
    }
}

#[test]
fn replicated_overwrites_continue_in_an_outage() {
    run_configured_cluster(3, use_small_dirty_block_budget, async |cluster| {
        let client = connect_volume(cluster).await;
        commit_blocks(cluster, &client, 0..1).await;
        set_store_unavailable(cluster, true);
        cluster.sleep(3.0).await;
        for _ in 0..100 {
            commit_without_stall(cluster, &client, 0, create_content(128)).await;
        }
        set_store_unavailable(cluster, false);
        assert!(commit_blocks(cluster, &client, 0..1000).await < Duration::from_millis(500));
    });
}

#[test]
fn writes_beyond_the_dirty_block_budget_continue_in_an_outage() {
    run_configured_cluster(3, use_small_dirty_block_budget, async |cluster| {
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        let first_commits = commit_blocks(cluster, &client, 0..1024);
        cluster.runtime.timeout(STALL_TIMEOUT * 10, first_commits).await.unwrap();
        for index in 8..100 {
            commit_without_stall(cluster, &client, index * 128, create_content(128)).await;
        }
    });
}

#[test]
fn move_resumes_its_volume_if_an_outage_precedes_the_release() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        commit_blocks(cluster, &client, 0..10).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            key_substring: "/segments/".into(),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        let run_outage = async {
            cluster.sleep(1.0).await;
            set_store_unavailable(cluster, true);
            commit_without_stall(cluster, &client, 0, create_content(20)).await;
            assert!(commit_blocks(cluster, &client, 20..100).await < REPLICA_COMMIT_LIMIT);
            set_store_unavailable(cluster, false);
        };
        futures::join!(run_outage, cluster.move_volume(VOLUME, 0, 1));
        assert_eq!(cluster.get_event_count("pause_interrupted"), 1);
        assert_eq!(cluster.get_owner_name(VOLUME).await.unwrap(), "server-1");
        verify_blocks(&client, 100).await;
    });
}

#[test]
#[should_panic(expected = "a commit stalled in the store outage")]
fn commits_continue_if_an_outage_follows_the_release_of_a_move() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        cluster.nodes[1].set_store_faults(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: "/manifest".into(),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        let run_outage = async {
            cluster.wait_until(async || cluster.get_owner_name(VOLUME).await.is_none()).await;
            set_store_unavailable(cluster, true);
            commit_without_stall(cluster, &client, 0, create_content(1)).await;
            set_store_unavailable(cluster, false);
        };
        futures::join!(run_outage, cluster.move_volume(VOLUME, 0, 1));
    });
}

/// A server has no replica set before its first `replicated` volume.
#[test]
fn commits_continue_if_an_outage_follows_a_move_to_a_server_without_a_set() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        cluster.sleep(3.0).await;
        let run_outage = async {
            cluster.wait_until(async || cluster.nodes[1].get_volume_count() == 1).await;
            set_store_unavailable(cluster, true);
            assert_eq!(cluster.get_owner_name(VOLUME).await.unwrap(), "server-1");
            commit_without_stall(cluster, &client, 0, create_content(1)).await;
            set_store_unavailable(cluster, false);
        };
        futures::join!(run_outage, cluster.move_volume(VOLUME, 0, 1));
    });
}

#[test]
#[should_panic(expected = "the healthy store lacks a write")]
fn write_after_an_outage_is_stored_within_half_a_second() {
    run_configured_cluster(3, use_small_buffer, async |cluster| {
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        commit_blocks(cluster, &client, 0..3000).await;
        set_store_unavailable(cluster, false);
        cluster.sleep(5.0).await;
        commit_blocks(cluster, &client, 0..1).await;
        cluster.sleep(0.5).await;
        let age = get_replication(cluster).unstored_age_milliseconds;
        assert!(age == 0, "the healthy store lacks a write that is {age} ms old");
    });
}

/// Returns a client that has committed 100 blocks, and the task of its gateway.
pub(super) async fn attach_gateway_and_commit(
    cluster: &Cluster,
) -> (Client, snapdisk_runtime::Task<()>) {
    drop(connect_volume(cluster).await);
    let network = cluster.network.get_host_network("gateway");
    let config = GatewayConfig::new(VOLUME, vec!["server-0".into()], "gateway");
    let gateway = NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await;
    let (gateway, listener) = (gateway.unwrap(), cluster.network.listen("client", VOLUME));
    let export_name = gateway.get_export_name();
    let task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
    let connection = cluster.network.get_host_network("client").connect(VOLUME).await.unwrap();
    let client = Client::connect(&cluster.runtime, connection, &export_name).await.unwrap();
    commit_blocks(cluster, &client, 0..100).await;
    (client, task)
}

/// Only the owner can answer, and each other server keeps the gateway's call until its timeout.
#[test]
fn gateway_that_has_missed_its_owner_in_an_outage_tries_it_again() {
    run_seed(0, 17, 0, use_separate_domains, async |cluster| {
        let (client, _task) = attach_gateway_and_commit(cluster).await;
        set_store_unavailable(cluster, true);
        cluster.network.set_redirect("gateway", "server-0", Some("nowhere".into()));
        cluster.network.reset_connections("gateway", "server-0");
        cluster.sleep(0.5).await;
        cluster.network.set_redirect("gateway", "server-0", None);
        cluster.sleep(1.5).await;
        commit_without_stall(cluster, &client, 0, create_content(110)).await;
    });
}

#[test]
fn gateway_is_resumed_in_an_outage_although_its_servers_omit_the_owner() {
    run_seed(0, 17, 0, use_separate_domains, async |cluster| {
        let client = connect_volume(cluster).await;
        commit_blocks(cluster, &client, 0..100).await;
        drop(client);
        cluster.sleep(1.0).await;
        let start_gateway = |mode| {
            let config = GatewayConfig::new(VOLUME, vec!["server-1".into()], "gateway");
            let network = cluster.network.get_host_network("gateway");
            NbdGateway::start(cluster.runtime.clone(), network, config, mode)
        };
        let memory = Box::<TestMemory>::default();
        let gateway = start_gateway(StartMode::Resumable(memory.clone())).await.unwrap();
        cluster.sleep(5.0).await;
        let mut state = gateway.get_resume_state();
        state.servers.retain(|address| address != "server-0");
        set_store_unavailable(cluster, true);
        cluster.sleep(5.0).await;
        drop(gateway);
        let resume = start_gateway(StartMode::Resume(state, memory));
        cluster.runtime.timeout(STALL_TIMEOUT, resume).await.expect("the resume stalled").unwrap();
    });
}

#[test]
fn gateway_reconnects_in_an_outage() {
    run_in_both_confirmation_modes(3, use_separate_domains, async |cluster| {
        let (client, _task) = attach_gateway_and_commit(cluster).await;

        set_store_unavailable(cluster, true);
        for block_count in [110, 120, 130] {
            cluster.network.reset_connections("gateway", "server-0");
            commit_without_stall(cluster, &client, 0, create_content(block_count)).await;
            cluster.sleep(20.0).await;
        }
        cluster.kill_node(0);
        set_store_unavailable(cluster, false);
        verify_blocks(&client, 130).await;
    });
}

#[test]
fn commit_mode_of_store_volumes_does_not_bypass_the_replicas() {
    let configure = |config: &mut ServerConfig| {
        use_separate_domains(config);
        config.engine.commit_mode = snapdisk_volume::CommitMode::CheckpointPerFlush;
    };
    run_configured_cluster(3, configure, async |cluster| {
        let client = connect_volume(cluster).await;
        set_store_unavailable(cluster, true);
        commit_without_stall(cluster, &client, 0, create_content(1)).await;
    });
}
