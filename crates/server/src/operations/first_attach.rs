//! The first attach of a volume that has never had an owner, in the commit of its acquisition.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, RequestId};
use snapdisk_cluster::ServerRequest;
use snapdisk_format::manifest::{EndpointId, Manifest, VolumeState};
use snapdisk_format::{AttachmentId, Epoch, ExportToken, Feature};
use snapdisk_protocol::gateway::{AttachRequest, Attached};
use snapdisk_records::{Versioned, may_be_archived};
use snapdisk_store::ETag;
use snapdisk_volume::add_first_attachment;

use super::VolumeOperations;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FirstAttachment {
    pub id: AttachmentId,
    pub holder: String,
    pub endpoint: EndpointId,
}

/// Returns `None` unless the volume has the attachment. It may then have an owner nevertheless.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcquireAndAttach {
    manifest: Manifest,
    etag: String,
    attachment: FirstAttachment,
}

impl ServerRequest for AcquireAndAttach {
    const NAME: &str = "AcquireAndAttach";
    type Handler = Arc<VolumeOperations>;
    type Response = Option<Attached>;

    async fn execute(self, operations: &Arc<VolumeOperations>) -> Result<Self::Response, ApiError> {
        let Self { manifest, etag, attachment } = self;
        let (current, id) =
            (Versioned { value: manifest.clone(), etag: ETag(etag) }, attachment.id);
        let stored = Box::pin(operations.acquire_and_attach(current, manifest, attachment)).await;
        Ok(stored.and_then(|stored| describe_attachment(&stored, id)))
    }
}

/// Returns `None` unless `manifest` has an owner and the attachment `id`. Only the opening of a link
/// proves that the attachment is still current.
pub(super) fn describe_attachment(manifest: &Manifest, id: AttachmentId) -> Option<Attached> {
    manifest.find_attachment(id)?;
    Some(Attached {
        owner: manifest.owner.clone()?,
        gateway_token: manifest.gateway_token,
        name_salt: manifest.latest_attachment.as_ref().map_or(0, |latest| latest.name_salt),
        is_single_writer: manifest.settings.is_single_writer,
        sector_size: None,
        source: None,
    })
}

impl VolumeOperations {
    /// Returns `None` if the request needs the checks of the volume's owner.
    pub(crate) async fn attach_unused_volume(
        &self,
        manifest: &Versioned<Manifest>,
        request: &AttachRequest,
    ) -> Option<Attached> {
        let (id, holder) = (request.attachment, request.holder.clone());
        let is_permitted = self.node.store.is_feature_active(Feature::AttachedForks)
            && (manifest.state, manifest.epoch) == (VolumeState::Ready, Epoch(0))
            && manifest.snapshots.is_empty()
            && manifest.restored_from.is_none()
            && !request.is_incoming
            && manifest.token == request.token
            && request.last_attachment.is_none()
            && (request.supports_single_writer || !manifest.settings.is_single_writer)
            && !manifest.refused_request_ids.contains(&id.0)
            && !may_be_archived(manifest, RequestId(id.0));
        let attachment =
            FirstAttachment { id, holder, endpoint: request.endpoint.filter(|_| is_permitted)? };
        let owner = self.placer.select_owner(manifest).await?;
        let (manifest, etag) = (manifest.value.clone(), manifest.etag.0.clone());
        let request = AcquireAndAttach { manifest, etag, attachment };
        self.failure_detector.call_peer(&owner, request).await.ok().flatten()
    }

    /// Replaces `current` with `next`, this owner and `attachment`. Returns the manifest of the owned
    /// volume, which lacks the attachment if another commit has replaced `current` first.
    pub(super) async fn acquire_and_attach(
        &self,
        current: Versioned<Manifest>,
        mut next: Manifest,
        FirstAttachment { id, holder, endpoint }: FirstAttachment,
    ) -> Option<Manifest> {
        let Self { node, placer, .. } = self;
        if !placer.is_taking_class(next.settings.durability) {
            return None;
        }
        // Without the volume's key, the gateway could open no link, and its attachment would remain.
        // After `None`, the caller sends an ordinary attach, which reports the key's error.
        let object_cache = node.object_cache.assign_key(&next);
        object_cache.load_key().await.ok()?;
        add_first_attachment(
            &mut next,
            id,
            holder.clone(),
            endpoint,
            ExportToken(node.runtime.random_u64()),
        );
        let volume = node.get_latest_engine().acquire_new_volume(current, next).await.ok()?;
        let manifest = volume.get_manifest().value.clone();
        if manifest.find_attachment(id).is_some() {
            node.runtime.mark_coverage("volume_attached_in_its_acquisition");
            tracing::info!(volume = %manifest.id, manifest.name, attachment = %id, holder, "an attachment started");
        }
        Some(manifest)
    }
}
