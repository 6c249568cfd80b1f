//! Names, forks, restores and repeated requests.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{ApiError, ErrorCode, PageRequest};
use snapdisk_catalog::{
    Edit, MAX_SNAPSHOT_COUNT, Precondition, UnsavedWrites, UserEdit, find_volume, list_index_page,
    read_listed_manifest,
};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::manifest::{Attachment, GatewayPosition};
use snapdisk_format::{AttachmentId, BLOCK_SIZE};
use snapdisk_maintenance::list_changed_ranges;
use snapdisk_sim_runtime::Simulation;

use crate::host::*;

const DELETE: UserEdit = UserEdit::Delete { with_snapshots: true, force: false };

#[test]
fn one_of_concurrent_creations_gets_the_name() {
    Simulation::run(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let host = &fixture.host;
        let create = |_| host.creator.create_volume(host.draw_request_id(), "a", SIZE_BYTES);
        let results = join_all((0..8).map(create)).await;
        let (created, refused): (Vec<_>, Vec<_>) = results.into_iter().partition(Result::is_ok);
        assert_eq!(created, [Ok(host.find_volume("a").await.value)]);
        assert!(
            refused
                .into_iter()
                .all(|result| ApiError::from(result.unwrap_err()).code == ErrorCode::AlreadyExists)
        );
        host.delete_volume("a").await;
        host.run_gc().await;
        fixture.assert_only_tombstones_remain().await;
    });
}

#[test]
fn invalid_requests_are_refused() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        for (name, size_bytes) in
            [("../a", 512), ("a@b", 512), ("a", 0), ("a", 513), ("a", 1 << 51)]
        {
            let result = host.creator.create_volume(host.draw_request_id(), name, size_bytes).await;
            assert_eq!(
                ApiError::from(result.unwrap_err()).code,
                ErrorCode::InvalidArgument,
                "{name} {size_bytes}"
            );
        }
        host.create_volume("a").await;
        host.create_snapshot("a", "s").await;
        let _session = host.open_session("a").await;
        for (edit, expected_code) in [
            (UserEdit::Resize { size_bytes: 512 }, ErrorCode::FailedPrecondition),
            (
                UserEdit::CreateSnapshot {
                    name: "s".into(),
                    precondition: Precondition::None,
                    is_temporary: false,
                },
                ErrorCode::AlreadyExists,
            ),
            (
                UserEdit::CreateSnapshot {
                    name: String::new(),
                    precondition: Precondition::None,
                    is_temporary: false,
                },
                ErrorCode::InvalidArgument,
            ),
            (UserEdit::DeleteSnapshot { name: "t".into() }, ErrorCode::NotFound),
            (
                UserEdit::Restore {
                    snapshot: "s".into(),
                    unsaved_writes: UnsavedWrites::Keep,
                    precondition: Precondition::None,
                },
                ErrorCode::InUse,
            ),
            (DELETE, ErrorCode::InUse),
            (
                UserEdit::Delete { with_snapshots: false, force: true },
                ErrorCode::FailedPrecondition,
            ),
        ] {
            assert_eq!(
                host.apply_edit("a", edit.clone()).await.unwrap_err().code,
                expected_code,
                "{edit:?}"
            );
        }
        host.apply_edit("a", UserEdit::Delete { with_snapshots: true, force: true }).await.unwrap();
        assert_eq!(
            ApiError::from(find_volume(&host.store, "a").await.unwrap_err()).code,
            ErrorCode::NotFound
        );
    });
}

#[test]
fn snapshots_are_refused_during_a_replay_and_at_the_limit() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("a").await;
        host.fork_volume("a", None, "b").await.unwrap();
        let manifest = host.find_volume("a").await.value;
        let snapshot = Edit::User(
            host.draw_request_id(),
            UserEdit::CreateSnapshot {
                name: "s".into(),
                precondition: Precondition::None,
                is_temporary: false,
            },
        );
        for edit in [&snapshot, &Edit::CreateForkSource] {
            let mut replaying = manifest.clone();
            let position =
                GatewayPosition { attachment: AttachmentId(1), write_number: 1, write_hash: None };
            replaying.attachment = Some(Attachment {
                is_replay_pending: true,
                ..Attachment::new(position, "h".into())
            });
            assert!(
                ApiError::from(edit.apply(&host.runtime, &mut replaying).unwrap_err())
                    .is_retryable()
            );
        }
        let mut full = manifest.clone();
        full.snapshots.resize(MAX_SNAPSHOT_COUNT, manifest.snapshots[0].clone());
        assert_eq!(
            ApiError::from(snapshot.apply(&host.runtime, &mut full).unwrap_err()).code,
            ErrorCode::LimitExceeded
        );
    });
}

