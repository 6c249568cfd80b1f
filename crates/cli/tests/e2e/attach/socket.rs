//! The gateway as an NBD server on a Unix socket.

mod clones;
mod forks;
pub mod memory;
pub mod reload;
mod sandboxes;
pub mod single_writer;

use std::time::Duration;

use bytes::Bytes;
use serde_json::json;
use snapdisk_nbd::{
    Client, ClientError, ClientHandshake, Command, Cookie, ErrorCode, HandshakeError, NbdUri,
    Request,
};
use snapdisk_runtime::Network;
use snapdisk_runtime::system::{SystemNetwork, create_runtime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::proxy::{Proxy, ProxyFault};
use super::{Fault, VOLUME_BYTES, find_owner, inject_fault, start_cluster, wait_for_new_owner};
use crate::harness::{Cluster, Process, run_command, wait_until};

const CHUNK_BYTES: u32 = 64 << 10;

pub struct Attachment {
    pub process: Process,
    pub uri: NbdUri,
}

pub async fn attach_volume(cluster: &Cluster, arguments: &str) -> Attachment {
    let arguments: Vec<_> = ["attach"].into_iter().chain(arguments.split(' ')).collect();
    let mut process = Process::spawn("gateway", cluster.create_command(&arguments));
    let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
    Attachment { process, uri }
}

impl Attachment {
    pub async fn connect_client(&self) -> Client {
        connect_client(&self.uri.address, &self.uri.export_name).await.unwrap()
    }

    async fn expect_failure(&mut self, expected_text: &str) {
        assert!(!self.process.wait_for_exit().await.success());
        let log = self.process.read_stderr();
        assert!(log.contains(expected_text), "expected {expected_text:?}: {log}");
    }
}

pub async fn connect_client(address: &str, export_name: &str) -> Result<Client, HandshakeError> {
    let connection = SystemNetwork.connect(address).await.unwrap();
    Client::connect(&create_runtime(), connection, export_name).await
}

#[tokio::test]
async fn other_users_cannot_use_the_socket_under_any_umask() {
    let cluster = start_cluster(1, "").await;
    let previous_umask = rustix::process::umask(rustix::fs::Mode::empty());
    let command = cluster.create_command(&["attach", "work", "--socket", "s"]);
    let mut gateway = Process::spawn("gateway", command);
    rustix::process::umask(previous_umask);
    gateway.wait_for_line("nbd+unix").await;
    let file = rustix::fs::stat(cluster.get_directory().join("s")).unwrap();
    assert_eq!(file.st_mode & 0o777, 0o770);
}

fn create_chunk(value: u8) -> Bytes {
    vec![value; CHUNK_BYTES as usize].into()
}

pub async fn write_chunk(client: &Client, index: u64, value: u8) {
    client.write(index * u64::from(CHUNK_BYTES), create_chunk(value)).await.unwrap();
}

pub async fn expect_chunk(client: &Client, index: u64, value: u8) {
    let data = client.read(index * u64::from(CHUNK_BYTES), CHUNK_BYTES).await.unwrap();
    assert!(data == create_chunk(value), "chunk {index} starts with {}, not {value}", data[0]);
}

#[tokio::test]
async fn unflushed_writes_survive_every_kind_of_owner_change() {
    let mut cluster = start_cluster(3, "").await;
    let attachment = attach_volume(&cluster, "work --socket s").await;
    let client = attachment.connect_client().await;
    let faults = [Fault::Kill, Fault::Kill, Fault::PausePastLease, Fault::Move, Fault::Terminate];
    for (round, fault) in (1..).zip(faults) {
        write_chunk(&client, 0, round).await;
        write_chunk(&client, round.into(), round).await;
        inject_fault(&mut cluster, fault).await;
        expect_chunk(&client, 0, round).await;
        for earlier_round in 1..=round {
            expect_chunk(&client, earlier_round.into(), earlier_round).await;
        }
    }
    assert!(attachment.process.read_stderr().contains("replayed_write_count=2"));
}

#[tokio::test]
async fn gateway_outlives_the_server_that_it_started_with() {
    let mut cluster = start_cluster(1, "").await;
    let arguments = format!("work --socket s --server {}", cluster.servers[0].nbd_address);
    let attachment = attach_volume(&cluster, &arguments).await;
    let client = attachment.connect_client().await;
    let address = cluster.add_server().await.nbd_address.clone();
    wait_until("the gateway has learned the new server", async || {
        attachment.process.read_stderr().contains(&address)
    })
    .await;
    write_chunk(&client, 0, 1).await;
    cluster.servers[0].wipe();
    expect_chunk(&client, 0, 1).await;
}

#[tokio::test]
async fn writes_beyond_the_write_buffer_complete_without_a_flush() {
    let mut cluster = start_cluster(2, "").await;
    let attachment = attach_volume(&cluster, "work --socket s --write-buffer 256KiB").await;
    let client = attachment.connect_client().await;
    client.write(0, vec![200; 1 << 20].into()).await.unwrap();
    let writes = (1..100).map(|index| write_chunk(&client, index.into(), index));
    tokio::join!(futures::future::join_all(writes), inject_fault(&mut cluster, Fault::Kill));
    expect_chunk(&client, 0, 200).await;
    for index in 1..100 {
        expect_chunk(&client, index.into(), index).await;
    }
}

#[tokio::test]
async fn forced_attach_fences_the_holder_and_changes_the_export_name() {
    let cluster = start_cluster(2, "").await;
    let mut first = attach_volume(&cluster, "work --socket first").await;
    drop(connect_client(&first.uri.address, "").await.unwrap());
    let holder = format!("(pid {})", first.process.get_pid());
    cluster.run_cli("attach work --socket second").await.expect_failure(&holder);

    // The old gateway is paused with a write that its client has sent.
    let old_client = first.connect_client().await;
    first.process.pause();
    let old_write = old_client.write(0, create_chunk(1));
    let mut second = attach_volume(&cluster, "work --socket second --force").await;
    let client = second.connect_client().await;
    write_chunk(&client, 0, 2).await;
    first.process.resume();
    old_write.await.unwrap_err();
    first.expect_failure("the attachment was ended").await;
    expect_chunk(&client, 0, 2).await;

    assert!(second.uri.export_name.starts_with("work+"));
    for export_name in ["", "work", &first.uri.export_name] {
        let error = connect_client(&second.uri.address, export_name).await.err().unwrap();
        assert!(error.to_string().contains("must remount"), "{error}");
    }
    assert!(second.process.terminate().await.success());
    let third = attach_volume(&cluster, "work --socket second").await;
    assert_eq!(third.uri.export_name, second.uri.export_name);
    // A client of the first gateway must still be refused after the clean restart.
    let error = connect_client(&third.uri.address, &first.uri.export_name).await.err().unwrap();
    assert!(error.to_string().contains("must remount"), "{error}");
}

#[tokio::test]
async fn default_name_is_refused_while_a_client_may_have_other_content_mounted() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("volume create other --size 1G").await.expect_success();
    let attach_and_connect = async |volume: &str| {
        let attachment = attach_volume(&cluster, &format!("{volume} --socket s")).await;
        let client = connect_client(&attachment.uri.address, "").await;
        (attachment, client)
    };
    let (mut attachment, mounted_client) = attach_and_connect("work").await;
    assert!(mounted_client.is_ok() && attachment.process.terminate().await.success());

    // Neither a restart nor the DISC of another client shows that the mounted client has ended.
    let (mut attachment, client) = attach_and_connect("work").await;
    client.unwrap().disconnect().await;
    assert!(attachment.process.terminate().await.success());

    let record_path = cluster.get_directory().join("s.export");
    let expect_refusal_and_reset = async || {
        let (mut attachment, client) = attach_and_connect("other").await;
        assert!(client.err().unwrap().to_string().contains("must remount"));
        drop(attachment.connect_client().await);
        assert!(attachment.process.terminate().await.success());
        std::fs::remove_file(&record_path).unwrap();
    };
    expect_refusal_and_reset().await;

    // A client that has closed without DISC may reconnect.
    let (mut attachment, client) = attach_and_connect("work").await;
    drop(client.unwrap());
    attachment.connect_client().await.disconnect().await;
    assert!(attachment.process.terminate().await.success());
    expect_refusal_and_reset().await;

    for volume in ["work", "other"] {
        let (mut attachment, client) = attach_and_connect(volume).await;
        client.unwrap().disconnect().await;
        assert!(attachment.process.terminate().await.success());
    }
    assert!(!record_path.exists());
}

