//! Background tasks that balance the load: they release idle volumes and move surplus ones,
//! and those whose class this server does not support.

use std::sync::Arc;
use std::time::Duration;

use snapdisk_format::keys;
use snapdisk_format::manifest::{Durability, Incarnation};
use snapdisk_volume::volume::{ReleaseKind, Volume, VolumeError};

use crate::error::OwnerError;
use crate::node::Node;
use crate::placement::load_sampling::{LoadSampler, Targets};
use crate::placement::moves::{Mover, release_volume};
use crate::placement::scoring::{MIN_SURPLUS_COUNT, has_surplus};
use crate::volume_tasks::VolumeTasks;

const MAX_CONCURRENT_RELEASES: usize = 16;
/// A release whose checkpoint fails leaves its segments as garbage.
const MIN_RELEASE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const RELEASE_SLOT_TIMEOUT: Duration = Duration::from_secs(30);

/// Reduces this server's load.
pub(crate) struct Balancer {
    node: Arc<Node>,
    sampler: Arc<LoadSampler>,
    mover: Arc<Mover>,
}

impl Balancer {
    pub(crate) fn new(
        node: &Arc<Node>,
        sampler: &Arc<LoadSampler>,
        mover: &Arc<Mover>,
    ) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), sampler: sampler.clone(), mover: mover.clone() })
    }

    pub(crate) async fn release_idle_volumes(self: Arc<Self>) {
        let timeout = self.node.config.idle_release_timeout;
        let is_idle = |volume: &Volume| {
            let status = volume.get_status();
            status.session_count == 0
                && status.idle_duration >= timeout
                && volume.get_manifest().attachment.is_none()
        };
        let mut tasks =
            VolumeTasks::new(&self.node.runtime, MAX_CONCURRENT_RELEASES, RELEASE_SLOT_TIMEOUT);
        loop {
            self.node.runtime.sleep(timeout / 4).await;
            let engine = self.node.get_engine().await;
            self.node.connections.retain_histories(&|id| engine.get_volume(id).is_some());
            for volume in engine.list_volumes() {
                if !is_idle(&volume) {
                    continue;
                }
                let (id, runtime) = (volume.get_id(), self.node.runtime.clone());
                let release = async move {
                    match release_volume(&volume, ReleaseKind::IfUnused).await {
                        Ok(()) => runtime.mark_coverage("idle_volume_released"),
                        Err(error) => {
                            tracing::debug!(volume = %id, %error, "kept an idle volume");
                            if matches!(error, VolumeError::Object(_)) {
                                let delay = MIN_RELEASE_RETRY_INTERVAL.saturating_sub(timeout / 4);
                                runtime.sleep(delay).await;
                            }
                        }
                    }
                };
                tasks.start_task(id, release).await;
            }
        }
    }

    pub(crate) async fn rebalance_volumes(self: Arc<Self>) {
        let Some(interval) = self.node.config.rebalance_interval else { return };
        loop {
            self.node
                .runtime
                .sleep(interval / 2 + self.node.runtime.random_duration(interval))
                .await;
            self.move_unsupported_volumes().await;
            self.move_surplus_volume().await;
        }
    }

    /// Moves the `replicated` volumes of a server without a replica disk to servers that have one.
    async fn move_unsupported_volumes(&self) {
        let class = Durability::Replicated;
        for volume in self.node.get_engine().await.list_volumes() {
            if volume.get_manifest().settings.durability != class || !self.is_movable(&volume) {
                continue;
            }
            if self.node.is_draining() || self.node.supports_class(class) {
                return;
            }
            let mut targets =
                self.sampler.sample_move_targets(class, Targets::SINGLE_SAMPLE_COUNT).await;
            match targets.select_best_target(class) {
                Some(target) if target.supports_class(class) => {
                    self.move_volume(&volume, &target.server).await
                }
                _ => return,
            }
        }
    }

    /// An unused volume is released soon, and a move would abort its compaction.
    fn is_movable(&self, volume: &Volume) -> bool {
        volume.get_status().session_count > 0 && !self.mover.is_moving(volume.get_id())
    }

    async fn move_surplus_volume(&self) {
        let volumes = self.node.get_engine().await.list_volumes();
        let own_count = volumes.len() as u64;
        if own_count < MIN_SURPLUS_COUNT || self.node.is_draining() {
            return;
        }
        let mut targets =
            self.sampler.sample_move_targets(Durability::Store, Targets::SINGLE_SAMPLE_COUNT).await;
        let Some(target) = targets.select_best_target(Durability::Store) else { return };
        if !has_surplus(own_count, target) {
            return;
        }
        // A gateway follows its volume, while a plain connection would have to be forwarded.
        let get_priority = |volume: &&Volume| {
            (volume.get_manifest().attachment.is_some(), self.node.runtime.random_u64())
        };
        let has_replica_disk = self.node.supports_class(Durability::Replicated);
        let is_eligible = |volume: &&Volume| {
            self.is_movable(volume)
                && (!has_replica_disk
                    || target.supports_class(volume.get_manifest().settings.durability))
        };
        if let Some(volume) = volumes.iter().filter(is_eligible).max_by_key(get_priority) {
            self.move_volume(volume, &target.server).await;
        }
    }

    async fn move_volume(&self, volume: &Volume, target: &Incarnation) {
        // A move pauses the volume for a checkpoint, and leaves it with a cold cache.
        if self.node.store.is_congested(&keys::get_manifest_key(volume.get_id())) {
            return;
        }
        // After the timeout the move continues, and the next round chooses another volume.
        let transfer = async {
            volume.prepare_checkpoint().await?;
            self.mover.transfer_volume(volume, target, None).await
        };
        let result = self.node.runtime.timeout(self.node.config.request_timeout, transfer).await;
        match result.unwrap_or_else(|timeout| Err(OwnerError::create_retry(timeout))) {
            Ok(_) => self.node.runtime.mark_coverage("volume_rebalanced"),
            Err(error) => tracing::warn!(volume = %volume.get_id(), %error, "cannot rebalance"),
        }
    }
}
