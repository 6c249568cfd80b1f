//! What a reload passes on, and reloads that fail.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use rustix::process::Signal;
use tokio::net::UnixStream;

use crate::attach::device::GuestGateway;
use crate::attach::socket::{Attachment, attach_volume, connect_client, expect_chunk, write_chunk};
use crate::attach::start_cluster;
use crate::harness::{Cluster, Guest, Process};

#[tokio::test]
async fn connections_and_export_record_survive_reloads() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let clients = join_all([0; 3].map(|_| connect_client(&attachment.uri.address, ""))).await;
    let _incomplete_handshake =
        UnixStream::connect(cluster.get_directory().join("s")).await.unwrap();
    let is_done = &AtomicBool::new(false);
    let loads = (0..).zip(clients).map(async |(index, client)| {
        let client = client.unwrap();
        for value in (1..=255).cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
            let chunks = 8 * index..8 * (index + 1);
            join_all(chunks.clone().map(|chunk| write_chunk(&client, chunk, value))).await;
            join_all(chunks.map(|chunk| expect_chunk(&client, chunk, value))).await;
        }
        client.disconnect().await;
    });
    let reloads = async {
        for _ in 0..10 {
            cluster.run_cli("reload work").await.expect_success();
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(join_all(loads), reloads);
    assert!(attachment.process.terminate().await.success());
    assert_eq!(attachment.process.read_stderr().matches("resumed the attachment").count(), 10);
    assert!(!cluster.get_directory().join("s.export").exists());
}

/// The gateway reloads the program that [`install_program`] writes.
async fn attach_with_installed_program(cluster: &Cluster) -> Attachment {
    let mut command = cluster.create_command(&["attach", "work", "--socket", "s"]);
    command.arg0("./program");
    let mut process = Process::spawn("gateway", command);
    let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
    Attachment { process, uri }
}

fn install_program(cluster: &Cluster, prologue: &str) {
    let (path, snapdisk) =
        (cluster.get_directory().join("program"), env!("CARGO_BIN_EXE_snapdisk"));
    fs::write(&path, format!("#!/bin/bash\n{prologue}\nexec -a ./program {snapdisk} \"$@\"\n"))
        .unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

#[tokio::test]
async fn failed_reload_is_reported_and_the_gateway_continues() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_with_installed_program(&cluster).await;
    let client = attachment.connect_client().await;
    for (value, (prologue, expected_text)) in (1..).zip([
        ("echo 0; exit", "cannot resume this gateway"),
        ("[[ $1 != attach ]] || set -- \"$@\" --new-option", "--new-option"),
        ("[[ $1 != attach ]] || /bin/rm program", "cannot execute"),
    ]) {
        write_chunk(&client, 0, value).await;
        install_program(&cluster, prologue);
        cluster.run_cli("reload work").await.expect_failure(expected_text);
        attachment.process.send_signal(Signal::PIPE);
        expect_chunk(&client, 0, value).await;
    }
    assert!(attachment.process.terminate().await.success());
}

#[tokio::test]
async fn sigterm_during_a_reload_detaches_cleanly() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_with_installed_program(&cluster).await;
    let pid = attachment.process.get_pid();
    install_program(&cluster, &format!("[[ $$ != {pid} ]] || kill -TERM $$"));
    cluster.run_cli("reload work").await;
    assert!(attachment.process.wait_for_exit().await.success());
    assert_eq!(cluster.create_client().get_volume("work").await.unwrap().attachment, None);
}

#[tokio::test]
async fn reload_succeeds_although_the_state_directory_is_full() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    guest.run_script("mkdir state; mount -t tmpfs -o size=400K,mode=700 tmpfs state").await;
    let gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work --state-dir state").await;
    let device = &gateway.device;
    guest
        .run_script(&format!(
            "head -c 2M /dev/urandom >data; dd if=data of={device} bs=64K oflag=direct
            if cat /dev/zero >state/filler; then exit 1; fi
            snapdisk reload work --state-dir state; grep 'is full' gateway.log
            dd if={device} bs=2M count=1 iflag=direct | cmp data"
        ))
        .await;
    gateway.terminate().await;
}

#[tokio::test]
async fn host_free_during_a_reload_leaves_the_gateway_running() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_with_installed_program(&cluster).await;
    let (client, pid) = (attachment.connect_client().await, attachment.process.get_pid());
    write_chunk(&client, 0, 1).await;
    let snapdisk = env!("CARGO_BIN_EXE_snapdisk");
    install_program(&cluster, &format!("[[ $$ != {pid} ]] || {snapdisk} host free --all >freed"));
    cluster.run_cli("reload work").await.expect_success();
    let report = fs::read_to_string(cluster.get_directory().join("freed")).unwrap();
    assert_eq!(report, "Nothing to free.\n");
    expect_chunk(&client, 0, 1).await;
    assert!(attachment.process.terminate().await.success());
}
