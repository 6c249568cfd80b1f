//! The stalled requests of one volume leave a part of each shared budget to the other volumes.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use snapdisk_api::{
    CheckRequest, CreateSnapshotRequest, DurabilityClass, PageRequest, RequestId,
    UpdateVolumeRequest,
};
use snapdisk_emulator::FaultConfig;
use snapdisk_format::catalog::get_name_key;
use snapdisk_format::keys::{get_log_entry_prefix, get_segment_prefix};
use snapdisk_nbd::{Client, Command, CommandFlags, Cookie, Request, Response};
use snapdisk_server::{Server, ServerConfig};
use snapdisk_store::Operation;
use tokio::io::AsyncWriteExt;

use super::{MIB, create_data, set_limits};
use crate::harness::*;
use crate::known_issues::shared_stalls::{get_log_shard, start_shard_outage};
use crate::replica_sets::use_separate_domains;
use crate::replicated_takeover::connect_replicated_volume;

fn run_without_compression(server_count: usize, scenario: impl AsyncFn(&mut Cluster)) {
    let configure = |config: &mut ServerConfig| {
        config.object_cache.is_compression_enabled = false;
        // A smaller cache would cause early checkpoints.
        config.object_cache.memory_cache_bytes = 2 << 30;
        config.engine.checkpoint_interval = Duration::from_secs(600);
    };
    run_seed(0, server_count, 0, configure, scenario);
}

#[track_caller]
fn expect_reply<T>(
    cluster: &Cluster,
    seconds: u64,
    reply: impl Future<Output = T>,
) -> impl Future<Output = T> {
    let line = std::panic::Location::caller().line();
    async move {
        let result = cluster.runtime.timeout(Duration::from_secs(seconds), reply).await;
        result.unwrap_or_else(|_| panic!("a request of a healthy volume stalls at line {line}"))
    }
}

async fn fail_segment_requests(cluster: &Cluster, index: usize, operation: Operation) {
    cluster.nodes[index].set_store_faults(FaultConfig {
        operations: vec![operation],
        key_substring: format!("{}/segments/", cluster.read_manifest("v0").await.id),
        is_unavailable: true,
        ..FaultConfig::default()
    });
}

async fn create_snapshot(cluster: &Cluster, volume: &'static str) {
    let request = CreateSnapshotRequest { name: "saved".into() };
    let call = async move |server: Server| {
        server.volumes.create_snapshot(RequestId(1), volume, request).await
    };
    cluster.nodes[0].call(call).await.unwrap();
}

fn start_reads(client: &Client, count: u64, length: u32) {
    (0..count)
        .for_each(|_| drop(client.send(Request::new(Command::Read, 0, length), Bytes::new())));
}

#[test]
fn bandwidth_limit_stalls_no_other_volume() {
    run_without_compression(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 2).await;
        let (limited, other) = (cluster.connect(1, "v0").await, cluster.connect(1, "v1").await);
        set_limits(cluster, None, Some(MIB)).await.unwrap();
        start_reads(&limited, 8, 32 << 20);
        for _ in 0..40 {
            expect_reply(cluster, 2, other.read(0, 4 << 20)).await.unwrap();
            cluster.sleep(0.5).await;
        }
    });
    run_without_compression(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 2).await;
        let (limited, other) = (cluster.connect(1, "v0").await, cluster.connect(1, "v1").await);
        set_limits(cluster, None, Some(MIB)).await.unwrap();
        start_reads(&limited, 8, 16 << 20);
        cluster.sleep(2.0).await;
        for length in [256 << 10, 4 << 20, 32 << 20] {
            expect_reply(cluster, 2, other.read(0, length)).await.unwrap();
        }
    });
}

#[test]
fn unread_replies_to_forwarded_writes_stall_no_other_volume() {
    run_without_compression(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 3).await;
        let mut connections = Vec::new();
        for name in ["v0", "v1"] {
            let mut connection = cluster.open_export(1, name).await.unwrap().connection;
            for (command, length) in [(Command::Read, 8 << 20), (Command::Write, 32 << 20)] {
                let header = Request::new(command, 0, length).encode(Cookie(length.into()));
                connection.writer.write_all(&header).await.unwrap();
                cluster.sleep(0.5).await;
            }
            connection.writer.write_all(&create_data(1, 32 * MIB)).await.unwrap();
            connections.push(connection);
        }
        let other = cluster.connect(1, "v2").await;
        expect_reply(cluster, 5, other.write(0, create_data(1, 16 * MIB))).await.unwrap();
    });
}

