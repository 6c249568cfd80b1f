//! Failures at peak load, through gateways, on a sharded store of limited bandwidth.

mod attachments;
mod known_issues;
mod noisy_machines;
mod outage_recovery;
mod rebalancing;
mod slow_servers;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_api::{CreateVolumeRequest, DurabilityClass, RequestId};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::NbdUri;
use snapdisk_runtime::{Runtime, Task};
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::Operation;
use snapdisk_workload::Pattern;
use snapdisk_workload::load::{
    Arrivals, CommitLoad, Latencies, Recorder, Target, TargetConfig, verify_written_data,
};

use crate::harness::{Cluster, Node, VOLUME_BYTES, run_seed};

const GATEWAY_HOST: &str = "gateway";
const REBALANCE_INTERVAL: Duration = Duration::from_secs(5);
const SEED: u64 = 1;

#[derive(Clone, Copy)]
struct Fleet {
    server_count: usize,
    volumes_per_server: usize,
    durability: DurabilityClass,
    commits_per_second: f64,
    reads_per_second: f64,
    configure: fn(&mut ServerConfig),
    shard_count: usize,
    shard_bytes_per_second: u64,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Wait(u64),
    Kill,
    /// For 30 s.
    Pause,
    /// These servers stop without closing their connections.
    Lose(usize),
    /// Like `Lose`, for consecutive members of the ring.
    LoseNeighbours(usize),
    /// These servers reach only the store and each other.
    Partition(usize),
    /// Like `Partition`, for consecutive members of the ring.
    PartitionNeighbours(usize),
    RollingRestart,
    /// For 30 s.
    StoreOutage,
    /// For 60 s, all keys of a shard share this limit of writes a second, as in a new S3 bucket.
    Throttle(u32),
    /// For this many seconds, all servers have short stalls, at rates that differ and shift.
    Noise(u64),
}

impl Event {
    /// Returns an upper bound on the time that it takes to apply the event and to recover from it.
    fn get_window_seconds(self, fleet: &Fleet) -> u64 {
        match self {
            Self::Wait(seconds) | Self::Noise(seconds) => seconds,
            Self::Kill
            | Self::Lose(_)
            | Self::LoseNeighbours(_)
            | Self::Partition(_)
            | Self::PartitionNeighbours(_) => 12,
            Self::Pause => 36,
            Self::RollingRestart => fleet.server_count as u64 * 35 / 100 + 8,
            Self::StoreOutage | Self::Throttle(_) => 60,
        }
    }
}

/// The clients' measurements during one event's window.
struct Outcome {
    latencies: Latencies,
    /// The longest commit, less the duration of a [`SetOutage`] of its volume.
    max_stall_ms: f64,
    max_read_ms: f64,
    /// The time from the start of the event until no commit takes over a second.
    settled_seconds: u64,
    fenced_count: u64,
    has_set_outage: bool,
}

/// The latencies of commits, by the Unix second of their completion.
type Timeline = BTreeMap<u64, Latencies>;

/// The longest operations of one volume in each Unix second, in milliseconds.
#[derive(Default)]
struct LatencyMaxima {
    commits: Vec<(u64, f64)>,
    reads: Vec<(u64, f64)>,
}

struct EventRecord {
    /// In Unix seconds.
    window: Range<u64>,
    fenced_count: u64,
    set_outage: SetOutage,
}

/// The absence of all members of some replica sets, whose volumes must wait for their return.
#[derive(Default)]
struct SetOutage {
    volume_indexes: Vec<usize>,
    /// In Unix time.
    period: Range<Duration>,
}

impl SetOutage {
    /// `second` is the Unix time at which the commit completed.
    fn contains_commit(&self, volume_index: usize, second: u64, latency_ms: f64) -> bool {
        self.volume_indexes.contains(&volume_index)
            && second >= self.period.start.as_secs()
            && second as f64 - latency_ms / 1000.0 < self.period.end.as_secs_f64()
    }
}

impl Fleet {
    fn create_faults(&self) -> FaultConfig {
        FaultConfig {
            max_bytes_per_second: NonZeroU64::new(self.shard_bytes_per_second),
            max_prefix_writes_per_second: Some(3500),
            max_prefix_reads_per_second: Some(5500),
            ..FaultConfig::default()
        }
    }

    /// Checks every read, and finally all written data. `check` gets the outcome of each event.
    fn run_events(&self, events: &[Event], check: impl Fn(&[Outcome])) {
        self.run_seeded_events(SEED, events, check);
    }

