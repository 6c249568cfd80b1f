//! The retained writes, in memory that outlives the process.
//!
//! The memory holds a header of [`Field`]s, and then a ring of records. A process can be killed
//! between any two stores, so each change takes effect with the atomic store of one field.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::CrcAlgorithm;
use snapdisk_block::{Write, WriteKind};

use crate::error::GatewayError;

const HEADER_BYTES: u64 = 4096;
const RECORD_HEADER_BYTES: usize = 32;
/// The one write that may exceed the write buffer: the largest NBD payload, with its header.
const OVERSIZE_BYTES: u64 = 33 << 20;
const ALLOCATION_UNIT_BYTES: u64 = 256 << 10;
/// The low bits of a field are the checksum of its value.
const FIELD_CHECKSUM_BITS: u32 = 16;

/// Sparse memory that survives its process, but not its host's boot. Stores take effect in order.
pub trait SharedMemory: Send {
    /// Sets the address range, and returns the length of its allocated prefix. It is the first call.
    fn map_bytes(&mut self, capacity_bytes: u64) -> io::Result<u64>;
    /// Grows or shrinks the allocated prefix. Only that prefix may be accessed.
    fn set_allocated_bytes(&mut self, allocated_bytes: u64) -> io::Result<()>;
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]);
    fn write_bytes(&mut self, offset: u64, data: &[u8]);
    /// Stores `value` atomically, in native byte order. `offset` is a multiple of 8.
    fn store_word(&mut self, offset: u64, value: u64);
}

/// The discriminant is the offset.
#[derive(Clone, Copy, Debug)]
enum Field {
    LastNumber = 0,
    DurableNumber = 8,
    /// The position of a record at or before the first that is not durable.
    StartPosition = 16,
    IsDetaching = 24,
}

/// The location of a write in the ring.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Record {
    position: u64,
    pub payload_bytes: u32,
}

/// What an earlier process has left.
pub(crate) struct Recovered {
    pub durable: u64,
    /// The offset and kind of each write after `durable`.
    pub writes: Vec<(u64, WriteKind, Record)>,
    pub is_detaching: bool,
}

pub(crate) struct WriteRing {
    memory: Box<dyn SharedMemory>,
    /// Part of every checksum, so that the memory of another attachment is invalid.
    checksum_seed: u64,
    capacity_bytes: u64,
    allocated_bytes: u64,
    start_position: u64,
    end_position: u64,
    has_reported_exhaustion: bool,
}

impl WriteRing {
    pub fn open(
        mut memory: Box<dyn SharedMemory>,
        checksum_seed: u64,
        write_buffer_bytes: u32,
    ) -> Result<Self, GatewayError> {
        let capacity_bytes =
            (u64::from(write_buffer_bytes) + OVERSIZE_BYTES).next_multiple_of(HEADER_BYTES);
        let allocated_bytes =
            memory.map_bytes(HEADER_BYTES + capacity_bytes).map_err(convert_error)?;
        Ok(Self {
            memory,
            checksum_seed,
            capacity_bytes,
            allocated_bytes,
            start_position: 0,
            end_position: 0,
            has_reported_exhaustion: false,
        })
    }

    pub fn initialize_header(&mut self) -> Result<(), GatewayError> {
        self.set_allocated_bytes(HEADER_BYTES).map_err(convert_error)?;
        for field in
            [Field::LastNumber, Field::DurableNumber, Field::StartPosition, Field::IsDetaching]
        {
            self.store_field(field, 0);
        }
        Ok(())
    }

    /// Fails unless the memory has every write that is not durable, intact.
    pub fn recover_writes(&mut self) -> Result<Recovered, GatewayError> {
        let last = self.load_field(Field::LastNumber)?;
        let durable = self.load_field(Field::DurableNumber)?;
        let is_detaching = self.load_field(Field::IsDetaching)? != 0;
        self.end_position = self.load_field(Field::StartPosition)? % self.capacity_bytes;
        let mut writes = Vec::new();
        let mut previous_number = 0;
        while durable + (writes.len() as u64) < last {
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
            self.end_position = self.get_end_position(record);
            if number == expected_number {
                writes.push((offset, kind, record));
            }
        }
        self.free_writes(durable, writes.first().map(|&(.., record)| record));
        Ok(Recovered { durable, writes, is_detaching })
    }

    /// Returns `None` if no memory is available. Recovery then fails until `number` is durable.
    pub fn append_write(&mut self, number: u64, write: &Write) -> Option<Record> {
        let result = self.write_record(number, write);
        if result.is_err() && self.read_record(self.end_position).is_some() {
            // A killed process may have left another write with this number.
            self.write_range(self.end_position, &[0; RECORD_HEADER_BYTES]);
        }
        self.store_field(Field::LastNumber, number);
        if let Err(error) = &result
            && !std::mem::replace(&mut self.has_reported_exhaustion, true)
        {
            tracing::warn!(%error, number, "the state directory is full: the gateway cannot resume until this write is durable");
        }
        result.ok()
    }

