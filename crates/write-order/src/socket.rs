//! The gateway's index: for each connection of a local socket, the writes of the other connections.
//!
//! Sampling the length of a socket gives each request an interval in which it arrived, however late
//! it is read. A write is *overtaken* if another connection submits one that may have arrived
//! [`RESEND_DELAY`] later, and is refused if the two overlap. Both were then in flight at once, so a
//! client that waits for a reply before it rewrites a range is not refused. To protect other clients
//! too, a write waits instead of overtaking. That wait only avoids refusals, so it has a timeout.
//!
//! Writes that arrive while the gateway is paused are in one sample, and have no known order. After a
//! long pause, the first to be submitted thus overtakes the others.

mod arrivals;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};
use snapdisk_runtime::Instant;

use self::arrivals::{Arrival, ArrivalTracker, SavedArrivals};
use crate::rule::{
    ConnectionId, ConnectionStatus, WriteEvidence, WriteOrder, WriteRefusal, is_overlap,
};
use crate::single_writer::{WriteCounter, WriterPosition};

/// A client is assumed to wait at least this long before it gives up on a write without closing.
const RESEND_DELAY: Duration = Duration::from_secs(2);
/// How long a backlog that does not wait for the device may delay other connections.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);

/// Beyond these counts, a connection's ranges are replaced by [`WHOLE_DEVICE`].
const MAX_OVERTAKING_RANGE_COUNT: usize = 1 << 16;
const MAX_REWRITTEN_RANGE_COUNT: usize = 1 << 10;
const WHOLE_DEVICE: Range<u64> = 0..u64::MAX;

/// The connections of one gateway's socket.
#[derive(Default)]
pub struct SocketOrder {
    sockets: BTreeMap<ConnectionId, SocketState>,
    next_id: u64,
    counter: WriteCounter,
}

/// The events of a connection since which a [`SocketOrder`] keeps the writes of the others.
#[derive(Clone, Copy, Debug)]
pub enum SocketPosition {
    /// An arrival time, at least [`RESEND_DELAY`] after that of the connection's oldest request.
    Arrival(Instant),
    /// The last call of [`SocketState::record_open`].
    LastOpen,
}

/// One connection of a [`SocketOrder`].
pub struct SocketState {
    arrivals: ArrivalTracker,
    handshake_position: WriterPosition,
    opened_at: Instant,
    has_written: bool,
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

/// The part of a [`SocketState`] that the next program needs after a reload. Times are those of the
/// monotonic clock, which continues across `exec`.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedSocketState {
    recent_ranges: Vec<Range<u64>>,
    arrivals: SavedArrivals,
    opened_at: Duration,
    active_at: Duration,
    has_written: bool,
    overtaking_writes: Vec<(Range<u64>, Duration)>,
    rewritten_ranges: Vec<Range<u64>>,
    /// No other connection has written since the handshake. Format version 3 has no such field.
    #[serde(default)]
    is_sole_writer: bool,
}

impl SavedSocketState {
    /// Returns the state of a connection that was accepted at `now`.
    pub fn new(now: Instant) -> Self {
        Self {
            recent_ranges: Vec::new(),
            arrivals: SavedArrivals::new(now),
            opened_at: now.0,
            active_at: now.0,
            has_written: false,
            overtaking_writes: Vec::new(),
            rewritten_ranges: Vec::new(),
            is_sole_writer: false,
        }
    }
}

impl SocketOrder {
    /// A delayed write repeats [`Self::should_delay_write`] at this interval.
    pub const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(10);

    pub fn add_socket(&mut self, saved: SavedSocketState) -> ConnectionId {
        let overtaking_writes =
            saved.overtaking_writes.iter().map(|(range, time)| (range.clone(), Instant(*time)));
        let socket = SocketState {
            arrivals: ArrivalTracker::new(saved.arrivals),
            handshake_position: self.counter.create_position(saved.is_sole_writer),
            opened_at: Instant(saved.opened_at),
            has_written: saved.has_written,
            backlog_delay: Duration::ZERO,
            backlog_checked_at: Instant(saved.active_at),
            overtaking_writes: overtaking_writes.clone().collect(),
            overtaken_at: overtaking_writes.map(|(_, time)| time).max(),
            active_at: Instant(saved.active_at),
            rewritten_ranges: saved.rewritten_ranges.into_iter().collect(),
            recent_ranges: saved.recent_ranges,
        };
        let id = ConnectionId(self.next_id);
        self.next_id += 1;
        self.sockets.insert(id, socket);
        id
    }

