//! Compatibility of the stored format, with the buckets in `tests/fixtures`.
//!
//! A fixture is never changed or written again: it stands for the buckets that its release wrote.

mod activation;
pub mod bucket;
mod content;
mod conversion;
mod newer_version;
mod writer;

use snapdisk_api::{ApiError, CheckReport, CheckRequest, DetachVolumeRequest, GcReport, GcRequest};
use snapdisk_format::catalog::SnapshotLease;
use snapdisk_format::envelope::Record;
use snapdisk_format::log::{EntryMetadata, LogState, encode_seal};
use snapdisk_format::manifest::{SnapshotKind, VolumeState};
use snapdisk_format::page::Page;
use snapdisk_format::root::{RootPage, SegmentTable};
use snapdisk_format::{FORMAT_VERSION, ObjectId, keys};
use snapdisk_server::Server;

use self::bucket::Bucket;
use self::content::{
    EXPORTS, FORCE_DELETED_VOLUME, GATEWAY_HOLDER, HELD_VOLUME, LEASED_VOLUME, PATCH_AFTER_UPGRADE,
    REPLICATED_EXPORT, SECTOR_SIZES, VOLUME_SIZE_BYTES, apply_patches,
};
use crate::harness::{Cluster, run_cluster};

/// Runs `scenario` with one server in the default configuration, on a copy of `bucket`.
fn run_on_bucket(bucket: &Bucket, scenario: impl AsyncFn(&mut Cluster)) {
    run_cluster(0, async |cluster| {
        bucket.upload(cluster).await;
        bucket::open_layout(cluster).await.unwrap();
        let node = cluster.start_node(writer::SERVER_COUNT).await;
        if has_peer_sets(bucket) {
            let declare = declare_writers_lost(node.process.get_runtime(), node.server.clone());
            drop(node.process.run_task(declare));
        }
        cluster.nodes.push(node);
        scenario(cluster).await;
    });
}

/// A bucket without them must open without an operator.
fn has_peer_sets(bucket: &Bucket) -> bool {
    bucket.objects.keys().any(|key| key.ends_with("/peer-set"))
}

/// The hosts of the servers that wrote a bucket are gone, so no process can prove their exits.
async fn declare_writers_lost(runtime: snapdisk_runtime::Runtime, server: Server) {
    loop {
        let logs = server.get_status().await.map(|status| status.waiting_logs).unwrap_or_default();
        for log in logs {
            if log.is_awaiting_fence {
                drop(server.declare_server_lost(&log.owner).await);
            }
        }
        runtime.sleep(std::time::Duration::from_secs(1)).await;
    }
}

async fn run_check(cluster: &Cluster) -> CheckReport {
    let request = CheckRequest { volume: None, verify_data: true };
    let check = async |server: Server| server.jobs.run_check(request, &|_| ()).await;
    cluster.nodes[0].call(check).await.unwrap()
}

async fn run_gc(cluster: &Cluster) -> Result<GcReport, ApiError> {
    let collect = async |server: Server| server.jobs.run_gc(GcRequest::default(), &|_| ()).await;
    cluster.nodes[0].call(collect).await
}

async fn expect_content(cluster: &Cluster, export_name: &str, expected: &[u8]) {
    let client = cluster.connect(0, export_name).await;
    assert_eq!(client.get_export().size_bytes, u64::from(VOLUME_SIZE_BYTES), "{export_name}");
    let data = client.read(0, VOLUME_SIZE_BYTES).await.unwrap();
    let first_wrong_offset = data.iter().zip(expected).position(|(left, right)| left != right);
    assert_eq!(first_wrong_offset, None, "{export_name}");
}

async fn detach_dead_gateway(cluster: &Cluster, bucket: &Bucket) {
    let get_volume = async |server: Server| server.volumes.get_volume("attached").await;
    let attachment = cluster.nodes[0].call(get_volume).await.unwrap().attachment.unwrap();
    assert_eq!(attachment.holder, GATEWAY_HOLDER);
    let request = DetachVolumeRequest { attachment_id: attachment.id, force: true };
    let detach = async |server: Server| {
        server.volumes.detach_volume(snapdisk_api::RequestId(u64::MAX), "attached", request).await
    };
    while let Err(error) = cluster.nodes[0].call(detach.clone()).await {
        assert!(has_peer_sets(bucket) && error.message.contains("declare-lost"), "{error}");
        cluster.sleep(1.0).await;
    }
}

