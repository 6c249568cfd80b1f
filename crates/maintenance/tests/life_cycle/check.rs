//! Detection of damage.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_catalog::CreationConfig;
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::keys::get_object_key;
use snapdisk_format::log::EntryMetadata;
use snapdisk_format::{BLOCK_SIZE, BlockIndex, EntryNumber, ObjectId};
use snapdisk_maintenance::{CompactionConfig, Maintainer, Target};
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{PutCondition, StoreBackend};

use crate::host::*;

#[test]
fn each_missing_truncated_or_corrupt_object_is_named() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let (host, memory) = (&fixture.host, &fixture.memory);
        host.create_volume("a").await;
        host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
        host.fork_volume("a", None, "b").await.unwrap();
        host.write_blocks("b", 8..12, 2).await;
        host.create_snapshot("b", "s").await;
        host.write_blocks("b", 8..12, 3).await;
        let (parent, child) = (host.find_volume("a").await.id, host.find_volume("b").await.id);
        let list_messages = async |verify_data| {
            let mut problems =
                host.maintainer.check_volume(child, Some("b"), verify_data).await.report.problems;
            problems.extend(
                host.maintainer.check_volume(parent, Some("a"), verify_data).await.report.problems,
            );
            problems.into_iter().map(|problem| problem.message).collect::<String>()
        };
        assert_eq!(list_messages(true).await, "");

        let keys = [fixture.list_keys("volumes/"), fixture.list_keys("names/")].concat();
        // Earlier releases write none of these redundant objects, so their absence is not damage.
        let is_redundant = |key: &str| {
            ["/forks/", "/children/", "/versions/", "/origin/", "/snapshots"]
                .iter()
                .any(|it| key.contains(it))
        };
        for key in keys {
            let original = memory.get(&key, None).await.unwrap().bytes;
            let put =
                async |bytes: Bytes| memory.put(&key, bytes, PutCondition::Always).await.unwrap();
            memory.delete(std::slice::from_ref(&key)).await.unwrap();
            let is_named = list_messages(false).await.contains(&key);
            assert_eq!(is_named, !is_redundant(&key), "missing {key}");
            if !original.is_empty() {
                put(original.slice(..original.len() - 1)).await;
                assert!(list_messages(false).await.contains(&key), "truncated {key}");
                let mut corrupt = original.to_vec();
                corrupt[original.len() / 2] ^= 1;
                put(corrupt.into()).await;
                assert!(list_messages(true).await.contains(&key), "corrupt {key}");
            }
            put(original).await;
        }
    });
}

#[test]
fn leaks_are_counted_until_they_are_collected() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("a").await;
        host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
        host.write_blocks("a", 0..BLOCK_COUNT, 2).await;
        let leaked_bytes = host.check_volume("a", false).await.report.leaked_bytes;
        assert!(leaked_bytes >= SIZE_BYTES);
        assert_eq!(host.run_gc().await.deleted_bytes, leaked_bytes);
        assert_eq!(host.check_volume("a", false).await.report.leaked_bytes, 0);
    });
}

#[test]
fn a_lost_log_entry_is_named() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let volumes = [host.create_volume("a").await.id].into();
        let session = host.open_session("a").await;
        write_block(&session, 0, 1).await;
        session.flush().await.unwrap();
        host.engine.shut_down().await.unwrap();
        let log = host.check_volume("a", true).await.logs.pop_first().unwrap();
        assert_eq!(host.maintainer.check_log(log, &volumes, true).await, []);

        let key = snapdisk_format::keys::get_log_entry_key(log, snapdisk_format::EntryNumber(0));
        let mut corrupt = fixture.memory.get(&key, None).await.unwrap().bytes.to_vec();
        corrupt[100] ^= 1;
        fixture.memory.put(&key, corrupt.into(), PutCondition::Always).await.unwrap();
        assert!(host.maintainer.check_log(log, &volumes, true).await[0].message.contains(&key));
        fixture.memory.delete(std::slice::from_ref(&key)).await.unwrap();
        assert!(host.maintainer.check_log(log, &volumes, false).await[0].message.contains(&key));
    });
}

