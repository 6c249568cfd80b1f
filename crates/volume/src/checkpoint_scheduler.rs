//! Bounds and orders the checkpoints of one server, and slows its commits while they fall behind.
//! See `journal/checkpoint-scheduling.md`.
//!
//! A checkpoint holds a *slot* while it reads blocks and uploads segments. Each class has its own
//! slots, which it grants in the order of the requests.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The slots of each class: for the volumes of one shard, and in all. So the volumes of a slow shard
/// leave some free.
const SLOT_COUNTS: [(usize, usize); CLASS_COUNT] = [(8, 12), (16, 24), (16, 24)];
const CLASS_COUNT: usize = 3;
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
    /// For each shard, the queue of each class.
    shard_queues: Vec<[SlotQueue; CLASS_COUNT]>,
    /// The queue of each class, which follows that of the shard.
    server_queues: [SlotQueue; CLASS_COUNT],
    log_totals: Mutex<LogTotals>,
    /// The bytes that the logs can store between a checkpoint's due time and its first cache miss.
    backlog_limit_bytes: u64,
}

/// What the server's logs have taken from its volumes.
#[derive(Clone, Copy, Default)]
struct LogTotals {
    /// Of the stored entries, which are compressed.
    logged_bytes: u64,
    payload_bytes: u64,
    /// The part of `payload_bytes` from the shards whose periodic checkpoints were waiting.
    lagging_payload_bytes: u64,
}

struct SlotQueue {
    slots: Arc<Semaphore>,
    /// The totals at the arrival of each waiter, by sequence number.
    waiters: Mutex<BTreeMap<u64, LogTotals>>,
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

    async fn acquire_slot(&self, log_totals: LogTotals) -> OwnedSemaphorePermit {
        let _waiter = self.update_waiters(|waiters| {
            let sequence = waiters.last_key_value().map_or(0, |(last, _)| last + 1);
            waiters.insert(sequence, log_totals);
            Waiter { queue: self, sequence }
        });
        self.slots.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    fn update_waiters<T>(&self, change: impl FnOnce(&mut BTreeMap<u64, LogTotals>) -> T) -> T {
        let waiters = &mut *self.waiters.lock();
        let output = change(waiters);
        self.waiter_count.store(waiters.len(), Ordering::Relaxed);
        output
    }

    fn has_waiters(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the totals at the arrival of the first waiter.
    fn find_first_arrival(&self) -> Option<LogTotals> {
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
        let create_shard_queues = |_| SLOT_COUNTS.map(|(count, _)| SlotQueue::new(count));
        Self {
            runtime,
            shard_queues: (0..shard_count).map(create_shard_queues).collect(),
            server_queues: SLOT_COUNTS.map(|(_, count)| SlotQueue::new(count)),
            log_totals: Mutex::default(),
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
        self.log_totals.lock().logged_bytes += byte_count;
    }

    /// Follows the transfer of batches to a log, from a volume on the shard with `shard_index`.
    pub fn record_payload_bytes(&self, shard_index: usize, byte_count: u64) {
        let [shard_queue, _] = self.list_queues(shard_index, CheckpointClass::Periodic);
        let totals = &mut *self.log_totals.lock();
        totals.payload_bytes += byte_count;
        totals.lagging_payload_bytes += if shard_queue.has_waiters() { byte_count } else { 0 };
    }

    /// Returns the bytes that each volume of a shard may log in a second, or `None` without a limit.
    /// All have the same limit, so it slows the busiest first.
    pub fn find_commit_rate_limit(&self, shard_index: usize) -> Option<f64> {
        let backlog_bytes = self.find_backlog_bytes(shard_index)?;
        let fraction = (backlog_bytes / self.backlog_limit_bytes as f64).min(1.0);
        let exponent = (fraction - THROTTLE_START_FRACTION) / (1.0 - THROTTLE_START_FRACTION);
        let (max_rate, min_rate) = THROTTLED_BYTES_PER_SECOND;
        (exponent > 0.0).then(|| max_rate * (min_rate / max_rate).powf(exponent))
    }

    /// Returns the bytes logged since the arrival of the first waiter in a queue of the shard. They
    /// count only from the volumes that such a queue slows, since a limit has no effect on the others.
    fn find_backlog_bytes(&self, shard_index: usize) -> Option<f64> {
        let [shard_arrival, server_arrival] = self
            .list_queues(shard_index, CheckpointClass::Periodic)
            .map(SlotQueue::find_first_arrival);
        shard_arrival.or(server_arrival)?;
        let totals = *self.log_totals.lock();
        let count_bytes = |arrival: LogTotals| (totals.logged_bytes - arrival.logged_bytes) as f64;
        let count_lagging_bytes = |arrival: LogTotals| {
            let lagging_bytes = totals.lagging_payload_bytes - arrival.lagging_payload_bytes;
            let payload_bytes = totals.payload_bytes - arrival.payload_bytes;
            count_bytes(arrival) * lagging_bytes as f64 / payload_bytes.max(1) as f64
        };
        Some(
            shard_arrival
                .map_or(0.0, count_lagging_bytes)
                .max(server_arrival.map_or(0.0, count_bytes)),
        )
    }

    /// Returns whether the next periodic checkpoint on a shard would have to wait.
    pub fn are_periodic_slots_exhausted(&self, shard_index: usize) -> bool {
        let queues = self.list_queues(shard_index, CheckpointClass::Periodic);
        queues.iter().any(|queue| queue.slots.available_permits() == 0)
    }

    pub fn has_waiters(&self) -> bool {
        self.shard_queues.iter().flatten().chain(&self.server_queues).any(SlotQueue::has_waiters)
    }

    fn list_queues(&self, shard_index: usize, class: CheckpointClass) -> [&SlotQueue; 2] {
        [&self.shard_queues[shard_index][class as usize], &self.server_queues[class as usize]]
    }
}

impl CheckpointTicket {
    pub fn get_class(&self) -> CheckpointClass {
        self.class
    }

    /// Waits for a periodic slot. The caller must not hold the manifest lock, for which calls wait.
    pub async fn acquire_periodic_slot(&self) {
        self.acquire_from(CheckpointClass::Periodic).await;
    }

    /// Returns at once if the ticket has a slot.
    pub async fn acquire_slot(&self) {
        if self.permits.lock().is_empty() {
            let class = match self.class {
                CheckpointClass::Periodic => CheckpointClass::Requested,
                class => class,
            };
            self.acquire_from(class).await;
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

    async fn acquire_from(&self, class: CheckpointClass) {
        let mut permits = Vec::new();
        for queue in self.scheduler.list_queues(self.shard_index, class) {
            let log_totals = *self.scheduler.log_totals.lock();
            permits.push(queue.acquire_slot(log_totals).await);
        }
        *self.permits.lock() = permits;
    }
}
