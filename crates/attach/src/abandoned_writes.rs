//! Keeps a write that a client has abandoned from replacing its later writes on other connections.
//!
//! The sockets are local, so they hold everything that their clients have sent. Sampling their
//! lengths gives each request an interval in which it arrived, however late it is read. A write is
//! *overtaken* if another connection submits one that may have arrived [`RESEND_DELAY`] later, and
//! is refused if the two overlap. Both were then in flight at once, so a client that waits for a
//! reply before it rewrites a range is not refused. To protect other clients too, a write waits
//! instead of overtaking. That wait only avoids refusals, so it has a timeout.
//!
//! Writes that arrive while the gateway is paused are in one sample, and have no known order. After a
//! long pause, the first to be submitted thus overtakes the others. A reload keeps sampling.
//!
//! A stalled proxy hides a write's age, but delivers the client's close right after the write. So
//! after a silence, a write that would replace another connection's data first waits for a close.
//! Meanwhile the input is read ahead, since a proxy cannot close before it has sent its backlog.

mod arrivals;
mod read_ahead;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};
use snapdisk_nbd::Request;
use snapdisk_runtime::{Connection, Instant, PeerCloseProbe, ReadHalf, Runtime, UnreadBytesProbe};

use self::arrivals::{Arrival, ArrivalTracker, InheritedArrivals};
pub use self::read_ahead::SpillFileFactory;
use self::read_ahead::{ChunkStorage, ReadAhead};

/// A client is assumed to wait at least this long before it gives up on a write without closing.
const RESEND_DELAY: Duration = Duration::from_secs(2);
/// A sample costs one system call for each connection.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The time by which a proxy may deliver a close after the writes that precede it.
const CLOSE_DELAY: Duration = Duration::from_millis(100);
/// That wait is repeated while each one receives this much input.
const MIN_BACKLOG_GROWTH_BYTES: u64 = 32 << 10;
/// A connection that needs more waits is closed.
const MAX_CLOSE_WAIT_COUNT: u32 = 600;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a backlog that does not wait for the device may delay other connections.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);

/// Beyond these counts, a connection's ranges are replaced by [`WHOLE_DEVICE`].
const MAX_OVERTAKING_RANGE_COUNT: usize = 1 << 16;
const MAX_REWRITTEN_RANGE_COUNT: usize = 1 << 10;
const WHOLE_DEVICE: Range<u64> = 0..u64::MAX;

/// The state that the connections of one device share.
pub(crate) struct AbandonedWriteFilter {
    runtime: Runtime,
    state: Mutex<FilterState>,
    chunk_storage: ChunkStorage,
}

#[derive(Default)]
struct FilterState {
    connections: BTreeMap<u64, ConnectionState>,
    next_id: u64,
    sampled_at: Instant,
}

struct ConnectionState {
    arrivals: ArrivalTracker,
    opened_at: Instant,
    has_written: bool,
    is_blocked: Arc<AtomicBool>,
    /// For how long its backlog has delayed other connections while it was not blocked.
    backlog_delay: Duration,
    backlog_checked_at: Instant,
    /// The writes that have overtaken its backlog, with their latest arrival times.
    overtaking_writes: RangeMap<u64, Instant>,
    /// The greatest time in `overtaking_writes`.
    overtaken_at: Option<Instant>,
    /// Its client had not closed it by this time.
    active_at: Instant,
    /// What other connections have written since its client may have closed it behind a proxy. Only a
    /// wait for that close clears it.
    rewritten_ranges: RangeSet<u64>,
    /// What other connections have written since it was last seen to be open.
    recent_ranges: Vec<Range<u64>>,
}

/// The part of a [`WriteGuard`] that the next program needs after a reload. Times are those of
/// [`Runtime::now`], which continues across `exec`.
#[derive(Clone, Serialize, Deserialize)]
pub struct InheritedGuard {
    last_write_number: u64,
    recent_ranges: Vec<Range<u64>>,
    arrivals: InheritedArrivals,
    opened_at: Duration,
    active_at: Duration,
    has_written: bool,
    overtaking_writes: Vec<(Range<u64>, Duration)>,
    rewritten_ranges: Vec<Range<u64>>,
}

/// One connection's membership in an [`AbandonedWriteFilter`].
pub(crate) struct WriteGuard {
    filter: Arc<AbandonedWriteFilter>,
    id: u64,
    read_ahead: ReadAhead,
    /// Its next write waits for the device or for another backlog, not for its client.
    is_blocked: Arc<AtomicBool>,
    /// The device's last write when this connection last wrote as a current one, or was accepted.
    pub last_write_number: AtomicU64,
}

