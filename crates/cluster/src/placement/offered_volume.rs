//! The target's side of a move whose release and acquisition are one CAS.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_format::manifest::Incarnation;

use crate::node::Node;
use crate::peers::Peers;
use crate::placement::AcquireVolume;
use crate::placement::warm_up::copy_owner_cache;
use crate::request::ServerRequest;

/// Returns whether the recipient has acquired the volume from the manifest of `acquisition`, which is that
/// of a [`snapdisk_volume::volume::ReleaseOffer`]. Needs [`snapdisk_format::Feature::DirectMoves`].
#[derive(Serialize, Deserialize)]
pub struct AcquireOfferedVolume {
    pub(super) acquisition: AcquireVolume,
    pub(super) source: Incarnation,
}

impl ServerRequest for AcquireOfferedVolume {
    const NAME: &str = "AcquireOfferedVolume";
    type Handler = Arc<Peers>;
    type Response = bool;

    async fn execute(self, peers: &Arc<Peers>) -> Result<bool, ApiError> {
        let Self { acquisition, source } = self;
        let Some((manifest, _)) = &acquisition.manifest else { return Ok(false) };
        let (id, commit_id) = (manifest.id, manifest.commit_id);
        let node: Arc<Node> = peers.get_handler()?;
        // The warm-up preceded the checkpoints of the release, which hold the clients' most recent writes.
        if manifest.attachment.is_some() || !manifest.connections.is_empty() {
            let (task_node, peers, root) = (node.clone(), peers.clone(), manifest.root.clone());
            node.runtime.spawn_detached(async move {
                copy_owner_cache(&task_node, &peers, &source, &root).await;
            });
        }
        acquisition.execute(&peers.get_handler()?).await?;
        // This server may have taken the volume over instead, without the writes that await the release.
        let volume = node.get_latest_engine().get_volume(id);
        Ok(volume.is_some_and(|volume| volume.has_replaced_commit(commit_id)))
    }
}
