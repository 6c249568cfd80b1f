//! Detection of damage.

use bytes::Bytes;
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
        // The pins of earlier releases have no copy, so its absence is not damage.
        for key in keys.into_iter().filter(|key| !key.contains("/forks/")) {
            let original = memory.get(&key, None).await.unwrap().bytes;
            let put =
                async |bytes: Bytes| memory.put(&key, bytes, PutCondition::Always).await.unwrap();
            memory.delete(std::slice::from_ref(&key)).await.unwrap();
            assert!(list_messages(false).await.contains(&key), "missing {key}");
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
        host.create_volume("a").await;
        let session = host.open_session("a").await;
        write_block(&session, 0, 1).await;
        session.flush().await.unwrap();
        host.engine.shut_down().await.unwrap();
        let log = host.check_volume("a", true).await.logs.pop_first().unwrap();
        assert_eq!(host.maintainer.check_log(log, true).await, []);

        let key = snapdisk_format::keys::get_log_entry_key(log, snapdisk_format::EntryNumber(0));
        let mut corrupt = fixture.memory.get(&key, None).await.unwrap().bytes.to_vec();
        corrupt[100] ^= 1;
        fixture.memory.put(&key, corrupt.into(), PutCondition::Always).await.unwrap();
        assert!(host.maintainer.check_log(log, true).await[0].message.contains(&key));
        fixture.memory.delete(std::slice::from_ref(&key)).await.unwrap();
        assert!(host.maintainer.check_log(log, false).await[0].message.contains(&key));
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
