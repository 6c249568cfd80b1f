//! Moves that follow from the measured lateness and cost of servers, through gateways.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_api::DurabilityClass;
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_runtime::Task;
use snapdisk_server::Server;
use snapdisk_workload::load::{CommitLoad, Latencies, Recorder, Target, verify_written_data};

use super::{
    Fleet, Timeline, attach_new_volume, configure_large_fleet, create_large_fleet, run_load,
};
use crate::harness::{Cluster, Load, Node, run_seed};

const SERVER_COUNT: usize = 10;
const VOLUMES_PER_SERVER: usize = 6;
const SLOW_INDEX: usize = 2;
const WARM_UP_SECONDS: u64 = 10;

pub(super) struct RunningLoad {
    volumes: Vec<(Arc<Target>, Task<()>)>,
    tasks: Vec<Task<super::LatencyMaxima>>,
    timeline: Arc<Mutex<Timeline>>,
}

impl RunningLoad {
    /// `create_load` gets the index of a volume, whose owner has that index modulo the server count.
    pub async fn start(
        cluster: &Cluster,
        volume_count: usize,
        durability: DurabilityClass,
        create_load: impl Fn(usize) -> CommitLoad,
    ) -> Self {
        let attach = |index| attach_new_volume(cluster, index, durability);
        let volumes = join_all((0..volume_count).map(attach)).await;
        let (runtime, timeline) = (&cluster.runtime, Arc::new(Mutex::new(Timeline::new())));
        let start_load = |(index, (target, _)): (usize, &(Arc<Target>, _))| {
            let load = create_load(index);
            runtime.spawn(run_load(runtime.clone(), load, target.clone(), timeline.clone()))
        };
        Self { tasks: volumes.iter().enumerate().map(start_load).collect(), volumes, timeline }
    }

    /// Waits for the end of the load, and verifies all written data.
    pub async fn finish(self, cluster: &Cluster) -> Timeline {
        join_all(self.tasks).await;
        let recorder = Recorder::new(&cluster.runtime);
        let reads = self.volumes.iter().map(|(target, _)| verify_written_data(target, &recorder));
        join_all(reads).await.into_iter().for_each(Result::unwrap);
        std::mem::take(&mut *self.timeline.lock())
    }
}

pub(super) fn create_load(commits_per_second: f64, seconds: u64) -> CommitLoad {
    let fleet = create_large_fleet(DurabilityClass::Store);
    Fleet { commits_per_second, reads_per_second: 0.5, ..fleet }.create_load(seconds, 1)
}

pub(super) fn list_volume_counts(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes.iter().map(Node::get_volume_count).collect()
}

pub(super) fn compute_p99_ms(timeline: &Timeline, unix_seconds: Range<u64>) -> f64 {
    let mut latencies = Latencies::default();
    timeline.range(unix_seconds).for_each(|(_, sample)| latencies.merge(sample));
    latencies.get_percentile_ms(99.0)
}

/// For `seconds`, alternates between running `node` for `get_run_duration()` and stopping it.
pub(super) async fn stall_node(
    cluster: &Cluster,
    node: &Node,
    stop_duration: Duration,
    get_run_duration: impl Fn() -> Duration,
    seconds: u64,
) {
    let runtime = &cluster.runtime;
    let stall = async {
        loop {
            runtime.sleep(get_run_duration()).await;
            node.process.pause();
            runtime.sleep(stop_duration).await;
            node.process.resume();
        }
    };
    runtime.timeout::<()>(Duration::from_secs(seconds), stall).await.unwrap_err();
    node.process.resume();
}

/// Runs `fault` after the warm-up. It gets the cluster for `seconds`, under load.
fn run_fault(
    durability: DurabilityClass,
    seconds: u64,
    fault: impl AsyncFn(&mut Cluster),
    check: impl Fn(&Cluster, &Timeline, u64),
) {
    run_seed(1, SERVER_COUNT, 0, configure_large_fleet, async |cluster| {
        let volume_count = SERVER_COUNT * VOLUMES_PER_SERVER;
        let create_load = |_| create_load(1.0, WARM_UP_SECONDS + seconds);
        let load = RunningLoad::start(cluster, volume_count, durability, create_load).await;
        cluster.sleep(WARM_UP_SECONDS as f64).await;
        let start_second = cluster.runtime.get_unix_time().as_secs();
        fault(cluster).await;
        check(cluster, &load.finish(cluster).await, start_second);
    });
}

