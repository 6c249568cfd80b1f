//! Keeps the queries of busy volumes from delaying commits on the processor.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use snapdisk_format::VolumeId;
use snapdisk_runtime::{FairBudget, Instant, Runtime, TenantId};

use crate::yield_gate::YieldGate;

/// A volume whose queries hold more memory is busy. It is that of about 100 small reads.
const MAX_UNGATED_BYTES: u64 = 3 << 20;
/// Queries are gated until this long after the server's last flush.
const GATING_SECONDS: u64 = 2;
/// Bounds the gated queries that can become runnable at once, as when their GETs complete together.
const SLOT_COUNT: usize = 128;
/// A query takes one slot, and another for each multiple of this length.
const BYTES_PER_SLOT: u32 = 256 << 10;
/// A query then continues without its slots, so that a stalled volume cannot keep them.
const SLOT_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) struct QueryGate {
    runtime: Runtime,
    gate: YieldGate,
    slots: FairBudget,
    /// A reading of the monotonic clock, or zero once that has passed.
    end_seconds: AtomicU64,
}

impl QueryGate {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            gate: YieldGate::new(runtime.clone()),
            runtime,
            slots: FairBudget::new(SLOT_COUNT),
            end_seconds: AtomicU64::new(0),
        }
    }

    pub fn record_flush(&self, now: Instant) {
        self.end_seconds.store(now.0.as_secs() + GATING_SECONDS, Ordering::Relaxed);
    }

    /// Returns whether a query of `volume` must run in [`Self::run_query`].
    pub fn is_gated(&self, read_budget: &FairBudget, volume: VolumeId) -> bool {
        match self.end_seconds.load(Ordering::Relaxed) {
            0 => false,
            end_seconds if self.runtime.now().0.as_secs() >= end_seconds => {
                self.end_seconds.store(0, Ordering::Relaxed);
                false
            }
            _ => read_budget.get_held_bytes(TenantId(volume.0)) > MAX_UNGATED_BYTES,
        }
    }

    pub async fn run_query<F: Future>(
        &self,
        volume: VolumeId,
        length: u32,
        start_query: impl FnOnce() -> F,
    ) -> F::Output {
        let permit = self.slots.reserve(TenantId(volume.0), 1 + length / BYTES_PER_SLOT).await;
        self.gate.yield_to_other_tasks().await;
        self.runtime.hold_until_timeout(permit, SLOT_TIMEOUT, start_query()).await
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[test]
    fn stalled_volume_holds_the_slots_only_until_their_timeout() {
        Simulation::run(1, async |simulation| {
            let runtime = simulation.get_runtime();
            let (gate, start) = (QueryGate::new(runtime.clone()), runtime.now());
            let stall = |_| gate.run_query(VolumeId(1), 4096, std::future::pending::<()>);
            let duration = tokio::select! {
                biased;
                _ = futures::future::join_all((0..10 * SLOT_COUNT).map(stall)) => unreachable!(),
                duration = async {
                    runtime.sleep(SLOT_TIMEOUT / 10).await;
                    gate.run_query(VolumeId(2), 4 << 20, async || runtime.now() - start).await
                } => duration,
            };
            assert!((SLOT_TIMEOUT / 2..SLOT_TIMEOUT * 2).contains(&duration), "{duration:?}");
        });
    }

    #[test]
    fn only_a_busy_volume_is_gated_and_only_after_a_flush() {
        Simulation::run(1, async |simulation| {
            let runtime = simulation.get_runtime();
            let (gate, budget) = (QueryGate::new(runtime.clone()), FairBudget::new(128 << 20));
            let _permits = [(1, 4 << 20), (2, 1 << 20)]
                .map(|(id, length)| budget.try_reserve(TenantId(id), length).unwrap());
            let list_gated = || [1, 2].map(|id| gate.is_gated(&budget, VolumeId(id)));
            assert_eq!(list_gated(), [false, false]);
            gate.record_flush(runtime.now());
            assert_eq!(list_gated(), [true, false]);
            runtime.sleep(Duration::from_secs(GATING_SECONDS + 1)).await;
            assert_eq!(list_gated(), [false, false]);
        });
    }
}
