//! Name records, index entries, fork pins and snapshot leases.
//!
//! Index entries, pins and leases are empty objects whose keys hold all of their information.

use std::time::Duration;

use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

use crate::envelope::Record;
use crate::{SnapshotId, VolumeId};

/// The number of partitions of the name records, and of the index.
pub const SHARD_COUNT: u64 = 16;

/// The prefixes of the keys for which [`find_name_group`] has a result.
pub const NAME_OBJECT_PREFIXES: [&str; 4] = ["names/", "index/", "exports/", "requests/"];

/// The prefix of all manifests, pins and segments.
pub const VOLUMES_PREFIX: &str = "volumes/";

/// Sorts before every character of a name, so that index keys are in the order of their names.
const INDEX_SEPARATOR: char = '!';

/// The newest volume of one name. The name is free if that volume is deleted.
///
/// Replaced only by compare-and-swap. It is never deleted, because a late duplicate of the DELETE
/// would remove a newer record. A volume is bound at most once, so the content never repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameRecord {
    pub volume: VolumeId,
}

impl Record for NameRecord {
    const MAGIC: [u8; 4] = *b"SDNM";
}

pub fn get_name_key(name: &str) -> String {
    get_name_group_prefix(get_name_group(name)) + name
}

pub fn get_name_group_prefix(group: u64) -> String {
    format!("names/{group:x}/")
}

/// Returns the name group of a partition of name records, index entries, export records or archived requests.
pub fn find_name_group(partition: &str) -> Option<u64> {
    match partition.split_once('/')? {
        ("names" | "index", group) => u64::from_str_radix(group, 16).ok(),
        ("exports" | "requests", name) => Some(get_name_group(name)),
        _ => None,
    }
}

/// Returns the partition of the name records, and of the index, that has `name`.
pub fn get_name_group(name: &str) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, name.as_bytes()) % SHARD_COUNT
}

pub fn get_index_prefix(shard: u64) -> String {
    format!("index/{shard:x}/")
}

pub fn get_volume_prefix(volume: VolumeId) -> String {
    format!("{VOLUMES_PREFIX}{volume}/")
}

/// Returns the volume that a manifest, pin or segment belongs to.
pub fn parse_volume_id(key: &str) -> Option<VolumeId> {
    key.strip_prefix(VOLUMES_PREFIX)?.split_once('/')?.0.parse().ok()
}

/// Exists from before a volume's manifest is created until after it is a tombstone, so that the
/// cost of a listing does not grow with the number of deleted volumes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexEntry {
    pub name: String,
    pub volume: VolumeId,
}

impl IndexEntry {
    pub fn get_key(&self) -> String {
        get_index_prefix(get_name_group(&self.name)) + &self.get_cursor()
    }

    /// Returns the prefix of the keys of all entries for `name`.
    pub fn get_name_prefix(name: &str) -> String {
        format!("{}{name}{INDEX_SEPARATOR}", get_index_prefix(get_name_group(name)))
    }

    /// Returns the part of the key after the shard's prefix.
    pub fn get_cursor(&self) -> String {
        format!("{}{INDEX_SEPARATOR}{}", self.name, self.volume)
    }

    pub fn parse_cursor(cursor: &str) -> Option<Self> {
        let (name, volume) = cursor.split_once(INDEX_SEPARATOR)?;
        Some(Self { name: name.to_owned(), volume: volume.parse().ok()? })
    }

    /// Inverts [`IndexEntry::get_key`]. Returns `None` for any other key.
    pub fn parse_key(key: &str) -> Option<Self> {
        Self::parse_cursor(key.rsplit_once('/')?.1).filter(|entry| entry.get_key() == key)
    }
}

/// States that `child` may reference the segments of a snapshot of `parent`. It is stored under
/// two keys, either of which is enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pin {
    pub parent: VolumeId,
    /// A [`crate::manifest::Snapshot::root_id`].
    pub snapshot: SnapshotId,
    pub child: VolumeId,
}

impl Pin {
    pub fn get_prefix(parent: VolumeId) -> String {
        format!("{}pins/", get_volume_prefix(parent))
    }

    pub fn get_key(&self) -> String {
        format!("{}{}-{}", Self::get_prefix(self.parent), self.snapshot, self.child)
    }

    /// The parent's manifest sorts between the two keys. So a listing that omits one range of keys
    /// and contains the manifest also contains one of them.
    pub fn get_copy_key(&self) -> String {
        format!("{}forks/{}-{}", get_volume_prefix(self.parent), self.snapshot, self.child)
    }

    pub fn get_keys(&self) -> [String; 2] {
        [self.get_key(), self.get_copy_key()]
    }

    pub fn get_child_entry_prefix(parent: VolumeId) -> String {
        format!("{}children/", get_volume_prefix(parent))
    }

    /// An empty object, from which a collector restores the pin if both of its objects are lost.
    pub fn get_child_entry_key(&self) -> String {
        format!("{}{}-{}", Self::get_child_entry_prefix(self.parent), self.snapshot, self.child)
    }

    /// Returns the keys to delete when the pin is stale.
    pub fn get_keys_with_child_entry(&self) -> [String; 3] {
        [self.get_key(), self.get_copy_key(), self.get_child_entry_key()]
    }

    /// Inverts [`Pin::get_keys`]. Returns `None` for any other key.
    pub fn parse_key(key: &str) -> Option<Self> {
        Self::parse_fields(key).filter(|pin| pin.get_keys().iter().any(|pin_key| pin_key == key))
    }

