#![allow(clippy::unwrap_used)]

mod fixture;

use std::time::Duration;

use snapdisk_format::log::LogPhase;
use snapdisk_format::{EntryNumber, RecordNumber};
use snapdisk_replica::ReplicaCondition::{Complete, Damaged, Restarted};
use snapdisk_replica::{GRANT_DURATION, ReplicaError, StreamEvent};
use snapdisk_runtime::{DurableFile, SectorWrite};
use snapdisk_sim_runtime::{DiskFaults, DiskImage};

use crate::fixture::{
    CAPACITY_BYTES, FSYNC_LATENCY, LOG, SET_VERSION, TIMEOUT, create_disk_faults, create_record,
    run_test,
};

#[test]
fn seal_returns_untrimmed_records_and_ends_acknowledgements() {
    run_test(1, async |fixture, owner, peer| {
        for (member, taker) in [(&owner, &owner), (&owner, &peer), (&peer, &owner), (&peer, &peer)]
        {
            let replica = owner.create_replica(member).await.unwrap();
            replica.commit_records(100..110).await;
            replica.stream.trim(RecordNumber(105));
            replica.commit_records(110..112).await;
            assert_eq!(taker.seal_replica(&replica).await.unwrap(), Some((Complete, 105..112)));
            let is_own_replica = member.incarnation == owner.incarnation;
            assert_eq!(replica.events.lock().contains(&StreamEvent::Sealed), is_own_replica);
            replica.append_records(112..114);
            fixture.runtime.sleep(TIMEOUT).await;
            assert_eq!(replica.stream.get_durable_end(), RecordNumber(112));
            assert!(replica.stream.is_failed());
            assert_eq!(taker.seal_replica(&replica).await.unwrap(), Some((Complete, 105..112)));
        }
    });
}

#[test]
fn power_loss_keeps_acknowledged_records_while_extents_are_reused() {
    for seed in 0..60 {
        run_test(seed, async |fixture, owner, mut peer| {
            let random = fixture.simulation.create_random();
            let mut expected_ranges = Vec::new();
            for _ in 0..2 {
                let mut replicas = Vec::new();
                for _ in 0..2 {
                    replicas.push((owner.create_replica(&peer).await.unwrap(), 0..0));
                }
                for _ in 0..random.draw_number(1..=150) {
                    let (replica, untrimmed) = &mut replicas[random.draw_index(2)];
                    replica.append_records(untrimmed.end..untrimmed.end + 1);
                    untrimmed.end += 1;
                    if random.draw_bool(0.3) {
                        untrimmed.start = random.draw_number(untrimmed.start..=untrimmed.end);
                        replica.stream.trim(RecordNumber(untrimmed.start));
                    }
                    fixture
                        .runtime
                        .sleep(random.draw_duration(Duration::ZERO..=FSYNC_LATENCY))
                        .await;
                }
                peer = fixture.restart_after_power_loss(&peer).await;
                expected_ranges.extend(replicas);
                for (replica, untrimmed) in &expected_ranges {
                    let (condition, numbers) = owner.seal_replica(replica).await.unwrap().unwrap();
                    assert_eq!(condition, Restarted, "seed {seed}");
                    assert!(numbers.start <= untrimmed.start, "seed {seed}");
                    let recovered_end = numbers.end.max(untrimmed.start);
                    assert!(recovered_end >= replica.stream.get_durable_end().0, "seed {seed}");
                }
            }
        });
    }
}

#[test]
fn full_disk_withholds_acknowledgements_until_a_trim() {
    run_test(1, async |fixture, owner, peer| {
        for member in [&owner, &peer] {
            let replica = owner.create_replica(member).await.unwrap();
            replica.append_records(0..400);
            fixture.runtime.sleep(TIMEOUT).await;
            assert!(replica.stream.get_queued_bytes() as u64 > 4 * CAPACITY_BYTES);
            assert!(member.client.get_statistics().used_bytes > CAPACITY_BYTES / 2);
            let mut trim_point = RecordNumber(0);
            while trim_point < RecordNumber(400) {
                assert!(replica.stream.get_durable_end() > trim_point);
                trim_point = replica.stream.get_durable_end();
                replica.stream.trim(trim_point);
                fixture.runtime.sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(replica.stream.get_queued_bytes(), 0);
            assert_eq!(member.client.get_statistics().used_bytes, 0);
        }
        assert!(fixture.simulation.get_event_count("replica_disk_full") > 0);
    });
}

#[test]
fn slow_peer_skips_trimmed_records() {
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        peer.process.pause();
        replica.append_records(0..400);
        fixture.runtime.sleep(Duration::from_secs(1)).await;
        replica.stream.trim(RecordNumber(398));
        peer.process.resume();
        replica.wait_for_event(StreamEvent::Durable(RecordNumber(400))).await;
        let _peer = fixture.restart_after_power_loss(&peer).await;
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Restarted, 398..400)));
    });
}

