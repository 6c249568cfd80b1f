//! A release that the next owner stores together with its acquisition. `models/direct-move.pml` is a model of it.
//!
//! That server's CAS replaces this owner's manifest with the successor of the released one, as if both had
//! been stored. So an offer counts as a sent release, and only a CAS with the same ETag can withdraw it.

use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use snapdisk_format::manifest::Manifest;
use snapdisk_records::{
    ManifestCommit, ObjectError, SwapOutcome, VersionUpdate, Versioned, plan_version_update,
};
use tokio::sync::oneshot;

use super::Volume;

/// Unless it is confirmed, the owner stores the release itself.
pub struct ReleaseOffer {
    /// The released manifest, which is not stored, with the ETag of its stored predecessor.
    pub manifest: Versioned<Manifest>,
    confirmation: oneshot::Sender<()>,
}

impl ReleaseOffer {
    /// Call only if [`Volume::has_replaced_commit`] is true for `manifest` on the next owner.
    pub fn confirm_acquisition(self) {
        self.confirmation.send(()).ok();
    }
}

pub struct OfferRecipient {
    pub sender: oneshot::Sender<ReleaseOffer>,
    /// The time from the offer to the owner's own CAS.
    pub timeout: Duration,
}

#[derive(Default)]
pub(super) struct ReleaseOfferState {
    /// That of the release which holds the manifest lock.
    pub recipient: Mutex<Option<OfferRecipient>>,
    replaced_commit_id: OnceLock<u64>,
}

impl Volume {
    pub(crate) fn record_replaced_commit(&self, commit_id: u64) {
        self.0.release_offer.replaced_commit_id.get_or_init(|| commit_id);
    }

    /// Reports whether the acquisition of this epoch is known to have followed the manifest with `commit_id`.
    pub fn has_replaced_commit(&self, commit_id: u64) -> bool {
        self.0.release_offer.replaced_commit_id.get() == Some(&commit_id)
    }

    /// Like [`ManifestCommit::begin_swap`]. A release is first offered to its recipient, if it has one.
    pub(super) async fn offer_or_begin_swap(
        &self,
        commit: &ManifestCommit<'_>,
    ) -> Result<(SwapOutcome<Manifest>, VersionUpdate), ObjectError> {
        let (context, (current, next)) = (&self.0.context, commit.get_manifests());
        let swap = commit.begin_swap(&context.runtime, &context.store);
        let recipient = self.0.release_offer.recipient.lock().take_if(|_| next.owner.is_none());
        let Some(OfferRecipient { sender, timeout }) = recipient else { return swap.await };
        let manifest = Versioned { value: next.clone(), etag: current.etag.clone() };
        let (confirmation, receiver) = oneshot::channel();
        sender.send(ReleaseOffer { manifest: manifest.clone(), confirmation }).ok();
        let confirmation = receiver.shared();
        let store_release = async {
            context.runtime.timeout(timeout, confirmation.clone()).await.ok();
            swap.await
        };
        tokio::select! {
            biased;
            // The ETag has been replaced, so a CAS that this cancels has no further effect.
            Ok(()) = confirmation.clone() => {
                context.runtime.mark_coverage("release_stored_by_next_owner");
                Ok((SwapOutcome::Applied(manifest), plan_version_update(next)))
            }
            result = store_release => result,
        }
    }
}
