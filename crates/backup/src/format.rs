//! The keys and records of a backup location. Only the catalog is ever replaced.
//!
//! Every other key is `KIND/RUN/...`, where `RUN` is the number of the run that wrote the object. It
//! ends with a random number, so a delayed DELETE cannot remove a later object.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use snapdisk_api::Problem;
use snapdisk_format::cluster::Settings;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::root::Root;
use snapdisk_format::{SegmentId, SnapshotId, VolumeId};

/// The frame version of a location's objects, whatever the writer's own version, so that clusters of
/// several releases can share a location. An earlier release drops unknown fields when it replaces the
/// catalog, so a new field belongs into an immutable object.
pub const LOCATION_FORMAT_VERSION: u16 = 4;
/// The frame version of a catalog with a recovered backup, on which an earlier release would rely.
pub const RECOVERED_CATALOG_FORMAT_VERSION: u16 = 5;

pub const CATALOG_KEY: &str = "backups/catalog";
pub const INDEXES_PREFIX: &str = "backups/indexes/";
pub const RECORDS_PREFIX: &str = "backups/records/";
pub const PACKS_PREFIX: &str = "backups/packs/";

/// Numbers the attempts of one location, from 1. A run has the number of its first attempt, and a
/// complete backup that of its run.
pub type RunNumber = u64;

pub fn parse_hex(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok()
}

/// Returns the run that wrote `key`, which is the key of an index, a volume record or a pack.
pub fn parse_run_number(key: &str) -> Option<RunNumber> {
    parse_hex(key.split('/').nth(2)?)
}

/// Lists the backups and the open runs. Replaced only by compare-and-swap, and never deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Random, so that the bodies of two writers never have the same ETag.
    pub commit_id: u64,
    pub last_run: RunNumber,
    pub open_runs: Vec<Run>,
    /// In the order of their completion.
    pub backups: Vec<Backup>,
}

impl Record for Catalog {
    const MAGIC: [u8; 4] = *b"SDBC";
}

/// Identifies a series of backups, for the continuation of a run and for retention.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scope {
    /// The store's identifier, XORed with the cluster generation.
    pub cluster: u64,
    /// A digest of the requested names, or `None` for all volumes.
    pub selection: Option<u64>,
}

/// The cluster of a recovered backup whose index has no catalog entry.
pub const UNKNOWN_CLUSTER: u64 = u64::MAX;

/// A backup that has started. Any number of attempts may work on it, and the first to end completes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub number: RunNumber,
    pub scope: Scope,
    /// The run references no object of an earlier backup.
    pub is_full: bool,
    /// The start of the latest attempt.
    pub started_at_unix_seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    pub number: RunNumber,
    pub scope: Scope,
    /// The random part of the index's key.
    pub index_id: u64,
    pub request_id: u64,
    /// The start of the attempt that completed the run. Each volume's content is from a later time.
    pub started_at_unix_seconds: u64,
    pub completed_at_unix_seconds: u64,
    pub volume_count: u64,
    pub snapshot_count: u64,
    pub omitted_volume_count: u64,
    pub transferred_bytes: u64,
    /// Set by a prune, to the catalog's `last_run`. No later run references this backup's objects.
    pub retired_after_run: Option<RunNumber>,
    /// Set if the entry was rebuilt from its index, after the loss of the catalog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_index_key: Option<String>,
}

impl Backup {
    pub fn get_index_key(&self) -> String {
        let format_key = || format!("{INDEXES_PREFIX}{:016x}/{:016x}", self.number, self.index_id);
        self.recovered_index_key.clone().unwrap_or_else(format_key)
    }

    pub fn is_recovered(&self) -> bool {
        self.recovered_index_key.is_some()
    }
}

/// The catalog as the attempt that completed a backup has left it, before it read any volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptStart {
    /// The attempt's own number.
    pub last_run: RunNumber,
    pub open_runs: Vec<RunNumber>,
}

/// The content of one backup. Format version 4 wrote none of the fields that have a default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub settings: Settings,
    pub is_retention_unknown: bool,
    pub volumes: Vec<IndexEntry>,
    /// Each tenant's quotas: the number of its volumes, and the sum of their sizes.
    pub tenants: BTreeMap<String, (Option<u64>, Option<u64>)>,
    /// The deleted tenants, each with a time in Unix milliseconds that its credentials precede.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub deleted_tenants: BTreeMap<String, u64>,
    /// The backup's entry, for a rebuild of the catalog.
    #[serde(default)]
    pub backup: Option<Backup>,
    #[serde(default)]
    pub start: Option<AttemptStart>,
    /// The volumes that could not be copied.
    #[serde(default)]
    pub omitted_volumes: Vec<Problem>,
    /// In Unix seconds. It tells a tenant from the others that have had its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tenant_creation_times: BTreeMap<String, u64>,
}

