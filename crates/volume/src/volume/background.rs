//! Background tasks of a volume: write-back, checkpoints and the expiry of its attachment.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use snapdisk_blockmap::map::prefetch_upper_pages;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::{EntryNumber, LogId};
use snapdisk_log::lease::Fenced;
use snapdisk_runtime::Instant;

use super::checkpoint::keep_manifest;
use super::checkpoint_upload::CheckpointPlan;
use super::state::{CheckpointStatus, MAX_PAUSED_BLOCK_COUNT, State};
use super::{DetachKind, Volume, VolumeError};
use crate::checkpoint_scheduler::CheckpointClass;
use crate::config::CommitMode;
use crate::context::Context;

/// A job's slower checkpoint continues without its slot, since a manifest write is retried for ever.
const CHECKPOINT_SLOT_TIMEOUT: Duration = Duration::from_secs(10);
/// The duration of a paced upload.
const MAX_CHECKPOINT_SPACING: Duration = Duration::from_secs(1);
/// Below the timeout of the call that waits, and above the default checkpoint interval.
const JOB_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(40);
/// Above this factor, a throttling shard has recently refused several of this server's commits.
const MAX_CHECKPOINT_BACKOFF_FACTOR: f64 = 1.2;
/// A replicated log has a tenth of the entries to replay, so its volumes checkpoint less often.
const REPLICATED_INTERVAL_FACTOR: u32 = 2;
const BUDGET_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ABSENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(5);

impl Volume {
    pub(super) fn start_background_tasks(&self) {
        let volume = self.clone();
        self.spawn_until_ended(async move {
            let root = volume.get_manifest().root.clone();
            volume.0.reader.prefetch_working_set(&root).await;
        });
        let volume = self.clone();
        self.spawn_until_ended(async move {
            futures::join!(
                volume.prefetch_map_after_first_write(),
                volume.write_back_periodically(),
                volume.checkpoint_periodically(),
                volume.borrow_dirty_blocks(),
                volume.expire_absent_connections(),
                volume.save_io_totals_periodically(),
                volume.expire_attachments()
            );
        });
    }

    /// Starts a checkpoint if the volume needs an entry of `log` from a generation that has reached
    /// its age limit. `generation_ends` starts with the newest.
    pub(crate) fn expire_log_entries(&self, log: LogId, generation_ends: &VecDeque<EntryNumber>) {
        if log == self.0.log.get_id() {
            self.0.state.update(|state| state.expire_log_entries(generation_ends));
        }
    }

    /// Applies the server's current level of dirty blocks.
    pub(crate) fn refresh_dirty_level(&self, volume_count: u64) {
        let total = &self.0.context.dirty_block_total;
        self.0.state.update(|state| state.set_dirty_level(total.get_level(), volume_count));
    }

    /// An error is left to the checkpoint that needs the page.
    async fn prefetch_map_after_first_write(&self) {
        self.0.state.wait_for_checkpoint_status(|status| status.is_needed).await;
        let Context { runtime, object_cache, .. } = &*self.0.context;
        let (object_cache, root) = (object_cache.clone(), self.get_manifest().root.clone());
        let prefetch = async move { drop(prefetch_upper_pages(&object_cache, &root).await) };
        runtime.spawn_background(prefetch).await;
    }

    async fn write_back_periodically(&self) {
        let Context { runtime, config, .. } = &*self.0.context;
        // A commit that starts in the last part of the delay is left to its own flush. A write-back
        // would split it, and make the flush wait for a segment.
        let last_part = config.write_back_delay / 10;
        let wait = |duration| runtime.timeout(duration, self.wait_until_blocking_buffer());
        loop {
            self.0.state.wait_for_unflushed_write().await;
            let is_blocking = wait(config.write_back_delay - last_part).await.is_ok();
            let Some(sequence) = self.0.state.read(State::get_last_unflushed_write) else {
                continue;
            };
            if !is_blocking {
                wait(last_part).await.ok();
            }
            self.0.state.update(|state| state.expire_write(sequence));
        }
    }

