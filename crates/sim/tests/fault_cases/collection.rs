//! Compaction and garbage collection that race with reads and commits, or that fail.

use std::time::Duration;

use snapdisk_format::keys;
use snapdisk_sim::store::RequestFilter;
use snapdisk_store::{Operation, RequestError};

use crate::fixture::*;

const SEGMENT_GET: RequestFilter = RequestFilter::new(Operation::Get, "/segments/");
const LAST_BLOCK_OFFSET: u64 = (VOLUME_BYTES - BLOCK_BYTES) as u64;

#[test]
fn volume_read_outlasts_the_deletion_of_its_segment() {
    run_scenario(&create_uncached_config(), async |fixture| {
        let owner = fixture.get_node(0);
        let client = fixture.connect_write_back(owner).await;
        fixture.write_sparse_segment(owner, &client).await;
        let map_page = fixture.get_manifest().root.page.unwrap();
        let map_key = keys::get_object_key(map_page.object);
        let mut get = owner.triggers.hold_request(SEGMENT_GET);
        let read = client.read(LAST_BLOCK_OFFSET, BLOCK_BYTES);
        // The map's pages pass, since the checkpoint below needs them too.
        let held_get = loop {
            let request = get.await;
            if request.key != map_key {
                break request;
            }
            get = owner.triggers.hold_request(SEGMENT_GET);
        };
        client.write(0, VOLUME_BYTES, true).await.unwrap();
        fixture.write_checkpoint(owner).await;
        let report = fixture.collect_volume(fixture.get_node(1), VOLUME).await.unwrap();
        assert!(report.deleted_object_count > 0);
        drop(held_get);
        read.await.unwrap();
        assert!(fixture.get_event_count("read_replanned") > 0);
    });
}

#[test]
fn snapshot_and_fork_reads_outlast_a_collection() {
    run_scenario(&create_uncached_config(), async |fixture| {
        let [owner, snapshot_node, fork_node] = [0, 1, 2].map(|index| fixture.get_node(index));
        let client = fixture.connect_write_back(owner).await;
        client.write(0, VOLUME_BYTES, true).await.unwrap();
        let snapshot = fixture.create_snapshot(owner, "kept").await;
        client.write(0, VOLUME_BYTES, true).await.unwrap();
        let source = fixture.create_snapshot(owner, "source").await;
        let fork = fixture.fork_snapshot("source", source, "fork").await;
        let snapshot_client = fixture.connect_snapshot(snapshot_node, "kept", snapshot).await;
        let fork_client = fixture.connect_write_through(fork_node, "fork", fork).await;
        fixture.sleep(SECOND).await;

        let gets = [snapshot_node, fork_node].map(|node| node.triggers.hold_request(SEGMENT_GET));
        let reads = [&snapshot_client, &fork_client].map(|client| client.read(0, VOLUME_BYTES));
        let held_gets = futures::future::join_all(gets).await;
        fixture.delete_snapshot(owner, "source").await;
        fixture.write_sparse_segment(owner, &client).await;
        assert!(fixture.collect_volume(owner, VOLUME).await.unwrap().rewritten_bytes > 0);
        drop(held_gets);
        futures::future::try_join_all(reads).await.unwrap();
    });
}

#[test]
fn upload_survives_a_collection_with_a_skewed_clock_before_its_commit() {
    for is_owner_paused in [false, true] {
        let mut config = create_uncached_config();
        config.server.engine.checkpoint_interval = SECOND;
        run_scenario(&config, async |fixture| {
            let (owner, collector) = (fixture.get_node(0), fixture.get_node(1));
            let client = fixture.connect_write_back(owner).await;
            client.write(0, VOLUME_BYTES, true).await.unwrap();
            fixture.sleep(3 * SECOND).await;
            let commit =
                owner.triggers.hold_request(RequestFilter::new(Operation::Put, "/manifest"));
            client.write(0, VOLUME_BYTES, true).await.unwrap();
            let held_commit = commit.await;
            if is_owner_paused {
                owner.get_process().pause();
                fixture.sleep(60 * SECOND).await;
            }
            collector.get_process().set_wall_clock_error(365 * 24 * 3600);
            let report = fixture.collect_volume(collector, VOLUME).await.unwrap();
            assert_eq!(report.deleted_object_count > 0, is_owner_paused);
            drop(held_commit);
            owner.get_process().resume();
            fixture.sleep(SECOND).await;
            fixture.verify_volume().await;
        });
    }
}

