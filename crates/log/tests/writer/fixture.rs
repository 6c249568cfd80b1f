//! A log on a store with 50 ms of latency, and sources that record what it reports.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use snapdisk_emulator::{FaultConfig, FaultyStore, MemoryStore};
use snapdisk_format::block::ObjectBuilder;
use snapdisk_format::log::BatchLayout;
use snapdisk_format::{EntryNumber, Epoch, LogId, VolumeId, WriteSequence, keys};
use snapdisk_log::{
    BatchContent, EntrySink, InlineBlocks, Log, LogBatch, LogConfig, RecordSource, WritePosition,
    start_log,
};
use snapdisk_runtime::Runtime;
use snapdisk_sim_runtime::Simulation;
use snapdisk_store::{Shard, Store, StoreBackend, StoreConfig, open_backend};

use crate::gate::GatedStore;

pub const LATENCY: Duration = Duration::from_millis(50);
pub const EPOCH: Epoch = Epoch(1);
const BATCH_BYTES: u64 = 4096;
pub const CONFIG: LogConfig = LogConfig {
    lease_duration: Duration::from_millis(1500),
    entry_interval: Duration::from_millis(10),
    max_entries_in_flight: 4,
    entry_bytes: 3 * BATCH_BYTES,
    index_interval: 4,
    cleanup_interval: Duration::from_secs(10),
    is_compression_enabled: false,
};

pub struct Fixture {
    pub runtime: Runtime,
    /// Has no latency and no faults.
    pub store: Store,
    pub log: Arc<Log>,
    /// The entries that the sink has received.
    pub accepted_entries: Arc<Mutex<Vec<EntryNumber>>>,
    /// The log's own store, which has the latency and the faults of `shards`.
    pub log_store: Store,
    /// The first has the log.
    pub shards: Vec<TestShard>,
}

pub struct TestShard {
    pub objects: Arc<MemoryStore>,
    pub faults: Arc<FaultyStore>,
    /// Lies between the log and `faults`.
    pub gate: Arc<GatedStore>,
}

pub fn run_test(test: impl AsyncFnOnce(Fixture)) {
    run_with_shards(1, test);
}

pub fn run_sharded_test(test: impl AsyncFnOnce(Fixture)) {
    run_with_shards(2, test);
}

fn run_with_shards(shard_count: usize, test: impl AsyncFnOnce(Fixture)) {
    Simulation::run(1, async |simulation| {
        let runtime = simulation.get_runtime();
        let create_shard = |_| {
            let (objects, config) =
                (Arc::new(MemoryStore::new()), FaultConfig::with_latency(LATENCY));
            let faults = Arc::new(FaultyStore::new(runtime.clone(), objects.clone(), config));
            TestShard { gate: GatedStore::new(faults.clone()), faults, objects }
        };
        let shards = Vec::from_iter((0..shard_count).map(create_shard));
        let store = open_store(&runtime, shards.iter().map(|it| it.objects.clone() as _)).await;
        let log_store = open_store(&runtime, shards.iter().map(|it| it.gate.clone() as _)).await;
        let accepted_entries = Arc::<Mutex<_>>::default();
        let sink = Box::new(Sink(accepted_entries.clone()));
        let log = start_log(runtime.clone(), log_store.clone(), CONFIG, 0, sink).await.unwrap();
        test(Fixture { runtime, store, log, accepted_entries, log_store, shards }).await;
    });
}

pub async fn open_store(
    runtime: &Runtime,
    backends: impl Iterator<Item = Arc<dyn StoreBackend>>,
) -> Store {
    let create_shard = |(index, backend)| Shard { name: format!("shard-{index}"), backend };
    let backend = match &Vec::from_iter(backends.enumerate().map(create_shard))[..] {
        [shard] => shard.backend.clone(),
        shards => open_backend(runtime, shards.to_vec(), None).await.unwrap(),
    };
    Store::new(runtime.clone(), backend, StoreConfig::default())
}

impl Fixture {
    pub fn add_source(&self, volume: u64) -> Arc<Source> {
        let volume = VolumeId(volume);
        let source = Arc::new(Source { volume, log: self.log.clone(), state: Mutex::default() });
        self.log.add_source(volume, Arc::<Source>::downgrade(&source));
        source
    }

    /// Sleeps for longer than the log needs to store a submitted batch.
    pub async fn wait_for_round_trip(&self) {
        self.runtime.sleep(LATENCY * 2).await;
    }