#[test]
fn failing_gets_stall_no_other_volume() {
    for suffix in ["", "@saved"] {
        read_beside_failing_gets(suffix, true);
        read_beside_failing_gets(suffix, false);
    }
}

/// The GETs are retried also after their client has left.
fn read_beside_failing_gets(export_suffix: &str, is_client_kept: bool) {
    run_without_compression(2, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        for (client, name) in clients.iter().zip(["v0", "v1"]) {
            for index in 0..32 {
                client.write(index * 4 * MIB, create_data(1, 4 * MIB)).await.unwrap();
            }
            create_snapshot(cluster, name).await;
        }
        // A move would warm the cache of server 1.
        cluster.kill_node(0);
        let failing = cluster.connect(1, &format!("v0{export_suffix}")).await;
        let healthy = cluster.connect(1, &format!("v1{export_suffix}")).await;
        // This caches the block map.
        failing.send(Request::new(Command::BlockStatus, 0, 128 << 20), Bytes::new()).await.unwrap();
        fail_segment_requests(cluster, 1, Operation::Get).await;
        for index in 0..500 {
            let request = Request::new(Command::Read, index * 211 % 512 * MIB / 4, BLOCK_BYTES);
            drop(failing.send(request, Bytes::new()));
        }
        cluster.sleep(5.0).await;
        let _failing = is_client_kept.then_some(failing);
        for index in 0..8 {
            let read = healthy.read(index * 16 * MIB, 4 << 20);
            assert!(expect_reply(cluster, 10, read).await.unwrap() == create_data(1, 4 * MIB));
        }
    });
}

#[test]
fn large_reads_of_a_failed_shard_stall_no_large_read_of_another() {
    const READ_BYTES: u32 = 16 << 20;
    let disable_cache = |config: &mut ServerConfig| config.object_cache.memory_cache_bytes = 0;
    run_seed(0, 1, 2, disable_cache, async |cluster| {
        let failed_shard = 1 - get_log_shard(cluster, 0);
        let (mut healthy_clients, mut failed_clients) = (Vec::new(), Vec::new());
        for (index, client) in cluster.connect_new_volumes(0, 24).await.into_iter().enumerate() {
            let name = format!("v{index}");
            client.write(0, create_block(1)).await.unwrap();
            cluster.add_snapshot(&name, "saved").await;
            match cluster.store.get_shard_index(&get_name_key(&name)) == failed_shard {
                true => failed_clients.push(client),
                false => healthy_clients.push(client),
            }
        }
        start_shard_outage(cluster, failed_shard);
        let mut stalled_reads = Vec::new();
        for client in &failed_clients {
            let request = Request::new(Command::Read, 0, READ_BYTES);
            stalled_reads.extend((0..3).map(|_| client.send(request, Bytes::new())));
            cluster.sleep(0.5).await;
        }
        for _ in 0..10 {
            cluster.sleep(2.0).await;
            expect_reply(cluster, 4, healthy_clients[0].read(0, READ_BYTES)).await.unwrap();
        }
        cluster.set_shard_faults(FaultConfig::default());
        for reply in expect_reply(cluster, 10, join_all(stalled_reads)).await {
            assert!(matches!(reply.unwrap(), Response::Data(it) if it[..4096] == create_block(1)));
        }
    });
}

