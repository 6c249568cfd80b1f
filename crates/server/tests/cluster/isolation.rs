//! Fair shares of reads, the limits of a volume, and the report of their use.

mod budgets;
mod permanent_faults;

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use snapdisk_api::{
    ApiError, ErrorCode, ForkVolumeRequest, RequestId, UpdateVolumeRequest, VolumeInfo,
};
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig};

use crate::harness::*;

const MIB: u64 = 1 << 20;

pub async fn set_limits(
    cluster: &Cluster,
    max_iops: Option<u64>,
    max_bandwidth: Option<u64>,
) -> Result<VolumeInfo, ApiError> {
    let id = RequestId(cluster.runtime.random_u64());
    let request = UpdateVolumeRequest { max_iops, max_bandwidth, ..Default::default() };
    let call = async move |server: Server| server.volumes.update_volume(id, "v0", request).await;
    cluster.nodes[0].call(call).await
}

pub async fn measure_seconds(cluster: &Cluster, future: impl Future) -> f64 {
    let start = cluster.runtime.now();
    future.await;
    (cluster.runtime.now() - start).as_secs_f64()
}

pub fn create_data(value: u64, length: u64) -> Bytes {
    create_block(value).repeat((length / 4096) as usize).into()
}

/// Reads each of the first `block_count` blocks at once.
async fn read_blocks(client: &Client, block_count: u64) {
    let read = async |index| client.read(index * 4096, BLOCK_BYTES).await.unwrap();
    join_all((0..block_count).map(read)).await;
}

#[test]
fn cold_read_does_not_wait_behind_the_cold_reads_of_another_volume() {
    const CONNECTION_COUNT: u64 = 32;
    const QUEUE_DEPTH: u64 = 256;
    // With one block in each segment, each read needs its own GET.
    let configure = |config: &mut ServerConfig| {
        config.object_cache.segment_bytes = 1;
        config.engine.commit_mode = snapdisk_volume::CommitMode::CheckpointPerFlush;
    };
    // A confirmation starts up to 20 ms after the read's own GET.
    for (confirmation, limit_seconds) in
        [(ConfirmationMode::Peers, 0.06), (ConfirmationMode::Store, 0.08)]
    {
        run_seed_in_confirmation_mode(0, 2, 0, confirmation, configure, async |cluster| {
            let clients = cluster.connect_new_volumes(0, 2).await;
            for (client, block_count) in clients.iter().zip([CONNECTION_COUNT * QUEUE_DEPTH, 256]) {
                client.write(0, create_data(1, block_count * 4096)).await.unwrap();
                client.flush().await.unwrap();
            }
            cluster.restart_with_empty_cache(0).await;
            for name in ["v0", "v1"] {
                cluster.move_volume(name, 0, 1).await;
            }
            cluster.sleep(3.0).await;
            let reader = cluster.connect(1, "v1").await;
            reader.read(0, BLOCK_BYTES).await.unwrap();
            let connections =
                join_all((0..CONNECTION_COUNT).map(|_| cluster.connect(1, "v0"))).await;
            let block_count = CONNECTION_COUNT * QUEUE_DEPTH;
            let flood = join_all((0..block_count).map(async |index| {
                let client = &connections[(index % CONNECTION_COUNT) as usize];
                let data = client.read(index * 2731 % block_count * 4096, BLOCK_BYTES).await;
                assert!(data.unwrap() == create_block(1));
            }));
            let cold_read = async {
                cluster.sleep(0.31).await;
                let read = async { reader.read(200 * 4096, BLOCK_BYTES).await.unwrap() };
                measure_seconds(cluster, read).await
            };
            let (flood_seconds, read_seconds) =
                tokio::join!(biased; measure_seconds(cluster, flood), cold_read);
            println!("flood: {flood_seconds} s, cold read: {read_seconds} s");
            assert!(flood_seconds > 0.6 && read_seconds < limit_seconds);
        });
    }
}

#[test]
fn limits_apply_to_all_connections_of_a_volume_and_to_no_other_volume() {
    run_seed(
        0,
        2,
        0,
        |_| {},
        async |cluster| {
            let clients = cluster.connect_new_volumes(0, 2).await;
            let forwarded = cluster.connect(1, "v0").await;
            set_limits(cluster, Some(100), Some(2 * MIB)).await.unwrap();
            let reads = join_all([&clients[0], &forwarded].map(|client| read_blocks(client, 200)));
            let (limited_seconds, other_seconds) = tokio::join!(biased;
                measure_seconds(cluster, reads),
                measure_seconds(cluster, read_blocks(&clients[1], 400)),
            );
            assert!((3.8..4.1).contains(&limited_seconds), "{limited_seconds} s");
            assert!(other_seconds < 0.1, "{other_seconds} s");

            let transfer = async {
                for value in 1..=16 {
                    clients[0].write(0, create_data(value, MIB / 4)).await.unwrap();
                    let data = forwarded.read(0, MIB as u32 / 4).await.unwrap();
                    assert!(data == create_data(value, MIB / 4));
                }
            };
            let seconds = measure_seconds(cluster, transfer).await;
            assert!((3.7..4.1).contains(&seconds), "{seconds} s");
        },
    );
}

