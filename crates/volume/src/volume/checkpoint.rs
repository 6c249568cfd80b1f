//! Manifest changes by the owner: checkpoints, edits, compaction and release.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_blockmap::map::{Change, Relocation, write_root};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_catalog::LOSS_REPLY_DELAY;
use snapdisk_format::manifest::write_loss::Committer;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, ObjectId};
use snapdisk_log::WritePosition;
use snapdisk_records::{ManifestCommit, ObjectError, SwapOutcome, archive_manifest_requests};
use snapdisk_runtime::Instant;
use tokio::sync::oneshot;

use super::batch::{Batch, EVICTED_BATCH_POLL_INTERVAL, Source};
use super::overlay::Layer;
use super::state::{FrozenWrites, State};
use super::{Reply, Volume, VolumeError};

/// An exclusive checkpoint pauses the volume once at most this many blocks remain to be written.
pub(super) const MAX_PAUSED_BLOCK_COUNT: u64 = 256;
/// The same with each block of a TRIM counted, since a checkpoint reads the map pages of its range.
const MAX_PAUSED_RANGE_BLOCK_COUNT: u64 = 64 << 10;
const MAX_PREPARATORY_CHECKPOINTS: usize = 2;
/// Lets an exclusive checkpoint complete on a store that is too slow for a continuous lease.
const MAX_PAUSE_INTERRUPTIONS: usize = 2;
const EXTENTS_PER_YIELD: usize = 2048;
/// After this time, which includes its wait for a slot, a checkpoint competes equally with requests
/// for the CPUs. Otherwise its log entries could leave the cache. A paced upload takes half as long.
const MAX_LOW_PRIORITY_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpdateKind {
    /// The root stays as it is.
    Metadata,
    /// The root contains every write that was acknowledged before the call.
    Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleaseKind {
    Always,
    /// Fails while the volume has a session or an attachment, or a connection may yet follow it.
    IfUnused,
    /// Skips the checkpoint, so that it works on a damaged volume. Unless the edit deletes the
    /// volume, it keeps serving.
    Discard,
    /// Like `IfUnused`, but skips the checkpoint, which loses the writes that the root lacks.
    /// Sessions do not count while damage stalls the volume's writes.
    DiscardIfUnused,
}

impl Volume {
    /// Applies `edit` to the manifest. Success proves that the result was stored before any takeover.
    /// The update continues if the call is cancelled.
    pub async fn update_manifest<T: Send + 'static, E: Send + 'static>(
        &self,
        kind: UpdateKind,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E> + Send + 'static,
    ) -> Result<Result<T, E>, VolumeError> {
        self.run_serialized(async move |volume| match kind {
            UpdateKind::Metadata => {
                volume.swap_manifest(volume.get_manifest().value.clone(), None, edit).await
            }
            UpdateKind::Checkpoint if volume.0.state.read(State::is_replay_pending) => {
                Err(VolumeError::ReplayPending)
            }
            UpdateKind::Checkpoint => volume.write_checkpoint(Relocation::default(), edit).await,
        })
        .await
    }

    /// Writes a checkpoint that also rewrites the blocks and pages of `relocation`. It fails if the
    /// requests for its segments keep failing outside an outage.
    pub async fn compact(&self, relocation: Relocation) -> Result<(), VolumeError> {
        self.run_serialized(async move |volume| {
            let object_cache =
                volume.0.context.object_cache.limit_retries().assign_checkpoint(|| true);
            let now = volume.0.context.runtime.now();
            volume
                .write_checkpoint_through(object_cache, now, relocation, keep_manifest)
                .await
                .map(drop)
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
        if kind != ReleaseKind::Discard {
            let volume = self.clone();
            self.0
                .context
                .runtime
                .spawn_detached(async move { volume.0.reader.save_working_set().await });
        }
        self.commit_release(kind, |_| false, edit).await
    }

    /// Like [`Self::release`] with [`ReleaseKind::IfUnused`], for an `edit` that deletes the volume.
    pub(crate) async fn delete_if_unused<T: Send + 'static, E: Send + 'static>(
        &self,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E> + Send + 'static,
    ) -> Result<Result<T, E>, VolumeError> {
        self.commit_release(ReleaseKind::IfUnused, |it| it.snapshots.is_empty(), edit).await
    }

    /// `yields_tombstone` states whether a successful `edit` makes the given manifest a tombstone.
    async fn commit_release<T: Send + 'static, E: Send + 'static>(
        &self,
        kind: ReleaseKind,
        yields_tombstone: fn(&Manifest) -> bool,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E> + Send + 'static,
    ) -> Result<Result<T, E>, VolumeError> {
        let edit = move |manifest: &mut Manifest| {
            let output = edit(manifest)?;
            if kind != ReleaseKind::Discard || manifest.state != VolumeState::Ready {
                manifest.remove_owner();
            }
            Ok(output)
        };
        let check = move |state: &State| match kind {
            ReleaseKind::DiscardIfUnused
                if state.is_stalled_by_damage() && state.get_manifest().attachment.is_none() =>
            {
                Ok(())
            }
            ReleaseKind::IfUnused | ReleaseKind::DiscardIfUnused
                if state.get_session_count() > 0 || state.get_manifest().attachment.is_some() =>
            {
                Err(VolumeError::InUse)
            }
            ReleaseKind::IfUnused | ReleaseKind::DiscardIfUnused => {
                state.connections.check_absent_connections(|_| true)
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
                if !yields_tombstone(&volume.get_manifest()) {
                    volume.repair_manifest().await?;
                }
                volume.checkpoint_exclusively(check, edit).await
            }
        })
        .await
    }

    /// Runs `operation` under the manifest lock, in a task of its own: an abandoned CAS could still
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
            let lease = volume.get_lease();
            let run = async {
                let lock = volume.0.manifest_lock.lock().await;
                volume.0.state.read(State::check_not_ended)?;
                let Manifest { version, last_write_loss, .. } = volume.get_manifest().value;
                let result = operation(volume.clone()).await;
                let copies = std::mem::take(&mut *volume.0.snapshot_copies.lock());
                futures::future::join_all(copies).await;
                let loss = volume.get_manifest().last_write_loss;
                if loss.has_ended_attachment && loss.get_id() != last_write_loss.get_id() {
                    volume.0.context.runtime.sleep(LOSS_REPLY_DELAY).await;
                }
                // Without a CAS, the result may rest on a replaced manifest.
                if result.is_ok() && volume.get_manifest().version != version {
                    volume.wait_unless_log_is_unavailable(lease.wait_until_held()).await?;
                    return result;
                }
                // The wait can last for a whole outage of the log's shard, and must not block a release.
                drop(lock);
                lease.wait_until_held().await?;
                volume.confirm_reply(Reply::ManifestLookup, result).await?
            };
            tokio::select! {
                biased;
                () = lease.wait_until_fenced() => {}
                result = run => drop(sender.send(result)),
            }
        });
        receiver.await.unwrap_or(Err(VolumeError::Fenced))
    }

    /// Stores `edit` with a checkpoint that no write can follow until the outcome is known.
    pub(super) async fn checkpoint_exclusively<T, E>(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        mut edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let mut interruption_count = 0;
        loop {
            self.write_preparatory_checkpoints(&check).await?;
            // Either the CAS takes the edit, or a store outage withdraws it and ends the pause.
            let (pending_edit, mut withdrawn_edit) = (Mutex::new(Some(edit)), None);
            let apply_edit = |manifest: &mut Manifest| {
                pending_edit.lock().take().map(|edit| edit(manifest)).transpose()
            };
            let is_interruptible =
                self.is_replicated() && interruption_count < MAX_PAUSE_INTERRUPTIONS;
            let update = async {
                let mut checkpoint = pin!(self.write_checkpoint(Relocation::default(), apply_edit));
                tokio::select! {
                    biased;
                    result = &mut checkpoint => return result,
                    () = self.wait_for_store_outage(), if is_interruptible => {}
                }
                withdrawn_edit = pending_edit.lock().take();
                if withdrawn_edit.is_some() {
                    self.0.context.runtime.mark_coverage("pause_interrupted");
                    self.0.state.update(State::resume_requests);
                }
                checkpoint.await
            };
            if let Some(result) = self.run_paused(&check, update).await?.transpose() {
                return Ok(result);
            }
            edit = withdrawn_edit.expect("an edit without a result has been withdrawn");
            interruption_count += 1;
        }
    }

    /// Reduces the writes that a checkpoint has to upload during a pause.
    async fn write_preparatory_checkpoints(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
    ) -> Result<(), VolumeError> {
        for _ in 0..MAX_PREPARATORY_CHECKPOINTS {
            let dirty_block_count = self.get_status().dirty_block_count;
            let has_large_range = |state: &State| {
                let all_blocks = BlockIndex(0)..BlockIndex::MAX;
                state.get_overlay().limit_range(all_blocks.clone(), MAX_PAUSED_RANGE_BLOCK_COUNT)
                    != all_blocks
            };
            if dirty_block_count <= MAX_PAUSED_BLOCK_COUNT && !self.0.state.read(has_large_range) {
                break;
            }
            self.0.state.read(&check)?;
            let Ok(()) = self.write_checkpoint(Relocation::default(), keep_manifest).await?;
        }
        Ok(())
    }

    /// See [`crate::Engine::set_log_unavailable`].
    async fn wait_unless_log_is_unavailable<E>(
        &self,
        wait: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let unavailability = self.0.log.is_unavailable.wait_until(|it| *it);
        tokio::select! {
            biased;
            result = wait => result,
            () = unavailability => {
                self.0.context.runtime.mark_coverage("manifest_commit_without_lease");
                Ok(())
            }
        }
    }

    pub(super) async fn run_paused<T>(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        update: impl Future<Output = Result<T, VolumeError>>,
    ) -> Result<T, VolumeError> {
        // A pause without the lease would only delay requests that could be applied meanwhile.
        // So would one whose checkpoint waits for evicted batches.
        self.wait_unless_log_is_unavailable(self.0.log.wait_for_outage_recovery()).await?;
        self.0.state.update(|state| {
            state.check_not_ended()?;
            check(state).map(|()| state.pause_requests())
        })?;
        let result = update.await;
        // After `Fenced` the CAS may have been applied, so nothing more may be served.
        if !matches!(result, Err(VolumeError::Fenced)) {
            self.0.state.update(State::resume_requests);
        }
        result
    }

    /// Uploads all applied writes, then stores the new root together with `edit`.
    pub(super) async fn write_checkpoint<T, E>(
        &self,
        relocation: Relocation,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let object_cache = self.0.context.object_cache.assign_checkpoint(|| true);
        self.write_checkpoint_through(object_cache, self.0.context.runtime.now(), relocation, edit)
            .await
    }

    /// Like [`Self::write_checkpoint`], with a view of the object cache for the uploads.
    pub(super) async fn write_checkpoint_through<T, E>(
        &self,
        object_cache: ObjectCache,
        queued_at: Instant,
        relocation: Relocation,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let frozen = self.freeze_writes().await?;
        let mut next = self.get_manifest().value.clone();
        let upload = self.clone().upload_layer(
            object_cache,
            frozen.layer.clone(),
            next.root.clone(),
            relocation,
        );
        let deadline = queued_at + MAX_LOW_PRIORITY_DURATION;
        next.root = self.0.context.runtime.spawn_background_until(deadline, upload).await?;
        next.spill = None;
        next.replay.clear();
        self.0.state.read(|state| {
            next.watermark = state.compute_watermark();
            state.record_coverage(&mut next, frozen.end);
        });
        let result = self.swap_manifest(next, Some(frozen.end), edit).await;
        // Freeing a large layer takes milliseconds.
        self.0.context.runtime.spawn_background(async move { drop(frozen.layer) }).forget();
        result
    }

    /// Returns all applied writes, once their bulk segments are in the store.
    pub(super) async fn freeze_writes(&self) -> Result<FrozenWrites, VolumeError> {
        if self.is_replicated() {
            // In a store outage, the upload would hold the memory that evictions have to free.
            self.get_lease().wait_until_held().await?;
        }
        let frozen = self.0.state.update(State::freeze_writes)?;
        self.0.state.wait_for_uploads(frozen.end.sequence).await;
        Ok(frozen)
    }

    async fn upload_layer(
        self,
        object_cache: ObjectCache,
        layer: Arc<Layer>,
        base: Root,
        relocation: Relocation,
    ) -> Result<Root, ObjectError> {
        let changes = self.list_changes(&layer).await;
        let allocate_segment = || self.0.state.update(State::allocate_segment);
        // The compaction of an unused volume must not evict what the clients of others read.
        let is_cached = relocation.items.is_empty() || self.get_status().session_count > 0;
        let object_cache = object_cache.set_upload_caching(is_cached);
        write_root(&object_cache, &base, changes, &relocation, &allocate_segment).await
    }

    pub(super) async fn list_changes(&self, layer: &Layer) -> Vec<Change> {
        let mut changes = Vec::new();
        for (position, (extent, batch)) in (1..).zip(layer.iterate_extents()) {
            // An evicted batch is copied from its entry, once that is stored.
            while !append_changes(&mut changes, batch, extent.clone()) {
                self.0.context.runtime.sleep(EVICTED_BATCH_POLL_INTERVAL).await;
            }
            if position % EXTENTS_PER_YIELD == 0 {
                self.0.context.runtime.yield_now().await;
            }
        }
        changes
    }

    /// Stores `next` with `edit` applied, or without it if it fails. `covered` is the end of the
    /// frozen writes, if `next` contains them.
    pub(super) async fn swap_manifest<T, E>(
        &self,
        mut next: Manifest,
        covered: Option<WritePosition>,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let context = &self.0.context;
        let (runtime, lease) = (&context.runtime, self.get_lease());
        self.wait_unless_log_is_unavailable(lease.wait_until_held()).await?;
        let mut edited = next.clone();
        let output = edit(&mut edited);
        if output.is_ok() {
            next = edited;
        }
        self.fence_earlier_owner(&next).await?;
        let is_release = next.owner.is_none();
        let ends_epoch = is_release || next.is_epoch_complete;
        let mut manifest = self.get_manifest();
        archive_manifest_requests(&context.store, &manifest, &mut next).await?;
        self.0.state.update(|state| state.record_write_cache(&mut next));
        let may_mark = context.request_peer_set();
        self.0.state.update(|state| state.record_mark(&mut next, may_mark, covered.is_some()));
        if next != manifest.value {
            next.last_write_loss = self.get_last_write_loss();
            self.copy_io_totals(&mut next);
            // A handover without a checkpoint requires that all applied writes are durable.
            let is_handover = next.clean_ends.last_handover != manifest.clean_ends.last_handover;
            let saves_all_writes =
                (covered.is_some() || is_handover) && !self.0.state.read(State::is_replay_pending);
            let is_stopping = context.is_stopping.load(Ordering::Relaxed);
            self.0.state.read(|state| state.record_connections(&mut next, is_stopping));
            let committer = Committer::Owner { saves_all_writes };
            let commit = ManifestCommit::prepare(&manifest, next, runtime.random_u64(), committer)?;
            let (_, next) = commit.get_manifests();
            match self.store_manifest(&commit).await? {
                SwapOutcome::Applied(stored) => manifest = Arc::new(stored),
                // Only a takeover or this release lets another server write a newer manifest.
                SwapOutcome::Superseded(stored) if is_release && stored.version > next.version => {
                    manifest = Arc::new(self.confirm_reply(Reply::ManifestLookup, stored).await?);
                    runtime.mark_coverage("release_superseded");
                }
                SwapOutcome::Superseded(stored) => {
                    tracing::warn!(volume = %self.0.id, epoch = %stored.epoch, "another server has taken over a volume");
                    runtime.mark_coverage("fenced_by_manifest");
                    lease.fence();
                    return Err(VolumeError::Fenced);
                }
            }
            context.counters.checkpoints.add(covered.is_some().into());
        }
        if is_release {
            self.unregister();
        }
        let buffers = self.0.state.update(|state| {
            let buffers = ends_epoch.then(|| state.end_epoch(VolumeError::Released));
            state.adopt_manifest(manifest, covered, runtime.now());
            buffers
        });
        drop(buffers);
        Ok(output)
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
            Source::Raw(data) => {
                Change::Raw { first_block: block, data, key: batch.get_key().cloned() }
            }
            Source::Stored(location, _) => match location.object {
                ObjectId::LogEntry { .. } => Change::Copy { block, location },
                ObjectId::Segment(_) => Change::Reference { block, location },
            },
        });
    });
    !is_evicted
}

pub(super) fn keep_manifest(_: &mut Manifest) -> Result<(), Infallible> {
    Ok(())
}