    pub fn save_socket(&self, id: ConnectionId) -> SavedSocketState {
        let socket = &self.sockets[&id];
        let overtaking_writes = socket.overtaking_writes.iter();
        SavedSocketState {
            recent_ranges: socket.recent_ranges.clone(),
            arrivals: socket.arrivals.export_state(),
            opened_at: socket.opened_at.0,
            active_at: socket.active_at.0,
            has_written: socket.has_written,
            overtaking_writes: overtaking_writes
                .map(|(range, time)| (range.clone(), time.0))
                .collect(),
            rewritten_ranges: socket.rewritten_ranges.iter().cloned().collect(),
            is_sole_writer: self.counter.is_sole_writer(id, socket.handshake_position),
        }
    }

    /// Must precede the final reply of the handshake of connection `id`.
    pub fn record_handshake(&mut self, id: ConnectionId) {
        self.get_socket(id).handshake_position = self.counter.create_position(true);
    }

    /// See [`WriteCounter::check_single_writer`].
    pub fn check_single_writer(&self, id: ConnectionId) -> Result<(), WriteRefusal> {
        self.counter.check_single_writer(id, self.sockets[&id].handshake_position)
    }

    pub fn remove_socket(&mut self, id: ConnectionId) {
        self.sockets.remove(&id);
    }

    pub fn get_socket(&mut self, id: ConnectionId) -> &mut SocketState {
        self.sockets.get_mut(&id).expect("the caller uses no identifier after remove_socket")
    }

    /// Reports whether the current write of connection `id` should wait for an older backlog.
    /// `is_blocked` holds for a connection whose next write waits for the device or for another
    /// backlog, and not for its client.
    pub fn should_delay_write(
        &mut self,
        id: ConnectionId,
        now: Instant,
        is_blocked: impl Fn(ConnectionId) -> bool,
    ) -> bool {
        let arrival = self.get_socket(id).arrivals.get_current_arrival();
        let mut should_delay = false;
        for (&other_id, other) in self.sockets.iter_mut().filter(|(_, other)| other.has_written) {
            // The strict order keeps two connections from waiting for each other.
            let is_older =
                |it: Arrival| it.latest < arrival.latest && may_be_resent(it, arrival.latest);
            if other.arrivals.get_oldest_arrival().is_some_and(is_older) {
                let elapsed = now - std::mem::replace(&mut other.backlog_checked_at, now);
                if !is_blocked(other_id) {
                    // A pause of this process does not count.
                    other.backlog_delay += elapsed.min(Self::BACKLOG_POLL_INTERVAL);
                }
                should_delay |= other.backlog_delay < BACKLOG_TIMEOUT;
            }
        }
        should_delay
    }

    /// Returns the evidence for the current request of `writer`, which is a write to `range`.
    pub fn create_evidence(
        &mut self,
        writer: ConnectionId,
        range: Range<u64>,
        status: ConnectionStatus,
    ) -> WriteEvidence<SocketPosition> {
        let socket = self.get_socket(writer);
        if status == ConnectionStatus::Open {
            socket.recent_ranges.clear();
        }
        let arrival = socket.arrivals.get_current_arrival();
        WriteEvidence {
            writer,
            range,
            received_at: arrival.latest,
            resend_at: SocketPosition::Arrival(arrival.earliest + RESEND_DELAY),
            sent_before: None,
            resend_time: None,
            status,
            open_at: SocketPosition::LastOpen,
            confirmed_at: None,
            clock_checked_at: None,
        }
    }
}

impl WriteOrder for SocketOrder {
    type Position = SocketPosition;

    fn has_conflict(
        &self,
        writer: ConnectionId,
        range: &Range<u64>,
        since: SocketPosition,
    ) -> bool {
        let socket = &self.sockets[&writer];
        match since {
            SocketPosition::Arrival(resend_time) => {
                socket.overtaking_writes.overlapping(range).any(|(_, time)| *time >= resend_time)
            }
            SocketPosition::LastOpen => socket.recent_ranges.iter().any(|it| is_overlap(it, range)),
        }
    }