    fn run_seeded_events(&self, seed: u64, events: &[Event], check: impl Fn(&[Outcome])) {
        run_seed(seed, self.server_count, self.shard_count, self.configure, async |cluster| {
            let volume_count = self.server_count * self.volumes_per_server;
            let attach = |index| attach_new_volume(cluster, index, self.durability);
            let volumes = join_all((0..volume_count).map(attach)).await;
            cluster.set_shard_faults(self.create_faults());
            let seconds = events.iter().map(|event| event.get_window_seconds(self)).sum();
            let timeline = Arc::new(Mutex::new(Timeline::new()));
            let start_load = |(target, _): &(Arc<Target>, _)| {
                let (load, target) = (self.create_load(seconds, seed), target.clone());
                cluster.runtime.spawn(run_load(
                    cluster.runtime.clone(),
                    load,
                    target,
                    timeline.clone(),
                ))
            };
            let loads: Vec<_> = volumes.iter().map(start_load).collect();
            let mut records = Vec::new();
            for &event in events {
                eprintln!("{event:?} begins");
                records.push(self.run_event(cluster, event).await);
            }
            let maxima = join_all(loads).await;
            let timeline = std::mem::take(&mut *timeline.lock());
            // A backlog that outlasts the load belongs to the last event.
            records.last_mut().unwrap().window.end = u64::MAX;
            let outcomes = (events.iter().zip(&records)).map(|(&event, record)| {
                measure_outcome(
                    event,
                    record,
                    &timeline,
                    get_max_stall_ms(record, &records, &maxima),
                    get_max_read_ms(record, &maxima),
                )
            });
            check(&outcomes.collect::<Vec<_>>());
            let recorder = Recorder::new(&cluster.runtime);
            cluster.set_shard_faults(FaultConfig::default());
            for volumes in volumes.chunks(256) {
                let reads =
                    volumes.iter().map(|(target, _)| verify_written_data(target, &recorder));
                join_all(reads).await.into_iter().for_each(Result::unwrap);
            }
        });
    }

    /// Runs the events, each with a limit on its [`Outcome::max_stall_ms`].
    fn check_stalls(&self, limits_seconds: &[(Event, f64)]) {
        let events: Vec<_> = limits_seconds.iter().map(|&(event, _)| event).collect();
        self.run_events(&events, |outcomes| {
            for ((event, limit), outcome) in limits_seconds.iter().zip(outcomes) {
                let stall_ms = outcome.max_stall_ms;
                assert!(stall_ms <= limit * 1000.0, "{event:?} stalled a commit for {stall_ms} ms");
                let is_set_outage_expected = self.durability == DurabilityClass::Replicated
                    && matches!(event, Event::Lose(_) | Event::LoseNeighbours(_));
                assert!(
                    outcome.has_set_outage || !is_set_outage_expected,
                    "{event:?} spared each set"
                );
            }
        });
    }

    fn create_load(&self, seconds: u64, seed: u64) -> CommitLoad {
        CommitLoad {
            metric: "commit",
            arrivals: Arrivals::Periodic,
            commits_per_second: self.commits_per_second,
            reads_per_second: self.reads_per_second,
            mean_commit_bytes: 4 << 10,
            has_fua_write: false,
            max_commits_in_flight: 4,
            duration: Duration::from_secs(seconds),
            seed,
        }
    }

    /// Waits for `seconds`, during which the servers with `failed_indexes` are absent. Returns the
    /// volumes whose owner and its peers are all among them.
    async fn wait_during_failure(
        &self,
        cluster: &Cluster,
        failed_indexes: &[usize],
        seconds: f64,
    ) -> Vec<usize> {
        let failed_nodes = || failed_indexes.iter().map(|&index| &cluster.nodes[index]);
        let is_set_absent = |node: &&Node| {
            let peers = node.server.get_statistics().replication.peers;
            !peers.is_empty() && peers.iter().all(|peer| failed_nodes().any(|it| it.name == *peer))
        };
        let owners: Vec<_> = failed_nodes().filter(is_set_absent).map(|node| &node.name).collect();
        let check_owner = async |index| {
            // The other volumes have recovered by then, so these reads delay none.
            cluster.sleep(seconds - 2.0).await;
            let owner = cluster.get_owner_name(&format!("v{index}")).await?;
            owners.contains(&&owner).then_some(index)
        };
        let volume_count = self.server_count * self.volumes_per_server;
        let checks = join_all((0..volume_count).filter(|_| !owners.is_empty()).map(check_owner));
        let (indexes, ()) = futures::join!(checks, cluster.sleep(seconds));
        indexes.into_iter().flatten().collect()
    }

