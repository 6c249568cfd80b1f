//! An incoming gateway changes nothing until a client needs the handover.

use std::cell::Cell;
use std::time::Duration;

use snapdisk_api::{RequestId, UpdateVolumeRequest};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway, ResumeState};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::{get_log_state_key, get_manifest_key};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::manifest::SectorSizeRecord::{Detected4096, Requested512, Requested4096};
use snapdisk_nbd::{Client, ClientHandshake, ClientTransmission};
use snapdisk_protocol::gateway::{
    Call, EndpointId, Export, HandoverRequest, HandoverTrigger, OwnerClockSample, Refusal,
};
use snapdisk_server::Server;
use snapdisk_store::Operation;
use tokio::io::AsyncReadExt;

use super::handover::{Host, get_holder};
use super::snapshot_leases::send_gateway_call;
use crate::abandoned_writes::send_writes_and_half_close;
use crate::harness::{Cluster, create_block, run_cluster, run_seed};

const ABANDONED_VALUE: u64 = 9;

fn set_host_blocked(cluster: &Cluster, host: &str, is_blocked: bool) {
    for node in &cluster.nodes {
        cluster.network.set_route_blocked(host, &node.name, is_blocked);
    }
}

fn set_store_available(cluster: &Cluster, is_available: bool) {
    for node in &cluster.nodes {
        node.set_store_faults(FaultConfig { is_unavailable: !is_available, ..Default::default() });
    }
}

async fn connect_client(cluster: &Cluster, host: &str) -> Client {
    let connection = cluster.network.get_host_network(host).connect(host).await.unwrap();
    Client::connect(&cluster.runtime, connection, "v0").await.unwrap()
}

/// Writes block 0 through a new connection to `host`, and closes that without a reply.
async fn abandon_write(cluster: &Cluster, host: &str, wait_seconds: f64) {
    let client = connect_client(cluster, host).await;
    tokio::select! {
        biased;
        result = client.write(0, create_block(ABANDONED_VALUE)) => panic!("reply: {result:?}"),
        () = cluster.sleep(wait_seconds) => {}
    }
}

async fn attach_other_host(cluster: &Cluster) -> Result<NbdGateway, GatewayError> {
    let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], "other");
    let network = cluster.network.get_host_network("other");
    NbdGateway::attach(cluster.runtime.clone(), network, config).await
}

#[test]
fn abandoned_write_starts_no_handover_after_a_partition() {
    for is_killed in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let mut incoming = Host::attach_incoming(cluster, "incoming").await;
            set_host_blocked(cluster, "incoming", true);
            abandon_write(cluster, "incoming", 2.0).await;
            source.write_block(0, 2).await;
            source.client.flush().await.unwrap();
            if is_killed {
                incoming = incoming.resume_as(cluster, "resumed").await.unwrap();
            } else {
                set_host_blocked(cluster, "incoming", false);
            }
            cluster.sleep(30.0).await;
            assert_eq!(get_holder(cluster).await.unwrap(), "source");
            source.write_block(1, 3).await;

            // The next migration can use the same gateway.
            incoming.write_block(1, 4).await;
            incoming.expect_block(0, 2).await;
        });
    }
}

#[test]
fn write_is_dropped_if_its_connection_closes_during_the_handover() {
    for is_resumed in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let mut incoming = Host::attach_incoming(cluster, "incoming").await;
            source.client.flush().await.unwrap();
            // The close falls into the round trip of the handover's CAS.
            abandon_write(cluster, "incoming", 0.13).await;
            if is_resumed {
                incoming.process.pause();
            }
            assert_eq!(source.gateway.wait_until_failed().await, GatewayError::HandedOver);
            if is_resumed {
                incoming = incoming.resume_as(cluster, "resumed").await.unwrap();
            }
            cluster.sleep(5.0).await;
            incoming.expect_block(0, 1).await;
            incoming.gateway.detach().await.unwrap();
            assert_eq!(get_holder(cluster).await, None);
        });
    }
}

