//! The server's handshake, driven by raw bytes.

use futures::executor::block_on;
use proptest::prelude::*;
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{ExportInfo, Features, HandshakeEvent, ServerHandshake, TransportError};

use crate::wire::*;

const WRITABLE_FLAGS: u16 = 0b1101_0110_1101;
const SEND_DF: u16 = 1 << 7;

/// Serves one export, `disk`. Returns the features if it was opened, and the output after the greeting.
fn negotiate(input: Vec<u8>) -> (Result<Option<Features>, TransportError>, Vec<u8>) {
    let (connection, peer) = create_scripted_connection(input);
    let export = ExportInfo::new(1000, false);
    let result = block_on(async {
        let mut handshake = ServerHandshake::start(connection).await?;
        while let Some(event) = handshake.read_event().await? {
            match event {
                HandshakeEvent::List => handshake.send_export_list(&["disk".into()]).await?,
                HandshakeEvent::Info { .. } => handshake.send_export_info(&export).await?,
                HandshakeEvent::Open { export_name } if export_name == "disk" => {
                    return Ok(Some(handshake.accept_export(&export).await?.features));
                }
                HandshakeEvent::Open { .. } => {
                    handshake.reject(ReplyType::ERR_UNKNOWN, "no").await?
                }
                HandshakeEvent::Other { .. } => handshake.reject(ReplyType::ERR_UNSUP, "").await?,
            }
        }
        Ok(None)
    });
    (result, block_on(read_to_end(peer)).strip_prefix(GREETING).unwrap().to_vec())
}

fn send_options(options: &[Vec<u8>]) -> (Option<Features>, Vec<u8>) {
    let (result, output) = negotiate(build_bytes!(3u32, [options.concat()]));
    (result.unwrap(), output)
}

fn build_go(name: &str) -> Vec<u8> {
    build_option(7, &build_bytes!((name.len() as u32), [name], 1u16, 3u16))
}

fn build_context_option(code: u32, name: &str, query: &str) -> Vec<u8> {
    let data = build_bytes!((name.len() as u32), [name], 1u32, (query.len() as u32), [query]);
    build_option(code, &data)
}

fn build_go_reply(flags: u16) -> Vec<u8> {
    build_bytes!(
        [build_option_reply(7, 3, &build_bytes!(0u16, 1000u64, flags))],
        [build_option_reply(7, 3, &build_bytes!(3u16, 1u32, 4096u32, (32u32 << 20)))],
        [build_option_reply(7, 1, b"")],
    )
}

#[test]
fn go_succeeds_after_refused_options() {
    let (features, output) =
        send_options(&[build_option(99, b"data"), build_go("other"), build_go("disk")]);
    assert_eq!(features, Some(Features::default()));
    let expected = [
        build_option_reply(99, ERROR_BIT | 1, b""),
        build_option_reply(7, ERROR_BIT | 6, b"no"),
        build_go_reply(WRITABLE_FLAGS),
    ];
    assert_eq!(output, expected.concat());
}

#[test]
fn export_name_is_padded_unless_the_client_declines_and_fails_by_closing() {
    let expected = build_bytes!(1000u64, WRITABLE_FLAGS);
    assert_eq!(send_options(&[build_option(1, b"disk")]).1, expected);
    let (_, output) = negotiate(build_bytes!(1u32, [build_option(1, b"disk")]));
    assert_eq!(output, [expected, vec![0; 124]].concat());
    for name in [&b"other"[..], b"\xff"] {
        assert_eq!(send_options(&[build_option(1, name), build_go("disk")]), (None, Vec::new()));
    }
}

#[test]
fn list_and_abort() {
    let (features, output) =
        send_options(&[build_option(3, b""), build_option(2, b""), build_go("disk")]);
    let expected = [
        build_option_reply(3, 2, b"\0\0\0\x04disk"),
        build_option_reply(3, 1, b""),
        build_option_reply(2, 1, b""),
    ];
    assert_eq!((features, output), (None, expected.concat()));
}

#[test]
fn allocation_context_is_listed_and_selected() {
    let (features, output) = send_options(&[
        build_option(8, b""),
        build_context_option(9, "disk", "base:"),
        build_context_option(10, "disk", "base:allocation"),
        build_go("disk"),
    ]);
    let expected = [
        build_option_reply(8, 1, b""),
        build_option_reply(9, 4, b"\0\0\0\0base:allocation"),
        build_option_reply(9, 1, b""),
        build_option_reply(10, 4, b"\0\0\0\x01base:allocation"),
        build_option_reply(10, 1, b""),
        build_go_reply(WRITABLE_FLAGS | SEND_DF),
    ];
    assert_eq!((features, output), (Some(Features::ALL), expected.concat()));
}

#[test]
fn only_the_last_selection_for_the_opened_export_counts() {
    let select = |name| build_context_option(10, name, "base:allocation");
    let cases = [
        (vec![select("other")], false),
        (vec![select("disk"), build_context_option(10, "disk", "base:")], false),
        (vec![select("disk"), build_option(10, b"malformed")], false),
        (vec![select("disk"), build_go("other")], true),
    ];
    for (options, expected) in cases {
        let (features, _) =
            send_options(&[build_option(8, b""), options.concat(), build_go("disk")]);
        assert_eq!(features.unwrap().has_block_status, expected, "{options:?}");
    }
}

#[test]
fn malformed_option_is_refused_and_the_handshake_continues() {
    let options = [
        build_option(3, b"x"),
        build_option(8, b"x"),
        build_option(6, b""),
        build_option(7, &build_bytes!(5u32, [b"disk"])),
        build_option(7, &build_bytes!(4u32, [b"disk"], 1u16)),
        build_go(&"x".repeat(4097)),
        build_option(9, &build_bytes!(0u32, (u32::MAX))),
        build_context_option(10, "disk", "base:allocation"),
    ];
    for option in options {
        let (features, output) = send_options(&[option.clone(), build_go("disk")]);
        assert_eq!(output[12..16], (ERROR_BIT | 3).to_be_bytes(), "{option:?}");
        assert_eq!(features, Some(Features::default()));
    }
}

#[test]
fn invalid_framing_closes_the_connection() {
    let inputs = [
        build_bytes!(4u32, [build_go("disk")]),
        build_bytes!(3u32, [b"IHAVEOPX"], 3u32, 0u32),
        build_bytes!(3u32, [b"IHAVEOPT"], 7u32, (u32::MAX)),
    ];
    for input in inputs {
        let (result, output) = negotiate(input);
        assert!(matches!(result, Err(TransportError::Protocol(_))) && output.is_empty());
    }
}

proptest! {
    #[test]
    fn any_well_framed_option_leaves_the_stream_usable(
        options in prop::collection::vec(
            (3..13u32, prop::collection::vec(prop_oneof![4 => Just(0), 2 => 0..5u8, 1 => any::<u8>()], 0..16)),
            0..8,
        ),
    ) {
        let options: Vec<_> = options.iter().map(|(code, data)| build_option(*code, data)).collect();
        prop_assert!(send_options(&[options.concat(), build_go("disk")]).0.is_some());
    }

    #[test]
    fn truncated_handshake_opens_nothing(length in 0..32usize) {
        let input = build_bytes!(3u32, [build_go("disk")]);
        prop_assert!(!matches!(negotiate(input[..length].to_vec()).0, Ok(Some(_))));
    }
}