#[test]
fn failed_write_stops_replicas_and_leaves_them_complete() {
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..3).await;
        peer.file.set_faults(DiskFaults { is_full: true, ..create_disk_faults() });
        replica.append_records(3..4);
        replica.wait_for_event(StreamEvent::Failed).await;
        peer.file.set_faults(create_disk_faults());
        assert!(owner.create_replica(&peer).await.is_err());
        fixture.runtime.sleep(TIMEOUT).await;
        owner.create_replica(&peer).await.unwrap().commit_records(0..8).await;
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Complete, 0..3)));
        peer.file.set_image(DiskImage::default());
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Damaged, 0..0)));
    });
}

#[test]
fn damaged_record_ends_the_copy_before_and_after_restarts() {
    run_test(1, async |fixture, owner, mut peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        for number in 0..8 {
            replica.commit_records(number..number + 1).await;
        }
        let content = peer.file.read_at(0, CAPACITY_BYTES as usize).await.unwrap();
        let position = content.windows(9).position(|bytes| bytes == b"record 5 ").unwrap();
        let write = SectorWrite { offset: position as u64 / 4096 * 4096, parts: vec!["x".into()] };
        peer.file.write_and_sync(vec![write]).await.unwrap();
        for _ in 0..3 {
            assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Damaged, 0..5)));
            peer = fixture.restart_after_power_loss(&peer).await;
            owner.create_replica(&peer).await.unwrap().commit_records(0..1).await;
        }
    });
}

#[test]
fn old_or_empty_disk_is_never_complete() {
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..3).await;
        let old_image = peer.file.get_image();
        replica.commit_records(3..6).await;
        peer.file.set_image(old_image);
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Damaged, 0..3)));
        let peer = fixture.restart_after_power_loss(&peer).await;
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Restarted, 0..3)));
        peer.file.set_image(DiskImage::default());
        let _peer = fixture.restart_after_power_loss(&peer).await;
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), None);
    });
}

#[test]
fn catalog_that_was_unreadable_once_does_not_hide_later_replicas() {
    run_test(1, async |fixture, owner, peer| {
        for _ in 0..4 {
            owner.create_replica(&peer).await.unwrap();
        }
        peer.file.set_faults(DiskFaults { error_probability: 1.0, ..create_disk_faults() });
        let peer = fixture.restart_after_power_loss(&peer).await;
        fixture.runtime.sleep(TIMEOUT).await;
        peer.file.set_faults(create_disk_faults());
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..3).await;
        let _peer = fixture.restart_after_power_loss(&peer).await;
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Restarted, 0..3)));
    });
}

#[test]
fn seal_awaits_or_reports_the_last_grant() {
    for (is_restarted, is_wiped) in [(false, false), (true, false), (true, true)] {
        run_test(1, async |fixture, owner, mut peer| {
            let replica = owner.create_replica(&peer).await.unwrap();
            fixture.runtime.sleep(TIMEOUT).await;
            let remaining_time =
                replica.stream.get_grant_expiry() - owner.process.get_runtime().now();
            assert!((GRANT_DURATION / 2..=GRANT_DURATION).contains(&remaining_time));
            if is_wiped {
                peer.file.set_image(DiskImage::default());
            }
            if is_restarted {
                peer = fixture.restart_after_power_loss(&peer).await;
            }
            let seal = peer.client.seal_replica(peer.incarnation.log, &replica.member, replica.id);
            let sealed = seal.await.unwrap();
            assert_eq!(sealed.is_none(), is_wiped);
            let remaining_grant = sealed.map_or(Duration::ZERO, |sealed| sealed.remaining_grant);
            assert_eq!(remaining_grant.is_zero(), is_restarted);
            fixture.runtime.sleep(remaining_grant).await;
            assert!(replica.stream.get_grant_expiry() < owner.process.get_runtime().now());
        });
    }
}

#[test]
fn other_server_at_the_address_gives_no_response() {
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..3).await;
        fixture.crash_server(&peer);

        let foreign_server = fixture.start_server("peer", "peer", fixture.create_file()).await;
        fixture.delete_log_state(foreign_server.incarnation.log).await;
        let result = owner.seal_replica(&replica).await;
        assert!(matches!(result, Err(ReplicaError::OtherCluster { .. })), "{result:?}");
        fixture.crash_server(&foreign_server);

        let _other_server = fixture.start_server("other", "peer", fixture.create_file()).await;
        let message = owner.seal_replica(&replica).await.unwrap_err().to_string();
        assert!(message.contains("server other at peer is not the member"), "{message}");

        let _moved_peer = fixture.start_server("peer", "peer-moved", peer.file.clone()).await;
        owner.client.set_address_resolver(Box::new(|name| vec![format!("{name}-moved")]));
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Restarted, 0..3)));
    });
}

