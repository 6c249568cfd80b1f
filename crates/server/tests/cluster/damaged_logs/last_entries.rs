//! The loss of a crashed server's last entries, which no index lists.

use std::time::Duration;

use snapdisk_emulator::{FaultConfig, Misread};
use snapdisk_format::keys::get_copy_key;
use snapdisk_log::takeover::read_log_state;
use snapdisk_store::Operation;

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
            cluster.delete_entry_copies().await;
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

/// Saves the value 1 in each of `volume_count` volumes, with one entry for each, and kills the
/// server before its state proves any. Returns the keys of the entries.
async fn crash_before_renewal(cluster: &Cluster, volume_count: usize) -> Vec<String> {
    let clients = cluster.connect_new_volumes(0, volume_count).await;
    let log = get_owner_log(cluster).await;
    cluster.nodes[0].set_store_faults(FaultConfig {
        key_substring: get_log_state_key(log),
        operations: vec![Operation::Put],
        is_unavailable: true,
        ..FaultConfig::default()
    });
    for client in &clients {
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
    }
    cluster.kill_node(0);
    let entries = cluster.objects.list_objects(&get_log_entry_prefix(log));
    assert_eq!(entries.len(), volume_count);
    entries.into_iter().map(|entry| entry.key).collect()
}

async fn expect_saved_writes(cluster: &Cluster, volume_count: usize) {
    for index in 0..volume_count {
        let client = cluster.connect(0, &format!("v{index}")).await;
        let block = client.read(0, BLOCK_BYTES).await.unwrap();
        expect_fresh_block(&block, 1, 0, &format!("volume v{index} lacks its saved write"));
    }
}

#[test]
fn saved_writes_survive_damage_to_entries_that_nothing_proves() {
    for damage in [Damage::Missing, Damage::Corrupt] {
        for indexes in [&[2][..], &[1], &[1, 2], &[0, 1, 2]] {
            run_cluster(1, async |cluster| {
                let keys = crash_before_renewal(cluster, 3).await;
                for &index in indexes {
                    cluster.damage_object(keys[index].clone(), damage).await;
                }
                cluster.nodes[0] = cluster.start_node(0).await;
                expect_saved_writes(cluster, 3).await;
            });
        }
    }
}

#[test]
fn damaged_copy_has_no_effect_and_all_copies_are_collected() {
    for damage in [Damage::Missing, Damage::Corrupt] {
        run_cluster(1, async |cluster| {
            let key = crash_before_renewal(cluster, 2).await.remove(1);
            let copy_key = get_copy_key(&key);
            cluster.damage_object(copy_key.clone(), damage).await;
            cluster.nodes[0] = cluster.start_node(0).await;
            expect_saved_writes(cluster, 2).await;
            let has_only_seals = async || {
                let copies = cluster.objects.list_objects(ENTRY_COPIES_PREFIX);
                copies.iter().all(|copy| copy.size_bytes == SEAL_LENGTH)
            };
            cluster.wait_until(has_only_seals).await;
            // A late duplicate of its PUT.
            cluster.damage_object(copy_key, Damage::Corrupt).await;
            cluster.wait_until(has_only_seals).await;
        });
    }
}

#[test]
fn wrong_body_for_a_copy_is_neither_stored_nor_discarded() {
    // The first entry is proven by the second, which nothing proves.
    for index in [0, 1] {
        run_cluster(1, async |cluster| {
            let key = crash_before_renewal(cluster, 2).await.remove(index);
            let misread = Misread { key: get_copy_key(&key), is_limited_to_parts: false };
            cluster.objects.set_misread(Some(misread));
            cluster.damage_object(key.clone(), Damage::Missing).await;
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(10.0).await;
            let stored = cluster.objects.get(&key, None).await;
            assert!(!stored.is_ok_and(|object| object.bytes.len() as u64 > SEAL_LENGTH));
            let recover = async move |server: Server| {
                server.volumes.recover_damaged_volume(RequestId(1), &format!("v{index}")).await
            };
            let result = cluster.nodes[0].call(recover).await;
            assert!(result.is_err(), "the recovery discarded an entry whose copy is intact");
            cluster.objects.set_misread(None);
            expect_saved_writes(cluster, 2).await;
        });
    }
}

#[test]
fn recovery_after_the_loss_of_the_log_state_uses_the_copies() {
    for damage in [Damage::Missing, Damage::Corrupt] {
        run_cluster(1, async |cluster| {
            let key = crash_before_renewal(cluster, 2).await.remove(0);
            let state_key = get_log_state_key(get_owner_log(cluster).await);
            cluster.damage_object(key, damage).await;
            cluster.damage_object(state_key, Damage::Missing).await;
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(90.0).await;
            let recover = async |server: Server| {
                server.volumes.recover_damaged_volume(RequestId(1), "v0").await
            };
            cluster.nodes[0].call(recover).await.unwrap();
            expect_saved_writes(cluster, 1).await;
        });
    }
}

