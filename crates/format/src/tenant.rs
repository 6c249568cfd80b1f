//! The records of tenants, and the indexes of tenants and labels. They need [`crate::Feature::Tenants`].

use std::collections::BTreeMap;

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

use crate::VolumeId;
use crate::catalog::{IndexEntry, get_volume_prefix};
use crate::envelope::Record;
use crate::manifest::{IoTotals, Label, Manifest};

pub const TENANTS_PREFIX: &str = "tenants/";
const DELETION_MARKER_PREFIX: &str = "tenant-deletions/";
pub const TENANT_INDEX_PREFIX: &str = "tenant-index/";
const LABEL_INDEX_PREFIX: &str = "labels/";

/// A tenant's quota, and the ledger of what its volumes use.
///
/// Replaced only by compare-and-swap. It is never deleted, because a late duplicate of the DELETE
/// would remove a newer record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRecord {
    pub version: u64,
    /// Random, so that the bodies of two writers never have the same ETag.
    pub commit_id: u64,
    pub is_deleted: bool,
    pub created_at_unix_seconds: u64,
    pub max_volume_count: Option<u64>,
    pub max_size_bytes: Option<u64>,
    /// The sum over the ready volumes that are not temporary and not in `reservations`.
    pub volumes: Charge,
    /// Likewise for the temporary volumes of imports.
    pub temporary_volumes: Charge,
    /// A volume is created, resized or deleted only while it has an entry here.
    pub reservations: BTreeMap<VolumeId, Reservation>,
    /// The sum over the deleted volumes that have left `reservations`.
    pub deleted_io_totals: IoTotals,
    /// The most recent administrative requests, oldest first. A refused one is stored as its complement.
    pub request_ids: Vec<u64>,
}

impl Record for TenantRecord {
    const MAGIC: [u8; 4] = *b"SDTN";
}

/// What a set of volumes counts against a quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    pub volume_count: u64,
    pub size_bytes: u64,
}

impl Charge {
    pub fn add_volume(&mut self, size_bytes: u64) {
        self.volume_count += 1;
        self.size_bytes = self.size_bytes.saturating_add(size_bytes);
    }

    pub fn remove_volume(&mut self, size_bytes: u64) {
        self.volume_count = self.volume_count.saturating_sub(1);
        self.size_bytes = self.size_bytes.saturating_sub(size_bytes);
    }
}

/// The charge of a volume whose size or existence may be changing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub name: String,
    pub is_temporary: bool,
    /// An upper bound of the volume's size. It does not decrease while the reservation exists.
    pub size_bytes: u64,
    /// The resizes, restores and deletions whose outcome the manifest has not shown yet.
    pub request_ids: Vec<u64>,
}

pub fn get_tenant_key(tenant: &str) -> String {
    format!("{TENANTS_PREFIX}{tenant}")
}

/// `None` stands for all tenants.
pub fn get_deletion_marker_prefix(tenant: Option<&str>) -> String {
    tenant.map_or(DELETION_MARKER_PREFIX.to_owned(), |it| format!("{DELETION_MARKER_PREFIX}{it}/"))
}

pub fn get_deletion_marker_key(tenant: &str, unix_milliseconds: u64) -> String {
    format!("{}{unix_milliseconds}", get_deletion_marker_prefix(Some(tenant)))
}

pub fn parse_deletion_marker_key(key: &str) -> Option<(&str, u64)> {
    let (tenant, time) = key.strip_prefix(DELETION_MARKER_PREFIX)?.split_once('/')?;
    Some((tenant, time.parse().ok()?))
}

pub fn get_tenant_index_prefix(tenant: &str) -> String {
    format!("{TENANT_INDEX_PREFIX}{tenant}/")
}

pub fn get_label_index_prefix(key: &str, value: &str) -> String {
    format!("{LABEL_INDEX_PREFIX}{:016x}/", LabelEntry::hash_label(key, value))
}

/// Returns the volume that a key of a tenant's or a label's index names.
pub fn parse_filter_index_key(key: &str) -> Option<IndexEntry> {
    let suffix = key.rsplit_once('/')?.1;
    match key.starts_with(LABEL_INDEX_PREFIX) {
        true => IndexEntry::parse_cursor(suffix.rsplit_once('!')?.0),
        false => IndexEntry::parse_cursor(suffix).filter(|_| key.starts_with(TENANT_INDEX_PREFIX)),
    }
}

/// Identifies one of a volume's entries in the index of labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LabelEntry {
    /// A collision only makes a listing read a manifest in vain.
    label_hash: u64,
    tag: u64,
}

impl LabelEntry {
    pub fn new(key: &str, label: &Label) -> Self {
        Self { label_hash: Self::hash_label(key, &label.value), tag: label.tag }
    }

    fn hash_label(key: &str, value: &str) -> u64 {
        crc_fast::checksum(CrcAlgorithm::Crc64Nvme, format!("{key}={value}").as_bytes())
    }

    pub fn get_key(self, volume: &IndexEntry) -> String {
        let Self { label_hash, tag } = self;
        format!("{LABEL_INDEX_PREFIX}{label_hash:016x}/{}!{tag:016x}", volume.get_cursor())
    }

    /// The marker lets a collector find an entry that the manifest does not name.
    pub fn get_marker_key(self, volume: VolumeId) -> String {
        format!("{}labels/{:016x}-{:016x}", get_volume_prefix(volume), self.label_hash, self.tag)
    }

    /// Inverts [`LabelEntry::get_marker_key`]. Returns `None` for any other key.
    pub fn parse_marker_key(volume: VolumeId, key: &str) -> Option<Self> {
        let (label_hash, tag) = key.rsplit_once('/')?.1.split_once('-')?;
        let parse_hex = |text| u64::from_str_radix(text, 16).ok();
        let entry = Self { label_hash: parse_hex(label_hash)?, tag: parse_hex(tag)? };
        (entry.get_marker_key(volume) == key).then_some(entry)
    }
}

impl Manifest {
    pub fn get_index_entry(&self) -> IndexEntry {
        IndexEntry { name: self.name.clone(), volume: self.id }
    }

    pub fn iterate_label_entries(&self) -> impl Iterator<Item = LabelEntry> {
        self.labels.iter().map(|(key, label)| LabelEntry::new(key, label))
    }

    /// Returns the keys of the volume's entries in the indexes of its tenant and its labels.
    pub fn list_filter_index_keys(&self) -> Vec<String> {
        let entry = self.get_index_entry();
        let tenant = self.tenant.iter().map(|it| get_tenant_index_prefix(it) + &entry.get_cursor());
        tenant.chain(self.iterate_label_entries().map(|label| label.get_key(&entry))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::VolumeState;

    #[test]
    fn keys_round_trip() {
        let mut manifest = Manifest::new(VolumeId(7), "work", VolumeState::Ready);
        manifest.tenant = Some("acme".into());
        manifest.labels.insert("a/b".into(), Label { value: "c/d!".into(), tag: 9 });
        let keys = manifest.list_filter_index_keys();
        assert_eq!(keys[0], "tenant-index/acme/work!0000000000000007");
        assert!(keys[1].starts_with(&get_label_index_prefix("a/b", "c/d!")));
        for key in &keys {
            assert_eq!(parse_filter_index_key(key), Some(manifest.get_index_entry()));
        }
        assert_eq!(parse_filter_index_key(&manifest.get_index_entry().get_key()), None);
        let entry = manifest.iterate_label_entries().next().unwrap();
        let marker_key = entry.get_marker_key(manifest.id);
        assert_eq!(LabelEntry::parse_marker_key(manifest.id, &marker_key), Some(entry));
    }
}
