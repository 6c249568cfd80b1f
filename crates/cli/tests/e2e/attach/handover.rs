//! `attach --incoming`, with clients of a socket, a kernel device and the live migration of a QEMU guest.

mod resumed_devices;
mod tag_waiters;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

use super::device::GuestGateway;
use super::socket::single_writer::create_previous_release_command;
use super::socket::{Attachment, attach_volume, expect_chunk, write_chunk};
use super::{VOLUME, start_cluster};
use crate::harness::{
    Cluster, Guest, Process, create_qemu_command, get_repository, run_command, wait_until,
};

const WRITER_SOURCE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/attach/handover/writer.S");
const SECTOR_BYTES: usize = 512;
/// The guest must write this many sectors in each phase.
const PHASE_SECTOR_COUNT: usize = 50;

/// A virtual machine that boots from the volume of `gateway`.
struct Machine {
    process: Process,
    gateway: Attachment,
    monitor: BufReader<UnixStream>,
    console_path: PathBuf,
    migration_uri: String,
}

impl Machine {
    /// A destination stays paused after the migration.
    async fn start(cluster: &Cluster, name: &str, is_destination: bool) -> Self {
        let option = if is_destination { " --incoming" } else { "" };
        let gateway =
            attach_volume(cluster, &format!("{VOLUME} --socket {name}.nbd{option}")).await;
        let get_path = |extension| cluster.get_directory().join(name).with_extension(extension);
        let (monitor_path, console_path) = (get_path("qmp"), get_path("console"));
        let migration_uri = format!("unix:{}", get_path("migration").display());
        let mut command = create_qemu_command();
        command
            .args([
                "-m",
                "16",
                "-qmp",
                &format!("unix:{},server=on,wait=off", monitor_path.display()),
            ])
            .args(["-debugcon", &format!("file:{}", console_path.display())])
            .args(["-drive", &format!("file={},format=raw,if=virtio,werror=report", gateway.uri)]);
        if is_destination {
            command.args(["-S", "-incoming", &migration_uri]);
        }
        let mut process = Process::spawn(name, command);
        let mut stream = None;
        wait_until("QEMU accepts commands", async || {
            assert!(process.is_running(), "QEMU has exited");
            stream = UnixStream::connect(&monitor_path).await.ok();
            stream.is_some()
        })
        .await;
        let monitor = BufReader::new(stream.unwrap());
        let mut machine = Self { process, gateway, monitor, console_path, migration_uri };
        machine.execute_command("qmp_capabilities", json!({})).await;
        machine
    }

    async fn execute_command(&mut self, name: &str, arguments: Value) -> Value {
        let request = json!({ "execute": name, "arguments": arguments });
        self.monitor.write_all(request.to_string().as_bytes()).await.unwrap();
        loop {
            let mut line = String::new();
            self.monitor.read_line(&mut line).await.unwrap();
            let message: Value = serde_json::from_str(&line).unwrap();
            assert!(message.get("error").is_none(), "{name}: {message}");
            if let Some(result) = message.get("return") {
                return result.clone();
            }
        }
    }

    async fn wait_for_status(&mut self, query: &str, expected: &str) {
        wait_until(&format!("{query} returns {expected}"), async || {
            self.execute_command(query, json!({})).await["status"] == expected
        })
        .await;
    }

    /// Returns once this machine has flushed and inactivated its disk, and `destination` has its state.
    async fn migrate_to(&mut self, destination: &mut Self) {
        self.execute_command("migrate", json!({ "uri": destination.migration_uri })).await;
        self.wait_for_status("query-migrate", "completed").await;
        destination.wait_for_status("query-status", "paused").await;
    }

    /// Returns the number of writes that the guest has completed on this machine.
    fn count_writes(&self) -> usize {
        count_guest_writes(&self.console_path)
    }

    async fn continue_and_wait_for_writes(&mut self) {
        self.execute_command("cont", json!({})).await;
        let expected = self.count_writes() + PHASE_SECTOR_COUNT;
        wait_until("the guest writes", async || self.count_writes() >= expected).await;
    }

    async fn stop_with_gateway(mut self) {
        self.process.kill();
        assert!(self.gateway.process.terminate().await.success());
    }
}

pub fn count_guest_writes(console_path: &Path) -> usize {
    let output = std::fs::read(console_path).unwrap_or_default();
    assert!(!output.contains(&b'!'), "the guest has received an error or wrong data");
    output.len()
}

