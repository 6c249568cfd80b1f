//! Compaction of damaged volumes, and of very many segments.

use std::time::Duration;

use snapdisk_api::{CreateSnapshotRequest, GcReport, GcRequest, RequestId};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::{PutCondition, StoreBackend};
use snapdisk_volume::CommitMode;

use crate::harness::*;

async fn run_gc(cluster: &Cluster, index: usize) -> GcReport {
    let call = async |server: Server| server.jobs.run_gc(GcRequest::default(), &|_| ()).await;
    cluster.nodes[index].call(call).await.unwrap()
}

/// Each round leaves one live block in a segment of 65 blocks.
#[test]
fn one_corrupt_data_block_does_not_stop_the_compaction_of_other_segments() {
    let configure = |config: &mut ServerConfig| {
        config.object_cache.memory_cache_bytes = 0;
        config.object_cache.is_compression_enabled = false;
    };
    run_configured_cluster(1, configure, async |cluster| {
        let prefix = format!("volumes/{}/segments/", cluster.create_volume("v0").await.id);
        let client = cluster.connect(0, "v0").await;
        let (mut key, mut problems) = (String::new(), Vec::new());
        for round in 0..20 {
            client.write(round * 4096, create_block(round + 1)).await.unwrap();
            client.write(1 << 24, create_block(round + 1).repeat(64).into()).await.unwrap();
            problems = run_gc(cluster, 0).await.problems;
            if round == 0 {
                key = cluster.objects.list_objects(&prefix)[0].key.clone();
                let mut bytes = cluster.objects.get(&key, None).await.unwrap().bytes.to_vec();
                bytes[100] ^= 1;
                cluster.objects.put(&key, bytes.into(), PutCondition::Always).await.unwrap();
            }
        }
        assert!(problems.len() == 1 && problems[0].message.contains(&key), "{problems:?}");
        let segments = cluster.objects.list_objects(&prefix);
        let stored_bytes: u64 = segments.iter().map(|segment| segment.size_bytes).sum();
        let live_bytes = 84 * 4096;
        assert!(stored_bytes < 3 * live_bytes, "{stored_bytes} bytes are stored");
        for block in 1..20 {
            let data = client.read(block * 4096, BLOCK_BYTES).await.unwrap();
            assert!(data == create_block(block + 1), "block {block} differs");
        }
    });
}

fn use_segments_of_two_blocks(config: &mut ServerConfig) {
    config.object_cache.segment_bytes = 70;
    config.engine.commit_mode = CommitMode::CheckpointPerFlush;
}

/// Runs `gc` on a server other than the owner, with more sparse segments than fit into a call.
async fn collect_many_shared_segments(cluster: &Cluster) -> GcReport {
    const SEGMENT_COUNT: u64 = 26_000;
    let client = cluster.connect_new_volumes(0, 1).await.remove(0);
    for offset in (0..SEGMENT_COUNT * 8192).step_by(1 << 20) {
        client.write(offset, create_block(1).repeat(256).into()).await.unwrap();
    }
    client.flush().await.unwrap();
    for index in 0..SEGMENT_COUNT {
        client.write(index * 8192, create_block(0)).await.unwrap();
    }
    let request = CreateSnapshotRequest { name: "shared".into() };
    let create = async move |server: Server| {
        server.volumes.create_snapshot(RequestId(1), "v0", request).await
    };
    cluster.nodes[0].call(create).await.unwrap();
    cluster.runtime.timeout(Duration::from_secs(700), run_gc(cluster, 1)).await.unwrap()
}

#[test]
fn gc_of_26000_shared_sparse_segments_completes() {
    run_seed(0, 2, 0, use_segments_of_two_blocks, async |cluster| {
        let report = collect_many_shared_segments(cluster).await;
        assert!(report.rewritten_bytes > 0 && report.problems.is_empty(), "{report:?}");
    });
}

#[test]
fn request_above_the_size_limit_of_a_call_fails_without_a_retry() {
    let configure = |config: &mut ServerConfig| {
        use_segments_of_two_blocks(config);
        config.maintenance.compaction.max_task_segment_count = usize::MAX;
    };
    run_seed(0, 2, 0, configure, async |cluster| {
        let problems = collect_many_shared_segments(cluster).await.problems;
        assert!(problems[0].message.contains("exceeds the limit"), "{problems:?}");
    });
}

/// The owner refuses a compaction's checkpoint before the replay.
#[test]
fn gc_outlasts_a_gateway_replay() {
    let configure = |config: &mut ServerConfig| config.object_cache.is_compression_enabled = false;
    run_configured_cluster(3, configure, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let process = cluster.simulation.start_process("gateway", 0);
        let network = cluster.network.get_host_network("gateway");
        let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], "gateway");
        let attach = NbdGateway::attach(process.get_runtime(), network.clone(), config);
        let gateway = process.run_task(attach).await.unwrap().unwrap();
        let listener = cluster.network.listen("gateway", "v0");
        let export_name = gateway.get_export_name();
        drop(process.run_task(async move { gateway.serve(&*listener).await }));
        let connection = network.connect("v0").await.unwrap();
        let client = Client::connect(&cluster.runtime, connection, &export_name).await.unwrap();
        // Each move writes a checkpoint, so the first segment keeps one live block.
        for (value, block_count, target) in [(1, 65, 1), (2, 64, 0)] {
            client.write(1 << 24, create_block(value).repeat(block_count).into()).await.unwrap();
            cluster.move_volume("v0", 0, target).await;
        }
        client.write(0, create_block(3)).await.unwrap();
        process.pause();
        cluster.kill_node(0);
        let resume_gateway = async {
            cluster.sleep(5.0).await;
            process.resume();
        };
        let (GcReport { problems, .. }, ()) = futures::join!(run_gc(cluster, 1), resume_gateway);
        assert!(
            !problems.iter().any(|problem| problem.message.contains("to resend writes")),
            "gc has failed because of a pending replay"
        );
        assert_eq!(problems, []);
    });
}
