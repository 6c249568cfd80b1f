//! The handover to a kernel device whose previous gateway has left incomplete records of its writes.

use super::tag_waiters::DISABLE_IOSTATS;
use crate::attach::device::GuestGateway;
use crate::attach::socket::{attach_volume, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, Guest, get_repository};

const WRITE_COMMAND: &str = "dd if=/dev/zero of=/dev/nbd0 bs=64K count=1 oflag=direct";
/// Waits until the last background process has blocked in a `write` call.
const WAIT_UNTIL_BLOCKED: &str = "until grep -q '^State:.D' /proc/$!/status && [[ /proc/$!/fd/1 -ef /dev/nbd0 ]]; do sleep 0.05; done";

/// `/run/installed` is a link to the gateway's program.
async fn attach_previous_release<'a>(guest: &'a Guest, cluster: &Cluster) -> GuestGateway<'a> {
    let path = get_repository().join("target/test-tools/bin/snapdisk-format-4");
    guest.run_script(&format!("ln -s {} installed", path.display())).await;
    let (address, arguments) = (&cluster.servers[0].nbd_address, "work --incoming");
    GuestGateway::attach_with_program(guest, "/run/installed", "gateway", address, arguments).await
}

/// Returns the log of the resumed gateway, once it has taken over or has been refused.
async fn resume_until_handover_is_decided(guest: &Guest, cluster: &Cluster) -> String {
    let address = &cluster.servers[0].nbd_address;
    let script = format!(
        "snapdisk attach work --incoming --server {address} &>resumed.log &
        until grep -qsE 'has continued|attachment over' resumed.log; do sleep 0.1; done
        cat resumed.log"
    );
    guest.run_script(&script).await
}

#[tokio::test]
async fn write_that_waits_since_the_previous_release_does_not_replace_a_later_write() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    let killed = attach_previous_release(&guest, &cluster).await;
    guest.run_script("kill -KILL $(<gateway.pid)").await;
    killed.wait_for_exit().await;
    guest.run_script(&format!("{WRITE_COMMAND} &>/dev/null & {WAIT_UNTIL_BLOCKED}; sleep 2")).await;
    let client = source.connect_client().await;
    write_chunk(&client, 0, 1).await;
    let log = resume_until_handover_is_decided(&guest, &cluster).await;
    assert!(log.contains("source has continued"), "{log}");
    expect_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn device_of_the_previous_release_takes_over_after_a_reload_or_a_resume() {
    for is_reloaded in [true, false] {
        let guest = Guest::boot().await;
        let cluster = start_cluster(1, "").await;
        let mut source = attach_volume(&cluster, "work --socket source").await;
        let previous = attach_previous_release(&guest, &cluster).await;
        write_chunk(&source.connect_client().await, 0, 1).await;
        if is_reloaded {
            guest.run_script("ln -sf $(type -P snapdisk) installed; snapdisk reload").await;
        } else {
            guest.run_script("kill -KILL $(<gateway.pid)").await;
            previous.wait_for_exit().await;
            GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
        }
        guest.run_script(WRITE_COMMAND).await;
        assert!(source.process.wait_for_exit().await.success());
    }
}

/// A known issue: neither `inflight` nor the new socket shows the write until the driver resends it.
#[tokio::test]
#[should_panic(expected = "the waiting write has taken the volume")]
async fn iostats_that_are_enabled_before_a_resume_do_not_hide_a_waiting_write() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    let killed = GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    // The timeout delays the resend until the resumed gateway has sampled the device.
    let script = format!(
        "{DISABLE_IOSTATS}; echo 20000 >/sys/block/nbd0/queue/io_timeout
        kill -STOP $(<gateway.pid)
        {WRITE_COMMAND} &>/dev/null & {WAIT_UNTIL_BLOCKED}; sleep 2
        kill -KILL $(<gateway.pid); echo 1 >/sys/block/nbd0/queue/iostats"
    );
    guest.run_script(&script).await;
    killed.wait_for_exit().await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    let log = resume_until_handover_is_decided(&guest, &cluster).await;
    assert!(log.contains("source has continued"), "the waiting write has taken the volume");
}
