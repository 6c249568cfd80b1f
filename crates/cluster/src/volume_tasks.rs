//! The work that a background loop does for single volumes.
//!
//! A request to one volume can take any time: a manifest write that the store keeps rejecting is
//! retried for ever. So a loop never awaits such a request itself.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use snapdisk_format::VolumeId;
use snapdisk_runtime::{Runtime, Task};
use tokio::sync::Semaphore;

/// Bounds the tasks that have exceeded the slot timeout, as all do in an outage of the store.
const MAX_TASKS_PER_SLOT: usize = 16;

/// At most one task for each volume. Dropping it cancels them.
pub struct VolumeTasks {
    runtime: Runtime,
    slots: Arc<Semaphore>,
    slot_timeout: Duration,
    task_permits: Arc<Semaphore>,
    tasks: BTreeMap<VolumeId, Task<()>>,
}

impl VolumeTasks {
    /// A task occupies one of `slot_count` slots. After `slot_timeout` it continues without one.
    pub fn new(runtime: &Runtime, slot_count: usize, slot_timeout: Duration) -> Self {
        Self {
            runtime: runtime.clone(),
            slots: Arc::new(Semaphore::new(slot_count)),
            slot_timeout,
            task_permits: Arc::new(Semaphore::new(slot_count * MAX_TASKS_PER_SLOT)),
            tasks: BTreeMap::new(),
        }
    }

    /// Waits for a slot and starts `work`, unless the previous task of `volume` is still running.
    pub async fn start_task(
        &mut self,
        volume: VolumeId,
        work: impl Future<Output = ()> + Send + 'static,
    ) {
        self.tasks.retain(|_, task| task.now_or_never().is_none());
        if self.tasks.contains_key(&volume) {
            return;
        }
        let task_permit = self.task_permits.clone().acquire_owned().await;
        let slot = self.slots.clone().acquire_owned().await;
        let (runtime, slot_timeout) = (self.runtime.clone(), self.slot_timeout);
        let task = self.runtime.spawn_background(async move {
            let mut work = pin!(work);
            if runtime.timeout(slot_timeout, &mut work).await.is_err() {
                runtime.mark_coverage("background_task_exceeded_slot_timeout");
                drop(slot);
                work.await;
            }
            drop(task_permit);
        });
        self.tasks.insert(volume, task);
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[test]
    fn stalled_task_releases_its_slot_after_the_slot_timeout() {
        Simulation::run(0, async |simulation| {
            let (runtime, slot_timeout) = (simulation.get_runtime(), Duration::from_secs(1));
            let (mut tasks, started_at) =
                (VolumeTasks::new(&runtime, 1, slot_timeout), runtime.now());
            tasks.start_task(VolumeId(1), std::future::pending()).await;
            let start = runtime.timeout(slot_timeout * 2, tasks.start_task(VolumeId(2), async {}));
            assert!(start.await.is_ok(), "a stalled task has kept the only slot");
            assert!(runtime.now() - started_at >= slot_timeout);
        });
    }
}
