//! Open bugs at peak load. Each test expects the symptom of its bug.

use std::cell::RefCell;

use snapdisk_api::DurabilityClass;

use super::{
    Event, Fleet, SATURATION_EVENTS, create_large_fleet, create_saturated_fleet, expect_low_median,
};

#[test]
#[should_panic(expected = "commits stayed slow after the outage of 30 s")]
fn commits_end_soon_after_an_outage_of_slow_shards() {
    let fleet = Fleet {
        server_count: 8,
        volumes_per_server: 8,
        durability: DurabilityClass::Store,
        commits_per_second: 1.0,
        reads_per_second: 3.0,
        configure: |config| config.object_cache.memory_cache_bytes = 64 << 10,
        shard_count: 2,
        shard_bytes_per_second: 930_000,
    };
    // One run in eight has a commit of over 5 s before the outage.
    let runs = RefCell::new(Vec::new());
    for seed in 1..=8 {
        fleet.run_seeded_events(seed, &[Event::Wait(30), Event::StoreOutage], |outcomes| {
            let [normal_ms, max_ms] =
                [0, 1].map(|it| outcomes[it].latencies.get_percentile_ms(100.0));
            runs.borrow_mut().push((normal_ms > 5000.0, outcomes[1].settled_seconds, max_ms));
        });
    }
    let runs = runs.into_inner();
    let overloaded_count = runs.iter().filter(|(is_overloaded, ..)| *is_overloaded).count();
    assert!(overloaded_count < 4, "the shards are too slow for the load in half of the seeds");
    // An overloaded seed must not supply the expected symptom.
    for &(_, seconds, _) in runs.iter().filter(|(is_overloaded, ..)| !is_overloaded) {
        assert!(seconds <= 45, "commits stayed slow after the outage of 30 s: until {seconds} s");
    }
    for (_, seconds, max_ms) in runs {
        assert!(seconds <= 45, "an overloaded seed has settled only after {seconds} s");
        assert!(max_ms <= 35_000.0, "a commit outlasted the outage of 30 s: {max_ms} ms");
    }
}

#[test]
fn no_commit_starves_on_shards_that_an_outage_has_saturated() {
    for seed in 0..16 {
        create_saturated_fleet().run_seeded_events(seed, &SATURATION_EVENTS, |outcomes| {
            expect_low_median(outcomes, seed);
            for outcome in &outcomes[2..] {
                let max_ms = outcome.latencies.get_percentile_ms(100.0);
                assert!(
                    max_ms <= 40_000.0,
                    "a commit outlasted the outage of 30 s by over 10 s: {max_ms} ms in seed {seed}"
                );
            }
        });
    }
}

/// After the restart, one server has nearly all volumes. About one seed of 16 is within the limit.
#[test]
#[should_panic(expected = "a read outlasted the outage of 30 s by over 30 s")]
fn reads_end_soon_after_an_outage_of_saturated_shards() {
    for seed in 0..4 {
        create_saturated_fleet().run_seeded_events(seed, &SATURATION_EVENTS, |outcomes| {
            let max_ms = outcomes[2].max_read_ms.max(outcomes[3].max_read_ms);
            assert!(
                max_ms <= 60_000.0,
                "a read outlasted the outage of 30 s by over 30 s: {max_ms} ms in seed {seed}"
            );
        });
    }
}

/// The large fleet's load on each server and shard. All successors read the lost logs at once.
#[test]
#[should_panic(expected = "LoseNeighbours(12) stalled a commit")]
fn busy_volumes_recover_from_the_loss_of_neighbours() {
    let fleet =
        Fleet { server_count: 25, shard_count: 5, ..create_large_fleet(DurabilityClass::Store) };
    fleet.check_stalls(&[(Event::Wait(30), 1.0), (Event::LoseNeighbours(12), 3.0)]);
}

/// The partition starts under 2 s after the last lost server has restarted. With `Event::Wait(5)`
/// before it, the stall is within the limit.
#[test]
#[should_panic(expected = "a commit outlasted its replica set's outage by over 3 s")]
fn replicated_volumes_recover_if_a_partition_follows_the_restart_of_their_sets() {
    let fleet = Fleet {
        server_count: 24,
        volumes_per_server: 10,
        shard_count: 2,
        ..create_large_fleet(DurabilityClass::Replicated)
    };
    let events = [Event::Wait(5), Event::LoseNeighbours(15), Event::Partition(5)];
    // About half of the seeds show the stall.
    for seed in 1..=16 {
        fleet.run_seeded_events(seed, &events, |outcomes| {
            let stall_ms = outcomes[1].max_stall_ms;
            assert!(
                stall_ms <= 3000.0,
                "a commit outlasted its replica set's outage by over 3 s: {stall_ms} ms in seed {seed}"
            );
        });
    }
}