    async fn run_event(&self, cluster: &mut Cluster, event: Event) -> EventRecord {
        let runtime = cluster.runtime.clone();
        let end = runtime.now() + Duration::from_secs(event.get_window_seconds(self));
        let start_time = runtime.get_unix_time();
        let mut set_outage = SetOutage::default();
        let earlier_fenced_count = cluster.get_event_count("server_rejoined");
        // The failed servers are those with the most volumes.
        let mut indexes = Vec::from_iter(0..self.server_count);
        indexes.sort_by_key(|&index| std::cmp::Reverse(cluster.nodes[index].get_volume_count()));
        if let Event::LoseNeighbours(_) | Event::PartitionNeighbours(_) = event {
            let members = cluster.store.list_all("cluster/members/", None).await.unwrap();
            indexes.sort_by_key(|&index| {
                let infix = format!("!{}!", cluster.nodes[index].name);
                members.iter().position(|member| member.key.contains(&infix))
            });
        }
        let failure_time = runtime.get_unix_time();
        match event {
            Event::Wait(_) => {}
            Event::Noise(_) => noisy_machines::stall_servers(cluster, end).await,
            Event::Kill | Event::Lose(_) | Event::LoseNeighbours(_) => {
                let count = match event {
                    Event::Lose(count) | Event::LoseNeighbours(count) => count,
                    _ => 1,
                };
                for &index in &indexes[..count] {
                    match event {
                        Event::Kill => cluster.kill_node(index),
                        _ => cluster.nodes[index].process.pause(),
                    }
                }
                let volume_indexes =
                    self.wait_during_failure(cluster, &indexes[..count], 8.0).await;
                let restarts = indexes[..count].iter().map(|&index| {
                    cluster.kill_node(index);
                    cluster.start_node(index)
                });
                for (&index, node) in indexes.iter().zip(join_all(restarts).await) {
                    cluster.nodes[index] = node;
                }
                set_outage =
                    SetOutage { volume_indexes, period: failure_time..runtime.get_unix_time() };
            }
            Event::Pause => {
                cluster.nodes[indexes[0]].process.pause();
                cluster.sleep(30.0).await;
                cluster.nodes[indexes[0]].process.resume();
            }
            Event::Partition(count) | Event::PartitionNeighbours(count) => {
                let (minority, majority) = indexes.split_at(count);
                let set_blocked = |is_blocked| {
                    for &index in minority {
                        let name = &cluster.nodes[index].name;
                        cluster.network.set_route_blocked(GATEWAY_HOST, name, is_blocked);
                        cluster.network.set_route_blocked(name, GATEWAY_HOST, is_blocked);
                        majority
                            .iter()
                            .for_each(|&other| cluster.set_link_blocked(index, other, is_blocked));
                    }
                };
                set_blocked(true);
                let volume_indexes = self.wait_during_failure(cluster, minority, 10.0).await;
                set_blocked(false);
                set_outage =
                    SetOutage { volume_indexes, period: failure_time..runtime.get_unix_time() };
            }
            Event::RollingRestart => {
                let shared = &*cluster;
                let restarts = (0..self.server_count).map(async |index| {
                    shared.sleep(0.35 * index as f64).await;
                    let stop = async |server: Server| server.shut_down().await;
                    shared.nodes[index].call(stop).await.unwrap();
                    shared.kill_node(index);
                    shared.start_node(index).await
                });
                cluster.nodes = join_all(restarts).await;
            }
            Event::StoreOutage => {
                cluster
                    .set_shard_faults(FaultConfig { is_unavailable: true, ..self.create_faults() });
                let earlier_count = count_requests(cluster);
                cluster.sleep(30.0).await;
                let attempt_count = count_requests(cluster) - earlier_count;
                println!("{} attempts a second during the outage", attempt_count / 30);
                cluster.set_shard_faults(self.create_faults());
            }
            Event::Throttle(writes_per_second) => {
                cluster.set_shard_faults(FaultConfig {
                    prefix_length: Some(0),
                    max_prefix_writes_per_second: Some(writes_per_second),
                    max_prefix_reads_per_second: Some(writes_per_second * 5500 / 3500),
                    ..self.create_faults()
                });
                let get_counts = || {
                    let puts =
                        cluster.nodes.iter().map(|it| it.requests.get_counts(Operation::Put));
                    [
                        puts.clone().map(|counts| counts.request_count).sum(),
                        puts.map(|counts| counts.error_count).sum(),
                        cluster.get_event_count("lease_awaited"),
                    ]
                };
                let earlier_counts = get_counts();
                runtime.sleep_until(end).await;
                let [put_count, refused_count, wait_count] =
                    [0, 1, 2].map(|index| get_counts()[index] - earlier_counts[index]);
                println!(
                    "{put_count} PUTs, {refused_count} refused, {wait_count} waits for a lease"
                );
                cluster.set_shard_faults(self.create_faults());
            }
        }
        runtime.sleep_until(end).await;
        let fenced_count = cluster.get_event_count("server_rejoined") - earlier_fenced_count;
        let window = start_time.as_secs()..runtime.get_unix_time().as_secs();
        EventRecord { window, fenced_count, set_outage }
    }
}

