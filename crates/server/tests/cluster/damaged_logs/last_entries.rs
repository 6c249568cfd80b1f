//! The loss of a crashed server's last entries, which no index lists.

use super::*;

#[test]
fn lost_log_entry_blocks_only_its_volumes() {
    // The log state proves that the entry has existed, or else a later entry does.
    for (has_later_entry, damage) in
        [false, true].into_iter().flat_map(|it| [(it, Damage::Missing), (it, Damage::Corrupt)])
    {
        run_cluster(1, async |cluster| {
            let clients = cluster.connect_new_volumes(0, 4).await;
            for client in &clients[..2 + usize::from(has_later_entry)] {
                client.write(0, create_block(1)).await.unwrap();
                client.flush().await.unwrap();
            }
            cluster.sleep(1.0).await;
            let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
            cluster.kill_node(0);
            let key = cluster.objects.list_objects(&prefix).remove(1).key;
            cluster.damage_object(key, damage).await;
            cluster.nodes[0] = cluster.start_node(0).await;
            let node = cluster.start_node(1).await;
            cluster.nodes.push(node);

            expect_block(cluster, "v0", 1).await;
            cluster.connect(0, "v2").await;
            cluster.connect(0, "v3").await;
            assert!(cluster.open_export(0, "v1").await.is_err());
            let problems = cluster.list_problems().await;
            let is_exact = !problems.is_empty() && problems.iter().all(|it| it.volume == "v1");
            assert!(is_exact, "{problems:?}");
        });
    }
}

/// A known issue: no other object describes the entry yet.
#[test]
#[should_panic(expected = "a volume without a write in the entry cannot be opened")]
fn entry_that_is_corrupted_before_a_renewal_blocks_only_its_volumes() {
    run_cluster(1, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
        clients[1].write(0, create_block(1)).await.unwrap();
        clients[1].flush().await.unwrap();
        cluster.kill_node(0);
        let key = cluster.objects.list_objects(&prefix).remove(0).key;
        cluster.damage_object(key, Damage::Corrupt).await;
        cluster.nodes[0] = cluster.start_node(0).await;
        let is_open = cluster.open_export(0, "v0").await.is_ok();
        assert!(is_open, "a volume without a write in the entry cannot be opened");
    });
}
