//! Compaction beneath snapshots.

use snapdisk_blockmap::object_cache::ObjectCacheConfig;
use snapdisk_blockmap::reader::SnapshotReader;
use snapdisk_catalog::{Edit, Router, UserEdit, find_snapshot};
use snapdisk_format::BLOCK_SIZE;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_maintenance::{CompactionConfig, CompactionPolicy, Target};
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::StoreBackend;
use snapdisk_volume::volume::{ReleaseKind, UpdateKind};

use crate::host::*;

const EXPORTS: [&str; 4] = ["a@s0", "a@s1", "a@s2", "a"];

/// Leaves sparse segments that all of `EXPORTS` reference, and returns their contents.
async fn build_history(host: &Host) -> Vec<Vec<u8>> {
    host.create_volume("a").await;
    host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
    host.write_blocks("a", (0..BLOCK_COUNT).filter(|block| block % 3 != 0), 2).await;
    for (index, value) in [(0, 3), (1, 0), (2, 4)] {
        host.create_snapshot("a", &format!("s{index}")).await;
        host.write_blocks("a", index * 10..index * 10 + 15, value).await;
    }
    read_exports(host).await
}

async fn read_exports(host: &Host) -> Vec<Vec<u8>> {
    futures::future::join_all(EXPORTS.map(|export| host.read_values(export))).await
}

#[test]
fn snapshots_keep_their_content_and_their_readers() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        let contents = build_history(&host).await;
        let before = host.find_volume("a").await;
        let snapshot = find_snapshot(&before, "s1").unwrap();
        let reader = SnapshotReader::new(host.object_cache.bypass_caches(), before.id, snapshot);

        let report = host.run_gc().await;
        // Each of the 22 live blocks is copied once, not once for each root.
        assert_eq!(report.rewritten_bytes / BLOCK_SIZE as u64, 22);
        assert!(report.deleted_bytes >= SIZE_BYTES, "{report:?}");
        assert_eq!(read_exports(&host).await, contents);
        let bytes = reader.read(0, SIZE_BYTES as u32).await.unwrap();
        assert_eq!(bytes.into_iter().step_by(BLOCK_SIZE).collect::<Vec<_>>(), contents[1]);
        assert_eq!(simulation.get_event_counts()["snapshot_root_replaced"], 1);
        assert_eq!(host.find_volume("a").await.snapshots.len(), 3);
        assert_eq!(host.check_volume("a", true).await.report.problems, []);
    });
}

#[test]
fn pinned_snapshots_are_not_rewritten() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        build_history(&host).await;
        host.fork_volume("a", Some("s0"), "b").await.unwrap();
        assert_eq!(host.run_gc().await.rewritten_bytes, 0);
    });
}

#[test]
fn concurrent_forks_writes_deletions_and_collectors_see_the_same_content() {
    let mut event_names = std::collections::BTreeSet::new();
    for step in 0..300 {
        Simulation::run(step.into(), async |simulation| {
            let host = Fixture::start(&simulation).await.host;
            let mut contents = build_history(&host).await;
            let session = host.open_session("a").await;
            let id = session.get_volume().get_id();
            let collect = || host.maintainer.collect_family(&*host, Target::new(id, None));
            let interfere = async {
                host.runtime.sleep(LATENCY * 3 * (step % 150 / 3)).await;
                match step % 3 {
                    0 => {
                        host.fork_volume("a", Some("s1"), "b").await.unwrap();
                    }
                    1 => {
                        write_block(&session, 60, 9).await;
                        host.create_snapshot("a", "late").await;
                        contents[3][60] = 9;
                    }
                    _ if step < 150 => host.delete_snapshot("a", "s0").await,
                    // A whole collection takes longer than the rewrite that this drop interrupts.
                    _ => {
                        let manifest = host.find_volume("a").await;
                        let ids = vec![find_snapshot(&manifest, "s0").unwrap().id];
                        host.delete_snapshot("a", "s0").await;
                        host.edit_volume(manifest, Edit::DropSnapshots(ids)).await.unwrap();
                    }
                }
                collect().await.unwrap();
            };
            tokio::join!(biased; collect(), interfere).0.unwrap();
            close_session(session).await;
            host.run_gc().await;
            for (export, expected) in EXPORTS.iter().zip(&contents).skip(1) {
                assert_eq!(&host.read_values(export).await, expected, "{export} at step {step}");
            }
            let check = host.check_volume("a", true).await.report;
            assert_eq!((check.problems, check.leaked_object_count), (Vec::new(), 0));
            if step % 3 == 0 {
                host.apply_edit("a", UserEdit::Delete { with_snapshots: true, force: false })
                    .await
                    .unwrap();
                host.run_gc().await;
                assert_eq!(host.read_values("b").await, contents[1]);
            }
            event_names.extend(simulation.get_event_counts().into_keys());
        });
    }
    for name in
        ["history_rewrite_abandoned", "history_rewrite_head_changed", "catalog_fork_source_retired"]
    {
        assert!(event_names.contains(name), "no run reached {name}");
    }
}

