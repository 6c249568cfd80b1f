//! A gateway outlives its terminal, the readers of its output, and a limit on locked memory.

use std::io::{PipeReader, PipeWriter, Write, pipe};
use std::process::{Command, Stdio};

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;
use tokio::time::timeout;

use super::device::GuestGateway;
use super::socket::{attach_volume, connect_client, expect_chunk, write_chunk};
use super::start_cluster;
use crate::harness::{Cluster, Guest, HANG_TIMEOUT, wait_until};

#[tokio::test]
async fn incidental_signals_end_no_service() {
    let mut cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    let mut processes =
        [&mut attachment.process, &mut cluster.servers[0].process, &mut cluster.store];
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2, Signal::XFSZ, Signal::TTOU] {
        processes.iter_mut().for_each(|process| process.send_signal(signal));
    }
    timeout(HANG_TIMEOUT, expect_chunk(&client, 0, 1)).await.unwrap();
    for process in processes {
        assert!(process.terminate().await.success());
    }
}

fn spawn_with_output(command: Command, stdout: Stdio, stderr: Stdio) -> Child {
    let mut command = tokio::process::Command::from(command);
    command.stdout(stdout).stderr(stderr).kill_on_drop(true).spawn().unwrap()
}

/// Requires that a gateway with this output serves a client and detaches cleanly.
async fn check_gateway_with_output(cluster: &Cluster, stdout: Stdio, stderr: Stdio) {
    let command = cluster.create_command(&["attach", "work", "--socket", "s"]);
    let mut gateway = spawn_with_output(command, stdout, stderr);
    let socket = cluster.get_directory().join("s");
    wait_until("the volume is attached", async || {
        assert_eq!(gateway.try_wait().unwrap(), None);
        cluster.create_client().get_volume("work").await.unwrap().attachment.is_some()
    })
    .await;
    let use_and_detach = async {
        let client = connect_client(&format!("unix:{}", socket.display()), "").await.unwrap();
        write_chunk(&client, 0, 1).await;
        client.disconnect().await;
        let pid = Pid::from_raw(gateway.id().unwrap().cast_signed()).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        assert!(gateway.wait().await.unwrap().success());
    };
    timeout(HANG_TIMEOUT, use_and_detach).await.unwrap();
}

#[tokio::test]
async fn gateway_serves_although_its_output_is_closed() {
    let cluster = start_cluster(1, "").await;
    let create_closed_pipe = || pipe().unwrap().1.into();
    check_gateway_with_output(&cluster, create_closed_pipe(), create_closed_pipe()).await;
}

fn create_full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

#[tokio::test]
async fn gateway_serves_although_the_reader_of_its_log_has_stopped() {
    let cluster = start_cluster(1, "").await;
    let (_reader, writer) = create_full_pipe();
    check_gateway_with_output(&cluster, Stdio::null(), writer.into()).await;
}

#[tokio::test]
async fn unsynced_file_survives_the_closing_of_the_gateways_terminal() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(2, "").await;
    let address = &cluster.servers[0].nbd_address;
    guest
        .run_script(&format!(
            "mkdir -p /dev/pts mount; mount -t devpts devpts /dev/pts
            command='echo $$ >gateway.pid; exec snapdisk attach work --device /dev/nbd0 --server {address}'
            script --flush --command \"$command\" terminal.log &>/dev/null &
            until grep -qs ^/dev/nbd0 terminal.log; do sleep 0.1; done
            mkfs.ext4 -q /dev/nbd0; mount /dev/nbd0 mount; echo unsynced >mount/file
            kill -KILL $!; wait $! || true"
        ))
        .await;
    // The gateway logs the move to the closed terminal.
    super::inject_fault(&mut cluster, super::Fault::Move).await;
    guest.run_script("grep -q VmRSS /proc/$(<gateway.pid)/status; kill $(<gateway.pid)").await;
    guest
        .run_script(
            "while grep -qs VmRSS /proc/$(<gateway.pid)/status; do sleep 0.1; done; umount mount",
        )
        .await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work").await.check_and_remount().await;
    assert_eq!(guest.run_script("cat mount/file").await, "unsynced\n");
}

/// Only a resume runs without these capabilities.
#[tokio::test]
async fn gateway_may_allocate_more_than_its_limit_on_locked_memory() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    cluster.set_store_faults(serde_json::json!({ "latency": "200ms" })).await;
    let address = &cluster.servers[0].nbd_address;
    guest
        .run_script(&format!(
            "snapdisk attach work --server {address} >first &
            until [[ -s first ]]; do kill -0 $!; sleep 0.1; done
            kill -KILL $!; wait $! || true
            prlimit --memlock=$((64 << 20)) setpriv --bounding-set -ipc_lock,-sys_resource \
                snapdisk attach work --server {address} >device &
            gateway=$!
            until [[ -s device ]]; do kill -0 $gateway; sleep 0.1; done
            dd if=<(yes) of=$(<device) bs=32M count=5 iflag=fullblock oflag=direct &
            wait -n $gateway $!
            kill $gateway; wait $gateway"
        ))
        .await;
}
