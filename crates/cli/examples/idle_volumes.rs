//! Serves an in-memory store without latency, and fills it with idle volumes as they are after
//! months of scheduled snapshots. Through the API, a million of those would take hours.
//!
//! Usage: `idle_volumes ADDRESS VOLUME_COUNT INTERVAL_SECONDS`. The bucket and both credentials are `benchmark`.
//! The volumes appear once a server has created the cluster, and each is due for a snapshot.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use snapdisk_emulator::FaultConfig;
use snapdisk_emulator::service::{Emulator, EmulatorConfig};
use snapdisk_format::catalog::{IndexEntry, NameRecord, get_name_key, get_origin_marker_key};
use snapdisk_format::envelope::Record;
use snapdisk_format::keys::{get_manifest_key, get_snapshot_copy_key, get_version_record_key};
use snapdisk_format::manifest::{CollectionRecord, Manifest, Snapshot, SnapshotKind, VolumeState};
use snapdisk_format::{FORMAT_VERSION, SnapshotId, VolumeId};
use snapdisk_store::{PutCondition, StoreBackend};

const SNAPSHOT_COUNT: u64 = 30;
const SECONDS_PER_DAY: u64 = 24 * 3600;

/// The last collections are 1 to 30 days old, so that one volume in 30 is due for another.
fn create_manifest(id: VolumeId, index: u64, unix_seconds: u64, interval_seconds: u64) -> Manifest {
    let mut manifest = Manifest::new(id, &format!("idle-{index}"), VolumeState::Ready);
    let create_snapshot = |number: u64| Snapshot {
        id: SnapshotId(number),
        name: format!("auto-{number}"),
        kind: SnapshotKind::Scheduled,
        is_retired: false,
        created_at_unix_seconds: unix_seconds - (SNAPSHOT_COUNT + 1 - number) * interval_seconds,
        size_bytes: 1 << 30,
        sector_size: Default::default(),
        root: Default::default(),
        root_id: SnapshotId(number),
        request_id: None,
        token: None,
        last_loss: Some(manifest.last_write_loss.get_id()),
        is_temporary: false,
    };
    manifest.snapshots = (1..=SNAPSHOT_COUNT).map(create_snapshot).collect();
    manifest.last_snapshot_id = SnapshotId(SNAPSHOT_COUNT);
    (manifest.version, manifest.size_bytes, manifest.has_child_entries) = (100, 1 << 30, true);
    manifest.creation_request_id = Some(index);
    manifest.last_collection = Some(CollectionRecord {
        digest: manifest.compute_garbage_digest(usize::MAX),
        unix_seconds: unix_seconds - (1 + index % 30) * SECONDS_PER_DAY,
    });
    manifest
}

async fn store_volume(store: &dyn StoreBackend, manifest: &Manifest) -> Result<()> {
    fn encode_record(key: String, record: &impl Record) -> (String, Vec<u8>) {
        let bytes = record.encode_with_version(&key, FORMAT_VERSION).to_vec();
        (key, bytes)
    }
    let (id, version) = (manifest.id, manifest.get_tracked_version().context("no version")?);
    for (key, bytes) in [
        encode_record(get_manifest_key(id), manifest),
        encode_record(get_version_record_key(id), &version),
        encode_record(get_snapshot_copy_key(id), &manifest.create_snapshot_copy()),
        encode_record(get_name_key(&manifest.name), &NameRecord { volume: id }),
        (get_origin_marker_key(id, None), Vec::new()),
        (IndexEntry { name: manifest.name.clone(), volume: id }.get_key(), Vec::new()),
    ] {
        store.put(&format!("benchmark/{key}"), bytes.into(), PutCondition::IfAbsent).await?;
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [address, volume_count, interval_seconds] = &arguments[..] else {
        anyhow::bail!("expected the arguments ADDRESS VOLUME_COUNT INTERVAL_SECONDS");
    };
    let (volume_count, interval_seconds) = (volume_count.parse()?, interval_seconds.parse()?);
    let emulator = Emulator::open(EmulatorConfig {
        data_directory: None,
        access_key_id: "benchmark".to_owned(),
        secret_access_key: "benchmark".to_owned(),
        faults: FaultConfig::default(),
    })?;
    let store = emulator.get_backend();
    let service = tokio::spawn(emulator.serve(tokio::net::TcpListener::bind(address).await?));
    while store.list("benchmark/cluster/members/", None).await?.objects.is_empty() {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    let (unix_seconds, ids) = (SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), RandomState::new());
    for index in 0..volume_count {
        let id = VolumeId(ids.hash_one(index));
        store_volume(&*store, &create_manifest(id, index, unix_seconds, interval_seconds)).await?;
    }
    println!("stored {volume_count} volumes");
    match service.await? {}
}