#[test]
fn unread_write_of_a_closed_connection_does_not_follow_the_handover() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        let client = connect_client(cluster, "incoming").await;
        incoming.process.pause();
        drop(client.write(0, create_block(ABANDONED_VALUE)));
        cluster.sleep(1.0).await;
        drop(client);
        source.write_block(0, 2).await;
        source.gateway.detach().await.unwrap();
        incoming.process.resume();
        cluster.sleep(5.0).await;
        incoming.expect_block(0, 2).await;
    });
}

#[test]
fn source_survives_a_migration_that_is_cancelled_in_a_store_outage() {
    for operations in [vec![], vec![Operation::Put]] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let _incoming = Host::attach_incoming(cluster, "incoming").await;
            source.client.flush().await.unwrap();
            let operations = operations.clone();
            let faults = FaultConfig { is_unavailable: true, operations, ..Default::default() };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
            abandon_write(cluster, "incoming", 10.0).await;
            cluster.sleep(10.0).await;
            set_store_available(cluster, true);
            cluster.sleep(30.0).await;
            source.write_block(0, 2).await;
            assert_eq!(get_holder(cluster).await.unwrap(), "source");
        });
    }
}

#[test]
fn call_that_waits_at_a_forwarder_does_not_displace_a_continued_source() {
    for is_owner_reachable in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            source.client.flush().await.unwrap();
            let owner = &cluster.nodes[0].name;
            set_store_available(cluster, false);
            cluster.sleep(2.0).await;
            cluster.network.set_route_blocked("incoming", owner, !is_owner_reachable);
            let write = incoming.client.write(0, create_block(3));
            cluster.sleep(2.5).await;
            let source_write = source.client.write(0, create_block(2));
            cluster.sleep(2.0).await;
            set_store_available(cluster, true);
            assert!(write.await.is_err());
            source_write.await.unwrap();
            cluster.sleep(30.0).await;
            source.expect_block(0, 2).await;
        });
    }
}

#[test]
fn refusal_of_a_withdrawn_call_does_not_fail_the_next_migration() {
    for is_source_detached in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            source.client.flush().await.unwrap();
            cluster.sleep(2.0).await;
            let faults = FaultConfig {
                is_unavailable: true,
                operations: vec![Operation::Put],
                key_substring: "manifest".into(),
                ..Default::default()
            };
            cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
            abandon_write(cluster, "incoming", 1.0).await;
            cluster.sleep(0.7).await;
            source.write_block(0, 2).await;
            set_store_available(cluster, true);
            cluster.sleep(20.0).await;
            assert_eq!(get_holder(cluster).await.unwrap(), "source");

            if is_source_detached {
                source.gateway.detach().await.unwrap();
                cluster.sleep(5.0).await;
            }
            let result = incoming.client.write(0, create_block(3)).await;
            assert!(result.is_ok(), "the next migration's first write failed: {result:?}");
            incoming.expect_block(0, 3).await;
        });
    }
}

fn create_request(
    state: &ResumeState,
    arrival_seconds: Option<u64>,
    age_seconds: u64,
) -> HandoverRequest {
    let Export::Volume { volume, attachment } = state.export else { unreachable!() };
    let arrival = arrival_seconds.map(Duration::from_secs);
    HandoverRequest {
        volume,
        source: state.handover_source.unwrap(),
        attachment,
        holder: "incoming".into(),
        endpoint: EndpointId::new("incoming"),
        trigger: arrival
            .map(|arrived_at| HandoverTrigger::Write { arrived_at, uncertainty: Duration::ZERO }),
        sent_at: arrival.unwrap_or_default() + Duration::from_secs(age_seconds),
        follows_source_end: false,
        clock_samples: Vec::new(),
    }
}

async fn send_request(cluster: &Cluster, request: HandoverRequest) -> Option<Refusal> {
    send_gateway_call::<Incarnation>(cluster, Call::TakeOver(request)).await.err()
}

async fn send_takeover(
    cluster: &Cluster,
    state: &ResumeState,
    arrival_seconds: Option<u64>,
    age_seconds: u64,
) -> Option<Refusal> {
    let mut request = create_request(state, arrival_seconds, age_seconds);
    let refusal = send_request(cluster, request.clone()).await;
    let Some(Refusal::ClockSampleRequired { log, owner_time }) = refusal else { return refusal };
    request.clock_samples.push(OwnerClockSample { log, owner_time, received_at: request.sent_at });
    send_request(cluster, request).await
}