/// Adds the commits to `timeline` every second, since a histogram for each second of each volume
/// would not fit into memory.
async fn run_load(
    runtime: Runtime,
    load: CommitLoad,
    target: Arc<Target>,
    timeline: Arc<Mutex<Timeline>>,
) -> LatencyMaxima {
    let (recorder, mut maxima) = (Recorder::new(&runtime), LatencyMaxima::default());
    let mut run = pin!(load.run(&target, &recorder));
    loop {
        let result = runtime.timeout(Duration::from_secs(1), &mut run).await;
        let mut metrics = recorder.clone().into_measurements().metrics;
        for (second, sample) in metrics.remove("commit").into_iter().flat_map(|it| it.timeline) {
            maxima.commits.push((second, sample.get_percentile_ms(100.0)));
            timeline.lock().entry(second).or_default().merge(&sample);
        }
        for (second, sample) in metrics.remove("read").into_iter().flat_map(|it| it.timeline) {
            maxima.reads.push((second, sample.get_percentile_ms(100.0)));
        }
        if let Ok(result) = result {
            result.unwrap();
            return maxima;
        }
    }
}

fn get_max_stall_ms(
    record: &EventRecord,
    all_records: &[EventRecord],
    maxima: &[LatencyMaxima],
) -> f64 {
    let period = &record.set_outage.period;
    let outage_ms = (period.end - period.start).as_secs_f64() * 1000.0;
    let mut max_stall_ms = 0.0_f64;
    for (index, volume_maxima) in maxima.iter().enumerate() {
        for &(second, latency_ms) in &volume_maxima.commits {
            let is_in_outage =
                |it: &EventRecord| it.set_outage.contains_commit(index, second, latency_ms);
            if is_in_outage(record) {
                max_stall_ms = max_stall_ms.max(latency_ms - outage_ms);
            } else if record.window.contains(&second) && !all_records.iter().any(is_in_outage) {
                max_stall_ms = max_stall_ms.max(latency_ms);
            }
        }
    }
    max_stall_ms
}

fn get_max_read_ms(record: &EventRecord, maxima: &[LatencyMaxima]) -> f64 {
    let reads = maxima.iter().flat_map(|it| &it.reads);
    reads.filter(|(second, _)| record.window.contains(second)).map(|it| it.1).fold(0.0, f64::max)
}

fn measure_outcome(
    event: Event,
    record: &EventRecord,
    timeline: &Timeline,
    max_stall_ms: f64,
    max_read_ms: f64,
) -> Outcome {
    let EventRecord { ref window, fenced_count, ref set_outage } = *record;
    let mut latencies = Latencies::default();
    let mut settled_seconds = 0;
    for (second, sample) in timeline.range(window.clone()) {
        latencies.merge(sample);
        if sample.get_percentile_ms(100.0) > 1000.0 {
            settled_seconds = second + 1 - window.start;
        }
    }
    let [p50, p99, max] = [50.0, 99.0, 100.0].map(|it| latencies.get_percentile_ms(it));
    println!(
        "{event:?}: p50 {p50:.0} ms, p99 {p99:.0} ms, longest {max:.0} ms, \
         settled after {settled_seconds} s, {fenced_count} servers fenced, \
         {} volumes without a replica set, longest stall otherwise {max_stall_ms:.0} ms",
        set_outage.volume_indexes.len()
    );
    let has_set_outage = !set_outage.volume_indexes.is_empty();
    Outcome { latencies, max_stall_ms, max_read_ms, settled_seconds, fenced_count, has_set_outage }
}

