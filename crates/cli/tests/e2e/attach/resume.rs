//! Kills and reloads of a gateway under load.

mod interruptions;
mod reload;
mod retained_writes;

use std::process::Command;
use std::time::Duration;

use snapdisk_runtime::system::create_runtime;
use tokio::time::{sleep, timeout};

use super::device::GuestGateway;
use super::socket::{Attachment, attach_volume, expect_chunk, write_chunk};
use super::{Fault, VOLUME_BYTES, inject_fault, start_cluster};
use crate::harness::{Cluster, Guest, PortRange, Process, QemuClient, run_command, wait_until};
use crate::kernel::{EXT4, Filesystem, SAVE_FILE, XFS};

fn get_round_count() -> usize {
    std::env::var("RESUME_ROUND_COUNT").map_or(6, |count| count.parse().unwrap())
}

pub const WAIT_FOR_PROGRESS: &str = "target=$(($(wc -l <sums) + 2))
    until (($(wc -l <sums) >= target)); do [[ ! -e failed ]] || { cat load.log; exit 1; }; sleep 0.05; done
    sleep 0.0$RANDOM";

/// Sets `delay` to a random part of the duration of the last reload, in seconds.
const DRAW_DELAY: &str = "delay=$(($(<reload-microseconds) * RANDOM / 32768 + 1))e-6";

pub async fn start_load(guest: &Guest, device: &str, filesystem: &Filesystem) {
    let format_command = filesystem.format_command;
    guest
        .run_script(&format!(
            "{SAVE_FILE}
            {format_command} {device}; mkdir mount; mount {device} mount; cd mount; touch /run/sums
            repeat() {{ for ((index = 0; ; index++)); do $1; [[ ! -e /run/stop ]] || return 0; done; }}
            add_file() {{ save_file saved-$index 30000 >>/run/sums; }}
            overwrite_file() {{
                head -c 1M /dev/urandom >/run/data
                dd if=/run/data of=data bs=256K oflag=direct conv=notrunc status=none
                dd if=data bs=1M iflag=direct status=none | cmp - /run/data
            }}
            set -E; trap 'touch /run/stop /run/failed' ERR
            (repeat add_file & repeat overwrite_file & cd /; wait; touch /run/ended) &>/run/load.log &"
        ))
        .await;
}

pub async fn stop_and_check_load(guest: &Guest, device: &str, filesystem: &Filesystem) {
    let check_command = filesystem.check_command;
    guest
        .run_script(&format!(
            "touch stop; until [[ -e ended ]]; do sleep 0.1; done; cat load.log; [[ ! -e failed ]]
            umount mount; echo 3 >/proc/sys/vm/drop_caches; {check_command} {device}
            mount {device} mount; cmp data mount/data
            (cd mount; sha256sum --check --strict --quiet /run/sums); umount mount
            if busybox dmesg | grep 'I/O error'; then exit 1; fi"
        ))
        .await;
}

/// Runs `reload`, in every fifth round together with a change of the volume's owner.
async fn run_with_failover(cluster: &mut Cluster, round: usize, reload: impl Future) {
    let faults = [Fault::Kill, Fault::PausePastLease, Fault::Terminate, Fault::Move];
    let failover = async {
        if round % 5 == 3 {
            sleep(draw_delay()).await;
            inject_fault(cluster, faults[round / 5 % faults.len()]).await;
        }
    };
    tokio::join!(reload, failover);
}

fn draw_delay() -> Duration {
    create_runtime().random_duration(Duration::from_millis(50))
}

