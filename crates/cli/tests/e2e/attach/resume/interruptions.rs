//! Signals and successors while a gateway starts, reloads or exits.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use tokio::time::sleep;

use crate::attach::device::GuestGateway;
use crate::attach::device_operations::CLOSE_DEVICE_SOCKET;
use crate::attach::socket::{attach_volume, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, Guest, Process, wait_until};

/// Returns a paused gateway, whose attachment the server has started.
async fn pause_starting_gateway(cluster: &Cluster) -> Process {
    cluster.set_store_faults(json!({"latency": "100ms"})).await;
    let command = cluster.create_command(&["attach", "work", "--socket", "s"]);
    let mut gateway = Process::spawn("gateway", command);
    // The gateway runs only for less than the latency at a time, so it does not see the reply.
    wait_until("the attachment has started", async || {
        gateway.resume();
        sleep(Duration::from_millis(80)).await;
        gateway.pause();
        sleep(Duration::from_secs(1)).await;
        cluster.servers[0].process.read_stderr().contains("an attachment started")
    })
    .await;
    gateway
}

#[tokio::test]
async fn second_signal_during_the_start_does_not_block_the_volume() {
    check_failed_start(&[Signal::TERM, Signal::INT], "interrupted before the gateway").await;
}

#[tokio::test]
async fn timeout_of_the_start_does_not_block_the_volume() {
    check_failed_start(&[], "no server completed the attach").await;
}

async fn check_failed_start(signals: &[Signal], expected_error: &str) {
    let mut cluster = start_cluster(1, "").await;
    let mut gateway = pause_starting_gateway(&cluster).await;
    cluster.servers[0].process.pause();
    for &signal in signals {
        gateway.send_signal(signal);
    }
    gateway.resume();
    gateway.wait_for_exit().await;
    assert!(gateway.read_stderr().contains(expected_error));
    cluster.servers[0].process.resume();
    attach_volume(&cluster, "work --socket s").await;
}

#[tokio::test]
async fn signal_during_the_start_does_not_block_the_volume() {
    for signal in [Signal::TERM, Signal::KILL] {
        let cluster = start_cluster(1, "").await;
        let mut gateway = pause_starting_gateway(&cluster).await;
        gateway.send_signal(signal);
        if signal == Signal::TERM {
            gateway.resume();
        }
        gateway.wait_for_exit().await;
        let volume = cluster.create_client().get_volume("work").await.unwrap();
        assert_eq!(volume.attachment.is_some(), signal == Signal::KILL);
        attach_volume(&cluster, "work --socket s").await;
    }
}

#[tokio::test]
async fn replaced_gateway_leaves_the_socket_of_its_successor() {
    let cluster = start_cluster(1, "").await;
    let mut first = attach_volume(&cluster, "work --socket s").await;
    first.process.pause();
    let path = cluster.get_directory().join("s");
    fs::remove_file(&path).unwrap();
    let mut second = attach_volume(&cluster, "work --socket s --force").await;
    first.process.resume();
    first.process.wait_for_exit().await;
    second.connect_client().await.disconnect().await;
    assert!(second.process.terminate().await.success() && !path.exists());
}

#[tokio::test]
async fn reload_needs_neither_the_socket_file_nor_its_directory() {
    let cluster = start_cluster(1, "").await;
    let directory = cluster.get_directory().join("sockets");
    fs::create_dir(&directory).unwrap();
    let attachment = attach_volume(&cluster, "work --socket sockets/s").await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    fs::remove_dir_all(directory).unwrap();
    cluster.run_cli("reload work").await.expect_success();
    expect_chunk(&client, 0, 1).await;
}

/// The interval between a handler and the `exec` is too short to aim a signal at.
#[tokio::test]
async fn no_thread_can_consume_a_termination_signal_before_a_reload() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    write_chunk(&attachment.connect_client().await, 0, 1).await;
    let process = procfs::process::Process::new(attachment.process.get_pid().cast_signed());
    let expected_mask = 1 << (libc::SIGTERM - 1) | 1 << (libc::SIGINT - 1);
    for status in process.unwrap().tasks().unwrap().flatten().filter_map(|it| it.status().ok()) {
        assert_eq!(status.sigblk & expected_mask, expected_mask, "thread {}", status.name);
    }
    attachment.process.send_signal(Signal::INT);
    assert!(attachment.process.wait_for_exit().await.success());
}

#[tokio::test]
async fn socket_that_the_driver_closes_is_replaced() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    gateway.format_and_mount().await;
    let script = format!(
        "head -c 1M /dev/urandom >data; cp data mount/
{CLOSE_DEVICE_SOCKET}
until grep -q 'without DISC' gateway.log; do [[ ! -e gateway.exit ]]; sleep 0.1; done
sync mount/data; dd if=mount/data bs=1M iflag=direct | cmp data"
    );
    guest.run_script(&script).await;
    gateway.terminate().await;
}

#[tokio::test]
async fn gateway_that_is_killed_during_its_write_back_can_be_resumed() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let arguments = "work --device /dev/nbd0";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    gateway.format_and_mount().await;
    guest
        .run_script(
            "mount -o remount,noinit_itable,commit=600 mount; sync
            head -c 1M /dev/urandom >data; cp data mount/",
        )
        .await;
    cluster.servers[0].process.pause();
    guest
        .run_script(
            "kill $(<gateway.pid)
            until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done
            kill -KILL $(<gateway.pid)",
        )
        .await;
    gateway.wait_for_exit().await;
    cluster.servers[0].process.resume();
    GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    guest.run_script("sync mount/data; dd if=mount/data bs=1M iflag=direct | cmp data").await;
}

#[tokio::test]
async fn second_signal_frees_a_device_whose_write_buffer_is_full() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(1, "").await;
    let read_timeout = async || guest.run_script("cat /sys/block/nbd0/queue/io_timeout").await;
    let original_timeout = read_timeout().await;
    let arguments = "work --device /dev/nbd0 --write-buffer 1MiB";
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, arguments).await;
    // The first open scans the partitions.
    guest.run_script("head -c 1 /dev/nbd0 >/dev/null").await;
    cluster.servers[0].process.pause();
    guest
        .run_script(
            "dd if=/dev/zero of=/dev/nbd0 bs=16M count=1 oflag=direct &>/dev/null &
            until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.05; done
            for _ in 1 2; do sleep 2; kill $(<gateway.pid); done",
        )
        .await;
    let (exit_code, log) = gateway.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("interrupted"), "{log}");
    assert_eq!(read_timeout().await, original_timeout);
}