fn count_requests(cluster: &Cluster) -> u64 {
    cluster.nodes.iter().map(Node::count_requests).sum()
}

/// Creates a volume and its gateway.
async fn attach_new_volume(
    cluster: &Cluster,
    index: usize,
    durability: DurabilityClass,
) -> (Arc<Target>, Task<()>) {
    let (runtime, name) = (&cluster.runtime, format!("v{index}"));
    let server_index = index % cluster.nodes.len();
    let request = CreateVolumeRequest {
        name: name.clone(),
        size_bytes: VOLUME_BYTES,
        durability: Some(durability),
        ..Default::default()
    };
    let id = RequestId(runtime.random_u64());
    let create = async move |server: Server| server.volumes.create_volume(id, request).await;
    cluster.nodes[server_index].call(create).await.unwrap();
    cluster.move_volume(&name, server_index, server_index).await;
    let network = cluster.network.get_host_network(GATEWAY_HOST);
    let servers = vec![cluster.nodes[server_index].name.clone()];
    let config = GatewayConfig::new(&name, servers, GATEWAY_HOST);
    let gateway = NbdGateway::attach(runtime.clone(), network.clone(), config).await.unwrap();
    let uri = Box::new(NbdUri::new(name.clone(), gateway.get_export_name()));
    let listener = cluster.network.listen(GATEWAY_HOST, &name);
    let task = runtime.spawn(async move { gateway.serve(&*listener).await });
    let config = TargetConfig {
        connection_count: 1,
        pattern: Pattern::HalfCompressible,
        is_filled: false,
        max_span_bytes: u64::MAX,
        operation_timeout: Duration::from_secs(120),
        reconnect_after: None,
    };
    let recorder = Recorder::new(runtime);
    let target = Target::connect(runtime.clone(), network, &name, uri, config, &recorder);
    (target.await.unwrap(), task)
}

const SATURATION_EVENTS: [Event; 4] =
    [Event::Wait(30), Event::RollingRestart, Event::StoreOutage, Event::Wait(30)];

/// The caches hold little, so reads use most of the shards' bandwidth even without a backlog.
fn create_saturated_fleet() -> Fleet {
    Fleet {
        server_count: 8,
        volumes_per_server: 8,
        durability: DurabilityClass::Store,
        commits_per_second: 1.0,
        reads_per_second: 3.0,
        configure: |config| {
            config.cluster.rebalance_interval = Some(REBALANCE_INTERVAL);
            config.object_cache.memory_cache_bytes = 64 << 10;
        },
        shard_count: 2,
        shard_bytes_per_second: 1_600_000,
    }
}

/// Half of the commits that complete in the outage's window were scheduled during the outage. So the
/// median is small only if the commits catch up soon.
fn expect_low_median(outcomes: &[Outcome], seed: u64) {
    let median_ms = outcomes[2].latencies.get_percentile_ms(50.0);
    assert!(median_ms < 10_000.0, "the median commit took {median_ms} ms in seed {seed}");
}

#[test]
#[ignore = "takes about two hours"]
fn most_commits_catch_up_on_shards_that_an_outage_has_saturated() {
    for seed in 0..256 {
        let check = |outcomes: &[Outcome]| expect_low_median(outcomes, seed);
        create_saturated_fleet().run_seeded_events(seed, &SATURATION_EVENTS, check);
    }
}

#[test]
fn commits_and_leases_recover_on_shards_that_an_outage_has_saturated() {
    for seed in SEED..SEED + 3 {
        create_saturated_fleet().run_seeded_events(seed, &SATURATION_EVENTS, |outcomes| {
            assert!(outcomes.iter().all(|outcome| outcome.fenced_count == 0));
            expect_low_median(outcomes, seed);
        });
    }
}

