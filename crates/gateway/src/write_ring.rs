//! The retained writes, in memory that outlives the process.
//!
//! The memory holds a header of [`Field`]s, and then a ring of records. A process can be killed
//! between any two stores, so each change takes effect with the atomic store of one field or byte.
//!
//! A resumed process recomputes the hash of each write that has a record. For the other writes, the
//! header's spare words hold the hashes that were sent, indexed by the write number. While there is no such write,
//! the first spare word holds the [write time](WriteRing::record_write_time).

mod paged_memory;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::CrcAlgorithm;
use snapdisk_block::{Write, WriteKind};
use snapdisk_format::manifest::WriteHash;
use snapdisk_runtime::Instant;

use self::paged_memory::PagedMemory;
pub use self::paged_memory::SharedMemory;
use crate::error::GatewayError;
use crate::write_chain::{ChainBase, WRITE_HASH_BITS};

const RECORD_HEADER_BYTES: usize = 32;
/// This byte of a record's header is 0 in the checksum, and is set when the write fails.
const FAILURE_MARK_OFFSET: usize = 20;
const FAILURE_MARK: u8 = 0xa5;
/// At offset 0, it takes the number of a write that has failed or is lost, and changes nothing.
pub(crate) const EMPTY_WRITE_KIND: WriteKind = WriteKind::Zeros { length: 0 };
/// The one write that may exceed the write buffer: the largest NBD payload, with its header.
const OVERSIZE_BYTES: u64 = 33 << 20;
const PAGE_BYTES: u64 = 256 << 10;
/// The low bits of a field are the checksum of its value.
const FIELD_CHECKSUM_BITS: u32 = 16;
const _: () = assert!(WRITE_HASH_BITS + FIELD_CHECKSUM_BITS <= u64::BITS);

/// The low bits of a word with a sent hash. No field has them, since its lowest bit is set.
const SENT_HASH_TAG: u16 = 0x5a5a;

/// The discriminant is the offset.
#[derive(Clone, Copy, Debug)]
enum Field {
    LastNumber = 0,
    DurableNumber = 8,
    /// The position of a record at or before the first that is not durable.
    StartPosition = 16,
    /// In a header without spare words, a sent hash can replace the value 0. No write follows a detach.
    IsDetaching = 24,
    /// The last write that has no record, since no memory was available.
    UnrecordedNumber = 32,
    /// While that write is not durable, no write from this one on completes before it is durable.
    /// Zero or invalid in the memory of an earlier release, which had no such rule.
    FirstUnrecordedNumber = 40,
    /// The last write that an owner has reported as applied. No later one has completed.
    AppliedNumber = 48,
    /// The hash of the last durable write, with a checksum that includes its number. It is stored
    /// before `DurableNumber`. A gateway of format version 3 leaves a copy of its `LastNumber` here,
    /// which stays until a later write is durable.
    DurableHash = 56,
    /// It is in the first spare word, so this discriminant is only part of its checksum.
    WriteTime = 1,
}

/// The location of a write in the ring.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Record {
    position: u64,
    pub payload_bytes: u32,
}

impl Record {
    fn get_end_position(self) -> u64 {
        self.position + RECORD_HEADER_BYTES as u64 + u64::from(self.payload_bytes)
    }
}

/// What an earlier process has left.
pub(crate) struct Recovered {
    pub durable: u64,
    /// The offset and kind of each write after `durable`.
    pub writes: Vec<(u64, WriteKind, Record)>,
    /// The writes after those, none of which has completed.
    pub unrecorded_count: u64,
    pub is_detaching: bool,
}

pub(crate) struct WriteRing {
    memory: PagedMemory,
    /// Part of every checksum, so that the memory of another attachment is invalid.
    checksum_seed: u64,
    end_position: u64,
    /// The retained writes that have no record, in ascending order.
    unrecorded_numbers: VecDeque<u64>,
    has_reported_exhaustion: bool,
    /// A write time in milliseconds that waits for the end of `unrecorded_numbers`.
    unstored_write_time: Option<u64>,
}

impl WriteRing {
    pub fn open(
        memory: Box<dyn SharedMemory>,
        checksum_seed: u64,
        write_buffer_bytes: u32,
    ) -> Result<Self, GatewayError> {
        PagedMemory::open(memory, u64::from(write_buffer_bytes) + OVERSIZE_BYTES, PAGE_BYTES)
            .map(|memory| Self::new(memory, checksum_seed))
            .map_err(|error| GatewayError::SharedMemory(error.to_string()))
    }