/// Makes the volume boot the program of `writer.S`.
pub async fn install_writer(cluster: &Cluster) {
    let path = cluster.get_directory().join("writer");
    let mut command = Command::new("cc");
    command
        .args([
            "-nostdlib",
            "-static",
            "-Wl,--oformat=binary,-Ttext=0x7c00,--build-id=none",
            WRITER_SOURCE,
            "-o",
        ])
        .arg(&path);
    run_command(command).await.expect_success();
    let mut gateway = attach_volume(cluster, "work --socket installer.nbd").await;
    let boot_sector = std::fs::read(path).unwrap()[..SECTOR_BYTES].to_vec();
    gateway.connect_client().await.write(0, boot_sector.into()).await.unwrap();
    assert!(gateway.process.terminate().await.success());
}

#[tokio::test]
async fn writing_guest_survives_cancelled_and_completed_migrations() {
    let cluster = start_cluster(2, "").await;
    install_writer(&cluster).await;
    let mut source = Machine::start(&cluster, "source", false).await;
    source.continue_and_wait_for_writes().await;

    let destination = Machine::start(&cluster, "early", true).await;
    let capabilities = |state| json!({ "capabilities": [{ "capability": "pause-before-switchover", "state": state }] });
    source.execute_command("migrate-set-capabilities", capabilities(true)).await;
    source.execute_command("migrate", json!({ "uri": destination.migration_uri })).await;
    source.wait_for_status("query-migrate", "pre-switchover").await;
    source.execute_command("migrate_cancel", json!({})).await;
    source.wait_for_status("query-status", "running").await;
    source.wait_for_status("query-migrate", "cancelled").await;
    source.execute_command("migrate-set-capabilities", capabilities(false)).await;
    destination.stop_with_gateway().await;
    source.continue_and_wait_for_writes().await;

    let mut destination = Machine::start(&cluster, "late", true).await;
    source.migrate_to(&mut destination).await;
    destination.stop_with_gateway().await;
    source.continue_and_wait_for_writes().await;

    let mut write_count = 0;
    for name in ["second", "third"] {
        let mut destination = Machine::start(&cluster, name, true).await;
        source.migrate_to(&mut destination).await;
        destination.continue_and_wait_for_writes().await;
        assert!(source.gateway.process.wait_for_exit().await.success());
        write_count += source.count_writes();
        source = destination;
    }
    source.execute_command("stop", json!({})).await;
    write_count += source.count_writes();
    source.stop_with_gateway().await;

    let reader = attach_volume(&cluster, "work --socket reader.nbd").await;
    let client = reader.connect_client().await;
    for sector in (1..=write_count).step_by(1024) {
        let length = (write_count + 1 - sector).min(1024) * SECTOR_BYTES;
        let data = client.read((sector * SECTOR_BYTES) as u64, length as u32).await.unwrap();
        for (expected, content) in (sector as u32..).zip(data.chunks(SECTOR_BYTES)) {
            assert_eq!(content[..4], expected.to_le_bytes());
        }
    }
}

#[tokio::test]
async fn killed_gateways_resume_before_and_after_the_handover() {
    let cluster = start_cluster(2, "").await;
    cluster.run_cli("volume set work --single-writer true").await.expect_success();
    let mut source = attach_volume(&cluster, "work --socket source").await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    let mut incoming = attach_volume(&cluster, "work --socket incoming --incoming").await;
    let shown = cluster.run_cli("volume show work").await.expect_success();
    assert!(
        shown.contains("connected, last contact 20") && shown.contains(", 1 incoming"),
        "{shown}"
    );
    let resume = async |gateway: &mut Attachment| {
        let expected = gateway.process.read_stdout() + &format!("{}\n", gateway.uri);
        gateway.process.respawn();
        wait_until("the gateway prints its URI again", async || {
            gateway.process.read_stdout() == expected
        })
        .await;
    };
    resume(&mut incoming).await;
    resume(&mut source).await;
    write_chunk(&source.connect_client().await, 1, 2).await;
    source.process.kill();

    write_chunk(&incoming.connect_client().await, 2, 3).await;
    resume(&mut incoming).await;
    source.process.respawn();
    assert!(!source.process.wait_for_exit().await.success());
    assert!(source.process.read_stderr().contains("is attached by"));
    let (client, other_client) = (incoming.connect_client().await, incoming.connect_client().await);
    for index in 0..3 {
        expect_chunk(&client, index, index as u8 + 1).await;
    }
    write_chunk(&client, 0, 4).await;
    let result = other_client.write(0, vec![5; SECTOR_BYTES].into()).await;
    assert!(result.is_err(), "the incoming gateway does not apply the single-writer rule");
    assert!(incoming.process.terminate().await.success());
}