/// A copy that was sent at once and delayed in transit reports an age of 0.
#[test]
fn late_copy_of_a_refused_call_does_not_displace_the_source() {
    run_cluster(1, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let state = Host::attach_incoming(cluster, "incoming").await.gateway.get_resume_state();
        let send_call = async |arrival_seconds, age_seconds| {
            send_takeover(cluster, &state, arrival_seconds, age_seconds).await
        };
        cluster.sleep(10.0).await;
        source.write_block(0, 2).await;
        for arrival_seconds in [100, 102] {
            assert_eq!(send_call(Some(arrival_seconds), 5).await, Some(Refusal::SourceContinued));
        }
        for arrival_seconds in [Some(100), Some(102), Some(101)] {
            assert_eq!(send_call(arrival_seconds, 0).await, Some(Refusal::SourceContinued));
        }
        assert!(matches!(send_call(None, 0).await, Some(Refusal::Unavailable(_))));
        assert_eq!(get_holder(cluster).await.unwrap(), "source");
        assert_eq!(send_call(Some(110), 0).await, None);
        assert_eq!(get_holder(cluster).await.unwrap(), "incoming");
    });
}

/// A kernel device never withdraws a write either.
#[test]
fn waiting_write_does_not_take_the_volume_from_a_continued_source() {
    for is_continued in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            set_host_blocked(cluster, "incoming", true);
            let end_partition = async {
                cluster.sleep(15.0).await;
                if is_continued {
                    source.write_block(0, 2).await;
                }
                set_host_blocked(cluster, "incoming", false);
            };
            let write = incoming.client.write(0, create_block(3));
            assert_eq!(futures::join!(write, end_partition).0.is_err(), is_continued);
            if is_continued {
                let error = incoming.gateway.wait_until_failed().await;
                assert_eq!(error, GatewayError::SourceContinued);
                source.expect_block(0, 2).await;
            }
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum OwnerChange {
    Crash,
    /// The source is killed too, and resumed.
    CrashWithResume,
    /// The source is paused, so only the manifest has the time of its last write.
    Move,
    CrashAfterDetach,
}

#[test]
fn waiting_write_is_ordered_with_the_source_across_a_change_of_the_owner() {
    use OwnerChange::*;
    for change in [Crash, CrashWithResume, Move, CrashAfterDetach] {
        for is_continued in [false, true] {
            run_cluster(3, async |cluster| {
                let mut source = Host::attach_source(cluster).await;
                let incoming = Host::attach_incoming(cluster, "incoming").await;
                set_host_blocked(cluster, "incoming", true);
                source.write_block(0, 2).await;
                let write = incoming.client.write(0, create_block(3));
                cluster.sleep(15.0).await;
                if is_continued {
                    source.write_block(0, 4).await;
                }
                source.client.flush().await.unwrap();
                match change {
                    Crash => {}
                    CrashWithResume | Move => source.process.pause(),
                    CrashAfterDetach => source.gateway.detach().await.unwrap(),
                }
                match change {
                    Move => cluster.move_volume("v0", 0, 1).await,
                    _ => cluster.kill_node(0),
                }
                if change == CrashWithResume {
                    source = source.resume_as(cluster, "resumed").await.unwrap();
                }
                set_host_blocked(cluster, "incoming", false);
                let is_applied = write.await.is_ok();
                // Nothing measures the time for which a detached volume had no owner.
                if change != CrashAfterDetach || is_continued {
                    assert_eq!(is_applied, !is_continued, "{change:?}");
                }
                if is_continued && change != CrashAfterDetach {
                    source.process.resume();
                    source.expect_block(0, 4).await;
                }
            });
        }
    }
}

#[test]
fn waiting_write_does_not_take_the_volume_from_a_source_that_was_never_idle() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        set_host_blocked(cluster, "incoming", true);
        let write = incoming.client.write(0, create_block(3));
        for _ in 0..10 {
            cluster.sleep(0.5).await;
            source.write_block(0, 2).await;
        }
        set_host_blocked(cluster, "incoming", false);
        assert!(write.await.is_err());
        source.expect_block(0, 2).await;
    });
}