#[tokio::test]
async fn client_of_a_removed_socket_reaches_no_other_volume() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("volume create other --size 1G").await.expect_success();
    let directory = cluster.get_directory().join("sockets");
    for (volume, is_accepted) in
        [("work", true), ("other", false), ("other", false), ("work", true)]
    {
        std::fs::create_dir(&directory).unwrap();
        let mut attachment = attach_volume(&cluster, &format!("{volume} --socket sockets/s")).await;
        let client = connect_client(&attachment.uri.address, "").await;
        assert_eq!(client.is_ok(), is_accepted, "the default name of {volume}");
        assert!(attachment.process.terminate().await.success());
        std::fs::remove_dir_all(&directory).unwrap();
    }
}

#[tokio::test]
async fn forced_detach_fences_the_gateway() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let plain_client = connect_client(&cluster.servers[0].nbd_address, "work").await.unwrap();
    let refusal = plain_client.write(0, create_chunk(1)).await.unwrap_err();
    assert!(matches!(refusal, ClientError::Server(ErrorCode::NotPermitted)), "{refusal}");
    cluster.run_cli("detach work --force").await.expect_success();
    attachment.expect_failure("the attachment was ended").await;
}

#[tokio::test]
async fn attachment_of_a_killed_gateway_expires() {
    let cluster = start_cluster(1, "attachment_timeout = \"2s\"").await;
    let mut first = attach_volume(&cluster, "work --socket s").await;
    first.process.kill();
    let client = cluster.create_client();
    wait_until("the attachment has expired", async || {
        client.get_volume("work").await.unwrap().attachment.is_none()
    })
    .await;
    // With its state the command would reverse the expiry, and its records alone would change the name.
    for name in ["state", "records"] {
        std::fs::remove_dir_all(cluster.get_directory().join(name)).unwrap();
    }
    let second = attach_volume(&cluster, "work --socket s").await;
    assert_ne!(second.uri.export_name, first.uri.export_name);
}