#[test]
fn late_duplicates_have_no_effect() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        let [create_id, snapshot_id, restore_id, delete_id] =
            [(); 4].map(|()| host.draw_request_id());
        let create = || host.creator.create_volume(create_id, "a", SIZE_BYTES);
        let snapshot = || {
            host.send_request(
                snapshot_id,
                "a",
                UserEdit::CreateSnapshot {
                    name: "s".into(),
                    precondition: Precondition::None,
                    is_temporary: false,
                },
            )
        };
        let restore = || {
            host.send_request(
                restore_id,
                "a",
                UserEdit::Restore {
                    snapshot: "s".into(),
                    unsaved_writes: UnsavedWrites::Keep,
                    precondition: Precondition::None,
                },
            )
        };

        assert_eq!(create().await.unwrap(), create().await.unwrap());
        host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
        assert_eq!(snapshot().await.unwrap(), snapshot().await.unwrap());
        let (first_volume, first_snapshot) = (create().await.unwrap(), snapshot().await.unwrap());
        host.write_blocks("a", 0..BLOCK_COUNT, 2).await;
        let old_token = host.find_volume("a").await.token;
        let backup = restore().await.unwrap().unwrap();
        assert_ne!(host.find_volume("a").await.token, old_token);
        assert_eq!(host.read_values("a").await, [1; BLOCK_COUNT]);
        assert_eq!(host.read_values(&format!("a@{}", backup.name)).await, [2; BLOCK_COUNT]);

        host.write_blocks("a", 0..BLOCK_COUNT, 3).await;
        let session = host.open_session("a").await;
        assert_eq!(restore().await.unwrap(), Some(backup));
        close_session(session).await;
        assert_eq!(host.read_values("a").await, [3; BLOCK_COUNT]);

        for _ in 0..2 {
            host.send_request(delete_id, "a", DELETE).await.unwrap();
        }
        host.run_gc().await;
        create().await.unwrap();
        assert!(find_volume(&host.store, "a").await.is_err());

        let successor = host.create_volume("a").await;
        host.send_request(delete_id, "a", DELETE).await.unwrap();
        assert_eq!(snapshot().await.unwrap().unwrap().id, first_snapshot.unwrap().id);
        assert_eq!(create().await.unwrap().id, first_volume.id);
        assert_eq!(host.find_volume("a").await.value, successor);
    });
}

#[test]
fn concurrent_requests_on_a_faulty_store_have_their_effect_once() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let host = &fixture.host;
            host.create_volume("a").await;
            fixture.faulty.set_config(FaultConfig {
                jitter: LATENCY,
                applied_error_probability: 0.2,
                late_probability: 0.1,
                duplicate_probability: 0.2,
                ..FaultConfig::with_latency(LATENCY)
            });
            let ids = [(); 6].map(|()| host.draw_request_id());
            join_all((0..12).map(async |index| {
                let (id, name) = (ids[index / 2], format!("n{}", index / 2));
                host.send_request(
                    id,
                    "a",
                    UserEdit::CreateSnapshot {
                        name: name.clone(),
                        precondition: Precondition::None,
                        is_temporary: false,
                    },
                )
                .await
                .unwrap();
                let fork = host.send_fork_request(id, "a", Some(&name), &name).await.unwrap();
                assert_eq!(fork.id, host.find_volume(&name).await.id);
            }))
            .await;
            assert_eq!(host.find_volume("a").await.snapshots.len(), ids.len());
        });
    }
}

#[test]
fn a_fork_that_crashes_at_any_step_leaves_nothing_behind() {
    for (step, is_retried) in (0..9).flat_map(|step| [(step, false), (step, true)]) {
        Simulation::run(1, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let host = &fixture.host;
            host.create_volume("a").await;
            host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
            let id = host.draw_request_id();
            let fork = || host.send_fork_request(id, "a", None, "b");
            drop(host.runtime.timeout(LATENCY * step + LATENCY / 4, fork()).await);
            host.runtime.sleep(LATENCY).await;
            if is_retried {
                fork().await.unwrap();
            }
            host.delete_volume("a").await;
            host.run_gc().await;
            if find_volume(&host.store, "b").await.is_ok() {
                assert_eq!(host.read_values("b").await, [1; BLOCK_COUNT]);
                host.delete_volume("b").await;
                host.run_gc().await;
            } else {
                assert!(!is_retried);
            }
            fixture.assert_only_tombstones_remain().await;
        });
    }
}

