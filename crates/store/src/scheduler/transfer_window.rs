//! Limits the bytes of large transfers in flight by their measured throughput.
//! See `journal/bulk-transfers-on-slow-links.md`.
//!
//! The limit is what the path transfers in a target duration. It grows while transfers take less,
//! and falls if they take more. Further transfers would only take bandwidth from the others, and
//! from the commits that share the link.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};
use tokio::sync::oneshot;

use crate::TransferProgress;

/// The duration of a smaller transfer depends mostly on the store's latency.
pub(crate) const MIN_BULK_BYTES: u64 = 256 << 10;
const INITIAL_LIMIT_BYTES: f64 = (20 << 20) as f64;
const MIN_TARGET_DURATION: Duration = Duration::from_secs(1);
const MAX_TARGET_DURATION: Duration = Duration::from_secs(16);
/// The target is at least this multiple of the duration of a single transfer. So the limit also
/// grows on a path that limits the throughput of each connection.
const SINGLE_DURATION_FACTOR: f64 = 1.5;
/// A transfer counts as single up to this mean number of transfers in flight.
const MAX_SINGLE_CONCURRENCY: f64 = 1.2;
/// A transfer that has moved no byte for this multiple of the target does not delay the others.
const STALL_FACTOR: u32 = 2;
/// A connection buffers up to 4.5 MiB, which is at most three quarters of a body of this size. So
/// that rest is sent within `DRAIN_FACTOR` times the duration in which the connection took the body.
const MIN_UNBUFFERED_BYTES: u64 = 6 << 20;
const DRAIN_FACTOR: u32 = 3;
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Of one priority and one direction on one shard.
pub(crate) struct TransferWindow {
    runtime: Runtime,
    state: Mutex<State>,
}

/// A transfer's virtual finish time, and its sequence number. Lower values are admitted first, so
/// transfers end in the order in which they would end if all of them shared the link.
type Ticket = (u64, u64);

#[derive(Default)]
struct State {
    limit_bytes: f64,
    /// Of the last single transfer, or of a later one that was faster.
    single_duration: Duration,
    single_size_bytes: u64,
    transfers: BTreeMap<Ticket, Transfer>,
    /// Bounded by the callers, each of which has one entry.
    waiters: BTreeMap<Ticket, (TransferProgress, oneshot::Sender<()>)>,
    /// The bytes that a waiter would have transferred so far with an equal share of the link.
    virtual_time: u64,
    ticket_count: u64,
    /// The integral of the number of transfers over time, up to `updated_at`.
    transfer_seconds: f64,
    updated_at: Instant,
}

struct Transfer {
    progress: TransferProgress,
    admitted_at: Instant,
    initial_transfer_seconds: f64,
}

/// One attempt's entry in a window.
pub(crate) struct TransferPermit<'a> {
    window: &'a TransferWindow,
    ticket: Ticket,
    pub progress: TransferProgress,
    /// For how long the sender has delayed the body on purpose.
    pub paced_duration: Duration,
}

impl TransferWindow {
    pub fn new(runtime: Runtime) -> Self {
        let state = State { limit_bytes: INITIAL_LIMIT_BYTES, ..State::default() };
        Self { runtime, state: Mutex::new(state) }
    }

    /// Waits until a transfer of `size_bytes` is admitted.
    pub async fn acquire_permit(&self, size_bytes: u64) -> TransferPermit<'_> {
        let progress = TransferProgress::new(self.runtime.clone(), size_bytes);
        let (sender, mut receiver) = oneshot::channel();
        let ticket = {
            let state = &mut *self.state.lock();
            state.ticket_count += 1;
            let ticket = (state.virtual_time.saturating_add(size_bytes), state.ticket_count);
            state.waiters.insert(ticket, (progress.clone(), sender));
            state.admit_waiters(self.runtime.now());
            ticket
        };
        let permit =
            TransferPermit { window: self, ticket, progress, paced_duration: Duration::ZERO };
        if receiver.try_recv().is_err() {
            self.runtime.mark_coverage("store_transfer_awaited_window");
            while self.runtime.timeout(STALL_POLL_INTERVAL, &mut receiver).await.is_err() {
                self.state.lock().admit_waiters(self.runtime.now());
            }
        }
        permit
    }
}

impl Transfer {
    /// Returns whether the transfer may still use the link, and does not only wait for the store.
    fn is_active(&self, now: Instant, stall_duration: Duration) -> bool {
        let last_byte_at = self.progress.get_state().last_byte_at.unwrap_or(self.admitted_at);
        let has_left_buffers = self.progress.is_complete()
            && self.progress.get_size_bytes() >= MIN_UNBUFFERED_BYTES
            && now - last_byte_at >= (last_byte_at - self.admitted_at) * DRAIN_FACTOR;
        !has_left_buffers && now - last_byte_at < stall_duration
    }
}

