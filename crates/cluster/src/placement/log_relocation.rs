//! Gives an empty server whose log is slow a new log on a fast shard.
//!
//! A log cannot change its shard, so the server ends its incarnation and rejoins. It owns no volume
//! then, so no client loses anything. See `journal/slow-servers.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::LogId;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_runtime::Backoff;
use snapdisk_store::StoreError;
use snapdisk_volume::Engine;

use crate::delays::Signal;
use crate::membership::log_placement::{LogSlot, compare_shards};
use crate::node::Node;
use crate::placement::moves::Mover;
use crate::quarantine::Admission;

/// Below this latency of its renewals, an empty server is a target whatever the others report.
const MIN_SLOW_RENEWAL_SECONDS: f32 = 0.1;
/// Between two comparisons of the shards. It doubles while the log stays slow, as on a slow store.
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_secs(15);
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(600);
/// The listing and the reservation of the slots need shards that may be down.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct LogRelocator {
    node: Arc<Node>,
    mover: Arc<Mover>,
    /// The log whose slow commits have made volumes leave.
    suspected_log: Mutex<Option<LogId>>,
    /// For the incarnation that follows a relocation's fence.
    reserved_slot: Mutex<Option<LogSlot>>,
}

impl LogRelocator {
    pub(crate) fn new(node: &Arc<Node>, mover: &Arc<Mover>) -> Arc<Self> {
        let (suspected_log, reserved_slot) = Default::default();
        Arc::new(Self { node: node.clone(), mover: mover.clone(), suspected_log, reserved_slot })
    }

    /// Has the log relocated if the server becomes empty in its quarantine, even if small probes find
    /// its shard fast. A shard that is short of bandwidth or processors is slow only under load.
    pub(crate) fn suspect_log_shard(&self) {
        *self.suspected_log.lock() = Some(self.node.get_latest_engine().get_incarnation().log);
    }

    /// Returns a slot if a relocation has fenced the latest incarnation.
    pub(crate) fn take_reserved_slot(&self) -> Option<LogSlot> {
        self.reserved_slot.lock().take()
    }

    pub(crate) async fn relocate_slow_logs(self: Arc<Self>) {
        let Node { runtime, config, load_meter, .. } = &*self.node;
        if config.rebalance_interval.is_none() {
            return;
        }
        let initial_backoff = Backoff::new(MIN_ATTEMPT_INTERVAL, MAX_ATTEMPT_INTERVAL);
        let (mut backoff, mut next_attempt_at) = (initial_backoff, runtime.now());
        loop {
            runtime.sleep(config.member_refresh_interval).await;
            let (engine, report) = (self.node.get_engine().await, load_meter.get_delay_report());
            let is_suspected = *self.suspected_log.lock() == Some(engine.get_incarnation().log)
                && report.admission != Admission::Unlimited;
            let renewal_seconds = report.compute_usual_value(Signal::LogWrites).unwrap_or(0.0);
            if !is_suspected && renewal_seconds < MIN_SLOW_RENEWAL_SECONDS {
                backoff = initial_backoff;
            } else if runtime.now() >= next_attempt_at && self.may_relocate(&engine) {
                let relocation = Box::pin(self.relocate_log(&engine, is_suspected));
                let result = runtime.timeout(ATTEMPT_TIMEOUT, relocation).await;
                if !matches!(result, Ok(Ok(()))) {
                    tracing::warn!(?result, "cannot relocate the log");
                }
                next_attempt_at = runtime.now() + backoff.take_delay();
            }
        }
    }

    /// Without its lease, the server may be unable to close its log.
    fn may_relocate(&self, engine: &Engine) -> bool {
        engine.list_volumes().is_empty()
            && engine.get_lease_start().is_some()
            && !self.node.is_draining()
    }

    async fn relocate_log(&self, engine: &Engine, is_suspected: bool) -> Result<(), StoreError> {
        let Node { runtime, store, name, load_meter, .. } = &*self.node;
        let old_shard = store.get_shard_index(&get_log_state_key(engine.get_incarnation().log));
        let comparison = compare_shards(runtime, store, name, old_shard).await?;
        let (is_shard_slow, shards) = (comparison.is_own_shard_slow, comparison.fast_shard_indexes);
        if shards.is_empty() || !(is_shard_slow || is_suspected) {
            return Ok(());
        }
        // A move whose target fails acquires its volume again.
        self.mover.wait_for_all_moves().await;
        let slot = LogSlot::reserve_among(runtime, store, name, &shards).await?;
        // The lock keeps the rejoin from missing the slot.
        let mut reserved_slot = self.reserved_slot.lock();
        if self.may_relocate(engine) && engine.fence_if_empty() {
            let new_shard = slot.shard_index;
            tracing::info!(
                old_shard,
                new_shard,
                is_shard_slow,
                "rejoining with a log on another shard"
            );
            *reserved_slot = Some(slot);
            load_meter.record_load_change();
        } else {
            slot.delete_reservation(runtime, store);
        }
        Ok(())
    }
}
