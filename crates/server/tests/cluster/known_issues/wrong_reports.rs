//! Open bugs in which a refusal or a count is wrong.

use futures::future::try_join_all;
use snapdisk_api::{
    CreateSnapshotRequest, ErrorCode, MAX_REQUEST_DELAY, PageRequest, RequestContext, RequestId,
    ResizeVolumeRequest, VolumeFilter,
};
use snapdisk_server::Server;

use crate::harness::*;

#[test]
#[should_panic(expected = "the snapshot was refused without a write-back connection")]
fn snapshot_succeeds_after_a_failover_that_follows_the_move_of_a_bare_name() {
    run_cluster(3, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let client = cluster.connect(2, "v0").await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
        cluster.sleep(5.0).await;
        cluster.kill_node(1);
        cluster.sleep(5.0).await;
        let context = RequestContext { age: MAX_REQUEST_DELAY, ..RequestId(1).into() };
        let request = CreateSnapshotRequest { name: "saved".into() };
        let call =
            async |server: Server| server.volumes.create_snapshot(context, "v0", request).await;
        let result = cluster.nodes[0].call(call).await.map(drop).map_err(|error| error.code);
        let is_refused = result == Err(ErrorCode::FailedPrecondition);
        assert!(!is_refused, "the snapshot was refused without a write-back connection");
        result.unwrap();
    });
}

#[test]
#[should_panic(expected = "the usage omits reads")]
fn usage_counts_the_reads_that_are_in_flight_during_a_move() {
    const QUEUE_DEPTH: u64 = 64;
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let is_moving = std::cell::Cell::new(true);
        let move_repeatedly = async {
            for number in 1..=30 {
                cluster.sleep(0.2).await;
                cluster.move_volume("v0", 0, number % 3).await;
            }
            is_moving.set(false);
        };
        let read_repeatedly = async {
            let mut read_count = 0;
            while is_moving.get() {
                let reads = (0..QUEUE_DEPTH).map(|index| client.read(index * 4096, BLOCK_BYTES));
                read_count += try_join_all(reads).await.unwrap().len() as u64;
                cluster.sleep(0.002).await;
            }
            read_count
        };
        let ((), expected_count) = tokio::join!(move_repeatedly, read_repeatedly);
        client.disconnect().await;
        cluster.move_volume("v0", 0, 1).await;
        let list = async |server: Server| {
            let (page, filter) = (PageRequest::default(), VolumeFilter::default());
            server.usage.list_usage(&page, &filter, |_| true).await
        };
        let read_count = cluster.nodes[0].call(list).await.unwrap().items[0].io.read_count;
        assert!(read_count >= expected_count, "the usage omits reads");
        assert_eq!(read_count, expected_count);
    });
}

#[test]
#[should_panic(expected = "the awaited peers are named only after the client has given up")]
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