#[test]
fn compaction_survives_a_collection_before_its_commit() {
    for is_owner_paused in [false, true] {
        run_scenario(&create_uncached_config(), async |fixture| {
            let (owner, collector) = (fixture.get_node(0), fixture.get_node(1));
            let client = fixture.connect_write_back(owner).await;
            fixture.write_sparse_segment(owner, &client).await;
            let hold_put =
                |key| owner.triggers.hold_request(RequestFilter::new(Operation::Put, key));
            let upload = hold_put("/segments/");
            let collect_before_commit = async {
                let held_upload = upload.await;
                let commit = hold_put("/manifest");
                drop(held_upload);
                let held_commit = commit.await;
                assert_eq!(fixture.get_event_count("compaction_committed"), 0);
                if is_owner_paused {
                    owner.get_process().pause();
                    fixture.sleep(60 * SECOND).await;
                }
                collector.get_process().set_wall_clock_error(365 * 24 * 3600);
                // The collector's own compaction can wait for the held commit.
                let resume = async {
                    fixture.sleep(10 * SECOND).await;
                    drop(held_commit);
                    owner.get_process().resume();
                };
                futures::join!(fixture.collect_volume(collector, VOLUME), resume).0.unwrap();
            };
            let (result, ()) =
                futures::join!(fixture.collect_volume(owner, VOLUME), collect_before_commit);
            assert!(is_owner_paused || result.unwrap().rewritten_bytes > 0);
            fixture.verify_volume().await;
        });
    }
}

#[test]
fn failure_of_each_read_of_a_collection_is_reported() {
    let mut config = create_uncached_config();
    config.list_page_size = 2;
    // The background scan also reads `volumes/`, and would receive the injected failure.
    config.server.maintenance.scan_interval = Duration::from_secs(24 * 3600);
    config.server.store.rejection_timeout = Some(Duration::ZERO);
    for operation in [Operation::Get, Operation::List] {
        run_scenario(&config, async |fixture| {
            let (owner, collector) = (fixture.get_node(0), fixture.get_node(1));
            let client = fixture.connect_write_back(owner).await;
            client.write(0, VOLUME_BYTES, true).await.unwrap();
            let snapshot = fixture.create_snapshot(owner, "kept").await;
            for skip_count in 0.. {
                fixture.write_sparse_segment(owner, &client).await;
                let filter =
                    RequestFilter { skip_count, ..RequestFilter::new(operation, "volumes/") };
                let request = collector.triggers.hold_request(filter);
                let retry_count = fixture.get_event_count("route_retried");
                let mut collection = Box::pin(fixture.collect_volume(collector, VOLUME));
                tokio::select! {
                    biased;
                    request = request => request.fail_request(RequestError::Rejected("injected".into())),
                    result = &mut collection => {
                        assert!(skip_count >= 3 && result.unwrap().problems.is_empty());
                        break;
                    }
                }
                let result = collection.await;
                let is_reported =
                    result.as_ref().map_or(true, |report| !report.problems.is_empty());
                // The read that locates a volume's owner is repeated until it succeeds.
                let is_repeated = fixture.get_event_count("route_retried") > retry_count;
                assert!(
                    is_reported != is_repeated,
                    "{operation:?} number {skip_count} failed silently"
                );
            }
            let snapshot_client = fixture.connect_snapshot(collector, "kept", snapshot).await;
            snapshot_client.read(0, VOLUME_BYTES).await.unwrap();
            fixture.verify_volume().await;
        });
    }
}

#[test]
fn trim_and_collection_of_a_fork_leave_its_parent_unchanged() {
    run_scenario(&create_uncached_config(), async |fixture| {
        let node = fixture.get_node(0);
        fixture.connect_write_back(node).await.write(0, VOLUME_BYTES, true).await.unwrap();
        let snapshot = fixture.create_snapshot(node, "source").await;
        let fork = fixture.fork_snapshot("source", snapshot, "fork").await;
        for _ in 0..3 {
            let attachment = fixture.attach_gateway("fork", fork, |_| ()).await;
            attachment.client.read(0, VOLUME_BYTES).await.unwrap();
            attachment.client.trim(0, VOLUME_BYTES / 2, false).await.unwrap();
            attachment.client.write(0, VOLUME_BYTES / 4, false).await.unwrap();
            attachment.detach().await;
            fixture.collect_volume(node, "fork").await.unwrap();
        }
        fixture
            .connect_snapshot(node, "source", snapshot)
            .await
            .read(0, VOLUME_BYTES)
            .await
            .unwrap();
        fixture.verify_volume().await;
    });
}

/// An idle release used to restart the compaction, forever.
#[test]
fn compaction_beneath_snapshots_outlasts_the_idle_timeout() {
    let mut config = create_uncached_config();
    config.server.cluster.idle_release_timeout = config.store.latency / 2;
    config.server.maintenance.compaction.policy.history_threshold = 0.0;
    run_scenario(&config, async |fixture| {
        let node = fixture.get_node(0);
        let client = fixture.connect_write_back(node).await;
        fixture.write_sparse_segment(node, &client).await;
        fixture.create_snapshot(node, "kept").await;
        drop(client);
        fixture.sleep(SECOND).await;
        let epoch = fixture.get_manifest().epoch;
        fixture.collect_volume(node, VOLUME).await.unwrap();
        assert_eq!(fixture.get_event_count("history_rewritten"), 1);
        assert_eq!(fixture.get_manifest().epoch.0, epoch.0 + 1);
    });
}
