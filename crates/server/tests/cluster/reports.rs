//! The counts of a volume's requests across moves, and the error of a volume that waits for a peer.

use std::cell::Cell;

use futures::future::try_join_all;
use snapdisk_api::{CumulativeIo, PageRequest, RequestId, ResizeVolumeRequest, VolumeFilter};
use snapdisk_nbd::Client;
use snapdisk_server::Server;

use crate::gateway::handover::Host;
use crate::harness::*;

pub async fn get_io_counts(cluster: &Cluster) -> CumulativeIo {
    let list = async |server: Server| {
        let (page, filter) = (PageRequest::default(), VolumeFilter::default());
        server.usage.list_usage(&page, &filter, |_| true).await
    };
    cluster.nodes[0].call(list).await.unwrap().items[0].io
}

/// Repeats `send_requests` during 30 moves, and returns the sum of its results.
async fn count_during_moves(cluster: &Cluster, send_requests: impl AsyncFn() -> u64) -> u64 {
    let is_moving = Cell::new(true);
    let move_repeatedly = async {
        for number in 1..=30 {
            cluster.sleep(0.2).await;
            cluster.move_volume("v0", 0, number % 3).await;
        }
        is_moving.set(false);
    };
    let send_repeatedly = async {
        let mut request_count = 0;
        while is_moving.get() {
            request_count += send_requests().await;
            cluster.sleep(0.002).await;
        }
        request_count
    };
    tokio::join!(move_repeatedly, send_repeatedly).1
}

async fn send_reads(client: &Client) -> u64 {
    const QUEUE_DEPTH: u64 = 64;
    let reads = (0..QUEUE_DEPTH).map(|index| client.read(index * 4096, BLOCK_BYTES));
    try_join_all(reads).await.unwrap().len() as u64
}

#[test]
fn usage_counts_the_reads_that_are_in_flight_during_a_move() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let expected_count = count_during_moves(cluster, async || send_reads(&client).await).await;
        client.disconnect().await;
        cluster.move_volume("v0", 0, 1).await;
        assert_eq!(get_io_counts(cluster).await.read_count, expected_count);
    });
}

#[test]
fn usage_counts_the_reads_of_a_gateway_once_across_moves() {
    run_cluster(3, async |cluster| {
        let host = Host::attach_source(cluster).await;
        let client = &host.client;
        let expected_count = count_during_moves(cluster, async || send_reads(client).await).await;
        assert_eq!(get_io_counts(cluster).await.read_count, expected_count);
    });
}

async fn commit_with_flushes(client: &Client, flush_count: u64) -> u64 {
    client.write(0, create_block(1)).await.unwrap();
    try_join_all((0..flush_count).map(|_| client.flush())).await.unwrap();
    flush_count
}

#[test]
fn usage_counts_the_flushes_that_are_in_flight_during_a_move() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let commit = async || commit_with_flushes(&client, 1).await;
        let expected_count = count_during_moves(cluster, commit).await;
        assert_eq!(get_io_counts(cluster).await.flush_count, expected_count);
    });
}

#[test]
fn usage_counts_the_flushes_of_a_gateways_client() {
    run_cluster(3, async |cluster| {
        let host = Host::attach_source(cluster).await;
        let commit = async || commit_with_flushes(&host.client, 3).await;
        let expected_count = count_during_moves(cluster, commit).await;
        host.client.flush().await.unwrap();
        host.gateway.detach().await.unwrap();
        assert_eq!(get_io_counts(cluster).await.flush_count, expected_count + 1);
    });
}

#[test]
fn probe_before_a_reload_reports_the_flushes_of_a_gateways_client() {
    run_cluster(1, async |cluster| {
        let host = Host::attach_source(cluster).await;
        commit_with_flushes(&host.client, 3).await;
        host.gateway.probe_cluster().await.unwrap();
        host.process.pause();
        assert_eq!(get_io_counts(cluster).await.flush_count, 3);
    });
}

#[test]
fn error_names_the_awaited_peers_within_the_last_attempt_of_the_cli() {
    const LAST_ATTEMPT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(40);
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        for value in 1..=3 {
            client.write(0, create_block(value)).await.unwrap();
            client.read(0, BLOCK_BYTES).await.unwrap();
            cluster.sleep(1.0).await;
        }
        cluster.add_snapshot("v0", "saved").await;
        cluster.nodes.iter().for_each(|node| node.process.pause());
        let node = cluster.start_node(3).await;
        cluster.sleep(6.0).await;
        let (start, request) = (cluster.runtime.now(), ResizeVolumeRequest { size_bytes: 2 << 30 });
        let call = async |it: Server| it.volumes.resize_volume(RequestId(1), "v0", request).await;
        let error = node.call(call).await.unwrap_err();
        assert!(error.message.contains("server-0"), "{error}");
        let is_late = cluster.runtime.now() - start > LAST_ATTEMPT_TIMEOUT;
        assert!(!is_late, "the awaited peers are named only after the client has given up");
    });
}
