//! Snapshots, live forks and restores whose volume fails over during the request.

use std::time::Duration;

use snapdisk_api::{
    ApiError, CreateSnapshotRequest, DetachVolumeRequest, ErrorCode, ForkVolumeRequest,
    MAX_REQUEST_DELAY, ObservedLoss, RequestContext, RequestId, RestoreVolumeRequest,
    SetScheduleRequest, SnapshotSchedule,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_catalog::find_volume;
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_records::swap_record;
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;

#[derive(Clone, Copy, Debug)]
enum Call {
    Snapshot,
    Fork,
    Restore,
}

const CALLS: [Call; 3] = [Call::Snapshot, Call::Fork, Call::Restore];
const REFUSAL: Result<(), ErrorCode> = Err(ErrorCode::FailedPrecondition);

async fn send_call(
    cluster: &Cluster,
    index: usize,
    call: Call,
    context: impl Into<RequestContext>,
) -> Result<(), ErrorCode> {
    let context: RequestContext = context.into();
    let name = format!("copy-{}", context.id.0);
    let send = async move |server: Server| match call {
        Call::Snapshot => server
            .volumes
            .create_snapshot(context, "v0", CreateSnapshotRequest { name })
            .await
            .map(drop),
        Call::Fork => {
            let request = ForkVolumeRequest { name, snapshot: None, ..Default::default() };
            server.volumes.fork_volume(context, "v0", request).await.map(drop)
        }
        Call::Restore => {
            let request = RestoreVolumeRequest { snapshot: "copy-0".into(), force: false };
            server.volumes.restore_volume(context, "v0", request).await.map(drop)
        }
    };
    cluster.nodes[index].call(send).await.map_err(|error: ApiError| error.code)
}

/// Leaves an acknowledged write in the memory of server 0, and returns its export name.
async fn write_without_flush(cluster: &Cluster) -> String {
    let export_name = get_write_back_name(&cluster.create_volume("v0").await);
    send_call(cluster, 0, Call::Snapshot, RequestId(0)).await.unwrap();
    let client = cluster.connect(0, &export_name).await;
    // A renewal lists the volume, so that a takeover needs no request.
    cluster.sleep(1.0).await;
    client.write(0, create_block(1)).await.unwrap();
    export_name
}

#[test]
fn crash_of_the_owner_refuses_a_request_and_its_retries() {
    for call in CALLS {
        run_cluster(3, async |cluster| {
            write_without_flush(cluster).await;
            let kill_owner = async {
                cluster.sleep(0.04).await;
                cluster.kill_node(0);
            };
            assert_eq!(
                futures::join!(send_call(cluster, 1, call, RequestId(1)), kill_owner).0,
                REFUSAL
            );
            assert_eq!(send_call(cluster, 2, call, RequestId(1)).await, REFUSAL);
            assert_eq!(send_call(cluster, 2, call, RequestId(2)).await, Ok(()));
        });
    }
}

#[test]
fn retry_is_refused_only_if_its_first_attempt_may_precede_the_failover() {
    for call in CALLS {
        run_cluster(2, async |cluster| {
            write_without_flush(cluster).await;
            cluster.kill_node(0);
            // The new owner's first checkpoint, after 3 to 30 s, records the age of the loss.
            cluster.sleep(40.0).await;
            for (seconds, expected) in [(40, REFUSAL), (2, Ok(()))] {
                let age = Duration::from_secs(seconds);
                let context = RequestContext { age, ..RequestId(seconds).into() };
                assert_eq!(send_call(cluster, 1, call, context).await, expected);
            }
        });
    }
}

#[test]
fn retry_is_refused_by_a_server_with_a_longer_lease_than_the_failed_owner() {
    let lengthen_lease = |config: &mut ServerConfig| {
        if config.name == "server-1" {
            config.engine.lease_duration = Duration::from_secs(60);
        }
    };
    for call in CALLS {
        run_configured_cluster(3, lengthen_lease, async |cluster| {
            write_without_flush(cluster).await;
            let started_at = cluster.runtime.now();
            cluster.kill_node(0);
            cluster.connect(2, "v0").await.disconnect().await;
            let age = cluster.runtime.now() - started_at;
            let context = RequestContext { age, ..RequestId(1).into() };
            assert_eq!(send_call(cluster, 1, call, context).await, REFUSAL);
        });
    }
}

#[test]
fn request_that_is_forwarded_to_the_next_owner_is_refused() {
    run_cluster(3, async |cluster| {
        write_without_flush(cluster).await;
        let take_over = async {
            cluster.sleep(0.04).await;
            cluster.kill_node(0);
            cluster.sleep(0.2).await;
            cluster.nodes[1].process.pause();
            cluster.connect(2, "v0").await.disconnect().await;
            cluster.nodes[1].process.resume();
        };
        let call = send_call(cluster, 1, Call::Snapshot, RequestId(1));
        assert_eq!(futures::join!(call, take_over).0, REFUSAL);
    });
}

#[test]
fn restart_of_the_owner_before_the_request_refuses_nothing() {
    for call in CALLS {
        run_cluster(1, async |cluster| {
            write_without_flush(cluster).await;
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
            assert_eq!(send_call(cluster, 0, call, RequestId(1)).await, Ok(()));
        });
    }
}

fn shorten_request_timeout(config: &mut ServerConfig) {
    config.cluster.request_timeout = Duration::from_secs(1);
}

#[test]
fn server_remembers_the_first_attempt_of_a_retry_that_states_no_age() {
    run_configured_cluster(2, shorten_request_timeout, async |cluster| {
        write_without_flush(cluster).await;
        cluster.kill_node(0);
        let send = || send_call(cluster, 1, Call::Snapshot, RequestId(1));
        assert_eq!(send().await, Err(ErrorCode::Unavailable));
        cluster.sleep(5.0).await;
        assert_eq!(send().await, REFUSAL);
    });
}

#[test]
fn expected_token_detects_a_failover_before_the_request() {
    for call in CALLS {
        run_cluster(2, async |cluster| {
            let old_name = write_without_flush(cluster).await;
            cluster.kill_node(0);
            cluster.sleep(20.0).await;
            let new_name = get_write_back_name(&cluster.read_manifest("v0").await);
            let malformed = ("v0".to_owned(), Err(ErrorCode::InvalidArgument));
            for (id, (name, expected)) in
                (1..).zip([malformed, (old_name, REFUSAL), (new_name, Ok(()))])
            {
                let context = RequestContext { expected_token: Some(name), ..RequestId(id).into() };
                assert_eq!(send_call(cluster, 1, call, context).await, expected);
            }
        });
    }
}

#[test]
fn shorter_lease_of_a_later_owner_refuses_no_request() {
    let shorten_lease = |config: &mut ServerConfig| {
        if config.name == "server-2" {
            config.engine.lease_duration = Duration::from_millis(600);
        }
    };
    run_configured_cluster(3, shorten_lease, async |cluster| {
        write_without_flush(cluster).await;
        cluster.kill_node(0);
        cluster.connect(2, "v0").await.disconnect().await;
        if cluster.get_owner_name("v0").await.unwrap() != "server-2" {
            cluster.move_volume("v0", 1, 2).await;
        }
        assert_eq!(send_call(cluster, 1, Call::Snapshot, RequestId(1)).await, Ok(()));
        // This request follows the loss too, and is older than half of the shorter lease.
        let age = Duration::from_millis(500);
        cluster.runtime.sleep(age).await;
        let context = RequestContext { age, ..RequestId(2).into() };
        assert_eq!(send_call(cluster, 1, Call::Fork, context).await, Ok(()));
    });
}

#[test]
fn owner_without_peers_and_store_serves_no_read_and_requests_of_that_time_are_refused() {
    for call in CALLS {
        run_cluster(3, async |cluster| {
            let client = cluster.connect(0, &write_without_flush(cluster).await).await;
            cluster.sleep(1.0).await;
            client.write(0, create_block(2)).await.unwrap();
            let started_at = cluster.runtime.now();
            cluster.nodes[0]
                .set_store_faults(FaultConfig { error_probability: 1.0, ..Default::default() });
            (1..3).for_each(|index| cluster.set_link_blocked(0, index, true));
            let read = client.read(0, BLOCK_BYTES);
            let _successor = cluster.connect(2, "v0").await;
            let age = cluster.runtime.now() - started_at;
            let context = RequestContext { age, ..RequestId(1).into() };
            assert_eq!(send_call(cluster, 1, call, context).await, REFUSAL);
            let result = cluster.runtime.timeout(Duration::from_secs(5), read).await;
            assert!(!matches!(result, Ok(Ok(_))), "the partitioned owner answered a read");
        });
    }
}

#[test]
fn request_that_starts_while_a_partitioned_owner_serves_is_refused() {
    let configure = |config: &mut ServerConfig| {
        config.engine.lease_duration = Duration::from_secs(4);
    };
    for call in CALLS {
        run_configured_cluster(3, configure, async |cluster| {
            let client = cluster.connect(0, &write_without_flush(cluster).await).await;
            cluster.sleep(1.0).await;
            client.write(0, create_block(2)).await.unwrap();
            client.read(0, BLOCK_BYTES).await.unwrap();
            cluster.nodes[0]
                .set_store_faults(FaultConfig { error_probability: 1.0, ..Default::default() });
            // The peers cannot reach the owner, and take over. They confirm its reads until the fence.
            for peer in ["server-1", "server-2"] {
                cluster.network.set_redirect(peer, "server-0", Some(String::new()));
                cluster.network.reset_connections(peer, "server-0");
            }
            let find_last_read = async {
                let mut served_at = None;
                loop {
                    let (now, read) = (cluster.runtime.now(), client.read(0, BLOCK_BYTES));
                    match cluster.runtime.timeout(Duration::from_millis(200), read).await {
                        Ok(Ok(block)) => assert!(block == create_block(2)),
                        error => return served_at.unwrap_or_else(|| panic!("{error:?}")),
                    }
                    served_at = Some(now);
                    cluster.sleep(0.01).await;
                }
            };
            let (started_at, _) = futures::join!(find_last_read, cluster.connect(2, "v0"));
            let age = cluster.runtime.now() - started_at;
            let context = RequestContext { age, ..RequestId(1).into() };
            let result = send_call(cluster, 1, call, context).await;
            assert!(result.is_err(), "a request from before the takeover succeeded");
            assert_eq!(result, REFUSAL);
            assert!(
                age < Duration::from_millis(1700),
                "the takeover followed the last read by {age:?}"
            );
        });
    }
}

/// Returns an attempt as the HTTP API passes it on for a caller who proves no age.
fn create_unproven_attempt(id: u64) -> RequestContext {
    RequestContext { age: MAX_REQUEST_DELAY, ..RequestId(id).into() }
}

#[test]
fn request_of_unproven_age_is_refused_only_while_it_may_precede_the_failover() {
    for call in CALLS {
        run_cluster(2, async |cluster| {
            write_without_flush(cluster).await;
            cluster.kill_node(0);
            cluster.sleep(40.0).await;
            assert_eq!(send_call(cluster, 1, call, create_unproven_attempt(1)).await, REFUSAL);
            // The volume has no commit that would record the age of the loss.
            cluster.sleep(35.0).await;
            assert_eq!(send_call(cluster, 1, call, create_unproven_attempt(2)).await, Ok(()));
        });
    }
}

/// A limit: such a request is indistinguishable from one that was sent after the failover.
#[test]
#[should_panic(expected = "a delayed snapshot lacks an acknowledged write")]
fn request_of_unproven_age_is_refused_after_a_long_delay_in_a_proxy() {
    run_cluster(2, async |cluster| {
        write_without_flush(cluster).await;
        let attempt = create_unproven_attempt(1);
        cluster.kill_node(0);
        cluster.runtime.sleep(MAX_REQUEST_DELAY * 2).await;
        if send_call(cluster, 1, Call::Snapshot, attempt).await != REFUSAL {
            let block = cluster.connect(1, "v0@copy-1").await.read(0, BLOCK_BYTES).await.unwrap();
            expect_fresh_block(&block, 1, 0, "a delayed snapshot lacks an acknowledged write");
        }
    });
}

#[test]
fn request_of_unproven_age_is_refused_after_a_pause_that_stops_the_clock_of_its_recipient() {
    for (call, shard_count) in CALLS.into_iter().flat_map(|call| [(call, 0), (call, 32)]) {
        let scenario = async |cluster: &mut Cluster| {
            write_without_flush(cluster).await;
            let fail_over = async {
                cluster.sleep(0.01).await;
                cluster.nodes[1].process.pause_and_stop_clock();
                cluster.kill_node(0);
                cluster.connect(2, "v0").await.disconnect().await;
                cluster.runtime.sleep(MAX_REQUEST_DELAY * 2).await;
                cluster.nodes[1].process.resume();
            };
            let send_request = |id| send_call(cluster, 1, call, create_unproven_attempt(id));
            let (result, ()) = futures::join!(send_request(1), fail_over);
            assert_eq!(result, REFUSAL, "a delayed snapshot lacks an acknowledged write");
            cluster.sleep(75.0).await;
            assert_eq!(send_request(2).await, Ok(()));
        };
        run_seed(0, 3, shard_count, |_| {}, scenario);
    }
}

fn disable_background_schedules(config: &mut ServerConfig) {
    config.maintenance.scan_interval = Duration::from_secs(3600);
    config.maintenance.owned_scan_interval = Duration::from_secs(3600);
}

async fn set_snapshot_interval(cluster: &Cluster, interval_seconds: u64) {
    let schedule = Some(SnapshotSchedule { interval_seconds, retention_seconds: 3600 });
    let set_schedule = async move |server: Server| {
        server
            .volumes
            .set_schedule(RequestId(100 + interval_seconds), "v0", SetScheduleRequest { schedule })
            .await
    };
    cluster.nodes[1].call(set_schedule).await.unwrap();
}

/// Runs the schedules on server 1. Returns the counts of created snapshots and of problems.
async fn run_schedules_with_age(cluster: &Cluster, age_seconds: u64) -> (u64, usize) {
    let age = Duration::from_secs(age_seconds);
    let run = async move |server: Server| server.jobs.run_schedules(age, &|_| ()).await;
    let report = cluster.nodes[1].call(run).await.unwrap();
    (report.created_snapshot_count, report.problems.len())
}

#[test]
fn retried_run_of_the_schedules_reports_the_snapshot_of_its_first_attempt() {
    run_configured_cluster(2, disable_background_schedules, async |cluster| {
        let client = cluster.connect(0, &write_without_flush(cluster).await).await;
        set_snapshot_interval(cluster, 1).await;
        cluster.sleep(2.0).await;
        client.write(0, create_block(2)).await.unwrap();
        cluster.kill_node(0);
        assert_eq!(run_schedules_with_age(cluster, 0).await, (1, 1));
        // No further snapshot becomes due.
        set_snapshot_interval(cluster, 0).await;
        cluster.sleep(200.0).await;
        assert_eq!(run_schedules_with_age(cluster, 210).await, (0, 1));
        assert_eq!(run_schedules_with_age(cluster, 60).await, (0, 0));
    });
}

/// A server of format version 3 stores no loss identifier in a snapshot, and drops existing ones.
#[test]
fn retried_run_of_the_schedules_reports_a_snapshot_without_a_loss_identifier() {
    run_configured_cluster(2, disable_background_schedules, async |cluster| {
        let client = cluster.connect(0, &write_without_flush(cluster).await).await;
        set_snapshot_interval(cluster, 1).await;
        cluster.sleep(2.0).await;
        client.write(0, create_block(2)).await.unwrap();
        cluster.kill_node(0);
        assert_eq!(run_schedules_with_age(cluster, 0).await, (1, 1));
        // No further snapshot becomes due.
        set_snapshot_interval(cluster, 0).await;
        cluster.wait_until(async || cluster.get_owner_name("v0").await.is_none()).await;
        let mut manifest = find_volume(&cluster.store, "v0").await.unwrap();
        manifest.value.snapshots.iter_mut().for_each(|snapshot| snapshot.last_loss = None);
        let key = get_manifest_key(manifest.id);
        swap_record(&cluster.store, &key, Some(&manifest.etag), manifest.value).await.unwrap();
        assert_eq!(run_schedules_with_age(cluster, 210).await, (0, 1));
        // The snapshot is older than this request, whose age exceeds the recorded one of the loss.
        cluster.sleep(500.0).await;
        assert_eq!(run_schedules_with_age(cluster, 400).await, (0, 0));
    });
}

/// A limit: the write-back connection is open, so the killed owner may have acknowledged a later write.
#[test]
#[should_panic(expected = "the run reported a loss although no write was lost")]
fn run_of_the_schedules_reports_no_failover_with_a_flushed_write_back_connection() {
    run_configured_cluster(2, disable_background_schedules, async |cluster| {
        let client = cluster.connect(0, &write_without_flush(cluster).await).await;
        set_snapshot_interval(cluster, 1).await;
        client.flush().await.unwrap();
        cluster.sleep(2.0).await;
        cluster.kill_node(0);
        let (created_count, problem_count) = run_schedules_with_age(cluster, 0).await;
        assert_eq!(created_count, 1);
        assert!(problem_count == 0, "the run reported a loss although no write was lost");
    });
}

#[test]
fn long_run_of_the_schedules_ignores_a_failover_before_an_earlier_snapshot() {
    run_configured_cluster(2, disable_background_schedules, async |cluster| {
        let _client = cluster.connect(0, &write_without_flush(cluster).await).await;
        set_snapshot_interval(cluster, 1).await;
        cluster.kill_node(0);
        cluster.sleep(80.0).await;
        assert_eq!(run_schedules_with_age(cluster, 60).await, (1, 0));
        cluster.sleep(700.0).await;
        // The idle volume was released, so the recorded age of its loss is below the request's.
        let loss = cluster.read_manifest("v0").await.last_write_loss;
        assert!(!loss.is_older_than(Duration::from_secs(400)));
        assert_eq!(run_schedules_with_age(cluster, 400).await, (1, 0));
    });
}

#[test]
fn run_of_the_schedules_names_a_volume_that_fails_over_during_it() {
    for should_fail_over in [true, false] {
        run_cluster(3, async |cluster| {
            let client = cluster.connect(0, &write_without_flush(cluster).await).await;
            set_snapshot_interval(cluster, 1).await;
            cluster.sleep(2.0).await;
            client.write(0, create_block(2)).await.unwrap();
            if should_fail_over {
                cluster.nodes[0].process.pause();
            }
            let run =
                async |server: Server| server.jobs.run_schedules(MAX_REQUEST_DELAY, &|_| ()).await;
            let report = cluster.nodes[1].call(run).await.unwrap();
            assert_eq!(report.created_snapshot_count, 1);
            assert_eq!(report.problems.len(), usize::from(should_fail_over));
        });
    }
}

/// Server 1 starts a run of the schedules, and is paused. The owner then crashes with an unflushed
/// write. After `delay_seconds`, server 2 gets a retry if `is_retried`, or else server 1 resumes.
fn fail_over_during_delayed_schedule_run(delay_seconds: f64, is_retried: bool) {
    run_configured_cluster(3, disable_background_schedules, async |cluster| {
        let client = cluster.connect(0, &write_without_flush(cluster).await).await;
        set_snapshot_interval(cluster, 1).await;
        cluster.sleep(2.0).await;
        client.write(0, create_block(2)).await.unwrap();
        let run_schedules =
            async |server: Server| server.jobs.run_schedules(MAX_REQUEST_DELAY, &|_| ()).await;
        let mut first_attempt = Box::pin(cluster.nodes[1].call(run_schedules));
        let timeout = Duration::from_millis(10);
        assert!(cluster.runtime.timeout(timeout, &mut first_attempt).await.is_err());
        cluster.nodes[1].process.pause();
        cluster.kill_node(0);
        let _reader = cluster.connect(2, "v0").await;
        cluster.sleep(delay_seconds).await;
        let report = if is_retried {
            cluster.nodes[2].call(run_schedules).await.unwrap()
        } else {
            cluster.nodes[1].process.resume();
            first_attempt.await.unwrap()
        };
        assert_eq!(report.created_snapshot_count, 1);
        let snapshot = cluster.read_manifest("v0").await.snapshots.pop().unwrap();
        let reader = cluster.connect(2, &format!("v0@{}", snapshot.name)).await;
        let has_write = reader.read(0, BLOCK_BYTES).await.unwrap() == create_block(2);
        assert!(has_write || !report.problems.is_empty(), "the run did not report a lost write");
    });
}

#[test]
fn long_run_of_the_schedules_reports_an_early_failover() {
    fail_over_during_delayed_schedule_run(100.0, false);
    fail_over_during_delayed_schedule_run(600.0, false);
}

#[test]
fn retried_run_of_the_schedules_reports_a_failover_during_its_first_attempt() {
    fail_over_during_delayed_schedule_run(10.0, true);
}

#[test]
fn run_of_the_schedules_reports_a_failover_that_is_a_minute_old() {
    fail_over_during_delayed_schedule_run(60.0, false);
}

#[test]
fn loss_of_a_volume_that_was_released_at_once_stops_refusing_requests() {
    run_configured_cluster(2, disable_background_schedules, async |cluster| {
        write_without_flush(cluster).await;
        cluster.kill_node(0);
        cluster.sleep(5.0).await;
        assert_eq!(send_call(cluster, 1, Call::Restore, RequestId(1)).await, Ok(()));
        cluster.sleep(70.0).await;
        assert_eq!(send_call(cluster, 1, Call::Fork, create_unproven_attempt(2)).await, Ok(()));
        cluster.sleep(330.0).await;
        assert_eq!(cluster.get_owner_name("v0").await, None);
        assert_eq!(send_call(cluster, 1, Call::Fork, create_unproven_attempt(3)).await, Ok(()));
    });
}

#[test]
fn failover_without_a_write_back_connection_refuses_no_request() {
    for (call, had_write_back_connection) in
        CALLS.into_iter().flat_map(|call| [(call, false), (call, true)])
    {
        run_cluster(3, async |cluster| {
            let manifest = cluster.create_volume("v0").await;
            if had_write_back_connection {
                cluster.connect(0, &get_write_back_name(&manifest)).await.disconnect().await;
            }
            send_call(cluster, 0, Call::Snapshot, RequestId(0)).await.unwrap();
            let client = cluster.connect(0, "v0").await;
            client.write(0, create_block(1)).await.unwrap();
            cluster.nodes[0].process.pause();
            assert_eq!(send_call(cluster, 1, call, create_unproven_attempt(1)).await, Ok(()));
            let current = cluster.read_manifest("v0").await;
            assert_ne!(current.token, manifest.token);
            let export_name = match call {
                Call::Fork => "copy-1".to_owned(),
                _ => format!("v0@{}", current.snapshots.last().unwrap().name),
            };
            let block = cluster.connect(1, &export_name).await.read(0, BLOCK_BYTES).await.unwrap();
            assert!(block == create_block(1));
        });
    }
}

#[test]
fn failover_refuses_a_request_while_the_write_cache_has_a_write() {
    let delay_write_back =
        |config: &mut ServerConfig| config.engine.write_back_delay = Duration::from_secs(10);
    for is_connection_reset in [false, true] {
        run_configured_cluster(3, delay_write_back, async |cluster| {
            let manifest = cluster.create_volume("v0").await;
            cluster.connect(0, "v0").await.disconnect().await;
            assert!(cluster.read_manifest("v0").await.is_write_cache_disabled);
            let client = cluster.connect(0, &get_write_back_name(&manifest)).await;
            client.write(0, create_block(1)).await.unwrap();
            if is_connection_reset {
                drop(client);
                // This commit finds no write-back session, and does not save the write.
                set_snapshot_interval(cluster, 0).await;
            }
            cluster.kill_node(0);
            assert_eq!(send_call(cluster, 1, Call::Snapshot, RequestId(2)).await, REFUSAL);
        });
    }
}

#[test]
fn restarted_owner_accepts_only_a_request_that_is_younger_than_its_incarnation() {
    for (age_seconds, expected) in [(0.01, Ok(())), (5.0, REFUSAL)] {
        run_cluster(1, async |cluster| {
            write_without_flush(cluster).await;
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(0.1).await;
            let age = Duration::from_secs_f64(age_seconds);
            let context = RequestContext { age, ..RequestId(1).into() };
            assert_eq!(send_call(cluster, 0, Call::Snapshot, context).await, expected);
        });
    }
}

#[test]
fn forced_detach_refuses_only_a_request_that_it_overtakes() {
    for call in CALLS {
        run_cluster(3, async |cluster| {
            cluster.create_volume("v0").await;
            send_call(cluster, 0, Call::Snapshot, RequestId(0)).await.unwrap();
            let host = cluster.simulation.start_process("host", 0);
            let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], "host");
            let network = cluster.network.get_host_network("host");
            let attach = host.run_task(NbdGateway::attach(host.get_runtime(), network, config));
            let _gateway = attach.await.unwrap().unwrap();
            cluster.move_volume("v0", 0, 0).await;
            cluster.sleep(1.0).await;
            host.pause();
            cluster.kill_node(0);
            cluster.sleep(5.0).await;
            let attachment = cluster.read_manifest("v0").await.attachment.unwrap();
            assert!(attachment.is_replay_pending);
            let (owner, recipient) = match &*cluster.get_owner_name("v0").await.unwrap() {
                "server-1" => (1, 2),
                _ => (2, 1),
            };
            let delay_recipient = async {
                cluster.sleep(0.01).await;
                cluster.nodes[recipient].process.pause();
                cluster.sleep(0.4).await;
                cluster.nodes[recipient].process.resume();
            };
            let detach_and_call = async {
                let attachment_id = attachment.position.attachment.to_string();
                let request = DetachVolumeRequest { attachment_id, force: true };
                let detach = async |server: Server| {
                    server.volumes.detach_volume(RequestId(2), "v0", request).await
                };
                cluster.nodes[owner].call(detach).await.unwrap();
                send_call(cluster, owner, call, RequestId(3)).await
            };
            let overtaken = send_call(cluster, recipient, call, RequestId(1));
            let results = futures::join!(overtaken, detach_and_call, delay_recipient);
            assert_eq!(results, (REFUSAL, Ok(()), ()));
        });
    }
}