#[tokio::test]
async fn snapshot_waits_for_the_replay_and_attaches_read_only() {
    let mut cluster = start_cluster(2, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    write_chunk(&attachment.connect_client().await, 0, 1).await;
    attachment.process.pause();
    let owner = find_owner(&cluster).await;
    cluster.servers[owner].restart().await;
    let resume_gateway = async {
        // The snapshot request causes the takeover, and then finds the replay pending.
        let client = cluster.create_client();
        wait_until("the replay is pending", async || {
            client.get_volume("work").await.unwrap().attachment.unwrap().is_replay_pending
        })
        .await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        attachment.process.resume();
    };
    let (output, ()) = tokio::join!(cluster.run_cli("snapshot create work@one"), resume_gateway);
    output.expect_success();
    write_chunk(&attachment.connect_client().await, 0, 2).await;

    let mut snapshot = attach_volume(&cluster, "work@one --socket snapshot").await;
    let client = snapshot.connect_client().await;
    assert!(client.get_export().is_read_only());
    client.write(0, create_chunk(3)).await.unwrap_err();
    for server in &mut cluster.servers {
        server.process.kill();
        expect_chunk(&client, 0, 1).await;
        server.restart().await;
    }
    assert!(snapshot.process.terminate().await.success());
}

#[tokio::test]
async fn detach_on_a_slow_store_saves_unflushed_writes() {
    let cluster = start_cluster(2, "").await;
    cluster.set_store_faults(json!({"latency": "200ms"})).await;
    for round in 1..=3 {
        let mut attachment = attach_volume(&cluster, "work --socket s").await;
        let client = attachment.connect_client().await;
        expect_chunk(&client, 0, round - 1).await;
        write_chunk(&client, 0, round).await;
        assert!(attachment.process.terminate().await.success());
        if round == 2 {
            cluster.run_cli("volume move work").await.expect_success();
        }
    }
    let plain_client = connect_client(&cluster.servers[0].nbd_address, "work").await.unwrap();
    expect_chunk(&plain_client, 0, 3).await;
}

#[tokio::test]
async fn write_delayed_in_the_network_does_not_overwrite_a_later_one() {
    let mut cluster = start_cluster(2, "").await;
    let proxy = Proxy::start(&cluster, ProxyFault::DelayFirstWrite).await;
    let attachment =
        attach_volume(&cluster, &format!("work --socket s --server {}", proxy.address)).await;
    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 1).await;
    write_chunk(&client, 0, 2).await;
    client.flush().await.unwrap();
    proxy.deliver_delayed_write().await;
    expect_chunk(&client, 0, 2).await;
    let owner = find_owner(&cluster).await;
    cluster.servers[owner].wipe();
    wait_for_new_owner(&cluster, owner).await;
    expect_chunk(&client, 0, 2).await;
}

