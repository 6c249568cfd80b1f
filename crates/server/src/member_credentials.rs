//! Refuses the revocation of a credential that any member uses, as during a rotation.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_cluster::{Cluster, ServerRequest};

use crate::connection::ForwardedClients;

/// Below the timeout of a query. A stalled link must not block the revocation of a leaked credential.
const LINK_RENEWAL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetCredentialName;

impl ServerRequest for GetCredentialName {
    const NAME: &str = "GetCredentialName";
    type Handler = ForwardedClients;
    type Response = Option<String>;

    async fn execute(self, clients: &ForwardedClients) -> Result<Option<String>, ApiError> {
        let name = clients.get_credential_name();
        clients.wait_for_renewed_links(LINK_RENEWAL_TIMEOUT).await;
        Ok(name)
    }
}

/// Skips a member that does not answer, since it must not block the revocation of a leaked credential.
pub(crate) async fn check_credentials_unused(
    cluster: &Cluster,
    revoked_names: &[String],
) -> Result<(), ApiError> {
    if revoked_names.is_empty() || cluster.node.authenticator.is_none() {
        return Ok(());
    }
    let members = cluster.membership.refresh_members().await?;
    let queries = members.iter().map(|member| cluster.peers.query_peer(member, GetCredentialName));
    let names = join_all(queries).await;
    for (member, name) in members.iter().zip(names) {
        if let Some(name) = name.flatten().filter(|name| revoked_names.contains(name)) {
            let server = &member.name;
            let message =
                format!("credential {name:?} cannot be revoked, because server {server} uses it");
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
    }
    Ok(())
}
