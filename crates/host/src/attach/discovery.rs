//! Asks the API for the servers' NBD addresses.

use std::fmt;

use async_trait::async_trait;
use snapdisk_attach::ServerDiscovery;

use crate::cluster_access::ClusterAccess;
use crate::error::Result;

/// Returns `configured_servers`, the values of `--server`, unless there are none.
pub async fn list_servers(
    configured_servers: &[String],
    cluster: &ClusterAccess,
) -> Result<Vec<String>> {
    if !configured_servers.is_empty() {
        return Ok(configured_servers.to_vec());
    }
    Ok(cluster.create_client()?.get_status().await?.list_reachable_addresses())
}

/// Like [`list_servers`], but without the round trips to the store and to all servers that the
/// cluster's status needs. Some addresses may be those of failed servers.
pub async fn sample_servers(
    configured_servers: &[String],
    cluster: &ClusterAccess,
) -> Result<Vec<String>> {
    if configured_servers.is_empty() {
        match cluster.create_client()?.sample_addresses().await {
            // A server of format version 3 lacks the call. The status reports any other cause again.
            Err(error) if !error.is_retryable() => {}
            result => return Ok(result?),
        }
    }
    list_servers(configured_servers, cluster).await
}

pub struct ApiDiscovery(pub ClusterAccess);

impl fmt::Debug for ApiDiscovery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.api.fmt(formatter)
    }
}

#[async_trait]
impl ServerDiscovery for ApiDiscovery {
    async fn discover_servers(&self) -> Option<Vec<String>> {
        let result = list_servers(&[], &self.0).await;
        result.inspect_err(|error| tracing::info!("cannot ask the API for servers: {error}")).ok()
    }
}
