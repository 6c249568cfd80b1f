//! Scheduled snapshots under right and wrong wall clocks.

use snapdisk_catalog::schedule::{DEFAULT_SCHEDULE, validate_schedule};
use snapdisk_catalog::{Edit, MAX_SNAPSHOT_COUNT, Precondition, Router, UserEdit};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::{Manifest, Schedule};
use snapdisk_sim_runtime::Simulation;

use crate::host::*;

const DAY: u64 = 24 * 3600;

/// Runs `test` on a manifest with the snapshot `manual`, and a function that runs its schedule at
/// noon of a day after its creation and returns the names of its snapshots.
fn run_schedule_test(test: impl FnOnce(&mut dyn FnMut(i64) -> Vec<String>)) {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.runtime.sleep(std::time::Duration::from_secs(DAY / 2)).await;
        host.create_volume("a").await;
        host.apply_edit(
            "a",
            UserEdit::CreateSnapshot {
                name: "manual".into(),
                precondition: Precondition::None,
                is_temporary: false,
            },
        )
        .await
        .unwrap();
        let mut manifest: Manifest = host.find_volume("a").await.value;
        test(&mut |day| {
            let unix_seconds =
                manifest.created_at_unix_seconds.saturating_add_signed(day * DAY as i64);
            let edit = Edit::RunSchedule {
                cluster_schedule: DEFAULT_SCHEDULE,
                unix_seconds,
                store_unix_seconds: None,
                is_expiry_enabled: true,
            };
            edit.apply(&host.runtime, &mut manifest).unwrap();
            manifest.iterate_visible_snapshots().map(|snapshot| snapshot.name.clone()).collect()
        });
    });
}

#[test]
fn one_snapshot_a_day_is_kept_for_30_days() {
    run_schedule_test(|run_schedule| {
        assert_eq!(run_schedule(0), ["manual"]);
        for day in 1..=60 {
            let names = run_schedule(day);
            assert_eq!((names.len() as i64, &*names[0]), (1 + day.min(30), "manual"));
            assert_eq!(run_schedule(day), names);
        }
        assert!(run_schedule(60)[1].starts_with("auto-20300201T12"));
    });
}

#[test]
fn a_wrong_clock_expires_one_snapshot_and_blocks_none() {
    for wrong_day in [10_000, -10_000] {
        run_schedule_test(|run_schedule| {
            let history = (1..=30).map(&mut *run_schedule).last().unwrap();
            for _ in 0..50 {
                assert_eq!(run_schedule(wrong_day)[1..30], history[2..]);
            }
            assert!(run_schedule(31).last().unwrap().starts_with("auto-20300201T"));
        });
    }
}

#[test]
fn full_list_of_snapshots_stops_neither_the_schedule_nor_its_expiry() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        host.create_volume("a").await;
        host.apply_edit(
            "a",
            UserEdit::CreateSnapshot {
                name: "manual".into(),
                precondition: Precondition::None,
                is_temporary: false,
            },
        )
        .await
        .unwrap();
        let mut manifest: Manifest = host.find_volume("a").await.value;
        // Returns whether a snapshot was created, and the number of expired ones.
        let run_schedule = |manifest: &mut Manifest, day, retained_days| {
            let edit = Edit::RunSchedule {
                cluster_schedule: Schedule {
                    interval_seconds: DAY,
                    retention_seconds: retained_days * DAY,
                },
                unix_seconds: manifest.created_at_unix_seconds + day * DAY,
                store_unix_seconds: None,
                is_expiry_enabled: true,
            };
            let created = edit.apply(&host.runtime, manifest).unwrap();
            (created.is_some(), manifest.snapshots.iter().filter(|old| old.is_retired).count())
        };
        for day in 1..=3 {
            assert_eq!(run_schedule(&mut manifest, day, 3), (true, 0));
        }
        let manual = manifest.snapshots[0].clone();
        manifest.snapshots.resize(MAX_SNAPSHOT_COUNT, manual.clone());
        assert_eq!(run_schedule(&mut manifest, 4, 3), (true, 1));
        manifest.snapshots.resize(2 * MAX_SNAPSHOT_COUNT, manual);
        assert_eq!(run_schedule(&mut manifest, 5, 1), (false, 3));
    });
}

#[test]
fn schedules_that_keep_nothing_or_too_much_are_invalid() {
    let is_valid = |interval_seconds, retention_seconds| {
        validate_schedule(Schedule { interval_seconds, retention_seconds }).is_ok()
    };
    assert!(is_valid(0, 0) && is_valid(DAY, DAY) && is_valid(u64::MAX, u64::MAX));
    assert!(!is_valid(DAY, DAY - 1) && !is_valid(1, 30 * DAY));
}

