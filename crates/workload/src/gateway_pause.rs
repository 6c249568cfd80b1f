//! Decides whether a gateway may close a connection after a pause of its process.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::{Instant, Runtime};

/// A gateway's resend delay of 2 s, less the interval between its samples of the sockets.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(1500);
/// A write counts as part of the pause if it arrives before the gateway's next sample.
const SAMPLE_DELAY: Duration = Duration::from_millis(500);

/// The writes of one gateway's connections that were in flight during its only pause.
pub struct GatewayPause {
    runtime: Runtime,
    state: Mutex<PauseState>,
}

#[derive(Default)]
struct PauseState {
    started_at: Option<Instant>,
    ended_at: Option<Instant>,
    /// The key is a connection's identifier and a write's identifier.
    writes: BTreeMap<(u64, u64), TrackedWrite>,
    next_id: u64,
}

struct TrackedWrite {
    range: Range<u64>,
    is_acknowledged: bool,
}

/// One connection's membership in a [`GatewayPause`].
pub struct TrackedConnection {
    pause: Arc<GatewayPause>,
    id: u64,
}

impl GatewayPause {
    pub fn new(runtime: Runtime) -> Arc<Self> {
        Arc::new(Self { runtime, state: Mutex::default() })
    }

    /// Call it before the process is paused.
    pub fn record_start(&self) {
        self.state.lock().started_at = Some(self.runtime.now());
    }

    /// Call it before the process is resumed.
    pub fn record_end(&self) {
        self.state.lock().ended_at = Some(self.runtime.now());
    }

    pub fn has_started(&self) -> bool {
        self.state.lock().started_at.is_some()
    }

    pub fn track_connection(self: &Arc<Self>) -> Arc<TrackedConnection> {
        Arc::new(TrackedConnection { pause: self.clone(), id: self.state.lock().allocate_id() })
    }
}

impl PauseState {
    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }
}

impl TrackedConnection {
    /// Returns the argument of [`Self::finish_write`].
    pub(crate) fn begin_write(&self, range: Range<u64>) -> u64 {
        let mut state = self.pause.state.lock();
        let write_id = state.allocate_id();
        if state.ended_at.is_none_or(|end| self.pause.runtime.now() < end + SAMPLE_DELAY) {
            let write = TrackedWrite { range, is_acknowledged: false };
            state.writes.insert((self.id, write_id), write);
        }
        write_id
    }

    pub(crate) fn finish_write(&self, write_id: u64, is_acknowledged: bool) {
        let mut state = self.pause.state.lock();
        if state.started_at.is_none() {
            state.writes.remove(&(self.id, write_id));
        } else if let Some(write) = state.writes.get_mut(&(self.id, write_id)) {
            write.is_acknowledged = is_acknowledged;
        }
    }

    /// Reports whether it has an unacknowledged write from a long pause, which overlaps another
    /// connection's write from that pause. The gateway cannot know which of them is newer.
    pub fn has_unordered_write(&self) -> bool {
        let state = self.pause.state.lock();
        let period = state.started_at.zip(state.ended_at);
        let (own_writes, other_writes): (Vec<_>, Vec<_>) =
            state.writes.iter().partition(|((id, _), _)| *id == self.id);
        let is_unordered = |write: &TrackedWrite| {
            let mut ranges = other_writes.iter().map(|(_, other)| &other.range);
            ranges.any(|it| it.start < write.range.end && write.range.start < it.end)
        };
        period.is_some_and(|(start, end)| end - start >= MIN_PAUSE_DURATION)
            && own_writes.iter().any(|(_, write)| !write.is_acknowledged && is_unordered(write))
    }
}
