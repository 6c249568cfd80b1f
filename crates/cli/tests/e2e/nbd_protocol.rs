//! Edge cases of the protocol, and clients that misbehave.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use snapdisk_nbd::option::{OptionCode, ReplyType};
use snapdisk_nbd::{
    Client, ClientError, ClientHandshake, Command, CommandFlags, Cookie, ErrorCode, HandshakeError,
    MAX_PAYLOAD_BYTES, Request,
};
use snapdisk_runtime::system::{SystemNetwork, create_runtime};
use snapdisk_runtime::{Connection, Network};
use snapdisk_workload::{CacheMode, CheckedClient, Checker, Pattern, Session};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::harness::{Cluster, HANG_TIMEOUT, ServerProcess};

const SIZE: u64 = 8 << 30;

async fn start_handshake(server: &ServerProcess) -> ClientHandshake {
    ClientHandshake::start(SystemNetwork.connect(&server.nbd_address).await.unwrap()).await.unwrap()
}

async fn open_raw_connection(server: &ServerProcess, export_name: &str) -> Connection {
    start_handshake(server).await.open_export(export_name).await.unwrap().connection
}

async fn open_client(server: &ServerProcess, export_name: &str, is_structured: bool) -> Client {
    let mut handshake = start_handshake(server).await;
    if is_structured {
        assert!(handshake.negotiate_features(export_name).await.unwrap().has_block_status);
    }
    Client::start(&create_runtime(), handshake.open_export(export_name).await.unwrap())
}

fn create_checker() -> (Checker, Session) {
    let checker = Checker::new(1, Pattern::HalfCompressible);
    let session = checker.open_session(checker.create_volume(), 0, CacheMode::WriteThrough);
    (checker, session)
}

async fn send_request(client: &Client, request: Request) -> Result<(), ErrorCode> {
    let payload = Bytes::from(vec![1; request.get_payload_length() as usize]);
    match client.send(request, payload).await {
        Ok(_) => Ok(()),
        Err(ClientError::Server(code)) => Err(code),
        Err(error) => panic!("{request:?}: {error}"),
    }
}

async fn wait_until_closed(mut connection: Connection) {
    // A reset is as good as an orderly close.
    let mut output = Vec::new();
    let _ = timeout(HANG_TIMEOUT, connection.reader.read_to_end(&mut output)).await.unwrap();
}

#[tokio::test]
async fn invalid_requests_get_their_error_and_change_nothing() {
    use Command::*;
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", SIZE).await.export_name;
    let cases = [
        (Request::new(Read, SIZE - 1, 2), ErrorCode::Invalid),
        (Request::new(Read, u64::MAX, 4096), ErrorCode::Invalid),
        (Request::new(Read, 0, 0), ErrorCode::Invalid),
        (Request::new(Read, 0, u32::MAX), ErrorCode::Invalid),
        (Request::new(Write, SIZE - 1, 2), ErrorCode::NoSpace),
        (Request::new(Write, 0, MAX_PAYLOAD_BYTES + 1), ErrorCode::Invalid),
        (Request::new(Write, 0, 1).with_flags(CommandFlags::DF), ErrorCode::Invalid),
        (Request::new(WriteZeroes, u64::MAX, 1), ErrorCode::NoSpace),
        (Request::new(Trim, SIZE, 1), ErrorCode::Invalid),
        (Request::new(Cache, SIZE, 1), ErrorCode::Invalid),
        (Request::new(BlockStatus, SIZE, 1), ErrorCode::Invalid),
        (Request::new(Unknown(999), 0, 1), ErrorCode::Invalid),
    ];
    // The first server becomes the owner, and the second one forwards.
    for server in &cluster.servers {
        for is_structured in [false, true] {
            let client = open_client(server, &export_name, is_structured).await;
            for (request, expected) in cases {
                assert_eq!(send_request(&client, request).await, Err(expected), "{request:?}");
            }
            let status = send_request(&client, Request::new(BlockStatus, 0, u32::MAX)).await;
            assert_eq!(status.is_ok(), is_structured);
            let cache = Request::new(Cache, 0, u32::MAX).with_flags(CommandFlags::FUA);
            assert_eq!(send_request(&client, cache).await, Ok(()));
            for offset in [0, SIZE - 1] {
                assert_eq!(client.read(offset, 1).await.unwrap(), [0][..]);
            }
        }
    }

    cluster.run_cli("snapshot create work@first").await.expect_success();
    let snapshot = open_client(&cluster.servers[1], "work@first", true).await;
    for command in [Write, Trim, WriteZeroes] {
        let result = send_request(&snapshot, Request::new(command, 0, 4096)).await;
        assert_eq!(result, Err(ErrorCode::NotPermitted));
    }
    assert_eq!(send_request(&snapshot, Request::FLUSH).await, Ok(()));
}

#[tokio::test]
async fn concurrent_unaligned_requests_on_all_kinds_of_connection_are_consistent() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", SIZE).await.export_name;
    let (checker, session) = create_checker();
    let mut clients = Vec::new();
    for server in &cluster.servers {
        for name in [&export_name, "work"] {
            let client = open_client(server, name, true).await;
            clients.push(CheckedClient::new(client, checker.clone(), session));
        }
    }
    // Few blocks, so that most requests overlap.
    const REGION_BYTES: u32 = 5 * 4096;
    for round in 0..100u32 {
        let operations = (0..32).map(|index| {
            let number = round * 32 + index;
            let offset = u64::from(number * 7919 % REGION_BYTES);
            let length = 1 + number * 104_729 % if number % 3 == 0 { 9000 } else { 300 };
            let client = &clients[number as usize / 3 % clients.len()];
            match number % 13 {
                0 => client.write_zeroes(offset, length, false),
                1 => client.trim(offset, length, false),
                2 => client.flush(),
                3 => client.get_block_status(offset, length),
                4..7 => client.read(offset, length),
                kind => client.write(offset, length, kind == 7),
            }
        });
        try_join_all(operations.collect::<Vec<_>>()).await.unwrap();
        clients[round as usize % clients.len()].read(0, 2 * REGION_BYTES).await.unwrap();
    }
}