    /// Returns once a request waits for this volume's bytes in the write buffer, although the
    /// flushes that were in progress have freed theirs. An earlier flush would split bulk batches.
    async fn wait_until_blocking_buffer(&self) {
        let buffer = &self.0.context.buffer;
        loop {
            buffer.wait_until_blocked_by(self.0.class, self.0.id).await;
            self.0.state.wait_until_flushed_writes_stored().await;
            if buffer.is_blocked_by(self.0.class, self.0.id) {
                return;
            }
        }
    }

    async fn checkpoint_periodically(&self) {
        let Context { runtime, config, .. } = &*self.0.context;
        let factor = if self.is_replicated() { REPLICATED_INTERVAL_FACTOR } else { 1 };
        let interval = config.checkpoint_interval * factor;
        // The first delay is random, so that volumes that start together do not stay in phase.
        let initial_jitter = interval * 9 / 10;
        let mut max_jitter = initial_jitter;
        loop {
            let initial = self.0.state.wait_for_checkpoint_status(|status| status.is_needed).await;
            let delay = interval - runtime.random_duration(max_jitter);
            max_jitter = interval / 10;
            let wait = || {
                self.0.state.wait_for_checkpoint_status(|status| {
                    status.is_urgent || status.covered_sequence != initial.covered_sequence
                })
            };
            let is_superseded =
                |status: CheckpointStatus| status.covered_sequence != initial.covered_sequence;
            let mut early_status = runtime.timeout(delay, wait()).await;
            let deferral_end = runtime.now() + config.checkpoint_interval;
            while early_status.is_err() {
                early_status = runtime.timeout(self.reserve_checkpoint_start(), wait()).await;
                if !self.0.context.store.are_entries_delayed() || runtime.now() >= deferral_end {
                    break;
                }
            }
            if early_status.is_ok_and(is_superseded) {
                continue;
            }
            let due_at = runtime.now();
            // Otherwise all checkpoints would outlast their slots, and then run at once.
            if self.is_replicated() && self.wait_for_outage_recovery().await.is_err() {
                return;
            }
            let plan = self.plan_paced_checkpoint(CheckpointClass::Periodic);
            let ticket = plan.ticket.clone();
            // A checkpoint that a flush waits for is not background work.
            if self.0.state.read(|state| state.commit_mode) == CommitMode::SharedLog {
                ticket.acquire_periodic_slot().await;
            }
            let checkpoint = self.run_serialized(move |it| it.checkpoint_or_spill(plan));
            let result = ticket.limit_idle_slot(checkpoint).await;
            drop(ticket);
            // The checkpoints that a store outage has delayed all end together.
            if runtime.now() - due_at > max_jitter {
                max_jitter = initial_jitter;
            }
            let volume_count =
                self.0.registry.upgrade().map_or(0, |registry| registry.count_volumes());
            self.0.state.update(|state| state.share_dirty_block_budget(volume_count));
            tokio::select! {
                biased;
                () = self.delay_after_failure("checkpoint", result) => {}
                never = self.spill_for_flushes() => match never {},
            }
        }
    }

    /// Completes the flushes of [`CommitMode::CheckpointPerFlush`] between two attempts of a failing checkpoint.
    async fn spill_for_flushes(&self) -> Infallible {
        loop {
            self.0.state.wait_for_checkpoint_status(|status| status.is_flush_waiting).await;
            if self.run_serialized(async |volume| volume.spill_writes().await).await.is_err() {
                return pending().await;
            }
        }
    }