#[tokio::test]
async fn logs_do_not_reveal_the_attachments_identifier() {
    let cluster = start_cluster(1, "").await;
    let get_id =
        async || cluster.create_client().get_volume(VOLUME).await.unwrap().attachment.unwrap().id;
    let source = attach_volume(&cluster, "work --socket source").await;
    let source_id = get_id().await;
    let incoming = attach_volume(&cluster, "work --socket incoming --incoming").await;
    write_chunk(&incoming.connect_client().await, 0, 1).await;
    let processes = [&cluster.servers[0].process, &source.process, &incoming.process];
    let logs = processes.map(Process::read_stderr).concat();
    assert!(logs.contains("an attachment was handed over"), "{logs}");
    for id in [source_id, get_id().await] {
        assert!(!logs.contains(&id), "{id}: {logs}");
    }
}

#[tokio::test]
async fn cancelled_migration_does_not_make_a_later_attach_incoming() {
    let cluster = start_cluster(1, "").await;
    let mut source = attach_volume(&cluster, "work --socket source").await;
    let command = "work --socket incoming --incoming";
    attach_volume(&cluster, command).await.process.kill();
    let mut plain = Process::spawn(
        "plain",
        cluster.create_command(&["attach", "work", "--socket", "incoming"]),
    );
    wait_until("the attach ends or is ready", async || {
        !plain.is_running() || !plain.read_stdout().is_empty()
    })
    .await;
    assert_eq!(plain.read_stdout(), "");
    assert!(plain.read_stderr().contains("is attached by"), "{}", plain.read_stderr());
    write_chunk(&source.connect_client().await, 0, 1).await;

    attach_volume(&cluster, command).await.process.kill();
    let _forced = attach_volume(&cluster, "work --socket incoming --force").await;
    assert!(!source.process.wait_for_exit().await.success());
}

#[tokio::test]
async fn previous_release_can_be_the_source_but_not_a_server() {
    let mut cluster = Cluster::start(0).await;
    cluster.add_server_of_release(Some("snapdisk-format-3")).await;
    cluster.create_volume(VOLUME, 1 << 30).await;
    cluster.add_server().await;
    let mut process = Process::spawn("gateway", create_previous_release_command(&cluster));
    let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
    let mut source = Attachment { process, uri };
    for server in &cluster.servers {
        let command =
            format!("attach work --socket incoming --incoming --server {}", server.nbd_address);
        cluster.run_cli(&command).await.expect_failure("--incoming needs format version 4");
    }

    assert!(cluster.servers[0].process.terminate().await.success());
    // Only format version 4 has this setting.
    wait_until("format version 4 is active", async || {
        cluster.run_cli("settings set --default-durability replicated").await.status.success()
    })
    .await;
    let incoming = attach_volume(&cluster, "work --socket incoming --incoming").await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    let client = incoming.connect_client().await;
    write_chunk(&client, 1, 2).await;
    expect_chunk(&client, 0, 1).await;
    assert!(!source.process.wait_for_exit().await.success());
}

/// Returns the source of a migration whose first write was dropped while the only server was paused.
/// That server is still paused, and may have the request for the handover in its socket.
async fn cancel_migration_on_format_4() -> (Cluster, Attachment, Attachment) {
    let mut cluster = Cluster::start(0).await;
    cluster.add_server_of_release(Some("snapdisk-format-4")).await;
    cluster.create_volume(VOLUME, 1 << 30).await;
    let source = attach_volume(&cluster, "work --socket source").await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    let cancelled = attach_volume(&cluster, "work --socket cancelled --incoming").await;
    let client = cancelled.connect_client().await;
    cluster.servers[0].process.pause();
    let write = client.write(0, vec![9; SECTOR_BYTES].into());
    tokio::time::timeout(Duration::from_secs(1), write).await.unwrap_err();
    drop(client);
    wait_until("the write is dropped", async || {
        cancelled.process.read_stderr().contains("before the handover")
    })
    .await;
    (cluster, source, cancelled)
}