#[tokio::test]
async fn longest_requests_work_at_any_alignment() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", SIZE).await.export_name;
    let (checker, session) = create_checker();
    for (offset, server) in
        [1, SIZE - u64::from(MAX_PAYLOAD_BYTES) - 1].into_iter().zip(&cluster.servers)
    {
        let client = open_client(server, &export_name, false).await;
        let client = CheckedClient::new(client, checker.clone(), session);
        client.write(offset, MAX_PAYLOAD_BYTES, true).await.unwrap();
        client.read(offset + 1, MAX_PAYLOAD_BYTES).await.unwrap();
        let zeroed_offset = (offset + 5000).min(SIZE - u64::from(u32::MAX));
        client.write_zeroes(zeroed_offset, u32::MAX - 5000, false).await.unwrap();
        client.read(offset - 1, MAX_PAYLOAD_BYTES).await.unwrap();
    }
}

#[tokio::test]
async fn requests_before_a_disconnect_are_completed() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", SIZE).await.export_name;
    let (checker, session) = create_checker();
    for server in &cluster.servers {
        let open = async || {
            let client = open_client(server, &export_name, false).await;
            CheckedClient::new(client, checker.clone(), session)
        };
        let client = open().await;
        let writes: Vec<_> = (0..2000).map(|index| client.write(index * 512, 512, false)).collect();
        let flush = client.flush();
        client.get_client().disconnect().await;
        try_join_all(writes).await.unwrap();
        flush.await.unwrap();
        open().await.read(0, 2000 * 512).await.unwrap();
    }
}

#[tokio::test]
async fn unknown_exports_and_options_are_refused() {
    let cluster = Cluster::start(1).await;
    cluster.create_volume("work", SIZE).await;
    let long_name = "x".repeat(4096);
    for name in
        ["", "other", "work+", "work+0123456789abcdef", "work@none", "../work", "a\n\0", &long_name]
    {
        let result = start_handshake(&cluster.servers[0]).await.open_export(name).await;
        assert!(matches!(result, Err(HandshakeError::Refused { .. })), "{name:?}");
    }
    let mut handshake = start_handshake(&cluster.servers[0]).await;
    handshake.send_option(OptionCode(999), &[7; 1000]).await.unwrap();
    let result = handshake.read_reply(OptionCode(999)).await;
    assert!(matches!(
        result,
        Err(HandshakeError::Refused { reply_type: ReplyType::ERR_UNSUP, .. })
    ));

    // The oldest way to select an export is answered by its size, its flags and padding.
    handshake.send_option(OptionCode::EXPORT_NAME, b"work").await.unwrap();
    let mut reply = [0; 134];
    handshake.into_connection().reader.read_exact(&mut reply).await.unwrap();
    assert_eq!(reply[..8], SIZE.to_be_bytes());
}

#[tokio::test]
async fn malformed_streams_are_closed_and_harm_no_other_client() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", SIZE).await.export_name;
    let (checker, session) = create_checker();
    for server in &cluster.servers {
        let client = open_client(server, &export_name, false).await;
        let client = CheckedClient::new(client, checker.clone(), session);
        client.write(0, 8192, false).await.unwrap();

        let mut not_nbd = SystemNetwork.connect(&server.nbd_address).await.unwrap();
        not_nbd.writer.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let mut huge_option = start_handshake(server).await.into_connection();
        huge_option.writer.write_all(b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff").await.unwrap();
        let mut bad_magic = open_raw_connection(server, &export_name).await;
        bad_magic.writer.write_all(&[0xab; Request::HEADER_BYTES]).await.unwrap();
        let mut truncated = open_raw_connection(server, &export_name).await;
        let header = Request::new(Command::Write, 0, 8192).encode(Cookie(1));
        truncated.writer.write_all(&[&header[..], &[0xcd; 8191]].concat()).await.unwrap();
        truncated.writer.shutdown().await.unwrap();
        join_all([not_nbd, huge_option, bad_magic, truncated].map(wait_until_closed)).await;
        client.read(0, 8192).await.unwrap();
    }
}

#[tokio::test]
async fn stalled_clients_delay_no_other_volume_for_long() {
    let cluster = Cluster::start(2).await;
    let export_name = cluster.create_volume("work", SIZE).await.export_name;
    cluster.create_volume("stalled", SIZE).await;
    let (checker, session) = create_checker();
    let mut stalled_connections = Vec::new();
    for server in &cluster.servers {
        let client = open_client(server, &export_name, false).await;
        let client = CheckedClient::new(client, checker.clone(), session);
        // Together these ask for more than the server's budgets, and then neither send nor read.
        for command in [Command::Write, Command::Read] {
            for _ in 0..10 {
                let mut connection = open_raw_connection(server, "stalled").await;
                let header = Request::new(command, 0, MAX_PAYLOAD_BYTES).encode(Cookie(1));
                connection.writer.write_all(&header.repeat(4)).await.unwrap();
                stalled_connections.push(connection);
            }
        }
        let operations = async {
            client.write(4096, 8192, true).await?;
            client.read(0, 1 << 20).await
        };
        timeout(HANG_TIMEOUT, operations).await.unwrap().unwrap();
    }
}
