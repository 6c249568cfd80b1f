//! Commits that an owner starts before a gateway's flush.

use super::outages::attach_gateway_and_commit;
use super::*;

fn count_commits(cluster: &Cluster) -> u64 {
    let status = get_replication(cluster);
    status.replica_commit_count + status.store_commit_count
}

#[test]
fn flush_of_small_writes_needs_no_second_round_trip_to_the_owner() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let (client, _task) = attach_gateway_and_commit(cluster).await;
        let earlier_count = count_commits(cluster);
        client.write(100 * 4096, create_block(101)).await.unwrap();
        cluster.network.set_route_blocked("gateway", "server-0", true);
        let flush = cluster.runtime.timeout(REPLICA_COMMIT_LIMIT, client.flush()).await;
        flush.expect("the flush has waited for the owner").unwrap();
        assert_eq!(count_commits(cluster), earlier_count + 1);
    });
}

#[test]
fn flush_waits_until_an_early_commit_is_on_all_members() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let (client, _task) = attach_gateway_and_commit(cluster).await;
        set_store_unavailable(cluster, true);
        cluster.set_link_blocked(0, 1, true);
        client.write(100 * 4096, create_block(101)).await.unwrap();
        assert!(cluster.runtime.timeout(Duration::from_secs(1), client.flush()).await.is_err());
    });
}

#[test]
fn writes_without_flushes_get_a_bounded_number_of_early_commits() {
    // The limits include the write-back of the last writes, every 250 ms.
    for (block_count, max_commit_count) in [(1, 80), (32, 22)] {
        run_configured_cluster(3, use_separate_domains, async |cluster| {
            let (client, _task) = attach_gateway_and_commit(cluster).await;
            let earlier_count = count_commits(cluster);
            for _ in 0..800 / block_count {
                client.write(0, create_content(block_count).into()).await.unwrap();
                cluster.sleep(0.001).await;
            }
            let commit_count = count_commits(cluster) - earlier_count;
            assert!(commit_count <= max_commit_count, "{commit_count} commits");
        });
    }
}

#[test]
fn client_with_many_serial_writes_for_each_flush_gets_one_commit_for_them() {
    run_configured_cluster(3, use_separate_domains, async |cluster| {
        let (client, _task) = attach_gateway_and_commit(cluster).await;
        let commit_writes = async |flush_count| {
            for _ in 0..flush_count {
                for block in 0..16 {
                    client.write(block * 4096, create_block(block + 1)).await.unwrap();
                }
                client.flush().await.unwrap();
            }
        };
        commit_writes(10).await;
        let earlier_count = count_commits(cluster);
        commit_writes(10).await;
        // The write-back of old writes can add one.
        let commit_count = count_commits(cluster) - earlier_count;
        assert!(commit_count <= 11, "{commit_count} commits");
    });
}
