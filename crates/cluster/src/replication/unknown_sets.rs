//! Owners of which the store has lost every record of the replica set.
//!
//! No takeover can seal that set, so the owner may still reply under its peers' grants. Its volumes
//! change only once it is fenced, or an operator has declared it lost.

use std::sync::Arc;

use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_format::VolumeId;
use snapdisk_log::fence::FencePurpose;
use snapdisk_log::rebuild::has_unknown_set;
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::read_manifest;

use crate::error::OwnerError;
use crate::membership::add_member;
use crate::node::Node;
use crate::peer_sets::Fencer;
use crate::peers::Peers;
use crate::probes::ReportClosedLog;

/// Must precede the report that damage prevents the acquisition of volume `id`, since that report
/// permits changes of its manifest.
pub(crate) async fn require_fenced_owner(
    node: &Node,
    peers: &Peers,
    fencer: &Arc<Fencer>,
    id: VolumeId,
) -> Result<(), OwnerError> {
    let manifest = read_manifest(&node.store, id).await?;
    if let Some(log) = manifest.confirming_log {
        let purpose = match manifest.attachment {
            Some(_) => FencePurpose::AttachmentEnd,
            None => FencePurpose::UnattachedVolume,
        };
        fencer.fence_log(log, purpose).await.map_err(OwnerError::create_retry)?;
    }
    let Some(owner) = &manifest.owner else { return Ok(()) };
    let Some(log) = manifest.get_owner_log().filter(|&log| log != owner.log) else { return Ok(()) };
    let state = match read_log_state(&node.store, log).await {
        Ok(state) if state.is_closed() => state,
        Err(error) if !error.is_damage() => return Err(error.into()),
        _ => return Err(OwnerError::create_retry(format!("replicated log {log} is not closed"))),
    };
    if !has_unknown_set(&node.store, log, &state).await?
        || peers.query_peer(owner, ReportClosedLog(owner.log)).await.is_some()
    {
        return Ok(());
    }
    // `status` and `declare-lost` find only the logs of members.
    add_member(&node.store, owner).await?;
    let message = format!(
        "the replica set of server {0} is unknown, so it may still serve volume {1}; make it \
         reachable at {2}, or stop it and run `snapdisk declare-lost {0}`",
        owner.name, manifest.name, owner.address
    );
    Err(ApiError::new(ErrorCode::Unavailable, message).into())
}
