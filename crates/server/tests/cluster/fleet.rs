//! Failures at peak load, through gateways, on a sharded store of limited bandwidth.

mod known_issues;

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_api::{CreateVolumeRequest, DurabilityClass, RequestId};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::NbdUri;
use snapdisk_runtime::Task;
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
    /// These servers reach only the store and each other.
    Partition(usize),
    RollingRestart,
    /// For 30 s.
    StoreOutage,
    /// For 60 s, all keys of a shard share this limit of writes a second, as in a new S3 bucket.
    Throttle(u32),
}

impl Event {
    /// Returns an upper bound on the time that it takes to apply the event and to recover from it.
    fn get_window_seconds(self, fleet: &Fleet) -> u64 {
        match self {
            Self::Wait(seconds) => seconds,
            Self::Kill | Self::Lose(_) | Self::Partition(_) => 12,
            Self::Pause => 36,
            Self::RollingRestart => fleet.server_count as u64 * 35 / 100 + 8,
            Self::StoreOutage | Self::Throttle(_) => 60,
        }
    }
}

/// The clients' measurements during one event's window.
struct Outcome {
    latencies: Latencies,
    fenced_count: u64,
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
        run_seed(SEED, self.server_count, self.shard_count, self.configure, async |cluster| {
            let volume_count = self.server_count * self.volumes_per_server;
            let attach = |index| attach_new_volume(cluster, index, self.durability);
            let volumes = join_all((0..volume_count).map(attach)).await;
            cluster.set_shard_faults(self.create_faults());
            let recorder = Recorder::new(&cluster.runtime);
            let seconds = events.iter().map(|event| event.get_window_seconds(self)).sum();
            let start_load = |(target, _): &(Arc<Target>, _)| {
                let (load, target) = (self.create_load(seconds), target.clone());
                let recorder = recorder.clone();
                cluster.runtime.spawn(async move { load.run(&target, &recorder).await.unwrap() })
            };
            let loads: Vec<_> = volumes.iter().map(start_load).collect();
            let mut windows = Vec::new();
            for &event in events {
                eprintln!("{event:?} begins");
                windows.push(self.run_event(cluster, event).await);
            }
            join_all(loads).await;
            let timeline = &recorder.clone().into_measurements().metrics["commit"].timeline;
            // A backlog that outlasts the load belongs to the last event.
            windows.last_mut().unwrap().0.end = u64::MAX;
            let outcomes = events.iter().zip(windows).map(|(event, (window, fenced_count))| {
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
                     settled after {settled_seconds} s, {fenced_count} servers fenced"
                );
                Outcome { latencies, fenced_count }
            });
            check(&outcomes.collect::<Vec<_>>());
            cluster.set_shard_faults(FaultConfig::default());
            for volumes in volumes.chunks(256) {
                let reads =
                    volumes.iter().map(|(target, _)| verify_written_data(target, &recorder));
                join_all(reads).await.into_iter().for_each(Result::unwrap);
            }
        });
    }

    fn create_load(&self, seconds: u64) -> CommitLoad {
        CommitLoad {
            metric: "commit",
            arrivals: Arrivals::Periodic,
            commits_per_second: self.commits_per_second,
            reads_per_second: self.reads_per_second,
            mean_commit_bytes: 4 << 10,
            has_fua_write: false,
            max_commits_in_flight: 4,
            duration: Duration::from_secs(seconds),
            seed: SEED,
        }
    }

    /// Returns the event's window in Unix seconds, and the number of servers that it fenced.
    async fn run_event(&self, cluster: &mut Cluster, event: Event) -> (Range<u64>, u64) {
        let runtime = cluster.runtime.clone();
        let end = runtime.now() + Duration::from_secs(event.get_window_seconds(self));
        let start_second = runtime.get_unix_time().as_secs();
        let earlier_fenced_count = cluster.get_event_count("server_rejoined");
        // The failed servers are those with the most volumes.
        let mut indexes = Vec::from_iter(0..self.server_count);
        indexes.sort_by_key(|&index| std::cmp::Reverse(cluster.nodes[index].get_volume_count()));
        if let Event::Lose(count) | Event::Partition(count) = event {
            exclude_whole_replica_sets(cluster, &mut indexes, count);
        }
        match event {
            Event::Wait(_) => {}
            Event::Kill | Event::Lose(_) => {
                let count = if let Event::Lose(count) = event { count } else { 1 };
                for &index in &indexes[..count] {
                    match event {
                        Event::Kill => cluster.kill_node(index),
                        _ => cluster.nodes[index].process.pause(),
                    }
                }
                cluster.sleep(8.0).await;
                let restarts = indexes[..count].iter().map(|&index| {
                    cluster.kill_node(index);
                    cluster.start_node(index)
                });
                for (&index, node) in indexes.iter().zip(join_all(restarts).await) {
                    cluster.nodes[index] = node;
                }
            }
            Event::Pause => {
                cluster.nodes[indexes[0]].process.pause();
                cluster.sleep(30.0).await;
                cluster.nodes[indexes[0]].process.resume();
            }
            Event::Partition(count) => {
                let (minority, majority) = indexes.split_at(count);
                for is_blocked in [true, false] {
                    for &index in minority {
                        let name = &cluster.nodes[index].name;
                        cluster.network.set_route_blocked(GATEWAY_HOST, name, is_blocked);
                        cluster.network.set_route_blocked(name, GATEWAY_HOST, is_blocked);
                        majority
                            .iter()
                            .for_each(|&other| cluster.set_link_blocked(index, other, is_blocked));
                    }
                    cluster.sleep(if is_blocked { 10.0 } else { 0.0 }).await;
                }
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
        (start_second..runtime.get_unix_time().as_secs(), fenced_count)
    }
}

/// Reorders `indexes` so that the first `count` servers include no whole replica set, whose volumes
/// would have to wait for the return of a member.
fn exclude_whole_replica_sets(cluster: &Cluster, indexes: &mut [usize], count: usize) {
    let has_whole_set = |indexes: &[usize]| {
        let is_included = |name: &String| indexes.iter().any(|&it| cluster.nodes[it].name == *name);
        indexes.iter().any(|&index| {
            let peers = cluster.nodes[index].server.get_statistics().replication.peers;
            !peers.is_empty() && peers.iter().all(is_included)
        })
    };
    for position in 0..count {
        while has_whole_set(&indexes[..=position]) {
            indexes[position..].rotate_left(1);
        }
    }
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

/// The caches hold little, so reads use most of the shards' bandwidth even without a backlog.
///
/// Half of the commits that complete in the outage's window were scheduled during the outage. So the
/// median is small only if the commits catch up soon, which they do not behind unlimited reads.
#[test]
fn commits_and_leases_recover_on_shards_that_an_outage_has_saturated() {
    let fleet = Fleet {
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
    };
    let events = [Event::Wait(30), Event::RollingRestart, Event::StoreOutage, Event::Wait(30)];
    fleet.run_events(&events, |outcomes| {
        assert!(outcomes.iter().all(|outcome| outcome.fenced_count == 0));
        assert!(outcomes[2].latencies.get_percentile_ms(50.0) < 10_000.0);
    });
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
    let fleet = Fleet {
        server_count: 150,
        volumes_per_server: 40,
        durability,
        commits_per_second: 1.0,
        reads_per_second: 1.0,
        configure: configure_large_fleet,
        shard_count: 30,
        shard_bytes_per_second: 20_000_000,
    };
    let (events, limits_seconds): (Vec<_>, Vec<_>) = [
        (Event::Wait(30), 1.0),
        (Event::Kill, 3.0),
        (Event::Pause, 3.0),
        (Event::Lose(15), 3.0),
        (Event::Partition(5), 5.0),
        (Event::RollingRestart, 1.0),
        (Event::StoreOutage, 35.0),
    ]
    .into_iter()
    .unzip();
    fleet.run_events(&events, |outcomes| {
        for ((event, outcome), limit) in events.iter().zip(outcomes).zip(&limits_seconds) {
            assert!(outcome.latencies.get_percentile_ms(100.0) <= limit * 1000.0, "{event:?}");
        }
    });
}
