//! The load generators, in virtual time, against a memory export with a known flush latency.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_nbd::{
    Command, ExportInfo, NbdUri, Response, ServerHandshake, ServerTransmission, TransportError,
};
use snapdisk_runtime::{Connection, Runtime};
use snapdisk_sim_runtime::{NetworkConfig, SimulatedNetwork, Simulation};
use snapdisk_workload::load::{
    Arrivals, CommitLoad, Direction, Limit, LoadError, Measurements, Order, Recorder, Target,
    TargetConfig, TransferLoad, run_idle_commits, run_write_bursts, verify_written_data,
};
use snapdisk_workload::{Pattern, ViolationKind};

const SIZE: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const COMMITS: CommitLoad = CommitLoad {
    metric: "commit",
    arrivals: Arrivals::Periodic,
    commits_per_second: 20.0,
    reads_per_second: 10.0,
    mean_commit_bytes: 24 << 10,
    has_fua_write: false,
    max_commits_in_flight: 4,
    duration: Duration::from_secs(20),
    seed: 1,
};

#[derive(Clone)]
struct MemoryExport {
    runtime: Runtime,
    data: Arc<Mutex<Vec<u8>>>,
    flush_latency: Duration,
}

impl MemoryExport {
    async fn serve(self, connection: Connection) -> Result<(), TransportError> {
        let mut handshake = ServerHandshake::start(connection).await?;
        handshake.read_event().await?;
        let ServerTransmission { mut requests, replies, writer, .. } =
            handshake.accept_export(&ExportInfo::new(SIZE as u64, false)).await?;
        let _writer = self.runtime.spawn(writer.run());
        while let Some((cookie, request)) = requests.read_request().await? {
            let slot = replies.reserve(cookie, request).await;
            let payload = requests.read_payload().await?;
            let range = request.offset as usize..request.offset as usize + request.length as usize;
            let mut response = Response::Done;
            match request.command {
                Command::Read => {
                    response = Response::Data(Bytes::copy_from_slice(&self.data.lock()[range]))
                }
                Command::Write => self.data.lock()[range].copy_from_slice(&payload),
                Command::Flush => {}
                _ => break,
            }
            let is_flush = request.command == Command::Flush || request.is_fua();
            let delay =
                self.runtime.sleep(if is_flush { self.flush_latency } else { Duration::ZERO });
            self.runtime.spawn_detached(async move {
                delay.await;
                slot.send(Ok(response));
            });
        }
        Ok(())
    }
}

struct Fixture {
    network: SimulatedNetwork,
    export: MemoryExport,
    target: Arc<Target>,
    recorder: Recorder,
}

fn run_fixture(
    flush_latency_ms: u64,
    reconnect_after: Option<Duration>,
    action: impl AsyncFnOnce(&Fixture),
) -> Measurements {
    Simulation::run(0, async |simulation| {
        let runtime = simulation.get_runtime();
        let latency = Duration::from_micros(10)..=Duration::from_micros(20);
        let network =
            SimulatedNetwork::new(&simulation, NetworkConfig { latency, ..Default::default() });
        let export = MemoryExport {
            runtime: runtime.clone(),
            data: Arc::new(Mutex::new(vec![0; SIZE])),
            flush_latency: Duration::from_millis(flush_latency_ms),
        };
        let (listener, server) = (network.listen("server", "server:1"), export.clone());
        runtime.spawn_detached(async move {
            while let Ok(connection) = listener.accept().await {
                let serving = server.clone().serve(connection);
                server.runtime.spawn_detached(async { drop(serving.await) });
            }
        });
        let config = TargetConfig {
            connection_count: 4,
            pattern: Pattern::HalfCompressible,
            is_filled: false,
            max_span_bytes: u64::MAX,
            operation_timeout: 10 * SECOND,
            reconnect_after,
        };
        let uri = Box::new("nbd://server:1/".parse::<NbdUri>().unwrap());
        let (client_network, recorder) =
            (network.get_host_network("client"), Recorder::new(&runtime));
        let target =
            Target::connect(runtime, client_network, "a", uri, config, &recorder).await.unwrap();
        let fixture = Fixture { network, export, target, recorder };
        action(&fixture).await;
        fixture.recorder.into_measurements()
    })
}

fn get_percentile(measurements: &Measurements, metric: &str, percentile: f64) -> f64 {
    measurements.metrics[metric].latencies.get_percentile_ms(percentile)
}

#[test]
fn commit_load_has_the_configured_rates_and_measures_the_true_latency() {
    for (arrivals, counts) in [(Arrivals::Periodic, 400..401), (Arrivals::Poisson, 340..460)] {
        let load = CommitLoad { arrivals, max_commits_in_flight: 32, ..COMMITS };
        let measurements = run_fixture(120, None, async |fixture| {
            load.run(&fixture.target, &fixture.recorder).await.unwrap();
        });
        let commits = &measurements.metrics["commit"];
        assert!(counts.contains(&commits.completed_count), "{}", commits.completed_count);
        assert!((22 << 10..26 << 10).contains(&(commits.byte_count / commits.completed_count)));
        assert!((160..240).contains(&measurements.metrics["read"].completed_count));
        for percentile in [1.0, 100.0] {
            assert!((120.0..122.0).contains(&get_percentile(&measurements, "commit", percentile)));
        }
    }
}

