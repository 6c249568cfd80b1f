//! The client, against a scripted server.

use bytes::Bytes;
use proptest::prelude::*;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{
    Client, ClientError, ClientHandshake, ClientTransmission, Command, ErrorCode, ExportInfo,
    Features, HandshakeError, Request, Response,
};
use snapdisk_sim_runtime::Simulation;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use crate::wire::*;

const READ: Request = Request::new(Command::Read, 100, 6);

fn start_client(simulation: &Simulation) -> (Client, DuplexStream) {
    let (connection, peer) = create_connection(1 << 16);
    let export = ExportInfo::new(1000, false);
    let transmission = ClientTransmission { connection, export, features: Features::ALL };
    (Client::start(&simulation.get_runtime(), transmission), peer)
}

/// Returns the result of `request`, with cookie 1, if the server sends `reply` and closes.
fn receive_reply(request: Request, reply: Vec<u8>) -> Result<Response, ClientError> {
    Simulation::run(0, async |simulation| {
        let (client, mut peer) = start_client(&simulation);
        let response = client.send(request, Bytes::new());
        peer.write_all(&reply).await.unwrap();
        peer.shutdown().await.unwrap();
        response.await
    })
}

fn build_data_chunk(flags: u16, offset: u64, data: &[u8]) -> Vec<u8> {
    build_chunk(flags, 1, 1, &build_bytes!(offset, [data]))
}

#[test]
fn handshake_falls_back_to_simple_replies_and_reports_a_refusal() {
    let script = [
        GREETING.to_vec(),
        build_option_reply(8, ERROR_BIT | 1, b""),
        build_option_reply(7, ERROR_BIT | 6, b"no such export"),
    ];
    let (connection, peer) = create_scripted_connection(script.concat());
    futures::executor::block_on(async {
        let mut handshake = ClientHandshake::start(connection).await.unwrap();
        assert_eq!(handshake.negotiate_features("a").await.unwrap(), Features::default());
        let Err(HandshakeError::Refused { reply_type, message }) = handshake.open_export("a").await
        else {
            panic!("expected a refusal");
        };
        assert_eq!((reply_type, message.as_str()), (ReplyType::ERR_UNKNOWN, "no such export"));
        let go = build_option(7, b"\0\0\0\x01a\0\0");
        assert_eq!(read_to_end(peer).await, build_bytes!(1u32, [build_option(8, b"")], [go]));
    });
}

#[test]
fn requests_leave_in_call_order_and_complete_in_any_order() {
    Simulation::run(0, async |simulation| {
        let (client, mut peer) = start_client(&simulation);
        let (write, flush, unanswered) =
            (client.write(5, Bytes::from("abc")), client.flush(), client.flush());
        let expected =
            build_bytes!([build_request(0, 1, 1, 5, 3)], [b"abc"], [build_request(0, 3, 2, 0, 0)]);
        let mut sent = vec![0; expected.len()];
        peer.read_exact(&mut sent).await.unwrap();
        assert_eq!(sent, expected);

        peer.write_all(&build_simple_reply(0, 2, b"")).await.unwrap();
        assert_eq!(flush.await.unwrap(), Response::Done);
        let undefined_error = 1234;
        peer.write_all(&build_simple_reply(undefined_error, 1, b"")).await.unwrap();
        assert!(matches!(write.await, Err(ClientError::Server(ErrorCode::Invalid))));

        drop(peer);
        client.wait_until_closed().await;
        for response in [unanswered, client.flush()] {
            assert!(matches!(response.await, Err(ClientError::Disconnected(_))));
        }
    });
}

#[test]
fn chunks_are_reassembled() {
    let chunks = [
        build_data_chunk(0, 104, b"ef"),
        build_chunk(0, 2, 1, &build_bytes!(102u64, 2u32)),
        build_data_chunk(0, 100, b"ab"),
        build_chunk(1, 0, 1, b""),
    ];
    assert_eq!(receive_reply(READ, chunks.concat()).unwrap(), Response::Data("ab\0\0ef".into()));
    let failed = [chunks[0].clone(), build_chunk(1, 32770, 1, &build_bytes!(5u32, 0u16, 100u64))];
    assert!(matches!(
        receive_reply(READ, failed.concat()),
        Err(ClientError::Server(ErrorCode::Io))
    ));
}

#[test]
fn invalid_reply_closes_the_connection() {
    let replies = [
        vec![0; 22],
        build_simple_reply(0, 2, b"abcdef"),
        build_simple_reply(0, 1, b"abc"),
        build_data_chunk(1, 100, b"abc"),
        build_data_chunk(1, 101, b"abcdef"),
        [build_data_chunk(0, 100, b"abc"), build_data_chunk(1, 102, b"def")].concat(),
        build_chunk(1, 2, 1, &build_bytes!(100u64, (u32::MAX))),
        build_chunk(1, 5, 1, &build_bytes!(1u32, 6u32, 0u32)),
    ];
    for reply in replies {
        let result = receive_reply(READ, reply.clone());
        assert!(matches!(result, Err(ClientError::Disconnected(_))), "{reply:?}");
    }
}

proptest! {
    #[test]
    fn any_chunks_give_a_response_of_the_right_kind_or_an_error(
        is_read: bool,
        chunks in prop::collection::vec(
            (0..2u16, prop_oneof![0..6u16, 32768..32771u16], prop::collection::vec(prop_oneof![5 => Just(0), 1 => 0..7u8], 0..20)),
            0..5,
        ),
    ) {
        let request = Request::new(if is_read { Command::Read } else { Command::BlockStatus }, 0, 6);
        let reply = chunks.iter().flat_map(|(flags, kind, data)| build_chunk(*flags, *kind, 1, data));
        match receive_reply(request, reply.collect()) {
            Ok(Response::Data(data)) => prop_assert!(is_read && data.len() == 6),
            Ok(Response::Extents(extents)) => prop_assert!(!is_read && !extents.is_empty()),
            result => prop_assert!(result.is_err()),
        }
    }
}
