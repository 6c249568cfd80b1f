//! What a reload keeps of the rules for abandoned writes.

use snapdisk_nbd::{ClientHandshake, Command, Cookie, Request};
use snapdisk_runtime::system::SystemNetwork;
use snapdisk_runtime::{Connection, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Attachment, CHUNK_BYTES, attach_volume, expect_chunk, start_cluster};
use crate::harness::wait_until;

const REPLY_BYTES: usize = 16;

async fn open_socket(attachment: &Attachment) -> Connection {
    let connection = SystemNetwork.connect(&attachment.uri.address).await.unwrap();
    let handshake = ClientHandshake::start(connection).await.unwrap();
    handshake.open_export(&attachment.uri.export_name).await.unwrap().connection
}

fn encode_write(value: u8) -> Vec<u8> {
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
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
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
