//! The recent writes of each volume's plain connections, and the backlogs of those connections.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::{Epoch, VolumeId};
use snapdisk_runtime::{Instant, Runtime, Watch};
use snapdisk_write_order::{ConnectionId, HistorySummary, WriteHistory, is_overlap};

use super::open_connections::OpenConnections;
use crate::connection::socket_monitor::SocketMonitor;

/// A history is imported before its volume is acquired, so one that is younger is never dropped.
const MIN_HISTORY_LIFETIME: Duration = Duration::from_secs(60);

struct HeldRange {
    range: Range<u64>,
    is_waiting_for_date: bool,
}

/// The backlog state of a connection that writes, which other connections read.
pub(super) struct WriterState {
    pub monitor: SocketMonitor,
    /// Its next write waits for the volume, not for its client.
    pub is_blocked: AtomicBool,
}

/// The state that the plain connections of one epoch of a volume share.
pub(super) struct VolumeOrder {
    pub history: Mutex<WriteHistory>,
    /// Waiters are woken when a [`RangeHold`] ends or changes.
    pub waits: Watch<WaitState>,
}

/// The conditions for which writes and their acknowledgements wait.
#[derive(Default)]
pub(super) struct WaitState {
    /// The ranges of forwarded writes that have been overtaken after a confirmation. Other writes
    /// to them wait, so that the next confirmation is not outdated as well.
    held_ranges: BTreeMap<ConnectionId, HeldRange>,
    pub connections: OpenConnections,
    /// The open connections that have written.
    writers: BTreeMap<ConnectionId, Arc<WriterState>>,
    /// No writer has a backlog before this time.
    backlog_free_until: Instant,
    /// The time by which the current backlog has delayed acknowledgements, as of `checked_at`.
    backlog_delay: Duration,
    checked_at: Instant,
}

impl VolumeOrder {
    pub fn add_writer(&self, writer: ConnectionId, state: Arc<WriterState>) {
        let mut waits = self.waits.lock();
        waits.writers.insert(writer, state);
        waits.invalidate_backlog_check();
        if waits.writers.len() > 1 {
            self.history.lock().enable_overlap_filter();
        }
    }
}

impl WaitState {
    pub fn is_held(&self, range: &Range<u64>) -> bool {
        self.held_ranges.values().any(|held| is_overlap(&held.range, range))
    }

    /// Like [`Self::is_held`], but ignores the holders that are waiting for the store's date.
    pub fn is_held_without_date_wait(&self, range: &Range<u64>) -> bool {
        let mut holds = self.held_ranges.values();
        holds.any(|held| !held.is_waiting_for_date && is_overlap(&held.range, range))
    }

    pub fn has_several_writers(&self) -> bool {
        self.writers.len() > 1
    }

    pub fn invalidate_backlog_check(&mut self) {
        self.backlog_free_until = Instant::default();
    }

    /// Keeps the state of a newer link of the same connection.
    pub fn remove_writer(&mut self, writer: ConnectionId, state: &Arc<WriterState>) {
        if self.writers.get(&writer).is_some_and(|current| Arc::ptr_eq(current, state)) {
            self.writers.remove(&writer);
        }
    }

    /// A waiting caller repeats this every `poll_interval`, but not during a gap in the lease.
    ///
    /// One backlog delays acknowledgements by at most `timeout`, so a stuck client costs little.
    /// That excludes the time for which the volume is stalled anyway.
    pub fn should_delay_acknowledgement(
        &mut self,
        now: Instant,
        poll_interval: Duration,
        timeout: Duration,
    ) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.checked_at, now)).min(poll_interval);
        if now >= self.backlog_free_until && self.writers.len() > 1 {
            let resend_times = self.writers.values().map(|it| it.monitor.get_oldest_resend_time());
            // A pause of this process moves the resend times back.
            self.backlog_free_until = resend_times.fold(now + poll_interval, Instant::min);
            if now >= self.backlog_free_until {
                if !self.writers.values().any(|writer| writer.is_blocked.load(Ordering::Relaxed)) {
                    self.backlog_delay += elapsed;
                }
                return self.backlog_delay < timeout;
            }
        }
        self.backlog_delay = Duration::ZERO;
        false
    }
}

/// Makes [`WaitState::is_held`] true for a range. A connection has at most one.
pub(super) struct RangeHold<'a>(&'a Watch<WaitState>, ConnectionId);

impl<'a> RangeHold<'a> {
    pub fn new(order: &'a VolumeOrder, writer: ConnectionId, range: Range<u64>) -> Self {
        order
            .waits
            .lock()
            .held_ranges
            .insert(writer, HeldRange { range, is_waiting_for_date: false });
        Self(&order.waits, writer)
    }

    pub fn set_waiting_for_date(&self, is_waiting_for_date: bool) {
        self.0.update(|waits| {
            if let Some(held) = waits.held_ranges.get_mut(&self.1) {
                held.is_waiting_for_date = is_waiting_for_date;
            }
        });
    }
}

impl Drop for RangeHold<'_> {
    fn drop(&mut self) {
        self.0.update(|waits| waits.held_ranges.remove(&self.1));
    }
}

/// The histories of the volumes that this server owns.
pub(crate) struct WriteHistories {
    runtime: Runtime,
    histories: Mutex<BTreeMap<VolumeId, HistoryEntry>>,
}

struct HistoryEntry {
    epoch: Epoch,
    order: Arc<VolumeOrder>,
    created_at: Instant,
}

impl WriteHistories {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, histories: Mutex::default() }
    }

    pub(super) fn get_order(&self, id: VolumeId, epoch: Epoch) -> Arc<VolumeOrder> {
        self.get_or_insert(id, epoch, WriteHistory::new(self.runtime.now()))
    }

    /// Summarizes `epoch`, which must have ended.
    pub fn export_summary(&self, id: VolumeId, epoch: Epoch) -> Option<HistorySummary> {
        let order =
            self.histories.lock().get(&id).filter(|entry| entry.epoch == epoch)?.order.clone();
        Some(order.history.lock().create_summary(epoch, self.runtime.now()))
    }

    pub fn import_summary(&self, id: VolumeId, summary: HistorySummary) {
        let epoch = summary.next_epoch;
        self.get_or_insert(id, epoch, WriteHistory::from_summary(summary, self.runtime.now()));
    }

    /// Reports whether a volume has several plain connections.
    pub(super) fn has_shared_volume(&self) -> bool {
        self.histories.lock().values().any(|entry| entry.order.waits.lock().connections.is_shared())
    }

    pub fn retain_volumes(&self, is_owned: impl Fn(VolumeId) -> bool) {
        let now = self.runtime.now();
        self.histories.lock().retain(|id, HistoryEntry { order, created_at, .. }| {
            Arc::strong_count(order) > 1
                || now - *created_at < MIN_HISTORY_LIFETIME
                || is_owned(*id)
        });
    }

    fn get_or_insert(&self, id: VolumeId, epoch: Epoch, new: WriteHistory) -> Arc<VolumeOrder> {
        let create = || Arc::new(VolumeOrder { history: Mutex::new(new), waits: Watch::default() });
        let mut histories = self.histories.lock();
        match histories.get(&id) {
            Some(entry) if entry.epoch == epoch => entry.order.clone(),
            // The epoch has ended, so nothing will be written to this history.
            Some(entry) if entry.epoch > epoch => create(),
            _ => {
                let order = create();
                histories.insert(
                    id,
                    HistoryEntry { epoch, order: order.clone(), created_at: self.runtime.now() },
                );
                order
            }
        }
    }
}