#[test]
fn bulk_batches_that_were_logged_in_an_outage_survive_it_and_a_crash() {
    const WRITE_BYTES: u64 = 4 * MIB;
    let configure = |config: &mut ServerConfig| {
        config.engine.write_buffer_bytes = 4 * WRITE_BYTES;
        disable_large_commits(config);
    };
    for has_crash in [false, true] {
        run_seed(0, 3, 0, configure, async |cluster| {
            let clients = cluster.connect_new_volumes(0, 8).await;
            cluster.nodes[0].set_store_faults(FaultConfig {
                key_substring: "/segments/".into(),
                is_unavailable: true,
                ..FaultConfig::default()
            });
            let commit = async |(client, value): (&Client, u64)| {
                client.write(0, create_data(value, WRITE_BYTES)).await.unwrap();
                client.flush().await.unwrap();
                value
            };
            let mut commits = FuturesUnordered::from_iter(clients.iter().zip(1..).map(commit));
            // The last ones keep the buffer, since no request waits for it.
            let logged_values = commits.by_ref().take(4).collect::<Vec<_>>();
            let logged_values = expect_reply(cluster, 10, logged_values).await;
            let next_write = clients[logged_values[0] as usize - 1].write(8 * MIB, create_block(1));
            let mut next_write = std::pin::pin!(next_write);
            cluster.runtime.timeout(Duration::from_secs(2), &mut next_write).await.unwrap_err();
            if has_crash {
                cluster.kill_node(0);
            } else {
                cluster.nodes[0].set_store_faults(FaultConfig::default());
                expect_reply(cluster, 5, next_write).await.unwrap();
                expect_reply(cluster, 5, commits.count()).await;
            }
            for value in logged_values {
                let name = format!("v{}", value - 1);
                cluster.move_volume(&name, 1, 1).await;
                let data = cluster.connect(1, &name).await.read(0, WRITE_BYTES as u32).await;
                assert!(
                    data.unwrap() == create_data(value, WRITE_BYTES),
                    "{name} has lost a write"
                );
            }
        });
    }
}

#[test]
fn failing_segment_puts_stall_no_checkpoint_of_another_volume() {
    run_without_compression(1, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        fail_segment_requests(cluster, 0, Operation::Put).await;
        for (client, commit_count) in clients.iter().zip([90, 26]) {
            for index in 0..commit_count {
                client.write(index * MIB, create_data(1, 960 << 10)).await.unwrap();
                client.flush().await.unwrap();
            }
        }
        let mut snapshot = std::pin::pin!(create_snapshot(cluster, "v0"));
        cluster.runtime.timeout(Duration::from_secs(2), &mut snapshot).await.unwrap_err();
        expect_reply(cluster, 10, create_snapshot(cluster, "v1")).await;
    });
}

#[test]
fn stalled_write_above_the_buffer_size_stalls_no_other_volume() {
    let configure = |config: &mut ServerConfig| config.engine.write_buffer_bytes = MIB;
    run_seed(0, 1, 0, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        fail_segment_requests(cluster, 0, Operation::Put).await;
        drop(clients[0].write(0, create_data(1, 8 * MIB)));
        cluster.sleep(2.0).await;
        expect_reply(cluster, 2, clients[1].write(0, create_block(1))).await.unwrap();
        expect_reply(cluster, 2, clients[1].flush()).await.unwrap();
    });
}

#[test]
fn failing_bulk_uploads_of_two_volumes_stall_no_other_volume() {
    run_without_compression(1, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 3).await;
        // The small commits of the third volume need no segment.
        cluster.nodes[0].set_store_faults(FaultConfig {
            operations: vec![Operation::Put],
            key_substring: "/segments/".into(),
            is_unavailable: true,
            ..FaultConfig::default()
        });
        for client in &clients[..2] {
            let data = create_data(1, 8 * MIB - 4096);
            for index in 0..32 {
                drop(client.write(index * 8 * MIB, data.clone()));
            }
            cluster.sleep(2.0).await;
        }
        expect_reply(cluster, 2, clients[2].write(0, create_data(1, MIB / 2))).await.unwrap();
        expect_reply(cluster, 2, clients[2].flush()).await.unwrap();
    });
}

