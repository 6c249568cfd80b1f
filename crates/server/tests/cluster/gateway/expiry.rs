//! The resume or the return of a gateway whose attachment has expired.

use std::time::Duration;

use snapdisk_api::{DetachVolumeRequest, RequestId, RestoreVolumeRequest};
use snapdisk_attach::{GatewayError, StartMode};
use snapdisk_server::{Server, ServerConfig};

use super::handover::{Host, disable_write_back, get_holder};
use crate::damaged_restore::create_snapshot;
use crate::harness::{BLOCK_BYTES, Cluster, create_block, run_configured_cluster};

fn configure_expiry(config: &mut ServerConfig) {
    disable_write_back(config);
    config.engine.attachment_timeout = Duration::from_secs(20);
}

/// Only the returned gateway has its acknowledged write of 2 to block 0. The volume has 1.
async fn expire_attachment(cluster: &mut Cluster) -> Host {
    let host = Host::attach_source(cluster).await;
    host.client.flush().await.unwrap();
    create_snapshot(cluster, "a").await;
    host.write_block(0, 2).await;
    host.process.pause();
    cluster.kill_node(0);
    cluster.nodes[0] = cluster.start_node(0).await;
    cluster.sleep(120.0).await;
    assert_eq!(get_holder(cluster).await, None);
    host
}

#[test]
fn resume_saves_the_retained_writes_if_the_volume_is_unchanged() {
    run_configured_cluster(3, configure_expiry, async |cluster| {
        let host = expire_attachment(cluster).await;
        let reader = cluster.connect(1, "v0").await;
        assert!(reader.read(0, BLOCK_BYTES).await.unwrap() == create_block(1));
        create_snapshot(cluster, "b").await;

        let resumed = host.resume_as(cluster, "source").await.unwrap();
        assert!(reader.read(0, BLOCK_BYTES).await.is_err());
        resumed.expect_block(0, 2).await;
        resumed.write_block(1, 3).await;
        resumed.gateway.detach().await.unwrap();
        let next = Host::attach_incoming(cluster, "source").await;
        assert_eq!(next.gateway.get_export_name(), host.gateway.get_export_name());
        next.expect_block(0, 2).await;
        next.expect_block(1, 3).await;
    });
}

#[test]
#[should_panic(expected = "the expiry has discarded an acknowledged write")]
fn running_gateway_saves_its_writes_if_the_volume_is_unchanged() {
    run_configured_cluster(3, configure_expiry, async |cluster| {
        let host = expire_attachment(cluster).await;
        host.process.resume();
        host.client.flush().await.expect("the expiry has discarded an acknowledged write");
        host.write_block(1, 3).await;
        host.gateway.detach().await.unwrap();
        let next = Host::attach_incoming(cluster, "source").await;
        assert_eq!(next.gateway.get_export_name(), host.gateway.get_export_name());
        next.expect_block(0, 2).await;
        next.expect_block(1, 3).await;
    });
}

/// Expects that a snapshot after the expiry has the acknowledged write, or that `flush` fails.
async fn check_snapshot_after_expiry(cluster: &Cluster, flush: impl Future<Output = bool>) {
    create_snapshot(cluster, "b").await;
    let block = cluster.connect(1, "v0@b").await.read(0, BLOCK_BYTES).await.unwrap();
    assert!(
        block == create_block(2) || !flush.await,
        "a snapshot lacks a write, and no flush fails"
    );
}

#[test]
fn running_gateway_fails_after_a_snapshot_that_lacks_its_write() {
    run_configured_cluster(3, configure_expiry, async |cluster| {
        let host = expire_attachment(cluster).await;
        let flush = async {
            host.process.resume();
            host.client.flush().await.is_ok()
        };
        check_snapshot_after_expiry(cluster, flush).await;
    });
}

#[test]
#[should_panic(expected = "a snapshot lacks a write, and no flush fails")]
fn resume_fails_after_a_snapshot_that_lacks_its_write() {
    run_configured_cluster(3, configure_expiry, async |cluster| {
        let host = expire_attachment(cluster).await;
        let flush = async {
            let Ok(resumed) = host.resume_as(cluster, "source").await else { return false };
            resumed.client.flush().await.is_ok()
        };
        check_snapshot_after_expiry(cluster, flush).await;
    });
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Write,
    Attach,
    Restore,
    Detach,
}

#[test]
fn resume_is_refused_after_a_change_of_the_volume() {
    let changes = [Change::Write, Change::Attach, Change::Restore, Change::Detach];
    for (change, is_running) in changes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        run_configured_cluster(3, configure_expiry, async |cluster| {
            let host = expire_attachment(cluster).await;
            match change {
                Change::Write => cluster.write_block("v0", 1, 3).await,
                Change::Attach => super::force_attach(cluster, "v0").await.detach().await.unwrap(),
                Change::Restore => {
                    let request = RestoreVolumeRequest { snapshot: "a".into(), force: false };
                    let restore = async |server: Server| {
                        server.volumes.restore_volume(RequestId(1), "v0", request).await
                    };
                    cluster.nodes[1].call(restore).await.unwrap();
                }
                Change::Detach => {
                    let id = cluster.read_manifest("v0").await.latest_attachment.unwrap().id;
                    let request =
                        DetachVolumeRequest { attachment_id: id.to_string(), force: false };
                    let detach = async |server: Server| {
                        server.volumes.detach_volume(RequestId(1), "v0", request).await
                    };
                    cluster.nodes[1].call(detach).await.unwrap();
                }
            }
            let error = if is_running {
                host.process.resume();
                Some(host.gateway.wait_until_failed().await)
            } else {
                host.resume_as(cluster, "resumed").await.err()
            };
            assert_eq!(error, Some(GatewayError::AttachmentEnded), "{change:?}");
            assert_eq!(get_holder(cluster).await, None);
        });
    }
}

#[test]
fn resume_succeeds_at_any_step_of_the_expiry() {
    for delay_milliseconds in (19_700..20_300).step_by(40) {
        run_configured_cluster(1, configure_expiry, async |cluster| {
            let host = Host::attach_source(cluster).await;
            // An expiry probes the store if its pause would delay a client.
            let _reader = cluster.connect(0, "v0").await;
            host.process.pause();
            cluster.network.reset_connections("source", &cluster.nodes[0].name);
            cluster.runtime.sleep(Duration::from_millis(delay_milliseconds)).await;
            let resumed = host.resume_as(cluster, "resumed").await.unwrap();
            cluster.sleep(5.0).await;
            resumed.expect_block(0, 1).await;
        });
    }
}

#[test]
fn state_from_before_the_handover_is_resumed_after_the_expiry() {
    run_configured_cluster(1, configure_expiry, async |cluster| {
        let source = Host::attach_source(cluster).await;
        let incoming = Host::attach_incoming(cluster, "incoming").await;
        let state = incoming.gateway.get_resume_state();
        source.gateway.detach().await.unwrap();
        cluster.sleep(5.0).await;
        incoming.process.pause();
        cluster.sleep(60.0).await;
        assert_eq!(get_holder(cluster).await, None);
        let memory = incoming.memory.copy_content();
        let mode = StartMode::Resume(state, Box::new(memory.clone()));
        Host::start_gateway(cluster, "resumed", mode, memory)
            .await
            .unwrap()
            .expect_block(0, 1)
            .await;
    });
}
