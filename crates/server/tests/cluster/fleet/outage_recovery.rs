//! The time until latencies are normal after a store outage, with and without a request limit.

use super::*;

const BASELINE_SECONDS: u64 = 40;
const OUTAGE_SECONDS: u64 = 30;
const RECOVERY_SECONDS: u64 = 40;
/// Latencies count as normal once they have been so for this many consecutive seconds.
const NORMAL_SECONDS: u64 = 5;

struct Scenario {
    durability: DurabilityClass,
    /// The store's limit on requests, as a multiple of the rate before the outage.
    request_limit_factor: Option<f64>,
    max_recovery_seconds: u64,
}

/// The memory cache replaces the disk cache, which these servers lack.
fn configure_server(config: &mut ServerConfig) {
    config.cluster.failure_domain = Some(config.name.clone());
    config.object_cache.memory_cache_bytes = 512 << 20;
}

fn merge_seconds(timeline: &Timeline, seconds: Range<u64>) -> Latencies {
    let mut latencies = Latencies::default();
    timeline.range(seconds).for_each(|(_, sample)| latencies.merge(sample));
    latencies
}

fn check_recovery(scenario: Scenario) {
    let Scenario { durability, request_limit_factor, max_recovery_seconds } = scenario;
    run_seed(SEED, 3, 1, configure_server, async |cluster| {
        let runtime = &cluster.runtime;
        let volumes = join_all((0..24).map(|it| attach_new_volume(cluster, it, durability))).await;
        let load = CommitLoad {
            metric: "commit",
            arrivals: Arrivals::Poisson,
            commits_per_second: 10.0,
            reads_per_second: 10.0,
            mean_commit_bytes: 10 << 10,
            has_fua_write: false,
            max_commits_in_flight: 128,
            duration: Duration::from_secs(BASELINE_SECONDS + OUTAGE_SECONDS + RECOVERY_SECONDS),
            seed: SEED,
        };
        let (recorder, start) = (Recorder::new(runtime), runtime.get_unix_time().as_secs());
        let measure_request_rate = async |seconds: u64| {
            let earlier_count = count_requests(cluster);
            cluster.sleep(seconds as f64).await;
            (count_requests(cluster) - earlier_count) / seconds
        };
        let run_outage = async {
            cluster.sleep((BASELINE_SECONDS / 2) as f64).await;
            let normal_rate = measure_request_rate(BASELINE_SECONDS / 2).await;
            cluster.set_shard_faults(FaultConfig { is_unavailable: true, ..Default::default() });
            let outage_rate = measure_request_rate(OUTAGE_SECONDS).await;
            let max_requests_per_second =
                request_limit_factor.map(|factor| (normal_rate as f64 * factor) as u32);
            cluster.set_shard_faults(FaultConfig { max_requests_per_second, ..Default::default() });
            let recovery_rate = measure_request_rate(RECOVERY_SECONDS).await;
            println!(
                "requests a second: {normal_rate} before, {outage_rate} during and \
                 {recovery_rate} after the outage"
            );
        };
        let loads = join_all(volumes.iter().map(|(target, _)| load.run(target, &recorder)));
        futures::join!(loads, run_outage).0.into_iter().for_each(Result::unwrap);

        let outage_start = start + BASELINE_SECONDS;
        let (outage_end, mut slow_offsets) = (outage_start + OUTAGE_SECONDS, Vec::new());
        let metrics = recorder.into_measurements().metrics;
        for name in ["commit", "read"] {
            let get_p99_ms =
                |seconds| merge_seconds(&metrics[name].timeline, seconds).get_percentile_ms(99.0);
            let normal_ms = get_p99_ms(outage_start - BASELINE_SECONDS / 2..outage_start);
            let seconds = outage_end..outage_end + RECOVERY_SECONDS;
            let p99s_ms = Vec::from_iter(seconds.map(|second| get_p99_ms(second..second + 1)));
            println!("{name} p99: {normal_ms:.0} ms before the outage, then {p99s_ms:.0?}");
            let is_slow = |&(_, ms): &(u64, f64)| ms == 0.0 || ms > 2.0 * normal_ms + 10.0;
            slow_offsets.extend((0..).zip(p99s_ms).filter(is_slow).map(|(offset, _)| offset));
        }
        let is_normal_from = |start: &u64| {
            !slow_offsets.iter().any(|it| (*start..start + NORMAL_SECONDS).contains(it))
        };
        let recovery_seconds = (0..).find(is_normal_from).unwrap();
        assert!(recovery_seconds <= max_recovery_seconds, "recovered after {recovery_seconds} s");
    });
}

#[test]
fn store_volumes_recover_from_an_outage() {
    let durability = DurabilityClass::Store;
    check_recovery(Scenario { durability, request_limit_factor: None, max_recovery_seconds: 6 });
}

#[test]
fn store_volumes_recover_from_an_outage_under_a_request_limit() {
    let (durability, request_limit_factor) = (DurabilityClass::Store, Some(1.5));
    check_recovery(Scenario { durability, request_limit_factor, max_recovery_seconds: 10 });
}

#[test]
fn replicated_volumes_recover_from_an_outage() {
    let durability = DurabilityClass::Replicated;
    check_recovery(Scenario { durability, request_limit_factor: None, max_recovery_seconds: 6 });
}

#[test]
fn replicated_volumes_recover_from_an_outage_under_a_request_limit() {
    let (durability, request_limit_factor) = (DurabilityClass::Replicated, Some(1.5));
    check_recovery(Scenario { durability, request_limit_factor, max_recovery_seconds: 10 });
}

/// The store has spare capacity, so its latency does not depend on the reads.
#[test]
fn reads_do_not_starve_if_the_store_is_slower_after_an_outage() {
    let disable_cache = |config: &mut ServerConfig| config.object_cache.memory_cache_bytes = 0;
    run_seed(SEED, 2, 1, disable_cache, async |cluster| {
        let attach = |index| attach_new_volume(cluster, index, DurabilityClass::Store);
        let volumes = join_all((0..16).map(attach)).await;
        let load = CommitLoad {
            metric: "commit",
            arrivals: Arrivals::Poisson,
            commits_per_second: 2.0,
            reads_per_second: 5.0,
            mean_commit_bytes: 4 << 10,
            has_fua_write: false,
            max_commits_in_flight: 128,
            duration: Duration::from_secs(80),
            seed: SEED,
        };
        let recorder = Recorder::new(&cluster.runtime);
        let run_outage = async {
            cluster.sleep(10.0).await;
            cluster.set_shard_faults(FaultConfig { is_unavailable: true, ..Default::default() });
            cluster.sleep(10.0).await;
            cluster.set_shard_faults(FaultConfig::default());
            cluster.sleep(15.0).await;
            cluster.shards[0].set_config(FaultConfig::with_latency(Duration::from_millis(120)));
            cluster.runtime.get_unix_time().as_secs()
        };
        let loads = join_all(volumes.iter().map(|(target, _)| load.run(target, &recorder)));
        let (results, slow_start) = futures::join!(loads, run_outage);
        results.into_iter().for_each(Result::unwrap);
        let metrics = recorder.into_measurements().metrics;
        let latencies = merge_seconds(&metrics["read"].timeline, slow_start..u64::MAX);
        let [median_ms, max_ms] = [50.0, 100.0].map(|it| latencies.get_percentile_ms(it));
        println!("reads: median {median_ms:.0} ms, longest {max_ms:.0} ms");
        assert!(max_ms < 5000.0, "a read took {max_ms} ms");
    });
}