impl AbandonedWriteFilter {
    pub fn new(runtime: Runtime, create_spill_file: Option<SpillFileFactory>) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            state: Mutex::default(),
            chunk_storage: ChunkStorage::new(create_spill_file),
        })
    }

    /// Keeps the arrival times exact while `future` runs, and no connection is served.
    pub async fn sample_sockets_during<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            self.state.lock().sample_sockets(&self.runtime);
            if let Ok(output) = self.runtime.timeout(SAMPLE_INTERVAL, &mut future).await {
                return output;
            }
        }
    }

    /// For a connection whose requests all follow the device's write `last_write_number`.
    pub fn create_guard(
        self: &Arc<Self>,
        count_unread_bytes: UnreadBytesProbe,
        last_write_number: u64,
    ) -> WriteGuard {
        let now = self.runtime.now();
        let initial = InheritedGuard {
            last_write_number,
            recent_ranges: Vec::new(),
            arrivals: InheritedArrivals::new(now),
            opened_at: now.0,
            active_at: now.0,
            has_written: false,
            overtaking_writes: Vec::new(),
            rewritten_ranges: Vec::new(),
        };
        self.restore_guard(count_unread_bytes, initial)
    }

    pub fn restore_guard(
        self: &Arc<Self>,
        count_unread_bytes: UnreadBytesProbe,
        inherited: InheritedGuard,
    ) -> WriteGuard {
        let is_blocked = Arc::default();
        let overtaking_writes =
            inherited.overtaking_writes.iter().map(|(range, time)| (range.clone(), Instant(*time)));
        let connection = ConnectionState {
            arrivals: ArrivalTracker::new(count_unread_bytes, inherited.arrivals),
            opened_at: Instant(inherited.opened_at),
            has_written: inherited.has_written,
            is_blocked: Arc::clone(&is_blocked),
            backlog_delay: Duration::ZERO,
            backlog_checked_at: Instant(inherited.active_at),
            overtaking_writes: overtaking_writes.clone().collect(),
            overtaken_at: overtaking_writes.map(|(_, time)| time).max(),
            active_at: Instant(inherited.active_at),
            rewritten_ranges: inherited.rewritten_ranges.into_iter().collect(),
            recent_ranges: inherited.recent_ranges,
        };
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        state.connections.insert(id, connection);
        WriteGuard {
            filter: self.clone(),
            id,
            read_ahead: ReadAhead::default(),
            is_blocked,
            last_write_number: inherited.last_write_number.into(),
        }
    }
}

impl FilterState {
    fn get_connection(&mut self, id: u64) -> &mut ConnectionState {
        self.connections.get_mut(&id).expect("a connection is removed only with its guard")
    }

    /// Returns a current time, which is at most [`SAMPLE_INTERVAL`] after the last sample.
    fn sample_sockets(&mut self, runtime: &Runtime) -> Instant {
        // A pause within a sample needs another one, or later requests would seem to precede it.
        loop {
            let now = runtime.now();
            if now - self.sampled_at < SAMPLE_INTERVAL {
                return now;
            }
            let connections = self.connections.values();
            let offsets: Vec<_> = connections.map(|it| it.arrivals.count_arrived_bytes()).collect();
            let period = now..runtime.now();
            for (connection, offset) in self.connections.values_mut().zip(offsets) {
                connection.arrivals.add_sample(offset, period.clone());
            }
            self.sampled_at = now;
        }
    }

    /// Reports whether the current write of connection `id` should wait for an older backlog.
    fn should_delay_write(&mut self, id: u64, runtime: &Runtime) -> bool {
        let arrival = self.get_connection(id).arrivals.get_current_arrival();
        let mut should_delay = false;
        for other in self.connections.values_mut().filter(|other| other.has_written) {
            // The strict order keeps two connections from waiting for each other.
            let is_older = |it: Arrival| it.latest < arrival.latest && may_be_resent(it, arrival);
            if other.arrivals.get_oldest_arrival().is_some_and(is_older) {
                let now = runtime.now();
                let elapsed = now - std::mem::replace(&mut other.backlog_checked_at, now);
                if !other.is_blocked.load(Ordering::Relaxed) {
                    // A pause of this process does not count.
                    other.backlog_delay += elapsed.min(BACKLOG_POLL_INTERVAL);
                }
                should_delay |= other.backlog_delay < BACKLOG_TIMEOUT;
            }
        }
        should_delay
    }
}