async fn run_restarts(filesystem: &Filesystem) {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(2, "").await;
    let mut gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let device = gateway.device.clone();
    start_load(&guest, &device, filesystem).await;
    let reload = format!(
        "{WAIT_FOR_PROGRESS}; start=${{EPOCHREALTIME/.}}; snapdisk reload work
        echo $((${{EPOCHREALTIME/.}} - start)) >reload-microseconds"
    );
    let kill = "kill -KILL $(<gateway.pid)";
    let kill_during_reload =
        format!("{DRAW_DELAY}; snapdisk reload work & sleep $delay; {kill}; kill $! || true; wait");
    let kill_during_resume = format!(
        "{DRAW_DELAY}; snapdisk attach work --server {} & sleep $delay; kill -KILL $!; wait",
        cluster.servers[0].nbd_address
    );
    for round in 0..get_round_count() {
        run_with_failover(&mut cluster, round, guest.run_script(&reload)).await;
        let kill = if round % 3 == 2 { &kill_during_reload } else { kill };
        guest.run_script(&format!("{WAIT_FOR_PROGRESS}; {kill}")).await;
        gateway.wait_for_exit().await;
        if round % 5 == 1 {
            inject_fault(&mut cluster, Fault::Kill).await;
        }
        if round % 2 == 1 {
            guest.run_script(&kill_during_resume).await;
        }
        gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
        assert_eq!(gateway.device, device);
        println!("round {round} passed");
    }
    stop_and_check_load(&guest, &device, filesystem).await;
    gateway.terminate().await;
}

#[tokio::test]
async fn ext4_survives_gateway_kills_and_reloads() {
    run_restarts(&EXT4).await;
}

#[tokio::test]
async fn xfs_survives_gateway_kills_and_reloads() {
    run_restarts(&XFS).await;
}

async fn reload_socket_gateway(cluster: &mut Cluster, round: usize) {
    let command = cluster.create_command(&["reload", "work"]);
    run_with_failover(cluster, round, async { run_command(command).await.expect_success() }).await;
}

async fn restart_socket_gateway(cluster: &mut Cluster, attachment: &mut Attachment, round: usize) {
    if round % 3 == 2 {
        let _ = timeout(draw_delay(), cluster.run_cli("reload work")).await;
    }
    attachment.process.kill();
    if round % 5 == 1 {
        inject_fault(cluster, Fault::Kill).await;
    }
    attachment.process.respawn();
    if round % 2 == 1 {
        sleep(draw_delay()).await;
        attachment.process.respawn();
    }
    println!("round {round} passed");
}