#[test]
fn write_after_a_deferred_handover_takes_over_during_a_failover() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let _unused = Host::attach_incoming(cluster, "unused").await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.write_block(0, 2).await;
        source.gateway.detach().await.unwrap();
        cluster.sleep(5.0).await;
        cluster.nodes[0].process.pause();
        incoming.write_block(0, 3).await;
    });
}

#[test]
fn gateway_without_a_client_does_not_follow_the_detach() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let Host { client, process: _process, gateway, .. } =
            Host::attach_incoming(cluster, "incoming").await;
        drop(client);
        source.gateway.detach().await.unwrap();
        cluster.sleep(30.0).await;
        assert_eq!(get_holder(cluster).await, None);

        let _client = connect_client(cluster, "incoming").await;
        cluster.wait_until(async || get_holder(cluster).await.is_some()).await;
        gateway.detach().await.unwrap();
    });
}

#[test]
fn only_a_write_selects_one_of_several_gateways_after_the_detach() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let unused = Host::attach_incoming(cluster, "unused").await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.gateway.detach().await.unwrap();
        cluster.sleep(30.0).await;
        cluster.kill_node(0);
        incoming.expect_block(0, 1).await;
        assert_eq!(get_holder(cluster).await, None);
        incoming.write_block(0, 2).await;
        assert_eq!(unused.gateway.wait_until_failed().await, GatewayError::AttachmentEnded);
    });
}

#[test]
fn deferred_gateway_reads_no_write_of_another_client() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let _unused = Host::attach_incoming(cluster, "unused").await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        source.gateway.detach().await.unwrap();
        cluster.sleep(10.0).await;
        cluster.write_block("v0", 0, 2).await;
        assert!(incoming.client.read(0, 1).await.is_err());
    });
}

#[test]
fn other_clients_do_not_overtake_the_handover_after_a_detach() {
    for is_plain_client in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            incoming.process.pause();
            source.gateway.detach().await.unwrap();
            let take_volume = async {
                if !is_plain_client {
                    return attach_other_host(cluster).await.is_ok();
                }
                cluster.connect(0, "v0").await.write(0, create_block(2)).await.is_ok()
            };
            let resume_gateway = async {
                cluster.sleep(1.5).await;
                incoming.process.resume();
            };
            assert!(!futures::join!(take_volume, resume_gateway).0);
            incoming.expect_block(0, 1).await;
        });
    }
}

#[test]
fn sector_size_changes_only_at_the_handover() {
    run_cluster(3, async |cluster| {
        cluster.create_volume("v0").await;
        let source = Host::attach_incoming(cluster, "source").await;
        source.gateway.record_sector_size(Detected4096).await.unwrap();
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        assert!(incoming.gateway.record_sector_size(Requested512).await.is_err());
        incoming.gateway.record_sector_size(Requested4096).await.unwrap();
        assert_eq!(cluster.read_manifest("v0").await.sector_size, Detected4096);
        incoming.write_block(0, 1).await;
        assert_eq!(cluster.read_manifest("v0").await.sector_size, Requested4096);
    });
}

#[test]
fn changed_sector_size_prevents_the_handover() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        incoming.gateway.record_sector_size(Detected4096).await.unwrap();
        incoming.process.pause();
        source.gateway.detach().await.unwrap();
        let set_sector_size = async |server: Server| {
            let request =
                UpdateVolumeRequest { sector_size_bytes: Some(512), ..Default::default() };
            server.volumes.update_volume(RequestId(1), "v0", request).await
        };
        cluster.nodes[0].call(set_sector_size).await.unwrap();
        incoming.process.resume();
        assert!(incoming.client.write(0, create_block(2)).await.is_err());
        assert_eq!(get_holder(cluster).await, None);
    });
}