fn expect_evacuation(durability: DurabilityClass, stop_ms: u64, period_ms: u64) {
    let [stop_duration, period] = [stop_ms, period_ms].map(Duration::from_millis);
    let stall = async |cluster: &mut Cluster| {
        let node = &cluster.nodes[SLOW_INDEX];
        let check_evacuation = async {
            cluster.sleep(15.0).await;
            assert_eq!(node.get_volume_count(), 0, "{stop_ms} of {period_ms} ms");
        };
        let get_run_duration = || period - stop_duration;
        futures::join!(
            stall_node(cluster, node, stop_duration, get_run_duration, 45),
            check_evacuation
        );
    };
    run_fault(durability, 45, stall, |cluster, timeline, start| {
        let [before, after] = [start - WARM_UP_SECONDS..start, start + 15..start + 45]
            .map(|it| compute_p99_ms(timeline, it));
        let move_count = cluster.get_event_count("volume_moved");
        println!(
            "{stop_ms} of {period_ms} ms: p99 {before} ms, then {after} ms, {move_count} moves"
        );
        // The slow server is also a replica peer of other servers, which placement does not change.
        assert!(durability == DurabilityClass::Replicated || after <= before * 2.0);
        assert!(move_count <= VOLUMES_PER_SERVER as u64, "{move_count} moves");
    });
}

#[test]
fn one_stalling_server_in_ten_loses_its_volumes_in_one_move_each() {
    for (stop_ms, period_ms) in [(30, 100), (300, 1000), (1200, 2000)] {
        expect_evacuation(DurabilityClass::Store, stop_ms, period_ms);
    }
}

#[test]
fn replicated_volumes_leave_a_stalling_server() {
    expect_evacuation(DurabilityClass::Replicated, 300, 1000);
}

fn expect_no_moves(cluster: &Cluster, _: &Timeline, _: u64) {
    assert_eq!(cluster.get_event_count("volume_moved"), 0);
}

#[test]
fn random_stalls_of_all_servers_cause_no_moves() {
    for (stop_ms, mean_run_ms) in [(20, 1000), (100, 300), (300, 4000)] {
        let stall_all = async |cluster: &mut Cluster| {
            let max_run_duration = Duration::from_millis(mean_run_ms * 2);
            let get_run_duration = || cluster.runtime.random_duration(max_run_duration);
            let stop_duration = Duration::from_millis(stop_ms);
            let stall = |node| stall_node(cluster, node, stop_duration, get_run_duration, 60);
            join_all(cluster.nodes.iter().map(stall)).await;
        };
        run_fault(DurabilityClass::Store, 60, stall_all, expect_no_moves);
    }
}

#[test]
fn single_pause_and_slow_store_cause_no_moves() {
    let slow_down = async |cluster: &mut Cluster| {
        cluster.nodes[SLOW_INDEX].process.pause();
        cluster.sleep(0.9).await;
        cluster.nodes[SLOW_INDEX].process.resume();
        cluster.sleep(10.0).await;
        for latency_ms in [400, 50] {
            let latency = Duration::from_millis(latency_ms);
            cluster.nodes.iter().for_each(|node| node.set_store_latency(latency));
            cluster.sleep(20.0).await;
        }
    };
    run_fault(DurabilityClass::Store, 51, slow_down, expect_no_moves);
}

/// Only their lease renewals show the idle servers that the store is slow for them too.
#[test]
fn slow_store_causes_no_moves_to_idle_servers() {
    run_seed(1, 3, 0, configure_large_fleet, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 3).await;
        let start_load = |client| Load::start(&cluster.runtime, client, 0);
        let _loads = Vec::from_iter(clients.into_iter().map(start_load));
        cluster.nodes.iter().for_each(|node| node.set_store_latency(Duration::from_millis(400)));
        cluster.sleep(60.0).await;
        assert_eq!(cluster.get_event_count("volume_moved"), 0);
    });
}