    /// Returns the delay until this volume's turn. Checkpoints that coincided would add up their
    /// bandwidths. One turn of each volume takes at most two thirds of the checkpoint interval,
    /// or two intervals while the store throttles commits.
    fn reserve_checkpoint_start(&self) -> Duration {
        let Context { runtime, config, store, checkpoint_starts, .. } = &*self.0.context;
        let volume_count = self.0.registry.upgrade().map_or(0, |registry| registry.count_volumes());
        let mut spacing = config.checkpoint_interval * 2 / volume_count.max(1) as u32;
        if store.get_write_backoff_factor(&get_manifest_key(self.0.id))
            <= MAX_CHECKPOINT_BACKOFF_FACTOR
        {
            spacing = (spacing / 3).min(MAX_CHECKPOINT_SPACING);
        }
        let now = runtime.now();
        checkpoint_starts.lock().take_tokens(now, spacing) - now
    }

    /// Writes a paced checkpoint if the next one, which is not paced, would have much to upload.
    pub async fn prepare_checkpoint(&self) -> Result<(), VolumeError> {
        if self.get_status().dirty_block_count <= MAX_PAUSED_BLOCK_COUNT {
            return Ok(());
        }
        let plan = self.plan_paced_checkpoint(CheckpointClass::Requested);
        self.run_serialized(move |volume| volume.checkpoint_or_spill(plan)).await
    }

    /// Like [`Self::prepare_checkpoint`], for one volume at a time. A job reaches all volumes at once,
    /// and their checkpoints together would fill the link. The next checkpoint reports any error.
    pub(crate) async fn prepare_job_checkpoint(&self) {
        if self.get_status().dirty_block_count <= MAX_PAUSED_BLOCK_COUNT {
            return;
        }
        let Context { runtime, job_checkpoint_slot, .. } = &*self.0.context;
        let covered_sequence = self.get_manifest().covered_sequence;
        let is_superseded = |status: CheckpointStatus| status.covered_sequence != covered_sequence;
        let checkpoint = async {
            let _slot = job_checkpoint_slot.acquire().await;
            runtime.timeout(CHECKPOINT_SLOT_TIMEOUT, self.prepare_checkpoint()).await.ok();
        };
        tokio::select! {
            biased;
            _ = self.0.state.wait_for_checkpoint_status(is_superseded) => {}
            _ = runtime.timeout(JOB_CHECKPOINT_TIMEOUT, checkpoint) => {}
        }
    }

    /// Returns whether other work waits, or soon will, for the background checkpoint in progress.
    fn is_checkpoint_awaited(&self) -> bool {
        self.is_checkpoint_urgent()
            || self.0.context.checkpoint_scheduler.are_periodic_slots_exhausted(self.0.shard_index)
    }

    /// Like [`Self::is_checkpoint_awaited`], but ignores the checkpoints of other volumes.
    fn is_checkpoint_urgent(&self) -> bool {
        self.0.manifest_lock.has_waiters() || self.0.state.read(State::is_checkpoint_awaited)
    }

    /// After an outage the checkpoints of all volumes are due, and several times as large as usual.
    /// So each waits for a new turn.
    async fn wait_for_outage_recovery(&self) -> Result<(), Fenced> {
        while self.0.log.is_affected_by_outage() && !self.can_commit_without_log() {
            self.wait_unless_log_is_unavailable(self.0.log.wait_for_outage_recovery()).await?;
            let urgency = self.0.state.wait_for_checkpoint_status(|status| status.is_urgent);
            self.0.context.runtime.timeout(self.reserve_checkpoint_start(), urgency).await.ok();
        }
        Ok(())
    }

    /// No checkpoint completes in a store outage. So a replicated volume that has used its share of
    /// the dirty block budget gets the largest share, for as long as the server is within that budget.
    async fn borrow_dirty_blocks(&self) {
        let Context { runtime, config, .. } = &*self.0.context;
        let count_blocks = |volume: &Self| volume.0.state.read(State::get_dirty_block_count);
        while self.is_replicated() {
            self.0.state.wait_for_checkpoint_status(|status| status.is_needed).await;
            runtime.sleep(BUDGET_CHECK_INTERVAL).await;
            let is_affected = self.0.log.is_affected_by_outage();
            self.0.state.update(|state| state.set_outage_status(is_affected));
            let Some(registry) = self.0.registry.upgrade() else { return };
            let mut share_count = registry.count_volumes();
            if count_blocks(self) * share_count < config.dirty_block_budget {
                continue;
            }
            let total_count: u64 = registry.list_volumes().iter().map(count_blocks).sum();
            if total_count < config.dirty_block_budget {
                if !is_affected {
                    continue;
                }
                share_count = 1;
            }
            self.0.state.update(|state| state.share_dirty_block_budget(share_count));
        }
    }

