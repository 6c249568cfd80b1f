//! The requests about encryption keys, which go to all servers that may still serve clients.

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::ApiError;
use snapdisk_cluster::{Cluster, ServerRequest};
use snapdisk_format::MasterKeyFingerprint;
use snapdisk_format::encryption::KeyName;
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::ObjectError;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListMasterKeys;

impl ServerRequest for ListMasterKeys {
    const NAME: &str = "ListMasterKeys";
    type Handler = Cluster;
    type Response = Vec<MasterKeyFingerprint>;

    async fn execute(self, cluster: &Cluster) -> Result<Self::Response, ApiError> {
        Ok(list_own_fingerprints(cluster))
    }
}

pub(crate) fn list_own_fingerprints(cluster: &Cluster) -> Vec<MasterKeyFingerprint> {
    cluster.node.object_cache.get_keyring().get_master_keys().list_fingerprints()
}

/// A reader of a deleted snapshot would otherwise keep using the key in its server's memory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RevokeKeys(pub Vec<KeyName>);

impl ServerRequest for RevokeKeys {
    const NAME: &str = "RevokeKeys";
    type Handler = Cluster;
    type Response = ();

    async fn execute(self, cluster: &Cluster) -> Result<(), ApiError> {
        cluster.node.object_cache.get_keyring().revoke_keys(&self.0);
        Ok(())
    }
}

/// Returns each server's name, and its response if it has answered. A failed server stays a member
/// until no volume needs its log, so a silent member whose log is closed is omitted.
pub(crate) async fn query_running_members<R: ServerRequest + Clone>(
    cluster: &Cluster,
    request: R,
) -> Result<Vec<(String, Option<R::Response>)>, ObjectError> {
    let members = cluster.membership.refresh_members().await?;
    let queries = members.iter().map(|member| {
        let request = request.clone();
        async move {
            let response = cluster.peers.query_peer(member, request).await;
            let is_closed = response.is_none()
                && read_log_state(&cluster.node.store, member.log)
                    .await
                    .is_ok_and(|it| it.is_closed());
            (!is_closed).then(|| (member.name.clone(), response))
        }
    });
    Ok(join_all(queries).await.into_iter().flatten().collect())
}