    fn new(memory: PagedMemory, checksum_seed: u64) -> Self {
        Self {
            memory,
            checksum_seed,
            end_position: 0,
            unrecorded_numbers: VecDeque::new(),
            has_reported_exhaustion: false,
            unstored_write_time: None,
        }
    }

    pub fn initialize_header(&mut self) {
        use Field::*;
        for field in [LastNumber, DurableNumber, StartPosition, IsDetaching, UnrecordedNumber] {
            self.store_field(field, 0);
        }
        self.store_durable_hash(0, WriteHash::default());
    }

    /// Fails unless the memory has every write that may have completed and is not durable, intact.
    pub fn recover_writes(&mut self) -> Result<Recovered, GatewayError> {
        let last = self.load_field(Field::LastNumber)?;
        let durable = self.recover_durable_number(last)?;
        let has_sent_hash =
            self.memory.load_header_word(Field::IsDetaching as u64) as u16 == SENT_HASH_TAG;
        let is_detaching = !has_sent_hash && self.load_field(Field::IsDetaching)? != 0;
        // A killed process may have left the record of another write with this number.
        let unrecorded = self.load_field(Field::UnrecordedNumber)?;
        let mut last_recorded = last;
        if unrecorded > durable {
            let first = self.load_field(Field::FirstUnrecordedNumber).ok().filter(|&it| it > 0);
            let first = first.ok_or_else(|| {
                GatewayError::InvalidState(format!(
                    "write {unrecorded} is missing, since the state directory was full"
                ))
            })?;
            last_recorded = (first - 1).max(durable).min(last);
        }
        self.end_position = self.load_field(Field::StartPosition)?;
        let mut writes = Vec::new();
        let mut previous_number = 0;
        while durable + (writes.len() as u64) < last_recorded {
            let expected_number = durable + writes.len() as u64 + 1;
            let (number, offset, kind, record) = self
                .read_record(self.end_position)
                .filter(|(number, ..)| (previous_number + 1..=expected_number).contains(number))
                .ok_or_else(|| {
                    GatewayError::InvalidState(format!(
                        "write {expected_number} is missing or damaged"
                    ))
                })?;
            previous_number = number;
            self.end_position = record.get_end_position();
            if number == expected_number {
                writes.push((offset, kind, record));
            }
        }
        let first_retained = writes.first().map(|&(.., record)| record);
        if let Some(record) = first_retained
            && !self.memory.adopt_pages(record.position..self.end_position)
        {
            return Err(GatewayError::InvalidState("the page table is damaged".to_owned()));
        }
        self.unrecorded_numbers = (last_recorded + 1..=last).collect();
        let last_unrecorded = self.unrecorded_numbers.back().copied();
        self.store_field(Field::UnrecordedNumber, last_unrecorded.unwrap_or(0));
        self.free_records(durable, first_retained);
        let unrecorded_count = last - last_recorded;
        Ok(Recovered { durable, writes, unrecorded_count, is_detaching })
    }

    /// Completes a call of [`Self::free_writes`] that has stored its hash, but not its number.
    fn recover_durable_number(&mut self, last: u64) -> Result<u64, GatewayError> {
        let stored = self.load_field(Field::DurableNumber)?;
        let ChainBase::DurableHash(hash) = self.load_chain_base() else { return Ok(stored) };
        let word = self.memory.load_header_word(Field::DurableHash as u64);
        let durable = (stored..=last).find(|&number| self.encode_hash(number, hash) == word);
        let durable = durable.ok_or_else(|| {
            GatewayError::InvalidState(format!("field DurableHash has the invalid value {word:#x}"))
        })?;
        self.store_field(Field::DurableNumber, durable);
        Ok(durable)
    }

    /// Returns the last write that may have completed, of the recovered ones up to `last`.
    pub fn recover_applied_number(&mut self, last: u64) -> u64 {
        let applied = self.load_field(Field::AppliedNumber).unwrap_or(last);
        self.record_applied_number(applied);
        applied
    }

    /// [`Self::recover_writes`] verifies the checksum of a hash.
    pub fn load_chain_base(&self) -> ChainBase {
        let word = self.memory.load_header_word(Field::DurableHash as u64);
        match self.load_field(Field::DurableHash) {
            Ok(number) => ChainBase::LastUnhashedNumber(number),
            Err(_) => ChainBase::DurableHash(WriteHash(word >> FIELD_CHECKSUM_BITS)),
        }
    }

    /// Makes `hash` available to a resume before write `number` is sent. Returns false if the write
    /// must wait, because its spare word holds the hash of an earlier write that is not durable.
    pub fn try_record_sent_hash(&mut self, number: u64, hash: WriteHash) -> bool {
        let first_unrecorded = self.get_first_unrecorded_number();
        let Some(distance) = first_unrecorded.and_then(|first| number.checked_sub(first)) else {
            return true;
        };
        if distance >= self.memory.get_spare_word_count().max(1) {
            return false;
        }
        let word = hash.0 << FIELD_CHECKSUM_BITS | u64::from(SENT_HASH_TAG);
        self.memory.store_header_word(self.get_sent_hash_offset(number), word);
        true
    }