#[test]
fn entry_with_many_batches_is_checked_in_few_round_trips() {
    const BATCH_COUNT: u64 = 1000;
    Simulation::run(1, async |simulation| {
        let Fixture { host, memory, .. } = &Fixture::start(&simulation).await;
        let volume = host.create_volume("a").await.id;
        let session = host.open_session("a").await;
        write_block(&session, 0, 1).await;
        session.flush().await.unwrap();
        host.engine.shut_down().await.unwrap();
        let log = host.check_volume("a", true).await.logs.pop_first().unwrap();
        let object = ObjectId::LogEntry { log, number: EntryNumber(0) };
        let key = get_object_key(object);
        let original = memory.get(&key, None).await.unwrap().bytes;
        let mut metadata = EntryMetadata::decode_suffix(&key, &original).unwrap();
        let (first_batch, mut builder) =
            (metadata.batches.remove(0), ObjectBuilder::new(object, 0, false));
        for index in 0..BATCH_COUNT {
            let mut batch = first_batch.clone();
            let location = builder.append_block(BlockIndex(0), &[1; BLOCK_SIZE]);
            batch.layout.offset = location.offset;
            batch.layout.extents[0].block_lengths = vec![location.length as u16];
            batch.previous_sequence.0 += index;
            batch.last_sequence.0 += index;
            metadata.batches.push(batch);
        }
        let intact = metadata.finish_entry(builder).to_vec();
        let get_offset = |index: usize| metadata.batches[index].layout.offset as usize;
        for (corrupt_range, problem_count) in
            [(0..0, 0), (get_offset(700)..get_offset(701), 1), (get_offset(0)..get_offset(999), 1)]
        {
            let mut bytes = intact.clone();
            bytes[corrupt_range].fill(0);
            memory.put(&key, bytes.into(), PutCondition::Always).await.unwrap();
            let start = host.runtime.now();
            let problems = host.maintainer.check_log(log, &[volume].into(), true).await;
            let duration = host.runtime.now() - start;
            assert!(duration < LATENCY * 30, "{BATCH_COUNT} batches took {duration:?}");
            assert_eq!(problems.len(), problem_count, "{problems:?}");
        }
    });
}

#[test]
fn snapshots_are_checked_concurrently_and_each_damaged_one_is_named() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        host.create_volume("a").await;
        host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
        let mut damaged_key = None;
        for index in 0..40 {
            let old_keys = fixture.list_keys("volumes/");
            host.write_blocks("a", [0], 2 + index).await;
            host.create_snapshot("a", &format!("s{index}")).await;
            if index == 15 {
                let mut keys = fixture.list_keys("volumes/").into_iter();
                damaged_key = keys.find(|key| !old_keys.contains(key));
            }
        }
        let start = host.runtime.now();
        assert_eq!(host.check_volume("a", true).await.report.problems, []);
        let round_trip_count = (host.runtime.now() - start).div_duration_f64(LATENCY);
        assert!(round_trip_count < 60.0, "{round_trip_count} round trips for 40 snapshots");

        fixture.memory.delete(&[damaged_key.unwrap()]).await.unwrap();
        let problems = host.check_volume("a", true).await.report.problems;
        assert!(matches!(&problems[..], [only] if only.message.contains("s15")), "{problems:?}");
    });
}

