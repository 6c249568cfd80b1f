//! Writes that no other connection has overtaken never count as abandoned.

use snapdisk_api::{MoveVolumeRequest, RequestId};
use snapdisk_emulator::FaultConfig;
use snapdisk_server::Server;
use snapdisk_store::Operation;

use crate::harness::*;

fn stall_acquisitions(cluster: &Cluster) {
    cluster.nodes[1].set_store_faults(FaultConfig {
        operations: vec![Operation::Put],
        key_substring: "manifest".to_owned(),
        is_unavailable: true,
        ..FaultConfig::default()
    });
}

/// Moves `v0` from server 0 to server 1, which cannot acquire it for a while.
async fn run_stalled_move(cluster: &Cluster, caller: usize) {
    stall_acquisitions(cluster);
    let request = MoveVolumeRequest { to: Some("server-1".to_owned()) };
    let call = async |server: Server| server.volumes.move_volume(RequestId(1), "v0", request).await;
    let end_fault = async {
        cluster.sleep(6.0).await;
        cluster.nodes[1].set_store_faults(FaultConfig::default());
    };
    futures::join!(cluster.nodes[caller].call(call), end_fault).0.unwrap();
}

#[test]
fn writers_survive_a_stalled_move() {
    for server_indexes in [&[0][..], &[2], &[0, 0]] {
        run_cluster(3, async |cluster| {
            let export_name = get_write_back_name(&cluster.create_volume("v0").await);
            cluster.move_volume("v0", 0, 0).await;
            let mut loads = Vec::new();
            for (number, &index) in (0..).zip(server_indexes) {
                let client = cluster.connect(index, &export_name).await;
                loads.push(Load::start(&cluster.runtime, client, number * Load::BLOCK_COUNT));
            }
            cluster.sleep(1.0).await;
            run_stalled_move(cluster, 0).await;
            for load in loads {
                load.finish().await;
            }
        });
    }
}

#[test]
fn writer_survives_a_stalled_move_after_another_has_left() {
    run_cluster(3, async |cluster| {
        let other = cluster.connect_new_volumes(0, 1).await.remove(0);
        let export_name = get_write_back_name(&cluster.read_manifest("v0").await);
        let load = Load::start(&cluster.runtime, cluster.connect(2, &export_name).await, 1);
        other.write(0, create_block(1)).await.unwrap();
        other.disconnect().await;
        cluster.sleep(1.0).await;
        run_stalled_move(cluster, 2).await;
        load.finish().await;
    });
}

#[test]
fn concurrent_writers_survive_a_stalled_move_through_a_third_server() {
    // The bug is a race between the move and the writes, so the move starts at many offsets.
    let configurations: [fn(&mut snapdisk_server::ServerConfig); 2] =
        [|_| (), |config| config.engine.confirmation = ConfirmationMode::Store];
    for configure in configurations {
        for offset_index in 0..16 {
            run_configured_cluster(3, configure, async |cluster| {
                let export_name = get_write_back_name(&cluster.create_volume("v0").await);
                cluster.move_volume("v0", 0, 0).await;
                let mut loads = Vec::new();
                for first_block in [0, Load::BLOCK_COUNT] {
                    let client = cluster.connect(2, &export_name).await;
                    loads.push(Load::start(&cluster.runtime, client, first_block));
                }
                cluster.sleep(1.0 + f64::from(offset_index) * 0.017).await;
                run_stalled_move(cluster, 2).await;
                for load in loads {
                    let is_disconnected = load.stop().await.is_disconnected;
                    assert!(!is_disconnected, "a stalled move closed a writer of a disjoint range");
                }
            });
        }
    }
}

#[test]
fn concurrent_writers_survive_a_stalled_move_of_a_stopping_server() {
    for offset_index in 0..8 {
        run_cluster(3, async |cluster| {
            let export_name = get_write_back_name(&cluster.create_volume("v0").await);
            cluster.move_volume("v0", 0, 0).await;
            // This makes server 1 the least loaded target.
            cluster.create_volume("other").await;
            cluster.move_volume("other", 2, 2).await;
            let mut loads = Vec::new();
            for first_block in [0, Load::BLOCK_COUNT] {
                let client = cluster.connect(2, &export_name).await;
                loads.push(Load::start(&cluster.runtime, client, first_block));
            }
            cluster.sleep(1.0 + f64::from(offset_index) * 0.034).await;
            stall_acquisitions(cluster);
            cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
            cluster.sleep(3.0).await;
            for load in loads {
                load.finish().await;
            }
        });
    }
}

#[test]
fn concurrent_writers_survive_a_stalled_move_to_a_server_without_their_connections() {
    for offset_index in 0..8 {
        run_cluster(4, async |cluster| {
            let export_name = get_write_back_name(&cluster.create_volume("v0").await);
            cluster.move_volume("v0", 0, 0).await;
            // This makes server 1 the least loaded target, and server 3 the only other one.
            cluster.create_volume("other").await;
            cluster.move_volume("other", 3, 3).await;
            let drain = async |server: Server| server.drain_server("server-2").await;
            cluster.nodes[2].call(drain).await.unwrap();
            let mut loads = Vec::new();
            for first_block in [0, Load::BLOCK_COUNT] {
                let client = cluster.connect(2, &export_name).await;
                loads.push(Load::start(&cluster.runtime, client, first_block));
            }
            cluster.sleep(1.0 + f64::from(offset_index) * 0.034).await;
            stall_acquisitions(cluster);
            cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
            cluster.kill_node(1);
            cluster.sleep(10.0).await;
            for load in loads {
                let is_disconnected = load.stop().await.is_disconnected;
                assert!(!is_disconnected, "a stalled move closed a writer of a disjoint range");
            }
        });
    }
}