/// Reports whether a client can have given up on the request of `older` before it sent `newer`.
fn may_be_resent(older: Arrival, newer: Arrival) -> bool {
    older.earliest + RESEND_DELAY <= newer.latest
}

impl ConnectionState {
    fn record_other_write(&mut self, range: &Range<u64>, arrival: Arrival, opened_at: Instant) {
        if self.recent_ranges.len() < MAX_OVERTAKING_RANGE_COUNT {
            self.recent_ranges.push(range.clone());
        } else {
            self.recent_ranges[0] = WHOLE_DEVICE;
        }
        if self.arrivals.get_oldest_arrival().is_some_and(|oldest| may_be_resent(oldest, arrival)) {
            let is_full = self.overtaking_writes.len() >= MAX_OVERTAKING_RANGE_COUNT;
            let range = if is_full { WHOLE_DEVICE } else { range.clone() };
            let replaced = self.overtaking_writes.overlapping(&range);
            let time = replaced.fold(arrival.latest, |latest, (_, time)| latest.max(*time));
            self.overtaking_writes.insert(range, time);
            self.overtaken_at = self.overtaken_at.max(Some(time));
        }
        // A client that reconnects need not wait for `RESEND_DELAY`.
        if self.active_at + RESEND_DELAY <= arrival.latest || self.active_at < opened_at {
            let is_full = self.rewritten_ranges.len() >= MAX_REWRITTEN_RANGE_COUNT;
            self.rewritten_ranges.insert(if is_full { WHOLE_DEVICE } else { range.clone() });
        }
    }
}

impl WriteGuard {
    /// All input of the socket must be read through the result.
    pub fn monitor_connection(&self, connection: Connection) -> Connection {
        let mut state = self.filter.state.lock();
        let reader = state.get_connection(self.id).arrivals.wrap_reader(connection.reader);
        Connection { reader: self.read_ahead.wrap_reader(reader), ..connection }
    }

    /// Records that the next unread byte starts a request.
    pub fn start_transmission(&self) {
        let mut state = self.filter.state.lock();
        // Otherwise a slow handshake would count as a pause.
        state.sample_sockets(&self.filter.runtime);
        state.get_connection(self.id).arrivals.skip_read_bytes();
    }

    /// Keeps the arrival times exact while no connection reads a request.
    pub fn sample_sockets(&self) {
        self.filter.state.lock().sample_sockets(&self.filter.runtime);
    }

    /// Forgets the writes of other connections that precede this connection's close.
    pub fn clear_recent_ranges_if_open(&self, is_peer_closed: &PeerCloseProbe) {
        let mut state = self.filter.state.lock();
        let ranges = &mut state.get_connection(self.id).recent_ranges;
        if !ranges.is_empty() && !is_peer_closed() {
            *ranges = Vec::new();
        }
    }

    /// Call it for each request, once its header has been read.
    pub fn begin_request(&self, request: &Request) {
        let mut state = self.filter.state.lock();
        let now = state.sample_sockets(&self.filter.runtime);
        let connection = state.get_connection(self.id);
        let arrival = connection.arrivals.begin_request(request, now);
        let resend_time = arrival.earliest + RESEND_DELAY;
        connection.has_written |= request.command.is_modification();
        connection.active_at = arrival.latest;
        if now < resend_time {
            connection.backlog_delay = Duration::ZERO;
        }
        if connection.overtaken_at.take_if(|time| *time < resend_time).is_some() {
            connection.overtaking_writes.clear();
        }
    }

    /// Call it once the current request has been submitted or answered.
    pub fn end_request(&self) {
        self.filter.state.lock().get_connection(self.id).arrivals.end_request();
    }

    /// Waits until the current write overtakes no backlog. It must hold no memory of the device.
    pub async fn wait_for_older_backlogs(&self) {
        let AbandonedWriteFilter { runtime, state, .. } = &*self.filter;
        while state.lock().should_delay_write(self.id, runtime) {
            runtime.mark_coverage("gateway_write_delayed_by_backlog");
            self.wait_as_writer(runtime.sleep(BACKLOG_POLL_INTERVAL)).await;
        }
    }

    /// Awaits `future`, which must end whatever this connection's client does.
    pub async fn wait_as_writer<T>(&self, future: impl Future<Output = T>) -> T {
        self.is_blocked.store(true, Ordering::Relaxed);
        let output = future.await;
        self.is_blocked.store(false, Ordering::Relaxed);
        output
    }

