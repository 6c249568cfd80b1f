//! Decides when each request may be sent to one shard. See `journal/shard-scheduler.md`.
//!
//! - **Priorities.** Each has its own queue and limit. A fleet shares the shard, so only the servers'
//!   own limits drain the shard's queues: failed and slow attempts lower them, the lowest priorities'
//!   first.
//! - **Transfer windows.** Below the commits, each priority also limits the bytes of its large GETs,
//!   and of its large PUTs, by their throughput.
//! - **Circuit breakers.** While the shard serves no read, or no write, only a few probes are retried.
//! - **Slow start.** An open breaker lowers the limits, which then grow by half with each round trip.
//!   Once the backlog forms a queue at the shard, they fall again, and grow ten times more slowly.

mod circuit_breaker;
mod congestion;
mod failing_volumes;
mod priority;
mod queue;
mod queueing;
mod transfer_window;
mod write_backoff;

use std::array::from_fn;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Runtime;

use self::circuit_breaker::CircuitBreaker;
use self::congestion::CongestionMonitor;
use self::failing_volumes::FailingVolumes;
use self::priority::CONGESTED_SHARE;
pub use self::priority::Priority;
use self::queue::{RequestQueue, Ticket};
use self::transfer_window::TransferWindow;
pub(crate) use self::transfer_window::{MIN_BULK_BYTES, TransferPermit};
use self::write_backoff::WriteBackoff;
use crate::{Operation, RequestError};

/// Each attempt changes a limit by this much, so that one round trip halves it or adds a half to it.
const LIMIT_STEP: f64 = 0.5;
/// The limit of commits is stable when a third of their attempts are throttled.
const THROTTLED_COMMIT_STEP: f64 = 2.0 * LIMIT_STEP;
/// Replaces `LIMIT_STEP` for increases after a backlog has formed a queue.
const SATURATED_GROWTH_STEP: f64 = 0.05;
/// Multiplies the limit of clients' reads in each round trip in which a backlog forms a queue.
const QUEUED_READ_FACTOR: f64 = 0.7;
/// The limit of clients' reads, and of each lower priority, after an outage of a log's shard.
const SLOW_START_LIMIT: f64 = 2.0;

pub(crate) struct ShardScheduler {
    runtime: Runtime,
    shard_count: usize,
    /// A store can refuse all writes and still serve reads.
    read_breaker: CircuitBreaker,
    write_breaker: CircuitBreaker,
    /// For each priority, that of GETs and that of PUTs.
    windows: [[TransferWindow; 2]; Priority::ALL.len()],
    pub failing_volumes: FailingVolumes,
    state: Mutex<State>,
}

struct State {
    queues: [RequestQueue; Priority::ALL.len()],
    monitor: CongestionMonitor,
    write_backoff: WriteBackoff,
}

/// The result of one attempt, with its hedges.
pub(crate) struct Attempt<'a> {
    pub priority: Priority,
    pub operation: Operation,
    pub failure: Option<&'a RequestError>,
    pub is_slow: bool,
    pub duration: Duration,
    pub size_bytes: u64,
}

impl Attempt<'_> {
    fn is_failed_or_slow(&self) -> bool {
        self.is_slow || self.failure.is_some_and(RequestError::is_transient)
    }
}

/// One request's entry in a queue.
pub(crate) struct Permit<'a> {
    scheduler: &'a ShardScheduler,
    priority: Priority,
    ticket: Ticket,
}

impl ShardScheduler {
    pub(crate) fn new(runtime: Runtime, shard_count: usize) -> Self {
        let create_queue = |it: Priority| RequestQueue::new(it.get_limit_range(shard_count).max);
        let state = Mutex::new(State {
            queues: Priority::ALL.map(create_queue),
            monitor: CongestionMonitor::default(),
            write_backoff: WriteBackoff::default(),
        });
        let (read_breaker, write_breaker) = Default::default();
        let windows = from_fn(|_| from_fn(|_| TransferWindow::new(runtime.clone())));
        let failing_volumes = FailingVolumes::default();
        Self { runtime, shard_count, read_breaker, write_breaker, windows, failing_volumes, state }
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.state.lock().monitor.failure_share > CONGESTED_SHARE
    }

    /// Returns whether work that can be omitted would compete with clients' requests.
    pub(crate) fn is_short_of_capacity(&self) -> bool {
        self.is_congested() || self.state.lock().queues[Priority::ClientRead as usize].has_waiters()
    }

    pub(crate) fn get_write_backoff_factor(&self) -> f64 {
        self.state.lock().write_backoff.get_factor(self.runtime.now())
    }