#[test]
fn expected_token_refuses_a_request_that_a_restore_overtakes() {
    for call in CALLS {
        run_cluster(2, async |cluster| {
            let export_name = get_write_back_name(&cluster.create_volume("v0").await);
            send_call(cluster, 0, Call::Snapshot, RequestId(0)).await.unwrap();
            let client = cluster.connect(0, &export_name).await;
            client.write(0, create_block(1)).await.unwrap();
            client.disconnect().await;
            let restore = async {
                // Server 1 has read the manifest, but has not received it.
                cluster.sleep(0.09).await;
                cluster.nodes[1].process.pause();
                send_call(cluster, 0, Call::Restore, RequestId(1)).await.unwrap();
                cluster.nodes[1].process.resume();
            };
            let context =
                RequestContext { expected_token: Some(export_name), ..RequestId(2).into() };
            assert_eq!(futures::join!(send_call(cluster, 1, call, context), restore).0, REFUSAL);
        });
    }
}

#[test]
fn replaced_owner_refuses_a_request_that_waited_during_its_pause() {
    for call in CALLS {
        run_cluster(3, async |cluster| {
            write_without_flush(cluster).await;
            let owner = &cluster.nodes[0];
            // The owner reads the manifest before it learns that it is fenced.
            let key_substring = "logs/".to_owned();
            owner.set_store_faults(FaultConfig {
                error_probability: 1.0,
                key_substring,
                ..Default::default()
            });
            owner.process.pause();
            cluster.sleep(5.0).await;
            owner.process.resume();
            let end_faults = async {
                cluster.sleep(1.0).await;
                owner.set_store_faults(FaultConfig::default());
            };
            let context = RequestContext { age: Duration::from_secs(5), ..RequestId(1).into() };
            assert_eq!(futures::join!(send_call(cluster, 0, call, context), end_faults).0, REFUSAL);
        });
    }
}

