//! The queue settings of a kernel device: no I/O scheduler, and a larger readahead.

use super::device::GuestGateway;
use super::start_cluster;
use crate::harness::Guest;

const ARGUMENTS: &str = "work --device /dev/nbd0";
const SCHEDULER_PATH: &str = "/sys/block/nbd0/queue/scheduler";

/// Eight writers handle a signal every 10 ms, beside eight readers of blocks that nobody writes.
const RUN_INTERRUPTED_WRITERS: &str = r#"/usr/bin/python3 - <<'END'
import mmap, os, signal, sys, time
for index in range(16):
    if os.fork():
        continue
    device, buffer = os.open("/dev/nbd0", os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 4096 if index % 2 else 1 << 20)
    if index % 2 == 0:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    end_time = time.monotonic() + 10
    while time.monotonic() < end_time:
        (os.preadv if index % 2 else os.pwritev)(device, [buffer], index << 20)
        assert buffer[:4096] == bytes(4096), "a read returned bytes that nobody wrote"
    os._exit(0)
sys.exit(any([os.wait()[1] for _ in range(16)]))
END"#;

/// If the driver takes a write's reply for a read's, it finds a payload in place of the next header.
const FIND_WRONG_TAG: &str =
    "busybox dmesg | grep -E '(Double|Suspicious|Unexpected) reply|Wrong magic'";

async fn check_reply_tags(guest: &Guest) {
    let log = guest.try_run_script(FIND_WRONG_TAG).await.text;
    assert_eq!(log, "", "the driver matched a reply with another request");
}

#[tokio::test]
async fn signals_to_writers_misdirect_no_reply_on_linux_6_12() {
    let guest = Guest::boot_linux_6_12().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest.run_script(RUN_INTERRUPTED_WRITERS).await;
    check_reply_tags(&guest).await;
    gateway.terminate().await;
}

/// A limit on hosts without the udev rule: a server receives a valid request, and cannot know that the driver has changed its tag.
#[tokio::test]
#[should_panic(expected = "the driver matched a reply with another request")]
async fn signals_to_writers_misdirect_no_reply_with_nbd_client() {
    let guest = Guest::boot_linux_6_12().await;
    let cluster = start_cluster(1, "").await;
    // With a small send buffer, most signals interrupt a transmission.
    guest.run_script("echo 4096 16384 16384 >/proc/sys/net/ipv4/tcp_wmem").await;
    guest.connect_device("/dev/nbd0", &cluster.servers[0].nbd_address, "work").await;
    guest
        .run_script(&format!(
            "while {RUN_INTERRUPTED_WRITERS}\ndo :; done &>/dev/null &
            until {FIND_WRONG_TAG}; do sleep 0.5; done"
        ))
        .await;
    check_reply_tags(&guest).await;
}

#[tokio::test]
async fn resume_and_reload_disable_the_scheduler_of_an_earlier_gateway() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    gateway.format_and_mount().await;
    let enable_scheduler = format!("echo mq-deadline >{SCHEDULER_PATH}");
    guest.run_script(&format!("{enable_scheduler}; kill -KILL $(<gateway.pid)")).await;
    gateway.wait_for_exit().await;
    guest.run_script("(echo saved >mount/file; sync mount/file; touch synced) &>/dev/null &").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(&format!(
            "grep -F '[none]' {SCHEDULER_PATH}
            {enable_scheduler}; snapdisk reload
            until [[ -e synced ]] && grep -F '[none]' {SCHEDULER_PATH}; do sleep 0.1; done"
        ))
        .await;
    gateway.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "saved\n");
}

#[tokio::test]
async fn read_only_sysfs_is_refused_only_while_the_device_has_a_scheduler() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let address = &cluster.servers[0].nbd_address;
    guest.run_script("mount -o remount,bind,ro /sys").await;
    let output =
        guest.try_run_script(&format!("snapdisk attach {ARGUMENTS} --server {address}")).await;
    assert!(output.exit_code == 1 && output.text.contains(SCHEDULER_PATH), "{output:?}");
    guest
        .run_script(&format!(
            "mount -o remount,bind,rw /sys; echo none >{SCHEDULER_PATH}
            mount -o remount,bind,ro /sys"
        ))
        .await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await.terminate().await;
}

#[tokio::test]
async fn resume_that_cannot_disable_the_scheduler_is_refused_and_loses_no_write() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let address = &cluster.servers[0].nbd_address;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    guest
        .run_script(&format!(
            "echo retained | dd of=/dev/nbd0 bs=4K conv=sync oflag=direct status=none
            echo mq-deadline >{SCHEDULER_PATH}; kill -KILL $(<gateway.pid)"
        ))
        .await;
    gateway.wait_for_exit().await;
    guest
        .run_script(
            "mount -o remount,bind,ro /sys
            (echo pending | dd of=/dev/nbd0 bs=4K seek=1 conv=sync oflag=direct; touch written) &>/dev/null &",
        )
        .await;
    let script = format!("timeout 60 snapdisk attach {ARGUMENTS} --server {address}");
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains(SCHEDULER_PATH), "{output:?}");

    guest.run_script("[[ ! -e written ]]; mount -o remount,bind,rw /sys").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    let script = format!(
        r"grep -qF '[none]' {SCHEDULER_PATH}; until [[ -e written ]]; do sleep 0.1; done
        dd if=/dev/nbd0 bs=4K count=2 iflag=direct status=none | tr -d '\0'"
    );
    assert_eq!(guest.run_script(&script).await, "retained\npending\n");
    gateway.terminate().await;
}

#[tokio::test]
async fn reload_that_cannot_disable_the_scheduler_stops_serving_and_loses_no_write() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    gateway.format_and_mount().await;
    let script = format!(
        "echo retained >mount/file; echo mq-deadline >{SCHEDULER_PATH}
        mount -o remount,bind,ro /sys; snapdisk reload"
    );
    let output = guest.try_run_script(&script).await;
    assert!(output.exit_code == 1 && output.text.contains("has exited"), "{output:?}");
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains(SCHEDULER_PATH), "{log}");

    guest.run_script("mount -o remount,bind,rw /sys").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "retained\n");
}

#[tokio::test]
async fn attach_raises_only_the_kernels_default_readahead() {
    const READAHEAD_PATH: &str = "/sys/block/nbd0/queue/read_ahead_kb";
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    for (initial_kib, expected_kib) in [(128, "2048\n"), (256, "256\n")] {
        guest.run_script(&format!("echo {initial_kib} >{READAHEAD_PATH}")).await;
        let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
        assert_eq!(guest.run_script(&format!("cat {READAHEAD_PATH}")).await, expected_kib);
        gateway.terminate().await;
    }
}

#[tokio::test]
async fn attach_raises_the_default_readahead_of_linux_6_12() {
    let guest = Guest::boot_linux_6_12().await;
    let cluster = start_cluster(1, "").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, ARGUMENTS).await;
    assert_eq!(guest.run_script("cat /sys/block/nbd0/queue/read_ahead_kb").await, "2048\n");
}
