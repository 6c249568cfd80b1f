//! The time and the store requests of maintenance, in relation to its work.

use futures::future::join_all;
use snapdisk_api::{
    ApiError, CheckReport, CheckRequest, CreateSnapshotRequest, DeleteVolumeRequest,
    ForkVolumeRequest, GcRequest, RequestId,
};
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::StoreBackend;

use crate::harness::*;
use crate::isolation::measure_seconds;

async fn fork_volume(cluster: &Cluster, server_index: usize, source: &str, name: &str) {
    let (id, source) = (RequestId(cluster.runtime.random_u64()), source.to_owned());
    let request = ForkVolumeRequest { name: name.to_owned(), ..Default::default() };
    let call = async move |server: Server| server.volumes.fork_volume(id, &source, request).await;
    cluster.nodes[server_index].call(call).await.unwrap();
}

async fn create_snapshot(
    cluster: &Cluster,
    server_index: usize,
    volume: &str,
    name: String,
) -> Result<(), ApiError> {
    let (id, volume) = (RequestId(cluster.runtime.random_u64()), volume.to_owned());
    let request = CreateSnapshotRequest { name };
    let call = async move |it: Server| it.volumes.create_snapshot(id, &volume, request).await;
    cluster.nodes[server_index].call(call).await.map(drop)
}

/// Returns the seconds that it took, and the store requests in that time.
async fn compact_volume(cluster: &Cluster, name: &str) -> (f64, u64) {
    let start_count = cluster.nodes[0].count_requests();
    let request = GcRequest { volume: Some(name.to_owned()), ..GcRequest::default() };
    let gc = cluster.nodes[0].call(async |server: Server| {
        let report = server.jobs.run_gc(request, &|_| ()).await.unwrap();
        assert!(report.rewritten_bytes > 0 && report.problems.is_empty(), "{report:?}");
    });
    let seconds = measure_seconds(cluster, gc).await;
    let request_count = cluster.nodes[0].count_requests() - start_count;
    println!("gc of {name}: {seconds} s, {request_count} requests");
    (seconds, request_count)
}

/// Leaves `segment_count` segments that a snapshot references. Each has `live_count` live blocks,
/// which are spread over the whole volume, and as many dead ones.
async fn write_scattered_segments(
    cluster: &Cluster,
    volume: &str,
    segment_count: u64,
    live_count: u64,
) {
    cluster.create_volume(volume).await;
    let client = cluster.connect(0, volume).await;
    for segment in 0..segment_count {
        let write = async |index| {
            let offset = (index * segment_count + segment) * 4096;
            client.write(offset, create_block(segment + 1)).await.unwrap();
        };
        join_all((0..2 * live_count).map(write)).await;
        create_snapshot(cluster, 0, volume, "checkpoint".to_owned()).await.unwrap();
        let (id, volume) = (RequestId(cluster.runtime.random_u64()), volume.to_owned());
        let call =
            async move |it: Server| it.volumes.delete_snapshot(id, &volume, "checkpoint").await;
        cluster.nodes[0].call(call).await.unwrap();
    }
    let zeros = bytes::Bytes::from(vec![0; segment_count as usize * 4096]);
    for index in 0..live_count {
        client.write(2 * index * zeros.len() as u64, zeros.clone()).await.unwrap();
    }
    create_snapshot(cluster, 0, volume, "sparse".to_owned()).await.unwrap();
}

/// A rewrite reads the caches, which would hide its GETs.
fn disable_caches(config: &mut ServerConfig) {
    (config.object_cache.memory_cache_bytes, config.object_cache.disk_cache_bytes) = (0, 0);
}

fn configure_small_batches(config: &mut ServerConfig) {
    disable_caches(config);
    config.object_cache.is_compression_enabled = false;
    config.maintenance.compaction.batch_bytes = 2 << 20;
}

async fn check_all_volumes(cluster: &Cluster) -> CheckReport {
    let request = CheckRequest { volume: None, verify_data: true };
    let call = async |server: Server| server.jobs.run_check(request, &|_| ()).await;
    cluster.nodes[0].call(call).await.unwrap()
}

#[test]
fn check_is_linear_in_the_fork_depth_and_names_each_fork_that_inherits_damage() {
    const DEPTH: u64 = 100;
    run_seed(
        0,
        1,
        0,
        |_| {},
        async |cluster| {
            cluster.create_volume("v0").await;
            for index in 0..DEPTH {
                let client = cluster.connect(0, &format!("v{index}")).await;
                client.write(index * 4096, create_block(index + 1)).await.unwrap();
                fork_volume(cluster, 0, &format!("v{index}"), &format!("v{}", index + 1)).await;
            }
            let start_count = cluster.nodes[0].count_requests();
            let report = check_all_volumes(cluster).await;
            let request_count = cluster.nodes[0].count_requests() - start_count;
            println!("check: {request_count} requests");
            assert_eq!((report.volume_count, report.problems), (DEPTH + 1, Vec::new()));
            assert!(request_count < 20 * DEPTH);

            let prefix = format!("volumes/{}/segments/", cluster.read_manifest("v98").await.id);
            let segments =
                cluster.objects.list_objects(&prefix).into_iter().map(|object| object.key);
            cluster.objects.delete(&segments.collect::<Vec<_>>()).await.unwrap();
            let problems = check_all_volumes(cluster).await.problems;
            let names: std::collections::BTreeSet<_> =
                problems.iter().map(|it| &*it.volume).collect();
            assert_eq!(names, ["v98", "v99", "v100"].into());
        },
    );
}