    /// Frees the writes up to `durable`. `first_retained` is the first record after them.
    pub fn free_writes(&mut self, durable: u64, first_retained: Option<Record>) {
        self.store_field(Field::DurableNumber, durable);
        if first_retained.is_none() {
            // A light load then reuses the same few pages.
            self.end_position = 0;
        }
        self.start_position = first_retained.map_or(0, |record| record.position);
        self.store_field(Field::StartPosition, self.start_position);
    }

    pub fn record_detach(&mut self) {
        self.store_field(Field::IsDetaching, 1);
    }

    /// Returns the pages of an empty ring to the system.
    pub fn release_memory(&mut self) {
        assert_eq!(self.start_position, self.end_position, "the ring has records");
        if self.allocated_bytes > HEADER_BYTES
            && let Err(error) = self.set_allocated_bytes(HEADER_BYTES)
        {
            tracing::warn!(%error, "cannot release the memory of the write buffer");
        }
    }

    pub fn read_payload(&self, record: Record) -> Option<Bytes> {
        self.read_range(record.position + RECORD_HEADER_BYTES as u64, record.payload_bytes as usize)
    }

    fn write_record(&mut self, number: u64, write: &Write) -> io::Result<Record> {
        let record =
            Record { position: self.end_position, payload_bytes: write.payload.len() as u32 };
        let record_bytes = (RECORD_HEADER_BYTES + write.payload.len()) as u64;
        let used_bytes =
            (self.end_position + self.capacity_bytes - self.start_position) % self.capacity_bytes;
        assert!(
            used_bytes + record_bytes < self.capacity_bytes,
            "the write buffer bounds the ring"
        );
        let required_bytes =
            (record.position + record_bytes).next_multiple_of(ALLOCATION_UNIT_BYTES);
        let required_bytes = HEADER_BYTES + required_bytes.min(self.capacity_bytes);
        if required_bytes > self.allocated_bytes {
            self.set_allocated_bytes(required_bytes)?;
        }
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
        self.write_range(record.position, &header);
        self.write_range(record.position + RECORD_HEADER_BYTES as u64, &write.payload);
        self.end_position = self.get_end_position(record);
        Ok(record)
    }

    /// Returns the number, offset and kind of an intact record.
    fn read_record(&self, position: u64) -> Option<(u64, u64, WriteKind, Record)> {
        let mut header = self.read_range(position, RECORD_HEADER_BYTES)?;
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
        is_intact.then_some((number, offset, kind, record))
    }

    fn get_end_position(&self, record: Record) -> u64 {
        (record.position + RECORD_HEADER_BYTES as u64 + u64::from(record.payload_bytes))
            % self.capacity_bytes
    }

    /// Returns the parts of a range before and after the ring's end, each with its memory offset.
    fn split_range(
        &self,
        position: u64,
        length: usize,
    ) -> impl Iterator<Item = (u64, Range<usize>)> + use<> {
        let position = position % self.capacity_bytes;
        let first_length = length.min((self.capacity_bytes - position) as usize);
        let parts =
            [(HEADER_BYTES + position, 0..first_length), (HEADER_BYTES, first_length..length)];
        parts.into_iter().filter(|(_, indexes)| !indexes.is_empty())
    }

    fn write_range(&mut self, position: u64, data: &[u8]) {
        for (offset, indexes) in self.split_range(position, data.len()) {
            self.memory.write_bytes(offset, &data[indexes]);
        }
    }

    /// Returns `None` if the memory has been truncated.
    fn read_range(&self, position: u64, length: usize) -> Option<Bytes> {
        let mut data = vec![0; length];
        for (offset, indexes) in self.split_range(position, length) {
            if offset + indexes.len() as u64 > self.allocated_bytes {
                return None;
            }
            self.memory.read_bytes(offset, &mut data[indexes]);
        }
        Some(data.into())
    }

    fn set_allocated_bytes(&mut self, allocated_bytes: u64) -> io::Result<()> {
        self.memory.set_allocated_bytes(allocated_bytes)?;
        self.allocated_bytes = allocated_bytes;
        Ok(())
    }

    fn compute_checksum(&self, data: &[u8]) -> u32 {
        xxhash_rust::xxh3::xxh3_64_with_seed(data, self.checksum_seed) as u32
    }

    fn encode_field(&self, field: Field, value: u64) -> u64 {
        let word = value << FIELD_CHECKSUM_BITS;
        // The lowest bit makes zeroed memory invalid.
        word | u64::from(self.compute_checksum(&(word | field as u64).to_le_bytes()) as u16) | 1
    }

    fn store_field(&mut self, field: Field, value: u64) {
        self.memory.store_word(field as u64, self.encode_field(field, value));
    }

    fn load_field(&self, field: Field) -> Result<u64, GatewayError> {
        let mut bytes = [0; 8];
        if self.allocated_bytes >= HEADER_BYTES {
            self.memory.read_bytes(field as u64, &mut bytes);
        }
        let word = u64::from_ne_bytes(bytes);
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

fn convert_error(error: io::Error) -> GatewayError {
    GatewayError::SharedMemory(error.to_string())
}
