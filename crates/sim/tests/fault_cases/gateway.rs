//! Outages, moves and resizes beneath a gateway.

use snapdisk_api::{DetachVolumeRequest, RequestId, ResizeVolumeRequest};
use snapdisk_attach::GatewayError;
use snapdisk_emulator::FaultConfig;
use snapdisk_nbd::{ClientError, ErrorCode};
use snapdisk_sim::cluster::{ClusterConfig, CrashKind};
use snapdisk_workload::OperationError;

use crate::fixture::*;

#[test]
fn outages_of_the_servers_and_of_the_store_only_stall() {
    for is_store_outage in [false, true] {
        run_scenario(&ClusterConfig::default(), async |fixture| {
            let cluster = &fixture.cluster;
            let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
            let client = &attachment.client;
            for outage_seconds in [5, 25, 35, 90] {
                let epoch = fixture.get_manifest().epoch;
                client.write(0, VOLUME_BYTES, false).await.unwrap();
                for node in &cluster.nodes {
                    if is_store_outage {
                        node.store.set_config(FaultConfig {
                            is_unavailable: true,
                            ..node.store.get_config()
                        });
                    } else {
                        cluster.crash_server(node, CrashKind::Kill);
                    }
                }
                let requests = [client.write(0, BLOCK_BYTES, true), client.read(0, VOLUME_BYTES)];
                fixture.sleep(outage_seconds * SECOND).await;
                for node in &cluster.nodes {
                    node.store.set_config(cluster.config.store.clone());
                    if !is_store_outage {
                        drop(cluster.start_server(node));
                    }
                }
                futures::future::try_join_all(requests).await.unwrap();
                client.read(0, VOLUME_BYTES).await.unwrap();
                assert_eq!(fixture.get_manifest().epoch == epoch, is_store_outage);
            }
            attachment.detach().await;
            fixture.verify_volume().await;
        });
    }
}

#[test]
fn requests_fail_after_the_stall_timeout_and_a_new_attachment_works() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let stall_timeout = 20 * SECOND;
        let attachment = fixture
            .attach_gateway(VOLUME, fixture.volume, |config| config.stall_timeout = stall_timeout)
            .await;
        attachment.client.write(0, VOLUME_BYTES, true).await.unwrap();
        fixture
            .cluster
            .nodes
            .iter()
            .for_each(|node| fixture.cluster.crash_server(node, CrashKind::Kill));
        let mut trim = attachment.client.trim(0, VOLUME_BYTES / 2, false);
        assert!(fixture.cluster.runtime.timeout(stall_timeout, &mut trim).await.is_err());
        assert!(matches!(
            fixture.cluster.runtime.timeout(2 * SECOND, trim).await.unwrap(),
            Err(OperationError::Client(
                ClientError::Server(ErrorCode::Io) | ClientError::Disconnected(_)
            ))
        ));
        assert!(matches!(
            attachment.gateway.wait_until_failed().await,
            GatewayError::Stalled { .. }
        ));

        fixture.restart_all_servers().await;
        let attachment =
            fixture.attach_gateway(VOLUME, fixture.volume, |config| config.is_forced = true).await;
        assert_ne!(attachment.gateway.get_export_name(), "");
        attachment.client.read(0, VOLUME_BYTES).await.unwrap();
        attachment.detach().await;
    });
}

#[test]
fn gateway_with_long_retry_delays_detects_the_end_of_its_attachment() {
    let mut config = ClusterConfig { server_count: 1, ..ClusterConfig::default() };
    config.store.latency = SECOND / 20;
    config.server.cluster.idle_release_timeout = SECOND / 5;
    run_scenario(&config, async |fixture| {
        let cluster = &fixture.cluster;
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        let id = fixture.get_manifest().attachment.unwrap().position.attachment;
        // Every `Open` fails, since it reads the store. That raises the retry delay to its maximum.
        let reset_connections = async {
            for _ in 0..1000 {
                cluster.network.reset_connections(&attachment.host, &fixture.get_node(0).name);
                fixture.sleep(SECOND / 50).await;
            }
        };
        let force_detach = async {
            fixture.sleep(10 * SECOND).await;
            let detach = cluster.call_api(|server| async move {
                let request = DetachVolumeRequest { attachment_id: id.to_string(), force: true };
                server.volumes.detach_volume(RequestId(1), VOLUME, request).await
            });
            detach.await.result.unwrap();
        };
        futures::join!(reset_connections, force_detach);
        let failure = cluster.runtime.timeout(10 * SECOND, attachment.gateway.wait_until_failed());
        assert!(matches!(failure.await, Ok(GatewayError::AttachmentEnded)));
    });
}

#[test]
fn idle_attachment_follows_its_volume() {
    for is_old_owner_paused in [false, true] {
        run_scenario(&ClusterConfig::default(), async |fixture| {
            let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
            attachment.client.write(0, VOLUME_BYTES, false).await.unwrap();
            let old_owner = fixture.get_owner();
            if is_old_owner_paused {
                old_owner.get_process().pause();
            } else {
                fixture.move_volume(&fixture.get_other_node(&old_owner)).await;
            }
            fixture.sleep(60 * SECOND).await;
            assert_ne!(fixture.get_owner().name, old_owner.name);
            let read = attachment.client.read(0, VOLUME_BYTES);
            fixture.cluster.runtime.timeout(3 * SECOND, read).await.unwrap().unwrap();
        });
    }
}

