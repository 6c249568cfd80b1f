//! The server's request reader and reply queue.

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::join;
use proptest::prelude::*;
use snapdisk_nbd::{
    Command, Cookie, ErrorCode, Features, MAX_PAYLOAD_BYTES, Request, Response, ServerTransmission,
    TransportError, build_extents,
};
use tokio::io::AsyncWriteExt;

use crate::wire::*;

/// Returns the bytes of the replies, written through a buffer that forces partial writes.
fn write_replies(
    features: Features,
    results: Vec<(Request, Result<Response, ErrorCode>)>,
) -> Vec<u8> {
    let (connection, peer) = create_connection(7);
    let ServerTransmission { replies, writer, .. } = ServerTransmission::new(connection, features);
    for (cookie, (request, result)) in (1..).zip(results) {
        block_on(replies.reserve(Cookie(cookie), request)).send(result);
    }
    drop(replies);
    let (result, output) = block_on(join(writer.run(), read_to_end(peer)));
    result.unwrap();
    output
}

#[test]
fn reads_are_structured_only_if_negotiated() {
    let read = Request::new(Command::Read, 9, 3);
    let results = vec![
        (read, Ok(Response::Data(Bytes::from("abc")))),
        (read, Err(ErrorCode::Io)),
        (Request::FLUSH, Ok(Response::Done)),
    ];
    let flush_reply = build_simple_reply(0, 3, b"");
    let simple =
        [build_simple_reply(0, 1, b"abc"), build_simple_reply(5, 2, b""), flush_reply.clone()];
    assert_eq!(write_replies(Features::default(), results.clone()), simple.concat());
    let structured = [
        build_chunk(1, 1, 1, &build_bytes!(9u64, [b"abc"])),
        build_chunk(1, 32769, 2, &build_bytes!(5u32, 0u16)),
        flush_reply,
    ];
    assert_eq!(write_replies(Features::ALL, results), structured.concat());
}

#[test]
fn block_status_is_one_chunk() {
    let request = Request::new(Command::BlockStatus, 0, 30);
    let response = Response::Extents(build_extents(&request, &[10..20, 20..40]));
    let expected = build_chunk(1, 5, 1, &build_bytes!(1u32, 10u32, 3u32, 20u32, 0u32));
    assert_eq!(write_replies(Features::ALL, vec![(request, Ok(response))]), expected);
}

#[test]
fn unwritten_replies_block_further_requests() {
    let large_read = Request::new(Command::Read, 0, MAX_PAYLOAD_BYTES);
    for (request, expected_count) in [(Request::FLUSH, 1024), (large_read, 2)] {
        let (connection, _peer) = create_connection(1);
        let transmission = ServerTransmission::new(connection, Features::default());
        let mut count = 0;
        while let Some(slot) = transmission.replies.reserve(Cookie(0), request).now_or_never() {
            slot.send(Err(ErrorCode::Io));
            count += 1;
        }
        assert_eq!(count, expected_count);
    }
}

#[test]
fn unanswered_request_ends_the_connection() {
    let (connection, _peer) = create_connection(100);
    let transmission = ServerTransmission::new(connection, Features::default());
    drop(block_on(transmission.replies.reserve(Cookie(0), Request::FLUSH)));
    assert!(matches!(block_on(transmission.writer.run()), Err(TransportError::Aborted)));
}

#[test]
fn invalid_magic_truncation_and_oversized_payload_are_errors() {
    let write = build_request(0, 1, 0, 0, 10);
    for input in [vec![0; 28], write[..27].to_vec(), write, build_request(0, 1, 0, 0, u32::MAX)] {
        let (connection, _peer) = create_scripted_connection(input);
        let mut requests = ServerTransmission::new(connection, Features::default()).requests;
        let result = block_on(async {
            requests.read_request().await?;
            requests.read_payload().await
        });
        assert!(result.is_err());
    }
}

proptest! {
    /// The stream arrives in fragments, and `read_request` is cancelled whenever it would wait.
    #[test]
    fn requests_survive_fragmentation_cancellation_and_skipped_payloads(
        writes in prop::collection::vec((prop::collection::vec(any::<u8>(), 0..100), any::<bool>()), 0..10),
        capacity in 1..200usize,
    ) {
        let input: Vec<u8> = (0..).zip(&writes)
            .flat_map(|(cookie, (data, _))| build_bytes!([build_request(0, 1, cookie, 0, data.len() as u32)], [data]))
            .collect();
        let (connection, mut peer) = create_connection(capacity);
        let mut requests = ServerTransmission::new(connection, Features::default()).requests;
        let send = async move { peer.write_all(&input).await.unwrap() };
        let receive = async {
            for (cookie, (data, is_skipped)) in (0..).zip(&writes) {
                let request = std::future::poll_fn(|context| Box::pin(requests.read_request()).poll_unpin(context));
                assert_eq!(request.await.unwrap().unwrap().0, Cookie(cookie));
                if !is_skipped {
                    assert_eq!(requests.read_payload().await.unwrap(), data);
                }
            }
            assert!(requests.read_request().await.unwrap().is_none());
        };
        block_on(join(send, receive));
    }
}