#[test]
fn recovery_restores_an_entry_that_is_damaged_after_the_close_of_a_rebuilt_log() {
    for damage in [Damage::Missing, Damage::Corrupt] {
        run_cluster(1, async |cluster| {
            let key = crash_before_renewal(cluster, 2).await.remove(0);
            let log = get_owner_log(cluster).await;
            cluster.damage_object(get_log_state_key(log), Damage::Missing).await;
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(90.0).await;
            assert!(read_log_state(&cluster.store, log).await.unwrap().is_closed());
            cluster.damage_object(key, damage).await;
            let recover = async |server: Server| {
                server.volumes.recover_damaged_volume(RequestId(1), "v0").await
            };
            cluster.nodes[0].call(recover).await.unwrap();
            expect_saved_writes(cluster, 1).await;
        });
    }
}

#[test]
fn recovery_discards_no_copy_that_a_falsely_empty_listing_omits() {
    run_cluster(1, async |cluster| {
        let key = crash_before_renewal(cluster, 2).await.remove(0);
        check_recovery_with_empty_listings(cluster, vec![key], "v0").await;
    });
}

#[test]
fn recovery_of_a_trimmed_log_trusts_no_empty_listing() {
    run_cluster(1, async |cluster| {
        let mut keys = crash_before_renewal(cluster, 2).await;
        keys.push(get_copy_key(&keys[0]));
        check_recovery_with_empty_listings(cluster, keys, "v1").await;
    });
}

/// Deletes `keys` and the log state, and expects the saved write of the volume `name` to remain.
async fn check_recovery_with_empty_listings(
    cluster: &mut Cluster,
    mut keys: Vec<String>,
    name: &'static str,
) {
    keys.push(get_log_state_key(get_owner_log(cluster).await));
    cluster.store.delete(&keys).await.unwrap();
    cluster.nodes[0] = cluster.start_node(0).await;
    cluster.nodes[0].set_store_faults(FaultConfig {
        key_substring: ENTRY_COPIES_PREFIX.to_owned(),
        empty_listing_probability: 1.0,
        ..FaultConfig::default()
    });
    cluster.sleep(90.0).await;
    let recover =
        async move |server: Server| server.volumes.recover_damaged_volume(RequestId(1), name).await;
    let attempt = cluster.nodes[0].call(recover);
    drop(cluster.runtime.timeout(Duration::from_secs(10), attempt).await);
    cluster.nodes[0].set_store_faults(FaultConfig::default());
    cluster.sleep(10.0).await;
    cluster.nodes[0].call(recover).await.unwrap();
    let block = cluster.connect(0, name).await.read(0, BLOCK_BYTES).await.unwrap();
    assert!(block == create_block(1), "volume {name} lacks its saved write");
}

/// A known issue: the bucket then equals one that neither PUT has reached.
#[test]
#[should_panic(expected = "volume v1 lacks its saved write")]
fn loss_of_the_last_log_entry_and_its_copy_is_reported() {
    run_cluster(1, async |cluster| {
        let key = crash_before_renewal(cluster, 2).await.remove(1);
        cluster.store.delete(&[get_copy_key(&key), key]).await.unwrap();
        cluster.nodes[0] = cluster.start_node(0).await;
        if cluster.open_export(0, "v1").await.is_ok() {
            expect_saved_writes(cluster, 2).await;
        }
    });
}

#[test]
fn damaged_entry_that_an_index_lists_is_restored_from_its_copy() {
    run_cluster(1, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        for block in 0..70 {
            client.write(block * u64::from(BLOCK_BYTES), create_block(1)).await.unwrap();
            client.flush().await.unwrap();
        }
        let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
        cluster.kill_node(0);
        let key = cluster.objects.list_objects(&prefix).remove(5).key;
        cluster.objects.put(&key, Default::default(), PutCondition::Always).await.unwrap();
        cluster.nodes[0] = cluster.start_node(0).await;
        let result = cluster.connect(0, "v0").await.read(0, 70 * BLOCK_BYTES).await;
        assert!(result.is_ok(), "a saved block is unreadable although its copy is intact");
    });
}

#[test]
fn copy_serves_the_reads_and_the_checkpoint_of_a_running_owner() {
    for damage in [Damage::Missing, Damage::Corrupt] {
        run_configured_cluster(1, disable_cache, async |cluster| {
            let client = cluster.connect_new_volumes(0, 1).await.remove(0);
            let data = Vec::from_iter((1..=100).flat_map(create_block));
            client.write(0, data.clone().into()).await.unwrap();
            client.flush().await.unwrap();
            let prefix = get_log_entry_prefix(get_owner_log(cluster).await);
            let entry = cluster.objects.list_objects(&prefix).pop().unwrap();
            cluster.damage_object(entry.key, damage).await;

            // A GET for each block would take longer.
            let read = client.read(0, 100 * BLOCK_BYTES);
            let result = cluster.runtime.timeout(Duration::from_secs(1), read).await.unwrap();
            assert!(result.unwrap() == data);
            create_snapshot(cluster, "saved").await;
            cluster.sleep(2.0).await;
            assert!(cluster.list_problems().await.is_empty());
        });
    }
}
