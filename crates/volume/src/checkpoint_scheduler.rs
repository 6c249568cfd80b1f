//! Bounds and orders the checkpoints of one server, and slows its commits while they fall behind.
//! See `journal/checkpoint-scheduling.md`.
//!
//! A checkpoint holds a *slot* while it reads blocks and uploads segments. Each class has its own
//! slots, which it grants in the order of the requests.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The volumes of a slow shard leave the other periodic slots free.
const PERIODIC_SLOTS_PER_SHARD: usize = 8;
const PERIODIC_SLOT_COUNT: usize = 12;
const REQUESTED_SLOT_COUNT: usize = 16;
const EXCLUSIVE_SLOT_COUNT: usize = 16;
/// The longest time for which a slot's holder waits for anything but its reads and uploads.
const IDLE_SLOT_TIMEOUT: Duration = Duration::from_secs(1);
/// Commits are slowed from this fraction of the backlog's limit on.
const THROTTLE_START_FRACTION: f64 = 0.25;
/// A volume's rate falls exponentially from the first of these to the second, which it has at the limit.
const THROTTLED_BYTES_PER_SECOND: (f64, f64) = ((16 << 20) as f64, (32 << 10) as f64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CheckpointClass {
    Periodic,
    /// For a call, such as a snapshot, and for every repetition of a periodic checkpoint.
    Requested,
    /// For a pause, as in a move or a shutdown.
    Exclusive,
}

pub(crate) struct CheckpointScheduler {
    runtime: Runtime,
    shards: Vec<Shard>,
    periodic_slots: SlotQueue,
    requested_slots: SlotQueue,
    exclusive_slots: SlotQueue,
    /// The bytes that the server's logs have stored.
    logged_bytes: AtomicU64,
    /// The bytes that the logs can store between a checkpoint's due time and its first cache miss.
    backlog_limit_bytes: u64,
}

struct Shard {
    periodic_slots: SlotQueue,
    /// Each volume whose upload has stalled has a clone, until the shard has stored its probe.
    stalled_uploads: Arc<()>,
}

struct SlotQueue {
    slots: Arc<Semaphore>,
    /// The value of `logged_bytes` at the arrival of each waiter, by sequence number.
    waiters: Mutex<BTreeMap<u64, u64>>,
    /// The length of `waiters`, which each commit reads.
    waiter_count: AtomicUsize,
}

struct Waiter<'a> {
    queue: &'a SlotQueue,
    sequence: u64,
}

/// One checkpoint's claim to a slot. Its clones share that slot.
#[derive(Clone)]
pub(crate) struct CheckpointTicket {
    scheduler: Arc<CheckpointScheduler>,
    shard_index: usize,
    class: CheckpointClass,
    permits: Arc<Mutex<Vec<OwnedSemaphorePermit>>>,
}

impl SlotQueue {
    fn new(slot_count: usize) -> Self {
        let slots = Arc::new(Semaphore::new(slot_count));
        Self { slots, waiters: Mutex::default(), waiter_count: AtomicUsize::new(0) }
    }