    fn record_write(&mut self, writer: ConnectionId, range: Range<u64>, time: Instant) {
        self.counter.record_write(Some(writer));
        let opened_at = self.get_socket(writer).opened_at;
        for (_, other) in self.sockets.iter_mut().filter(|(id, _)| **id != writer) {
            other.record_other_write(&range, time, opened_at);
        }
    }
}

/// Reports whether a client can have given up on the request of `arrival` by `time`.
fn may_be_resent(arrival: Arrival, time: Instant) -> bool {
    arrival.earliest + RESEND_DELAY <= time
}

/// Offsets count the bytes of the connection's input since [`SocketOrder::add_socket`].
impl SocketState {
    /// Records that `offset` bytes had arrived at some time in `period`.
    pub fn add_sample(&mut self, offset: u64, period: Range<Instant>) {
        self.arrivals.add_sample(offset, period);
    }

    /// Records that the first request starts at `offset`.
    pub fn start_transmission(&mut self, offset: u64) {
        self.arrivals.set_next_request_offset(offset);
    }

    pub fn get_next_request_offset(&self) -> u64 {
        self.arrivals.get_next_request_offset()
    }

    /// Call it for each request, once its header has been read. `length` includes the header.
    pub fn begin_request(&mut self, length: u64, is_write: bool, now: Instant) {
        let arrival = self.arrivals.begin_request(length, now);
        let resend_time = arrival.earliest + RESEND_DELAY;
        self.has_written |= is_write;
        self.active_at = arrival.latest;
        if now < resend_time {
            self.backlog_delay = Duration::ZERO;
        }
        if self.overtaken_at.take_if(|time| *time < resend_time).is_some() {
            self.overtaking_writes.clear();
        }
    }

    /// Call it once the current request has been submitted or answered.
    pub fn end_request(&mut self) {
        self.arrivals.end_request();
    }

    /// Returns a lower bound for the arrival of the oldest known request that has not been submitted.
    pub fn get_earliest_arrival(&self) -> Option<Instant> {
        self.arrivals.get_oldest_arrival().map(|arrival| arrival.earliest)
    }

    /// Returns a lower bound for the arrival of the requests that have not begun, sampled or not.
    pub fn get_earliest_unread_time(&self) -> Instant {
        self.arrivals.get_earliest_unread_time()
    }

    /// Reports whether another connection has written since the last [`Self::record_open`].
    pub fn has_recent_writes(&self) -> bool {
        !self.recent_ranges.is_empty()
    }

    /// Records that the client had not closed the connection after the last recorded write.
    pub fn record_open(&mut self) {
        self.recent_ranges = Vec::new();
    }

    /// Reports whether another connection has written to `range` during this connection's silence.
    /// In that case it forgets all such writes, and the caller must wait for a delayed close.
    pub fn take_rewritten_ranges(&mut self, range: &Range<u64>) -> bool {
        let is_rewritten = self.rewritten_ranges.overlaps(range);
        if is_rewritten {
            self.rewritten_ranges.clear();
        }
        is_rewritten
    }

    /// The write arrived by `arrived_at`, on a connection that was opened at `opened_at`.
    fn record_other_write(&mut self, range: &Range<u64>, arrived_at: Instant, opened_at: Instant) {
        if self.recent_ranges.len() < MAX_OVERTAKING_RANGE_COUNT {
            self.recent_ranges.push(range.clone());
        } else {
            self.recent_ranges[0] = WHOLE_DEVICE;
        }
        if self.arrivals.get_oldest_arrival().is_some_and(|it| may_be_resent(it, arrived_at)) {
            let is_full = self.overtaking_writes.len() >= MAX_OVERTAKING_RANGE_COUNT;
            let range = if is_full { WHOLE_DEVICE } else { range.clone() };
            let replaced = self.overtaking_writes.overlapping(&range);
            let time = replaced.fold(arrived_at, |latest, (_, time)| latest.max(*time));
            self.overtaking_writes.insert(range, time);
            self.overtaken_at = self.overtaken_at.max(Some(time));
        }
        // A client that reconnects need not wait for `RESEND_DELAY`.
        if self.active_at + RESEND_DELAY <= arrived_at || self.active_at < opened_at {
            let is_full = self.rewritten_ranges.len() >= MAX_REWRITTEN_RANGE_COUNT;
            self.rewritten_ranges.insert(if is_full { WHOLE_DEVICE } else { range.clone() });
        }
    }
}
