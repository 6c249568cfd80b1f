//! Manifest changes by the owner: checkpoints, edits, compaction and release.

use std::convert::Infallible;
use std::sync::Arc;

use snapdisk_blockmap::map::{Change, Relocation, write_root};
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::root::Root;
use snapdisk_format::{ObjectId, SegmentPosition};
use snapdisk_records::{ObjectError, SwapOutcome};
use tokio::sync::oneshot;

use super::batch::Source;
use super::overlay::Layer;
use super::state::{Phase, Position, State};
use super::{Volume, VolumeError};
use crate::context::Context;

/// An exclusive commit pauses the volume once at most this many blocks remain to be written.
const MAX_PAUSED_BLOCK_COUNT: u64 = 256;
const MAX_PREPARATORY_CHECKPOINTS: usize = 2;
const EXTENTS_PER_YIELD: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitKind {
    /// The root stays as it is.
    Metadata,
    /// The root contains every write that was acknowledged before the call.
    Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleaseKind {
    Always,
    /// Fails while the volume has a session or an attachment.
    IfUnused,
    /// Skips the checkpoint, so that it works on a damaged volume. Unless the edit deletes the
    /// volume, it keeps serving.
    Discard,
    /// Like `IfUnused`, but skips the checkpoint, which loses the writes that the root lacks.
    /// Sessions do not count while damage stalls the volume's writes.
    DiscardIfUnused,
}

/// The writes that a checkpoint contains.
pub(super) struct Cut {
    pub layer: Arc<Layer>,
    pub end: Position,
}

impl Cut {
    pub fn record_position(&self, state: &State, manifest: &mut Manifest) {
        manifest.covered_sequence = self.end.sequence;
        if let (Some(attachment), Some(position)) = (&mut manifest.attachment, self.end.gateway) {
            attachment.position = position;
            attachment.is_replay_pending = state.is_replay_pending;
        }
    }
}

impl Volume {
    /// Applies `edit` to the manifest. Success proves that the result was stored under the lease.
    /// The commit continues if the call is cancelled.
    pub async fn commit<T: Send + 'static, E: Send + 'static>(
        &self,
        kind: CommitKind,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E> + Send + 'static,
    ) -> Result<Result<T, E>, VolumeError> {
        self.run_serialized(async move |volume| match kind {
            CommitKind::Metadata => {
                volume.swap_manifest(volume.get_manifest().value.clone(), None, edit).await
            }
            CommitKind::Checkpoint if volume.0.state.lock().is_replay_pending => {
                Err(VolumeError::ReplayPending)
            }
            CommitKind::Checkpoint => volume.write_checkpoint(Relocation::default(), edit).await,
        })
        .await
    }

    /// Commits a checkpoint that also rewrites the blocks and pages of `relocation`.
    pub async fn compact(&self, relocation: Relocation) -> Result<(), VolumeError> {
        self.run_serialized(async move |volume| {
            volume.write_checkpoint(relocation, keep_manifest).await.map(drop)
        })
        .await
    }

    /// Saves every applied write, applies `edit` and gives up ownership, all in one CAS. If `edit`
    /// fails, the volume keeps serving.
    pub async fn release<T: Send + 'static, E: Send + 'static>(
        &self,
        kind: ReleaseKind,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E> + Send + 'static,
    ) -> Result<Result<T, E>, VolumeError> {
        let edit = move |manifest: &mut Manifest| {
            let output = edit(manifest)?;
            if kind != ReleaseKind::Discard || manifest.state != VolumeState::Ready {
                manifest.owner = None;
                manifest.replay.clear();
                manifest.spill = None;
            }
            Ok(output)
        };
        if kind != ReleaseKind::Discard {
            let volume = self.clone();
            self.0
                .context
                .runtime
                .spawn_detached(async move { volume.0.reader.save_working_set().await });
        }
        let check = move |state: &State| match kind {
            ReleaseKind::DiscardIfUnused
                if state.is_stalled_by_damage() && state.manifest.attachment.is_none() =>
            {
                Ok(())
            }
            ReleaseKind::IfUnused | ReleaseKind::DiscardIfUnused
                if state.users.session_count > 0 || state.manifest.attachment.is_some() =>
            {
                Err(VolumeError::InUse)
            }
            _ => Ok(()),
        };
        self.run_serialized(async move |volume| match kind {
            ReleaseKind::Discard | ReleaseKind::DiscardIfUnused => {
                volume
                    .run_paused(
                        check,
                        volume.swap_manifest(volume.get_manifest().value.clone(), None, edit),
                    )
                    .await
            }
            _ => {
                volume.repair_manifest().await?;
                volume.commit_exclusively(check, edit).await
            }
        })
        .await
    }

    /// Runs `operation` under the commit lock, in a task of its own: an abandoned CAS could still
    /// be applied, and would leave the volume's state behind the manifest.
    pub(super) async fn run_serialized<
        T: Send + 'static,
        F: Future<Output = Result<T, VolumeError>> + Send,
    >(
        &self,
        operation: impl FnOnce(Volume) -> F + Send + 'static,
    ) -> Result<T, VolumeError> {
        let (sender, receiver) = oneshot::channel();
        let volume = self.clone();
        self.0.context.runtime.spawn_detached(async move {
            let lease = &volume.0.context.lease;
            let run = async {
                let _lock = volume.0.commit_lock.lock().await;
                volume.0.state.lock().check_not_ended()?;
                let result = operation(volume.clone()).await;
                // A refusal needs the lease too, since it may rest on a replaced manifest.
                lease.wait_until_held().await?;
                result
            };
            tokio::select! {
                biased;
                () = lease.wait_until_fenced() => {}
                result = run => drop(sender.send(result)),
            }
        });
        receiver.await.unwrap_or(Err(VolumeError::Fenced))
    }

    /// Commits `edit` with a checkpoint that no write can follow until the outcome is known.
    pub(super) async fn commit_exclusively<T, E>(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        for _ in 0..MAX_PREPARATORY_CHECKPOINTS {
            let dirty_block_count = self.get_status().dirty_block_count;
            if dirty_block_count <= MAX_PAUSED_BLOCK_COUNT {
                break;
            }
            check(&self.0.state.lock())?;
            let Ok(()) = self.write_checkpoint(Relocation::default(), keep_manifest).await?;
        }
        self.run_paused(check, self.write_checkpoint(Relocation::default(), edit)).await
    }

    pub(super) async fn run_paused<T>(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        commit: impl Future<Output = Result<T, VolumeError>>,
    ) -> Result<T, VolumeError> {
        // A pause without the lease would only hold up requests that could be applied meanwhile.
        self.0.context.lease.wait_until_held().await?;
        {
            let mut state = self.0.state.lock();
            state.check_not_ended().and_then(|()| check(&state))?;
            state.phase = Phase::Paused;
        }
        let result = commit.await;
        // After `Fenced` the CAS may have been applied, so nothing more may be served.
        if !matches!(result, Err(VolumeError::Fenced)) {
            self.0.state.update(|state| {
                if state.phase == Phase::Paused {
                    state.phase = Phase::Serving;
                }
            });
        }
        result
    }

    /// Uploads all applied writes, then commits the new root together with `edit`.
    pub(super) async fn write_checkpoint<T, E>(
        &self,
        relocation: Relocation,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let cut = self.cut_writes().await?;
        let mut next = self.get_manifest().value.clone();
        let upload = self.clone().upload_layer(cut.layer.clone(), next.root.clone(), relocation);
        next.root = self.0.context.runtime.spawn_background(upload).await?;
        next.spill = None;
        next.replay.clear();
        {
            let state = self.0.state.lock();
            // Of the allocated segments, only the bulk batches after the cut and those of an
            // allocator can still be referenced.
            let held = state.allocator_sequences.iter().chain(&state.dirty.first_segment_sequence);
            let sequence = held.copied().min().unwrap_or(state.next_segment_sequence);
            next.watermark = SegmentPosition { epoch: self.0.epoch, sequence };
            cut.record_position(&state, &mut next);
        }
        let result = self.swap_manifest(next, Some(cut.end), edit).await;
        // Freeing a large layer takes milliseconds.
        self.0.context.runtime.spawn_background(async move { drop(cut.layer) }).forget();
        result
    }

    /// Returns all applied writes, once their bulk segments are in the store.
    pub(super) async fn cut_writes(&self) -> Result<Cut, VolumeError> {
        let cut = self.freeze_writes()?;
        self.0.state.wait_until(|state| !state.is_uploading(cut.end.sequence)).await;
        Ok(cut)
    }

    fn freeze_writes(&self) -> Result<Cut, VolumeError> {
        let mut state = self.0.state.lock();
        state.check_not_ended()?;
        // The batch still goes through the log, which must have no gap if the checkpoint fails.
        self.close_batch(&mut state);
        self.advance_pipeline(&mut state);
        state.frozen_block_count += std::mem::take(&mut state.dirty).block_count;
        Ok(Cut { layer: state.overlay.freeze(), end: state.applied })
    }

    async fn upload_layer(
        self,
        layer: Arc<Layer>,
        base: Root,
        relocation: Relocation,
    ) -> Result<Root, ObjectError> {
        let changes = self.list_changes(&layer).await;
        let allocate_segment = || self.allocate_segment(&mut self.0.state.lock());
        // The compaction of an unused volume must not evict what the clients of others read.
        let is_cached = relocation.items.is_empty() || self.get_status().session_count > 0;
        let object_cache = self.0.context.object_cache.set_upload_caching(is_cached);
        write_root(&object_cache, &base, changes, &relocation, &allocate_segment).await
    }

    pub(super) async fn list_changes(&self, layer: &Layer) -> Vec<Change> {
        let mut changes = Vec::new();
        for (position, (extent, batch)) in (1..).zip(layer.iterate_extents()) {
            batch.visit_sources(extent, &mut |blocks, source| {
                let block = blocks.start;
                changes.push(match source {
                    Source::Zeros => Change::Zero(blocks),
                    Source::Raw(data) => Change::Raw { first_block: block, data },
                    Source::Stored(location, _) => match location.object {
                        ObjectId::LogEntry { .. } => Change::Copy { block, location },
                        ObjectId::Segment(_) => Change::Reference { block, location },
                    },
                });
            });
            if position % EXTENTS_PER_YIELD == 0 {
                self.0.context.runtime.yield_now().await;
            }
        }
        changes
    }

    /// Stores `next` with `edit` applied, or without it if it fails. `covered` is the cut in `next`.
    pub(super) async fn swap_manifest<T, E>(
        &self,
        mut next: Manifest,
        covered: Option<Position>,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let context = &self.0.context;
        let Context { runtime, lease, .. } = &**context;
        lease.wait_until_held().await?;
        let mut edited = next.clone();
        let output = edit(&mut edited);
        if output.is_ok() {
            next = edited;
        }
        let is_release = next.owner.is_none();
        let mut manifest = self.get_manifest();
        if next != manifest.value {
            next.version += 1;
            next.commit_id = runtime.random_u64();
            {
                let state = self.0.state.lock();
                next.last_write_loss.add_age(runtime.now() - state.manifest_stored_at);
                next.record_write_loss(&manifest, covered.is_some() && !state.is_replay_pending);
            }
            match self.store_manifest(&manifest, &next).await? {
                SwapOutcome::Applied(stored) => manifest = Arc::new(stored),
                // Only a takeover or this release lets another server write a newer manifest, and
                // the lease rules out a takeover.
                SwapOutcome::Superseded(stored) if is_release && stored.version > next.version => {
                    lease.wait_until_held().await?;
                    runtime.mark_coverage("release_superseded");
                    manifest = Arc::new(stored);
                }
                SwapOutcome::Superseded(stored) => {
                    tracing::warn!(volume = %self.0.id, epoch = %stored.epoch, "another server has taken over a volume");
                    runtime.mark_coverage("fenced_by_manifest");
                    lease.fence();
                    return Err(VolumeError::Fenced);
                }
            }
            self.0.state.lock().manifest_stored_at = runtime.now();
            context.counters.checkpoints.add(covered.is_some().into());
        }
        if is_release {
            context.volumes.lock().remove(&self.0.id);
        }
        self.0.state.update(|state| {
            if let Some(covered) = covered {
                state.advance_durable(covered);
                state.needed_entries.retain(|&(_, last_sequence)| last_sequence > covered.sequence);
                if manifest.spill.is_none() {
                    state.overlay.remove_frozen();
                    state.frozen_block_count = 0;
                    state.retained_entries.clear();
                }
            }
            state.manifest = manifest;
            if !is_release {
                state.adopt_attachment();
            }
        });
        self.0.durability_changed.notify_waiters();
        if is_release {
            self.end(VolumeError::Released);
        }
        Ok(output)
    }
}

pub(super) fn keep_manifest(_: &mut Manifest) -> Result<(), Infallible> {
    Ok(())
}