#[test]
fn owner_that_rejoins_before_its_first_manifest_read_refuses_the_request() {
    for call in CALLS {
        run_cluster(2, async |cluster| {
            write_without_flush(cluster).await;
            let owner = &cluster.nodes[0];
            // The request cannot resolve the name until the next incarnation owns the volume.
            owner.set_store_faults(FaultConfig {
                error_probability: 1.0,
                key_substring: "names/".to_owned(),
                ..Default::default()
            });
            let rejoin = async {
                cluster.sleep(0.01).await;
                owner.process.pause();
                cluster.sleep(5.0).await;
                owner.process.resume();
                cluster.sleep(3.0).await;
                cluster.move_volume("v0", 1, 0).await;
                owner.set_store_faults(FaultConfig::default());
            };
            let request = send_call(cluster, 0, call, RequestId(1));
            assert_eq!(futures::join!(request, rejoin).0, REFUSAL);
        });
    }
}

#[test]
fn request_right_after_a_forced_attach_succeeds() {
    run_cluster(2, async |cluster| {
        cluster.create_volume("v0").await;
        let attach = async |index: usize, name: &str| {
            let host = cluster.simulation.start_process(name, 0);
            let mut config =
                GatewayConfig::new("v0", vec![cluster.nodes[index].name.clone()], name);
            config.is_forced = true;
            let network = cluster.network.get_host_network(name);
            let attach = host.run_task(NbdGateway::attach(host.get_runtime(), network, config));
            (attach.await.unwrap().unwrap(), host)
        };
        let (_old_gateway, old_host) = attach(0, "old-host").await;
        cluster.move_volume("v0", 0, 0).await;
        cluster.sleep(1.0).await;
        old_host.pause();
        cluster.kill_node(0);
        cluster.sleep(5.0).await;
        let _new_gateway = attach(1, "new-host").await;
        assert!(cluster.read_manifest("v0").await.last_write_loss.has_ended_attachment);
        assert_eq!(send_call(cluster, 1, Call::Snapshot, RequestId(1)).await, Ok(()));
    });
}

