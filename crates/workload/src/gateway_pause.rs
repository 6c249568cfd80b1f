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
    /// Follows the identifiers of the writes that began before the acknowledgement.
    acknowledgement_id: Option<u64>,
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
            let write = TrackedWrite { range, acknowledgement_id: None };
            state.writes.insert((self.id, write_id), write);
        }
        write_id
    }

    pub(crate) fn finish_write(&self, write_id: u64, is_acknowledged: bool) {
        let mut state = self.pause.state.lock();
        let acknowledgement_id = is_acknowledged.then(|| state.allocate_id());
        if state.started_at.is_none() {
            state.writes.remove(&(self.id, write_id));
        } else if let Some(write) = state.writes.get_mut(&(self.id, write_id)) {
            write.acknowledgement_id = acknowledgement_id;
        }
    }

    /// Reports whether it has an unacknowledged write from a long pause, which overlaps another
    /// connection's write from that pause, and was in flight together with it. The gateway cannot
    /// know which of them is newer.
    pub fn has_unordered_write(&self) -> bool {
        let state = self.pause.state.lock();
        let period = state.started_at.zip(state.ended_at);
        let (own_writes, other_writes): (Vec<_>, Vec<_>) =
            state.writes.iter().partition(|((id, _), _)| *id == self.id);
        let is_unordered = |write_id: u64, range: &Range<u64>| {
            (other_writes.iter().map(|(_, other)| other))
                .filter(|other| other.acknowledgement_id.is_none_or(|id| id > write_id))
                .any(|other| other.range.start < range.end && range.start < other.range.end)
        };
        period.is_some_and(|(start, end)| end - start >= MIN_PAUSE_DURATION)
            && own_writes.iter().any(|((_, write_id), write)| {
                write.acknowledgement_id.is_none() && is_unordered(*write_id, &write.range)
            })
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[test]
    fn write_that_follows_the_other_acknowledgement_is_ordered() {
        Simulation::run(0, async |simulation| {
            let runtime = simulation.get_runtime();
            let pause = GatewayPause::new(runtime.clone());
            let [first, concurrent, later] = [(); 3].map(|()| pause.track_connection());
            pause.record_start();
            let write_id = first.begin_write(0..512);
            concurrent.begin_write(0..512);
            runtime.sleep(MIN_PAUSE_DURATION).await;
            pause.record_end();
            first.finish_write(write_id, true);
            assert!(concurrent.has_unordered_write());

            first.finish_write(first.begin_write(512..1024), true);
            later.begin_write(512..1024);
            assert!(!later.has_unordered_write());
        });
    }
}
