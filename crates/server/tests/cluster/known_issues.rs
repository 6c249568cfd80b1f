//! Open bugs. Each test is named for the correct behaviour, and expects the symptom of its bug.

pub(crate) mod shared_stalls;
mod takeovers;

use snapdisk_api::{CreateSnapshotRequest, ErrorCode, RequestId};
use snapdisk_server::Server;

use crate::harness::*;

async fn create_snapshot(cluster: &Cluster, index: usize) -> Result<(), ErrorCode> {
    let request = CreateSnapshotRequest { name: "saved".into() };
    let call =
        async |server: Server| server.volumes.create_snapshot(RequestId(1), "v0", request).await;
    cluster.nodes[index].call(call).await.map(drop).map_err(|error| error.code)
}

#[test]
#[should_panic(expected = "the connection of a waiting client was closed")]
fn delayed_connection_survives_beside_another_writer() {
    run_cluster(2, async |cluster| {
        let other = cluster.connect_new_volumes(0, 1).await.remove(0);
        let delayed = cluster.connect(1, "v0").await;
        cluster.sleep(5.0).await;
        cluster.nodes[1].process.pause();
        let write = delayed.write(0, create_block(1));
        cluster.sleep(2.5).await;
        other.write(0, create_block(2)).await.unwrap();
        cluster.nodes[1].process.resume();
        expect_open_connection(write.await, "the connection of a waiting client was closed");
    });
}

#[test]
#[should_panic(expected = "a step of the store's clock closed a connection")]
fn connections_survive_a_forward_step_of_the_stores_clock() {
    run_cluster(0, async |cluster| {
        let store_host = cluster.simulation.start_process("store", 0);
        cluster.runtime = store_host.get_runtime();
        cluster.nodes = vec![cluster.start_node(0).await];
        cluster.create_volume("v0").await;
        let clients = [cluster.connect(0, "v0").await, cluster.connect(0, "v0").await];
        for (value, client) in (1..20).zip(clients.iter().cycle()) {
            store_host.set_wall_clock_error(if value < 10 { 0 } else { 3 });
            let result = client.write(0, create_block(value)).await;
            match value < 10 {
                true => drop(result.unwrap()),
                false => expect_open_connection(
                    result,
                    "a step of the store's clock closed a connection",
                ),
            }
        }
    });
}

/// A limit: the write-back connection is open, so the paused owner may have acknowledged a later write.
#[test]
#[should_panic(expected = "the snapshot was refused although no write was lost")]
fn snapshot_succeeds_in_a_failover_with_a_flushed_write_back_connection() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        cluster.sleep(1.0).await;
        cluster.nodes[0].process.pause();
        let is_refused = create_snapshot(cluster, 1).await == Err(ErrorCode::FailedPrecondition);
        assert!(!is_refused, "the snapshot was refused although no write was lost");
    });
}
