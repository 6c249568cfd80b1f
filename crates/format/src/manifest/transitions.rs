//! The changes of a manifest's tokens, owner and state.

use super::{Attachment, Incarnation, Manifest, VolumeState};
use crate::root::Root;
use crate::{Epoch, ExportToken};

impl Manifest {
    /// Ends the plain connections and the export `NAME+TOKEN`. A gateway's export name stays valid.
    pub fn revoke_export_token(&mut self, new_token: ExportToken) {
        self.token = new_token;
        self.connections.clear();
    }

    /// Prevents every earlier client from reconnecting, including those of a gateway and of `NAME`.
    pub fn revoke_all_tokens(&mut self, new_token: ExportToken) {
        self.revoke_export_token(new_token);
        self.gateway_token = Some(new_token);
    }

    /// Returns the ended attachment. `is_detach_clean` states that its gateway has saved all writes.
    pub fn replace_attachment(
        &mut self,
        attachment: Option<Attachment>,
        is_detach_clean: bool,
        new_token: ExportToken,
    ) -> Option<Attachment> {
        match self.attachment {
            Some(_) if !is_detach_clean => self.revoke_all_tokens(new_token),
            _ => self.revoke_export_token(new_token),
        }
        self.expired_attachment = None;
        std::mem::replace(&mut self.attachment, attachment)
    }

    /// Records that the writes in the failed owner's memory are lost, unless a gateway resends them.
    pub fn abandon_write_cache(&mut self, new_token: ExportToken) {
        self.revoke_export_token(new_token);
        if let Some(attachment) = &mut self.attachment {
            attachment.is_replay_pending = true;
        }
    }

    /// If the epoch overflows, [`Self::check_transition`] refuses the result.
    pub fn start_epoch(&mut self, owner: Incarnation) {
        self.epoch = Epoch(self.epoch.0.wrapping_add(1));
        self.is_epoch_complete = false;
        self.owner = Some(owner);
    }

    /// Discards the writes that `root` lacks.
    pub fn remove_owner(&mut self) {
        self.owner = None;
        self.replay.clear();
        self.spill = None;
    }

    pub fn finish_creation(&mut self, request_id: u64) {
        self.state = VolumeState::Ready;
        self.creation_request_id = Some(request_id);
    }

    /// Ends a volume that has no root.
    #[must_use]
    pub fn into_tombstone(self) -> Self {
        Self { state: VolumeState::Tombstone, ..self }
    }

    /// Removes the head and retires all snapshots.
    pub fn delete_volume(&mut self, is_forced: bool) {
        self.snapshots.iter_mut().for_each(|snapshot| snapshot.is_retired = true);
        self.state = VolumeState::Deleted;
        self.is_deletion_forced = is_forced && !self.snapshots.is_empty();
        self.root = Root::default();
        self.attachment = None;
        self.mark_tombstone_if_rootless();
    }

    pub fn mark_tombstone_if_rootless(&mut self) {
        if self.state == VolumeState::Deleted && self.snapshots.is_empty() {
            self.state = VolumeState::Tombstone;
        }
    }
}
