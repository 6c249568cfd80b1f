use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use proptest::prelude::*;
use tokio::sync::Semaphore;

use super::*;

const SEED: u64 = 7;
const HEADER_BYTES: usize = 4096;
/// Not a multiple of the record header's size, so that headers straddle pages.
const SMALL_PAGE_BYTES: u64 = 100;
const SMALL_CAPACITY_BYTES: usize = 600;

#[derive(Default)]
struct MemoryState {
    content: Vec<u8>,
    is_full: bool,
    /// If `Some`, it collects the content that a kill during or after each store would leave.
    crash_images: Option<Vec<Vec<u8>>>,
}

#[derive(Clone, Default)]
struct TestMemory(Arc<Mutex<MemoryState>>);

impl TestMemory {
    fn from_content(content: Vec<u8>) -> Self {
        Self(Arc::new(Mutex::new(MemoryState { content, ..MemoryState::default() })))
    }

    fn get_content(&self) -> Vec<u8> {
        self.0.lock().content.clone()
    }

    fn get_allocated_bytes(&self) -> usize {
        self.0.lock().content.len()
    }

    fn update_content(&self, update: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.0.lock();
        update(&mut state.content);
        state.crash_images.iter_mut().for_each(|images| images.push(state.content.clone()));
    }

    fn open_small_ring(&self, checksum_seed: u64) -> WriteRing {
        let memory = Box::new(self.clone());
        let memory = PagedMemory::open(memory, SMALL_CAPACITY_BYTES as u64, SMALL_PAGE_BYTES);
        WriteRing::new(memory.unwrap(), checksum_seed)
    }

    fn create_small_ring(&self) -> WriteRing {
        let mut ring = self.open_small_ring(SEED);
        ring.initialize_header();
        ring
    }
}

impl SharedMemory for TestMemory {
    fn map_bytes(&mut self, _capacity_bytes: u64) -> io::Result<u64> {
        Ok(self.get_allocated_bytes() as u64)
    }

    fn set_allocated_bytes(&mut self, allocated_bytes: u64) -> io::Result<()> {
        if allocated_bytes as usize > self.get_allocated_bytes() && self.0.lock().is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.update_content(|content| content.resize(allocated_bytes as usize, 0));
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) {
        buffer.copy_from_slice(&self.0.lock().content[offset as usize..][..buffer.len()]);
    }

    fn write_bytes(&mut self, offset: u64, data: &[u8]) {
        // `memcpy` may store the bytes in any order.
        for range in [data.len() / 2..data.len(), 0..data.len() / 2] {
            self.update_content(|content| {
                content[offset as usize..][range.clone()].copy_from_slice(&data[range]);
            });
        }
    }

    fn store_word(&mut self, offset: u64, value: u64) {
        let bytes = value.to_ne_bytes();
        self.update_content(|content| content[offset as usize..][..8].copy_from_slice(&bytes));
    }
}

/// The offset, kind and payload of a write.
type Content = (u64, WriteKind, Bytes);

const UNRECORDED_CONTENT: Content = (0, EMPTY_WRITE_KIND, Bytes::new());

/// A `payload_bytes` of 0 gives a write of zeros.
fn create_content(offset: u64, payload_bytes: usize) -> Content {
    let kind = if payload_bytes == 0 { WriteKind::Zeros { length: 512 } } else { WriteKind::Data };
    let payload = (0..payload_bytes as u64).map(|index| ((offset * 13 + index) % 251) as u8);
    (offset, kind, payload.collect())
}

fn append_content(ring: &mut WriteRing, number: u64, content: &Content) -> Option<Record> {
    let (offset, kind, payload) = content.clone();
    let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
    ring.append_write(number, &Write { offset, kind, payload, is_fua: false, permit, charge: None })
}

/// Returns the durable number and the later writes.
fn recover_image(image: Vec<u8>) -> Result<(u64, Vec<Content>), GatewayError> {
    let mut ring = TestMemory::from_content(image).open_small_ring(SEED);
    let Recovered { durable, writes, unrecorded_count, .. } = ring.recover_writes()?;
    let read_content = |(offset, kind, record)| (offset, kind, ring.read_payload(record).unwrap());
    let unrecorded = (0..unrecorded_count).map(|_| UNRECORDED_CONTENT);
    Ok((durable, writes.into_iter().map(read_content).chain(unrecorded).collect()))
}

