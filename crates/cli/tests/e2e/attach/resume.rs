//! Kills and reloads of a gateway under load.

use std::time::Duration;

use snapdisk_runtime::system::create_runtime;

use super::device::GuestGateway;
use super::socket::{attach_volume, write_chunk};
use super::{Fault, inject_fault, start_cluster};
use crate::harness::{Guest, QemuClient, wait_until};
use crate::kernel::{EXT4, Filesystem, SAVE_FILE, XFS};

fn get_round_count() -> usize {
    std::env::var("RESUME_ROUND_COUNT").map_or(6, |count| count.parse().unwrap())
}

async fn run_restarts(filesystem: &Filesystem) {
    let guest = Guest::boot().await;
    let mut cluster = start_cluster(2, "").await;
    let mut gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let (device, Filesystem { format_command, check_command }) =
        (gateway.device.clone(), filesystem);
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
    let wait_for_progress = "target=$(($(wc -l <sums) + 2))
        until (($(wc -l <sums) >= target)); do [[ ! -e failed ]] || { cat load.log; exit 1; }; sleep 0.05; done
        sleep 0.0$RANDOM";
    for round in 0..get_round_count() {
        guest.run_script(&format!("{wait_for_progress}; snapdisk reload work")).await;
        guest.run_script(&format!("{wait_for_progress}; kill -KILL $(<gateway.pid)")).await;
        gateway.wait_for_exit().await;
        if round % 5 == 1 {
            inject_fault(&mut cluster, Fault::Kill).await;
        }
        gateway = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
        assert_eq!(gateway.device, device);
    }
    guest
        .run_script(&format!(
            "touch stop; until [[ -e ended ]]; do sleep 0.1; done; cat load.log; [[ ! -e failed ]]
            umount mount; echo 3 >/proc/sys/vm/drop_caches; {check_command} {device}
            mount {device} mount; cmp data mount/data
            (cd mount; sha256sum --check --strict --quiet /run/sums); umount mount
            if busybox dmesg | grep 'I/O error'; then exit 1; fi"
        ))
        .await;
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

#[tokio::test]
async fn qemu_survives_gateway_kills_and_reloads() {
    let mut cluster = start_cluster(2, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let mut qemu = QemuClient::start(&attachment.uri.address, &attachment.uri.export_name, 60);
    let format_range = |index: usize| format!("-P {} {}K 64K", index % 255 + 1, index * 64);
    qemu.run_command("read 0 4K").await.unwrap();
    for round in 0..2 * get_round_count() {
        let write = async {
            for index in round * 20..(round + 1) * 20 {
                qemu.run_command(&format!("write {}", format_range(index))).await.unwrap();
            }
        };
        let restart = async {
            tokio::time::sleep(create_runtime().random_duration(Duration::from_millis(20))).await;
            if round % 2 == 0 {
                return drop(cluster.run_cli("reload work").await.expect_success());
            }
            attachment.process.kill();
            if round % 10 == 1 {
                inject_fault(&mut cluster, Fault::Kill).await;
            }
            attachment.process.respawn();
        };
        tokio::join!(write, restart);
        for index in round.saturating_sub(2) * 20..(round + 1) * 20 {
            qemu.run_command(&format!("read {}", format_range(index))).await.unwrap();
        }
    }
}

#[tokio::test]
async fn idle_gateway_frees_its_buffer_and_damaged_state_is_not_resumed() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let mut entries = std::fs::read_dir(cluster.get_directory().join("state")).unwrap();
    let path = entries.next().unwrap().unwrap().path().join("writes");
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
