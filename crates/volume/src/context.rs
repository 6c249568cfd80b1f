//! The resources that the volumes of one incarnation share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::{Feature, LogId};
use snapdisk_log::fence::{FenceError, FencePurpose, SetFencer};
use snapdisk_log::retry_write;
use snapdisk_records::VersionUpdate;
use snapdisk_runtime::{FairBudget, Runtime, TokenBucket, Watch};
use snapdisk_store::Store;
use tokio::sync::Semaphore;
use tokio::sync::oneshot;

use crate::buffer::WriteBuffer;
use crate::checkpoint_scheduler::CheckpointScheduler;
use crate::commit_waits::CommitWaits;
use crate::config::{ConfirmationMode, EngineConfig};
use crate::dirty_blocks::DirtyBlockTotal;
use crate::large_commit_budget::LargeCommitBudget;
use crate::stream_window::StreamWindow;

const ENCODER_SLOT_COUNT: usize = 6;
const EVICTED_READ_SLOT_COUNT: usize = 4;
/// The read of a larger evicted batch takes several slots.
pub(crate) const EVICTED_READ_SLOT_BYTES: u64 = 8 << 20;

pub(crate) struct Context {
    pub runtime: Runtime,
    pub store: Store,
    pub object_cache: ObjectCache,
    pub config: Arc<EngineConfig>,
    /// Starts as that of `config`.
    pub attachment_timeout: Watch<Duration>,
    pub is_stopping: AtomicBool,
    /// See [`crate::Engine::list_earlier_logs`].
    pub earlier_logs: Mutex<Vec<LogId>>,
    /// Without it, no volume is marked.
    pub fencer: Watch<Option<Arc<dyn SetFencer>>>,
    pub is_peer_set_requested: Watch<bool>,
    pub buffer: WriteBuffer,
    pub store_commit_budget: LargeCommitBudget,
    pub replicated_commit_budget: LargeCommitBudget,
    pub stream_window: StreamWindow,
    /// Bounds the batches that are in memory both raw and encoded.
    pub encoder_slots: Semaphore,
    /// Lets one urgent bulk batch at a time be encoded beside those on the background threads.
    pub auxiliary_encoder_slot: Semaphore,
    /// Lets one batch whose upload has stalled use a log at a time.
    pub stalled_batch_slot: Arc<Semaphore>,
    /// Bounds the records that reads of evicted batches have loaded from the replica disk.
    pub evicted_read_slots: FairBudget,
    pub checkpoint_scheduler: Arc<CheckpointScheduler>,
    pub dirty_block_total: Arc<DirtyBlockTotal>,
    /// Held for the preparatory checkpoint of a collection or a scheduled snapshot.
    pub job_checkpoint_slot: Semaphore,
    /// Spaces the starts of the checkpoints that are not urgent.
    pub checkpoint_starts: Mutex<TokenBucket>,
    pub counters: Counters,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub bulk_bytes: Counter,
    pub checkpoints: Counter,
    pub commit_waits: CommitWaits,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Context {
    pub fn new(
        runtime: Runtime,
        store: Store,
        object_cache: ObjectCache,
        config: EngineConfig,
        backlog_limit_bytes: u64,
    ) -> Self {
        let checkpoint_scheduler = Arc::new(CheckpointScheduler::new(
            runtime.clone(),
            store.get_shard_count(),
            backlog_limit_bytes,
        ));
        Self {
            runtime,
            store,
            object_cache,
            attachment_timeout: Watch::new(config.attachment_timeout),
            is_stopping: AtomicBool::new(false),
            earlier_logs: Mutex::default(),
            fencer: Watch::default(),
            is_peer_set_requested: Watch::default(),
            buffer: WriteBuffer::with_reserves(config.write_buffer_bytes),
            store_commit_budget: LargeCommitBudget::new(&config),
            replicated_commit_budget: LargeCommitBudget::new(&config),
            stream_window: StreamWindow::new(config.max_inline_batch_bytes),
            encoder_slots: Semaphore::new(ENCODER_SLOT_COUNT),
            auxiliary_encoder_slot: Semaphore::new(1),
            stalled_batch_slot: Arc::new(Semaphore::new(1)),
            evicted_read_slots: FairBudget::new(EVICTED_READ_SLOT_COUNT),
            checkpoint_scheduler,
            dirty_block_total: Arc::new(DirtyBlockTotal::new(config.dirty_block_budget)),
            job_checkpoint_slot: Semaphore::new(1),
            checkpoint_starts: Mutex::default(),
            counters: Counters::default(),
            config: Arc::new(config),
        }
    }

    /// Returns whether this server may mark a volume. If so, it starts to form its peer set.
    pub fn request_peer_set(&self) -> bool {
        let may_mark = self.config.confirmation == ConfirmationMode::Peers
            && self.store.is_feature_active(Feature::PeerConfirmation)
            && self.fencer.lock().is_some();
        self.is_peer_set_requested.update(|is_requested| *is_requested |= may_mark);
        may_mark
    }

    pub async fn fence_log(&self, log: LogId, purpose: FencePurpose) -> Result<(), FenceError> {
        self.fencer.wait_for(|fencer| fencer.clone()).await.fence_log(log, purpose).await
    }
}

/// Completes once the manifest's version record has a commit.
pub(crate) type PendingVersion = Shared<oneshot::Receiver<()>>;

impl Context {
    /// The update continues if the result is dropped.
    pub(crate) fn start_version_update(&self, update: VersionUpdate) -> PendingVersion {
        let (sender, receiver) = oneshot::channel();
        let (runtime, store) = (self.runtime.clone(), self.store.clone());
        self.runtime.spawn_detached(async move {
            retry_write(&runtime, || update.save_version(&store)).await;
            sender.send(()).ok();
        });
        receiver.shared()
    }
}
