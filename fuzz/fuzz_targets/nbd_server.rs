//! Everything that a client can send: options, and then requests.
#![no_main]

use futures::executor::block_on;
use snapdisk_fuzz::create_connection;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{
    Command, ExportInfo, HandshakeEvent, Response, ServerHandshake, ServerTransmission,
    TransportError, build_extents,
};

const SIZE_BYTES: u64 = 1 << 20;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = block_on(serve_connection(input));
});

async fn serve_connection(input: &[u8]) -> Result<(), TransportError> {
    let export = ExportInfo::new(SIZE_BYTES, false);
    let mut handshake = ServerHandshake::start(create_connection(input.to_vec())).await?;
    while let Some(event) = handshake.read_event().await? {
        match event {
            HandshakeEvent::List => handshake.send_export_list(&["volume".to_owned()]).await?,
            HandshakeEvent::Info { .. } => handshake.send_export_info(&export).await?,
            HandshakeEvent::Other { .. } => handshake.reject(ReplyType::ERR_UNSUP, "").await?,
            HandshakeEvent::Open { .. } => {
                return serve_requests(handshake.accept_export(&export).await?, &export).await;
            }
        }
    }
    Ok(())
}

async fn serve_requests(
    transmission: ServerTransmission,
    export: &ExportInfo,
) -> Result<(), TransportError> {
    let ServerTransmission { mut requests, replies, writer, features, .. } = transmission;
    let answer = async move {
        let mut has_disconnect = None;
        while let Some((cookie, request)) = requests.read_request().await? {
            if request.command == Command::Disconnect {
                assert_ne!(has_disconnect, Some(false), "find_disconnect missed a DISC");
                return Ok(());
            }
            if has_disconnect.is_none() && cookie.0 % 2 == 1 {
                has_disconnect = Some(requests.find_disconnect().await);
            }
            let slot = replies.reserve(cookie, request).await;
            if let Err(code) = request.validate(export, features) {
                requests.discard_payload().await?;
                slot.send(Err(code));
                continue;
            }
            if request.command != Command::Flush {
                let end = request.offset.checked_add(request.length.into());
                assert!(end.is_some_and(|end| end <= SIZE_BYTES), "{request:?} is out of range");
            }
            requests.read_payload().await?;
            slot.send(Ok(match request.command {
                Command::Read => Response::Data(vec![0; request.length as usize].into()),
                Command::BlockStatus => Response::Extents(build_extents(&request, &[])),
                _ => Response::Done,
            }));
        }
        assert_ne!(has_disconnect, Some(true), "find_disconnect reported a missing DISC");
        Ok(())
    };
    futures::join!(answer, writer.run()).0
}