#[test]
fn short_lived_forks_are_reclaimed_at_the_rate_of_their_deletion() {
    run_seed(
        0,
        4,
        0,
        |_| {},
        async |cluster| {
            let client = cluster.connect_new_volumes(0, 1).await.remove(0);
            client.write(0, create_block(1)).await.unwrap();
            let fork_and_delete = async |index: usize| {
                cluster.sleep(index as f64 / 10.0).await;
                let (id, name) = (RequestId(cluster.runtime.random_u64()), format!("fork-{index}"));
                fork_volume(cluster, index % 4, "v0", &name).await;
                let request = DeleteVolumeRequest::default();
                let call =
                    async move |it: Server| it.volumes.delete_volume(id, &name, request).await;
                cluster.nodes[index % 4].call(call).await.unwrap();
            };
            join_all((0..1200).map(fork_and_delete)).await;
            let entry_count = cluster.count_index_entries();
            println!("short-lived forks: {entry_count} index entries");
            assert!(entry_count < 200);
            cluster.sleep(20.0).await;
            assert_eq!(cluster.count_index_entries(), 1);
        },
    );
}

/// With 16 slots in a page, the map of 128 MiB has as many leaves as that of 2 GiB.
#[test]
fn rewrite_of_snapshots_reads_large_batches() {
    const CHUNK_BYTES: u64 = 64 << 10;
    const CHUNK_COUNT: u64 = 2048;
    let configure = |config: &mut ServerConfig| {
        disable_caches(config);
        config.object_cache.page_slot_bits = 4;
        config.maintenance.compaction.max_listed_block_count = 8 << 10;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let write_chunks = async |value: u64, block_count: usize| {
            let data = bytes::Bytes::from(create_block(value).repeat(block_count));
            let write =
                async |index| client.write(index * CHUNK_BYTES, data.clone()).await.unwrap();
            join_all((0..CHUNK_COUNT).map(write)).await;
        };
        write_chunks(1, 16).await;
        cluster.sleep(40.0).await;
        write_chunks(2, 8).await;
        for value in 3..13 {
            write_chunks(value, 4).await;
            create_snapshot(cluster, 0, "v0", format!("s{value}")).await.unwrap();
        }
        let (seconds, _) = compact_volume(cluster, "v0").await;
        assert_eq!(cluster.get_event_count("history_rewritten"), 1);
        assert_eq!(check_all_volumes(cluster).await.problems, []);
        assert!(seconds < 10.0);
    });
}

#[test]
fn rewrite_reads_a_scattered_segment_once_and_not_once_for_each_batch() {
    run_seed(0, 1, 0, configure_small_batches, async |cluster| {
        write_scattered_segments(cluster, "v0", 50, 100).await;
        let (_, request_count) = compact_volume(cluster, "v0").await;
        // The search for forks also sends a PUT and a GET for each shard of the index.
        assert!(request_count < 200 + 2 * snapdisk_format::catalog::SHARD_COUNT);
        assert_eq!(check_all_volumes(cluster).await.problems, []);
    });
}

#[test]
fn compaction_keeps_the_request_rate_of_jobs() {
    const SEGMENT_COUNT: u64 = 200;
    const RATE: f64 = 10.0;
    let configure = |config: &mut ServerConfig| {
        configure_small_batches(config);
        config.maintenance.job_requests_per_second = RATE;
    };
    run_seed(0, 1, 0, configure, async |cluster| {
        write_scattered_segments(cluster, "v0", SEGMENT_COUNT, 2).await;
        let (seconds, _) = compact_volume(cluster, "v0").await;
        assert!(seconds > SEGMENT_COUNT as f64 / RATE);
    });
}

#[test]
fn concurrent_snapshots_share_commits_and_fail_separately() {
    const COUNT: usize = 600;
    run_seed(
        0,
        4,
        0,
        |_| {},
        async |cluster| {
            cluster.create_volume("idle").await;
            // Each name is requested twice, while the volume has no owner.
            let create =
                |index| create_snapshot(cluster, index % 4, "idle", format!("a{}", index / 2));
            let idle_seconds = measure_seconds(cluster, async {
                for pair in join_all((0..COUNT).map(create)).await.chunks(2) {
                    let codes: Vec<_> =
                        pair.iter().filter_map(|it| Some(it.as_ref().err()?.code)).collect();
                    assert_eq!(codes, [snapdisk_api::ErrorCode::AlreadyExists]);
                }
            })
            .await;
            assert_eq!(cluster.read_manifest("idle").await.snapshots.len(), COUNT / 2);

            let client = cluster.connect_new_volumes(0, 1).await.remove(0);
            let write_and_snapshot = async |index: u64| {
                cluster.sleep(index as f64 / 200.0).await;
                client.write(index * 4096, create_block(index + 1)).await.unwrap();
                create_snapshot(cluster, index as usize % 4, "v0", format!("b{index}"))
                    .await
                    .unwrap();
            };
            let calls = async { drop(join_all((0..200).map(write_and_snapshot)).await) };
            let owned_seconds = measure_seconds(cluster, calls).await;
            for index in 0..200 {
                let snapshot = cluster.connect(0, &format!("v0@b{index}")).await;
                assert_eq!(
                    snapshot.read(index * 4096, 4096).await.unwrap(),
                    create_block(index + 1)
                );
            }
            println!("snapshots: {idle_seconds} s without an owner, {owned_seconds} s with one");
            assert!(idle_seconds < 5.0 && owned_seconds < 3.0);
        },
    );
}
