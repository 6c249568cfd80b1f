//! Replaced servers, and requests that they hold.

use snapdisk_nbd::HandshakeError;
use snapdisk_sim::cluster::{CLIENT_HOST, ClusterConfig, CrashKind};
use snapdisk_sim::store::RequestFilter;
use snapdisk_store::Operation;
use snapdisk_volume::CommitMode;
use snapdisk_workload::{CacheMode, OperationError};

use crate::fixture::*;

#[test]
fn server_paused_before_a_commit_is_fenced() {
    let commits =
        [(CommitMode::SharedLog, "/entries/"), (CommitMode::CheckpointPerFlush, "/manifest")];
    for (commit_mode, commit_key) in commits {
        let mut config = create_uncached_config();
        config.server.engine.commit_mode = commit_mode;
        run_scenario(&config, async |fixture| {
            let (old_owner, new_owner) = (fixture.get_node(0), fixture.get_node(1));
            let old_client = fixture.connect_write_back(old_owner).await;
            old_client.write(0, VOLUME_BYTES, true).await.unwrap();
            let commit =
                old_owner.triggers.hold_request(RequestFilter::new(Operation::Put, commit_key));
            let fenced_write = old_client.write(0, BLOCK_BYTES, true);
            let held_commit = commit.await;
            old_owner.get_process().pause();

            let client = fixture.connect_write_through(new_owner, VOLUME, fixture.volume).await;
            client.read(0, VOLUME_BYTES).await.unwrap();
            fixture.write_sparse_segment(new_owner, &client).await;
            assert!(fixture.collect_volume(new_owner, VOLUME).await.unwrap().rewritten_bytes > 0);
            fixture.sleep(config.server.engine.attachment_timeout + SECOND).await;
            assert!(fixture.get_event_count("log_reclaimed") > 0);

            let stale_requests =
                [fenced_write, old_client.read(0, VOLUME_BYTES), old_client.flush()];
            drop(held_commit);
            old_owner.get_process().resume();
            for request in stale_requests {
                assert!(matches!(request.await, Err(OperationError::Client(_))));
            }
            fixture.verify_volume().await;
        });
    }
}

#[test]
fn flush_waits_for_an_earlier_background_upload() {
    let mut config = create_uncached_config();
    config.server.engine.max_inline_batch_bytes = (4 * BLOCK_BYTES).into();
    config.server.engine.bulk_batch_bytes = (8 * BLOCK_BYTES).into();
    run_scenario(&config, async |fixture| {
        let owner = fixture.get_node(0);
        let client = fixture.connect_write_back(owner).await;
        let upload = owner.triggers.hold_request(RequestFilter::new(Operation::Put, "/segments/"));
        client.write(0, VOLUME_BYTES, false).await.unwrap();
        let held_upload = upload.await;
        client.write(0, BLOCK_BYTES, false).await.unwrap();
        let mut flush = client.flush();
        assert!(fixture.cluster.runtime.timeout(SECOND, &mut flush).await.is_err());
        drop(held_upload);
        flush.await.unwrap();
        fixture.cluster.crash_server(owner, CrashKind::Kill);
        fixture.verify_volume().await;
    });
}

#[test]
fn abandoned_write_is_not_applied_after_a_later_write() {
    // A write larger than the socket buffers hides the client's close from the paused server.
    for socket_buffer_bytes in [4 << 10, 1 << 20] {
        for stalled_index in [0, 1] {
            let mut config = ClusterConfig::default();
            config.network.socket_buffer_bytes = socket_buffer_bytes;
            // The paused owner keeps its lease.
            config.server.engine.lease_duration = 15 * SECOND;
            config.server.cluster.eviction_timeout = 60 * SECOND;
            run_scenario(&config, async |fixture| {
                let _first_client = fixture.connect_write_back(fixture.get_node(0)).await;
                let stalled_node = fixture.get_node(stalled_index);
                let stalled_client = fixture.connect_write_back(stalled_node).await;
                let client = fixture.connect_write_back(fixture.get_node(0)).await;
                stalled_node.get_process().pause();
                (0..3).for_each(|_| drop(stalled_client.write(0, BLOCK_BYTES, false)));
                fixture.sleep(config.server.connections.stall_limit + SECOND).await;
                drop(stalled_client);

                let later_write = client.write(0, BLOCK_BYTES, true);
                fixture.sleep(SECOND).await;
                stalled_node.get_process().resume();
                if later_write.await.is_err() {
                    // The owner cannot tell which backlog is the abandoned one.
                    assert_eq!(stalled_index, 0);
                    let client = fixture.connect_write_back(fixture.get_node(0)).await;
                    client.write(0, BLOCK_BYTES, true).await.unwrap();
                }
                fixture.sleep(SECOND).await;
                fixture.verify_volume().await;
            });
        }
    }
}