/// `v1` commits a block in each of 600 seconds, and `v0`, which cannot checkpoint, in each
/// `interval_seconds`. Then their server crashes.
fn commit_beside_failing_segment_puts(durability: DurabilityClass, interval_seconds: u64) {
    run_seed(0, 3, 0, use_separate_domains, async |cluster| {
        let clients = match durability {
            DurabilityClass::Store => cluster.connect_new_volumes(0, 2).await,
            DurabilityClass::Replicated => vec![
                connect_replicated_volume(cluster, 0, "v0", 64 * MIB).await,
                connect_replicated_volume(cluster, 0, "v1", 64 * MIB).await,
            ],
        };
        // Otherwise another server would take the volumes over.
        for index in 0..3 {
            fail_segment_requests(cluster, index, Operation::Put).await;
        }
        let writes = (0..600).map(|index| (usize::from(index % interval_seconds != 0), index));
        for (volume, index) in writes.clone() {
            clients[volume].write(index * 4096, create_block(index + 1)).await.unwrap();
            clients[volume].flush().await.unwrap();
            cluster.sleep(1.0).await;
        }
        let log = cluster.read_manifest("v1").await.get_owner_log().unwrap();
        assert_eq!(cluster.read_manifest("v0").await.get_owner_log(), Some(log));
        let count = cluster.objects.list_objects(&get_log_entry_prefix(log)).len();
        let request = CheckRequest { volume: None, verify_data: true };
        let check = async |server: Server| server.jobs.run_check(request, &|_| ()).await;
        assert_eq!(cluster.nodes[1].call(check).await.unwrap().problems, []);
        cluster.kill_node(0);
        let clients = [cluster.connect(1, "v0").await, cluster.connect(1, "v1").await];
        for (volume, index) in writes {
            let data = clients[volume].read(index * 4096, BLOCK_BYTES).await.unwrap();
            assert!(data == create_block(index + 1), "write {index} is lost");
        }
        assert!(count < 300, "the log keeps the entries of a healthy volume: {count}");
    });
}

#[test]
fn failing_segment_puts_do_not_hold_the_trim_point() {
    for durability in [DurabilityClass::Store, DurabilityClass::Replicated] {
        commit_beside_failing_segment_puts(durability, 600);
        commit_beside_failing_segment_puts(durability, 130);
    }
}

#[test]
#[should_panic(expected = "the log keeps the entries of a healthy volume")]
fn log_is_trimmed_between_frequent_writes_of_a_volume_that_cannot_checkpoint() {
    commit_beside_failing_segment_puts(DurabilityClass::Store, 3);
}

/// Each of `volume_count` volumes receives six payloads at 1 MiB/s, within the payload timeout.
/// Another gets writes of `length` bytes.
fn write_beside_slow_payloads(volume_count: usize, length: u32) {
    run_without_compression(1, async |cluster| {
        let idle = cluster.connect_new_volumes(0, volume_count + 1).await.remove(volume_count);
        let mut senders = Vec::new();
        for index in 0..6 * volume_count {
            let name =
                get_write_back_name(&cluster.read_manifest(&format!("v{}", index / 6)).await);
            let mut connection = cluster.open_export(0, &name).await.unwrap().connection;
            let runtime = cluster.runtime.clone();
            senders.push(cluster.runtime.spawn(async move {
                let header = Request::new(Command::Write, 0, (32 << 20) - 4096).encode(Cookie(1));
                connection.writer.write_all(&header).await.unwrap();
                for _ in 0..255 {
                    connection.writer.write_all(&vec![0; 128 << 10]).await.unwrap();
                    runtime.sleep(Duration::from_millis(125)).await;
                }
                connection
            }));
            if index % 6 == 5 {
                cluster.sleep(2.0).await;
            }
        }
        for _ in 0..10 {
            let mut request = Request::new(Command::Write, 0, length);
            request.flags.set(CommandFlags::FUA, true);
            let write = idle.send(request, create_data(1, length.into()));
            expect_reply(cluster, 2, write).await.unwrap();
            cluster.sleep(0.5).await;
        }
    });
}

#[test]
fn slow_payloads_stall_no_other_volume() {
    write_beside_slow_payloads(2, 256 << 10);
}

#[test]
fn slow_payloads_of_three_volumes_stall_no_other_volume() {
    write_beside_slow_payloads(3, 256 << 10);
    write_beside_slow_payloads(8, 1 << 20);
}

#[test]
#[should_panic(expected = "a request of a healthy volume stalls")]
fn slow_payloads_of_many_volumes_stall_no_large_write() {
    write_beside_slow_payloads(8, 16 << 20);
}

#[test]
fn two_limited_volumes_stall_no_other_volume_of_their_forwarder() {
    read_beside_two_limited_volumes(4 * MIB - 4096);
}

