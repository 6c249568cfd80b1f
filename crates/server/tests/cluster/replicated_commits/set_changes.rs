//! Commits while a set is created, or has a successor.

use snapdisk_format::LogId;
use snapdisk_sim_runtime::DiskFaults;
use snapdisk_store::Operation;

use super::*;

/// The store refuses the entries, so the log state can never name the successor.
#[test]
fn commit_needs_the_members_of_both_sets_until_the_change_is_stored() {
    for is_old_member_cut_off in [false, true] {
        run_configured_cluster(4, use_separate_domains, async |cluster| {
            let client = connect_volume(cluster).await;
            let log = cluster.read_manifest(VOLUME).await.get_owner_log().unwrap();
            cluster.nodes[0].set_store_faults(FaultConfig {
                operations: vec![Operation::Put],
                key_substring: keys::get_log_entry_prefix(log),
                error_probability: 1.0,
                ..FaultConfig::default()
            });
            commit_blocks(cluster, &client, 0..1).await;
            let old_peers = get_replication(cluster).peers;
            let name = old_peers[0].clone();
            let drain = cluster.nodes[0].call(async move |server| server.drain_server(&name).await);
            let check_commits = async {
                assert!(commit_blocks(cluster, &client, 1..300).await < REPLICA_COMMIT_LIMIT);
                let state = read_log_state(&cluster.store, log).await.unwrap();
                let mut peers = state.get_replica_members()[1..].iter();
                assert!(peers.all(|peer| old_peers.contains(&peer.server.name)));
                let is_cut_off = |&index: &usize| match is_old_member_cut_off {
                    true => cluster.nodes[index].name == old_peers[0],
                    false => !old_peers.contains(&cluster.nodes[index].name),
                };
                cluster.set_link_blocked(0, (1..4).find(is_cut_off).unwrap(), true);
                let commit = commit_blocks(cluster, &client, 300..301);
                assert!(cluster.runtime.timeout(Duration::from_secs(2), commit).await.is_err());
            };
            tokio::select! {
                biased;
                () = check_commits => {}
                result = drain => panic!("the drain has ended with {result:?}"),
            }
        });
    }
}

/// Connects to a new volume while the peers' disks are full, so that its log has no set yet.
async fn connect_before_first_set(cluster: &Cluster) -> (Client, LogId) {
    let set_disks_full = |is_full| {
        let faults = DiskFaults { is_full, ..DiskFaults::default() };
        (1..3).for_each(|index| cluster.get_replica_file(index).set_faults(faults.clone()));
    };
    set_disks_full(true);
    let client = connect_new_volume(cluster).await;
    commit_blocks(cluster, &client, 0..1).await;
    assert!(get_replication(cluster).peers.is_empty());
    set_disks_full(false);
    (client, cluster.read_manifest(VOLUME).await.get_owner_log().unwrap())
}

/// A takeover would not find the replicas.
#[test]
fn set_acknowledges_no_commit_before_the_log_state_names_it() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let (client, log) = connect_before_first_set(cluster).await;
        let count_replicas = |index: usize| {
            cluster.nodes[index].server.get_statistics().replication.peer_replica_count
        };
        while count_replicas(1) + count_replicas(2) < 2 {
            cluster.sleep(0.0001).await;
        }
        cluster.nodes[0]
            .set_store_faults(FaultConfig { is_unavailable: true, ..FaultConfig::default() });
        let commit = commit_blocks(cluster, &client, 1..2);
        let result = cluster.runtime.timeout(Duration::from_secs(1), commit).await;
        assert!(
            read_log_state(&cluster.store, log).await.unwrap().get_replica_members().is_empty()
        );
        assert!(result.is_err(), "a set that the log state lacks has acknowledged a commit");
    });
}

#[test]
fn new_set_receives_all_records_that_the_store_lacks() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let (client, log) = connect_before_first_set(cluster).await;
        cluster.nodes[0].set_store_faults(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: keys::get_log_entry_prefix(log),
            error_probability: 1.0,
            ..FaultConfig::default()
        });
        let commit_block = async |block: u64| {
            cluster.sleep(0.01 * block as f64).await;
            commit_blocks(cluster, &client, block..block + 1).await
        };
        let latencies = join_all((1..5).map(commit_block)).await;
        assert!(latencies.iter().all(|&latency| latency > REPLICA_COMMIT_LIMIT));
        cluster.kill_node(0);
        verify_takeover(cluster, 1, 5).await;
    });
}
