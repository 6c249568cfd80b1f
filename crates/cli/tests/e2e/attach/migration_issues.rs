//! Live migrations whose destination uses the volume before the switchover, or that span an upgrade.

use snapdisk_format::FORMAT_VERSION;

use super::device::GuestGateway;
use super::socket::{attach_volume, write_chunk};
use super::{VOLUME, start_cluster};
use crate::harness::{Cluster, Guest, wait_until};

/// A limit: a hit in the page cache never reaches the gateway.
#[tokio::test]
#[should_panic(expected = "the destination read its stale page cache")]
async fn buffered_read_after_the_handover_has_the_last_write_of_the_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    let client = source.connect_client().await;
    write_chunk(&client, 0, b'1').await;
    let device = GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await.device;
    // The kernel drops the cache at the last close of the device.
    let script = format!("exec 3<{device}; sleep 1000 &>/dev/null & head -c 1 {device}");
    assert_eq!(guest.run_script(&script).await, "1");
    write_chunk(&client, 0, b'2').await;
    let script = format!(
        "dd if=/dev/zero of={device} bs=4K seek=4096 count=1 oflag=direct status=none
        head -c 1 {device}"
    );
    let value = guest.run_script(&script).await;
    assert!(value != "1", "the destination read its stale page cache");
    assert_eq!(value, "2");
}

/// A limit: the write that activates a qcow2 image looks like the guest's first write.
#[tokio::test]
#[should_panic(expected = "the source has lost the volume")]
async fn source_continues_after_a_write_of_a_destination_whose_guest_has_not_run() {
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    let client = source.connect_client().await;
    let destination = attach_volume(&cluster, "work --socket destination --incoming").await;
    write_chunk(&destination.connect_client().await, 0, 1).await;
    let result = client.write(0, vec![2; 4096].into()).await;
    assert!(result.is_ok(), "the source has lost the volume");
}

/// An open bug: the attach and the handover derive the export name by different rules.
#[tokio::test]
#[should_panic(expected = "the export name has changed")]
async fn export_name_of_an_incoming_gateway_outlasts_the_activation_of_format_5() {
    let mut cluster = Cluster::start(0).await;
    cluster.add_server_of_release(Some("snapdisk-format-4")).await;
    cluster.create_volume(VOLUME, 1 << 30).await;
    cluster.add_server().await;
    let _source = attach_volume(&cluster, "work --socket source").await;
    let mut incoming = attach_volume(&cluster, "work --socket incoming --incoming").await;
    assert!(cluster.servers[0].process.terminate().await.success());
    let api = cluster.servers[1].create_client();
    wait_until("format version 5 is active", async || {
        api.get_status().await.unwrap().format_version == FORMAT_VERSION
    })
    .await;
    write_chunk(&incoming.connect_client().await, 0, 1).await;
    assert!(incoming.process.terminate().await.success());
    let next = attach_volume(&cluster, "work --socket incoming").await;
    assert!(next.uri == incoming.uri, "the export name has changed");
}