#[test]
fn write_of_a_dead_forwarder_is_not_applied_after_an_immediate_reconnect() {
    const WRITE_COUNT: u64 = 16;
    const LAST_OFFSET: u64 = (WRITE_COUNT - 1) * BLOCK_BYTES as u64;
    let mut config = ClusterConfig::default();
    config.server.engine.write_buffer_bytes = 4 * u64::from(BLOCK_BYTES);
    run_scenario(&config, async |fixture| {
        let (owner, forwarder) = (fixture.get_node(0), fixture.get_node(1));
        let _first_client = fixture.connect_write_back(owner).await;
        let old_client = fixture.connect_write_back(forwarder).await;
        for index in 0..WRITE_COUNT {
            drop(old_client.write(index * u64::from(BLOCK_BYTES), BLOCK_BYTES, false));
        }
        fixture.sleep(SECOND / 100).await;
        // The owner has the backlog, but does not receive the close.
        fixture.cluster.network.set_route_blocked(&forwarder.name, &owner.name, true);
        fixture.cluster.crash_server(forwarder, CrashKind::Kill);
        drop(old_client);

        let client = fixture.connect_write_back(owner).await;
        client.write(LAST_OFFSET, BLOCK_BYTES, true).await.unwrap();
        fixture.sleep(3 * SECOND).await;
        client.read(LAST_OFFSET, BLOCK_BYTES).await.unwrap();
    });
}

#[test]
fn session_of_a_forwarder_ends_after_its_power_loss() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let _first_client = fixture.connect_write_back(fixture.get_node(0)).await;
        let idle_client = fixture.connect_write_back(fixture.get_node(2)).await;
        let client = fixture.connect_write_back(fixture.get_node(1)).await;
        client.write(0, BLOCK_BYTES, true).await.unwrap();
        fixture.cluster.crash_server(fixture.get_node(1), CrashKind::PowerLoss);
        fixture.sleep(70 * SECOND).await;
        idle_client.read(0, BLOCK_BYTES).await.unwrap();
        // An attach is refused while a plain connection that has written is open.
        fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await.detach().await;
    });
}

#[test]
fn old_token_is_refused_after_a_crash_with_unflushed_writes() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let export_name = format!("{VOLUME}+{}", fixture.get_manifest().token);
        let client = fixture.connect_write_back(fixture.get_node(0)).await;
        client.write(0, BLOCK_BYTES, false).await.unwrap();
        fixture.cluster.crash_server(fixture.get_node(0), CrashKind::Kill);
        let session = fixture.checker.open_session(
            fixture.volume,
            0,
            CacheMode::WriteBack(export_name.clone()),
        );
        let result = fixture
            .open_export(CLIENT_HOST, &fixture.get_node(1).address, &export_name, session)
            .await;
        assert!(matches!(result, Err(HandshakeError::Refused { .. })));
    });
}

/// The workload's model uses this status to decide whether a snapshot may lack unflushed writes.
#[test]
fn owner_counts_as_restarted_while_its_next_server_starts() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let owner = fixture.get_node(0);
        let _client = fixture.connect_write_back(owner).await;
        let log = fixture.get_manifest().owner.unwrap().log;
        assert!(!owner.has_restarted_since(log));
        fixture.cluster.crash_server(owner, CrashKind::PowerLoss);
        assert!(!owner.has_restarted_since(log));
        let start = fixture.cluster.start_server(owner);
        assert!(owner.has_restarted_since(log));
        start.await.unwrap();
        assert!(owner.has_restarted_since(log));
    });
}
