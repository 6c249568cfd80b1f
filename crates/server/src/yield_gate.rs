//! Gives a flood of requests a lower priority than the other tasks of the same threads.

use snapdisk_runtime::Runtime;
use tokio::sync::Mutex;

/// Admits one caller for each round of the scheduler. In a steady state one then also completes in
/// each round, so a flood uses the idle processor time without lengthening the run queue.
pub(crate) struct YieldGate {
    runtime: Runtime,
    queue: Mutex<()>,
}

impl YieldGate {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, queue: Mutex::default() }
    }

    /// Cancel-safe.
    pub async fn yield_to_other_tasks(&self) {
        let _guard = self.queue.lock().await;
        self.runtime.yield_now().await;
    }
}