/// Reads every byte before and after a collection, and then writes on top of the old maps.
fn verify_bucket(bucket: &Bucket, version: u16) {
    let exports =
        Vec::from_iter(EXPORTS.into_iter().chain((version >= 2).then_some(REPLICATED_EXPORT)));
    run_on_bucket(bucket, async |cluster| {
        assert_eq!(run_check(cluster).await.problems, []);
        detach_dead_gateway(cluster, bucket).await;

        for &(export_name, patches) in &exports {
            expect_content(cluster, export_name, &apply_patches(patches)).await;
        }
        assert_eq!(run_gc(cluster).await.unwrap().problems, []);
        for &(export_name, patches) in &exports {
            let mut patches = patches.to_vec();
            if !export_name.contains('@') {
                let client = cluster.connect(0, export_name).await;
                writer::write_patches(&client, PATCH_AFTER_UPGRADE).await;
                patches.push(PATCH_AFTER_UPGRADE);
            }
            expect_content(cluster, export_name, &apply_patches(&patches)).await;
        }
        assert_eq!(run_gc(cluster).await.unwrap().problems, []);
        let report = run_check(cluster).await;
        assert_eq!(report.problems, []);
        assert!(report.snapshot_count >= 2, "{report:?}");
    });
    if version >= 3 {
        verify_sector_sizes(bucket);
        verify_snapshot_leases(bucket);
    }
    if version >= 4 {
        assert!(bucket.find_manifest("single-writer").settings.is_single_writer);
        verify_snapshot_hold(bucket);
        verify_write_hash(bucket);
    }
}

fn verify_sector_sizes(bucket: &Bucket) {
    run_on_bucket(bucket, async |cluster| {
        for (target, expected) in SECTOR_SIZES {
            let gateway = writer::attach_gateway(cluster, target).await;
            assert_eq!(gateway.read_sector_size().await.unwrap(), Some(expected), "{target}");
        }
    });
}

fn verify_snapshot_hold(bucket: &Bucket) {
    run_on_bucket(bucket, async |cluster| {
        detach_dead_gateway(cluster, bucket).await;
        assert!(run_gc(cluster).await.unwrap().held_volumes.contains(HELD_VOLUME));
        let list =
            async |server: Server| server.volumes.list_holds(HELD_VOLUME, Default::default()).await;
        let holds = cluster.nodes[0].call(list).await.unwrap().items;
        assert_eq!(holds[0].holder.as_deref(), Some(GATEWAY_HOLDER));
    });
}

/// The log has the last writes of the volume `attached`.
fn verify_write_hash(bucket: &Bucket) {
    let entries = bucket
        .objects
        .iter()
        .filter_map(|(key, bytes)| EntryMetadata::decode_suffix(key, bytes).ok());
    let positions: Vec<_> = entries
        .flat_map(|entry| entry.batches)
        .filter_map(|batch| batch.gateway_position)
        .collect();
    assert!(
        !positions.is_empty() && positions.iter().all(|it| it.write_hash.is_some()),
        "{positions:?}"
    );
}

/// A stored lease keeps a deleted volume's segments until it expires, unless the deletion was forced.
fn verify_snapshot_leases(bucket: &Bucket) {
    let segment_prefixes = [LEASED_VOLUME, FORCE_DELETED_VOLUME].map(|name| {
        let manifest = bucket.find_manifest(name);
        assert_eq!(manifest.state, VolumeState::Deleted, "{name}");
        assert_eq!(manifest.is_deletion_forced, name == FORCE_DELETED_VOLUME, "{name}");
        let mut leases = bucket.objects.keys().filter_map(|key| SnapshotLease::parse_key(key));
        let expected = (manifest.id, manifest.snapshots[0].id);
        assert!(leases.any(|lease| (lease.volume, lease.snapshot) == expected), "{name}");
        keys::get_segment_prefix(manifest.id)
    });
    // Every simulation starts at the same Unix time, so the leases have not expired yet.
    run_on_bucket(bucket, async |cluster| {
        let has_segments = |prefix: &String| !cluster.objects.list_objects(prefix).is_empty();
        assert_eq!(segment_prefixes.each_ref().map(has_segments), [true, true]);
        detach_dead_gateway(cluster, bucket).await;
        for (error_seconds, expected) in [(0, [true, false]), (3600, [false, false])] {
            cluster.nodes[0].process.set_wall_clock_error(error_seconds);
            assert_eq!(run_gc(cluster).await.unwrap().problems, []);
            assert_eq!(segment_prefixes.each_ref().map(has_segments), expected);
        }
    });
}