#[test]
fn backlog_counts_as_latency_and_not_as_lateness() {
    let measurements = run_fixture(400, None, async |fixture| {
        COMMITS.run(&fixture.target, &fixture.recorder).await.unwrap();
    });
    let commits = &measurements.metrics["commit"];
    assert_eq!(commits.completed_count + commits.unsent_count, 400);
    assert!((200..220).contains(&commits.completed_count), "{}", commits.completed_count);
    assert!(get_percentile(&measurements, "commit", 99.0) > 9000.0);
    assert!(measurements.longest_stall_ms < 410.0);
    assert!(measurements.generator_lateness.get_percentile_ms(100.0) < 1.0);
}

#[test]
fn fsync_takes_two_commits() {
    let measurements = run_fixture(50, None, async |fixture| {
        run_idle_commits(&fixture.target, &fixture.recorder, 2 * SECOND, 1).await.unwrap();
    });
    assert!((50.0..52.0).contains(&get_percentile(&measurements, "flush", 50.0)));
    assert!((100.0..102.0).contains(&get_percentile(&measurements, "fsync", 50.0)));
}

#[test]
fn outage_is_a_stall_with_reconnects_and_an_error_without() {
    for reconnect_after in [Some(SECOND), None] {
        let measurements = run_fixture(50, reconnect_after, async |fixture| {
            let outage = async {
                fixture.export.runtime.sleep(SECOND).await;
                fixture.network.reset_connections("client", "server");
                fixture.network.set_route_blocked("client", "server", true);
                fixture.export.runtime.sleep(3 * SECOND).await;
                fixture.network.set_route_blocked("client", "server", false);
            };
            let (result, ()) =
                tokio::join!(COMMITS.run(&fixture.target, &fixture.recorder), outage);
            assert_eq!(result.is_ok(), reconnect_after.is_some(), "{result:?}");
        });
        if reconnect_after.is_some() {
            assert_eq!(measurements.reconnect_count, 1);
            assert!((2900.0..4200.0).contains(&measurements.longest_stall_ms));
            assert_eq!(measurements.metrics["commit"].completed_count, 400);
        }
    }
}

#[test]
fn verification_finds_one_damaged_byte() {
    let measurements =
        run_fixture(1, Some(SECOND), async |Fixture { target, recorder, export, .. }| {
            let load = TransferLoad {
                metric: "write",
                direction: Direction::Write,
                order: Order::Sequential,
                request_bytes: 12 << 10,
                depth: 8,
                limit: Limit::OnePass,
                seed: 1,
            };
            load.run(target, recorder).await.unwrap();
            verify_written_data(target, recorder).await.unwrap();
            export.data.lock()[SIZE - 1] ^= 1;
            let Err(LoadError::Violation(violation)) = verify_written_data(target, recorder).await
            else {
                panic!("expected a violation");
            };
            assert_eq!(violation.kind, ViolationKind::UnexpectedData);
        });
    for metric in ["write", "read"] {
        assert_eq!(measurements.metrics[metric].byte_count, SIZE as u64);
    }
}

#[test]
fn serialized_measurements_merge_exactly() {
    let [mut merged, slow] = [10, 100].map(|flush_latency_ms| {
        let measurements = run_fixture(flush_latency_ms, None, async |fixture| {
            COMMITS.run(&fixture.target, &fixture.recorder).await.unwrap();
        });
        let copy: Measurements =
            serde_json::from_str(&serde_json::to_string(&measurements).unwrap()).unwrap();
        assert_eq!(copy, measurements);
        copy
    });
    merged.merge(slow);
    let commits = &merged.metrics["commit"];
    assert_eq!(commits.timeline.values().map(|second| second.get_count()).sum::<u64>(), 800);
    assert!(get_percentile(&merged, "commit", 49.0) < 12.0);
    assert!(get_percentile(&merged, "commit", 51.0) >= 100.0);
    assert!(commits.worst_volume.p99_ms >= 100.0);
}

#[test]
fn fua_write_waits_for_the_flush_of_its_commit() {
    let measurements = run_fixture(50, None, async |Fixture { target, recorder, .. }| {
        CommitLoad { has_fua_write: true, ..COMMITS }.run(target, recorder).await.unwrap();
    });
    assert!((100.0..102.0).contains(&get_percentile(&measurements, "commit", 50.0)));
}

#[test]
fn burst_includes_its_writes_and_its_flush() {
    let measurements = run_fixture(50, None, async |Fixture { target, recorder, .. }| {
        run_write_bursts(target, recorder, SECOND, 2 << 20..=32 << 20, 1).await.unwrap();
        verify_written_data(target, recorder).await.unwrap();
    });
    let burst_count = measurements.metrics["burst"].completed_count;
    let mean_bytes = measurements.metrics["write"].byte_count / burst_count;
    assert!((2 << 20..=32 << 20).contains(&mean_bytes));
    let [flush, burst] = ["flush", "burst"].map(|name| get_percentile(&measurements, name, 50.0));
    assert!(50.0 <= flush && flush < burst, "flush {flush} ms, burst {burst} ms");
}

#[test]
fn mixed_sizes_are_uniform_over_the_powers_of_two() {
    let measurements = run_fixture(1, None, async |Fixture { target, recorder, .. }| {
        let load = TransferLoad {
            metric: "read",
            direction: Direction::Read,
            order: Order::RandomWithMixedSizes,
            request_bytes: 32 << 10,
            depth: 1,
            limit: Limit::RequestCount(1000),
            seed: 1,
        };
        load.run(target, recorder).await.unwrap();
    });
    assert!((14 << 10..16 << 10).contains(&(measurements.metrics["read"].byte_count / 1000)));
}