/// The first limit gives each server the share that 150 servers have of S3's 3,500 writes a second,
/// which is half of its usual rate. The second one is the share of 300 servers.
#[test]
fn throttled_servers_batch_more_and_keep_their_leases() {
    let fleet = Fleet {
        server_count: 6,
        volumes_per_server: 16,
        durability: DurabilityClass::Store,
        commits_per_second: 3.0,
        reads_per_second: 0.5,
        configure: |_| {},
        shard_count: 1,
        shard_bytes_per_second: 0,
    };
    let events = [Event::Throttle(140), Event::Throttle(70), Event::Wait(15), Event::Wait(5)];
    fleet.run_events(&events, |outcomes| {
        assert!(outcomes.iter().all(|outcome| outcome.fenced_count == 0));
        for (index, max_p99_ms) in [(0, 600.0), (1, 2000.0), (3, 100.0)] {
            assert!(outcomes[index].latencies.get_percentile_ms(99.0) <= max_p99_ms);
        }
    });
}

/// After a kill, the servers with the most volumes are the ten that follow it in the ring.
#[test]
fn volumes_recover_when_neighbours_in_the_ring_fail_together() {
    let fleet = Fleet {
        server_count: 40,
        volumes_per_server: 10,
        durability: DurabilityClass::Store,
        commits_per_second: 1.0,
        reads_per_second: 0.5,
        configure: |_| {},
        shard_count: 1,
        shard_bytes_per_second: 0,
    };
    for (event, limit_ms) in [(Event::Lose(8), 3000.0), (Event::Partition(5), 5000.0)] {
        fleet.run_events(&[Event::Kill, event], |outcomes| {
            assert!(outcomes[1].latencies.get_percentile_ms(100.0) <= limit_ms, "{event:?}");
        });
    }
}

/// Most of the lost servers have lost their monitors too, and the first ones all their successors.
#[test]
fn store_volumes_recover_from_the_loss_of_20_neighbours() {
    check_failures_of_40_servers(DurabilityClass::Store, &[(Event::LoseNeighbours(20), 3.0)]);
}

/// The partitioned servers have taken the lost ones' volumes, so they follow their closed logs.
#[test]
fn store_volumes_recover_from_a_partition_after_the_loss_of_neighbours() {
    let limits = [(Event::LoseNeighbours(16), 3.0), (Event::Partition(5), 5.0)];
    check_failures_of_40_servers(DurabilityClass::Store, &limits);
}

#[test]
fn replicated_volumes_recover_when_their_whole_sets_return() {
    for limit in [(Event::LoseNeighbours(15), 3.0), (Event::PartitionNeighbours(5), 5.0)] {
        check_failures_of_40_servers(DurabilityClass::Replicated, &[limit]);
    }
}

fn check_failures_of_40_servers(durability: DurabilityClass, limits_seconds: &[(Event, f64)]) {
    let fleet = Fleet {
        server_count: 40,
        volumes_per_server: 10,
        shard_count: 8,
        ..create_large_fleet(durability)
    };
    fleet.check_stalls(&[&[(Event::Wait(5), 1.0)], limits_seconds].concat());
}

fn create_large_fleet(durability: DurabilityClass) -> Fleet {
    Fleet {
        server_count: 150,
        volumes_per_server: 40,
        durability,
        commits_per_second: 1.0,
        reads_per_second: 1.0,
        configure: configure_large_fleet,
        shard_count: 30,
        shard_bytes_per_second: 20_000_000,
    }
}

fn configure_large_fleet(config: &mut ServerConfig) {
    config.cluster.rebalance_interval = Some(REBALANCE_INTERVAL);
    config.cluster.failure_domain = Some(config.name.clone());
}

#[test]
#[ignore = "takes about 20 minutes in a release build; see docs/fleet.md"]
fn fleet_of_150_servers_survives_each_failure_with_store_volumes() {
    check_failures_of_150_servers(DurabilityClass::Store);
}

#[test]
#[ignore = "takes about 20 minutes in a release build; see docs/fleet.md"]
fn fleet_of_150_servers_survives_each_failure_with_replicated_volumes() {
    check_failures_of_150_servers(DurabilityClass::Replicated);
}

fn check_failures_of_150_servers(durability: DurabilityClass) {
    let outage_limit_seconds = if durability == DurabilityClass::Store { 35.0 } else { 1.0 };
    create_large_fleet(durability).check_stalls(&[
        (Event::Wait(30), 1.0),
        (Event::Kill, 3.0),
        (Event::Pause, 3.0),
        (Event::Lose(15), 3.0),
        (Event::Partition(5), 5.0),
        (Event::RollingRestart, 1.0),
        (Event::StoreOutage, outage_limit_seconds),
    ]);
}