#[test]
fn recovered_server_receives_volumes_only_after_a_delay() {
    let stall = async |cluster: &mut Cluster| {
        let (node, duration) = (&cluster.nodes[SLOW_INDEX], Duration::from_millis(300));
        stall_node(cluster, node, duration, || duration, 20).await;
        cluster.sleep(30.0).await;
        assert_eq!(node.get_volume_count(), 0);
        cluster.sleep(60.0).await;
        assert!(node.get_volume_count() >= VOLUMES_PER_SERVER / 2);
    };
    run_fault(DurabilityClass::Store, 1, stall, |_, _, _| {});
}

/// Requires that six servers with 40 volumes each are within 20% of the mean 30 s after `incident`.
fn expect_even_counts_after(incident: impl AsyncFn(&mut Cluster)) {
    run_seed(1, 6, 0, configure_large_fleet, async |cluster| {
        let create_load = |_| create_load(0.2, 50);
        let load = RunningLoad::start(cluster, 240, DurabilityClass::Store, create_load).await;
        incident(cluster).await;
        cluster.sleep(30.0).await;
        let counts = list_volume_counts(cluster);
        assert!(counts.iter().all(|count| (32..=48).contains(count)), "{counts:?}");
        let move_count = cluster.get_event_count("volume_moved");
        println!("{counts:?} after {move_count} moves");
        load.finish(cluster).await;
    });
}

#[test]
fn counts_are_even_30_seconds_after_two_failed_servers_return() {
    expect_even_counts_after(async |cluster| {
        (4..6).for_each(|index| cluster.kill_node(index));
        cluster.sleep(12.0).await;
        for index in 4..6 {
            cluster.nodes[index] = cluster.start_node(index).await;
        }
    });
}

#[test]
fn counts_are_even_30_seconds_after_a_rolling_restart() {
    expect_even_counts_after(async |cluster| {
        for index in 0..6 {
            cluster.nodes[index].call(async |it: Server| it.shut_down().await).await.unwrap();
            cluster.kill_node(index);
            cluster.nodes[index] = cluster.start_node(index).await;
        }
    });
}

/// A simulated server has one CPU. Each active volume's reads are charged about a fifth of it.
#[test]
fn busy_server_gives_active_volumes_to_idle_servers() {
    run_seed(1, 3, 0, configure_large_fleet, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 3).await;
        let read_repeatedly = async |client: &snapdisk_nbd::Client| {
            loop {
                let period = cluster.sleep(0.2);
                let reads = join_all((0..10).map(|_| client.read(0, 4 << 20)));
                futures::join!(reads, period).0.into_iter().for_each(|it| drop(it.unwrap()));
            }
        };
        let reads = join_all(clients.iter().map(read_repeatedly));
        cluster.runtime.timeout::<Vec<()>>(Duration::from_secs(20), reads).await.unwrap_err();
        let move_count = cluster.get_event_count("volume_moved");
        assert!((1..=2).contains(&move_count), "{move_count} moves");
    });
}

#[test]
fn attachment_prefers_the_server_on_its_host() {
    run_seed(1, SERVER_COUNT, 0, configure_large_fleet, async |cluster| {
        let mut gateways = Vec::new();
        for node in &cluster.nodes {
            let name = format!("volume-of-{}", node.name);
            cluster.create_volume(&name).await;
            let config = GatewayConfig::new(&name, vec!["server-0".to_owned()], &node.name);
            let network = cluster.network.get_host_network(&node.name);
            gateways
                .push(NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap());
            assert_eq!(cluster.get_owner_name(&name).await.as_ref(), Some(&node.name));
        }
    });
}

/// An acquisition takes longer than dozens of these attachments take to arrive.
#[test]
fn burst_of_attachments_is_placed_evenly_without_moves() {
    for seed in 0..4 {
        run_seed(seed, 3, 0, configure_large_fleet, async |cluster| {
            let names = Vec::from_iter((0..120).map(|index| format!("v{index}")));
            join_all(names.iter().map(|name| cluster.create_volume(name))).await;
            let attach = async |(index, name): (usize, &String)| {
                cluster.sleep(0.002 * index as f64).await;
                let config =
                    GatewayConfig::new(name, vec![format!("server-{}", index % 3)], "gateway");
                let network = cluster.network.get_host_network("gateway");
                NbdGateway::attach(cluster.runtime.clone(), network, config).await.unwrap()
            };
            let _gateways = join_all(names.iter().enumerate().map(attach)).await;
            let counts = list_volume_counts(cluster);
            assert!(counts.iter().all(|count| (38..=42).contains(count)), "{counts:?}");
        });
    }
}
