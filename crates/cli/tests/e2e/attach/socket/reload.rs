//! What a reload keeps of the rules for abandoned writes.

use std::os::unix::process::CommandExt;
use std::time::Duration;

use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use snapdisk_nbd::{ClientHandshake, Command, Cookie, NbdUri, Request};
use snapdisk_runtime::system::SystemNetwork;
use snapdisk_runtime::{Connection, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Attachment, CHUNK_BYTES, attach_volume, expect_chunk, start_cluster, write_chunk};
use crate::harness::{Cluster, Process, get_repository, wait_until};

const REPLY_BYTES: usize = 16;

async fn open_socket(attachment: &Attachment) -> Connection {
    open_connection(&attachment.uri).await
}

pub async fn open_connection(uri: &NbdUri) -> Connection {
    let connection = SystemNetwork.connect(&uri.address).await.unwrap();
    let handshake = ClientHandshake::start(connection).await.unwrap();
    handshake.open_export(&uri.export_name).await.unwrap().connection
}

pub fn encode_write(value: u8) -> Vec<u8> {
    let header = Request::new(Command::Write, 0, CHUNK_BYTES).encode(Cookie(0));
    [&header[..], &vec![value; CHUNK_BYTES as usize]].concat()
}

#[tokio::test]
async fn writes_before_disc_of_a_sole_client_are_applied_after_a_reload() {
    let cluster = start_cluster(1, "").await;
    let mut attachment = attach_volume(&cluster, "work --socket s").await;
    for value in 1..=3 {
        let Connection { mut reader, mut writer, .. } = open_socket(&attachment).await;
        writer.write_all(&encode_write(0xff)).await.unwrap();
        reader.read_exact(&mut [0; REPLY_BYTES]).await.unwrap();
        cluster.run_cli("reload work").await.expect_success();

        // The close arrives with the requests.
        attachment.process.pause();
        writer.write_all(&encode_write(value)).await.unwrap();
        writer.write_all(&Request::new(Command::Disconnect, 0, 0).encode(Cookie(1))).await.unwrap();
        writer.shutdown().await.unwrap();
        attachment.process.resume();
        reader.read_exact(&mut [0; REPLY_BYTES]).await.expect("the write is answered");
        expect_chunk(&attachment.connect_client().await, 0, value).await;
    }
}

#[tokio::test]
async fn writes_and_disc_that_arrive_during_a_reload_are_applied() {
    const READ_BYTES: u32 = 16 << 20;
    let cluster = start_cluster(1, "").await;
    let attachment = attach_volume(&cluster, "work --socket s").await;
    let Connection { mut reader, mut writer, count_unread_bytes, .. } =
        open_socket(&attachment).await;
    writer.write_all(&encode_write(0xff)).await.unwrap();
    reader.read_exact(&mut [0; REPLY_BYTES]).await.unwrap();
    // Its unread reply delays the reload after the first connection has stopped.
    let mut slow_client = open_socket(&attachment).await;
    let read = Request::new(Command::Read, 0, READ_BYTES).encode(Cookie(0));
    slow_client.writer.write_all(&read).await.unwrap();
    slow_client.reader.read_exact(&mut [0; REPLY_BYTES]).await.unwrap();

    let send_requests = async {
        let mut reply_bytes = 0;
        wait_until("the connection has stopped", async || {
            let flush = Request::new(Command::Flush, 0, 0).encode(Cookie(reply_bytes));
            writer.write_all(&flush).await.unwrap();
            reply_bytes += REPLY_BYTES as u64;
            tokio::time::sleep(Duration::from_secs(1)).await;
            count_unread_bytes() < reply_bytes
        })
        .await;
        writer.write_all(&encode_write(1)).await.unwrap();
        writer.write_all(&Request::new(Command::Disconnect, 0, 0).encode(Cookie(1))).await.unwrap();
        writer.shutdown().await.unwrap();
        drop(slow_client);
    };
    tokio::join!(cluster.run_cli("reload work"), send_requests).0.expect_success();
    reader.read_to_end(&mut Vec::new()).await.unwrap();
    expect_chunk(&attachment.connect_client().await, 0, 1).await;
}

