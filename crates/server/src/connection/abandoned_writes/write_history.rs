//! The recent writes of each volume's plain connections, and the backlogs of those connections.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_cluster::{ConnectionId, HistorySummary};
use snapdisk_format::{Epoch, VolumeId};
use snapdisk_runtime::{Instant, Runtime, Watch};

use super::forgotten_writes::{ForgottenWrites, LastWrites};
use super::open_connections::OpenConnections;
use super::overlap_filter::OverlapFilter;
use crate::connection::socket_monitor::SocketMonitor;

/// More than the writes that a client has in flight on all its connections.
const MAX_RECENT_WRITE_COUNT: usize = 2048;

/// A history is imported before its volume is acquired, so one that is younger is never dropped.
const MIN_HISTORY_LIFETIME: Duration = Duration::from_secs(60);

/// The least time between two entries of a history.
const TIME_STEP: Duration = Duration::from_nanos(1);

struct RecentWrite {
    writer: ConnectionId,
    time: Instant,
    range: Range<u64>,
}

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

/// The writes of plain connections to one volume.
pub(super) struct WriteHistory {
    /// In strictly ascending order of time.
    recent: VecDeque<RecentWrite>,
    /// The writes before `recent`.
    forgotten: ForgottenWrites,
    /// All writes. It saves a connection that writes alone the search of `recent`.
    latest: LastWrites,
    /// Saves most of the other searches. Present once two connections have written at a time.
    filter: Option<OverlapFilter>,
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

impl WriteHistory {
    fn new(forgotten: LastWrites) -> Self {
        Self {
            recent: VecDeque::new(),
            forgotten: ForgottenWrites::new(forgotten),
            latest: forgotten,
            filter: None,
            held_ranges: BTreeMap::new(),
            connections: OpenConnections::default(),
            writers: BTreeMap::new(),
            backlog_free_until: Instant::default(),
            backlog_delay: Duration::ZERO,
            checked_at: Instant::default(),
        }
    }

    /// Reports whether a connection other than `writer` may have written to `range` after `since`.
    pub fn has_conflict(&self, writer: ConnectionId, range: &Range<u64>, since: Instant) -> bool {
        if self.latest.get_other_time(writer) < since {
            return false;
        }
        let disjoint_count = self.filter.as_ref().map_or(0, |it| it.count_disjoint_writes(range));
        let candidates = self.recent.range(..self.recent.len().saturating_sub(disjoint_count));
        let mut later_writes = candidates.rev().take_while(|write| write.time >= since);
        self.forgotten.has_conflict(writer, range, since)
            || later_writes.any(|write| write.writer != writer && is_overlap(&write.range, range))
    }

    /// Returns the time of the last write of any connection but `writer`.
    pub fn get_other_time(&self, writer: ConnectionId) -> Instant {
        self.latest.get_other_time(writer)
    }

    /// Returns a time that is after that of every recorded write, and not after that of any other.
    pub fn get_end_time(&self) -> Instant {
        self.latest.last_time + TIME_STEP
    }

    pub fn record_write(&mut self, writer: ConnectionId, range: Range<u64>, time: Instant) {
        if self.recent.len() == MAX_RECENT_WRITE_COUNT
            && let Some(oldest) = self.recent.pop_front()
        {
            self.forgotten.add_write(oldest.writer, oldest.time, oldest.range);
        }
        let write = RecentWrite { writer, time: time.max(self.get_end_time()), range };
        self.latest.add_write(writer, write.time);
        if let Some(filter) = &mut self.filter {
            filter.add_write(&write.range);
        }
        self.recent.push_back(write);
    }

    pub fn is_held(&self, range: &Range<u64>) -> bool {
        self.held_ranges.values().any(|held| is_overlap(&held.range, range))
    }

    /// Like [`Self::is_held`], but ignores the holders that are waiting for the store's date.
    pub fn is_held_without_date_wait(&self, range: &Range<u64>) -> bool {
        let mut holds = self.held_ranges.values();
        holds.any(|held| !held.is_waiting_for_date && is_overlap(&held.range, range))
    }

    pub fn add_writer(&mut self, writer: ConnectionId, state: Arc<WriterState>) {
        self.writers.insert(writer, state);
        if self.writers.len() > 1 {
            self.filter.get_or_insert_with(OverlapFilter::new);
        }
        self.invalidate_backlog_check();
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
            let resend_times = self.writers.values().map(|writer| writer.monitor.get_resend_time());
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

fn is_overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

/// Waiters are woken when a [`RangeHold`] ends or changes.
pub(super) type SharedHistory = Arc<Watch<WriteHistory>>;

/// Makes [`WriteHistory::is_held`] true for a range. A connection has at most one.
pub(super) struct RangeHold<'a>(&'a SharedHistory, ConnectionId);

impl<'a> RangeHold<'a> {
    pub fn new(history: &'a SharedHistory, writer: ConnectionId, range: Range<u64>) -> Self {
        history.lock().held_ranges.insert(writer, HeldRange { range, is_waiting_for_date: false });
        Self(history, writer)
    }

