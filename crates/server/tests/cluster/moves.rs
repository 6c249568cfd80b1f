//! Planned moves, drains, shutdown, rebalancing and the release of idle volumes.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::{ErrorCode, MoveVolumeRequest, RequestId, ServerState};
use snapdisk_emulator::{DelayRange, FaultConfig};
use snapdisk_nbd::{Command, Request};
use snapdisk_server::ServerConfig;
use snapdisk_store::Operation;

use crate::harness::*;

#[test]
fn connections_to_every_server_follow_moves() {
    run_cluster(3, async |cluster| {
        let manifest = cluster.create_volume("a").await;
        let mut loads = Vec::new();
        for index in 0..3 {
            for (kind, export_name) in
                [&get_write_back_name(&manifest), "a"].into_iter().enumerate()
            {
                let client = cluster.connect(index, export_name).await;
                loads.push(Load::start(
                    &cluster.runtime,
                    client,
                    (2 * index + kind) as u64 * Load::BLOCK_COUNT,
                ));
            }
        }
        for (caller, target) in [(0, 1), (0, 2), (0, 0), (2, 1), (1, 0)] {
            cluster.sleep(1.0).await;
            cluster.move_volume("a", caller, target).await;
        }
        for load in loads {
            let stall = load.finish().await.longest_stall;
            println!("stall {stall:?}");
            assert!(stall <= Duration::from_millis(500), "{stall:?}");
        }
        let moved = cluster.read_manifest("a").await;
        assert_eq!((moved.token, moved.epoch.0), (manifest.token, manifest.epoch.0 + 6));
    });
}

#[test]
fn idle_connection_and_unflushed_write_survive_moves_in_quick_succession() {
    run_cluster(3, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        client.write(0, create_block(1)).await.unwrap();
        for target in [1, 2, 0, 2, 1] {
            cluster.move_volume("v0", 0, target).await;
        }
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
        assert_eq!(cluster.get_owner_name("v0").await.unwrap(), "server-1");
    });
}

#[test]
fn drain_spreads_the_volumes_and_takes_no_new_one() {
    run_cluster(3, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 10).await;
        let loads: Vec<_> =
            clients.into_iter().map(|client| Load::start(&cluster.runtime, client, 0)).collect();
        let report =
            cluster.nodes[1].call(async |server| server.drain_server("server-0").await).await;
        assert_eq!(report.unwrap().moved_volume_count, 10);
        let status = cluster.nodes[2].call(async |server| server.get_status().await).await.unwrap();
        let states: Vec<_> =
            status.servers.iter().map(|server| (server.state, server.volume_count)).collect();
        assert_eq!(
            states,
            [(ServerState::Draining, 0), (ServerState::Serving, 5), (ServerState::Serving, 5)]
        );

        cluster.create_volume("new").await;
        cluster.connect(0, "new").await.flush().await.unwrap();
        assert_eq!(cluster.nodes[0].get_volume_count(), 0);
        let request = MoveVolumeRequest { to: Some("server-0".to_owned()) };
        let result = cluster.nodes[1]
            .call(async |server| server.volumes.move_volume(RequestId(0), "new", request).await)
            .await;
        assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
        for load in loads {
            load.finish().await;
        }
    });
}

#[test]
fn drain_refuses_a_name_that_two_servers_have() {
    let configure = |config: &mut ServerConfig| config.name = "copy".to_owned();
    run_configured_cluster(2, configure, async |cluster| {
        let result = cluster.nodes[0].call(async |server| server.drain_server("copy").await).await;
        let message = result.unwrap_err().message;
        assert!(message.contains("server-0") && message.contains("server-1"), "{message}");
    });
}

#[test]
fn shutdown_keeps_tokens_unflushed_writes_and_forwarded_connections() {
    run_cluster(3, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("a").await);
        let direct = cluster.connect(0, &export_name).await;
        let forwarded = Load::start(&cluster.runtime, cluster.connect(1, &export_name).await, 1);
        let idle = cluster.connect(2, &export_name).await;
        direct.write(0, create_block(1)).await.unwrap();
        cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
        cluster.kill_node(0);
        direct.wait_until_closed().await;
        assert_eq!(idle.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
        assert!(forwarded.finish().await.longest_stall <= Duration::from_millis(500));
        assert_eq!(cluster.objects.list_objects("cluster/members/").len(), 2);
    });
}

/// Makes the CAS of an acquisition outlast the moves of a shutdown or a drain.
fn delay_manifest_writes(node: &Node) {
    node.set_store_faults(FaultConfig {
        operations: vec![Operation::Put],
        key_substring: "manifest".to_owned(),
        slow_response_probability: 1.0,
        slow_response_delay: DelayRange::from_millis(500, 600),
        ..FaultConfig::default()
    });
}

