//! The resend times of all plain connections of a volume.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Instant;
use snapdisk_write_order::ConnectionId;

use crate::connection::socket_monitor::SocketMonitor;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What a volume's owner knows about the resend time of a connection.
#[derive(Clone, Copy)]
pub(super) enum ResendTime {
    /// Holds for a new link until its first control request.
    Fixed(Instant),
    Monitored,
}

pub(super) struct ConnectionState {
    pub monitor: SocketMonitor,
    pub resend_time: Mutex<ResendTime>,
}

impl ConnectionState {
    fn get_resend_time(&self) -> Instant {
        match *self.resend_time.lock() {
            ResendTime::Fixed(time) => time,
            ResendTime::Monitored => self.monitor.get_oldest_resend_time(),
        }
    }
}

/// The period after a move in which the connections submit the requests that it has delayed.
#[derive(Default)]
pub(super) struct CatchUp {
    pub end_time: Instant,
    /// The writers whose resend times this owner does not know yet.
    pub absent_writers: BTreeSet<ConnectionId>,
    /// The estimate for each of those.
    pub absent_resend_time: Instant,
}

/// The plain connections of one epoch of a volume. Any of them can hold an unread write.
#[derive(Default)]
pub(super) struct OpenConnections {
    pub states: Vec<Arc<ConnectionState>>,
    /// The last search found no resend time in this range.
    pub vacant_range: Range<Instant>,
    /// `None` until the epoch's first connection opens.
    pub catch_up: Option<CatchUp>,
}

impl OpenConnections {
    pub fn is_shared(&self) -> bool {
        self.states.len() > 1
    }

    pub fn is_catching_up(&self, now: Instant) -> bool {
        self.catch_up.as_ref().is_some_and(|catch_up| now < catch_up.end_time)
    }

    pub fn mark_as_present(&mut self, id: ConnectionId) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.absent_writers.remove(&id);
        }
    }

    /// Reports whether a connection other than `own`, open or absent, has a resend time before `time`.
    pub fn has_resend_time_before(&self, time: Instant, own: &Arc<ConnectionState>) -> bool {
        let is_absent_writer_older =
            |it: &CatchUp| !it.absent_writers.is_empty() && it.absent_resend_time < time;
        let mut others = self.states.iter().filter(|state| !Arc::ptr_eq(state, own));
        self.catch_up.as_ref().is_some_and(is_absent_writer_older)
            || others.any(|state| state.get_resend_time() < time)
    }

    /// A negative result is reused for [`POLL_INTERVAL`], so that most writes search nothing.
    pub fn has_resend_time_in(&mut self, range: Range<Instant>) -> bool {
        let is_vacant = range.end <= self.vacant_range.end
            && range.start - self.vacant_range.start < POLL_INTERVAL;
        if !self.is_shared() || is_vacant {
            return false;
        }
        let times = self.states.iter().map(|state| state.get_resend_time());
        let next_time = times.filter(|&time| time >= range.start).min().unwrap_or(range.end);
        self.vacant_range = range.start..next_time;
        next_time < range.end
    }
}
