//! An expired attachment, which a resumed gateway can continue until another client uses the volume.

use serde::{Deserialize, Serialize};

use super::{Attachment, HandoverSource, Manifest};
use crate::{AttachmentId, ExportToken, WriteSequence};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiredAttachment {
    attachment: Attachment,
    /// The gateway's export name contains this value of [`Manifest::gateway_token`].
    earlier_gateway_token: Option<ExportToken>,
    /// The volume's values after the expiry. A resume requires them, as a handover after a detach does.
    end_state: HandoverSource,
}

impl ExpiredAttachment {
    pub fn get_id(&self) -> AttachmentId {
        self.end_state.attachment
    }
}

impl Manifest {
    /// Call it after the expiry has ended `attachment`, and has replaced `earlier_gateway_token`.
    pub fn record_expiry(
        &mut self,
        attachment: Attachment,
        earlier_gateway_token: Option<ExportToken>,
    ) {
        let end_state = HandoverSource {
            attachment: attachment.position.attachment,
            gateway_token: self.gateway_token,
            is_single_writer: self.settings.is_single_writer,
            sector_size: self.sector_size,
        };
        self.expired_attachment =
            Some(Box::new(ExpiredAttachment { attachment, earlier_gateway_token, end_state }));
    }

    pub fn find_expired_attachment(&self, id: AttachmentId) -> Option<&ExpiredAttachment> {
        self.expired_attachment.as_deref().filter(|expired| expired.get_id() == id)
    }

    /// Reports whether `id` has expired, and the volume, whose last write is `applied_sequence`, has
    /// not changed since.
    pub fn is_expiry_reversible(&self, id: AttachmentId, applied_sequence: WriteSequence) -> bool {
        self.find_expired_attachment(id).is_some_and(|ExpiredAttachment { end_state, .. }| {
            end_state.is_detached_from(self, applied_sequence)
                && end_state.accepts_sector_size(self.sector_size)
        })
    }

    /// Makes the expired attachment the current one again. Requires [`Self::is_expiry_reversible`].
    pub fn reverse_expiry(&mut self, new_token: ExportToken) {
        let (Some(expired), Some(latest)) =
            (self.expired_attachment.take(), &mut self.latest_attachment)
        else {
            return;
        };
        latest.end_sequence = None;
        self.gateway_token = expired.earlier_gateway_token;
        self.replace_attachment(Some(expired.attachment), true, new_token);
    }
}
