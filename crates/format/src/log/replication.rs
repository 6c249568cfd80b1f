//! A replicated log's replica set, its streamed records, and its tail.
//!
//! A streamed record has the encoding of a log entry with the number [`EntryNumber::MAX`]. A tail
//! consists of ordinary entries, numbered from a random value at or above [`EntryNumber::MIN_TAIL`].

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{ObjectBuilder, VerifiedBlock};
use crate::envelope::Record;
use crate::log::{BatchRecord, EntryMetadata, EntrySummary};
use crate::manifest::Incarnation;
use crate::{DecodeError, EntryNumber, LogId, ObjectId, ReplicaId, keys};

/// The part of a log state that only a replicated log has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replication {
    /// The log whose lease this log shares.
    pub incarnation: LogId,
    /// Frozen once the log leaves the phase `Open`.
    pub set: ReplicaSet,
    /// Selected by the CAS that closes a log whose set has members.
    pub tail: Option<Tail>,
    /// The [labels](ReplicaSet::get_label) of the members whose disks an operator has declared lost.
    pub lost_servers: Vec<String>,
    /// The labels of the members without which the last attempt could not close the log. A hint.
    pub awaited_servers: Vec<String>,
}

impl Replication {
    pub fn new(incarnation: LogId) -> Self {
        Self {
            incarnation,
            set: ReplicaSet::default(),
            tail: None,
            lost_servers: Vec::new(),
            awaited_servers: Vec::new(),
        }
    }

    pub fn is_lost(&self, member: &ReplicaMember) -> bool {
        self.lost_servers.contains(&self.set.get_label(member))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSet {
    /// Grows with each change of `members`.
    pub version: u64,
    /// The owner's replica is first. Empty while the log commits only through the store.
    pub members: Vec<ReplicaMember>,
}

impl Record for ReplicaSet {
    const MAGIC: [u8; 4] = *b"SDRS";
}

impl ReplicaSet {
    /// Returns the server name of `member`, which is qualified if another member has it too.
    pub fn get_label(&self, member: &ReplicaMember) -> String {
        let Incarnation { name, address, .. } = &member.server;
        let mut servers = self.members.iter().map(|other| &other.server);
        match servers.any(|other| other.name == *name && other.address != *address) {
            true => member.get_qualified_name(),
            false => name.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMember {
    pub replica: ReplicaId,
    /// The server's incarnation when it created the replica. The replica outlives it.
    pub server: Incarnation,
    pub failure_domain: String,
}

impl ReplicaMember {
    /// Returns `NAME@ADDRESS`.
    pub fn get_qualified_name(&self) -> String {
        format!("{}@{}", self.server.name, self.server.address)
    }
}

/// The records of a sealed replica, which follow the log's other entries in a replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub first_entry: EntryNumber,
    /// The size of each entry, so that a replay needs no listing.
    pub entry_sizes: Vec<u64>,
    /// Acknowledged records may be missing, because an operator has declared their disks lost.
    pub is_lossy: bool,
    /// The sealed member's grant may last this long after the change to `Closed`.
    #[serde(default)]
    pub remaining_grant_milliseconds: u64,
    /// Covers all entries, and has the number [`EntryNumber::MIN_TAIL`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<EntrySummary>,
}

impl Tail {
    /// Returns a tail without entries, whose numbers no other tail is likely to use.
    pub fn new(random: u64) -> Self {
        let first_entry = EntryNumber::MIN_TAIL.add_entries(random >> 2);
        Self {
            first_entry,
            entry_sizes: Vec::new(),
            is_lossy: false,
            remaining_grant_milliseconds: 0,
            summary: None,
        }
    }

    pub fn get_entry_range(&self) -> Range<EntryNumber> {
        self.first_entry..self.first_entry.add_entries(self.entry_sizes.len() as u64)
    }

    /// Returns the number and the size of each entry.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (EntryNumber, u64)> {
        self.first_entry.iterate_until(EntryNumber::MAX).zip(self.entry_sizes.iter().copied())
    }
}

fn get_record_object(log: LogId) -> ObjectId {
    ObjectId::LogEntry { log, number: EntryNumber::MAX }
}

/// Starts a streamed record of `log`, to which the blocks of its batches are then appended.
pub fn create_record_builder(
    log: LogId,
    capacity: usize,
    is_compression_enabled: bool,
) -> ObjectBuilder {
    ObjectBuilder::new(get_record_object(log), capacity, is_compression_enabled)
}

/// Returns the streamed record. The blocks of each batch are in `builder`, or in a stored segment.
pub fn finish_record(builder: ObjectBuilder, batches: Vec<BatchRecord>) -> Bytes {
    EntryMetadata { batches, ..EntryMetadata::default() }.finish_entry(builder)
}

/// Verifies a streamed record of `log`, and appends its blocks to `builder` without recompression.
/// Returns its batches with their layouts in `builder`.
pub fn copy_record(
    log: LogId,
    record: &[u8],
    builder: &mut ObjectBuilder,
) -> Result<Vec<BatchRecord>, DecodeError> {
    let object = get_record_object(log);
    let mut batches = EntryMetadata::decode_suffix(&keys::get_object_key(object), record)?.batches;
    for BatchRecord { layout, .. } in &mut batches {
        if layout.object != object {
            continue;
        }
        let offset = builder.get_length();
        for (index, location) in layout.iterate_blocks() {
            let Some(location) = location else { continue };
            let start = location.offset as usize;
            let bytes = record.get(start..start + location.length as usize).unwrap_or_default();
            builder.copy_block(index, VerifiedBlock::verify(bytes, index, location)?);
        }
        (layout.object, layout.offset) = (builder.get_object(), offset);
    }
    Ok(batches)
}