    /// For a write that was not sent, the result is a value that no owner has for `number`.
    pub fn load_sent_hash(&self, number: u64) -> WriteHash {
        let word = self.memory.load_header_word(self.get_sent_hash_offset(number));
        WriteHash(word >> FIELD_CHECKSUM_BITS)
    }

    fn get_sent_hash_offset(&self, number: u64) -> u64 {
        self.memory.find_spare_word(number).unwrap_or(Field::IsDetaching as u64)
    }

    /// Call it before any write up to `applied` completes.
    pub fn record_applied_number(&mut self, applied: u64) {
        self.store_field(Field::AppliedNumber, applied);
    }

    /// Keeps a reading of the monotonic clock for the next process, which continues that clock.
    pub fn record_write_time(&mut self, time: Instant) {
        self.unstored_write_time = Some(time.0.as_millis() as u64);
        self.store_write_time();
    }

    fn store_write_time(&mut self) {
        if self.unrecorded_numbers.is_empty()
            && let Some(milliseconds) = self.unstored_write_time.take()
            && let Some(offset) = self.memory.find_spare_word(0)
        {
            self.memory
                .store_header_word(offset, self.encode_field(Field::WriteTime, milliseconds));
        }
    }

    /// Returns `None` if the previous process has not stored its latest value.
    pub fn load_write_time(&self) -> Option<Instant> {
        let word = self.memory.load_header_word(self.memory.find_spare_word(0)?);
        let milliseconds = word >> FIELD_CHECKSUM_BITS;
        let is_valid = self.encode_field(Field::WriteTime, milliseconds) == word;
        (is_valid && self.unrecorded_numbers.is_empty())
            .then(|| Instant(Duration::from_millis(milliseconds)))
    }

    /// Returns `None` if no memory is available. Until `number` is durable, recovery then omits this
    /// write and all later ones, so none of them may complete.
    pub fn append_write(&mut self, number: u64, write: &Write) -> Option<Record> {
        let result = self.write_record(number, write);
        if result.is_err() {
            self.unrecorded_numbers.push_back(number);
            self.store_field(Field::FirstUnrecordedNumber, self.unrecorded_numbers[0]);
            self.store_field(Field::UnrecordedNumber, number);
        }
        self.store_field(Field::LastNumber, number);
        if let Err(error) = &result
            && !std::mem::replace(&mut self.has_reported_exhaustion, true)
        {
            tracing::warn!(%error, number, "the state directory is full: writes complete only when they are durable");
        }
        result.ok()
    }

    /// Frees the writes up to `durable`. `first_retained` is the first record after them.
    pub fn free_writes(
        &mut self,
        durable: u64,
        durable_hash: WriteHash,
        first_retained: Option<Record>,
    ) {
        if !matches!(self.load_chain_base(), ChainBase::LastUnhashedNumber(last) if durable <= last)
        {
            self.store_durable_hash(durable, durable_hash);
        }
        self.store_field(Field::DurableNumber, durable);
        self.free_records(durable, first_retained);
    }

    fn free_records(&mut self, durable: u64, first_retained: Option<Record>) {
        while self.unrecorded_numbers.pop_front_if(|number| *number <= durable).is_some() {}
        self.store_write_time();
        self.store_field(
            Field::FirstUnrecordedNumber,
            self.get_first_unrecorded_number().unwrap_or(0),
        );
        let start_position = first_retained.map_or(0, |record| record.position);
        self.store_field(Field::StartPosition, self.memory.wrap_position(start_position));
        self.memory.unmap_pages(start_position);
        if first_retained.is_none() {
            // A light load then reuses the same few cache lines.
            self.memory.unmap_all_pages();
            self.end_position = 0;
        }
    }

    pub fn get_first_unrecorded_number(&self) -> Option<u64> {
        self.unrecorded_numbers.front().copied()
    }

    /// Makes recovery return an empty write for `record`.
    pub fn record_failure(&mut self, record: Record) {
        self.memory.write_range(record.position + FAILURE_MARK_OFFSET as u64, &[FAILURE_MARK]);
    }

    pub fn record_detach(&mut self) {
        self.store_field(Field::IsDetaching, 1);
    }

    /// Returns the memory that has not been in use since the previous call to the system.
    pub fn release_memory(&mut self) {
        if let Err(error) = self.memory.release_memory() {
            tracing::warn!(%error, "cannot release the memory of the write buffer");
        }
    }