#[test]
fn limits_are_validated_kept_and_inherited() {
    run_seed(
        0,
        1,
        0,
        |_| {},
        async |cluster| {
            cluster.create_volume("v0").await;
            let error = set_limits(cluster, None, Some(100)).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidArgument);
            assert!(error.message.contains("max_bandwidth is 100"), "{error}");
            set_limits(cluster, Some(100), None).await.unwrap();
            set_limits(cluster, None, Some(MIB)).await.unwrap();
            let request = ForkVolumeRequest { name: "fork".into(), ..Default::default() };
            let call = async |server: Server| {
                server.volumes.fork_volume(RequestId(1), "v0", request).await
            };
            let fork = cluster.nodes[0].call(call).await.unwrap();
            assert_eq!((fork.max_iops, fork.max_bandwidth), (Some(100), Some(MIB)));
            let volume = set_limits(cluster, Some(0), None).await.unwrap();
            assert_eq!((volume.max_iops, volume.max_bandwidth), (None, Some(MIB)));
        },
    );
}

#[test]
fn throttled_reads_hold_no_read_memory_and_follow_a_move_and_the_removal_of_the_limit() {
    run_seed(
        0,
        2,
        0,
        |_| {},
        async |cluster| {
            let client = cluster.connect_new_volumes(0, 1).await.remove(0);
            set_limits(cluster, Some(50), None).await.unwrap();
            let administer = async {
                let report =
                    cluster.nodes[0].call(async |it: Server| it.sample_usage().await).await;
                assert!(report.volumes[0].read_memory_bytes < 100_000, "{report:?}");
                cluster.move_volume("v0", 0, 1).await;
                cluster.sleep(2.0).await;
                set_limits(cluster, Some(0), None).await.unwrap();
            };
            let reads = measure_seconds(cluster, read_blocks(&client, 1000));
            let (seconds, ()) = tokio::join!(biased; reads, administer);
            assert!((3.0..6.0).contains(&seconds), "{seconds} s");
        },
    );
}

/// The backlog of the first connection lasts four times the stall limit.
#[test]
fn throttled_writes_are_not_refused_as_abandoned() {
    run_cluster(2, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("v0").await);
        let clients =
            [cluster.connect(0, &export_name).await, cluster.connect(1, &export_name).await];
        set_limits(cluster, Some(50), None).await.unwrap();
        for (first, second) in [(&clients[0], &clients[1]), (&clients[1], &clients[0])] {
            let backlog =
                join_all((0..400).map(async |_| first.write(0, create_block(1)).await.unwrap()));
            let overwrite = async {
                cluster.sleep(3.0).await;
                second.write(0, create_block(2)).await.unwrap();
            };
            let (seconds, ()) = tokio::join!(biased; measure_seconds(cluster, backlog), overwrite);
            assert!(seconds > 7.5, "{seconds} s");
            assert!(first.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
        }
        assert_eq!(cluster.get_event_count("abandoned_write_refused"), 0);
    });
}

#[test]
fn gateway_keeps_its_server_while_requests_are_throttled() {
    run_seed(
        0,
        2,
        0,
        |_| {},
        async |cluster| {
            cluster.create_volume("v0").await;
            set_limits(cluster, None, Some(MIB)).await.unwrap();
            let network = cluster.network.get_host_network("gateway");
            let config = GatewayConfig::new("v0", vec![cluster.nodes[0].name.clone()], "gateway");
            let gateway =
                NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await;
            let (gateway, listener) = (gateway.unwrap(), cluster.network.listen("gateway", "v0"));
            let export_name = gateway.get_export_name();
            let _task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
            let connection = network.connect("v0").await.unwrap();
            let client = Client::connect(&cluster.runtime, connection, &export_name).await.unwrap();
            client.read(0, BLOCK_BYTES).await.unwrap();
            let epoch = cluster.read_manifest("v0").await.epoch;
            let transfer = async {
                for value in [1, 2] {
                    client.write(0, create_data(value, 12 * MIB)).await.unwrap();
                }
                assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(2));
            };
            // A new link would replay the second write, which is exempt from the limit.
            let seconds = measure_seconds(cluster, transfer).await;
            assert!((23.5..24.5).contains(&seconds), "{seconds} s");
            assert_eq!(cluster.read_manifest("v0").await.epoch, epoch);
        },
    );
}

#[test]
fn usage_report_lists_the_busiest_volume_first_and_names_a_dead_server() {
    run_seed(
        0,
        3,
        0,
        |_| {},
        async |cluster| {
            let clients = cluster.connect_new_volumes(0, 2).await;
            // A reply can wait for a confirmation for longer than the interval.
            let mut replies = Vec::new();
            let write_forever = async {
                loop {
                    let interval = cluster.runtime.sleep(Duration::from_millis(10));
                    replies.push(clients[1].write(0, create_block(1)));
                    interval.await;
                }
            };
            cluster.kill_node(2);
            let report = tokio::select! {
                biased;
                report = cluster.nodes[1].call(async |it: Server| it.sample_usage().await) => report,
                never = write_forever => never,
            };
            let names: Vec<_> = report.volumes.iter().map(|it| (&*it.name, &*it.owner)).collect();
            assert_eq!(names, [("v1", "server-0"), ("v0", "server-0")]);
            let counts = report.volumes[0].per_second;
            assert!((98..=102).contains(&counts.write_count), "{counts:?}");
            assert_eq!(counts.written_bytes, counts.write_count * 4096);
            assert_eq!(report.unreachable_servers, ["server-2"]);
            let replies = futures::future::try_join_all(replies);
            cluster.runtime.timeout(Duration::from_millis(100), replies).await.unwrap().unwrap();
        },
    );
}
