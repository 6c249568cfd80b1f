//! Object keys. The first two path components of a key are its partition: all keys of a partition
//! are in one bucket, and random identifiers spread the partitions over S3's prefixes.

use crate::{EntryNumber, Epoch, LogId, ObjectId, SegmentId, SegmentPosition, VolumeId};

/// The prefix of all log states and entries.
pub const LOGS_PREFIX: &str = "logs/";
/// The prefix of the copies of all log entries.
pub const ENTRY_COPIES_PREFIX: &str = "copies/logs/";
const COPIES_PREFIX: &str = "copies/";

pub fn get_manifest_key(volume: VolumeId) -> String {
    format!("volumes/{volume}/manifest")
}

pub fn get_version_prefix(volume: VolumeId) -> String {
    format!("volumes/{volume}/versions/")
}

/// The [`crate::envelope::VersionRecord`] of the manifest.
pub fn get_version_record_key(volume: VolumeId) -> String {
    get_version_prefix(volume) + "latest"
}

pub fn get_snapshot_copy_key(volume: VolumeId) -> String {
    format!("volumes/{volume}/snapshots")
}

pub fn get_segment_prefix(volume: VolumeId) -> String {
    format!("volumes/{volume}/segments/")
}

/// The log's state sorts after its entries.
pub fn get_log_prefix(log: LogId) -> String {
    format!("logs/{log}/")
}

pub fn get_tail_marker_key(log: LogId) -> String {
    format!("logs/{log}/complete-tail")
}

pub fn get_progress_marker_key(log: LogId) -> String {
    format!("logs/{log}/proven-entry")
}

pub fn get_replica_set_key(log: LogId) -> String {
    format!("logs/{log}/replica-set")
}

pub fn get_peer_set_key(log: LogId) -> String {
    format!("logs/{log}/peer-set")
}

pub fn get_owner_process_key(log: LogId) -> String {
    format!("logs/{log}/owner-process")
}

/// The [`crate::log::SecondaryUse`] of `log`.
pub fn get_secondary_use_key(log: LogId) -> String {
    format!("logs/{log}/secondary-use")
}

pub fn get_log_state_key(log: LogId) -> String {
    format!("logs/{log}/state")
}

pub fn get_log_entry_prefix(log: LogId) -> String {
    format!("logs/{log}/entries/")
}

pub fn get_log_entry_key(log: LogId, number: EntryNumber) -> String {
    format!("{}{:016x}", get_log_entry_prefix(log), number.0)
}

/// Returns the key of the copy of a log entry, which is in the entry's bucket. Also maps a prefix.
pub fn get_copy_key(key: &str) -> String {
    format!("{COPIES_PREFIX}{key}")
}

/// Inverts [`get_copy_key`]. Returns any other key unchanged.
pub fn get_original_key(key: &str) -> &str {
    key.strip_prefix(COPIES_PREFIX).unwrap_or(key)
}

/// Returns the prefix of the entries that `log` repeats on its secondary shard. `salt` selects that shard.
pub fn get_secondary_prefix(log: LogId, salt: u64) -> String {
    format!("{ENTRY_COPIES_PREFIX}{log}-{salt}/entries/")
}

/// Returns both keys of entry `number` under a result of [`get_secondary_prefix`].
pub fn get_secondary_keys(prefix: &str, number: EntryNumber) -> [String; 2] {
    [0, 1].map(|index| format!("{prefix}{:016x}-{index}", number.0))
}

/// Inverts [`get_secondary_keys`]. Returns `None` for any other key.
pub fn parse_secondary_key(key: &str) -> Option<(LogId, EntryNumber)> {
    let (partition, name) = key.strip_prefix(ENTRY_COPIES_PREFIX)?.split_once("/entries/")?;
    let ((log, salt), (number, _)) = (partition.split_once('-')?, name.split_once('-')?);
    let (log, number) = (log.parse().ok()?, EntryNumber(u64::from_str_radix(number, 16).ok()?));
    let keys = get_secondary_keys(&get_secondary_prefix(log, salt.parse().ok()?), number);
    keys.iter().any(|expected| expected == key).then_some((log, number))
}

/// Like [`parse_object_key`], but also accepts the other keys that have the bytes of a log entry.
pub fn parse_object_or_copy_key(key: &str) -> Option<ObjectId> {
    match parse_secondary_key(key) {
        Some((log, number)) => Some(ObjectId::LogEntry { log, number }),
        None => parse_object_key(get_original_key(key)),
    }
}

pub fn get_object_key(object: ObjectId) -> String {
    match object {
        ObjectId::Segment(SegmentId { volume, position }) => {
            format!(
                "{}{:016x}-{:016x}",
                get_segment_prefix(volume),
                position.epoch.0,
                position.sequence
            )
        }
        ObjectId::LogEntry { log, number } => get_log_entry_key(log, number),
    }
}

/// Inverts [`get_object_key`]. Returns `None` for any other key.
pub fn parse_object_key(key: &str) -> Option<ObjectId> {
    let parse_hex = |text| u64::from_str_radix(text, 16).ok();
    let object = match key.split('/').collect::<Vec<_>>()[..] {
        ["volumes", volume, "segments", position] => {
            let (epoch, sequence) = position.split_once('-')?;
            let position =
                SegmentPosition { epoch: Epoch(parse_hex(epoch)?), sequence: parse_hex(sequence)? };
            ObjectId::Segment(SegmentId { volume: volume.parse().ok()?, position })
        }
        ["logs", log, "entries", number] => {
            ObjectId::LogEntry { log: log.parse().ok()?, number: EntryNumber(parse_hex(number)?) }
        }
        _ => return None,
    };
    (get_object_key(object) == key).then_some(object)
}

/// Returns the key of the hint that lists the blocks that a volume's clients read.
pub fn get_working_set_key(volume: VolumeId) -> String {
    format!("volumes/{volume}/working-set")
}