impl State {
    fn get_target_duration(&self) -> Duration {
        let duration = self.single_duration.mul_f64(SINGLE_DURATION_FACTOR);
        duration.clamp(MIN_TARGET_DURATION, MAX_TARGET_DURATION)
    }

    /// Each transfer in flight counts with at most `size_bytes`, since it moves no more than that
    /// beside the new one. So a small transfer does not wait for a few large ones.
    fn has_capacity(&self, now: Instant, size_bytes: u64) -> bool {
        let stall_duration = self.get_target_duration() * STALL_FACTOR;
        let is_active = |transfer: &&Transfer| transfer.is_active(now, stall_duration);
        let get_weight = |transfer: &Transfer| transfer.progress.get_size_bytes().min(size_bytes);
        let weight: u64 = self.transfers.values().filter(is_active).map(get_weight).sum();
        weight == 0 || (weight + size_bytes) as f64 <= self.limit_bytes
    }

    fn advance_time(&mut self, now: Instant) {
        self.transfer_seconds +=
            (now - self.updated_at).as_secs_f64() * self.transfers.len() as f64;
        self.updated_at = now;
    }

    fn admit_waiters(&mut self, now: Instant) {
        self.advance_time(now);
        while let Some((_, (progress, _))) = self.waiters.first_key_value()
            && self.has_capacity(now, progress.get_size_bytes())
            && let Some((ticket, (progress, sender))) = self.waiters.pop_first()
        {
            let share_bytes = progress.get_size_bytes() / (self.waiters.len() as u64 + 1);
            self.virtual_time = self.virtual_time.saturating_add(share_bytes);
            let initial_transfer_seconds = self.transfer_seconds;
            let transfer = Transfer { progress, admitted_at: now, initial_transfer_seconds };
            self.transfers.insert(ticket, transfer);
            // A cancelled request still drops its permit.
            sender.send(()).ok();
        }
    }
}

impl TransferPermit<'_> {
    /// Returns whether a second copy of this transfer would be admitted now.
    pub fn has_capacity_for_hedge(&self) -> bool {
        let state = self.window.state.lock();
        state.waiters.is_empty()
            && state.has_capacity(self.window.runtime.now(), self.progress.get_size_bytes())
    }

    /// Follows a response, or a timeout. Only one that interrupts the body measures the throughput.
    pub fn record_throughput(&self, is_timeout: bool) {
        let (now, progress) = (self.window.runtime.now(), self.progress.get_state());
        let state = &mut *self.window.state.lock();
        state.advance_time(now);
        let Some((transfer, first_byte_at)) =
            state.transfers.get(&self.ticket).zip(progress.first_byte_at)
        else {
            return;
        };
        if is_timeout && self.progress.is_complete() {
            return;
        }
        let size_bytes = progress.byte_count.min(self.progress.get_size_bytes());
        let duration = (now - transfer.admitted_at).max(Duration::from_millis(1));
        let transfer_seconds = state.transfer_seconds - transfer.initial_transfer_seconds;
        let concurrency = (transfer_seconds / duration.as_secs_f64()).max(1.0);
        // Fewer transfers would not shorten this part of the duration.
        let delay = first_byte_at - transfer.admitted_at + self.paced_duration;
        let body_duration = duration.saturating_sub(delay);
        let is_faster =
            body_duration < state.single_duration && size_bytes * 2 >= state.single_size_bytes;
        if !is_timeout && (concurrency <= MAX_SINGLE_CONCURRENCY || is_faster) {
            (state.single_duration, state.single_size_bytes) = (body_duration, size_bytes);
        }
        let target_duration = state.get_target_duration() + delay;
        let bytes_per_second = concurrency * size_bytes as f64 / duration.as_secs_f64();
        let limit_bytes = bytes_per_second * target_duration.as_secs_f64();
        state.limit_bytes = match duration > target_duration {
            true => limit_bytes,
            // A fast transfer may have left bandwidth unused, so at least one more is admitted.
            false => state.limit_bytes.max(limit_bytes + size_bytes as f64),
        };
    }
}

impl Drop for TransferPermit<'_> {
    fn drop(&mut self) {
        let (now, state) = (self.window.runtime.now(), &mut *self.window.state.lock());
        state.advance_time(now);
        state.waiters.remove(&self.ticket);
        state.transfers.remove(&self.ticket);
        state.admit_waiters(now);
    }
}