fn create_eager_config(max_task_segment_count: usize) -> CompactionConfig {
    CompactionConfig {
        policy: CompactionPolicy { sparse_threshold: 0.95, history_threshold: 0.0 },
        min_reclaimed_bytes: 0,
        max_listed_block_count: 2,
        max_task_segment_count,
        ..Default::default()
    }
}

/// Compressed blocks are smaller than the map pages that each compaction replaces.
#[test]
fn compaction_of_an_idle_volume_converges_and_resumes_after_a_write() {
    for max_task_segment_count in [1, 8192] {
        Simulation::run(1, async |simulation| {
            let config = create_eager_config(max_task_segment_count);
            let backend = Fixture::start(&simulation).await.faulty;
            let host = Host::start_with(
                simulation.get_runtime(),
                backend,
                ObjectCacheConfig::default(),
                config,
            )
            .await;
            let contents = build_history(&host).await;
            assert!(host.run_gc().await.rewritten_bytes > 0);
            for _ in 0..5 {
                host.run_gc().await;
            }
            host.create_snapshot("a", "unchanged").await;
            let version = host.find_volume("a").await.version;
            assert_eq!(host.run_gc().await.rewritten_bytes, 0);
            assert_eq!(host.find_volume("a").await.version, version);
            assert_eq!(read_exports(&host).await, contents);

            host.write_blocks("a", [0], 9).await;
            assert!(host.run_gc().await.rewritten_bytes > 0);
        });
    }
}

#[test]
fn servers_do_not_repeat_each_others_compactions() {
    Simulation::run(1, async |simulation| {
        let backend = Fixture::start(&simulation).await.faulty;
        let start_host = || {
            let (runtime, config) = (simulation.get_runtime(), create_eager_config(1));
            Host::start_with(runtime, backend.clone(), ObjectCacheConfig::default(), config)
        };
        let host = start_host().await;
        build_history(&host).await;
        for _ in 0..6 {
            host.run_gc().await;
        }
        assert_eq!(host.run_gc().await.rewritten_bytes, 0);
        let rewritten_bytes = start_host().await.run_gc().await.rewritten_bytes;
        assert_eq!(rewritten_bytes, 0, "another server has compacted the unchanged volume again");
    });
}

#[test]
fn history_rewrite_does_not_count_against_the_snapshot_limit() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        build_history(&host).await;
        let id = host.find_volume("a").await.id;
        let find_doubled_list = async {
            loop {
                let manifest = host.find_volume("a").await.value;
                if manifest.snapshots.len() == 6 {
                    return manifest;
                }
            }
        };
        let collect = host.maintainer.collect_family(&*host, Target::new(id, None));
        let mut manifest = futures::join!(collect, find_doubled_list).1;
        let mut add_snapshot = |max_count| {
            Edit::CreateForkSource.apply_with_limit(&host.runtime, &mut manifest, max_count)
        };
        assert!(add_snapshot(3).is_err());
        assert!(add_snapshot(4).is_ok(), "a snapshot below the limit got limit_exceeded");
    });
}

