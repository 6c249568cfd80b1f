//! Keeps the queries of busy volumes from delaying commits on the processor.

use std::sync::atomic::{AtomicU64, Ordering};

use snapdisk_format::VolumeId;
use snapdisk_runtime::{FairBudget, Instant, Runtime, TenantId};

use crate::yield_gate::YieldGate;

/// A volume whose queries hold more memory is busy. It is that of about 100 small reads.
const MAX_UNGATED_BYTES: u64 = 3 << 20;
/// Queries are gated until this long after the server's last flush.
const GATING_SECONDS: u64 = 2;

pub(super) struct QueryGate {
    runtime: Runtime,
    gate: YieldGate,
    /// A reading of the monotonic clock, or zero once that has passed.
    end_seconds: AtomicU64,
}

impl QueryGate {
    pub fn new(runtime: Runtime) -> Self {
        Self { gate: YieldGate::new(runtime.clone()), runtime, end_seconds: AtomicU64::new(0) }
    }

    pub fn record_flush(&self, now: Instant) {
        self.end_seconds.store(now.0.as_secs() + GATING_SECONDS, Ordering::Relaxed);
    }

    /// Returns the gate, if a query of `volume` must pass it.
    pub fn find_gate(&self, read_budget: &FairBudget, volume: VolumeId) -> Option<&YieldGate> {
        match self.end_seconds.load(Ordering::Relaxed) {
            0 => None,
            end_seconds if self.runtime.now().0.as_secs() >= end_seconds => {
                self.end_seconds.store(0, Ordering::Relaxed);
                None
            }
            _ => (read_budget.get_held_bytes(TenantId(volume.0)) > MAX_UNGATED_BYTES)
                .then_some(&self.gate),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[test]
    fn only_a_busy_volume_is_gated_and_only_after_a_flush() {
        Simulation::run(1, async |simulation| {
            let runtime = simulation.get_runtime();
            let (gate, budget) = (QueryGate::new(runtime.clone()), FairBudget::new(128 << 20));
            let _permits = [(1, 4 << 20), (2, 1 << 20)]
                .map(|(id, length)| budget.try_reserve(TenantId(id), length).unwrap());
            let list_gated = || [1, 2].map(|id| gate.find_gate(&budget, VolumeId(id)).is_some());
            assert_eq!(list_gated(), [false, false]);
            gate.record_flush(runtime.now());
            assert_eq!(list_gated(), [true, false]);
            runtime.sleep(Duration::from_secs(GATING_SECONDS + 1)).await;
            assert_eq!(list_gated(), [false, false]);
        });
    }
}