#[test]
fn source_continues_while_a_handover_waits_for_the_shard_of_the_volume() {
    let run_count = Cell::new(0);
    for seed in 0..4 {
        run_seed(
            seed,
            3,
            4,
            |_| {},
            async |cluster| {
                let source = Host::attach_source(cluster).await;
                let _incoming = Host::attach_incoming(cluster, "incoming").await;
                let manifest = cluster.read_manifest("v0").await;
                let [volume_shard, log_shard] =
                    [get_manifest_key(manifest.id), get_log_state_key(manifest.owner.unwrap().log)]
                        .map(|key| cluster.store.get_shard_index(&key));
                if volume_shard == log_shard {
                    return;
                }
                run_count.set(run_count.get() + 1);
                let (shard, operations) = (&cluster.shards[volume_shard], vec![Operation::Put]);
                shard.set_config(FaultConfig {
                    is_unavailable: true,
                    operations,
                    ..shard.get_config()
                });
                abandon_write(cluster, "incoming", 2.0).await;
                let write =
                    cluster.runtime.timeout(Duration::from_secs(1), source.write_block(0, 2));
                write.await.expect("the handover has paused the source");
                cluster.sleep(10.0).await;
                cluster.set_shard_faults(FaultConfig::default());
                cluster.sleep(30.0).await;
                assert_eq!(get_holder(cluster).await.unwrap(), "source");
                source.expect_block(0, 2).await;
            },
        );
    }
    assert!(run_count.get() > 0);
}

async fn open_transmission(cluster: &Cluster) -> ClientTransmission {
    let network = cluster.network.get_host_network("incoming");
    let connection = network.connect("incoming").await.unwrap();
    ClientHandshake::start(connection).await.unwrap().open_export("v0").await.unwrap()
}

#[test]
fn first_write_before_disc_and_a_half_close_is_answered() {
    for is_connected_early in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let _incoming = Host::attach_incoming(cluster, "incoming").await;
            let transmission = open_transmission(cluster).await;
            if is_connected_early {
                cluster.sleep(10.3).await;
                source.write_block(0, 2).await;
                cluster.sleep(0.1).await;
            }
            let mut reader = send_writes_and_half_close(transmission, 1, true).await;
            assert!(reader.read_u8().await.is_ok(), "the write before DISC has no reply");
        });
    }
}

#[test]
fn first_write_before_disc_does_not_replace_a_later_write_of_the_source() {
    for is_paused in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            let transmission = open_transmission(cluster).await;
            cluster.sleep(2.0).await;
            match is_paused {
                true => incoming.process.pause(),
                false => set_host_blocked(cluster, "incoming", true),
            }
            let mut reader = send_writes_and_half_close(transmission, 1, true).await;
            cluster.sleep(0.1).await;
            source.write_block(0, ABANDONED_VALUE + 1).await;
            incoming.process.resume();
            set_host_blocked(cluster, "incoming", false);
            assert!(reader.read_u8().await.is_err());
            // A paused gateway cannot order the two writes, and so takes over, but drops its own.
            let holder = if is_paused { incoming } else { source };
            holder.expect_block(0, ABANDONED_VALUE + 1).await;
        });
    }
}

#[test]
fn write_before_disc_does_not_admit_a_write_of_another_connection() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        let transmission = open_transmission(cluster).await;
        cluster.sleep(2.0).await;
        let _reader = send_writes_and_half_close(transmission, 1, true).await;
        cluster.sleep(0.01).await;
        let write = incoming.client.write(0, create_block(3));
        cluster.sleep(0.02).await;
        source.write_block(0, 2).await;
        assert!(write.await.is_err());
        source.expect_block(0, 2).await;
    });
}

#[test]
fn write_before_disc_starts_no_handover_after_a_long_partition() {
    run_cluster(3, async |cluster| {
        let _source = Host::attach_source(cluster).await;
        let _incoming = Host::attach_incoming(cluster, "incoming").await;
        let transmission = open_transmission(cluster).await;
        set_host_blocked(cluster, "incoming", true);
        drop(send_writes_and_half_close(transmission, 1, true).await);
        cluster.sleep(10.0).await;
        set_host_blocked(cluster, "incoming", false);
        cluster.sleep(30.0).await;
        assert_eq!(get_holder(cluster).await.unwrap(), "source");
    });
}