#[tokio::test]
async fn migrations_are_cancelled_and_completed_on_a_server_of_format_4() {
    let (mut cluster, mut source, mut cancelled) = cancel_migration_on_format_4().await;
    // The request for the handover is lost with the process.
    cluster.servers[0].process.kill();
    cluster.servers[0].restart().await;
    let source_client = source.connect_client().await;
    expect_chunk(&source_client, 0, 1).await;
    assert!(cancelled.process.terminate().await.success());
    write_chunk(&source_client, 2, 3).await;

    let incoming = attach_volume(&cluster, "work --socket incoming --incoming").await;
    let client = incoming.connect_client().await;
    write_chunk(&client, 1, 2).await;
    expect_chunk(&client, 0, 1).await;
    expect_chunk(&client, 2, 3).await;
    assert!(source.process.wait_for_exit().await.success());
}

/// The server may grant that request, so either gateway can end with the attachment.
#[tokio::test]
async fn request_of_a_cancelled_migration_changes_no_data_on_a_server_of_format_4() {
    let (mut cluster, mut source, mut cancelled) = cancel_migration_on_format_4().await;
    cluster.servers[0].process.resume();
    assert!(cancelled.process.terminate().await.success());
    assert!(source.process.terminate().await.success());
    let next = attach_volume(&cluster, "work --socket next --force").await;
    expect_chunk(&next.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn detach_that_a_resume_completes_keeps_the_export_name() {
    let cluster = start_cluster(1, "").await;
    let mut first = attach_volume(&cluster, "work --socket s").await;
    write_chunk(&first.connect_client().await, 0, 1).await;
    let faults = json!({ "lost_response_probability": 1.0, "key_substring": "/manifest" });
    cluster.set_store_faults(faults).await;
    first.process.send_signal(rustix::process::Signal::TERM);
    wait_until("the gateway has sent its detach", async || {
        let metrics = cluster.servers[0].get_metrics().await;
        let name = r#"snapdisk_store_errors_total{operation="PUT"} "#;
        metrics.lines().any(|line| line.strip_prefix(name).is_some_and(|count| count != "0"))
    })
    .await;
    assert!(first.process.is_running());
    first.process.kill();
    cluster.set_store_faults(json!({})).await;
    assert_eq!(attach_volume(&cluster, "work --socket s").await.uri, first.uri);
}

#[tokio::test]
async fn kernel_device_is_handed_over() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let address = &cluster.servers[0].nbd_address;
    let incoming = GuestGateway::attach(&guest, "incoming", address, "work --incoming").await;
    let (old, new) = (&source.device, &incoming.device);
    guest
        .run_script(&format!(
            "head -c 64K /dev/urandom >data
            dd if=data of={old} bs=64K oflag=direct
            dd if={new} bs=64K count=1 iflag=direct | cmp data
            dd if=data of={new} bs=64K seek=1 oflag=direct conv=fsync
            dd if={new} bs=64K count=2 iflag=direct | cmp <(cat data data)"
        ))
        .await;
    let (exit_code, log) = source.wait_for_exit().await;
    assert_eq!(exit_code, 0, "{log}");
    incoming.terminate().await;
}

/// The driver resends the write to the resumed gateway, and nothing shows that its writer has given up.
#[tokio::test]
async fn resumed_device_does_not_take_the_volume_from_a_continued_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let address = &cluster.servers[0].nbd_address;
    let incoming = GuestGateway::attach(&guest, "incoming", address, "work --incoming").await;
    let (old, new) = (&source.device, &incoming.device);
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    guest
        .run_script(&format!(
            r#"dd if=/dev/zero of={new} bs=64K count=1 oflag=direct &>/dev/null &
            until grep -q '[1-9]$' /sys/block/$(basename {new})/inflight; do sleep 0.05; done
            kill -KILL $(<incoming.pid)"#
        ))
        .await;
    incoming.wait_for_exit().await;
    // The owner accepts a call that has waited for the store for up to 5 s.
    tokio::time::sleep(Duration::from_secs(6)).await;
    cluster.set_store_faults(json!({})).await;
    let write = format!("head -c 64K /dev/urandom >data; dd if=data of={old} bs=64K oflag=direct");
    guest.run_script(&write).await;

    let command = format!("timeout 60 snapdisk attach work --incoming --server {address}");
    let output = guest.try_run_script(&command).await;
    assert!(output.exit_code == 1 && output.text.contains("source has continued"), "{output:?}");
    guest.run_script(&format!("dd if={old} bs=64K count=1 iflag=direct | cmp data")).await;
    source.terminate().await;
}