#[test]
fn drain_includes_a_volume_that_is_being_acquired() {
    run_cluster(2, async |cluster| {
        cluster.create_volume("a").await;
        delay_manifest_writes(&cluster.nodes[0]);
        let drain = async {
            cluster.sleep(0.15).await;
            cluster.nodes[0].call(async |server| server.drain_server("server-0").await).await
        };
        let (_export, report) = futures::join!(cluster.open_export(0, "a"), drain);
        assert_eq!(report.unwrap().moved_volume_count, 1);
        assert_eq!(cluster.get_owner_name("a").await.unwrap(), "server-1");
    });
}

#[test]
fn shutdown_during_an_acquisition_keeps_the_token() {
    run_cluster(2, async |cluster| {
        for delay_ms in (0..300).step_by(20) {
            let name = format!("v{delay_ms}");
            let manifest = cluster.create_volume(&name).await;
            let shut_down = async {
                cluster.runtime.sleep(Duration::from_millis(delay_ms)).await;
                cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
                cluster.kill_node(0);
            };
            delay_manifest_writes(&cluster.nodes[0]);
            drop(futures::join!(cluster.open_export(0, &name), shut_down));
            cluster.connect(1, &get_write_back_name(&manifest)).await;
            cluster.nodes[0] = cluster.start_node(0).await;
        }
    });
}

#[test]
fn shutdown_of_the_last_server_leaves_its_volumes_ownerless() {
    run_cluster(1, async |cluster| {
        let export_name = get_write_back_name(&cluster.create_volume("a").await);
        let client = cluster.connect(0, &export_name).await;
        client.write(0, create_block(1)).await.unwrap();
        let result =
            cluster.nodes[0].call(async |server| server.drain_server("server-0").await).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
        cluster.nodes[0].call(async |server| server.shut_down().await).await.unwrap();
        cluster.kill_node(0);
        assert_eq!(cluster.get_owner_name("a").await, None);
        cluster.nodes[0] = cluster.start_node(0).await;
        let client = cluster.connect(0, &export_name).await;
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
    });
}

#[test]
fn new_server_receives_volumes_until_the_load_is_even() {
    let configure = |config: &mut ServerConfig| {
        config.cluster.rebalance_interval = Some(Duration::from_secs(5))
    };
    run_configured_cluster(1, configure, async |cluster| {
        let clients = cluster.connect_new_volumes(0, 12).await;
        let node = cluster.start_node(1).await;
        cluster.nodes.push(node);
        cluster.sleep(120.0).await;
        assert_eq!([0, 1].map(|index| cluster.nodes[index].get_volume_count()), [7, 5]);
        assert_eq!(cluster.get_event_count("volume_moved"), 5);
        for client in clients {
            client.flush().await.unwrap();
        }
    });
}

#[test]
fn only_unconnected_volumes_are_released() {
    run_cluster(1, async |cluster| {
        let mut clients = cluster.connect_new_volumes(0, 2).await;
        let token = cluster.read_manifest("v1").await.token;
        clients[1].write(0, create_block(1)).await.unwrap();
        clients.truncate(1);
        cluster.sleep(200.0).await;
        assert!(cluster.get_owner_name("v0").await.is_some());
        let released = cluster.read_manifest("v1").await;
        assert_eq!((released.owner, released.token), (None, token));
    });
}

#[test]
fn concurrent_drains_do_not_each_fill_an_empty_server() {
    run_cluster(6, async |cluster| {
        let mut clients = Vec::new();
        for index in 0..5 * 48 {
            let name = format!("v{index}");
            cluster.create_volume(&name).await;
            clients.push(cluster.connect(index % 5, &name).await);
        }
        let shut_down = async |index: usize| {
            cluster.nodes[index].call(async |server| server.shut_down().await).await.unwrap();
        };
        futures::join!(shut_down(0), shut_down(1));
        let counts = Vec::from_iter(cluster.nodes[2..].iter().map(Node::get_volume_count));
        assert!(counts.iter().all(|count| (50..=75).contains(count)), "{counts:?}");
    });
}

#[test]
fn concurrent_drains_leave_one_server() {
    run_cluster(2, async |cluster| {
        let drain = async |node: &Node| {
            let name = node.name.clone();
            node.call(async move |server| server.drain_server(&name).await).await.is_ok()
        };
        let (first, second) = futures::join!(drain(&cluster.nodes[0]), drain(&cluster.nodes[1]));
        assert!(!(first && second));
        assert!(cluster.nodes.iter().any(|node| !node.server.get_statistics().is_draining));
    });
}

#[test]
fn move_checkpoints_a_large_trim_before_its_pause() {
    run_cluster(2, async |cluster| {
        let client = cluster.connect_new_volumes(0, 1).await.remove(0);
        let trim = Request::new(Command::Trim, 0, VOLUME_BYTES as u32);
        client.send(trim, Bytes::new()).await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        assert_eq!(cluster.nodes[0].server.get_statistics().engine.checkpoint_count, 2);
    });
}