#[test]
fn live_forks_contain_unflushed_writes_and_share_snapshots() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("a").await;
        let session = host.open_session("a").await;
        join_all((1..=40).map(async |index| {
            host.runtime.sleep(Duration::from_millis(5) * index as u32).await;
            write_block(&session, index, 7).await;
            let name = format!("f{index}");
            host.fork_volume("a", None, &name).await.unwrap();
            assert_eq!(host.read_values(&name).await[index], 7);
        }))
        .await;
        let manifest = host.find_volume("a").await;
        assert!(manifest.snapshots.len() <= 4, "{} snapshots", manifest.snapshots.len());
        assert_eq!(manifest.iterate_visible_snapshots().count(), 0);
    });
}

#[test]
fn pages_list_each_ready_volume_once_in_order() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        let mut names: Vec<_> = (0..120).map(|index| format!("v{index}")).collect();
        join_all(names.iter().map(|name| host.create_volume(name))).await;
        join_all(names.split_off(100).iter().map(|name| host.delete_volume(name))).await;
        names.sort();
        for limit in [1, 7, 1000] {
            let mut request = PageRequest { cursor: None, limit: Some(limit) };
            let mut listed = Vec::new();
            while listed.is_empty() || request.cursor.is_some() {
                let page = list_index_page(&host.store, &request).await.unwrap();
                assert!(page.items.len() <= limit as usize);
                for entry in page.items {
                    let manifest = read_listed_manifest(&host.store, &entry).await.unwrap();
                    listed.extend(manifest.map(|manifest| manifest.name));
                }
                request.cursor = page.next_cursor;
            }
            assert_eq!(listed, names);
        }
        let request = PageRequest { cursor: Some("../a!1".into()), limit: None };
        assert!(list_index_page(&host.store, &request).await.is_err());
    });
}

#[test]
fn diff_pages_list_the_changed_ranges() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("a").await;
        host.write_blocks("a", 0..40, 1).await;
        host.create_snapshot("a", "old").await;
        host.write_blocks("a", [3, 7, 8, 9, 39, 40], 2).await;
        host.write_blocks("a", [20, 60], 0).await;
        host.create_snapshot("a", "new").await;
        let snapshots = host.find_volume("a").await.value.snapshots;
        let mut request = PageRequest { cursor: None, limit: Some(3) };
        for expected in [&[(3, 1), (7, 3), (20, 1)][..], &[(39, 2)]] {
            let page =
                list_changed_ranges(&host.object_cache, &snapshots[0], &snapshots[1], &request)
                    .await
                    .unwrap();
            let get_blocks = |bytes| bytes / BLOCK_SIZE as u64;
            let ranges =
                page.items.iter().map(|range| (get_blocks(range.offset), get_blocks(range.length)));
            assert_eq!(ranges.collect::<Vec<_>>(), expected);
            request.cursor = page.next_cursor;
        }
        assert_eq!(request.cursor, None);
    });
}

#[test]
fn empty_listing_does_not_free_a_name_whose_record_is_lost() {
    Simulation::run(1, async |simulation| {
        let Fixture { host, faulty, .. } = Fixture::start(&simulation).await;
        let original = host.create_volume("a").await;
        host.store.delete(&[snapdisk_format::catalog::get_name_key("a")]).await.unwrap();
        let healthy = snapdisk_emulator::FaultConfig::with_latency(LATENCY);
        let mut faults = healthy.clone();
        faults.empty_listing_probability = 1.0;
        faulty.set_config(faults);
        let end_faults = async {
            host.runtime.sleep(LATENCY * 20).await;
            faulty.set_config(healthy);
        };
        let creation = host.creator.create_volume(host.draw_request_id(), "a", SIZE_BYTES);
        let (result, ()) = futures::join!(creation, end_faults);
        assert_eq!(ApiError::from(result.unwrap_err()).code, ErrorCode::AlreadyExists);
        assert_eq!(host.find_volume("a").await.id, original.id);
    });
}

#[test]
fn backup_that_lacks_writes_has_no_token() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("a").await;
        host.create_snapshot("a", "s").await;
        for (unsaved_writes, has_token) in
            [(UnsavedWrites::Keep, true), (UnsavedWrites::Discard, false)]
        {
            let token = host.find_volume("a").await.token;
            let restore = UserEdit::Restore {
                snapshot: "s".into(),
                unsaved_writes,
                precondition: Precondition::None,
            };
            let backup = host.apply_edit("a", restore).await.unwrap().unwrap();
            assert_eq!(backup.token, has_token.then_some(token));
            assert_eq!(host.find_volume("a").await.snapshots.last(), Some(&backup));
        }
    });
}