    /// Fails all requests for entry `number`.
    pub fn block_entry(&self, number: EntryNumber) {
        let key_substring = keys::get_log_entry_key(self.log.get_id(), number);
        let config = FaultConfig::with_latency(LATENCY);
        self.shards[0].faults.set_config(FaultConfig {
            key_substring,
            error_probability: 1.0,
            ..config
        });
    }

    /// Ends the faults, and waits for the retries of the failed requests.
    pub async fn unblock_entry(&self) {
        self.shards[0].faults.set_config(FaultConfig::with_latency(LATENCY));
        self.runtime.sleep(Duration::from_secs(5)).await;
    }

    pub fn count_entries(&self) -> usize {
        self.shards[0].objects.list_objects(&keys::get_log_entry_prefix(self.log.get_id())).len()
    }
}

struct Sink(Arc<Mutex<Vec<EntryNumber>>>);

impl EntrySink for Sink {
    fn accept_entry(&mut self, _: LogId, number: EntryNumber, _: Bytes) {
        self.0.lock().push(number);
    }
}

#[derive(Default)]
pub struct Blocks {
    is_stored: AtomicBool,
}

impl Blocks {
    pub fn is_stored(&self) -> bool {
        self.is_stored.load(Ordering::Relaxed)
    }
}

impl InlineBlocks for Blocks {
    fn append_to_object(&self, builder: &mut ObjectBuilder) -> BatchLayout {
        let (object, offset) = (builder.get_object(), builder.get_length());
        BatchLayout { object, offset, zero_ranges: Vec::new(), extents: Vec::new() }
    }

    fn mark_stored(&self, _: &BatchLayout) {
        self.is_stored.store(true, Ordering::Relaxed);
    }
}

pub struct Source {
    pub volume: VolumeId,
    log: Arc<Log>,
    pub state: Mutex<SourceState>,
}

#[derive(Default)]
pub struct SourceState {
    batches: Vec<LogBatch>,
    submitted: WriteSequence,
    acknowledged: WriteSequence,
    stored: WriteSequence,
    pub first_needed_entry: Option<EntryNumber>,
    pub retained_entries: Vec<EntryNumber>,
}

impl Source {
    /// Submits a batch of one write.
    pub fn submit_batch(self: &Arc<Self>) -> Arc<Blocks> {
        let blocks = Arc::new(Blocks::default());
        let mut state = self.state.lock();
        let previous_sequence = state.submitted;
        state.submitted.0 += 1;
        let end = WritePosition { sequence: state.submitted, gateway: None };
        let content = BatchContent::Inline { blocks: blocks.clone(), byte_count: BATCH_BYTES };
        let volume = self.volume;
        state.batches.push(LogBatch { volume, epoch: EPOCH, previous_sequence, end, content });
        if state.batches.len() == 1 {
            self.log.enqueue_source(Arc::<Self>::downgrade(self));
        }
        blocks
    }

    pub fn get_submitted_sequence(&self) -> u64 {
        self.state.lock().submitted.0
    }

    /// Returns the last acknowledged and the last stored write.
    pub fn get_sequences(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.acknowledged.0, state.stored.0)
    }
}

impl RecordSource for Source {
    fn take_batches(&self, number: EntryNumber) -> Vec<LogBatch> {
        let mut state = self.state.lock();
        state.first_needed_entry.get_or_insert(number);
        std::mem::take(&mut state.batches)
    }

    fn mark_acknowledged(&self, end: WritePosition) {
        let mut state = self.state.lock();
        state.acknowledged.0 += 1;
        assert_eq!(end.sequence, state.acknowledged, "a record was repeated or skipped");
    }

    fn mark_stored(&self, end: WritePosition) {
        let mut state = self.state.lock();
        state.stored.0 += 1;
        assert_eq!(end.sequence, state.stored, "a record was repeated or skipped");
        assert!(state.stored <= state.acknowledged);
    }

    fn find_needed_entries(
        &self,
        retained_entries: &mut BTreeSet<EntryNumber>,
    ) -> Option<EntryNumber> {
        let state = self.state.lock();
        retained_entries.extend(&state.retained_entries);
        state.first_needed_entry
    }

    fn find_needed_range(&self, start: EntryNumber) -> Option<std::ops::Range<EntryNumber>> {
        Some(self.state.lock().first_needed_entry?.max(start)..EntryNumber::MAX)
    }
}
