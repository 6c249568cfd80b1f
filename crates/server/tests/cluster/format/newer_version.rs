//! An intact object of a newer format is refused by name, and is never treated as damage.

use snapdisk_api::{DeleteVolumeRequest, ErrorCode, GcReport, RequestId};
use snapdisk_format::envelope::HEADER_LENGTH;
use snapdisk_format::{FORMAT_VERSION, keys};
use snapdisk_server::Server;

use super::bucket::{Bucket, open_layout};
use super::{run_check, run_gc, run_on_bucket};
use crate::harness::{BLOCK_BYTES, run_cluster};

const NEWER_VERSION: u16 = FORMAT_VERSION + 1;

/// Raises the version of the frame at `offset`, and recomputes its checksum over `identity`.
fn raise_version(bucket: &mut Bucket, key: &str, offset: usize, identity: &str) {
    let mut bytes = bucket.objects[key].to_vec();
    let (header, rest) = bytes[offset..].split_at_mut(HEADER_LENGTH);
    header[4..6].copy_from_slice(&NEWER_VERSION.to_le_bytes());
    let body = &rest[..u32::from_le_bytes(header[8..12].try_into().unwrap()) as usize];
    let checksum = crc_fast::crc32_iscsi(&[identity.as_bytes(), &header[..12], body].concat());
    header[12..].copy_from_slice(&checksum.to_le_bytes());
    bucket.objects.insert(key.to_owned(), bytes.into());
}

#[track_caller]
fn expect_upgrade_message(message: &str, key: &str) {
    for expected in [key, &format!("format version {NEWER_VERSION}"), "upgrade snapdisk"] {
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
    assert!(!message.contains("damaged"), "{message}");
}

fn find_problem<'a>(report: &'a GcReport, volume: &str) -> &'a str {
    &report.problems.iter().find(|problem| problem.volume == volume).unwrap().message
}

#[test]
fn newer_layout_stops_a_server_from_starting() {
    let mut bucket = Bucket::load_fixture(FORMAT_VERSION);
    raise_version(&mut bucket, "store/layout", 0, "store/layout");
    run_cluster(0, async |cluster| {
        bucket.upload(cluster).await;
        expect_upgrade_message(
            &open_layout(cluster).await.unwrap_err().to_string(),
            "store/layout",
        );
        assert!(Bucket::download(cluster).await.objects == bucket.objects);
    });
}

#[test]
fn volume_with_a_newer_manifest_is_refused_and_keeps_its_objects() {
    let mut bucket = Bucket::load_fixture(FORMAT_VERSION);
    let volume = bucket.find_manifest("fork").id;
    let key = keys::get_manifest_key(volume);
    raise_version(&mut bucket, &key, 0, &key);
    run_on_bucket(&bucket, async |cluster| {
        let get_volume = async |server: Server| server.volumes.get_volume("fork").await;
        let error = cluster.nodes[0].call(get_volume).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::FailedPrecondition);
        expect_upgrade_message(&error.message, &key);
        expect_upgrade_message(
            &cluster.open_export(0, "fork").await.err().unwrap().to_string(),
            &key,
        );

        expect_upgrade_message(find_problem(&run_gc(cluster).await.unwrap(), "fork"), &key);
        let request = DeleteVolumeRequest { with_snapshots: true, force: true };
        let delete = async |server: Server| {
            server.volumes.delete_volume(RequestId(1), "fork", request).await
        };
        expect_upgrade_message(&cluster.nodes[0].call(delete).await.unwrap_err().message, &key);
        expect_unchanged(&bucket, &Bucket::download(cluster).await, &format!("volumes/{volume}/"));
    });
}

#[test]
fn volume_with_a_newer_log_is_refused_and_the_log_is_kept() {
    let mut bucket = Bucket::load_fixture(FORMAT_VERSION);
    let manifest = bucket.find_manifest("fork");
    let log = manifest.owner.unwrap().log;
    for key in bucket.list_entry_keys(log) {
        let (content, trailer) = bucket.objects[&key].split_last_chunk().unwrap();
        let offset = content.len() - u32::from_le_bytes(*trailer) as usize;
        raise_version(&mut bucket, &key, offset, &key);
    }
    run_on_bucket(&bucket, async |cluster| {
        let entry_prefix = keys::get_log_entry_prefix(log);
        let error = cluster.open_export(0, "fork").await.err().unwrap();
        expect_upgrade_message(&error.to_string(), &entry_prefix);

        let report = run_gc(cluster).await.unwrap();
        expect_upgrade_message(find_problem(&report, &format!("log {log}")), &entry_prefix);
        cluster.sleep(60.0).await;
        let current = Bucket::download(cluster).await;
        expect_unchanged(&bucket, &current, &entry_prefix);
        expect_unchanged(&bucket, &current, &keys::get_segment_prefix(manifest.id));
        assert_eq!(cluster.get_event_count("closed_log_damaged"), 0);
    });
}

#[test]
fn volume_with_a_newer_page_fails_its_reads_and_keeps_its_segments() {
    let mut bucket = Bucket::load_fixture(FORMAT_VERSION);
    let manifest = bucket.find_manifest("base");
    let location = manifest.root.page.unwrap();
    let key = keys::get_object_key(location.object);
    raise_version(
        &mut bucket,
        &key,
        location.offset as usize,
        &format!("{key}@{}", location.offset),
    );
    run_on_bucket(&bucket, async |cluster| {
        assert!(cluster.connect(0, "base").await.read(0, BLOCK_BYTES).await.is_err());
        let problems = run_check(cluster).await.problems;
        let problem = problems.iter().find(|problem| problem.volume == "base").unwrap();
        expect_upgrade_message(&problem.message, &key);

        assert_ne!(run_gc(cluster).await.unwrap().problems, []);
        let segment_prefix = keys::get_segment_prefix(manifest.id);
        expect_unchanged(&bucket, &Bucket::download(cluster).await, &segment_prefix);
    });
}

/// Requires that each object of `original` under `prefix` is in `current`, with the same bytes.
#[track_caller]
fn expect_unchanged(original: &Bucket, current: &Bucket, prefix: &str) {
    for (key, bytes) in original.objects.iter().filter(|(key, _)| key.starts_with(prefix)) {
        assert!(current.objects.get(key) == Some(bytes), "object {key} was changed or deleted");
    }
}