#[test]
fn handover_after_a_restart_waits_for_the_report_of_a_late_source() {
    for is_continued in [false, true] {
        run_cluster(1, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            set_host_blocked(cluster, "incoming", true);
            let write = incoming.client.write(0, create_block(3));
            if is_continued {
                cluster.sleep(2.0).await;
                source.write_block(0, 2).await;
            }
            source.process.pause();
            cluster.nodes[0].call(async |server: Server| server.shut_down().await).await.unwrap();
            cluster.kill_node(0);
            cluster.sleep(4.0).await;
            cluster.nodes[0] = cluster.start_node(0).await;
            set_host_blocked(cluster, "incoming", false);
            cluster.sleep(15.0).await;
            source.process.resume();
            assert_eq!(write.await.is_ok(), !is_continued);
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum UnreadCause {
    Pause,
    /// The write follows more reads than its connection's queue holds.
    Backlog,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum LaterEvent {
    None,
    Detach,
    WriteOfOtherConnection,
}

#[test]
fn unread_write_of_an_open_connection_is_ordered_with_the_source() {
    for cause in [UnreadCause::Pause, UnreadCause::Backlog] {
        for event in [LaterEvent::None, LaterEvent::Detach, LaterEvent::WriteOfOtherConnection] {
            for is_continued in [false, true] {
                run_cluster(3, async |cluster| {
                    order_unread_write(cluster, cause, event, is_continued).await
                });
            }
        }
    }
}

async fn order_unread_write(
    cluster: &Cluster,
    cause: UnreadCause,
    event: LaterEvent,
    is_continued: bool,
) {
    let source = Host::attach_source(cluster).await;
    let incoming = Host::attach_incoming(cluster, "incoming").await;
    let other_client = connect_client(cluster, "incoming").await;
    cluster.sleep(2.0).await;
    source.write_block(0, 2).await;
    if cause == UnreadCause::Pause {
        incoming.process.pause();
    } else {
        set_host_blocked(cluster, "incoming", true);
        (0..1100).for_each(|_| drop(incoming.client.read(0, 1)));
    }
    let write = incoming.client.write(0, create_block(3));
    cluster.sleep(3.0).await;
    if is_continued {
        source.write_block(0, 4).await;
    }
    match event {
        LaterEvent::None => {}
        LaterEvent::Detach => source.gateway.detach().await.unwrap(),
        LaterEvent::WriteOfOtherConnection => drop(other_client.write(1 << 20, create_block(5))),
    }
    incoming.process.resume();
    set_host_blocked(cluster, "incoming", false);
    assert_eq!(write.await.is_ok(), !is_continued, "{cause:?}, {event:?}");
    if is_continued && event != LaterEvent::Detach {
        source.expect_block(0, 4).await;
    }
}

#[test]
fn waiting_write_does_not_replace_the_write_of_a_source_that_is_continued_at_once() {
    for is_partitioned in [false, true] {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            set_host_blocked(cluster, "incoming", is_partitioned);
            let write = incoming.client.write(0, create_block(3));
            cluster.sleep(0.02).await;
            source.write_block(0, 2).await;
            source.client.flush().await.unwrap();
            cluster.sleep(3.0).await;
            set_host_blocked(cluster, "incoming", false);
            assert!(write.await.is_err(), "the waiting write has replaced a later one");
            source.expect_block(0, 2).await;
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum SourceState {
    Running,
    Paused,
    Detached,
}

/// The source saves a block 20 ms before or after a write of it starts to wait. Returns whether that
/// write is applied after `change_owner`.
async fn order_close_writes(
    cluster: &Cluster,
    is_continued: bool,
    source_state: SourceState,
    change_owner: impl AsyncFnOnce(),
) -> bool {
    let source = Host::attach_source(cluster).await;
    let incoming = Host::attach_incoming(cluster, "incoming").await;
    set_host_blocked(cluster, "incoming", true);
    source.write_block(0, 4).await;
    cluster.sleep(0.02).await;
    let write = incoming.client.write(0, create_block(3));
    cluster.sleep(0.02).await;
    if is_continued {
        source.write_block(0, 2).await;
    }
    source.client.flush().await.unwrap();
    match source_state {
        SourceState::Running => {}
        SourceState::Paused => source.process.pause(),
        SourceState::Detached => source.gateway.detach().await.unwrap(),
    }
    change_owner().await;
    cluster.sleep(3.0).await;
    set_host_blocked(cluster, "incoming", false);
    let is_applied = write.await.is_ok();
    if is_continued && !is_applied && source_state == SourceState::Running {
        source.expect_block(0, 2).await;
    }
    is_applied
}

#[test]
fn source_that_is_continued_at_once_keeps_its_write_across_a_move() {
    for source_state in [SourceState::Running, SourceState::Paused, SourceState::Detached] {
        for (is_continued, move_count) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
            run_cluster(3, async |cluster| {
                let move_volume = async || {
                    for index in 0..move_count {
                        cluster.move_volume("v0", index, index + 1).await;
                    }
                };
                let is_applied =
                    order_close_writes(cluster, is_continued, source_state, move_volume).await;
                assert_eq!(is_applied, !is_continued, "{source_state:?}, {move_count} moves");
            });
        }
    }
}

#[test]
fn source_that_is_continued_at_once_keeps_its_write_across_a_failover() {
    use SourceState::*;
    // Nothing measures the time for which a detached volume had no owner.
    for (source_state, is_continued) in [(Running, true), (Running, false), (Detached, true)] {
        run_cluster(3, async |cluster| {
            let kill_owner = async || cluster.kill_node(0);
            let is_applied =
                order_close_writes(cluster, is_continued, source_state, kill_owner).await;
            assert_eq!(is_applied, !is_continued, "{source_state:?}");
        });
    }
}

/// A slow path makes the source's first report to the next owner 0.3 s too late.
#[test]
fn delayed_report_of_the_source_does_not_refuse_the_handover() {
    run_cluster(3, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        set_host_blocked(cluster, "incoming", true);
        source.write_block(0, 2).await;
        cluster.sleep(0.02).await;
        let write = incoming.client.write(0, create_block(3));
        let link_count = source.gateway.get_statistics().link_count;
        cluster.kill_node(0);
        while source.gateway.get_statistics().link_count == link_count {
            cluster.runtime.sleep(Duration::from_micros(20)).await;
        }
        set_host_blocked(cluster, "source", true);
        cluster.sleep(0.3).await;
        set_host_blocked(cluster, "source", false);
        set_host_blocked(cluster, "incoming", false);
        write.await.unwrap();
    });
}

/// A partition begins at each step of the call, so the network holds it while the source continues.
#[test]
fn call_that_a_partition_delays_does_not_displace_a_continued_source() {
    for is_forwarded in [false, true] {
        for step in 0..40 {
            run_cluster(3, async |cluster| {
                let source = Host::attach_source(cluster).await;
                let incoming = Host::attach_incoming(cluster, "incoming").await;
                let (network, owner) = (&cluster.network, &cluster.nodes[0].name);
                let set_partition = |is_blocked| {
                    set_host_blocked(cluster, "incoming", is_blocked);
                    for node in &cluster.nodes[1..] {
                        network.set_route_blocked(&node.name, owner, is_blocked && is_forwarded);
                    }
                };
                network.set_route_blocked("incoming", owner, is_forwarded);
                let write = incoming.client.write(0, create_block(3));
                // The gateway calls a second server after 0.5 s.
                let start = if is_forwarded { 0.5 } else { 0.0 };
                cluster.sleep(start + f64::from(step) * 100e-6).await;
                set_partition(true);
                cluster.sleep(0.05).await;
                source.write_block(0, 2).await;
                cluster.sleep(1.5).await;
                set_partition(false);
                assert!(write.await.is_err(), "step {step}: the write has replaced a later one");
                source.expect_block(0, 2).await;
            });
        }
    }
}

/// A forwarder of format version 4 drops the trigger, so the owner cannot tell the two calls apart.
#[test]
fn old_forwarder_does_not_fail_the_handover_after_a_refusal() {
    run_cluster(1, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        let state = incoming.gateway.get_resume_state();
        cluster.sleep(10.0).await;
        source.write_block(0, 2).await;
        let refusal = send_takeover(cluster, &state, Some(100), 5).await;
        assert_eq!(refusal, Some(Refusal::SourceContinued));
        cluster.sleep(300.0).await;
        let refusal = send_takeover(cluster, &state, None, 0).await;
        assert!(matches!(refusal, Some(Refusal::Unavailable(_))), "{refusal:?}");
        assert_eq!(send_takeover(cluster, &state, Some(400), 0).await, None);
    });
}

/// The new owner has asked for a sample of its clock, or waits for the source's reports.
#[test]
fn old_forwarder_does_not_displace_the_source_while_a_call_is_undecided() {
    for has_sample in [false, true] {
        run_cluster(2, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            let state = incoming.gateway.get_resume_state();
            cluster.sleep(10.0).await;
            source.write_block(0, 2).await;
            cluster.move_volume("v0", 0, 1).await;
            let refusal = match has_sample {
                true => send_takeover(cluster, &state, Some(100), 5).await,
                false => send_request(cluster, create_request(&state, Some(100), 5)).await,
            };
            assert!(refusal.is_some());
            let refusal = send_takeover(cluster, &state, None, 0).await;
            assert!(matches!(refusal, Some(Refusal::Unavailable(_))), "{refusal:?}");
            source.expect_block(0, 2).await;
            assert_eq!(send_takeover(cluster, &state, Some(400), 0).await, None);
        });
    }
}

mod known_issues {
    use super::*;

    /// The owner cannot distinguish that copy from the call of a gateway of format version 4.
    #[test]
    #[should_panic(expected = "a call without its trigger has displaced the source")]
    fn old_forwarder_that_reaches_the_owner_first_does_not_displace_the_source() {
        run_cluster(1, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            let state = incoming.gateway.get_resume_state();
            cluster.sleep(10.0).await;
            source.write_block(0, 2).await;
            let mut request = create_request(&state, Some(100), 5);
            request.trigger = None;
            let refusal = send_request(cluster, request).await;
            assert!(refusal.is_some(), "a call without its trigger has displaced the source");
        });
    }

    /// Each message takes 30 ms, and the write follows the source's last one by 5 ms.
    #[test]
    #[should_panic(expected = "the first write of a distant gateway has stalled")]
    fn first_write_of_a_distant_gateway_is_decided_within_10_seconds() {
        run_cluster(1, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            let state = incoming.gateway.get_resume_state();
            source.write_block(0, 2).await;
            cluster.sleep(0.005).await;
            let started_at = cluster.runtime.now();
            let get_gateway_time = || cluster.runtime.now() - started_at;
            let mut request = create_request(&state, Some(0), 0);
            while get_gateway_time() < Duration::from_secs(10) {
                request.sent_at = get_gateway_time();
                cluster.sleep(0.03).await;
                let refusal = send_request(cluster, request.clone()).await;
                let Some(Refusal::ClockSampleRequired { log, owner_time }) = refusal else {
                    return;
                };
                cluster.sleep(0.03).await;
                let received_at = get_gateway_time();
                request.clock_samples = vec![OwnerClockSample { log, owner_time, received_at }];
            }
            panic!("the first write of a distant gateway has stalled");
        });
    }

    /// The owner allows a thousandth of the write's age for the drift of the two clocks.
    #[test]
    #[should_panic(expected = "the write of a long partition has replaced a later one")]
    fn source_that_is_continued_at_once_keeps_its_write_in_a_long_partition() {
        run_cluster(3, async |cluster| {
            let wait = async || cluster.sleep(60.0).await;
            let is_applied = order_close_writes(cluster, true, SourceState::Running, wait).await;
            assert!(!is_applied, "the write of a long partition has replaced a later one");
        });
    }

    /// A paused gateway has the same observations for both orders of the two writes.
    #[test]
    #[should_panic(expected = "the unread write has replaced a later one")]
    fn source_that_is_continued_at_once_keeps_its_write_beside_a_paused_gateway() {
        run_cluster(3, async |cluster| {
            let source = Host::attach_source(cluster).await;
            let incoming = Host::attach_incoming(cluster, "incoming").await;
            cluster.sleep(2.0).await;
            incoming.process.pause();
            let write = incoming.client.write(0, create_block(3));
            cluster.sleep(0.2).await;
            source.write_block(0, 2).await;
            source.client.flush().await.unwrap();
            incoming.process.resume();
            assert!(write.await.is_err(), "the unread write has replaced a later one");
            source.expect_block(0, 2).await;
        });
    }
}