/// Returns the attempt that the CLI sends to server `index` after its reading of the last loss.
async fn create_observed_attempt(cluster: &Cluster, index: usize, id: u64) -> RequestContext {
    let started_at = cluster.runtime.now();
    let read_loss = async |server: Server| server.volumes.read_write_loss("v0").await;
    let reading = cluster.nodes[index].call(read_loss).await.unwrap().unwrap();
    let observed = ObservedLoss { reading, request_age: cluster.runtime.now() - started_at };
    RequestContext { observed_loss: Some(observed), ..RequestId(id).into() }
}

#[test]
fn request_is_refused_after_a_pause_that_stops_the_clock_of_its_recipient() {
    // The pause interrupts the reading, or the attempt before its first read of the manifest.
    for (call, seconds) in CALLS.into_iter().flat_map(|call| [(call, 0.01), (call, 0.11)]) {
        run_cluster(3, async |cluster| {
            write_without_flush(cluster).await;
            let fail_over = async {
                cluster.sleep(seconds).await;
                cluster.nodes[1].process.pause_and_stop_clock();
                cluster.kill_node(0);
                cluster.connect(2, "v0").await.disconnect().await;
                cluster.sleep(40.0).await;
                cluster.nodes[1].process.resume();
            };
            let send_request = async |id| {
                send_call(cluster, 1, call, create_observed_attempt(cluster, 1, id).await).await
            };
            assert_eq!(futures::join!(send_request(1), fail_over).0, REFUSAL);
            assert_eq!(send_request(2).await, Ok(()));
        });
    }
}

