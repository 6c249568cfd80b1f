//! The distribution of logs over the shards of a store.

use snapdisk_format::keys::get_log_state_key;

use crate::harness::*;

const SHARD_COUNT: usize = 5;

async fn count_logs_by_shard(cluster: &Cluster) -> [usize; SHARD_COUNT] {
    let mut counts = [0; SHARD_COUNT];
    for member in cluster.store.list_all("cluster/members/", None).await.unwrap() {
        let log = member.key.split(['/', '!']).nth(2).unwrap().parse().unwrap();
        let get_shard_index = |log| cluster.store.get_shard_index(&get_log_state_key(log));
        assert_eq!(get_shard_index(log), get_shard_index(log.get_replicated_log()));
        counts[get_shard_index(log)] += 1;
    }
    counts
}

#[test]
fn servers_that_start_together_or_in_turn_spread_their_logs_evenly() {
    for seed in 0..3 {
        run_seed(
            seed,
            15,
            SHARD_COUNT,
            |_| {},
            async |cluster| {
                assert_eq!(count_logs_by_shard(cluster).await, [3; SHARD_COUNT]);
                for index in 15..20 {
                    let node = cluster.start_node(index).await;
                    cluster.nodes.push(node);
                }
                assert_eq!(count_logs_by_shard(cluster).await, [4; SHARD_COUNT]);
                assert_eq!(*cluster.store.list_all("cluster/log-slots/", None).await.unwrap(), []);
            },
        );
    }
}
