//! Commits while a set has a successor.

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