#[test]
fn request_with_a_reading_succeeds_right_after_a_restart_of_the_owner() {
    for call in CALLS {
        run_cluster(1, async |cluster| {
            write_without_flush(cluster).await;
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
            let attempt = create_observed_attempt(cluster, 0, 1).await;
            assert_eq!(send_call(cluster, 0, call, attempt).await, Ok(()));
        });
    }
}

#[test]
fn replaced_owner_refuses_no_request_that_follows_the_takeover() {
    for call in CALLS {
        run_cluster(3, async |cluster| {
            write_without_flush(cluster).await;
            let owner = &cluster.nodes[0];
            let set_blocked = |is_blocked| {
                let error_probability = if is_blocked { 1.0 } else { 0.0 };
                let key_substring = "logs/".to_owned();
                let faults = FaultConfig { error_probability, key_substring, ..Default::default() };
                owner.set_store_faults(faults);
                (1..3).for_each(|other| cluster.set_link_blocked(0, other, is_blocked));
            };
            // The owner cannot learn that it is fenced.
            set_blocked(true);
            cluster.sleep(5.0).await;
            cluster.connect(1, "v0").await.disconnect().await;
            cluster.sleep(1.0).await;
            let read = async |server: Server| server.volumes.read_write_loss("v0").await;
            assert_eq!(owner.call(read).await.unwrap_err().code, ErrorCode::Unavailable);
            let end_faults = async {
                cluster.sleep(1.0).await;
                set_blocked(false);
            };
            let (result, ()) =
                futures::join!(send_call(cluster, 0, call, RequestId(1)), end_faults);
            assert_eq!(result, Ok(()));
        });
    }
}

