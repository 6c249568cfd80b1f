//! Moves the volumes of a server away while the shard of its log is down, and other shards work.
//!
//! No server can seal that log, so no takeover is possible. But a release needs only the volume's own shard.
//! `models/release-without-lease.pml` has the rule.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_format::manifest::Durability;
use snapdisk_volume::Engine;
use snapdisk_volume::volume::Volume;

use super::PathMonitor;
use crate::membership::log_placement::probe_shard;
use crate::node::Node;
use crate::placement::load_sampling::Targets;
use crate::placement::moves::Mover;

const BATCH_VOLUME_COUNT: usize = 16;
/// A move that hangs, as on a block that is only in the log, delays the next batch for this long.
const BATCH_TIMEOUT: Duration = Duration::from_secs(4);

impl PathMonitor {
    pub(crate) async fn monitor_log_shard(self: Arc<Self>, mover: Arc<Mover>) {
        let Node { runtime, store, config, .. } = &*self.node;
        loop {
            runtime.sleep(config.monitor_interval).await;
            let engine = self.node.get_latest_engine();
            if engine.get_lease_start().is_some() {
                continue;
            }
            let key = get_log_state_key(engine.get_incarnation().log);
            let log_shard = store.get_shard_index(&key);
            let move_if_down = async {
                // In this order, the end of an outage of the whole store moves nothing.
                while !self.probe_other_shard(log_shard).await
                    || self.is_shard_reachable(&key).await
                {
                    runtime.sleep(config.member_refresh_interval).await;
                }
                tracing::warn!(key, "moving the volumes away, since the shard of the log is down");
                runtime.record_event(&crate::events::LOG_SHARD_DOWN);
                self.move_volumes(&engine, &mover).await;
            };
            tokio::select! {
                biased;
                _ = engine.wait_for_lease() => {}
                () = Box::pin(move_if_down) => {}
            }
            engine.set_log_unavailable(false);
            store.delete_path_probe(&key);
        }
    }

    /// Returns whether this server reaches a random shard other than `log_shard`.
    async fn probe_other_shard(&self, log_shard: usize) -> bool {
        let Node { runtime, store, .. } = &*self.node;
        let shard_count = store.get_shard_count();
        let offset = 1 + runtime.random_u64() as usize % (shard_count - 1);
        probe_shard(runtime, store, (log_shard + offset) % shard_count).await
    }

    /// Runs until it is cancelled. A `replicated` volume stays while its commits continue on its replicas.
    async fn move_volumes(&self, engine: &Engine, mover: &Arc<Mover>) {
        let Node { runtime, config, .. } = &*self.node;
        let can_move = |volume: &Volume| {
            !volume.is_on_log_shard()
                && volume.is_stalled_by_log()
                && !mover.is_moving(volume.get_id())
        };
        loop {
            engine.set_log_unavailable(true);
            let mut volumes = Vec::from_iter(engine.list_volumes().into_iter().filter(can_move));
            volumes.sort_by_cached_key(|volume| volume.get_status().session_count == 0);
            for batch in volumes.chunks(BATCH_VOLUME_COUNT) {
                let sample = self
                    .sampler
                    .sample_move_targets(Durability::Store, Targets::BATCH_SAMPLE_COUNT);
                let (mut targets, mut moves) = (sample.await, Vec::new());
                for volume in batch {
                    if let Some(target) = targets.assign_volume(&self.node, volume) {
                        moves.push(
                            async move { mover.transfer_volume(volume, &target, None).await },
                        );
                    }
                }
                runtime.timeout(BATCH_TIMEOUT, join_all(moves)).await.ok();
            }
            runtime.sleep(config.member_refresh_interval).await;
        }
    }
}
