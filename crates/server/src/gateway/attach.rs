//! The start of an attachment, on the volume's owner.

use serde::{Deserialize, Serialize};
use snapdisk_api::RequestId;
use snapdisk_catalog::Edit;
use snapdisk_cluster::{Cluster, OwnerError, VolumeRequest, query_absent_connections};
use snapdisk_format::manifest::Attachment;
use snapdisk_protocol::gateway::{AttachRequest, Attached, Refusal};
use snapdisk_volume::edit_owned_volume;
use snapdisk_volume::volume::{Displacement, GatewayEndpoint, Reply, Volume, VolumeError};

use super::handover::find_handover_source;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AttachVolume(pub(super) AttachRequest);

impl VolumeRequest for AttachVolume {
    const NAME: &str = "AttachVolume";
    type Handler = Cluster;
    type Response = Result<Attached, Refusal>;

    async fn execute(
        self,
        cluster: &Cluster,
        volume: &Volume,
    ) -> Result<Self::Response, OwnerError> {
        // The lookups up to `attach` do not have the manifest's lock.
        let examined_token = volume.get_manifest().token;
        if let Some(attached) = find_handover_source(&cluster.node, volume, &self.0).await? {
            return Ok(Ok(attached));
        }
        let AttachRequest { token, attachment, holder, endpoint, is_forced, .. } = self.0;
        // A change of the setting ends the epoch, so this value also holds when the attach commits.
        let is_single_writer = volume.get_manifest().settings.is_single_writer;
        if is_single_writer && !self.0.supports_single_writer {
            let refusal = Refusal::Rejected(format!(
                "volume {} is single-writer, which this gateway cannot enforce; upgrade snapdisk on its host",
                volume.get_manifest().name
            ));
            return Ok(volume.confirm_reply(Reply::ManifestLookup, Err(refusal)).await?);
        }
        let (node, mut displacement) = (&cluster.node, Displacement::from(is_forced));
        let current = volume.get_manifest().attachment.clone();
        let is_dead = |it: &Attachment| self.0.dead_attachments.contains(&it.position.attachment);
        if let Some(dead) = current.filter(|current| !is_forced && is_dead(current)) {
            // Every attach changes the token, so a forced one can end only this attachment.
            if volume.get_manifest().token != token {
                let refusal = Err(Refusal::TokenChanged);
                return Ok(volume.confirm_reply(Reply::ManifestLookup, refusal).await?);
            }
            let absence = volume.confirm_gateway_absence(dead.position.attachment, true).await?;
            // A host that still answers for a paused gateway has not rebooted, so the caller is its clone.
            let Some(absence) = absence.filter(|_| !volume.is_gateway_host_connected()) else {
                let message = format!("the gateway of {} is still connected", dead.holder);
                return Ok(Err(Refusal::Unavailable(message)));
            };
            // Like the expiry, it spares a guest that has migrated and not yet written.
            if volume.is_handover_possible() {
                let message = format!("an incoming gateway is taking over from {}", dead.holder);
                return Ok(Err(Refusal::Unavailable(message)));
            }
            displacement = Displacement::AbsentGateway(absence);
        } else if !is_forced {
            query_absent_connections(node, &cluster.peers, volume).await;
        }
        // Each attach and detach changes the token, so a stale `latest_id` makes the attach fail.
        let latest_id = volume.get_manifest().latest_attachment.as_ref().map(|latest| latest.id);
        let needs_new_export_name = (self.0.last_attachment)
            .is_some_and(|last| !last.is_detached || Some(last.id) != latest_id);
        let endpoint = endpoint.map(|id| GatewayEndpoint { id, needs_new_export_name });
        let attach = || volume.attach(attachment, holder.clone(), endpoint, token, displacement);
        let mut result = attach().await;
        // The gateway has sent its call to several servers, and the writers may close before the
        // last copy arrives. The other refusals last as long as the token does.
        if result == Err(VolumeError::InUse) {
            let refusal = Edit::RefuseRequest(RequestId(attachment.0));
            edit_owned_volume(&node.runtime, volume, &refusal).await??;
            result = attach().await;
        }
        let manifest = volume.get_manifest();
        let reject = |cause: &str, effect: &str| {
            Err(Refusal::Rejected(format!("volume {} {cause}; --force {effect}", manifest.name)))
        };
        Ok(match result {
            // The gateway token is this attachment's only while the attachment is current, and
            // opening the link proves that it still is.
            Ok(()) => Ok(Attached {
                owner: node.get_latest_engine().get_incarnation().clone(),
                gateway_token: manifest.gateway_token,
                name_salt: manifest.latest_attachment.as_ref().map_or(0, |latest| latest.name_salt),
                is_single_writer,
                sector_size: None,
                source: None,
            }),
            Err(VolumeError::TokenMismatch) => Err(Refusal::TokenChanged),
            // That attachment may have committed after the lookups, and be a dead one or a source.
            Err(VolumeError::Attached { .. }) if manifest.token != examined_token => {
                Err(Refusal::TokenChanged)
            }
            Err(VolumeError::Attached { holder }) => {
                reject(&format!("is attached by {holder}"), "ends that attachment")
            }
            Err(VolumeError::InUse | VolumeError::AlreadyRefused) => {
                reject("has an open NBD connection that has written", "ends its write access")
            }
            Err(error) => return Err(error.into()),
        })
    }
}