#[test]
fn longer_interval_expires_each_snapshot_only_after_its_retention() {
    const HOUR: u64 = 3600;
    const RETENTION: u64 = 7 * DAY;
    for is_volume_schedule in [false, true] {
        Simulation::run(1, async |simulation| {
            let host = Fixture::start(&simulation).await.host;
            let mut manifest = host.create_volume("a").await;
            for hour in 0..22 * 24 {
                let interval_seconds = if hour < 7 * 24 { HOUR } else { RETENTION };
                let schedule = Schedule { interval_seconds, retention_seconds: RETENTION };
                manifest.schedule = is_volume_schedule.then_some(schedule);
                let cluster_schedule = if is_volume_schedule { DEFAULT_SCHEDULE } else { schedule };
                let unix_seconds = manifest.created_at_unix_seconds + hour * HOUR;
                let edit = Edit::RunSchedule {
                    cluster_schedule,
                    unix_seconds,
                    store_unix_seconds: None,
                    is_expiry_enabled: true,
                };
                edit.apply(&host.runtime, &mut manifest).unwrap();
                for expired in manifest.snapshots.extract_if(.., |snapshot| snapshot.is_retired) {
                    let age = unix_seconds - expired.created_at_unix_seconds;
                    assert!(age >= RETENTION, "{} expired after {age} s", expired.name);
                }
            }
            assert!(manifest.snapshots.len() <= 2, "{:?}", manifest.snapshots);
        });
    }
}

#[test]
fn wrong_date_after_a_longer_interval_expires_at_most_one_snapshot() {
    const HOUR: u64 = 3600;
    for (long_interval, wrong_day) in [(DAY, 100), (DAY, -100), (7 * DAY, 100), (7 * DAY, -100)] {
        Simulation::run(1, async |simulation| {
            let host = Fixture::start(&simulation).await.host;
            let mut manifest = host.create_volume("a").await;
            let start = manifest.created_at_unix_seconds;
            let wrong_date = start.saturating_add_signed(wrong_day * DAY as i64);
            let runs = (1..=100).map(|hour| (HOUR, start + hour * HOUR));
            for (interval_seconds, unix_seconds) in runs.chain([(long_interval, wrong_date); 5]) {
                let cluster_schedule = Schedule { interval_seconds, retention_seconds: 7 * DAY };
                let edit = Edit::RunSchedule {
                    cluster_schedule,
                    unix_seconds,
                    store_unix_seconds: None,
                    is_expiry_enabled: true,
                };
                edit.apply(&host.runtime, &mut manifest).unwrap();
            }
            let count = manifest.iterate_visible_snapshots().count();
            assert!(count >= 100, "{count} snapshots remain");
        });
    }
}

#[test]
fn wrong_date_that_crosses_a_period_boundary_expires_no_history() {
    const INTERVAL: u64 = 1800;
    for (retention_seconds, wrong_day) in [(INTERVAL, 1), (2 * INTERVAL, 1), (2 * INTERVAL, -1)] {
        Simulation::run(1, async |simulation| {
            let host = Fixture::start(&simulation).await.host;
            let mut manifest = host.create_volume("a").await;
            // The periods of this volume start at multiples of the interval.
            manifest.id = VolumeId(0);
            let start = manifest.created_at_unix_seconds.next_multiple_of(INTERVAL);
            let wrong_date = start.saturating_add_signed(wrong_day * DAY as i64);
            let mut run_schedule = |interval_seconds, unix_seconds| {
                let cluster_schedule = Schedule { interval_seconds, retention_seconds };
                let edit = Edit::RunSchedule {
                    cluster_schedule,
                    unix_seconds,
                    store_unix_seconds: None,
                    is_expiry_enabled: true,
                };
                edit.apply(&host.runtime, &mut manifest).unwrap();
                manifest.iterate_visible_snapshots().count()
            };
            assert_eq!((1..=20).map(|second| run_schedule(1, start + second)).last(), Some(20));
            for unix_seconds in wrong_date - 5..wrong_date + 5 {
                let count = run_schedule(INTERVAL, unix_seconds);
                assert!(count >= 20, "{count} snapshots remain");
            }
            let counts =
                (1..=3).map(|period| run_schedule(INTERVAL, wrong_date + period * INTERVAL));
            assert_eq!(counts.last(), Some((retention_seconds / INTERVAL) as usize));
        });
    }
}

#[test]
fn schedule_continues_after_a_backward_clock_step() {
    run_schedule_test(|run_schedule| {
        for (index, day) in (1..=10).chain(3..=12).enumerate() {
            assert_eq!(run_schedule(day).len(), index + 2, "day {day}");
        }
    });
}

#[test]
fn two_alternating_clocks_create_one_snapshot_each() {
    run_schedule_test(|run_schedule| {
        let names = [1, 100].repeat(10).into_iter().map(run_schedule).fold(Vec::new(), |_, it| it);
        assert_eq!(names.len(), 3);
    });
}

#[test]
fn delayed_snapshot_of_a_released_volume_is_not_dated_before_its_writes() {
    Simulation::run(1, async |simulation| {
        let host = Fixture::start(&simulation).await.host;
        let read_clock = || host.runtime.get_unix_time().as_secs();
        host.create_volume("a").await;
        host.runtime.sleep(std::time::Duration::from_secs(DAY + DAY / 2)).await;
        let edit = Edit::RunSchedule {
            cluster_schedule: DEFAULT_SCHEDULE,
            unix_seconds: read_clock(),
            store_unix_seconds: None,
            is_expiry_enabled: true,
        };
        host.runtime.sleep(std::time::Duration::from_secs(30)).await;
        let written_at = read_clock();
        host.write_blocks("a", 0..BLOCK_COUNT, 1).await;
        let snapshot = host.edit_volume(host.find_volume("a").await, edit).await.unwrap().unwrap();
        assert!(snapshot.created_at_unix_seconds >= written_at, "{written_at}: {snapshot:?}");
    });
}
