//! The start and end of a gateway's exclusive use of a volume.

use std::convert::Infallible;

use snapdisk_format::manifest::{Attachment, GatewayPosition, Manifest};
use snapdisk_format::{AttachmentId, ExportToken};

use super::state::State;
use super::{Volume, VolumeError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DetachKind {
    /// By the gateway itself, once the volume has all its writes.
    Clean(AttachmentId),
    /// Ends this attachment, whose gateway may hold writes that the volume lacks.
    Forced(AttachmentId),
}

impl Volume {
    /// Starts an attachment, and succeeds without an effect if it is the current one.
    ///
    /// An attachment changes the token, so `expected_token` keeps a delayed duplicate of this call
    /// from reviving one that has ended. `force` displaces a gateway or plain writers.
    pub async fn attach(
        &self,
        id: AttachmentId,
        holder: String,
        expected_token: ExportToken,
        force: bool,
    ) -> Result<(), VolumeError> {
        let check = move |state: &State| match &state.manifest.attachment {
            Some(current) if !force => {
                Err(VolumeError::Attached { holder: current.holder.clone() })
            }
            _ if state.manifest.token != expected_token => Err(VolumeError::TokenMismatch),
            _ if state.users.writer_count > 0 && !force => Err(VolumeError::InUse),
            _ => Ok(()),
        };
        self.run_serialized(async move |volume| {
            if volume.is_attached(id) {
                return Ok(());
            }
            let position = GatewayPosition { attachment: id, write_number: 0 };
            volume
                .replace_attachment(
                    check,
                    Some(Attachment { position, holder, is_replay_pending: false }),
                    false,
                )
                .await
        })
        .await
    }

    /// Ends an attachment. Fails with [`VolumeError::AttachmentEnded`] if it is not the current one.
    pub async fn detach(&self, kind: DetachKind) -> Result<(), VolumeError> {
        let (DetachKind::Clean(id) | DetachKind::Forced(id)) = kind;
        self.run_serialized(async move |volume| {
            if !volume.is_attached(id) {
                return Err(VolumeError::AttachmentEnded);
            }
            let is_clean = matches!(kind, DetachKind::Clean(_));
            let check = |state: &State| {
                if is_clean && state.is_replay_pending {
                    Err(VolumeError::ReplayPending)
                } else {
                    Ok(())
                }
            };
            volume.replace_attachment(check, None, is_clean).await
        })
        .await
    }

    fn is_attached(&self, id: AttachmentId) -> bool {
        self.get_manifest().find_attachment(id).is_some()
    }

    async fn replace_attachment(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        attachment: Option<Attachment>,
        is_clean_detach: bool,
    ) -> Result<(), VolumeError> {
        let edit = |manifest: &mut Manifest| {
            let ended = std::mem::replace(&mut manifest.attachment, attachment);
            manifest.token = ExportToken(self.0.context.runtime.random_u64());
            if ended.is_some() && !is_clean_detach {
                manifest.gateway_token = Some(manifest.token);
            }
            Ok::<_, Infallible>(())
        };
        self.commit_exclusively(check, edit).await.map(drop)
    }
}

impl State {
    /// Restarts the gateway's write numbers if the manifest has another attachment, or none.
    pub(super) fn adopt_attachment(&mut self) {
        let position = self.manifest.attachment.as_ref().map(|attachment| attachment.position);
        let get_id =
            |position: Option<GatewayPosition>| position.map(|position| position.attachment);
        if get_id(position) != get_id(self.applied.gateway) {
            self.applied.gateway = position;
            self.durable.gateway = position;
            self.is_replay_pending = false;
        }
    }
}