#[derive(Clone, Debug)]
enum Step {
    Append { payload_bytes: usize },
    Free { write_count: usize },
    ReleaseMemory,
    Restart,
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => (0..250_usize).prop_map(|payload_bytes| Step::Append { payload_bytes }),
        1 => Just(Step::Append { payload_bytes: 0 }),
        3 => (1..3_usize).prop_map(|write_count| Step::Free { write_count }),
        2 => Just(Step::ReleaseMemory),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #[test]
    fn kill_with_full_memory_keeps_every_write_that_may_have_completed(
        steps in prop::collection::vec((generate_step(), any::<bool>()), 100),
    ) {
        let memory = TestMemory::default();
        let mut ring = memory.create_small_ring();
        // `contents` has every write, and `records` those after `durable`.
        let (mut durable, mut contents, mut records) = (0, Vec::new(), Vec::<Option<Record>>::new());
        for (step, is_full) in steps {
            memory.0.lock().crash_images = Some(Vec::new());
            memory.0.lock().is_full = is_full;
            let completed = durable + records.iter().take_while(|it| it.is_some()).count();
            let sent_count = contents.len();
            match step {
                Step::Append { payload_bytes } if records.len() < 4 => {
                    contents.push(create_content(sent_count as u64, payload_bytes % 100));
                    records.push(append_content(&mut ring, contents.len() as u64, &contents[sent_count]));
                }
                Step::Append { .. } | Step::Free { .. } if !records.is_empty() => {
                    records.remove(0);
                    durable += 1;
                    ring.free_writes(durable as u64, WriteHash(0), records.iter().find_map(|it| *it));
                }
                Step::Restart => {
                    ring = memory.open_small_ring(SEED);
                    records = ring.recover_writes()?.writes.iter().map(|it| Some(it.2)).collect();
                    records.resize(sent_count - durable, None);
                    contents[completed..].fill(UNRECORDED_CONTENT);
                }
                _ => ring.release_memory(),
            }
            for image in memory.0.lock().crash_images.take().unwrap() {
                let (start, writes) = recover_image(image)?;
                prop_assert!(start as usize <= durable && start as usize + writes.len() >= sent_count);
                for (index, write) in (start as usize..).zip(writes) {
                    prop_assert!(write == contents[index] || index >= completed && write == UNRECORDED_CONTENT);
                }
            }
        }
    }

    #[test]
    fn kill_at_any_store_leaves_the_state_before_or_after_its_step(
        steps in prop::collection::vec(generate_step(), 100),
    ) {
        let memory = TestMemory::default();
        let mut ring = memory.create_small_ring();
        let (mut durable, mut contents, mut records) = (0, Vec::<Content>::new(), Vec::new());
        for (index, step) in steps.into_iter().enumerate() {
            memory.0.lock().crash_images = Some(Vec::new());
            let before = (durable, contents.clone());
            match step {
                Step::Append { payload_bytes } => {
                    let lengths = contents.iter().map(|it| it.2.len()).chain([payload_bytes]);
                    if lengths.map(|it| it + RECORD_HEADER_BYTES).sum::<usize>() <= SMALL_CAPACITY_BYTES {
                        let content = create_content(index as u64, payload_bytes);
                        let number = durable + contents.len() as u64 + 1;
                        records.push(append_content(&mut ring, number, &content).unwrap());
                        contents.push(content);
                    }
                }
                Step::Free { write_count } => {
                    let write_count = write_count.min(contents.len());
                    contents.drain(..write_count);
                    records.drain(..write_count);
                    durable += write_count as u64;
                    ring.free_writes(durable, WriteHash(durable), records.first().copied());
                }
                Step::ReleaseMemory => ring.release_memory(),
                Step::Restart => {
                    ring = memory.open_small_ring(SEED);
                    records = ring.recover_writes()?.writes.iter().map(|write| write.2).collect();
                }
            }
            let after = (durable, contents.clone());
            prop_assert_eq!(&recover_image(memory.get_content())?, &after);
            prop_assert_eq!(ring.load_chain_base(), ChainBase::DurableHash(WriteHash(durable)));
            for image in memory.0.lock().crash_images.take().unwrap() {
                let base = TestMemory::from_content(image.clone()).open_small_ring(SEED).load_chain_base();
                let recovered = recover_image(image)?;
                prop_assert_eq!(base, ChainBase::DurableHash(WriteHash(recovered.0)));
                prop_assert!(recovered == before || recovered == after, "{recovered:?}");
            }
        }
    }
}

