//! What a volume does unasked: write-back, checkpoints and the expiry of its attachment.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use snapdisk_blockmap::map::{Relocation, prefetch_upper_pages};
use snapdisk_format::EntryNumber;
use snapdisk_runtime::Instant;

use super::checkpoint::keep_manifest;
use super::state::State;
use super::{DetachKind, Volume, VolumeError};
use crate::config::CommitMode;
use crate::context::Context;
use crate::log::writer::MAX_GENERATION_AGE;

/// A slower checkpoint continues without its slot, since a manifest write is retried for ever.
const CHECKPOINT_SLOT_TIMEOUT: Duration = Duration::from_secs(10);
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A volume's share of the dirty block budget is computed for a volume count in this range.
const BUDGET_SHARE_COUNTS: (u64, u64) = (4, 64);

/// The conditions that the background tasks wait for. Whatever changes one must wake them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct BackgroundWork {
    needs_checkpoint: bool,
    is_checkpoint_urgent: bool,
}

pub(super) fn compute_dirty_block_limit(context: &Context) -> u64 {
    let volume_count = context.volumes.lock().len() as u64;
    (context.config.dirty_block_budget
        / volume_count.clamp(BUDGET_SHARE_COUNTS.0, BUDGET_SHARE_COUNTS.1))
    .max(1)
}

