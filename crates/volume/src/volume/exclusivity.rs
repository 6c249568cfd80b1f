//! The rules that let another server acquire an attached volume while this one holds its lease.
//!
//! That is possible only while the manifest marks the attachment as exclusive. The lease then covers
//! only the requests of an open gateway link, which are right because the gateway is the one writer
//! and has one link. Every other reply needs a manifest CAS, or a read of the log state.

use super::checkpoint::keep_manifest;
use super::state::State;
use super::{UpdateKind, Volume, VolumeError};

impl Volume {
    /// Returns once any takeover waits for the lease. The caller must hold a plain session.
    pub(super) async fn end_exclusivity(&self) -> Result<(), VolumeError> {
        if self.0.state.read(State::may_be_exclusive) {
            self.0.context.runtime.mark_coverage("exclusivity_ended");
            self.store_exclusivity().await?;
        }
        Ok(())
    }

    /// Runs after a gateway's link has opened, so that its first link waits for no CAS.
    pub(super) fn start_exclusivity(&self) {
        if self.0.state.read(|state| {
            state.is_gateway_connected() && !state.has_plain_session() && !state.may_be_exclusive()
        }) {
            let volume = self.clone();
            self.spawn_until_ended(async move { drop(volume.store_exclusivity().await) });
        }
    }

    /// Every manifest update records the current sessions.
    async fn store_exclusivity(&self) -> Result<(), VolumeError> {
        self.update_manifest(UpdateKind::Metadata, keep_manifest).await.map(drop)
    }
}