/// The gateway does not see the write's arrival, since it is dead or paused.
#[tokio::test]
async fn write_that_waits_in_the_driver_does_not_replace_a_later_write_of_the_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let (address, old) = (&cluster.servers[0].nbd_address, &source.device);
    for signal in ["STOP", "KILL"] {
        let incoming = GuestGateway::attach(&guest, signal, address, "work --incoming").await;
        let new = &incoming.device;
        guest
            .run_script(&format!(
                "kill -{signal} $(<{signal}.pid)
                dd if=/dev/zero of={new} bs=64K count=1 oflag=direct &>/dev/null &
                sleep 3
                head -c 64K /dev/urandom >data
                dd if=data of={old} bs=64K oflag=direct conv=fsync"
            ))
            .await;
        let resume = match signal {
            "STOP" => "kill -CONT $(<STOP.pid)".to_owned(),
            _ => format!("timeout 60 snapdisk attach work --incoming --server {address}"),
        };
        let output = guest.try_run_script(&resume).await;
        guest
            .run_script(&format!("sleep 2; dd if={old} bs=64K count=1 iflag=direct | cmp data"))
            .await;
        let log = incoming.wait_for_exit().await.1 + &output.text;
        assert!(log.contains("source has continued"), "{log}");
    }
    source.terminate().await;
}

#[tokio::test]
async fn resumed_device_takes_over_after_writes_of_the_source_during_its_absence() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let (address, old) = (&cluster.servers[0].nbd_address, &source.device);
    let killed = GuestGateway::attach(&guest, "incoming", address, "work --incoming").await;
    let write = |device: &str| format!("dd if=/dev/zero of={device} bs=64K count=1 oflag=direct");
    guest.run_script(&format!("kill -KILL $(<incoming.pid); sleep 2; {}", write(old))).await;
    killed.wait_for_exit().await;
    let incoming = GuestGateway::attach(&guest, "incoming", address, "work --incoming").await;
    guest.run_script(&write(&incoming.device)).await;
    assert_eq!(source.wait_for_exit().await.0, 0);
    incoming.terminate().await;
}

#[tokio::test]
async fn dead_source_and_incoming_gateway_of_one_host_resume_their_own_devices() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let address = &cluster.servers[0].nbd_address;
    let attach =
        async |name, arguments| GuestGateway::attach(&guest, name, address, arguments).await;
    let source = attach("source", "work").await;
    let incoming = attach("incoming", "work --incoming").await;
    guest.run_script("kill -KILL $(<source.pid) $(<incoming.pid)").await;
    source.wait_for_exit().await;
    incoming.wait_for_exit().await;

    let command = format!("timeout 20 snapdisk attach work --incoming --server {address}");
    let output = guest.try_run_script(&command).await;
    assert!(output.exit_code == 1 && output.text.contains("pass --device"), "{output:?}");
    assert_eq!(attach("source", "work").await.device, source.device);
    assert_eq!(attach("incoming", "work --incoming").await.device, incoming.device);
    incoming.terminate().await;
    source.terminate().await;
}

#[tokio::test]
async fn write_that_waits_in_the_driver_does_not_replace_a_write_of_a_detached_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    let address = &cluster.servers[0].nbd_address;
    let incoming = GuestGateway::attach(&guest, "incoming", address, "work --incoming").await;
    let (old, new) = (&source.device, &incoming.device);
    guest
        .run_script(&format!(
            "kill -KILL $(<incoming.pid)
            dd if=/dev/zero of={new} bs=64K count=1 oflag=direct &>/dev/null &
            sleep 3
            head -c 64K /dev/urandom >data; dd if=data of={old} bs=64K oflag=direct conv=fsync"
        ))
        .await;
    source.terminate().await;
    let command = format!("timeout 60 snapdisk attach work --incoming --server {address}");
    let output = guest.try_run_script(&command).await;
    assert!(output.exit_code == 1 && output.text.contains("source has continued"), "{output:?}");
    let next = GuestGateway::attach_to_cluster(&guest, &cluster, "work").await;
    guest
        .run_script(&format!("dd if={} bs=64K count=1 iflag=direct | cmp data", next.device))
        .await;
}