impl Record for Index {
    const MAGIC: [u8; 4] = *b"SDBI";
}

impl Index {
    /// Returns the omitted volumes of `backup`, or one problem for all of them if their names are unknown.
    pub fn list_omissions(&self, backup: &Backup) -> Vec<Problem> {
        let Backup { number, omitted_volume_count: count, .. } = *backup;
        if count == self.omitted_volumes.len() as u64 {
            return self.omitted_volumes.clone();
        }
        let message = format!(
            "an earlier release has not recorded their names; compare `snapdisk backup list \
             --backup {number}` with an earlier backup"
        );
        vec![Problem { volume: format!("{count} unnamed volumes"), message, is_unverified: false }]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexEntry {
    pub record: RecordId,
    /// `None` for a volume of which the backup has only the roots that its forks share.
    pub name: Option<String>,
    pub tenant: Option<String>,
    pub size_bytes: u64,
    pub snapshot_count: u64,
    pub parent: Option<VolumeId>,
    /// The roots that were requested for the volume's forks.
    pub fork_sources: BTreeSet<SnapshotId>,
    /// The result of [`compute_digest`] for the cluster's manifest.
    pub digest: u64,
}

/// Returns a digest of what a backup stores of `manifest`, apart from the sources of forks.
pub fn compute_digest(manifest: &Manifest) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&manifest.create_backup_copy(true, &BTreeSet::new()).encode(""))
}

/// The volume, the run, a generation that exceeds that of the record's base, and a random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId(pub VolumeId, pub RunNumber, pub u64, pub u64);

impl RecordId {
    pub fn get_volume(self) -> VolumeId {
        self.0
    }

    pub fn get_run(self) -> RunNumber {
        self.1
    }

    pub fn create_successor(base: Option<Self>, volume: VolumeId, run: u64, random: u64) -> Self {
        Self(volume, run, base.map_or(0, |Self(_, _, generation, _)| generation + 1), random)
    }

    pub fn get_run_prefix(run: RunNumber) -> String {
        format!("{RECORDS_PREFIX}{run:016x}/")
    }

    pub fn get_key(self) -> String {
        let Self(volume, run, generation, random) = self;
        format!("{}{volume}-{generation:016x}-{random:016x}", Self::get_run_prefix(run))
    }

    /// Inverts [`Self::get_key`]. Returns `None` for any other key.
    pub fn parse_key(key: &str) -> Option<Self> {
        let mut parts = key.rsplit_once('/')?.1.split('-').map(parse_hex);
        let (volume, run) = (VolumeId(parts.next()??), parse_run_number(key)?);
        Some(Self(volume, run, parts.next()??, parts.next()??)).filter(|id| id.get_key() == key)
    }
}

/// One state of one volume. It depends on no other record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRecord {
    /// The result of [`Manifest::create_backup_copy`]. `None` in the record of an unfinished copy.
    pub manifest: Option<Manifest>,
    /// The roots of which `packs` have every block and page, in the order of their copies.
    pub roots: Vec<Root>,
    pub packs: Vec<Pack>,
}

impl Record for VolumeRecord {
    const MAGIC: [u8; 4] = *b"SDBV";
}

/// An object with ranges of the segments of one volume, followed by its [`PackTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pack {
    pub run: RunNumber,
    pub random: u64,
    pub first_segment: SegmentId,
    pub last_segment: SegmentId,
    pub table_offset: u32,
    pub table_length: u32,
}

impl Pack {
    pub fn get_run_prefix(run: RunNumber) -> String {
        format!("{PACKS_PREFIX}{run:016x}/")
    }

    pub fn get_key(&self) -> String {
        format!("{}{:016x}", Self::get_run_prefix(self.run), self.random)
    }

    pub fn get_table_range(&self) -> Range<u64> {
        let start = u64::from(self.table_offset);
        start..start + u64::from(self.table_length)
    }

    /// Reports whether the pack can have a range of one of `segments`.
    pub fn may_contain_any(&self, segments: &BTreeSet<SegmentId>) -> bool {
        segments.range(self.first_segment..).next().is_some_and(|&next| next <= self.last_segment)
    }
}

/// The ranges of a pack, in its order, which ascends by segment and offset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackTable {
    pub segments: Vec<(SegmentId, Vec<PackedRange>)>,
}

impl Record for PackTable {
    const MAGIC: [u8; 4] = *b"SDBP";
}

/// The offset in the segment, the length, and the offset in the pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedRange(pub u32, pub u32, pub u32);