#[test]
fn request_with_a_reading_succeeds_at_any_time_after_a_restart_of_the_owner() {
    // The requests span the restarted server's takeover of its own volume.
    for step in 0..50 {
        let scenario = async |cluster: &mut Cluster| {
            write_without_flush(cluster).await;
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
            cluster.sleep(f64::from(step) * 0.05).await;
            let attempt = create_observed_attempt(cluster, 0, 1).await;
            let result = send_call(cluster, 0, CALLS[step as usize % 2], attempt).await;
            assert_eq!(result, Ok(()), "step {step}");
        };
        run_seed(0, 1, 0, |_| {}, scenario);
    }
}

#[test]
fn reading_from_before_a_takeover_does_not_cover_the_next_loss() {
    for call in CALLS {
        run_cluster(1, async |cluster| {
            write_without_flush(cluster).await;
            cluster.kill_node(0);
            cluster.nodes[0] = cluster.start_node(0).await;
            let attempt = create_observed_attempt(cluster, 0, 1).await;
            for _ in 0..2 {
                cluster.connect(0, "v0").await.disconnect().await;
                let export_name = get_write_back_name(&cluster.read_manifest("v0").await);
                cluster.connect(0, &export_name).await.write(0, create_block(2)).await.unwrap();
                cluster.kill_node(0);
                cluster.nodes[0] = cluster.start_node(0).await;
            }
            assert_eq!(send_call(cluster, 0, call, attempt).await, REFUSAL);
        });
    }
}