    /// Inverts [`Pin::get_child_entry_key`]. Returns `None` for any other key.
    pub fn parse_child_entry_key(key: &str) -> Option<Self> {
        Self::parse_fields(key).filter(|pin| pin.get_child_entry_key() == key)
    }

    fn parse_fields(key: &str) -> Option<Self> {
        let (snapshot, child) = key.rsplit_once('/')?.1.split_once('-')?;
        Some(Self {
            parent: parse_volume_id(key)?,
            snapshot: snapshot.parse().ok()?,
            child: child.parse().ok()?,
        })
    }
}

/// States that a gateway served a snapshot at about `unix_seconds`. Until it expires, a collection
/// keeps that snapshot even if it is retired. It replaces a [`crate::snapshot_hold::SnapshotHold`] for
/// gateways and collectors of format version 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotLease {
    pub volume: VolumeId,
    pub snapshot: SnapshotId,
    /// A multiple of the renewal interval, so that all gateways of a snapshot share one object. It is
    /// one more in a lease that has replaced a hold.
    pub unix_seconds: u64,
}

impl SnapshotLease {
    pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(5 * 60);
    /// At the end of a link, at most two renewal intervals of it have elapsed.
    const LIFETIME: Duration = Duration::from_secs(30 * 60);

    pub fn new(volume: VolumeId, snapshot: SnapshotId, unix_time: Duration) -> Self {
        let interval_seconds = Self::RENEWAL_INTERVAL.as_secs();
        let unix_seconds = unix_time.as_secs() / interval_seconds * interval_seconds;
        Self { volume, snapshot, unix_seconds }
    }

    /// Returns a lease that no link renews.
    pub fn replace_hold(volume: VolumeId, snapshot: SnapshotId, unix_time: Duration) -> Self {
        let lease = Self::new(volume, snapshot, unix_time);
        Self { unix_seconds: lease.unix_seconds + 1, ..lease }
    }

    /// Returns whether a link without a hold may rely on the lease.
    pub fn is_renewed_by_link(&self) -> bool {
        self.unix_seconds.is_multiple_of(Self::RENEWAL_INTERVAL.as_secs())
    }

    /// A lease from the future has also expired, so that a wrong clock retains no space for ever.
    pub fn has_expired(&self, unix_time: Duration) -> bool {
        unix_time.as_secs().abs_diff(self.unix_seconds) >= Self::LIFETIME.as_secs()
    }

    pub fn get_prefix(volume: VolumeId, snapshot: SnapshotId) -> String {
        format!("{}leases/{snapshot}-", get_volume_prefix(volume))
    }

    pub fn get_key(&self) -> String {
        format!("{}{}", Self::get_prefix(self.volume, self.snapshot), self.unix_seconds)
    }

    /// Inverts [`SnapshotLease::get_key`]. Returns `None` for any other key.
    pub fn parse_key(key: &str) -> Option<Self> {
        let (snapshot, unix_seconds) = key.rsplit_once('/')?.1.split_once('-')?;
        let lease = Self {
            volume: parse_volume_id(key)?,
            snapshot: snapshot.parse().ok()?,
            unix_seconds: unix_seconds.parse().ok()?,
        };
        (lease.get_key() == key).then_some(lease)
    }
}

pub fn get_origin_marker_prefix(volume: VolumeId) -> String {
    format!("{}origin/", get_volume_prefix(volume))
}

/// An empty object, which names the `pin` that `volume` was created with, or that it is no fork.
pub fn get_origin_marker_key(volume: VolumeId, pin: Option<Pin>) -> String {
    let origin = pin.map_or("none".to_owned(), |pin| format!("{}-{}", pin.snapshot, pin.parent));
    get_origin_marker_prefix(volume) + &origin
}

/// Inverts [`get_origin_marker_key`]. Returns `None` for any other key.
pub fn parse_origin_marker_key(key: &str) -> Option<Option<Pin>> {
    let child = parse_volume_id(key)?;
    let pin = match key.rsplit_once('/')?.1.split_once('-') {
        Some((snapshot, parent)) => {
            Some(Pin { parent: parent.parse().ok()?, snapshot: snapshot.parse().ok()?, child })
        }
        None => None,
    };
    (get_origin_marker_key(child, pin) == key).then_some(pin)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_round_trip() {
        let pin = Pin { parent: VolumeId(1), snapshot: SnapshotId(20), child: VolumeId(0xabc) };
        assert_eq!(pin.get_key(), "volumes/0000000000000001/pins/20-0000000000000abc");
        assert_eq!(Pin::parse_key(&pin.get_key()), Some(pin));
        assert_eq!(Pin::parse_key("volumes/0000000000000001/segments/20-0000000000000abc"), None);

        for origin in [Some(pin), None] {
            let key = get_origin_marker_key(pin.child, origin);
            assert_eq!(parse_origin_marker_key(&key), Some(origin));
        }
        assert_eq!(parse_origin_marker_key(&pin.get_key()), None);

        let entry = IndexEntry { name: "work-1.a".into(), volume: VolumeId(7) };
        assert_eq!(IndexEntry::parse_key(&entry.get_key()), Some(entry));
    }

    #[test]
    fn index_cursors_sort_like_names() {
        let cursors = ["a", "a-", "a.b", "a0", "aA", "a_", "aa"]
            .map(|name| IndexEntry { name: name.into(), volume: VolumeId(u64::MAX) }.get_cursor());
        assert!(cursors.is_sorted());
    }
}