    /// Reports whether `range` was written during this connection's silence, and a close follows.
    pub async fn detect_delayed_close(
        &self,
        range: &Range<u64>,
        is_peer_closed: &PeerCloseProbe,
    ) -> io::Result<bool> {
        {
            let mut state = self.filter.state.lock();
            let rewritten_ranges = &mut state.get_connection(self.id).rewritten_ranges;
            if !rewritten_ranges.overlaps(range) {
                return Ok(false);
            }
            rewritten_ranges.clear();
        }
        // Other connections wait meanwhile, since overtaking this one could close it.
        self.wait_as_writer(self.wait_for_close(is_peer_closed)).await
    }

    /// Reads ahead until the client has closed the connection (`true`), or has stopped sending.
    async fn wait_for_close(&self, is_peer_closed: &PeerCloseProbe) -> io::Result<bool> {
        let runtime = &self.filter.runtime;
        let wait = async {
            for _ in 0..MAX_CLOSE_WAIT_COUNT {
                let previous_bytes = self.count_backlog_bytes();
                let _coverage = CloseWaitCoverage(runtime);
                runtime.sleep(CLOSE_DELAY).await;
                if self.count_backlog_bytes() < previous_bytes + MIN_BACKLOG_GROWTH_BYTES {
                    return true;
                }
            }
            false
        };
        match self.fill_read_ahead(wait).await? {
            Some(false) => {
                let timeout = CLOSE_DELAY * MAX_CLOSE_WAIT_COUNT;
                Err(io::Error::other(format!("a backlog of requests kept growing for {timeout:?}")))
            }
            Some(true) => Ok(is_peer_closed()),
            // A reload ends the input too, and a close can still follow.
            None => {
                runtime.sleep(CLOSE_DELAY).await;
                Ok(is_peer_closed())
            }
        }
    }

    /// Returns a copy of the input that the connection's reader has yet to read. The client must have
    /// closed the connection.
    pub async fn peek_remaining_input(&self) -> io::Result<ReadHalf> {
        self.fill_read_ahead(std::future::pending::<()>()).await?;
        Ok(self.read_ahead.peek_buffer())
    }

    async fn fill_read_ahead<T>(&self, stop: impl Future<Output = T>) -> io::Result<Option<T>> {
        let result = self.read_ahead.fill_buffer(&self.filter.chunk_storage, stop).await;
        result.inspect_err(|error| tracing::warn!(%error, "cannot buffer a client's backlog"))
    }

    fn count_backlog_bytes(&self) -> u64 {
        self.filter.state.lock().get_connection(self.id).arrivals.count_backlog_bytes()
    }

    /// Records the current write, unless an overlapping one has overtaken it. No other write may be
    /// submitted between this call and the write's submission. `is_current` means that no write of
    /// another connection can have followed this connection's close.
    pub fn try_record_write(&self, range: &Range<u64>, is_current: bool) -> bool {
        let mut state = self.filter.state.lock();
        let connection = state.get_connection(self.id);
        if is_current {
            connection.recent_ranges.clear();
        }
        if connection.recent_ranges.iter().any(|it| it.start < range.end && range.start < it.end) {
            return false;
        }
        let (arrival, opened_at) =
            (connection.arrivals.get_current_arrival(), connection.opened_at);
        let resend_time = arrival.earliest + RESEND_DELAY;
        if connection.overtaking_writes.overlapping(range).any(|(_, time)| *time >= resend_time) {
            return false;
        }
        for (_, other) in state.connections.iter_mut().filter(|(id, _)| **id != self.id) {
            other.record_other_write(range, arrival, opened_at);
        }
        true
    }

    /// No connection of the device may submit a write afterwards.
    pub fn export_state(&self) -> InheritedGuard {
        let mut state = self.filter.state.lock();
        let connection = state.get_connection(self.id);
        InheritedGuard {
            last_write_number: self.last_write_number.load(Ordering::Relaxed),
            recent_ranges: connection.recent_ranges.clone(),
            arrivals: connection.arrivals.export_state(),
            opened_at: connection.opened_at.0,
            active_at: connection.active_at.0,
            has_written: connection.has_written,
            overtaking_writes: connection
                .overtaking_writes
                .iter()
                .map(|(range, time)| (range.clone(), time.0))
                .collect(),
            rewritten_ranges: connection.rewritten_ranges.iter().cloned().collect(),
        }
    }
}

/// Marks the end of one [`CLOSE_DELAY`], also if the wait is cancelled.
struct CloseWaitCoverage<'a>(&'a Runtime);

impl Drop for CloseWaitCoverage<'_> {
    fn drop(&mut self) {
        self.0.mark_coverage("gateway_close_awaited");
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        self.filter.state.lock().connections.remove(&self.id);
    }
}
