//! The handover to a kernel device whose reads use its tags, so that a write could wait unseen.

use std::time::Duration;

use serde_json::json;

use crate::attach::device::GuestGateway;
use crate::attach::socket::{attach_volume, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::Guest;

pub(super) const DISABLE_IOSTATS: &str = "echo 0 >/sys/block/nbd0/queue/iostats";

/// Leaves 100 reads and then one write waiting in the kernel, which has 4 tags for them.
const QUEUE_READS_AND_WRITE: &str = r#"echo 4 >/sys/block/nbd0/queue/nr_requests
/usr/bin/python3 - <<'END' &>requests.log &
import mmap, os, threading, time
threading.stack_size(128 << 10)
device = os.open("/dev/nbd0", os.O_RDWR | os.O_DIRECT)
def start_request(function, offset):
    thread = threading.Thread(target=function, args=(device, [mmap.mmap(-1, 4096)], offset))
    thread.start()
    while open(f"/proc/self/task/{thread.native_id}/stat").read().split()[2] != "D":
        time.sleep(0.001)
for index in range(1, 101):
    start_request(os.preadv, index << 16)
start_request(os.pwritev, 0)
open("queued", "w").close()
END
until [[ -e queued ]]; do kill -0 $!; sleep 0.1; done"#;

/// A known issue: without debugfs, the kernel does not show whether a write waits for a tag.
#[tokio::test]
#[should_panic(expected = "error writing '/dev/nbd0': Input/output error")]
async fn reads_that_use_all_tags_and_complete_do_not_prevent_the_handover() {
    check_handover_beside_readers(Guest::boot().await).await;
}

#[tokio::test]
async fn reads_that_use_all_tags_without_waiting_do_not_prevent_the_handover_with_debugfs() {
    check_handover_beside_readers(boot_guest_with_debugfs().await).await;
}

/// User-mode Linux has no debugfs.
async fn boot_guest_with_debugfs() -> Guest {
    let guest = Guest::boot_linux_6_12().await;
    guest.run_script("busybox mount -t debugfs debugfs /sys/kernel/debug").await;
    guest
}

async fn check_handover_beside_readers(guest: Guest) {
    let cluster = start_cluster(1, "").await;
    let mut source = attach_volume(&cluster, "work --socket source").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    cluster.set_store_faults(json!({ "latency": "50ms" })).await;
    guest
        .run_script(
            "echo 4 >/sys/block/nbd0/queue/nr_requests
            for _ in {1..4}; do dd if=/dev/nbd0 of=/dev/null bs=4K iflag=direct &>/dev/null & done
            sleep 2",
        )
        .await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    guest
        .run_script(
            "get_count() { awk '{ print $1 }' /sys/block/nbd0/stat; }
            end=$(($(get_count) + 100)); until (($(get_count) > end)); do sleep 0.1; done
            dd if=/dev/zero of=/dev/nbd0 bs=4K count=1 oflag=direct",
        )
        .await;
    assert!(source.process.wait_for_exit().await.success());
}

#[tokio::test]
async fn write_behind_many_slow_reads_does_not_replace_a_later_write_of_the_source() {
    check_write_behind_slow_reads(Guest::boot().await, Iostats::Unchanged).await;
}

#[tokio::test]
async fn write_behind_many_slow_reads_does_not_replace_a_later_write_of_the_source_with_debugfs() {
    check_write_behind_slow_reads(boot_guest_with_debugfs().await, Iostats::Unchanged).await;
}

#[tokio::test]
async fn write_behind_many_slow_reads_does_not_replace_a_later_write_of_the_source_without_iostats()
{
    check_write_behind_slow_reads(Guest::boot().await, Iostats::Disabled).await;
}

#[tokio::test]
async fn write_behind_many_slow_reads_is_ordered_if_iostats_are_disabled_before_the_attach() {
    let guest = Guest::boot().await;
    guest.run_script(DISABLE_IOSTATS).await;
    check_write_behind_slow_reads(guest, Iostats::Unchanged).await;
}

#[tokio::test]
async fn write_behind_many_slow_reads_is_ordered_if_iostats_are_enabled_during_its_wait() {
    check_write_behind_slow_reads(Guest::boot().await, Iostats::Reenabled).await;
}

#[tokio::test]
async fn disabled_iostats_do_not_prevent_the_handover() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    guest.run_script("echo 0 >/sys/block/nbd0/queue/iostats; sleep 2").await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    guest.run_script("sleep 1; dd if=/dev/zero of=/dev/nbd0 bs=4K count=1 oflag=direct").await;
}

/// A known issue: without `iostats`, the kernel does not show the requests of an earlier socket.
#[tokio::test]
#[should_panic(expected = "error writing '/dev/nbd0': Input/output error")]
async fn disabled_iostats_do_not_prevent_the_handover_after_a_reload() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    guest.run_script(&format!("{DISABLE_IOSTATS}; snapdisk reload; sleep 2")).await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    guest.run_script("sleep 1; dd if=/dev/zero of=/dev/nbd0 bs=4K count=1 oflag=direct").await;
}

/// The changes of `queue/iostats` after the attach.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Iostats {
    Unchanged,
    Disabled,
    /// It is disabled while the requests are queued, and enabled while they stall.
    Reenabled,
}

/// Many more reads than tags complete while the write waits, so their count proves nothing about it.
async fn check_write_behind_slow_reads(guest: Guest, iostats: Iostats) {
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    let incoming = GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    let client = source.connect_client().await;
    if iostats != Iostats::Unchanged {
        guest.run_script(DISABLE_IOSTATS).await;
    }
    // An incoming gateway's reads wait for a proof of ownership, so the store sets their rate.
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    guest.run_script(&format!("{QUEUE_READS_AND_WRITE}; sleep 2")).await;
    let end_outage = async {
        if iostats == Iostats::Reenabled {
            guest.run_script("echo 1 >/sys/block/nbd0/queue/iostats").await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.set_store_faults(json!({ "latency": "100ms" })).await;
    };
    tokio::join!(write_chunk(&client, 0, 1), end_outage);
    guest
        .run_script(
            "until grep -qE 'has continued|attachment over' gateway.log; do sleep 0.1; done",
        )
        .await;
    expect_chunk(&client, 0, 1).await;
    let (exit_code, log) = incoming.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("source has continued"), "{log}");
}

/// The kernel holds the lock of the queue's attributes until the read completes.
#[tokio::test]
async fn change_of_a_queue_attribute_does_not_deadlock_an_incoming_gateway() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let _source = attach_volume(&cluster, "work --socket source").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    guest
        .run_script(
            "dd if=/dev/nbd0 of=/dev/null bs=4K count=1 iflag=direct &>/dev/null &
            until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done
            (echo 64 >/sys/block/nbd0/queue/nr_requests; touch changed) &>/dev/null &
            sleep 1",
        )
        .await;
    cluster.set_store_faults(json!({})).await;
    guest.run_script("timeout 60 bash -c 'until [[ -e changed ]]; do sleep 0.1; done'").await;
    guest.run_script("dd if=/dev/zero of=/dev/nbd0 bs=4K count=1 oflag=direct").await;
}