#[test]
fn history_rewrite_ends_although_snapshots_keep_expiring() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        build_history(&host).await;
        for index in 3..40 {
            host.write_blocks("a", [1], index).await;
            host.create_snapshot("a", &format!("s{index}")).await;
        }
        let session = host.open_session("a").await;
        let id = session.get_volume().get_id();
        let expire_snapshots = async {
            while session.get_volume().get_status().compaction_count == 0 {
                host.runtime.sleep(LATENCY).await;
            }
            for index in 0..30 {
                let (manifest, name) = (host.find_volume("a").await, format!("s{index}"));
                let ids = vec![find_snapshot(&manifest, &name).unwrap().id];
                host.delete_snapshot("a", &name).await;
                host.edit_volume(manifest, Edit::DropSnapshots(ids)).await.unwrap();
                host.runtime.sleep(LATENCY * 20).await;
            }
        };
        let collect = host.maintainer.collect_family(&*host, Target::new(id, None));
        futures::join!(collect, expire_snapshots).0.unwrap();
        let event_counts = simulation.get_event_counts();
        assert!(event_counts.contains_key("history_rewritten"), "each rewrite was abandoned");
        assert_eq!(event_counts["history_rewrite_abandoned"], 1);
        close_session(session).await;
        host.run_gc().await;
        assert_eq!(host.find_volume("a").await.snapshots.len(), 10);
        assert_eq!(host.read_values("a@s39").await[1], 39);
        let check = host.check_volume("a", true).await.report;
        assert_eq!((check.problems, check.leaked_object_count), (Vec::new(), 0));
    });
}

#[test]
fn open_snapshot_finds_its_new_root_after_the_loss_of_the_manifest() {
    Simulation::run(1, async |simulation| {
        let Fixture { host, memory, .. } = Fixture::start(&simulation).await;
        let contents = build_history(&host).await;
        let before = host.find_volume("a").await;
        let snapshot = find_snapshot(&before, "s1").unwrap();
        let reader = SnapshotReader::new(host.object_cache.bypass_caches(), before.id, snapshot);
        assert!(host.run_gc().await.rewritten_bytes > 0);
        memory.delete(&[get_manifest_key(before.id)]).await.unwrap();
        let bytes = reader.read(0, SIZE_BYTES as u32).await.unwrap();
        assert_eq!(bytes.into_iter().step_by(BLOCK_SIZE).collect::<Vec<_>>(), contents[1]);
    });
}

/// An open bug: a rewrite has one commit, at its end, and the next owner knows nothing of it.
#[test]
#[should_panic(expected = "no rewrite has outlasted the releases of its volume")]
fn history_rewrite_ends_although_its_volume_keeps_changing_its_owner() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        build_history(&host).await;
        for index in 3..40 {
            host.write_blocks("a", [1], index).await;
            host.create_snapshot("a", &format!("s{index}")).await;
        }
        for _ in 0..10 {
            let volume = host.open_session("a").await.get_volume().clone();
            let release = async {
                while volume.get_status().compaction_count == 0 {
                    host.runtime.sleep(LATENCY).await;
                }
                host.runtime.sleep(LATENCY * 20).await;
                volume.release(ReleaseKind::Always, |_| Ok::<_, ()>(())).await.unwrap().unwrap();
            };
            tokio::select! {
                biased;
                () = release => {}
                _ = host.maintainer.collect_family(&*host, Target::new(volume.get_id(), None)) => {}
            }
        }
        let is_rewritten = simulation.get_event_counts().contains_key("history_rewritten");
        assert!(is_rewritten, "no rewrite has outlasted the releases of its volume");
    });
}

#[test]
fn history_rewrite_ends_although_the_head_keeps_changing() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        let mut contents = build_history(&host).await;
        let session = host.open_session("a").await;
        let is_stopped = std::cell::Cell::new(false);
        // The lock always has a waiting checkpoint.
        let write_checkpoints = async |block| {
            while !is_stopped.get() {
                write_block(&session, block, 9).await;
                let edit = |_: &mut _| Ok::<_, ()>(());
                let checkpoint = session.get_volume().update_manifest(UpdateKind::Checkpoint, edit);
                checkpoint.await.unwrap().unwrap();
            }
        };
        let collect = async {
            host.run_gc().await;
            is_stopped.set(true);
        };
        futures::join!(collect, write_checkpoints(60), write_checkpoints(61));
        assert!(simulation.get_event_counts().contains_key("history_rewritten"));
        close_session(session).await;
        host.run_gc().await;
        contents[3][60..62].fill(9);
        assert_eq!(read_exports(&host).await, contents);
        assert_eq!(host.check_volume("a", true).await.report.problems, []);
    });
}