#[tokio::test]
async fn write_that_waits_for_a_tag_does_not_replace_a_later_write_of_the_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let source = attach_volume(&cluster, "work --socket source").await;
    let incoming = GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    let client = source.connect_client().await;
    // An incoming gateway's reads wait for a proof of ownership.
    cluster.set_store_faults(json!({ "is_unavailable": true })).await;
    guest
        .run_script(
            "echo 4 >/sys/block/nbd0/queue/nr_requests
            for index in {1..6}; do
                dd if=/dev/nbd0 of=/dev/null bs=4K skip=$((8 * index)) count=1 iflag=direct &>/dev/null &
            done
            until grep -q '^ *4 ' /sys/block/nbd0/inflight; do sleep 0.05; done
            dd if=/dev/zero of=/dev/nbd0 bs=64K count=1 oflag=direct &>/dev/null &
            sleep 3",
        )
        .await;
    // The write arrives during the outage, and is applied before the reads complete.
    let end_outage = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.set_store_faults(json!({})).await;
    };
    tokio::join!(write_chunk(&client, 0, 1), end_outage);
    let (exit_code, log) = incoming.wait_for_exit().await;
    assert!(exit_code == 1 && log.contains("source has continued"), "{log}");
    expect_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn idle_kernel_device_takes_over_at_the_detach_of_the_source() {
    let guest = Guest::boot().await;
    let cluster = start_cluster(1, "").await;
    let mut source = attach_volume(&cluster, "work --socket source").await;
    GuestGateway::attach_to_cluster(&guest, &cluster, "work --incoming").await;
    assert!(source.process.terminate().await.success());
    guest
        .run_script("until grep -q 'took the attachment over' gateway.log; do sleep 0.1; done")
        .await;
}

#[tokio::test]
async fn export_name_outlasts_a_handover_between_owners_of_two_releases() {
    let mut cluster = Cluster::start(0).await;
    cluster.add_server_of_release(Some("snapdisk-format-4")).await;
    cluster.create_volume(VOLUME, 1 << 30).await;
    cluster.add_server().await;
    let move_volume = async |index: usize| {
        let command = format!("volume move work --to {}", cluster.servers[index].name);
        cluster.run_cli(&command).await.expect_success();
    };
    for index in 0..2 {
        let _source = attach_volume(&cluster, "work --socket source").await;
        move_volume(index).await;
        let mut incoming = attach_volume(&cluster, "work --socket incoming --incoming").await;
        move_volume(1 - index).await;
        write_chunk(&incoming.connect_client().await, 0, 1).await;
        assert!(incoming.process.terminate().await.success());
        let mut next = attach_volume(&cluster, "work --socket incoming").await;
        assert_eq!(next.uri, incoming.uri);
        assert!(next.process.terminate().await.success());
    }
}

/// An open bug: such a source does not report its last write, and the manifest's time of it omits the restart.
#[tokio::test]
#[should_panic(expected = "the handover was refused")]
async fn handover_from_a_source_of_format_4_survives_a_restart_of_all_servers() {
    let mut cluster = start_cluster(1, "").await;
    let template = cluster.create_command(&["attach", "work", "--socket", "source"]);
    let mut command =
        Command::new(get_repository().join("target/test-tools/bin/snapdisk-format-4"));
    command.args(template.get_args()).current_dir(cluster.get_directory());
    command.envs(template.get_envs().filter_map(|(key, value)| Some((key, value?))));
    let mut process = Process::spawn("source", command);
    let source =
        Attachment { uri: process.wait_for_line("nbd+unix").await.parse().unwrap(), process };
    let mut incoming = attach_volume(&cluster, "work --socket incoming --incoming").await;
    let client = incoming.connect_client().await;
    write_chunk(&source.connect_client().await, 0, 1).await;
    // The pause keeps the handover from preceding the shutdown.
    incoming.process.pause();
    let write = client.write(0, vec![2; SECTOR_BYTES].into());
    assert!(cluster.servers[0].process.terminate().await.success());
    incoming.process.resume();
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster.servers[0].restart().await;
    if write.await.is_err() {
        incoming.process.wait_for_exit().await;
        let log = incoming.process.read_stderr();
        assert!(!log.contains("source has continued"), "the handover was refused");
        panic!("{log}");
    }
}
