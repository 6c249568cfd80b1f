//! Everything that a server can send to a forwarder: option replies, and then request replies.
#![no_main]

use snapdisk_fuzz::create_connection;
use snapdisk_nbd::{
    Client, ClientHandshake, ClientTransmission, Command, ExportInfo, Features, Request, Response,
};
use snapdisk_runtime::system::create_runtime;

const GREETING: &[u8] = b"NBDMAGICIHAVEOPT\0\x03";
const READ_BYTES: u32 = 16;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async {
        read_option_replies(input).await;
        read_request_replies(input, Features::default()).await;
        let features = Features { has_structured_replies: true, has_block_status: true };
        read_request_replies(input, features).await;
    });
});

async fn read_option_replies(input: &[u8]) {
    let connection = create_connection([GREETING, input].concat());
    let mut handshake = ClientHandshake::start(connection).await.expect("the greeting is valid");
    if handshake.negotiate_features("volume").await.is_ok() {
        let _ = handshake.open_export("volume").await;
    }
}

async fn read_request_replies(input: &[u8], features: Features) {
    let (connection, export) = (create_connection(input.to_vec()), ExportInfo::new(1 << 20, false));
    let client =
        Client::start(&create_runtime(), ClientTransmission { connection, export, features });
    let [read, status, trim] = [Command::Read, Command::BlockStatus, Command::Trim]
        .map(|command| client.send(Request::new(command, 0, READ_BYTES), Default::default()));
    if let Ok(response) = read.await {
        assert!(matches!(response, Response::Data(data) if data.len() == READ_BYTES as usize));
    }
    let _ = futures::join!(status, trim);
}