#[tokio::test]
async fn qemu_survives_gateway_kills_and_reloads() {
    const RANGE_COUNT: usize = (VOLUME_BYTES >> 16) as usize;
    let mut cluster = start_cluster(2, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let mut qemu = QemuClient::start(&attachment.uri.address, &attachment.uri.export_name, 60);
    let format_range =
        |index: usize| format!("-P {} {}K 64K", index % 255 + 1, index % RANGE_COUNT * 64);
    qemu.run_command("read 0 4K").await.unwrap();
    let step_count = 2 * get_round_count();
    for step in 0..step_count {
        let write = async {
            for index in step * 20..(step + 1) * 20 {
                qemu.run_command(&format!("write {}", format_range(index))).await.unwrap();
            }
        };
        let restart = async {
            sleep(create_runtime().random_duration(Duration::from_millis(20))).await;
            match step % 2 {
                0 => reload_socket_gateway(&mut cluster, step / 2).await,
                _ => restart_socket_gateway(&mut cluster, &mut attachment, step / 2).await,
            }
        };
        tokio::join!(write, restart);
        let checked_count = if step + 1 == step_count { RANGE_COUNT } else { 60 };
        for index in (0..(step + 1) * 20).rev().take(checked_count) {
            qemu.run_command(&format!("read {}", format_range(index))).await.unwrap();
        }
    }
}

/// `qemu-nbd` stands for a virtual machine: it has the same block layer and reconnecting client.
#[tokio::test]
async fn ext4_behind_qemu_survives_kills_and_reloads() {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(2, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let ports = PortRange::reserve();
    let address = ports.get_address(0);
    let (host, port) = address.split_once(':').unwrap();
    let mut command = Command::new("qemu-nbd");
    command.args(["--persistent", "--cache=writeback", "--bind", host, "--port", port]);
    command.arg("--image-opts").arg(format!(
        "driver=nbd,server.type=unix,server.path={},export={},reconnect-delay=60",
        cluster.get_directory().join("s").display(),
        attachment.uri.export_name
    ));
    let _qemu = Process::spawn("qemu-nbd", command);
    wait_until("qemu-nbd listens", async || tokio::net::TcpStream::connect(&address).await.is_ok())
        .await;
    guest.connect_device("/dev/nbd0", &address, "").await;
    start_load(&guest, "/dev/nbd0", &EXT4).await;
    for round in 0..get_round_count() {
        guest.run_script(WAIT_FOR_PROGRESS).await;
        reload_socket_gateway(&mut cluster, round).await;
        guest.run_script(WAIT_FOR_PROGRESS).await;
        restart_socket_gateway(&mut cluster, &mut attachment, round).await;
    }
    stop_and_check_load(&guest, "/dev/nbd0", &EXT4).await;
}

#[tokio::test]
async fn idle_gateway_frees_its_buffer_and_damaged_state_is_not_resumed() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let path = list_state_directories(&cluster)[0].join("writes");
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    client.flush().await.unwrap();
    wait_until("only the header remains", async || path.metadata().unwrap().len() == 4096).await;

    write_chunk(&client, 0, 2).await;
    attachment.process.kill();
    let mut content = std::fs::read(&path).unwrap();
    content[3] ^= 1;
    std::fs::write(&path, content).unwrap();
    attachment.process.respawn();
    wait_until("the resume is refused", async || {
        attachment.process.read_stderr().contains("the saved state is invalid")
    })
    .await;
}

#[tokio::test]
async fn forced_attach_resumes_unless_its_attachment_has_ended() {
    let mut cluster = start_cluster(2, "").await;
    let arguments = "work --socket s --force";
    let mut first = attach_volume(&cluster, arguments).await;
    write_chunk(&first.connect_client().await, 0, 1).await;
    first.process.kill();
    inject_fault(&mut cluster, Fault::Kill).await;
    let mut second = attach_volume(&cluster, arguments).await;
    assert_eq!(second.uri.export_name, first.uri.export_name);
    expect_chunk(&second.connect_client().await, 0, 1).await;

    second.process.kill();
    attach_volume(&cluster, "work --socket other --force").await.process.kill();
    assert_ne!(attach_volume(&cluster, arguments).await.uri.export_name, first.uri.export_name);
}

fn list_state_directories(cluster: &Cluster) -> Vec<std::path::PathBuf> {
    let entries = std::fs::read_dir(cluster.get_directory().join("state")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn resume_asks_the_api_if_the_saved_servers_are_gone() {
    let cluster = start_cluster(1, "").await;
    let mut first = attach_volume(&cluster, "work --socket s").await;
    first.process.kill();
    let (path, ports) =
        (list_state_directories(&cluster)[0].join("record.json"), PortRange::reserve());
    let record = std::fs::read_to_string(&path).unwrap();
    let address = &cluster.servers[0].nbd_address;
    assert!(record.contains(address), "{record}");
    std::fs::write(&path, record.replace(address, &ports.get_address(0))).unwrap();
    let second = attach_volume(&cluster, "work --socket s").await;
    assert_eq!(second.uri.export_name, first.uri.export_name);
}

#[tokio::test]
async fn state_with_a_damaged_record_is_not_resumed_and_can_be_freed() {
    let cluster = start_cluster(1, "").await;
    attach_volume(&cluster, "work --socket s").await.process.kill();
    std::fs::write(list_state_directories(&cluster)[0].join("record.json"), "{").unwrap();
    cluster.run_cli("attach work --socket s").await.expect_failure("is attached by");
    cluster.run_cli("host free --all").await.expect_success();
    assert!(list_state_directories(&cluster).is_empty());
}
