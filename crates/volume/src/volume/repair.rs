//! The owner's writes of a manifest that the store may have corrupted or lost.

use std::convert::Infallible;

use snapdisk_catalog::DISCARDED_EPOCH;
use snapdisk_format::keys::get_manifest_key;
use snapdisk_format::manifest::Manifest;
use snapdisk_log::{repair_owned_record, retry_write};
use snapdisk_records::{SwapOutcome, Versioned, find_record_damage, replace_record};

use super::{Volume, VolumeError};

impl Volume {
    pub(crate) fn require_damage_proofs(&self) -> impl Drop + Send + use<> {
        self.0.context.object_cache.require_damage_proofs()
    }

    /// Replaces the manifest `current`, or a damaged one, by `next`.
    pub(super) async fn store_manifest(
        &self,
        current: &Versioned<Manifest>,
        next: &Manifest,
    ) -> Result<SwapOutcome<Manifest>, VolumeError> {
        let context = &self.0.context;
        let key = &get_manifest_key(self.0.id);
        let swap = || async {
            match replace_record(&context.runtime, &context.store, key, current, next.clone()).await
            {
                // A release may have been applied, and then the damaged version is the next owner's.
                Err(error) if error.is_damage() && next.owner.is_some() => {
                    repair_owned_record(&self.0.log, key, next.clone()).await?.ok_or(error)
                }
                result => result,
            }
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

    /// Replaces a damaged manifest before a release, which cannot do so. Needs the manifest lock.
    pub(super) async fn repair_manifest(&self) -> Result<(), VolumeError> {
        let context = &self.0.context;
        let key = get_manifest_key(self.0.id);
        if find_record_damage::<Manifest>(&context.store, &key).await?.is_some() {
            let force_write = |manifest: &mut Manifest| {
                manifest.commit_id = context.runtime.random_u64();
                Ok::<_, Infallible>(())
            };
            let Ok(()) =
                self.swap_manifest(self.get_manifest().value.clone(), None, force_write).await?;
        }
        Ok(())
    }
}
