//! Manifest changes by the owner: checkpoints, edits, compaction and release.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use snapdisk_blockmap::map::Relocation;
use snapdisk_catalog::LOSS_REPLY_DELAY;
use snapdisk_format::keys::get_log_state_key;
use snapdisk_format::manifest::write_loss::Committer;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_log::WritePosition;
use snapdisk_records::{ManifestCommit, SwapOutcome, archive_manifest_requests};
use tokio::sync::oneshot;

use super::checkpoint_upload::CheckpointPlan;
use super::state::{FrozenWrites, State};
use super::{Reply, Volume, VolumeError};
use crate::checkpoint_scheduler::CheckpointClass;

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
            UpdateKind::Checkpoint => {
                let plan = volume.plan_awaited_checkpoint(CheckpointClass::Requested);
                volume.write_planned_checkpoint(plan, edit).await
            }
        })
        .await
    }

    /// Like [`Self::update_manifest`] for metadata, with an edit that `prepare` derives from the manifest.
    /// No checkpoint can intervene, so `prepare` needs a short timeout.
    pub async fn update_locked_manifest<T: Send + 'static, E: Send + 'static, Edit, Preparation>(
        &self,
        prepare: impl FnOnce(&Manifest) -> Preparation + Send + 'static,
    ) -> Result<Result<T, E>, VolumeError>
    where
        Edit: FnOnce(&mut Manifest) -> Result<T, E> + Send + 'static,
        Preparation: Future<Output = Edit> + Send + 'static,
    {
        self.run_serialized(async move |volume| {
            let edit = prepare(&volume.get_manifest()).await;
            volume.swap_manifest(volume.get_manifest().value.clone(), None, edit).await
        })
        .await
    }

    /// Writes a checkpoint that also rewrites the blocks and pages of `relocation`. It fails if the
    /// requests for its segments keep failing outside an outage.
    pub async fn compact(&self, relocation: Relocation) -> Result<(), VolumeError> {
        self.run_serialized(async move |volume| {
            let plan = volume.plan_awaited_checkpoint(CheckpointClass::Requested);
            let object_cache = plan.object_cache.limit_retries();
            let plan = CheckpointPlan { object_cache, relocation, ..plan };
            volume.write_planned_checkpoint(plan, keep_manifest).await.map(drop)
        })
        .await
    }

    /// Saves every applied write, applies `edit` and gives up ownership, all in one CAS. If `edit`
    /// fails, the volume keeps serving. Only the last call of `edit` has an effect.
    pub async fn release<T: Send + 'static, E: Send + 'static>(
        &self,
        kind: ReleaseKind,
        edit: impl Fn(&mut Manifest) -> Result<T, E> + Send + Sync + 'static,
    ) -> Result<Result<T, E>, VolumeError> {
        let edit = move |manifest: &mut Manifest| {
            let output = edit(manifest)?;
            if kind != ReleaseKind::Discard || manifest.state != VolumeState::Ready {
                manifest.remove_owner();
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
                volume.probe_manifest(check, 0).await?;
                volume
                    .run_paused(
                        check,
                        volume.swap_manifest(volume.get_manifest().value.clone(), None, edit),
                    )
                    .await
            }
            _ => {
                if !volume.probe_manifest(check, 0).await? {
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
                volume.wait_unless_log_is_unavailable(lease.wait_until_held()).await?;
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

    /// Reports whether the volume can commit nothing until the shard of its log returns.
    pub fn is_stalled_by_log(&self) -> bool {
        self.0.log.is_stalled.load(Ordering::Relaxed)
    }

    /// Reports whether the shard of the log is down, and the volume is on another one.
    pub(super) fn can_commit_without_log(&self) -> bool {
        *self.0.log.is_unavailable.lock() && !self.is_on_log_shard()
    }

    pub fn is_on_log_shard(&self) -> bool {
        let key = get_log_state_key(self.0.log.get_id());
        self.0.context.store.get_shard_index(&key) == self.0.shard_index
    }

    /// Succeeds once the lease is held or, while the shard of the log is down, the replica set has confirmed.
    pub async fn confirm_ownership(&self) -> Result<(), VolumeError> {
        self.wait_unless_log_is_unavailable(self.get_lease().wait_until_held()).await?;
        if self.get_lease().is_held() {
            return Ok(());
        }
        Box::pin(self.confirm_reply(Reply::ManifestLookup, ())).await?;
        self.0.state.read(State::check_not_ended)
    }

    /// See [`crate::Engine::set_log_unavailable`].
    pub(super) async fn wait_unless_log_is_unavailable<E>(
        &self,
        wait: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let unavailability =
            self.0.log.is_unavailable.wait_until(|it| *it && !self.is_on_log_shard());
        tokio::select! {
            biased;
            result = wait => result,
            () = unavailability => {
                self.0.context.runtime.mark_coverage("manifest_commit_without_lease");
                Ok(())
            }
        }
    }

    /// Uploads all applied writes, then stores the new root together with `edit`. It is for a pause.
    pub(super) async fn write_checkpoint<T, E>(
        &self,
        relocation: Relocation,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let plan = self.plan_awaited_checkpoint(CheckpointClass::Exclusive);
        self.write_planned_checkpoint(CheckpointPlan { relocation, ..plan }, edit).await
    }

    /// Like [`Self::write_checkpoint`], for any class.
    pub(super) async fn write_planned_checkpoint<T, E>(
        &self,
        plan: CheckpointPlan,
        edit: impl FnOnce(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let frozen = self.freeze_writes().await?;
        let mut next = self.get_manifest().value.clone();
        next.root = Box::pin(self.upload_layer(plan, &frozen.layer, &next.root)).await?;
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

    /// Returns the time, in Unix seconds, until which the running checkpoint has the applied writes.
    pub(crate) fn share_freeze_time(&self) -> Arc<parking_lot::Mutex<u64>> {
        self.0.freeze_unix_seconds.clone()
    }

    /// Returns all applied writes, once their bulk segments are in the store.
    pub(super) async fn freeze_writes(&self) -> Result<FrozenWrites, VolumeError> {
        if self.is_replicated() {
            // In a store outage, the upload would hold the memory that evictions have to free.
            self.wait_unless_log_is_unavailable(self.get_lease().wait_until_held()).await?;
        }
        let frozen = self.0.state.update(State::freeze_writes)?;
        *self.0.freeze_unix_seconds.lock() = self.0.context.runtime.get_unix_time().as_secs();
        self.0.state.wait_for_uploads(frozen.end.sequence).await;
        Ok(frozen)
    }

    /// Stores `next` with `edit` applied, or without it if it fails or its pause has been revoked.
    /// `covered` is the end of the frozen writes, if `next` contains them.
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
        let mut manifest = self.get_manifest();
        if output.is_ok() {
            self.fence_earlier_owner(&edited).await?;
            archive_manifest_requests(&context.store, &manifest, &mut edited).await?;
        }
        // Nothing is awaited from here to the CAS.
        if self.0.state.update(State::confirm_pause) && output.is_ok() {
            next = edited;
        }
        let is_release = next.owner.is_none();
        let ends_epoch = is_release || next.is_epoch_complete;
        self.0.state.update(|state| state.record_write_cache(&mut next));
        let may_mark = context.request_peer_set();
        self.0.state.update(|state| state.record_mark(&mut next, may_mark, covered.is_some()));
        if next != manifest.value {
            next.last_write_loss = self.get_last_write_loss();
            self.copy_io_totals(&mut next);
            self.copy_gateway_idle_time(&mut next);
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

pub(super) fn keep_manifest(_: &mut Manifest) -> Result<(), Infallible> {
    Ok(())
}