    pub fn set_waiting_for_date(&self, is_waiting_for_date: bool) {
        self.0.update(|history| {
            if let Some(held) = history.held_ranges.get_mut(&self.1) {
                held.is_waiting_for_date = is_waiting_for_date;
            }
        });
    }
}

impl Drop for RangeHold<'_> {
    fn drop(&mut self) {
        self.0.update(|history| history.held_ranges.remove(&self.1));
    }
}

/// The histories of the volumes that this server owns.
pub(crate) struct WriteHistories {
    runtime: Runtime,
    /// Each has its time of creation.
    histories: Mutex<BTreeMap<VolumeId, (Epoch, SharedHistory, Instant)>>,
}

impl WriteHistories {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, histories: Mutex::default() }
    }

    pub(super) fn get_history(&self, id: VolumeId, epoch: Epoch) -> SharedHistory {
        // Anybody may have written anything before now.
        let time = Instant(self.runtime.now().0.saturating_sub(TIME_STEP));
        let unknown = LastWrites { last_writer: None, last_time: time, other_time: time };
        self.get_or_insert(id, epoch, WriteHistory::new(unknown))
    }

    /// Summarizes `epoch`, which must have ended.
    pub fn export_summary(&self, id: VolumeId, epoch: Epoch) -> Option<HistorySummary> {
        let (_, history, _) =
            self.histories.lock().get(&id).filter(|entry| entry.0 == epoch)?.clone();
        let history = history.lock();
        let now = self.runtime.now();
        let summarize = |write: &RecentWrite| (write.writer, now - write.time, write.range.clone());
        let forgotten = history.forgotten.summarize_writes();
        Some(HistorySummary {
            next_epoch: Epoch(epoch.0 + 1),
            last_forgotten_writer: forgotten.last_writer,
            last_forgotten_age: now - forgotten.last_time,
            other_forgotten_age: now - forgotten.other_time,
            recent: history.recent.iter().map(summarize).collect(),
        })
    }

    pub fn import_summary(&self, id: VolumeId, summary: HistorySummary) {
        let now = self.runtime.now();
        let get_time = |age| Instant(now.0.saturating_sub(age));
        let mut history = WriteHistory::new(LastWrites {
            last_writer: summary.last_forgotten_writer,
            last_time: get_time(summary.last_forgotten_age),
            other_time: get_time(summary.other_forgotten_age),
        });
        for (writer, age, range) in summary.recent {
            history.record_write(writer, range, get_time(age));
        }
        self.get_or_insert(id, summary.next_epoch, history);
    }

    /// Reports whether a volume has several plain connections.
    pub(super) fn has_shared_volume(&self) -> bool {
        self.histories.lock().values().any(|(_, history, _)| history.lock().connections.is_shared())
    }

    pub fn retain_volumes(&self, is_owned: impl Fn(VolumeId) -> bool) {
        let now = self.runtime.now();
        self.histories.lock().retain(|id, (_, history, created_at)| {
            Arc::strong_count(history) > 1
                || now - *created_at < MIN_HISTORY_LIFETIME
                || is_owned(*id)
        });
    }

    fn get_or_insert(&self, id: VolumeId, epoch: Epoch, new: WriteHistory) -> SharedHistory {
        let create = || Arc::new(Watch::new(new));
        let mut histories = self.histories.lock();
        match histories.get(&id) {
            Some((current, history, _)) if *current == epoch => history.clone(),
            // The epoch has ended, so nothing will be written to this history.
            Some((current, ..)) if *current > epoch => create(),
            _ => {
                let history = create();
                histories.insert(id, (epoch, history.clone(), self.runtime.now()));
                history
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: ConnectionId = ConnectionId(1);
    const SECOND: ConnectionId = ConnectionId(2);

    fn create_time(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    fn create_history() -> WriteHistory {
        let start = create_time(1);
        WriteHistory::new(LastWrites { last_writer: None, last_time: start, other_time: start })
    }

    #[test]
    fn conflict_needs_another_writer_an_overlap_and_a_later_time() {
        let mut history = create_history();
        history.record_write(SECOND, 100..200, create_time(10));
        assert!(history.has_conflict(FIRST, &(199..300), create_time(9)));
        assert!(!history.has_conflict(SECOND, &(199..300), create_time(9)));
        assert!(!history.has_conflict(FIRST, &(200..300), create_time(9)));
        assert!(!history.has_conflict(FIRST, &(199..300), create_time(11)));
    }

    #[test]
    fn end_time_separates_writes_of_one_instant() {
        let mut history = create_history();
        history.record_write(SECOND, 100..200, create_time(10));
        let end_time = history.get_end_time();
        assert!(!history.has_conflict(FIRST, &(100..200), end_time));
        history.record_write(SECOND, 100..200, create_time(10));
        assert!(history.has_conflict(FIRST, &(100..200), end_time));
    }

    #[test]
    fn write_older_than_the_history_conflicts() {
        assert!(create_history().has_conflict(FIRST, &(0..1), create_time(0)));
    }

    #[test]
    fn forgotten_writes_conflict_only_with_other_writers() {
        let mut history = create_history();
        for _ in 0..2 * MAX_RECENT_WRITE_COUNT {
            history.record_write(SECOND, 100..200, create_time(10));
        }
        assert!(history.has_conflict(FIRST, &(0..1), create_time(9)));
        assert!(!history.has_conflict(SECOND, &(0..1), create_time(9)));
    }
}