    /// Returns the memory of a ring without records to the system, if it exceeds `max_bytes`.
    pub fn shrink_empty_ring(&mut self, max_bytes: u64) {
        if self.memory.get_allocated_bytes() > max_bytes {
            // The first call only forgets the peak.
            self.release_memory();
            self.release_memory();
        }
    }

    pub fn read_payload(&self, record: Record) -> Option<Bytes> {
        self.memory
            .read_range(record.position + RECORD_HEADER_BYTES as u64, record.payload_bytes as usize)
    }

    fn write_record(&mut self, number: u64, write: &Write) -> io::Result<Record> {
        let record =
            Record { position: self.end_position, payload_bytes: write.payload.len() as u32 };
        self.memory.map_pages(record.get_end_position())?;
        let (is_zeros, length) = match write.kind {
            WriteKind::Data => (false, record.payload_bytes),
            WriteKind::Zeros { length } => (true, length),
        };
        let mut header = [0; RECORD_HEADER_BYTES];
        let (mut checksum, fields) = header.split_at_mut(4);
        let mut cursor = &mut *fields;
        cursor.put_u64(number);
        cursor.put_u64(write.offset);
        cursor.put_u32(is_zeros.into());
        cursor.put_u32(length);
        cursor.put_u32(compute_payload_checksum(&write.payload));
        checksum.put_u32(self.compute_checksum(fields));
        self.memory.write_range(record.position, &header);
        self.memory.write_range(record.position + RECORD_HEADER_BYTES as u64, &write.payload);
        self.end_position = record.get_end_position();
        Ok(record)
    }

    /// Returns the number, offset and kind of an intact record.
    fn read_record(&self, position: u64) -> Option<(u64, u64, WriteKind, Record)> {
        let mut header = self.memory.read_range(position, RECORD_HEADER_BYTES)?.to_vec();
        let is_failed = header[FAILURE_MARK_OFFSET] == FAILURE_MARK;
        if is_failed {
            header[FAILURE_MARK_OFFSET] = 0;
        }
        let mut header = Bytes::from(header);
        if header.get_u32() != self.compute_checksum(&header) {
            return None;
        }
        let (number, offset) = (header.get_u64(), header.get_u64());
        let (kind, payload_bytes) = match (header.get_u32(), header.get_u32()) {
            (0, length) => (WriteKind::Data, length),
            (_, length) => (WriteKind::Zeros { length }, 0),
        };
        let record = Record { position, payload_bytes };
        let is_intact = header.get_u32() == compute_payload_checksum(&self.read_payload(record)?);
        let (offset, kind) = if is_failed { (0, EMPTY_WRITE_KIND) } else { (offset, kind) };
        is_intact.then_some((number, offset, kind, record))
    }

    fn compute_checksum(&self, data: &[u8]) -> u32 {
        xxhash_rust::xxh3::xxh3_64_with_seed(data, self.checksum_seed) as u32
    }

    fn encode_field(&self, field: Field, value: u64) -> u64 {
        let word = value << FIELD_CHECKSUM_BITS;
        // The lowest bit makes zeroed memory invalid.
        word | u64::from(self.compute_checksum(&(word | field as u64).to_le_bytes()) as u16) | 1
    }

    /// A gateway of format version 3 keeps an ordinary field in this word, whose lowest bit is set.
    /// So a hash clears that bit, and sets the next one to make zeroed memory invalid.
    fn encode_hash(&self, number: u64, hash: WriteHash) -> u64 {
        let checksum = self.compute_checksum([number, hash.0].map(u64::to_le_bytes).as_flattened());
        hash.0 << FIELD_CHECKSUM_BITS | u64::from(checksum as u16) & !0b01 | 0b10
    }

    fn store_durable_hash(&mut self, number: u64, hash: WriteHash) {
        self.memory.store_header_word(Field::DurableHash as u64, self.encode_hash(number, hash));
    }

    fn store_field(&mut self, field: Field, value: u64) {
        self.memory.store_header_word(field as u64, self.encode_field(field, value));
    }

    fn load_field(&self, field: Field) -> Result<u64, GatewayError> {
        let word = self.memory.load_header_word(field as u64);
        Some(word >> FIELD_CHECKSUM_BITS)
            .filter(|&value| self.encode_field(field, value) == word)
            .ok_or_else(|| {
                GatewayError::InvalidState(format!(
                    "field {field:?} has the invalid value {word:#x}"
                ))
            })
    }
}

fn compute_payload_checksum(payload: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, payload) as u32
}

#[cfg(test)]
mod tests;