#[test]
fn two_limited_volumes_stall_no_large_read_of_their_forwarder() {
    read_beside_two_limited_volumes(16 * MIB);
}

#[test]
#[should_panic(expected = "a request of a healthy volume stalls")]
fn two_limited_volumes_stall_no_large_write_of_their_forwarder() {
    run_without_compression(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 3).await;
        let mut limited_clients = Vec::new();
        for name in ["v0", "v1"] {
            let request = UpdateVolumeRequest { max_bandwidth: Some(MIB), ..Default::default() };
            let call = async move |server: Server| {
                server.volumes.update_volume(RequestId(1), name, request).await
            };
            cluster.nodes[0].call(call).await.unwrap();
            let client = limited_clients.push_mut(cluster.connect(1, name).await);
            (0..2).for_each(|index| drop(client.write(index * 32 * MIB, create_data(1, 32 * MIB))));
        }
        let other = cluster.connect(1, "v2").await;
        for _ in 0..10 {
            cluster.sleep(0.5).await;
            expect_reply(cluster, 2, other.write(0, create_data(1, 16 * MIB))).await.unwrap();
        }
    });
}

/// The budget fits one read, and the replies arrive while those of other volumes hold it.
#[test]
fn forwarded_reads_that_have_returned_their_memory_get_their_data() {
    let configure =
        |config: &mut ServerConfig| config.connections.forwarding_budget_bytes = 2 << 20;
    run_seed(0, 2, 0, configure, async |cluster| {
        let mut clients = Vec::new();
        for (client, index) in cluster.connect_new_volumes(0, 6).await.into_iter().zip(0..) {
            client.write(0, create_data(index + 1, 2 * MIB)).await.unwrap();
            client.flush().await.unwrap();
            let request = UpdateVolumeRequest { max_bandwidth: Some(MIB), ..Default::default() };
            let call = async move |server: Server| {
                server.volumes.update_volume(RequestId(1), &format!("v{index}"), request).await
            };
            cluster.nodes[0].call(call).await.unwrap();
            clients.push((client, cluster.connect(1, &format!("v{index}")).await));
        }
        let reads = clients.iter().zip(1..).cycle().take(30).map(async |((_, client), seed)| {
            assert!(client.read(0, 2 << 20).await.unwrap() == create_data(seed, 2 * MIB));
        });
        expect_reply(cluster, 120, join_all(reads)).await;
        let read_count =
            cluster.nodes[0].call(async |it: Server| it.get_statistics().requests.read_count.get());
        assert!((31..=60).contains(&read_count.await), "expected some reads to be sent twice");
    });
}

fn read_beside_two_limited_volumes(length: u64) {
    run_without_compression(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 3).await;
        let mut limited_clients = Vec::new();
        for name in ["v0", "v1"] {
            let request = UpdateVolumeRequest { max_bandwidth: Some(MIB), ..Default::default() };
            let call = async move |server: Server| {
                server.volumes.update_volume(RequestId(1), name, request).await
            };
            cluster.nodes[0].call(call).await.unwrap();
            start_reads(limited_clients.push_mut(cluster.connect(1, name).await), 8, 32 << 20);
        }
        let other = cluster.connect(1, "v2").await;
        for _ in 0..40 {
            cluster.sleep(0.5).await;
            expect_reply(cluster, 2, other.read(0, length as u32)).await.unwrap();
        }
    });
}