    async fn acquire_slot(&self, logged_bytes: u64) -> OwnedSemaphorePermit {
        let _waiter = self.update_waiters(|waiters| {
            let sequence = waiters.last_key_value().map_or(0, |(last, _)| last + 1);
            waiters.insert(sequence, logged_bytes);
            Waiter { queue: self, sequence }
        });
        self.slots.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    fn update_waiters<T>(&self, change: impl FnOnce(&mut BTreeMap<u64, u64>) -> T) -> T {
        let waiters = &mut *self.waiters.lock();
        let output = change(waiters);
        self.waiter_count.store(waiters.len(), Ordering::Relaxed);
        output
    }

    fn has_waiters(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the value of `logged_bytes` at the arrival of the first waiter.
    fn find_first_arrival(&self) -> Option<u64> {
        self.has_waiters().then(|| self.waiters.lock().values().next().copied())?
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.queue.update_waiters(|waiters| waiters.remove(&self.sequence));
    }
}

impl CheckpointScheduler {
    pub fn new(runtime: Runtime, shard_count: usize, backlog_limit_bytes: u64) -> Self {
        let create_shard = |_| Shard {
            periodic_slots: SlotQueue::new(PERIODIC_SLOTS_PER_SHARD),
            stalled_uploads: Arc::default(),
        };
        Self {
            runtime,
            shards: (0..shard_count).map(create_shard).collect(),
            periodic_slots: SlotQueue::new(PERIODIC_SLOT_COUNT),
            requested_slots: SlotQueue::new(REQUESTED_SLOT_COUNT),
            exclusive_slots: SlotQueue::new(EXCLUSIVE_SLOT_COUNT),
            logged_bytes: AtomicU64::new(0),
            backlog_limit_bytes,
        }
    }

    pub fn create_ticket(
        self: &Arc<Self>,
        shard_index: usize,
        class: CheckpointClass,
    ) -> CheckpointTicket {
        CheckpointTicket { scheduler: self.clone(), shard_index, class, permits: Arc::default() }
    }

    pub fn record_logged_bytes(&self, byte_count: u64) {
        self.logged_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Returns the bytes that each volume of a shard may log in a second, or `None` without a limit.
    /// All have the same limit, so it slows the busiest first.
    pub fn find_commit_rate_limit(&self, shard_index: usize) -> Option<f64> {
        let queues = self.list_periodic_queues(shard_index).into_iter();
        let first_arrival = queues.filter_map(SlotQueue::find_first_arrival).min()?;
        let backlog_bytes = self.logged_bytes.load(Ordering::Relaxed).saturating_sub(first_arrival);
        let fraction = (backlog_bytes as f64 / self.backlog_limit_bytes as f64).min(1.0);
        let exponent = (fraction - THROTTLE_START_FRACTION) / (1.0 - THROTTLE_START_FRACTION);
        let (max_rate, min_rate) = THROTTLED_BYTES_PER_SECOND;
        (exponent > 0.0).then(|| max_rate * (min_rate / max_rate).powf(exponent))
    }

    /// Returns whether the next periodic checkpoint on a shard would have to wait.
    pub fn are_periodic_slots_exhausted(&self, shard_index: usize) -> bool {
        let queues = self.list_periodic_queues(shard_index);
        queues.iter().any(|queue| queue.slots.available_permits() == 0)
    }

    pub fn has_waiters(&self) -> bool {
        let queues = [&self.periodic_slots, &self.requested_slots, &self.exclusive_slots];
        let shard_queues = self.shards.iter().map(|shard| &shard.periodic_slots);
        shard_queues.chain(queues).any(SlotQueue::has_waiters)
    }

    /// [`Self::has_stalled_upload`] holds for the shard until the result is dropped.
    pub fn report_stalled_upload(&self, shard_index: usize) -> impl Drop + Send + use<> {
        self.shards[shard_index].stalled_uploads.clone()
    }

    pub fn has_stalled_upload(&self, shard_index: usize) -> bool {
        Arc::strong_count(&self.shards[shard_index].stalled_uploads) > 1
    }

    fn list_periodic_queues(&self, shard_index: usize) -> [&SlotQueue; 2] {
        [&self.shards[shard_index].periodic_slots, &self.periodic_slots]
    }
}

impl CheckpointTicket {
    pub fn get_class(&self) -> CheckpointClass {
        self.class
    }

    /// Waits for a periodic slot. The caller must not hold the manifest lock, for which calls wait.
    pub async fn acquire_periodic_slot(&self) {
        self.acquire_from(&self.scheduler.list_periodic_queues(self.shard_index)).await;
    }

    /// Returns at once if the ticket has a slot.
    pub async fn acquire_slot(&self) {
        if self.permits.lock().is_empty() {
            let queue = match self.class {
                CheckpointClass::Exclusive => &self.scheduler.exclusive_slots,
                _ => &self.scheduler.requested_slots,
            };
            self.acquire_from(&[queue]).await;
        }
    }

    pub fn release_slot(&self) {
        let permits = std::mem::take(&mut *self.permits.lock());
        drop(permits);
    }

    /// Moves the slot to the result, on which the other clones have no effect.
    pub fn take_slot(&self) -> Self {
        let permits = std::mem::take(&mut *self.permits.lock());
        Self { permits: Arc::new(Mutex::new(permits)), ..self.clone() }
    }

    /// Releases the slot unless `future` completes within [`IDLE_SLOT_TIMEOUT`].
    pub async fn limit_idle_slot<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        if let Ok(output) = self.scheduler.runtime.timeout(IDLE_SLOT_TIMEOUT, &mut future).await {
            return output;
        }
        self.release_slot();
        future.await
    }

    async fn acquire_from(&self, queues: &[&SlotQueue]) {
        let mut permits = Vec::new();
        for queue in queues {
            let logged_bytes = self.scheduler.logged_bytes.load(Ordering::Relaxed);
            permits.push(queue.acquire_slot(logged_bytes).await);
        }
        *self.permits.lock() = permits;
    }
}
