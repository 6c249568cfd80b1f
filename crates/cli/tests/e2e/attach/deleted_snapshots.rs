//! A command resumes a deleted snapshot only for its device, and only while its name is free.

use super::device::GuestGateway;
use super::socket::{attach_volume, expect_chunk, write_chunk};
use super::start_cluster;
use crate::harness::{Cluster, Guest};

/// Creates `work@latest`, whose first chunk consists of `value`.
async fn create_snapshot(cluster: &Cluster, value: u8) {
    let mut writer = attach_volume(cluster, "work --socket writer").await;
    write_chunk(&writer.connect_client().await, 0, value).await;
    assert!(writer.process.terminate().await.success());
    cluster.run_cli("snapshot create work@latest").await.expect_success();
}

#[tokio::test]
async fn socket_of_a_deleted_snapshot_is_not_resumed() {
    let cluster = start_cluster(1, "").await;
    create_snapshot(&cluster, 1).await;
    let mut first = attach_volume(&cluster, "work@latest --socket s").await;
    first.process.kill();
    cluster.run_cli("snapshot delete work@latest").await.expect_success();
    cluster.run_cli("attach work@latest --socket s").await.expect_failure("cannot resume");

    create_snapshot(&cluster, 2).await;
    let second = attach_volume(&cluster, "work@latest --socket s").await;
    expect_chunk(&second.connect_client().await, 0, 2).await;
    assert_ne!(second.uri.export_name, first.uri.export_name);
}

/// An open bug: the command cannot tell whether a client waits to reconnect.
#[tokio::test]
#[should_panic(expected = "the resume was refused")]
async fn socket_of_a_deleted_snapshot_is_resumed_while_its_name_is_free() {
    let cluster = start_cluster(1, "").await;
    create_snapshot(&cluster, 1).await;
    let mut gateway = attach_volume(&cluster, "work@latest --socket s").await;
    gateway.process.kill();
    cluster.run_cli("snapshot delete work@latest").await.expect_success();
    gateway.process.respawn();
    crate::harness::wait_until("the gateway exits or is ready", async || {
        !gateway.process.is_running() || gateway.process.read_stdout().lines().count() > 1
    })
    .await;
    assert!(!gateway.process.read_stderr().contains("cannot resume"), "the resume was refused");
    expect_chunk(&gateway.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn device_of_a_deleted_snapshot_is_not_resumed() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    create_snapshot(&cluster, b'1').await;
    let first = GuestGateway::attach_to_cluster(&guest, &cluster, "work@latest").await;
    let script =
        format!("exec 3<{}; sleep 1000 &>/dev/null & kill -KILL $(<gateway.pid)", first.device);
    guest.run_script(&script).await;
    first.wait_for_exit().await;
    cluster.run_cli("snapshot delete work@latest").await.expect_success();
    create_snapshot(&cluster, b'2').await;

    let second = GuestGateway::attach_to_cluster(&guest, &cluster, "work@latest").await;
    let format_read = |device| format!("dd if={device} bs=4K count=1 iflag=direct status=none");
    assert!(
        guest.run_script(&format_read(&second.device)).await == "2".repeat(4096),
        "stale content"
    );
    // The user of the first device must not see the content change.
    assert_ne!(guest.try_run_script(&format_read(&first.device)).await.exit_code, 0);
}

#[tokio::test]
async fn device_of_a_deleted_snapshot_is_resumed_while_its_name_is_free() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    create_snapshot(&cluster, b'1').await;
    let first = GuestGateway::attach_to_cluster(&guest, &cluster, "work@latest").await;
    cluster.run_cli("snapshot delete work@latest").await.expect_success();
    let script =
        format!("exec 3<{}; sleep 1000 &>/dev/null & kill -KILL $(<gateway.pid)", first.device);
    guest.run_script(&script).await;
    first.wait_for_exit().await;

    let second = GuestGateway::attach_to_cluster(&guest, &cluster, "work@latest").await;
    let read = format!("dd if={} bs=4K count=1 iflag=direct status=none", first.device);
    assert!(guest.run_script(&read).await == "1".repeat(4096));
    second.terminate().await;
    assert!(cluster.create_client().list_holds("work").await.unwrap().is_empty());
}