    fn plan_paced_checkpoint(&self, class: CheckpointClass) -> CheckpointPlan {
        let volume = self.clone();
        let paced_cache =
            self.0.context.object_cache.pace_uploads(move || volume.is_checkpoint_awaited());
        let volume = self.clone();
        let object_cache = paced_cache.assign_checkpoint(move || volume.is_checkpoint_urgent());
        CheckpointPlan { object_cache, ..self.plan_awaited_checkpoint(class) }
    }

    /// Returns the checkpoint's error even if the spill succeeds.
    async fn checkpoint_or_spill(self, plan: CheckpointPlan) -> Result<(), VolumeError> {
        let result = self.write_planned_checkpoint(plan, keep_manifest).await;
        if let Err(VolumeError::Object(_)) = result {
            self.spill_writes().await?;
        }
        result.map(drop)
    }

    /// Counts only time under the lease, since no connection can follow the volume in a store outage.
    async fn expire_absent_connections(&self) {
        let state = &self.0.state;
        let mut is_expecting = state.read(|state| state.connections.has_expected_entries());
        while is_expecting && self.get_lease().wait_until_held().await.is_ok() {
            self.0.context.runtime.sleep(ABSENCE_CHECK_INTERVAL).await;
            is_expecting = state.update(|it| it.connections.add_absence(ABSENCE_CHECK_INTERVAL));
        }
    }

    /// Counts only time under the lease, since a store outage also prevents the gateway from connecting.
    async fn expire_attachments(&self) {
        let (runtime, lease) = (&self.0.context.runtime, self.get_lease());
        while let Some(absence) = self.0.state.wait_for_absence_change(None).await {
            if lease.wait_until_held().await.is_err() {
                return;
            }
            let start = runtime.now();
            let change = self.0.state.wait_for_absence_change(Some(absence));
            let has_expired = tokio::select! {
                biased;
                _ = change => false,
                () = self.wait_for_attachment_timeout(start) => true,
            };
            // An expiry would fail the incoming gateway, whose guest may be running without a write.
            let has_expired = has_expired && !self.0.state.read(State::is_handover_possible);
            if has_expired && lease.get_start().is_some_and(|since| since <= start) {
                tracing::warn!(volume = %self.0.id, "the attachment has expired");
                runtime.mark_coverage("attachment_expired");
                self.delay_after_failure(
                    "attachment expiry",
                    self.detach(DetachKind::Expired(absence)).await,
                )
                .await;
            }
        }
    }

    /// Follows changes of the timeout, which runs from `start`.
    async fn wait_for_attachment_timeout(&self, start: Instant) {
        let Context { runtime, attachment_timeout, .. } = &*self.0.context;
        loop {
            let timeout = *attachment_timeout.lock();
            tokio::select! {
                biased;
                () = attachment_timeout.wait_until(|current| *current != timeout) => {}
                () = runtime.sleep_until(start + timeout) => return,
            }
        }
    }

    async fn delay_after_failure<T>(&self, operation: &str, result: Result<T, VolumeError>) {
        let Err(error) = result else { return };
        if let VolumeError::Object(error) = error {
            tracing::error!(volume = %self.0.id, operation, %error, "a background operation failed");
            self.0.context.runtime.record_event(&crate::events::VOLUME_BACKGROUND_OPERATION_FAILED);
        }
        self.0.context.runtime.sleep(FAILURE_RETRY_DELAY).await;
    }
}