#[test]
fn allocation_follows_the_retained_bytes_of_a_ring_that_is_never_empty() {
    const MIB: usize = 1 << 20;
    let memory = TestMemory::default();
    let mut ring = WriteRing::open(Box::new(memory.clone()), SEED, 4 << 20).unwrap();
    ring.initialize_header();
    let (mut records, mut number) = (VecDeque::new(), 0);
    // Each phase wraps around, except for the oversize write.
    for (payload_bytes, write_count, retained_count) in
        [(MIB / 4, 200, 15), (4096, 10_000, 2), (32 * MIB, 1, 1), (4096, 10_000, 2)]
    {
        let content = create_content(0, payload_bytes);
        let earlier_bytes = memory.get_allocated_bytes();
        for _ in 0..write_count {
            number += 1;
            records.push_back(append_content(&mut ring, number, &content).unwrap());
            records.drain(..records.len().saturating_sub(retained_count));
            ring.free_writes(number - records.len() as u64, WriteHash(0), records.front().copied());
        }
        let max_bytes = retained_count * payload_bytes + MIB;
        assert!(memory.get_allocated_bytes() <= max_bytes.max(earlier_bytes + MIB / 4));
        ring.release_memory();
        ring.release_memory();
        assert!(memory.get_allocated_bytes() <= max_bytes, "payload_bytes {payload_bytes}");
    }
    ring.free_writes(number, WriteHash(0), None);
    ring.release_memory();
    ring.release_memory();
    assert_eq!(memory.get_allocated_bytes(), HEADER_BYTES);
}

#[test]
fn damaged_memory_is_refused_or_yields_the_same_writes() {
    let memory = TestMemory::default();
    let mut ring = memory.create_small_ring();
    let contents = [150, 0, 70, 120].map(|length| create_content(length as u64, length));
    let records: Vec<_> =
        (1..).zip(&contents).map(|(number, it)| append_content(&mut ring, number, it)).collect();
    ring.free_writes(1, WriteHash(0), records[1]);
    let (image, expected) = (memory.get_content(), (1, contents[1..].to_vec()));
    assert_eq!(recover_image(image.clone()), Ok(expected.clone()));
    for index in 0..image.len() {
        let flip_bit = |bit: u8| {
            let mut damaged = image.clone();
            damaged[index] ^= 1 << bit;
            damaged
        };
        for damaged in (0..8).map(flip_bit).chain([image[..index].to_vec()]) {
            assert!(recover_image(damaged).ok().is_none_or(|it| it == expected), "index {index}");
        }
    }
    assert!(memory.open_small_ring(SEED + 1).recover_writes().is_err());
}

#[test]
fn uncommitted_record_never_replaces_a_write_that_found_no_memory() {
    let memory = TestMemory::default();
    let mut ring = memory.create_small_ring();
    append_content(&mut ring, 1, &create_content(1, 10)).unwrap();
    // The process is killed before it has stored the number.
    ring.store_field(Field::LastNumber, 0);
    let mut ring = memory.open_small_ring(SEED);
    assert!(ring.recover_writes().unwrap().writes.is_empty());

    memory.0.lock().is_full = true;
    assert!(append_content(&mut ring, 1, &create_content(2, 200)).is_none());
    assert_eq!(recover_image(memory.get_content()), Ok((0, vec![UNRECORDED_CONTENT])));
    let content = create_content(3, 10);
    let record = append_content(&mut ring, 2, &content);
    assert_eq!(recover_image(memory.get_content()), Ok((0, vec![UNRECORDED_CONTENT; 2])));
    // An earlier release may have completed both writes.
    let mut image = memory.get_content();
    image[Field::FirstUnrecordedNumber as usize..][..8].fill(0);
    assert!(recover_image(image).is_err());
    ring.free_writes(1, WriteHash(0), record);
    assert_eq!(recover_image(memory.get_content()), Ok((1, vec![content])));
}

#[test]
fn memory_of_format_3_has_an_applied_number_and_no_hash() {
    let mut ring = TestMemory::default().create_small_ring();
    assert_eq!(ring.recover_applied_number(5), 5);
    ring.record_applied_number(1);
    assert_eq!(ring.recover_applied_number(2), 1);
    // That release keeps a copy of `LastNumber` in the word of the hash.
    for last_number in 0..1 << 18 {
        ring.store_field(Field::DurableHash, last_number);
        assert_eq!(ring.load_chain_base(), ChainBase::LastUnhashedNumber(last_number));
    }
}

#[test]
fn last_number_of_format_3_stays_until_a_later_write_is_durable() {
    let mut ring = TestMemory::default().create_small_ring();
    ring.store_field(Field::DurableHash, 2);
    ring.free_writes(2, WriteHash(0), None);
    assert_eq!(ring.load_chain_base(), ChainBase::LastUnhashedNumber(2));
    ring.free_writes(3, WriteHash(7), None);
    assert_eq!(ring.load_chain_base(), ChainBase::DurableHash(WriteHash(7)));
}
