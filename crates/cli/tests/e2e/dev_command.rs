//! `snapdisk dev`.

use std::net::TcpStream;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{
    PortRange, Process, create_snapdisk_command, run_command, run_qemu_io, wait_until,
};

const PORT_COUNT: u16 = 7;

struct DevSetup {
    directory: TempDir,
    ports: PortRange,
}

impl DevSetup {
    fn create() -> Self {
        Self { directory: TempDir::new().unwrap(), ports: PortRange::reserve() }
    }

    fn create_command(&self) -> Command {
        let mut command = create_snapdisk_command(&["dev", "--store-latency", "1ms"]);
        command.args(["--base-port", &self.ports.first_port.to_string()]);
        command.arg("--data-dir").arg(self.directory.path()).env_clear();
        command
    }

    async fn start(&self) -> Process {
        let mut dev = Process::spawn("dev", self.create_command());
        dev.wait_for_line("Ready.").await;
        dev
    }

    fn is_any_port_open(&self) -> bool {
        (0..PORT_COUNT).any(|index| TcpStream::connect(self.ports.get_address(index)).is_ok())
    }
}

/// Runs a command against the API URLs that `dev` printed.
async fn run_cli_json(dev: &mut Process, arguments: &[&str]) -> Value {
    let line = dev.wait_for_line("export SNAPDISK_API=").await;
    let mut command = create_snapdisk_command(arguments);
    command.arg("--json").env("SNAPDISK_API", line.split_once('=').unwrap().1);
    serde_json::from_str(&run_command(command).await.expect_success()).unwrap()
}

#[tokio::test]
async fn survives_a_killed_server_and_keeps_data_between_runs() {
    let setup = DevSetup::create();
    let mut dev = setup.start().await;
    let volume = run_cli_json(&mut dev, &["volume", "create", "demo", "--size", "20GiB"]).await;
    run_qemu_io(volume["uri"].as_str().unwrap(), &["write -P 5 0 64k"]).await.expect_success();

    let volume = run_cli_json(&mut dev, &["volume", "show", "demo"]).await;
    let owner = volume["owner"].as_str().unwrap();
    let row = dev.wait_for_line(owner).await;
    let pid = Pid::from_raw(row.split_whitespace().nth(1).unwrap().parse().unwrap()).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    dev.wait_for_line(&format!("{owner} exited")).await;
    let mut current = volume.clone();
    wait_until("another server owns the volume", async || {
        current = run_cli_json(&mut dev, &["volume", "show", "demo"]).await;
        current["owner"].as_str().is_some_and(|name| name != owner)
    })
    .await;
    let token = current["export_name"].as_str().unwrap();
    let arguments = ["snapshot", "create", "demo@after-failover", "--expected-token", token];
    run_cli_json(&mut dev, &arguments).await;

    dev.send_signal(Signal::INT);
    assert!(dev.wait_for_exit().await.success());
    assert!(!setup.is_any_port_open());

    let mut dev = setup.start().await;
    let volume = run_cli_json(&mut dev, &["volume", "show", "demo"]).await;
    run_qemu_io(volume["uri"].as_str().unwrap(), &["read -P 5 0 64k"]).await.expect_success();
}

#[tokio::test]
async fn refuses_a_second_instance_and_leaves_no_child_when_killed() {
    let setup = DevSetup::create();
    let mut dev = setup.start().await;
    run_command(setup.create_command()).await.expect_failure("running already");
    dev.kill();
    wait_until("the children exit", async || !setup.is_any_port_open()).await;
}