#[test]
fn damaged_log_entry_is_reported_only_for_its_volume() {
    Simulation::run(1, async |simulation| {
        let Fixture { host, memory, .. } = Fixture::start(&simulation).await;
        let volumes = [host.create_volume("a").await.id, host.create_volume("b").await.id].into();
        for name in ["a", "b"] {
            let session = host.open_session(name).await;
            write_block(&session, 0, 1).await;
            session.flush().await.unwrap();
        }
        host.engine.shut_down().await.unwrap();
        let log = host.engine.get_incarnation().log;
        let list_damaged_volumes = async || -> Vec<_> {
            let problems = host.maintainer.check_log(log, &volumes, true).await;
            problems.into_iter().map(|problem| problem.volume).collect()
        };
        let key = snapdisk_format::keys::get_log_entry_key(log, snapdisk_format::EntryNumber(0));
        let mut corrupt = memory.get(&key, None).await.unwrap().bytes.to_vec();
        corrupt[100] ^= 1;
        memory.put(&key, corrupt.into(), PutCondition::Always).await.unwrap();
        assert_eq!(list_damaged_volumes().await, ["a"]);
        memory.delete(&[key]).await.unwrap();
        assert_eq!(list_damaged_volumes().await, ["a"]);
    });
}

#[test]
fn check_that_outlasts_many_collections_reports_exactly_the_damage() {
    for (is_corrupt, is_missing) in [(false, false), (true, false), (false, true)] {
        Simulation::run(1, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let (host, memory) = (&fixture.host, &fixture.memory);
            let id = host.create_volume("a").await.id;
            host.write_blocks("a", 1..BLOCK_COUNT - 1, 1).await;
            let prefix = snapdisk_format::keys::get_segment_prefix(id);
            let key = fixture.list_keys(&prefix).remove(2);
            let mut bytes = memory.get(&key, None).await.unwrap().bytes.to_vec();
            bytes[100] ^= u8::from(is_corrupt);
            memory.put(&key, bytes.into(), PutCondition::Always).await.unwrap();
            memory.delete(is_missing.then(|| key.clone()).as_slice()).await.unwrap();
            let config = CompactionConfig {
                bytes_per_second: 4096,
                idle_rate_factor: 1,
                max_listed_block_count: 13,
                ..Default::default()
            };
            let slow_maintainer = Maintainer::new(
                host.runtime.clone(),
                host.store.clone(),
                &host.object_cache,
                config,
                CreationConfig::default(),
                f64::INFINITY,
            );
            // This host has no latency, so that it can checkpoint between any two reads of the check.
            let writer = Host::start(host.runtime.clone(), memory.clone()).await;
            let write_and_collect = async {
                for round in 0.. {
                    writer.write_blocks("a", [0, BLOCK_COUNT - 1], 2).await;
                    if round % 40 == 0 {
                        drop(
                            writer.maintainer.collect_family(&*writer, Target::new(id, None)).await,
                        );
                    }
                    host.runtime.sleep(Duration::from_millis(50)).await;
                }
            };
            let problems = tokio::select! {
                biased;
                () = write_and_collect => unreachable!(),
                check = slow_maintainer.check_volume(id, Some("a"), true) => check.report.problems,
            };
            assert_eq!(problems.len(), usize::from(is_corrupt || is_missing), "{problems:?}");
            assert!(problems.iter().all(|problem| problem.message.contains(&key)), "{problems:?}");
        });
    }
}

#[test]
fn each_lost_segment_is_named_but_only_for_a_volume_that_needs_it() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        host.create_volume("parent").await;
        let id = host.fork_volume("parent", None, "a").await.unwrap().id;
        for block in 0..4 {
            host.write_blocks("a", [block], 1).await;
        }
        host.create_snapshot("a", "s").await;
        let keys = fixture.list_keys(&snapdisk_format::keys::get_segment_prefix(id));
        let list_problems =
            async || host.maintainer.check_volume(id, Some("a"), true).await.report.problems;
        fixture.memory.delete(&keys[..3]).await.unwrap();
        let problems = format!("{:?}", list_problems().await);
        assert!(keys[..3].iter().all(|key| problems.contains(key)), "{problems}");

        host.delete_volume("a").await;
        assert_eq!(list_problems().await, []);
        // The incremental check of a fork relies on this.
        let check = host.maintainer.check_volume_incrementally(id, Some("a"), true).await;
        assert_ne!(check.report.problems, []);
        // Without its table, the retired root cannot be collected.
        fixture.memory.delete(&keys).await.unwrap();
        assert!(list_problems().await[0].volume.starts_with("deleted volume"));
    });
}