#[test]
fn write_delayed_in_the_network_is_not_applied_after_a_later_write() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        let (network, old_owner) = (&fixture.cluster.network, fixture.get_owner());
        network.set_route_blocked(&attachment.host, &old_owner.name, true);
        let delayed_write = attachment.client.write(0, BLOCK_BYTES, false);
        fixture.sleep(SECOND).await;
        fixture.move_volume(&fixture.get_other_node(&old_owner)).await;
        delayed_write.await.unwrap();
        attachment.client.write(0, BLOCK_BYTES, true).await.unwrap();
        fixture.move_volume(&old_owner).await;
        network.set_route_blocked(&attachment.host, &old_owner.name, false);
        attachment.client.read(0, VOLUME_BYTES).await.unwrap();
        attachment.detach().await;
        fixture.verify_volume().await;
    });
}

#[test]
fn resize_and_requests_complete_although_the_link_closes() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        let size_bytes = u64::from(VOLUME_BYTES) * 2;
        let resize = fixture.cluster.call_api(|server| async move {
            server
                .volumes
                .resize_volume(RequestId(1), VOLUME, ResizeVolumeRequest { size_bytes })
                .await
        });
        let load = async {
            for _ in 0..10 {
                let write = attachment.client.write(0, VOLUME_BYTES, true);
                fixture.sleep(fixture.cluster.runtime.random_duration(SECOND / 20)).await;
                fixture
                    .cluster
                    .network
                    .reset_connections(&attachment.host, &fixture.get_owner().name);
                write.await.unwrap();
            }
        };
        futures::join!(resize, load).0.result.unwrap();
        assert_eq!(attachment.gateway.wait_for_resize(VOLUME_BYTES.into()).await, size_bytes);
        attachment.client.read(0, VOLUME_BYTES).await.unwrap();
    });
}

#[test]
fn resize_waits_for_its_gateway_unless_that_is_cut_off() {
    run_scenario(&ClusterConfig::default(), async |fixture| {
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        for (factor, is_cut_off) in [(2, false), (3, true)] {
            for node in &fixture.cluster.nodes {
                fixture.cluster.network.set_route_blocked(&node.name, &attachment.host, is_cut_off);
            }
            let (size_bytes, start) =
                (u64::from(VOLUME_BYTES) * factor, fixture.cluster.runtime.now());
            let resize = fixture.cluster.call_api(|server| async move {
                let request = ResizeVolumeRequest { size_bytes };
                server.volumes.resize_volume(RequestId(factor), VOLUME, request).await
            });
            resize.await.result.unwrap();
            let duration = fixture.cluster.runtime.now() - start;
            assert!(duration < SECOND * if is_cut_off { 5 } else { 1 }, "it took {duration:?}");
            assert_eq!(attachment.gateway.get_export_info().size_bytes == size_bytes, !is_cut_off);
        }
    });
}

#[test]
fn attachment_right_after_a_detach_on_a_slow_store_reads_all_data() {
    let config =
        ClusterConfig { store: FaultConfig::with_latency(SECOND / 4), ..ClusterConfig::default() };
    run_scenario(&config, async |fixture| {
        for is_moved in [false, true, false] {
            let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
            attachment.client.read(0, VOLUME_BYTES).await.unwrap();
            attachment.client.write(0, VOLUME_BYTES, true).await.unwrap();
            attachment.client.write(0, VOLUME_BYTES / 2, false).await.unwrap();
            attachment.detach().await;
            if is_moved {
                fixture.move_volume(&fixture.get_other_node(&fixture.get_owner())).await;
            }
        }
        fixture.verify_volume().await;
    });
}

#[test]
fn replay_of_partial_writes_on_a_cold_owner_takes_seconds() {
    check_replay_on_a_cold_owner(false);
}

#[test]
fn replay_of_partial_writes_between_trims_takes_seconds() {
    check_replay_on_a_cold_owner(true);
}

/// The blocks are too far apart for any prefetch, so the new owner needs one GET for each.
fn check_replay_on_a_cold_owner(has_trims: bool) {
    const BLOCK_COUNT: u64 = 1200;
    const STRIDE_BYTES: u64 = 1 << 30;
    let mut config = ClusterConfig::default();
    config.server.engine.write_back_delay = 3600 * SECOND;
    run_scenario(&config, async |fixture| {
        let resize = fixture.cluster.call_api(|server| async move {
            let request = ResizeVolumeRequest { size_bytes: BLOCK_COUNT * STRIDE_BYTES };
            server.volumes.resize_volume(RequestId(1), VOLUME, request).await
        });
        resize.await.result.unwrap();
        let attachment = fixture.attach_gateway(VOLUME, fixture.volume, |_| ()).await;
        let (client, owner) = (&attachment.client, fixture.get_owner());
        let offsets = (0..BLOCK_COUNT).map(|index| index * STRIDE_BYTES);
        for offset in offsets.clone() {
            client.write(offset, BLOCK_BYTES, false).await.unwrap();
        }
        fixture.write_checkpoint(&owner).await;
        // The result depends on the order of each block's writes.
        for (index, offset) in offsets.clone().enumerate() {
            client.write(offset + 512, 1024, false).await.unwrap();
            match index % 3 {
                // A gateway sends a TRIM as a write of zeros.
                _ if has_trims => {
                    client.write_zeroes(offset + 4096, BLOCK_BYTES, false).await.unwrap();
                }
                0 => client.write(offset + 1024, 1024, false).await.unwrap(),
                1 => client.write_zeroes(offset + 1024, 1024, false).await.unwrap(),
                _ => client.write(offset, BLOCK_BYTES, false).await.unwrap(),
            }
        }
        fixture.cluster.crash_server(&owner, CrashKind::Kill);
        let read = fixture.cluster.runtime.timeout(10 * SECOND, client.read(0, BLOCK_BYTES));
        read.await.expect("the replay stalls the volume").unwrap();
        for offset in offsets {
            client.read(offset, BLOCK_BYTES).await.unwrap();
        }
        attachment.detach().await;
    });
}