#[test]
fn fixture_of_every_version_is_read_collected_and_written() {
    for version in 1..=FORMAT_VERSION {
        verify_bucket(&Bucket::load_fixture(version), version);
    }
}

#[test]
fn fixture_of_the_current_version_has_every_kind_of_object() {
    let bucket = Bucket::load_fixture(FORMAT_VERSION);
    for key_part in
        ["store/layout", "cluster/members/", "names/", "index/", "/pins/", "/working-set"]
    {
        assert!(bucket.objects.keys().any(|key| key.contains(key_part)), "no key has {key_part}");
    }

    let manifests = bucket.decode_manifests();
    assert!(manifests.iter().any(|manifest| manifest.state == VolumeState::Tombstone));
    assert!(manifests.iter().any(|manifest| manifest.attachment.is_some()));
    assert!(manifests.iter().any(|manifest| manifest.schedule.is_some()));
    let snapshots: Vec<_> = manifests.iter().flat_map(|manifest| &manifest.snapshots).collect();
    assert!(snapshots.iter().any(|snapshot| snapshot.is_retired));
    assert!(snapshots.iter().any(|snapshot| snapshot.kind == SnapshotKind::Hidden));

    let location = bucket.find_manifest("base").root.page.unwrap();
    let segment = &bucket.objects[&keys::get_object_key(location.object)];
    let root = RootPage::decode(&segment[location.offset as usize..], location).unwrap();
    assert!(root.geometry.get_top_level() >= 2);
    assert!(matches!(root.table, SegmentTable::Paged(pages) if pages.len() > 1));

    let fork = bucket.find_manifest("fork");
    let entries: Vec<_> = (bucket.list_entry_keys(fork.owner.unwrap().log).iter())
        .map(|key| EntryMetadata::decode_suffix(key, &bucket.objects[key]).unwrap())
        .collect();
    assert!(entries.iter().any(|entry| !entry.index.is_empty()));
    let batches: Vec<_> = entries.iter().flat_map(|entry| &entry.batches).collect();
    assert!(batches.iter().any(|batch| batch.gateway_position.is_some()));
    let unreplayed_layouts: Vec<_> = (batches.iter())
        .filter(|batch| batch.volume == fork.id && batch.last_sequence > fork.covered_sequence)
        .map(|batch| &batch.layout)
        .collect();
    assert!(unreplayed_layouts.iter().any(|layout| matches!(layout.object, ObjectId::Segment(_))));
    assert!(unreplayed_layouts.iter().any(|layout| !layout.zero_ranges.is_empty()));
    assert!(bucket.objects.iter().any(|(key, bytes)| *bytes == encode_seal(key)));

    let mut replicated = bucket.find_manifest(REPLICATED_EXPORT.0);
    replicated.add_owner_to_replay();
    let key = keys::get_log_state_key(replicated.replay[0].log);
    let state = LogState::decode(&key, &bucket.objects[&key]).unwrap();
    assert!(state.get_tail().is_some_and(|tail| !tail.entry_sizes.is_empty()));
}

/// Keeps the writer usable for the fixture of the next version.
#[test]
fn bucket_of_this_release_has_the_content_of_the_fixtures() {
    verify_bucket(&writer::write_bucket(), FORMAT_VERSION);
}

#[test]
#[ignore = "adds the fixture of a new format version to the source tree"]
fn save_fixture_of_the_current_version() {
    writer::write_bucket().save_fixture(FORMAT_VERSION);
}