#[test]
fn refused_object_stalls_only_the_requests_that_need_it() {
    run_without_compression(3, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 2).await;
        clients[0].write(0, create_data(1, SEGMENT_COMMIT_BYTES as u64)).await.unwrap();
        clients[0].flush().await.unwrap();
        let prefix = get_segment_prefix(cluster.read_manifest("v0").await.id);
        let key = cluster.objects.list_objects(&prefix).remove(0).key;
        for (client, name) in clients.iter().zip(["v0", "v1"]) {
            client.write(64 * MIB, create_data(2, 4 * MIB)).await.unwrap();
            create_snapshot(cluster, name).await;
        }
        let faults = FaultConfig {
            operations: vec![Operation::Get],
            key_substring: key,
            rejection_probability: 1.0,
            ..FaultConfig::default()
        };
        cluster.nodes.iter().for_each(|node| node.set_store_faults(faults.clone()));
        cluster.kill_node(0);
        let stalled = cluster.connect(1, "v0").await;
        let reads = (0..500).map(|index| stalled.read(index * 8192, BLOCK_BYTES));
        let mut reads = std::pin::pin!(join_all(reads));
        cluster.runtime.timeout(Duration::from_secs(60), &mut reads).await.unwrap_err();

        let other = cluster.connect(1, "v1").await;
        // A new owner needs 3 s to learn that the rejection lasts.
        for (target, read_seconds) in [(1, 2), (2, 5)] {
            for (client, name) in [(&stalled, "v0"), (&other, "v1")] {
                let data = expect_reply(cluster, read_seconds, client.read(64 * MIB, 1 << 20))
                    .await
                    .unwrap();
                assert!(data == create_data(2, MIB));
                expect_reply(cluster, 2, client.write(128 * MIB, create_block(3))).await.unwrap();
                let request = CreateSnapshotRequest { name: format!("on-{target}") };
                let snapshot = cluster.nodes[2].call(async move |server: Server| {
                    server
                        .volumes
                        .create_snapshot(RequestId(target as u64 + 1), name, request)
                        .await
                });
                expect_reply(cluster, 5, snapshot).await.unwrap();
                expect_reply(cluster, 10, cluster.move_volume(name, 1, 3 - target)).await;
            }
        }
        let shut_down = cluster.nodes[2].call(async |server| server.shut_down().await);
        expect_reply(cluster, 10, shut_down).await.unwrap();
        cluster.nodes[1].set_store_faults(FaultConfig::default());
        for data in expect_reply(cluster, 10, reads).await {
            assert!(data.unwrap() == create_block(1));
        }
    });
}

#[test]
fn unaligned_write_reserves_its_merged_blocks() {
    run_without_compression(1, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(1, create_data(1, 8192)).await.unwrap();
        let used_bytes = cluster.nodes[0].server.get_statistics().engine.write_buffer_used_bytes;
        assert!(used_bytes >= 4 * 4096, "{used_bytes} bytes");
    });
}

#[test]
fn forwarder_reserves_the_replies_to_block_status() {
    run_without_compression(2, async |cluster| {
        let _direct = cluster.connect_new_volumes(0, 1).await;
        let client = cluster.connect(1, "v0").await;
        set_limits(cluster, Some(50), None).await.unwrap();
        let send_requests = async {
            cluster.sleep(0.5).await;
            for _ in 0..1000 {
                drop(client.send(Request::new(Command::BlockStatus, 0, 256 << 20), Bytes::new()));
            }
        };
        let sample = cluster.nodes[0].call(async |server: Server| server.sample_usage().await);
        let (report, ()) = futures::join!(sample, send_requests);
        // Each reply can have 512 KiB, and the budget has 64 MiB.
        let forwarded_count = report.volumes[0].per_second.read_count;
        assert!((1..=128).contains(&forwarded_count), "{forwarded_count} requests");
    });
}

#[test]
fn concurrent_listings_hold_a_bounded_number_of_pages() {
    run_without_compression(1, async |cluster| {
        join_all((0..100).map(async |index| cluster.create_volume(&format!("v{index}")).await))
            .await;
        let node = &cluster.nodes[0];
        let list = || {
            node.call(async |server: Server| {
                server.lister.list_volumes(PageRequest::default()).await
            })
        };
        let initial_count = node.count_requests();
        list().await.unwrap();
        let list_request_count = node.count_requests() - initial_count - 100;
        node.set_store_faults(FaultConfig {
            operations: vec![Operation::Get],
            key_substring: "/manifest".into(),
            hang_probability: 1.0,
            ..FaultConfig::default()
        });
        let initial_count = node.count_requests();
        let listings = join_all((0..2000).map(|_| list()));
        cluster.runtime.timeout(Duration::from_millis(1900), listings).await.unwrap_err();
        let request_count = node.count_requests() - initial_count;
        // At most 200 manifests are requested, each with up to three copies.
        assert!(request_count <= 600 + 48 * list_request_count, "{request_count} requests");
    });
}