#[test]
fn partition_fails_the_stream_at_both_ends_and_keeps_the_replica() {
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..3).await;
        fixture.network.set_route_blocked("owner", "peer", true);
        fixture.network.set_route_blocked("peer", "owner", true);
        replica.wait_for_event(StreamEvent::Failed).await;
        assert!(owner.seal_replica(&replica).await.is_err());
        fixture.runtime.sleep(TIMEOUT).await;
        assert!(peer.client.list_active_logs().is_empty());
        assert_eq!(peer.seal_replica(&replica).await.unwrap(), Some((Complete, 0..3)));
    });
}

#[test]
fn replica_is_discarded_only_after_a_higher_set_version_or_the_end_of_its_log() {
    let cases = [
        (LogPhase::Open, SET_VERSION - 1, 1),
        (LogPhase::Revoked, SET_VERSION, 1),
        (LogPhase::Sealing, SET_VERSION, 1),
        (LogPhase::Open, SET_VERSION + 1, 0),
        (LogPhase::Closed { end: EntryNumber(0) }, SET_VERSION, 0),
        (LogPhase::Reclaimed, SET_VERSION, 0),
    ];
    for (phase, set_version, expected_count) in cases {
        run_test(1, async |fixture, owner, peer| {
            owner.create_replica(&peer).await.unwrap().commit_records(0..8).await;
            fixture.write_log_state(LOG, phase, set_version).await;
            fixture.runtime.sleep(TIMEOUT).await;
            let statistics = peer.client.get_statistics();
            assert_eq!(statistics.replica_count, expected_count, "{phase:?}, {set_version}");
            assert_eq!(statistics.used_bytes == 0, expected_count == 0);
        });
    }
}

#[test]
fn replica_of_an_unknown_log_is_discarded_once_its_space_is_needed() {
    for has_incarnation in [false, true] {
        run_test(1, async |fixture, owner, peer| {
            if has_incarnation {
                fixture.write_log_state(LOG.get_incarnation_log(), LogPhase::Revoked, 0).await;
            }
            owner.create_replica(&peer).await.unwrap().commit_records(0..32).await;
            fixture.runtime.sleep(TIMEOUT).await;
            assert_eq!(peer.client.get_statistics().replica_count, 1);
            let _replica = owner.create_replica(&peer).await.unwrap();
            fixture.runtime.sleep(TIMEOUT).await;
            let expected_count = 1 + usize::from(has_incarnation);
            assert_eq!(peer.client.get_statistics().replica_count, expected_count);
        });
    }
}

#[test]
fn abandoned_replica_is_discarded_without_a_log_state() {
    run_test(1, async |fixture, owner, peer| {
        for member in [&owner, &peer] {
            owner.create_replica(member).await.unwrap().stream.abandon();
            fixture.runtime.sleep(FSYNC_LATENCY).await;
            assert_eq!(member.client.get_statistics().replica_count, 0);
        }
    });
}

#[test]
fn member_refuses_replicas_at_its_limit_and_while_it_drains() {
    run_test(1, async |_, owner, peer| {
        let mut replicas = Vec::new();
        while peer.client.get_statistics().can_create {
            replicas.push(owner.create_replica(&peer).await.unwrap());
        }
        let message = owner.create_replica(&peer).await.err().unwrap().to_string();
        assert!(message.contains("limit of 32 replicas"), "{message}");
        peer.client.refuse_new_replicas();
        let message = owner.create_replica(&peer).await.err().unwrap().to_string();
        assert!(message.contains("draining"), "{message}");
        replicas[0].commit_records(0..1).await;
    });
}

#[test]
fn owner_reads_untrimmed_records_of_its_own_replica() {
    run_test(1, async |_, owner, _| {
        let replica = owner.create_replica(&owner).await.unwrap();
        replica.commit_records(0..8).await;
        replica.stream.trim(RecordNumber(4));
        assert!(replica.stream.read_record(RecordNumber(4)).await.unwrap() == create_record(4));
        for number in [3, 8] {
            let result = replica.stream.read_record(RecordNumber(number)).await;
            assert!(matches!(result, Err(ReplicaError::UnreadableRecord { .. })));
        }
    });
}