#[tokio::test]
async fn backlog_is_refused_after_a_reload_only_if_its_range_was_written() {
    const READ_BYTES: u32 = 24 << 20;
    for is_overlapping in [false, true] {
        let cluster = start_cluster(1, "").await;
        let attachment = attach_volume(&cluster, "work --socket s").await;
        let Connection { mut reader, mut writer, .. } = open_socket(&attachment).await;
        // The replies exceed the connection's queue, so the write stays in the socket.
        let reads = Request::new(Command::Read, 0, READ_BYTES).encode(Cookie(1)).repeat(4);
        writer.write_all(&reads).await.unwrap();
        reader.read_exact(&mut [0; REPLY_BYTES]).await.unwrap();
        writer.write_all(&encode_write(1)).await.unwrap();
        tokio::time::sleep(Duration::from_secs(3)).await;

        // An environment variable cannot hold this many ranges.
        let client = attachment.connect_client().await;
        let offsets = (0..3000).map(|index| u64::from(CHUNK_BYTES) + index * 8192);
        try_join_all(offsets.map(|it| client.write(it, vec![2; 4096].into()))).await.unwrap();
        if is_overlapping {
            client.write(0, vec![2; CHUNK_BYTES as usize].into()).await.unwrap();
        }
        let read_replies = async {
            wait_until("the connections have stopped", async || {
                tokio::time::timeout(Duration::from_secs(2), client.read(0, 4096)).await.is_err()
            })
            .await;
            let mut replies = vec![0; 4 * READ_BYTES as usize + 3 * REPLY_BYTES];
            reader.read_exact(&mut replies).await.unwrap();
        };
        tokio::join!(cluster.run_cli("reload work"), read_replies).0.expect_success();
        let is_refused = reader.read_exact(&mut [0; REPLY_BYTES]).await.is_err();
        assert_eq!(is_refused, is_overlapping);
        expect_chunk(&client, 0, if is_overlapping { 2 } else { 1 }).await;
    }
}

/// The reload waits for a client before its `exec`, or for the server after it.
#[tokio::test]
async fn overlapping_writes_that_arrive_during_a_reload_keep_their_order() {
    const READ_BYTES: u32 = 16 << 20;
    for (is_after_exec, first_index) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let cluster = start_cluster(1, "").await;
        let attachment = attach_volume(&cluster, "work --socket s").await;
        let clients = [attachment.connect_client().await, attachment.connect_client().await];
        for client in &clients {
            write_chunk(client, 1, 0xff).await;
        }
        let mut slow_client = open_socket(&attachment).await;
        let read = Request::new(Command::Read, 0, READ_BYTES).encode(Cookie(0));
        slow_client.writer.write_all(&read).await.unwrap();
        slow_client.reader.read_exact(&mut [0; REPLY_BYTES]).await.unwrap();

        let server = Pid::from_raw(cluster.servers[0].process.get_pid().cast_signed()).unwrap();
        let send_writes = async {
            wait_until("the connections have stopped", async || {
                tokio::time::timeout(Duration::from_secs(2), clients[0].read(0, 1)).await.is_err()
            })
            .await;
            let mut slow_client = Some(slow_client);
            if is_after_exec {
                kill_process(server, Signal::STOP).unwrap();
                slow_client = None;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            let abandoned_write = clients[first_index].write(0, vec![1; 4096].into());
            tokio::time::sleep(Duration::from_secs(3)).await;
            let write = clients[1 - first_index].write(0, vec![2; 4096].into());
            tokio::time::sleep(Duration::from_millis(500)).await;
            kill_process(server, Signal::CONT).unwrap();
            drop(slow_client);
            tokio::try_join!(abandoned_write, write).expect("the reload keeps both connections");
        };
        tokio::join!(cluster.run_cli("reload work"), send_writes).0.expect_success();
        let block = clients[0].read(0, 4096).await.unwrap();
        assert!(block == vec![2; 4096], "an abandoned write replaced a newer one");
    }
}

/// A reload makes it execute the current program.
pub(super) fn start_previous_release(cluster: &Cluster) -> Process {
    attach_with_previous_release(cluster, "work --socket s")
}

pub(super) fn attach_with_previous_release(cluster: &Cluster, arguments: &str) -> Process {
    let arguments: Vec<_> = ["attach"].into_iter().chain(arguments.split(' ')).collect();
    let current = cluster.create_command(&arguments);
    let previous = get_repository().join("target/test-tools/bin/snapdisk-format-3");
    let mut command = std::process::Command::new(previous);
    command.arg0(current.get_program()).args(current.get_args()).env_clear();
    command.envs(current.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(cluster.get_directory());
    Process::spawn("gateway", command)
}

#[tokio::test]
async fn connections_survive_a_reload_from_the_previous_release() {
    let cluster = start_cluster(1, "").await;
    let mut process = start_previous_release(&cluster);
    let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
    let attachment = Attachment { process, uri };
    let clients = [attachment.connect_client().await, attachment.connect_client().await];
    for value in [1, 3, 5] {
        write_chunk(&clients[0], 0, value).await;
        write_chunk(&clients[1], 0, value + 1).await;
        cluster.run_cli("reload work").await.expect_success();
        expect_chunk(&clients[0], 0, value + 1).await;
    }
}

#[tokio::test]
async fn socket_gateway_of_the_previous_release_is_resumed_with_its_writes() {
    let mut cluster = start_cluster(1, "").await;
    let mut process = start_previous_release(&cluster);
    let uri = process.wait_for_line("nbd+unix").await.parse().unwrap();
    let mut previous = Attachment { process, uri };
    write_chunk(&previous.connect_client().await, 0, 1).await;
    previous.process.kill();
    cluster.servers[0].process.kill();
    cluster.servers[0].restart().await;
    let resumed = attach_volume(&cluster, "work --socket s").await;
    assert_eq!(resumed.uri.export_name, previous.uri.export_name);
    expect_chunk(&resumed.connect_client().await, 0, 1).await;
}
