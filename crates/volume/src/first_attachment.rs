//! The attachment that a volume has from its creation.

use snapdisk_format::manifest::{
    Attachment, EndpointId, GatewayPosition, LatestAttachment, Manifest,
};
use snapdisk_format::{AttachmentId, ExportToken};

/// `manifest` must not have been stored, so no client knows its tokens or its export name.
pub fn add_first_attachment(
    manifest: &mut Manifest,
    id: AttachmentId,
    holder: String,
    endpoint: EndpointId,
    new_token: ExportToken,
) {
    let position = GatewayPosition { attachment: id, write_number: 0, write_hash: None };
    manifest.replace_attachment(Some(Attachment::new(position, holder)), true, new_token);
    manifest.latest_attachment = Some(LatestAttachment {
        id,
        endpoint: Some(endpoint),
        name_salt: 0,
        end_sequence: None,
        content_salt: None,
    });
}