#[test]
fn seal_waits_for_a_slow_disk_but_not_for_a_paused_member() {
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..8).await;
        peer.file.set_faults(DiskFaults { max_latency: TIMEOUT / 2, ..DiskFaults::default() });
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Complete, 0..8)));
        let seal = fixture.runtime.timeout(Duration::from_secs(5), owner.seal_replica(&replica));
        let pause = async {
            fixture.runtime.sleep(Duration::from_secs(1)).await;
            peer.process.pause();
        };
        let (result, ()) = futures::future::join(seal, pause).await;
        assert!(matches!(result, Ok(Err(ReplicaError::Timeout(_)))), "{result:?}");
    });
}

#[test]
fn stream_resumes_after_resets_but_not_after_a_seal() {
    for seed in 0..20 {
        run_test(seed, async |fixture, owner, peer| {
            let replica = owner.create_replica(&peer).await.unwrap();
            for number in 0..24 {
                replica.append_records(number..number + 1);
                fixture.runtime.sleep(fixture.runtime.random_duration(FSYNC_LATENCY)).await;
                fixture.network.reset_connections("owner", "peer");
                replica.wait_for_event(StreamEvent::Durable(RecordNumber(number + 1))).await;
            }
            fixture.network.reset_connections("owner", "peer");
            assert_eq!(peer.seal_replica(&replica).await.unwrap(), Some((Complete, 0..24)));
            let grant_expiry = replica.stream.get_grant_expiry();
            replica.append_records(24..25);
            fixture.runtime.sleep(TIMEOUT).await;
            assert_eq!(replica.stream.get_durable_end(), RecordNumber(24));
            assert_eq!(replica.stream.get_grant_expiry(), grant_expiry);
        });
    }
}

#[test]
fn file_is_neither_trusted_nor_written_until_its_scan_succeeds() {
    // The errors start at the fsync, at a catalog slot, or at an extent.
    for seed in 0..40 {
        run_test(seed, async |fixture, owner, peer| {
            let replica = owner.create_replica(&peer).await.unwrap();
            replica.commit_records(0..16).await;
            let peer = fixture.restart_after_power_loss(&peer).await;
            fixture.runtime.sleep(fixture.runtime.random_duration(FSYNC_LATENCY * 3)).await;
            peer.file.set_faults(DiskFaults { error_probability: 1.0, ..create_disk_faults() });
            fixture.runtime.sleep(TIMEOUT).await;
            let result = owner.seal_replica(&replica).await;
            assert!(result.is_err(), "seed {seed}: {result:?}");
            peer.file.set_faults(create_disk_faults());
            fixture.runtime.sleep(TIMEOUT).await;
            owner.create_replica(&peer).await.unwrap().commit_records(0..8).await;
            let _peer = fixture.restart_after_power_loss(&peer).await;
            assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Restarted, 0..16)));
        });
    }
}

#[test]
fn read_error_fails_a_seal_instead_of_shortening_its_copy() {
    run_test(1, async |_, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..8).await;
        peer.file.set_faults(DiskFaults { error_probability: 1.0, ..create_disk_faults() });
        owner.seal_replica(&replica).await.unwrap_err();
        peer.file.set_faults(create_disk_faults());
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Complete, 0..8)));
    });
}

#[test]
fn seal_reads_the_small_records_of_an_extent_with_one_request() {
    const RECORD_COUNT: u64 = 5000;
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        for number in 0..RECORD_COUNT {
            replica.stream.append(RecordNumber(number), number.to_string().into());
        }
        replica.wait_for_event(StreamEvent::Durable(RecordNumber(RECORD_COUNT))).await;
        let max_latency = Duration::from_secs(1);
        peer.file.set_faults(DiskFaults { max_latency, ..DiskFaults::default() });
        let start = fixture.runtime.now();
        let seal = owner.client.seal_replica(owner.incarnation.log, &replica.member, replica.id);
        let mut sealed = seal.await.unwrap().unwrap();
        for number in 0..RECORD_COUNT {
            assert_eq!(sealed.read_next_record().await.unwrap().unwrap(), number.to_string());
        }
        assert!(fixture.runtime.now() - start < max_latency * 5);
    });
}

#[test]
fn seal_continues_while_a_slow_disk_makes_progress_but_not_if_it_hangs() {
    run_test(1, async |fixture, owner, peer| {
        let replica = owner.create_replica(&peer).await.unwrap();
        replica.commit_records(0..32).await;
        peer.file.set_faults(DiskFaults { max_latency: TIMEOUT * 2, ..DiskFaults::default() });
        let peer = fixture.restart_after_power_loss(&peer).await;
        assert_eq!(owner.seal_replica(&replica).await.unwrap(), Some((Restarted, 0..32)));
        peer.file.set_faults(DiskFaults { max_latency: TIMEOUT * 1000, ..DiskFaults::default() });
        let seal = fixture.runtime.timeout(TIMEOUT * 5, owner.seal_replica(&replica));
        seal.await.unwrap().unwrap_err();
    });
}