    /// Waits until an attempt with `priority` is admitted. `previous` is the permit of the request's
    /// last attempt, which it holds during its backoff so that attempts that fail at once are limited.
    ///
    /// A retry goes to the end of its queue, unless it is a commit: all later entries of a log wait
    /// for the oldest one.
    pub(crate) async fn acquire_permit<'a>(
        &'a self,
        priority: Priority,
        previous: Option<Permit<'a>>,
    ) -> Permit<'a> {
        let keeps_ticket =
            |it: &mut Permit| it.priority == priority && priority == Priority::Commit;
        let mut previous = previous;
        let retained = previous.take_if(keeps_ticket);
        drop(previous);
        let (permit, admission) = {
            let queue = &mut self.state.lock().queues[priority as usize];
            retained.iter().for_each(|permit| queue.remove(permit.ticket));
            let permit = retained.unwrap_or_else(|| Permit {
                scheduler: self,
                priority,
                ticket: queue.create_ticket(),
            });
            let admission = queue.insert(permit.ticket);
            queue.admit_waiters();
            (permit, admission)
        };
        admission.await.ok();
        let send_time = self.state.lock().queues[priority as usize].get_next_send_time();
        self.runtime.sleep_until(send_time).await;
        permit
    }

    /// Waits until a bulk transfer is admitted. Returns `None` at once for any other request.
    pub(crate) async fn admit_transfer(
        &self,
        priority: Priority,
        operation: Operation,
        size_bytes: u64,
    ) -> Option<TransferPermit<'_>> {
        let has_body = matches!(operation, Operation::Get | Operation::Put);
        if !has_body || priority == Priority::Lease || size_bytes < MIN_BULK_BYTES {
            return None;
        }
        let window = &self.windows[priority as usize][usize::from(operation == Operation::Put)];
        Some(Box::pin(window.acquire_permit(size_bytes)).await)
    }

    /// Waits until the circuit breaker permits a retry. Lease renewals are the probes that detect a
    /// recovery soonest, so they never wait.
    pub(crate) async fn wait_for_retry(
        &self,
        priority: Priority,
        operation: Operation,
        size_bytes: u64,
    ) {
        if priority != Priority::Lease {
            self.get_breaker(operation).wait_for_retry(&self.runtime, size_bytes).await;
        }
    }

    /// Like [`Self::wait_for_retry`], for the replacement of an attempt that hangs.
    pub(crate) fn try_admit_retry(
        &self,
        priority: Priority,
        operation: Operation,
        size_bytes: u64,
    ) -> bool {
        priority == Priority::Lease
            || self.get_breaker(operation).try_admit_retry(self.runtime.now(), size_bytes)
    }

    /// Returns whether requests with `priority` must not add load, as their hedges would.
    pub(crate) fn is_congested_for(&self, priority: Priority) -> bool {
        let monitor = &self.state.lock().monitor;
        monitor.is_congested_for(priority)
            || (priority != Priority::Lease && monitor.is_recovery_saturated(self.runtime.now()))
    }

    pub(crate) fn record_attempt(&self, attempt: Attempt<'_>) {
        let Attempt { priority, failure, .. } = attempt;
        let (now, breaker) = (self.runtime.now(), self.get_breaker(attempt.operation));
        if failure.is_some() {
            breaker.record_failure(now);
        } else {
            breaker.record_success();
        }
        let (is_breaker_open, is_log_write) = (breaker.is_open(), priority <= Priority::Commit);
        let is_throttled = failure == Some(&RequestError::Throttled);
        let State { queues, monitor, write_backoff } = &mut *self.state.lock();
        if is_breaker_open {
            monitor.start_recovery(now);
        }
        let is_queued = monitor.record_attempt(now, &attempt);
        // Other writes go to other prefixes, whose limits may be separate.
        if is_throttled && (is_log_write || priority == Priority::Backlog) {
            write_backoff.record_throttled_write(now);
        }
        for (queue, queue_priority) in queues.iter_mut().zip(Priority::ALL) {
            let range = queue_priority.get_limit_range(self.shard_count);
            let is_congested = monitor.is_congested_for(queue_priority);
            let is_overloaded = monitor.is_overloaded_for(queue_priority);
            let is_own_success = queue_priority == priority && failure.is_none();
            let yields_to_commits = queue_priority >= Priority::ClientRead;
            if queue_priority <= Priority::Commit {
                // The log's pacing bounds these, so on a slow store a limit would only add queueing.
                if is_own_success {
                    queue.raise_limit(LIMIT_STEP);
                } else if queue_priority == priority && is_throttled {
                    queue.lower_limit(THROTTLED_COMMIT_STEP, range.min);
                }
            } else if is_breaker_open {
                // Failing reads or segments alone do not prove an outage of the whole shard.
                let max_limit =
                    if is_log_write && yields_to_commits { SLOW_START_LIMIT } else { range.min };
                queue.cap_limit(range.min.min(max_limit));
            } else if queue_priority == Priority::ClientRead && is_queued {
                queue.scale_limit(QUEUED_READ_FACTOR, range.overload_min, now, attempt.duration);
            } else if yields_to_commits && is_queued {
                queue.lower_limit(LIMIT_STEP, range.overload_min);
            } else if is_congested && attempt.is_failed_or_slow() && queue_priority >= priority {
                let min_limit = if is_overloaded { range.overload_min } else { range.min };
                queue.lower_limit(LIMIT_STEP, min_limit);
            } else if is_own_success && !is_congested {
                let is_saturated = yields_to_commits && monitor.is_recovery_saturated(now);
                queue.raise_limit(if is_saturated { SATURATED_GROWTH_STEP } else { LIMIT_STEP });
            }
            if queue_priority == Priority::ClientRead && monitor.are_commits_behind_reads(now) {
                queue.cap_limit(range.min);
            }
            // On a store that stays slow, no increase would restore the usual minimum.
            let has_overload_ended = !is_overloaded && !monitor.is_recovery_saturated(now);
            if is_own_success && is_congested && has_overload_ended && queue.get_limit() < range.min
            {
                queue.raise_limit(LIMIT_STEP);
            }
        }
        queues[priority as usize].schedule_pause(now, attempt.duration);
    }

    fn get_breaker(&self, operation: Operation) -> &CircuitBreaker {
        if operation.is_write() { &self.write_breaker } else { &self.read_breaker }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let queue = &mut self.scheduler.state.lock().queues[self.priority as usize];
        queue.remove(self.ticket);
        queue.admit_waiters();
    }
}
