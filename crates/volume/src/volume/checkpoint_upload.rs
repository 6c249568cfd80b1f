//! The part of a checkpoint that needs memory: its reads of blocks, and its uploads of segments.
//!
//! The store's requests are retried for ever. So a checkpoint whose requests have stalled is cancelled
//! once others wait for its slot or its memory. It starts again when the store has served a probe.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_blockmap::map::{Change, Relocation, write_root};
use snapdisk_blockmap::object_cache::{ObjectCache, StoreRequest};
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, ObjectId};
use snapdisk_records::ObjectError;
use snapdisk_runtime::Instant;

use super::Volume;
use super::batch::{Batch, EVICTED_BATCH_POLL_INTERVAL, Source};
use super::evicted_copy::CopiedExtents;
use super::overlay::{EXTENTS_PER_YIELD, Layer};
use super::state::State;
use crate::checkpoint_scheduler::{CheckpointClass, CheckpointTicket};
use crate::context::Context;

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Between two attempts to copy an evicted batch that the replica has not supplied.
const REPLICA_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this time, which includes its wait for a slot, a checkpoint competes equally with requests
/// for the CPUs. Otherwise its log entries could leave the cache. A paced upload takes half as long.
const MAX_LOW_PRIORITY_DURATION: Duration = Duration::from_secs(2);
/// The same for a pause, which stops the volume's requests.
const MAX_EXCLUSIVE_LOW_PRIORITY_DURATION: Duration = Duration::from_millis(100);

/// How a checkpoint uses the resources that all volumes share.
pub(super) struct CheckpointPlan {
    /// The view for its requests.
    pub object_cache: ObjectCache,
    pub ticket: CheckpointTicket,
    pub queued_at: Instant,
    pub relocation: Relocation,
}

impl Volume {
    /// Returns the plan of a checkpoint for which a caller waits.
    pub(super) fn plan_awaited_checkpoint(&self, class: CheckpointClass) -> CheckpointPlan {
        let Context { runtime, object_cache, checkpoint_scheduler, .. } = &*self.0.context;
        CheckpointPlan {
            object_cache: object_cache.assign_checkpoint(|| true),
            ticket: checkpoint_scheduler.create_ticket(self.0.shard_index, class),
            queued_at: runtime.now(),
            relocation: Relocation::default(),
        }
    }

    /// Returns the root with `layer` on top of `base`, once its segments are in the store.
    pub(super) async fn upload_layer(
        &self,
        plan: CheckpointPlan,
        layer: &Arc<Layer>,
        base: &Root,
    ) -> Result<Root, ObjectError> {
        let CheckpointPlan { object_cache, ticket, queued_at, relocation } = plan;
        let (ticket, relocation) = (ticket.take_slot(), Arc::new(relocation));
        if layer.is_empty() && relocation.items.is_empty() {
            return Ok(base.clone());
        }
        let Context { runtime, checkpoint_scheduler: scheduler, .. } = &*self.0.context;
        // The compaction of an unused volume must not evict what the clients of others read.
        let is_cached = relocation.items.is_empty() || self.get_status().session_count > 0;
        let object_cache = object_cache.assign_volume(self.0.id).set_upload_caching(is_cached);
        let needs_slot =
            !relocation.items.is_empty() || self.0.state.read(State::needs_checkpoint_slot);
        // The timeouts double with each attempt, so that a checkpoint also completes on a slow store.
        let (mut timeout_factor, mut has_probed) = (1_u32, false);
        loop {
            if needs_slot {
                ticket.acquire_slot().await;
            }
            // Otherwise each volume of a failed shard would hold a slot until its own stall.
            if !has_probed
                && scheduler.has_waiters()
                && object_cache.are_uploads_stalled(self.0.state.read(State::peek_next_segment))
            {
                if self.0.context.store.get_shard_outage(self.0.shard_index).is_some() {
                    ticket.release_slot();
                }
                ticket.limit_idle_slot(self.probe_upload(&object_cache)).await?;
                has_probed = true;
                continue;
            }
            let low_priority_duration = match ticket.get_class() {
                _ if scheduler.find_commit_rate_limit(self.0.shard_index).is_some() => {
                    Duration::ZERO
                }
                CheckpointClass::Exclusive => MAX_EXCLUSIVE_LOW_PRIORITY_DURATION,
                _ => MAX_LOW_PRIORITY_DURATION,
            };
            let view = object_cache.monitor_requests();
            let attempt = {
                let (volume, view, ticket) = (self.clone(), view.clone(), ticket.clone());
                let (layer, base, relocation) = (layer.clone(), base.clone(), relocation.clone());
                async move {
                    let changes =
                        volume.list_changes(&view, &layer, || ticket.release_slot()).await?;
                    if needs_slot {
                        ticket.acquire_slot().await;
                    }
                    let allocate_segment = || volume.0.state.update(State::allocate_segment);
                    write_root(&view, &base, changes, &relocation, &allocate_segment).await
                }
            };
            let request = tokio::select! {
                biased;
                result = runtime.spawn_background_until(queued_at + low_priority_duration, attempt) => return result,
                request = self.wait_for_blocking_stall(&view, timeout_factor) => request,
            };
            runtime.mark_coverage("stalled_checkpoint_cancelled");
            ticket.release_slot();
            has_probed = matches!(request, StoreRequest::Upload(_));
            match request {
                StoreRequest::Read(location) => object_cache.probe_read(location).await,
                StoreRequest::Upload(_) => self.probe_upload(&object_cache).await?,
            }
            timeout_factor = timeout_factor.saturating_mul(2);
        }
    }

