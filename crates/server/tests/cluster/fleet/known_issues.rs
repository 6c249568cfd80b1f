//! Open bugs at peak load. Each test expects the symptom of its bug.

use snapdisk_api::DurabilityClass;

use super::{Event, Fleet};

#[test]
#[should_panic(expected = "a commit outlasted the outage of 30 s")]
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
    fleet.run_events(&[Event::Wait(30), Event::StoreOutage], |outcomes| {
        let [normal_ms, max_ms] = [0, 1].map(|it| outcomes[it].latencies.get_percentile_ms(100.0));
        assert!(normal_ms <= 5000.0, "the shards are too slow for the load: {normal_ms} ms");
        assert!(max_ms <= 35_000.0, "a commit outlasted the outage of 30 s: {max_ms} ms");
    });
}