#[tokio::test]
async fn write_of_a_closed_connection_does_not_overwrite_a_later_one() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let connection = SystemNetwork.connect(&attachment.uri.address).await.unwrap();
    let handshake = ClientHandshake::start(connection).await.unwrap();
    let mut abandoned =
        handshake.open_export(&attachment.uri.export_name).await.unwrap().connection;
    let header = Request::new(Command::Write, 0, 1).encode(Cookie(0));
    abandoned.writer.write_all(&header).await.unwrap();

    let client = attachment.connect_client().await;
    write_chunk(&client, 0, 2).await;
    attachment.process.pause();
    abandoned.writer.write_all(&[1]).await.unwrap();
    abandoned.writer.shutdown().await.unwrap();
    attachment.process.resume();
    assert_eq!(abandoned.reader.read_to_end(&mut Vec::new()).await.unwrap(), 0);
    expect_chunk(&client, 0, 2).await;
}

#[tokio::test]
async fn qemu_copies_and_maps_a_volume() {
    let cluster = start_cluster(1, "").await;
    let attachment = attach_volume(&cluster, "work --socket s").await;
    let uri = attachment.uri.to_string();
    let mut command = std::process::Command::new("qemu-io");
    command.args(["-f", "raw", &uri]);
    for operation in
        ["write -f -P 7 1000 3M", "write -z 1M 1M", "read -P 7 1000 9", "read -P 0 1M 1M"]
    {
        command.args(["-c", operation]);
    }
    run_command(command).await.expect_success();

    let mut command = std::process::Command::new("qemu-img");
    command.args(["map", "--output=json", "-f", "raw", &uri]);
    let extents: Vec<serde_json::Value> =
        serde_json::from_str(&run_command(command).await.expect_success()).unwrap();
    let get_length = |extent: &serde_json::Value| extent["length"].as_u64().unwrap();
    assert_eq!(extents.iter().map(get_length).sum::<u64>(), VOLUME_BYTES);
    let data_extents = extents.iter().filter(|extent| extent["data"] == true);
    assert_eq!(data_extents.map(get_length).sum::<u64>(), (2 << 20) + 4096);
}

#[tokio::test]
async fn errors_name_their_cause() {
    let cluster = start_cluster(1, "").await;
    std::fs::write(cluster.get_directory().join("file"), "").unwrap();
    for (command_line, expected_text) in [
        ("attach missing --socket s", "volume missing does not exist"),
        ("attach work@missing --socket s", "snapshot work@missing does not exist"),
        ("attach work --socket file", "cannot listen on socket file"),
        ("attach work --device /dev/sda", "expected /dev/nbdN"),
        ("attach work --socket s --write-buffer 1", "at least 4 KiB"),
    ] {
        cluster.run_cli(command_line).await.expect_failure(expected_text);
    }
}

