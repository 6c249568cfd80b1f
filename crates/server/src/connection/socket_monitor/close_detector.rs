//! Tracks the last time at which a connection was open, from its peer's point of view.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, PeerCloseProbe};

/// A write is preceded by a check that the peer has not closed, unless the last one is this recent.
/// The check is a system call.
const PROBE_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct CloseDetector {
    is_peer_closed: PeerCloseProbe,
    /// The start of the last probe that found the connection open.
    open_at: Mutex<Instant>,
    /// Set before this server closes its sending direction.
    is_closed_locally: AtomicBool,
    has_pending_disconnect: AtomicBool,
}

impl CloseDetector {
    pub fn new(is_peer_closed: PeerCloseProbe) -> Self {
        Self {
            is_peer_closed,
            open_at: Mutex::default(),
            is_closed_locally: AtomicBool::new(false),
            has_pending_disconnect: AtomicBool::new(false),
        }
    }

    /// Reports whether either end has closed. `now` must be read before the call.
    pub fn probe_close(&self, now: Instant) -> bool {
        let is_closed = (self.is_peer_closed)() || self.is_closed_locally.load(Ordering::SeqCst);
        if !is_closed {
            *self.open_at.lock() = now;
        }
        is_closed
    }

    /// Like [`Self::probe_close`], but an earlier probe is reused if it is recent, unless `is_outdated`.
    pub fn is_closed(&self, now: Instant, is_outdated: bool) -> bool {
        (now - self.get_open_time() >= PROBE_INTERVAL || is_outdated) && self.probe_close(now)
    }

    pub fn get_open_time(&self) -> Instant {
        *self.open_at.lock()
    }

    pub fn record_local_close(&self) {
        self.is_closed_locally.store(true, Ordering::SeqCst);
    }

    /// Records that DISC precedes the peer's close, so that the peer expects its remaining requests
    /// to be executed.
    pub fn record_pending_disconnect(&self) {
        self.has_pending_disconnect.store(true, Ordering::Relaxed);
    }

    pub fn has_pending_disconnect(&self) -> bool {
        self.has_pending_disconnect.load(Ordering::Relaxed)
    }
}