    pub(super) async fn probe_upload(&self, object_cache: &ObjectCache) -> Result<(), ObjectError> {
        object_cache.probe_upload(self.0.state.update(State::allocate_segment)).await
    }

    /// Returns a stalled request of `view`, once another checkpoint waits for a slot or for memory.
    async fn wait_for_blocking_stall(
        &self,
        view: &ObjectCache,
        timeout_factor: u32,
    ) -> StoreRequest {
        let Context { runtime, checkpoint_scheduler, .. } = &*self.0.context;
        loop {
            runtime.sleep(STALL_CHECK_INTERVAL).await;
            if let Some(request) = view.find_stalled_request(timeout_factor)
                && (checkpoint_scheduler.has_waiters() || view.is_checkpoint_memory_awaited())
            {
                return request;
            }
        }
    }

    /// Calls `before_wait` before each wait for the upload of the log's backlog. Needs the manifest lock.
    pub(super) async fn list_changes(
        &self,
        object_cache: &ObjectCache,
        layer: &Layer,
        before_wait: impl Fn(),
    ) -> Result<Vec<Change>, ObjectError> {
        let runtime = &self.0.context.runtime;
        let (mut changes, mut copied) = (Vec::new(), CopiedExtents::default());
        for (position, (extent, batch)) in (1..).zip(layer.iterate_extents()) {
            let mut next_copy_time = Instant::default();
            // An evicted batch is copied from its entry once that is stored, or else from the replica.
            while !copied.append_changes(&mut changes, extent.clone())
                && !append_changes(&mut changes, batch, extent.clone())
            {
                if self.can_commit_without_log() && runtime.now() >= next_copy_time {
                    Box::pin(self.copy_evicted_extents(object_cache, layer, &mut copied)).await?;
                    next_copy_time = runtime.now() + REPLICA_RETRY_DELAY;
                    continue;
                }
                before_wait();
                runtime.sleep(EVICTED_BATCH_POLL_INTERVAL).await;
            }
            if position % EXTENTS_PER_YIELD == 0 {
                runtime.yield_now().await;
            }
        }
        Ok(changes)
    }
}

/// Returns `false`, and appends nothing, if `batch` is evicted.
fn append_changes(changes: &mut Vec<Change>, batch: &Batch, extent: Range<BlockIndex>) -> bool {
    let mut is_evicted = false;
    batch.visit_sources(extent, &mut |blocks, source| {
        let block = blocks.start;
        changes.push(match source {
            Source::Evicted(_) => {
                is_evicted = true;
                return;
            }
            Source::Zeros => Change::Zero(blocks),
            Source::Raw(data) => Change::Raw { first_block: block, data },
            Source::Stored(location, _) => match location.object {
                ObjectId::LogEntry { .. } => Change::Copy { block, location },
                ObjectId::Segment(_) => Change::Reference { block, location },
            },
        });
    });
    !is_evicted
}
