//! Object keys from listings, and the cursors and labels of API calls.
#![no_main]

use snapdisk_backup::format::{RecordId, parse_run_number};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::{
    IndexEntry, Pin, SnapshotLease, parse_origin_marker_key, parse_volume_id,
};
use snapdisk_format::keys::parse_object_key;
use snapdisk_format::snapshot_hold::SnapshotHold;
use snapdisk_format::tenant::{LabelEntry, parse_filter_index_key};
use snapdisk_model::{format_labels, parse_labels};

libfuzzer_sys::fuzz_target!(|text: &str| {
    let _ = (IndexEntry::parse_key(text), IndexEntry::parse_cursor(text));
    let _ = (Pin::parse_key(text), Pin::parse_child_entry_key(text), parse_origin_marker_key(text));
    let _ = (SnapshotLease::parse_key(text), SnapshotHold::parse_key(text));
    let _ = (parse_filter_index_key(text), LabelEntry::parse_marker_key(VolumeId(1), text));
    let _ = (parse_object_key(text), parse_volume_id(text));
    let _ = (RecordId::parse_key(text), parse_run_number(text));
    if let Ok(labels) = parse_labels([text]) {
        assert_eq!(parse_labels([format_labels(&labels)]).unwrap(), labels);
    }
});
