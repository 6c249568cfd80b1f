//! Gives a flood of requests a lower priority than the other tasks of the same threads.

use std::time::Duration;

use snapdisk_runtime::{Instant, Runtime};
use tokio::sync::Mutex;

/// Above the resolution of timers.
const MIN_PAUSE: Duration = Duration::from_millis(2);
/// A longer round is a stall of the process, which the flood has not caused.
const MAX_PAUSE: Duration = Duration::from_millis(10);

/// Admits one caller for each round of the scheduler. In a steady state one then also completes in
/// each round, so a flood does not lengthen the run queue. The gate also pauses for as long as callers
/// have waited for those rounds, which leaves processor time for bursts and for background threads.
pub(crate) struct YieldGate {
    runtime: Runtime,
    queue: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_admission: Instant,
    /// Since the last pause.
    busy_duration: Duration,
}

impl YieldGate {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, queue: Mutex::default() }
    }

    /// Cancel-safe.
    pub async fn yield_to_other_tasks(&self) {
        let (runtime, arrival) = (&self.runtime, self.runtime.now());
        let state = &mut *self.queue.lock().await;
        runtime.yield_now().await;
        state.busy_duration += runtime.now() - arrival.max(state.last_admission);
        if state.busy_duration >= MIN_PAUSE {
            runtime.sleep(std::mem::take(&mut state.busy_duration).min(MAX_PAUSE)).await;
        }
        state.last_admission = runtime.now();
    }
}
