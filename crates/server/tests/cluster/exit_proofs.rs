//! Volumes whose whole peer set has stopped.

use std::time::Duration;

use futures::future::join_all;
use snapdisk_server::Server;

use crate::harness::*;

/// Gives server `index` the volume `v{index}` with the value 1, for each server, and then kills all.
async fn write_and_kill_all(cluster: &Cluster) {
    let write = async |index| {
        let manifest = cluster.create_volume(&format!("v{index}")).await;
        let client = cluster.connect(index, &get_write_back_name(&manifest)).await;
        client.write(0, create_block(1)).await.unwrap();
        client.flush().await.unwrap();
        client
    };
    let _clients = join_all((0..cluster.nodes.len()).map(write)).await;
    cluster.sleep(3.0).await;
    (0..cluster.nodes.len()).for_each(|index| cluster.kill_node(index));
}

async fn expect_value(cluster: &Cluster, volume_index: usize) {
    let name = format!("v{volume_index}");
    let connection = cluster.runtime.timeout(Duration::from_secs(30), cluster.connect(0, &name));
    let client = connection.await.expect("the volume waits for an operator");
    assert!(client.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
}

#[test]
fn servers_with_new_names_and_their_directories_need_no_operator() {
    const SERVER_COUNT: usize = 20;
    run_seed(
        0,
        SERVER_COUNT,
        0,
        |_| {},
        async |cluster| {
            write_and_kill_all(cluster).await;
            cluster.name_suffix = "-new";
            cluster.nodes =
                join_all((0..SERVER_COUNT).map(|index| cluster.start_node(index))).await;
            join_all((0..SERVER_COUNT).map(|index| expect_value(cluster, index))).await;
        },
    );
}

#[test]
fn awaited_peer_can_be_declared_lost_with_its_address() {
    run_cluster(2, async |cluster| {
        write_and_kill_all(cluster).await;
        cluster.nodes = vec![cluster.start_node(2).await];
        cluster.sleep(10.0).await;
        let declare = |text: &'static str| {
            cluster.nodes[0]
                .call(async move |server: Server| server.declare_server_lost(text).await)
        };
        declare("server-0@other-address").await.unwrap_err();
        assert_eq!(declare("server-0@server-0").await.unwrap().log_count, 2);
        expect_value(cluster, 0).await;
    });
}