fn replace_first_server(config: &mut ServerConfig) {
    if config.name == "server-2" {
        (config.name, config.nbd_address) = ("server-0".into(), "server-0".into());
    }
}

#[test]
fn server_with_the_name_and_address_of_a_running_one_is_refused() {
    run_configured_cluster(2, replace_first_server, async |cluster| {
        let message = cluster.try_start_node(2).await.map(drop).unwrap_err();
        assert!(message.contains("is also named server-0"), "{message}");
    });
}

#[test]
fn paused_server_acknowledges_no_write_after_its_replacement_has_started() {
    run_configured_cluster(1, replace_first_server, async |cluster| {
        let (name, size_bytes) = ("v0".into(), VOLUME_BYTES);
        let request = snapdisk_api::CreateVolumeRequest { name, size_bytes, ..Default::default() };
        let create =
            async |server: Server| server.volumes.create_volume(RequestId(7), request).await;
        let export_name = cluster.nodes[0].call(create).await.unwrap().export_name;
        let client = cluster.connect(0, &export_name).await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.nodes[0].process.pause();
        let replacement = cluster.start_node(2).await;
        // Its monitor must not close the log first.
        replacement.process.pause();
        cluster.nodes[0].process.resume();
        let write =
            cluster.runtime.timeout(Duration::from_secs(30), client.write(0, create_block(2)));
        assert!(!matches!(write.await, Ok(Ok(_))), "the replaced server acknowledged a write");
    });
}

#[test]
fn resumed_server_does_not_take_its_replacement_for_an_earlier_incarnation() {
    for has_reading in [false, true] {
        run_configured_cluster(2, replace_first_server, async |cluster| {
            cluster.nodes[0].process.pause();
            for host in ["server-0", "server-1", "server-2"] {
                cluster.network.set_redirect(host, "server-0", Some("server-2".into()));
                cluster.network.reset_connections(host, "server-0");
            }
            cluster.nodes.push(cluster.start_node(2).await);
            cluster.sleep(30.0).await;
            cluster.nodes[0].process.resume();
            cluster.sleep(30.0).await;
            let (name, size_bytes) = ("v0".into(), VOLUME_BYTES);
            let request =
                snapdisk_api::CreateVolumeRequest { name, size_bytes, ..Default::default() };
            let create =
                async |server: Server| server.volumes.create_volume(RequestId(7), request).await;
            let export_name = cluster.nodes[1].call(create).await.unwrap().export_name;
            let client = cluster.connect(2, &export_name).await;
            cluster.sleep(1.0).await;
            client.write(0, create_block(1)).await.unwrap();
            let attempt = match has_reading {
                true => create_observed_attempt(cluster, 0, 1).await,
                false => RequestId(1).into(),
            };
            let kill_owner = async {
                cluster.sleep(0.04).await;
                cluster.kill_node(2);
            };
            let result = futures::join!(send_call(cluster, 0, Call::Snapshot, attempt), kill_owner);
            assert_eq!(result.0, REFUSAL, "a snapshot lacks an acknowledged write");
        });
    }
}

#[test]
fn replacement_does_not_take_a_replicated_owner_without_the_store_for_ended() {
    check_snapshot_through_replacement(false);
}

#[test]
fn replacement_does_not_take_a_new_replicated_owner_for_ended() {
    check_snapshot_through_replacement(true);
}

#[test]
fn replacement_does_not_take_an_owner_with_peers_for_ended() {
    run_configured_cluster(3, replace_first_of_three_servers, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        cluster.sleep(5.0).await;
        let set_isolated = |node: &Node, is_isolated| {
            node.set_store_faults(FaultConfig {
                is_unavailable: is_isolated,
                ..Default::default()
            });
            cluster.network.set_route_blocked("server-3", &node.name, is_isolated);
        };
        cluster.nodes.iter().for_each(|node| set_isolated(node, true));
        cluster.nodes.iter().for_each(|node| node.process.pause_and_stop_clock());
        let replacement = cluster.start_node(3).await;
        cluster.sleep(1.0).await;
        cluster.nodes.iter().for_each(|node| node.process.resume());
        client.write(0, create_block(2)).await.unwrap();
        let read_loss = async |server: Server| server.volumes.read_write_loss("v0").await;
        let reading = replacement.call(read_loss).await.unwrap().unwrap();
        assert_eq!(
            reading.id,
            snapdisk_api::LossReadingId::None,
            "a running owner counts as ended"
        );
    });
}

