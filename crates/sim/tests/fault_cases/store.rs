//! Ambiguous results, failing requests and damaged objects.

use bytes::Bytes;
use snapdisk_api::CheckRequest;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys;
use snapdisk_log::takeover::revoke_log;
use snapdisk_sim::cluster::{CLIENT_HOST, ClusterConfig};
use snapdisk_sim_runtime::DiskFaults;
use snapdisk_store::{Operation, PutCondition, Store, StoreBackend, StoreConfig};
use snapdisk_workload::{CacheMode, OperationError};

use crate::fixture::*;

#[test]
fn only_a_competitor_fences_an_owner_whose_conditional_puts_are_ambiguous() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let owner = fixture.get_node(0);
        let client = fixture.connect_write_back(owner).await;
        let before = fixture.get_manifest();
        let base = FaultConfig { operations: vec![Operation::Put], ..owner.store.get_config() };
        let faults = [
            FaultConfig { lost_response_probability: 1.0, ..base.clone() },
            FaultConfig { applied_error_probability: 1.0, ..base.clone() },
            FaultConfig { conflict_probability: 1.0, ..base.clone() },
        ];
        for (faults, name) in faults.into_iter().zip(["first", "second", "third"]) {
            for key_substring in ["/entries/", "/manifest"] {
                owner.store.set_config(FaultConfig {
                    key_substring: key_substring.into(),
                    ..faults.clone()
                });
                let commit = async {
                    client.write(0, BLOCK_BYTES, true).await.unwrap();
                    if key_substring == "/manifest" {
                        fixture.create_snapshot(owner, name).await;
                    }
                };
                let heal = async {
                    fixture.sleep(SECOND).await;
                    owner.store.set_config(base.clone());
                };
                futures::join!(commit, heal);
            }
        }
        let after = fixture.get_manifest();
        assert_eq!(
            (after.epoch, after.token, after.snapshots.len()),
            (before.epoch, before.token, 3)
        );
        assert!(fixture.get_event_count("store_conflict_was_own_write") >= 4);

        let runtime = &fixture.cluster.runtime;
        let competitor =
            Store::new(runtime.clone(), fixture.cluster.store.clone(), StoreConfig::default());
        revoke_log(runtime, &competitor, after.owner.unwrap().log).await.unwrap();
        client.get_client().wait_until_closed().await;
        fixture.verify_volume().await;
    });
}

#[test]
fn flush_latency_is_bounded_while_puts_hang_and_are_throttled() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let owner = fixture.get_node(0);
        let client = fixture.connect_write_back(owner).await;
        let healthy = owner.store.get_config();
        let faulty = FaultConfig {
            operations: vec![Operation::Put],
            hang_probability: 0.01,
            throttle_probability: 0.1,
            ..healthy.clone()
        };
        for (config, max_latency) in [(faulty, 5 * SECOND), (healthy, SECOND / 10)] {
            fixture.cluster.nodes.iter().for_each(|node| node.store.set_config(config.clone()));
            fixture.sleep(5 * SECOND).await;
            for _ in 0..500 {
                let write = client.write(0, BLOCK_BYTES, true);
                fixture.cluster.runtime.timeout(max_latency, write).await.unwrap().unwrap();
            }
        }
        assert!(fixture.get_event_count("store_fault_hang") > 0);
        assert_eq!(fixture.get_event_count("server_rejoined"), 0);
    });
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedBit,
    Truncation,
    Deletion,
}

#[test]
fn damaged_object_causes_an_error_that_names_it() {
    for damage in [Damage::FlippedBit, Damage::Truncation, Damage::Deletion] {
        for is_manifest in [false, true] {
            let mut config = ClusterConfig::default();
            config.server.cluster.idle_release_timeout = SECOND;
            run_scenario(&config, async |fixture| {
                let node = fixture.get_node(0);
                fixture.connect_write_back(node).await.write(0, VOLUME_BYTES, true).await.unwrap();
                fixture.sleep(10 * SECOND).await;
                fixture.restart_all_servers().await;
                let manifest = fixture.get_manifest();
                let key = match is_manifest {
                    true => keys::get_manifest_key(manifest.id),
                    false => keys::get_object_key(manifest.root.page.unwrap().object),
                };
                damage_object(fixture, &key, damage).await;

                let session =
                    fixture.checker.open_session(fixture.volume, 0, CacheMode::WriteThrough);
                if let Ok(client) =
                    fixture.open_export(CLIENT_HOST, &node.address, VOLUME, session).await
                {
                    let result = client.read(0, VOLUME_BYTES).await;
                    assert!(
                        matches!(result, Err(OperationError::Client(_))),
                        "{damage:?}: {result:?}"
                    );
                }
                let check = fixture.cluster.call_api(async |server| {
                    server
                        .jobs
                        .run_check(CheckRequest { volume: None, verify_data: true }, &|_| ())
                        .await
                });
                let report = format!("{:?}", check.await.result);
                assert!(report.contains(&key), "{damage:?} of {key}: {report}");
            });
        }
    }
}

async fn damage_object(fixture: &Fixture, key: &str, damage: Damage) {
    let store = fixture.cluster.store.get_memory_store();
    let mut bytes = store.get(key, None).await.unwrap().bytes.to_vec();
    let middle = bytes.len() / 2;
    match damage {
        Damage::FlippedBit => bytes[middle] ^= 1,
        Damage::Truncation => bytes.truncate(middle),
        Damage::Deletion => return store.delete(&[key.to_owned()]).await.unwrap(),
    }
    store.put(key, Bytes::from(bytes), PutCondition::Always).await.unwrap();
}

#[test]
fn damaged_cache_file_only_costs_time() {
    let mut config = ClusterConfig { has_disks: true, ..create_uncached_config() };
    config.server.object_cache.disk_cache_bytes = 16 << 20;
    run_scenario(&config, async |fixture| {
        let node = fixture.get_node(0);
        let client = fixture.connect_write_back(node).await;
        let stale_image = node.disk.get_image();
        for faults in [
            DiskFaults { corruption_probability: 1.0, ..DiskFaults::default() },
            DiskFaults { torn_write_probability: 1.0, ..DiskFaults::default() },
            DiskFaults { error_probability: 1.0, ..DiskFaults::default() },
            DiskFaults { is_full: true, ..DiskFaults::default() },
            DiskFaults::default(),
        ] {
            node.disk.set_faults(faults);
            fixture.write_sparse_segment(node, &client).await;
            client.read(0, VOLUME_BYTES).await.unwrap();
            node.disk.set_image(stale_image.clone());
            client.read(0, VOLUME_BYTES).await.unwrap();
        }
    });
}