/// A volume's first limit is random, so that volumes that start together do not checkpoint together.
pub(super) fn draw_max_generation_age(context: &Context) -> usize {
    MAX_GENERATION_AGE
        - (context.runtime.random_u64() % (MAX_GENERATION_AGE as u64 * 7 / 8)) as usize
}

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
                volume.expire_attachments()
            );
        });
    }

    /// Starts a checkpoint if the volume has logged data in a generation that has reached its age
    /// limit. `generation_ends` starts with the newest.
    pub(crate) fn expire_log_entries(&self, generation_ends: &VecDeque<EntryNumber>) {
        let mut state = self.0.state.lock();
        let Some(&end) = generation_ends.get(state.max_generation_age - 1) else { return };
        if state.needed_entries.front().is_some_and(|&(number, _)| number < end) {
            state.first_unexpired_entry = end;
            state.max_generation_age = MAX_GENERATION_AGE;
            drop(state);
            self.0.state.update(|_| ());
        }
    }

    /// Changes the state on the path of a request, which wakes its waiters only for new work.
    pub(super) fn change_state<R>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        let mut state = self.0.state.lock();
        let previous_work = self.get_background_work(&state);
        let result = change(&mut state);
        if self.get_background_work(&state) != previous_work {
            drop(state);
            self.0.state.update(|_| ());
        }
        result
    }

    pub(super) fn get_background_work(&self, state: &State) -> BackgroundWork {
        let config = &self.0.context.config;
        let is_flush_waiting = config.commit_mode == CommitMode::CheckpointPerFlush
            && state.flush_target > state.durable.sequence;
        let needs_expired_entry = (state.needed_entries.front())
            .is_some_and(|&(number, _)| number < state.first_unexpired_entry);
        BackgroundWork {
            needs_checkpoint: state.needs_checkpoint(),
            is_checkpoint_urgent: is_flush_waiting
                || needs_expired_entry
                || state.dirty.block_count + state.frozen_block_count >= state.dirty_block_limit
                || state.dirty.logged_bytes >= config.checkpoint_logged_bytes,
        }
    }

    /// An error is left to the checkpoint that needs the page.
    async fn prefetch_map_after_first_write(&self) {
        self.0.state.wait_until(|state| state.needs_checkpoint()).await;
        let Context { runtime, object_cache, .. } = &*self.0.context;
        let (object_cache, root) = (object_cache.clone(), self.get_manifest().root.clone());
        let prefetch = async move { drop(prefetch_upper_pages(&object_cache, &root).await) };
        runtime.spawn_background(prefetch).await;
    }

    async fn write_back_periodically(&self) {
        let Context { runtime, config, .. } = &*self.0.context;
        loop {
            while !self.0.state.lock().has_unflushed_writes() {
                self.0.has_unflushed_write.notified().await;
            }
            runtime.timeout(config.write_back_delay, self.wait_until_blocking_buffer()).await.ok();
            let sequence = self.0.state.lock().applied.sequence;
            self.request_flush(sequence);
        }
    }

    /// Returns once a request waits for this volume's bytes in the write buffer, although the
    /// flushes that were in progress have freed theirs. An earlier flush would split bulk batches.
    async fn wait_until_blocking_buffer(&self) {
        let buffer = &self.0.context.buffer;
        loop {
            buffer.wait_until_blocked_by(self.0.id).await;
            let is_idle =
                |state: &mut State| (state.durable.sequence >= state.flush_target).then_some(());
            self.wait_for_durability(is_idle).await;
            if buffer.is_blocked_by(self.0.id) {
                return;
            }
        }
    }

    async fn checkpoint_periodically(&self) {
        let Context { runtime, config, background_checkpoint_slots, .. } = &*self.0.context;
        // The first delay is random, so that volumes that start together do not stay in phase.
        let initial_jitter = config.checkpoint_interval * 9 / 10;
        let mut max_jitter = initial_jitter;
        loop {
            let get_covered = |state: &mut State| {
                state.needs_checkpoint().then_some(state.manifest.covered_sequence)
            };
            let covered_sequence = self.0.state.wait_for(get_covered).await;
            let delay = config.checkpoint_interval - runtime.random_duration(max_jitter);
            max_jitter = config.checkpoint_interval / 10;
            let is_superseded = |state: &State| state.manifest.covered_sequence != covered_sequence;
            let wait = self.0.state.wait_until(|state| {
                self.get_background_work(state).is_checkpoint_urgent || is_superseded(state)
            });
            if runtime.timeout(delay, wait).await.is_ok() && is_superseded(&self.0.state.lock()) {
                continue;
            }
            let due_at = runtime.now();
            // A checkpoint that a flush waits for is not background work.
            let slot = match config.commit_mode {
                CommitMode::SharedLog => Some(background_checkpoint_slots.acquire().await),
                CommitMode::CheckpointPerFlush => None,
            };
            let mut checkpoint = pin!(self.run_serialized(Self::checkpoint_or_spill));
            let result = runtime.timeout(CHECKPOINT_SLOT_TIMEOUT, &mut checkpoint).await;
            drop(slot);
            let result = match result {
                Ok(result) => result,
                Err(_) => checkpoint.await,
            };
            // The checkpoints that a store outage has delayed all end together.
            if runtime.now() - due_at > max_jitter {
                max_jitter = initial_jitter;
            }
            let limit = compute_dirty_block_limit(&self.0.context);
            self.0.state.update(|state| state.dirty_block_limit = limit);
            self.delay_after_failure("checkpoint", result).await;
        }
    }

    /// Returns the checkpoint's error even if the spill succeeds.
    async fn checkpoint_or_spill(self) -> Result<(), VolumeError> {
        let result = self.write_checkpoint(Relocation::default(), keep_manifest).await;
        if let Err(VolumeError::Object(_)) = result {
            self.spill_writes().await?;
        }
        result.map(drop)
    }

    /// Counts only time under the lease, since a store outage keeps the gateway away too.
    async fn expire_attachments(&self) {
        let Context { runtime, lease, .. } = &*self.0.context;
        let find_unattended = |state: &mut State| {
            let attachment =
                state.manifest.attachment.as_ref().filter(|_| state.users.gateway_count == 0)?;
            Some((attachment.position.attachment, state.users.last_gateway_end))
        };
        loop {
            let unattended = self.0.state.wait_for(find_unattended).await;
            if lease.wait_until_held().await.is_err() {
                return;
            }
            let start = runtime.now();
            let change = self
                .0
                .state
                .wait_for(|state| (find_unattended(state) != Some(unattended)).then_some(()));
            let has_expired = tokio::select! {
                biased;
                () = change => false,
                () = self.wait_for_attachment_timeout(start) => true,
            };
            if has_expired && lease.get_start().is_some_and(|since| since <= start) {
                tracing::warn!(volume = %self.0.id, "the attachment has expired");
                runtime.mark_coverage("attachment_expired");
                self.delay_after_failure(
                    "attachment expiry",
                    self.detach(DetachKind::Forced(unattended.0)).await,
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
            self.0.context.runtime.count_event("volume_background_operation_failed");
        }
        self.0.context.runtime.sleep(FAILURE_RETRY_DELAY).await;
    }
}