#[tokio::test]
async fn sector_size_of_the_environment_does_not_conflict_with_a_socket() {
    let cluster = start_cluster(1, "").await;
    let output = cluster.run_cli("attach work --socket s --sector-size 512").await;
    output.expect_failure("cannot be used with");
    let mut command = cluster.create_command(&["attach", "work", "--socket", "s"]);
    command.env("SNAPDISK_SECTOR_SIZE", "512");
    let mut gateway = Process::spawn("gateway", command);
    gateway.wait_for_line("nbd+unix").await;
    assert!(gateway.terminate().await.success());
}

#[tokio::test]
async fn reload_is_refused_after_the_reuse_of_a_snapshot_name() {
    let cluster = start_cluster(1, "").await;
    cluster.run_cli("snapshot create work@nightly").await.expect_success();
    let attachment = attach_volume(&cluster, "work@nightly --socket s").await;
    let client = attachment.connect_client().await;
    cluster.run_cli("reload").await.expect_success();
    cluster.run_cli("snapshot delete work@nightly").await.expect_success();
    cluster.run_cli("snapshot create work@nightly").await.expect_success();
    cluster.run_cli("reload").await.expect_failure("work@nightly has been deleted");
    expect_chunk(&client, 0, 0).await;
}

#[tokio::test]
async fn default_name_client_disconnects_after_a_resume_and_a_reload() {
    let cluster = start_cluster(1, "").await;
    attach_volume(&cluster, "work --socket s").await.process.kill();
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    let client = connect_client(&attachment.uri.address, "").await.unwrap();
    cluster.run_cli("reload").await.expect_success();
    client.disconnect().await;
    expect_chunk(&attachment.connect_client().await, 0, 0).await;
    assert!(attachment.process.terminate().await.success());
}

#[tokio::test]
async fn resume_exits_with_the_retry_code_while_the_cluster_is_unavailable() {
    let mut cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    write_chunk(&attachment.connect_client().await, 0, 1).await;
    attachment.process.kill();
    cluster.servers[0].process.kill();
    let address = &cluster.servers[0].nbd_address;
    for options in
        ["--stall-timeout 2s".to_owned(), format!("--api http://{address} --api-timeout 1s")]
    {
        let output = cluster.run_cli(&format!("attach work --socket s {options}")).await;
        assert_eq!(output.status.code(), Some(75), "{output:?}");
    }
    cluster.servers[0].restart().await;
    let attachment = attach_volume(&cluster, "work --socket s").await;
    expect_chunk(&attachment.connect_client().await, 0, 1).await;
}

/// Creates `work@one`, with 8 MiB at offset 512 MiB that the only server has not cached.
pub async fn create_uncached_snapshot(cluster: &mut Cluster) {
    let mut writer = attach_volume(cluster, "work --socket s").await;
    let hash_index = |index: u64| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()).to_le_bytes();
    let payload = (0..1 << 20).flat_map(hash_index).collect();
    writer.connect_client().await.write(512 << 20, payload).await.unwrap();
    assert!(writer.process.terminate().await.success());
    cluster.run_cli("snapshot create work@one").await.expect_success();
    assert!(cluster.servers[0].process.terminate().await.success());
    cluster.servers[0].wipe();
    cluster.servers[0].restart().await;
}

pub async fn stall_uncached_reads(cluster: &Cluster) {
    let faults =
        json!({ "is_unavailable": true, "operations": ["GET"], "key_substring": "/segments/" });
    cluster.set_store_faults(faults).await;
}

#[tokio::test]
async fn detach_does_not_wait_for_a_stalled_read() {
    let mut cluster = start_cluster(1, "").await;
    create_uncached_snapshot(&mut cluster).await;
    for target in ["work", "work@one"] {
        let mut attachment = attach_volume(&cluster, &format!("{target} --socket s")).await;
        let client = attachment.connect_client().await;
        stall_uncached_reads(&cluster).await;
        let read = tokio::time::timeout(Duration::from_secs(1), client.read(516 << 20, 4096));
        assert!(read.await.is_err(), "the read of {target} has not stalled");
        assert!(attachment.process.terminate().await.success());
    }
}
