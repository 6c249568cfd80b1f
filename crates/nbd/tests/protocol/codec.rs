//! Requests, extents and URIs.

use proptest::prelude::*;
use snapdisk_nbd::ErrorCode::{Invalid, NoSpace, NotPermitted};
use snapdisk_nbd::{
    Command, CommandFlags, Cookie, ExportInfo, ExtentFlags, Features, MAX_PAYLOAD_BYTES, NbdUri,
    Request, build_extents,
};

use crate::wire::build_request;

const SIZE: u64 = 1 << 40;

#[test]
fn validation_returns_the_errors_of_the_specification() {
    use Command::*;
    let flagged = |command, flags| Request::new(command, 0, 1).with_flags(flags);
    let cases = [
        (Request::new(Read, SIZE - 1, 1), Ok(())),
        (Request::new(Read, SIZE - 1, 2), Err(Invalid)),
        (Request::new(Trim, SIZE, 1), Err(Invalid)),
        (Request::new(Write, SIZE, 1), Err(NoSpace)),
        (Request::new(WriteZeroes, u64::MAX, 2), Err(NoSpace)),
        (Request::new(Read, 0, 0), Err(Invalid)),
        (Request::new(Write, 1, MAX_PAYLOAD_BYTES), Ok(())),
        (Request::new(Write, 0, MAX_PAYLOAD_BYTES + 1), Err(Invalid)),
        (Request::new(Read, 0, MAX_PAYLOAD_BYTES + 1), Err(Invalid)),
        (Request::new(Trim, 0, u32::MAX), Ok(())),
        (Request::new(WriteZeroes, 0, u32::MAX), Ok(())),
        (Request::new(Flush, 0, 1), Err(Invalid)),
        (Request::new(Unknown(8), 0, 1), Err(Invalid)),
        (Request::FLUSH.with_flags(CommandFlags::FUA), Ok(())),
        (flagged(Read, CommandFlags::FUA | CommandFlags::DF), Ok(())),
        (flagged(WriteZeroes, CommandFlags::NO_HOLE | CommandFlags::FAST_ZERO), Ok(())),
        (flagged(BlockStatus, CommandFlags::REQ_ONE), Ok(())),
        (flagged(Write, CommandFlags::NO_HOLE), Err(Invalid)),
        (flagged(Cache, CommandFlags::from_bits_retain(1 << 15)), Err(Invalid)),
    ];
    let (writable, read_only) = (ExportInfo::new(SIZE, false), ExportInfo::new(SIZE, true));
    for (request, expected) in cases {
        assert_eq!(request.validate(&writable, Features::ALL), expected, "{request:?}");
    }
    for command in [Write, Trim, WriteZeroes] {
        assert_eq!(
            Request::new(command, 0, 1).validate(&read_only, Features::ALL),
            Err(NotPermitted)
        );
    }
    for request in [Request::new(BlockStatus, 0, 1), flagged(Read, CommandFlags::DF)] {
        assert_eq!(request.validate(&writable, Features::default()), Err(Invalid));
    }
}

#[test]
fn commands_have_the_codes_of_the_specification() {
    use Command::*;
    let commands = [Read, Write, Disconnect, Flush, Trim, Cache, WriteZeroes, BlockStatus];
    for (code, command) in (0..).zip(commands) {
        let request = Request::new(command, 3, 4).with_flags(CommandFlags::FUA);
        assert_eq!(request.encode(Cookie(2))[..], build_request(1, code, 2, 3, 4));
    }
}

#[test]
fn parses_uris() {
    let cases = [
        ("nbd://host/work+0a", "host:10809", "work+0a"),
        ("nbd://127.0.0.1:1/work@night", "127.0.0.1:1", "work@night"),
        ("NBD://[::1]:2", "[::1]:2", ""),
        ("nbd://host//a%20b", "host:10809", "/a b"),
        ("nbd+unix:///?socket=/run/a+b%26c", "unix:/run/a+b&c", ""),
        ("nbd+unix:///work?x-other=1&socket=relative", "unix:relative", "work"),
    ];
    for (text, address, export_name) in cases {
        let expected = NbdUri::new(address.into(), export_name.into());
        assert_eq!(text.parse(), Ok(expected));
    }
    for text in ["", "host:10809", "http://host/a", "nbd+unix:///a", "nbd://host:x/", "nbd://h/%ff"]
    {
        assert!(text.parse::<NbdUri>().is_err(), "{text:?}");
    }
}

proptest! {
    #[test]
    fn any_request_round_trips_and_is_valid_only_inside_the_export(
        flags in prop_oneof![0..32u16, any::<u16>()],
        command in 0..10u16,
        cookie: u64,
        offset in prop_oneof![SIZE - 100..SIZE + 100, u64::MAX - 100..],
        length in prop_oneof![0..200u32, any::<u32>()],
    ) {
        let header = build_request(flags, command, cookie, offset, length);
        let (cookie, request) = Request::decode(header[..].try_into().unwrap()).unwrap();
        prop_assert_eq!(&request.encode(cookie)[..], header);
        if request.validate(&ExportInfo::new(SIZE, false), Features::ALL).is_ok() {
            prop_assert!(length > 0 && u128::from(offset) + u128::from(length) <= SIZE.into());
        }
    }

    #[test]
    fn extents_cover_the_request_and_mark_exactly_the_data(
        boundaries in prop::collection::vec(0..100u64, 0..12),
        offset in 0..100u64,
        length in 1..100u32,
    ) {
        let mut boundaries = boundaries;
        boundaries.sort_unstable();
        let ranges: Vec<_> = boundaries.chunks_exact(2).map(|pair| pair[0]..pair[1]).collect();
        let request = Request::new(Command::BlockStatus, offset, length);
        let extents = build_extents(&request, &ranges);
        let actual: Vec<_> = (extents.iter())
            .flat_map(|extent| vec![extent.flags == ExtentFlags::empty(); extent.length as usize])
            .collect();
        let expected: Vec<_> = (offset..offset + u64::from(length))
            .map(|position| ranges.iter().any(|range| range.contains(&position)))
            .collect();
        prop_assert_eq!(actual, expected);
        prop_assert!(extents.iter().all(|extent| extent.length > 0));
        let single = build_extents(&request.with_flags(CommandFlags::REQ_ONE), &ranges);
        prop_assert_eq!(single, &extents[..1]);
    }

    #[test]
    fn uri_round_trips(path in "\\PC+", export_name in "([^./]\\PC*)?", is_unix: bool) {
        // URI normalization removes dot segments.
        prop_assume!(!export_name.contains("/."));
        let address = if is_unix { format!("unix:{path}") } else { "host:1".to_owned() };
        let uri = NbdUri::new(address, export_name);
        prop_assert_eq!(uri.to_string().parse(), Ok(uri));
    }

    #[test]
    fn any_text_parses_to_a_stable_uri_or_fails(text in "(nbd://|nbd\\+unix:///)?[a-c%0:/?&=\\[\\]@]{0,12}(\\?socket=a)?") {
        if let Ok(uri) = text.parse::<NbdUri>() {
            prop_assert_eq!(uri.to_string().parse(), Ok(uri));
        }
    }
}
