//! The manifest updates that let this server's peer set confirm a volume's replies.

use snapdisk_format::manifest::Manifest;
use snapdisk_log::fence::FencePurpose;

use super::checkpoint::keep_manifest;
use super::state::State;
use super::{UpdateKind, Volume, VolumeError};

impl Volume {
    /// Stores the mark in the background. The store confirms all replies until then.
    pub(super) fn start_marking(&self) {
        let is_markable =
            |state: &State| !state.has_own_mark() && state.get_unfenced_log().is_none();
        if self.0.state.read(is_markable) && self.0.context.request_peer_set() {
            let volume = self.clone();
            self.spawn_until_ended(async move {
                drop(volume.update_manifest(UpdateKind::Metadata, keep_manifest).await);
            });
        }
    }

    /// If `next` ends the attachment, fences the earlier owner that its gateway may still read from.
    pub(super) async fn fence_earlier_owner(&self, next: &Manifest) -> Result<(), VolumeError> {
        if next.ends_attachment(&self.get_manifest())
            && let Some(log) = self.0.state.read(State::get_unfenced_log)
        {
            self.0.context.runtime.mark_coverage("detach_awaited_fence");
            self.0.context.fence_log(log, FencePurpose::AttachmentEnd).await?;
            self.0.state.update(State::release_inherited_mark);
        }
        Ok(())
    }

    /// For a volume whose sessions were opened before the activation of marks.
    pub(crate) fn mark_if_used(&self) {
        if self.0.state.read(State::get_session_count) > 0 {
            self.start_marking();
        }
    }
}
