//! The owner's writes of a manifest that the store may have corrupted or lost.

use std::convert::Infallible;

use snapdisk_catalog::DISCARDED_EPOCH;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_log::{repair_owned_record, retry_write};
use snapdisk_records::{
    ManifestCommit, SwapOutcome, advance_version_record, attempt_snapshot_copy, find_record_damage,
    have_equal_snapshots,
};

use super::state::State;
use super::{Volume, VolumeError};

impl Volume {
    pub(crate) fn require_damage_proofs(&self) -> impl Drop + Send + use<> {
        self.0.context.object_cache.require_damage_proofs()
    }

    /// Stores `commit`, even if the stored manifest has been damaged since it was read.
    pub(super) async fn store_manifest(
        &self,
        commit: &ManifestCommit<'_>,
    ) -> Result<SwapOutcome<Manifest>, VolumeError> {
        let (current, next) = commit.get_manifests();
        if next.owner.is_none() {
            self.0.state.update(State::record_sent_release);
        }
        let context = &self.0.context;
        let key = &get_manifest_key(self.0.id);
        let swap = || async {
            let (outcome, update) = match Box::pin(self.offer_or_begin_swap(commit)).await {
                // A release may have been applied, and then the damaged version is the next owner's.
                Err(error) if error.is_damage() && next.owner.is_some() => {
                    let outcome = repair_owned_record(&self.0.log, key, next.clone()).await?;
                    let outcome = outcome.ok_or(error)?;
                    self.start_snapshot_copy(current, &outcome);
                    if let SwapOutcome::Applied(stored) = &outcome {
                        advance_version_record(&context.store, stored).await?;
                    }
                    return Ok(outcome);
                }
                result => result?,
            };
            self.start_snapshot_copy(current, &outcome);
            // The release may have been applied, and its successor's writer may have crashed.
            if let SwapOutcome::Superseded(stored) = &outcome
                && next.owner.is_none()
            {
                advance_version_record(&context.store, stored).await?;
            }
            // Connected clients are paused until the next acquisition, so only the log's trim point
            // waits for the version record.
            if next.owner.is_none()
                && next.state == VolumeState::Ready
                && self.get_status().session_count > 0
            {
                let hold = self.0.log.trim_holds.hold_needed_entries(&*self.0);
                let pending_version = context.start_version_update(update);
                context.runtime.spawn_detached(async move {
                    pending_version.await.ok();
                    drop(hold);
                });
            } else {
                Box::pin(update.save_version(&context.store)).await?;
            }
            Ok::<_, snapdisk_records::ObjectError>(outcome)
        };
        match retry_write(&context.runtime, swap).await {
            // The deletion of a damaged volume is no takeover, so the other volumes continue.
            SwapOutcome::Superseded(stored) if stored.epoch == DISCARDED_EPOCH => {
                context.runtime.mark_coverage("owned_volume_discarded");
                self.unregister();
                self.end_epoch(VolumeError::Fenced);
                Err(VolumeError::Fenced)
            }
            outcome => Ok(outcome),
        }
    }

    /// The copy overlaps the update of the version record, and does not delay the volume's requests.
    fn start_snapshot_copy(&self, previous: &Manifest, outcome: &SwapOutcome<Manifest>) {
        let (SwapOutcome::Applied(stored) | SwapOutcome::Superseded(stored)) = outcome;
        if !have_equal_snapshots(previous, stored) {
            let (store, stored) = (self.0.context.store.clone(), stored.value.clone());
            let copy = async move { attempt_snapshot_copy(&store, &stored).await };
            self.0.snapshot_copies.lock().push(self.0.context.runtime.spawn(copy));
        }
    }

    /// Does nothing if the stored manifest is intact, or if a release is sent. That release waits for the end
    /// of the damage with the manifest lock, and the volume serves no request after it.
    pub async fn repair_damaged_manifest(&self) -> Result<(), VolumeError> {
        if self.0.state.read(State::is_release_sent) {
            return Ok(());
        }
        self.run_serialized(async |volume| volume.repair_manifest().await).await
    }

    /// Replaces a damaged manifest before a release, which cannot do so. Needs the manifest lock.
    pub(super) async fn repair_manifest(&self) -> Result<(), VolumeError> {
        let context = &self.0.context;
        let key = get_manifest_key(self.0.id);
        if find_record_damage::<Manifest>(&context.store, &key).await?.is_some() {
            self.rewrite_manifest().await?;
        }
        Ok(())
    }

    /// Stores the manifest although it is unchanged, which also repairs it. Needs the manifest lock.
    pub(super) async fn rewrite_manifest(&self) -> Result<(), VolumeError> {
        let force_write = |manifest: &mut Manifest| {
            manifest.commit_id = self.0.context.runtime.random_u64();
            Ok::<_, Infallible>(())
        };
        let Ok(()) =
            self.swap_manifest(self.get_manifest().value.clone(), None, force_write).await?;
        Ok(())
    }
}
