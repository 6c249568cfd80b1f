//! The calls and frames between a gateway and a server.
#![no_main]

use futures::executor::block_on;
use snapdisk_fuzz::create_connection;
use snapdisk_protocol::decode_message;
use snapdisk_protocol::gateway::{
    Attached, Call, Command, Event, Forked, FrameReader, Opened, OpenedSnapshot, Refusal, Resolved,
};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = decode_message::<Call>(input);
    let _ = decode_message::<Result<Attached, Refusal>>(input);
    let _ = decode_message::<Result<Forked, Refusal>>(input);
    let _ = decode_message::<Result<Opened, Refusal>>(input);
    let _ = decode_message::<Result<OpenedSnapshot, Refusal>>(input);
    let _ = decode_message::<Result<Resolved, Refusal>>(input);
    let open_reader = || FrameReader::new(create_connection(input.to_vec()).reader);
    block_on(async {
        let _ = open_reader().read_message::<Event>().await;
        let mut reader = open_reader();
        while let Ok((_, length)) = reader.read_message::<Command>().await
            && let Ok(payload) = reader.read_payload(length).await
        {
            assert_eq!(payload.len(), length as usize);
        }
    });
});
