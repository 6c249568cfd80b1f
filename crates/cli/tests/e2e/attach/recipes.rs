//! Runs the commands of `docs/recipes.md`.

use std::path::Path;
use std::process::Command;

use super::handover::{count_guest_writes, install_writer};
use super::start_cluster;
use crate::harness::{
    Cluster, Process, create_qemu_command, get_repository, run_command, wait_until,
};

/// Returns the shell blocks of the section whose heading contains `title`.
fn read_recipe(title: &str) -> Vec<String> {
    let manual = std::fs::read_to_string(get_repository().join("docs/recipes.md")).unwrap();
    let section = manual.split("\n## ").find(|it| it.lines().next().unwrap().contains(title));
    let blocks = section.unwrap().split("```sh\n").skip(1);
    blocks.map(|block| block.split_once("```").unwrap().0.to_owned()).collect()
}

fn create_shell_command(cluster: &Cluster, script: &str) -> Command {
    let snapdisk = cluster.create_command(&[]);
    let binary_directory = Path::new(snapdisk.get_program()).parent().unwrap();
    let mut command = Command::new("bash");
    command
        .args(["-euo", "pipefail", "-c", script])
        .envs(snapdisk.get_envs().filter_map(|(name, value)| Some((name, value?))))
        .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
        .current_dir(cluster.get_directory());
    command
}

async fn run_script(cluster: &Cluster, script: &str) -> String {
    run_command(create_shell_command(cluster, script)).await.expect_success()
}

#[tokio::test]
async fn template_from_a_container_image_keeps_content_owners_and_modes() {
    let cluster = start_cluster(1, "").await;
    let create_archive = "mkdir -p image/bin; head -c 3M /dev/urandom >image/bin/tool
        ln -s tool image/bin/alias
        tar --create --file rootfs.tar --directory image --owner 0 --group 0 --mode 4755 .";
    run_script(&cluster, create_archive).await;
    run_script(&cluster, &read_recipe("container image")[0]).await;
    let inspect_fork = "snapdisk volume export workspace-1 fork.raw; e2fsck -fn fork.raw
        debugfs -R 'cat /bin/tool' fork.raw | cmp image/bin/tool
        debugfs -R 'stat /bin/tool' fork.raw; debugfs -R 'stat /bin/alias' fork.raw";
    let output = run_script(&cluster, inspect_fork).await;
    for expected in ["Mode:  04755", "User:     0", "Fast link dest: \"tool\""] {
        assert!(output.contains(expected), "expected {expected:?}: {output}");
    }
}

#[tokio::test]
async fn template_from_qcow2_includes_its_backing_file() {
    let cluster = start_cluster(1, "").await;
    let create_image =
        "qemu-img create -f qcow2 base.qcow2 1G; qemu-io -c 'write -P 1 0 3M' base.qcow2
        qemu-img create -f qcow2 -F qcow2 -b base.qcow2 debian.qcow2
        qemu-io -c 'write -P 2 1M 512' -c 'write -P 3 1023M 1M' debian.qcow2";
    run_script(&cluster, create_image).await;
    run_script(&cluster, &read_recipe("qcow2")[0]).await;
    let fork = cluster.create_client().get_volume("machine-1").await.unwrap();
    assert_eq!((fork.size_bytes, fork.sector_size_bytes), (20 << 30, Some(512)));
    run_script(&cluster, &format!("qemu-img compare -F raw debian.qcow2 {}", fork.uri)).await;
}

#[tokio::test]
async fn guest_writes_through_the_storage_daemon_across_a_resume() {
    let cluster = start_cluster(1, "").await;
    install_writer(&cluster).await;
    let directory = cluster.get_directory().join("machine");
    let blocks = read_recipe("qemu-storage-daemon");
    let [attach, daemon, machine] =
        [0, 1, 2].map(|index| blocks[index].replace("/run/machine", directory.to_str().unwrap()));
    let spawn_script = |name, script: &str| {
        Process::spawn(name, create_shell_command(&cluster, &format!("exec {script}")))
    };

    let (prepare, attach) = attach.split_once('\n').unwrap();
    run_script(&cluster, prepare).await;
    let mut gateway = spawn_script("gateway", attach);
    let uri: snapdisk_nbd::NbdUri = gateway.wait_for_line("nbd+unix").await.parse().unwrap();
    let mut daemon = spawn_script("daemon", &daemon.replace("work+TOKEN", &uri.export_name));
    wait_until("the daemon listens", async || {
        assert!(daemon.is_running(), "the daemon has exited");
        directory.join("disk.sock").exists()
    })
    .await;
    let console_path = directory.join("console");
    let mut command = create_qemu_command();
    command.args(machine.split_whitespace().skip(1).filter(|word| *word != "\\"));
    command.args(["-debugcon", &format!("file:{}", console_path.display())]);
    let mut machine = Process::spawn("machine", command);
    let mut wait_for_writes = async || {
        let expected = count_guest_writes(&console_path) + 50;
        wait_until("the guest writes", async || {
            assert!(machine.is_running(), "QEMU has exited");
            count_guest_writes(&console_path) >= expected
        })
        .await;
    };
    wait_for_writes().await;
    gateway.respawn();
    wait_for_writes().await;
    for mut process in [machine, daemon, gateway] {
        assert!(process.terminate().await.success());
    }
}