fn replace_first_of_three_servers(config: &mut ServerConfig) {
    if config.name == "server-3" {
        (config.name, config.nbd_address) = ("server-0".into(), "server-0".into());
    }
}

/// `scenario` gets a connection to a `replicated` volume, whose owner has just lost the store.
fn run_with_replaced_owner(
    is_acquisition_recent: bool,
    scenario: impl AsyncFn(&mut Cluster, snapdisk_nbd::Client),
) {
    let configure = |config: &mut ServerConfig| {
        config.cluster.failure_domain = Some(config.name.clone());
        replace_first_of_three_servers(config);
    };
    run_configured_cluster(3, configure, async |cluster| {
        let (name, durability) = ("v0".into(), Some(snapdisk_api::DurabilityClass::Replicated));
        let request = snapdisk_api::CreateVolumeRequest {
            name,
            size_bytes: VOLUME_BYTES,
            durability,
            ..Default::default()
        };
        let create =
            async |server: Server| server.volumes.create_volume(RequestId(7), request).await;
        let export_name = cluster.nodes[0].call(create).await.unwrap().export_name;
        let client = cluster.connect(0, &export_name).await;
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        cluster.sleep(5.0).await;
        if is_acquisition_recent {
            cluster.move_volume("v0", 0, 1).await;
            cluster.sleep(0.7).await;
            cluster.move_volume("v0", 0, 0).await;
            client.write(0, create_block(1)).await.unwrap();
            client.flush().await.unwrap();
        }
        let faults = FaultConfig { is_unavailable: true, ..FaultConfig::default() };
        cluster.nodes[0].set_store_faults(faults);
        scenario(cluster, client).await;
    });
}

/// The owner writes until its peers' takeover ends that, and a request follows one of those writes.
#[test]
fn snapshot_through_a_replacement_that_races_with_the_takeover_lacks_no_write() {
    let acknowledged_count = std::cell::Cell::new(0);
    for delay_index in 0..16 {
        run_with_replaced_owner(delay_index % 2 == 0, async |cluster, client| {
            cluster.nodes.push(cluster.start_node(3).await);
            cluster.sleep(f64::from(delay_index) * 0.07).await;
            let write = client.write(0, create_block(2));
            let result = cluster.runtime.timeout(Duration::from_millis(200), write).await;
            if !matches!(result, Ok(Ok(_))) {
                return;
            }
            acknowledged_count.set(acknowledged_count.get() + 1);
            let create_snapshot = async {
                let attempt = create_observed_attempt(cluster, 3, 1).await;
                send_call(cluster, 3, Call::Snapshot, attempt).await
            };
            let kill_owner = async {
                cluster.sleep(0.15).await;
                cluster.kill_node(0);
            };
            let (result, ()) = futures::join!(create_snapshot, kill_owner);
            if result != REFUSAL {
                result.unwrap();
                let block = cluster.connect(1, "v0@copy-1").await.read(0, BLOCK_BYTES).await;
                expect_fresh_block(&block.unwrap(), 2, 1, "a snapshot lacks an acknowledged write");
            }
        });
    }
    println!("{} of 64 writes were acknowledged", acknowledged_count.get());
    assert!(acknowledged_count.get() >= 8);
}

fn check_snapshot_through_replacement(is_acquisition_recent: bool) {
    run_with_replaced_owner(is_acquisition_recent, async |cluster, client| {
        // Otherwise the peers' takeover races with the owner's last write.
        let log = cluster.read_manifest("v0").await.owner.unwrap().log;
        let key_substring = snapdisk_format::keys::get_log_state_key(log);
        let faults = FaultConfig { key_substring, is_unavailable: true, ..FaultConfig::default() };
        cluster.nodes[1..3].iter().for_each(|peer| peer.set_store_faults(faults.clone()));
        cluster.nodes.push(cluster.start_node(3).await);
        cluster.sleep(1.0).await;
        client.write(0, create_block(2)).await.unwrap();
        let create_snapshot = async {
            let attempt = create_observed_attempt(cluster, 3, 1).await;
            send_call(cluster, 3, Call::Snapshot, attempt).await
        };
        let kill_owner = async {
            cluster.sleep(0.15).await;
            cluster.kill_node(0);
            cluster.nodes[1..3].iter().for_each(|peer| peer.set_store_faults(Default::default()));
        };
        let (result, ()) = futures::join!(create_snapshot, kill_owner);
        assert_eq!(result, REFUSAL, "a snapshot lacks an acknowledged write");
    });
}

#[test]
fn server_starts_although_the_store_refuses_its_earlier_log_state() {
    for operations in [Vec::new(), vec![snapdisk_store::Operation::Put]] {
        run_seed(
            0,
            1,
            1,
            |_| (),
            async |cluster| {
                cluster.connect_new_volumes(0, 1).await;
                let log = cluster.read_manifest("v0").await.owner.unwrap().log;
                cluster.kill_node(0);
                cluster.set_shard_faults(FaultConfig {
                    operations: operations.clone(),
                    key_substring: snapdisk_format::keys::get_log_state_key(log),
                    rejection_probability: 1.0,
                    ..FaultConfig::default()
                });
                let start = cluster.runtime.timeout(Duration::from_secs(30), cluster.start_node(0));
                assert!(start.await.is_ok(), "the server did not start");
            },
        );
    }
}
