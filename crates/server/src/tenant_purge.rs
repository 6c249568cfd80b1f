//! `tenant delete --purge`: deletes a tenant's volumes, and then destroys its keys.

use std::time::Duration;

use futures::{StreamExt, stream};
use snapdisk_api::{
    ApiError, DeleteVolumeRequest, ErrorCode, Progress, PurgeTenantReport, RequestId,
};
use snapdisk_catalog::tenants::{PurgeTargets, begin_purge, finish_purge, list_purge_targets};
use snapdisk_catalog::{CreationConfig, abandon_creation, read_indexed_manifest};
use snapdisk_cluster::Node;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::encryption::KeyName;
use snapdisk_format::manifest::VolumeState;
use snapdisk_records::destroy_key;

use crate::Server;
use crate::key_requests::{RevokeKeys, query_running_members};

const MAX_CONCURRENT_DELETIONS: usize = 64;
/// Long enough for the takeover of a failed server.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(30);
const REVOCATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Server {
    /// After a failure, the tenant accepts no new volume until any later request has finished the purge.
    pub async fn purge_tenant(
        &self,
        request_id: RequestId,
        name: &str,
        report_progress: &(dyn Fn(Progress) + Send + Sync),
    ) -> Result<PurgeTenantReport, ApiError> {
        let Node { runtime, store, .. } = &*self.cluster.node;
        let record = begin_purge(runtime, store, request_id, name).await?;
        let PurgeTargets { volumes, keys } = list_purge_targets(store, name, &record).await?;
        let mut progress =
            Progress { completed_volume_count: 0, total_volume_count: volumes.len() as u64 };
        let deletions = stream::iter(volumes).map(|entry| self.delete_purged_volume(entry));
        let mut deletions = deletions.buffer_unordered(MAX_CONCURRENT_DELETIONS);
        let mut deleted_volume_count = 0;
        while let Some(result) = deletions.next().await {
            deleted_volume_count += u64::from(result?);
            progress.completed_volume_count += 1;
            report_progress(progress);
        }
        let keys = Vec::from_iter(keys);
        for key in &keys {
            destroy_key(store, key).await?;
        }
        if !keys.is_empty() {
            self.revoke_keys_on_members(&keys).await?;
        }
        if let Some(purge_id) = record.purge_id {
            finish_purge(runtime, store, name, purge_id).await?;
            runtime.mark_coverage("tenant_purged");
        }
        // Otherwise `record` is that of a later tenant of the same name.
        let is_purged_record = record.purge_id.is_some() || record.is_deleted;
        Ok(PurgeTenantReport {
            name: name.to_owned(),
            deleted_volume_count,
            is_unreadable: is_purged_record && record.key_id.is_some() && !record.has_plaintext,
        })
    }

    /// Returns whether this call has deleted the volume.
    async fn delete_purged_volume(&self, entry: IndexEntry) -> Result<bool, ApiError> {
        let Node { runtime, store, .. } = &*self.cluster.node;
        match read_indexed_manifest(store, &entry).await {
            Ok(None) => return Ok(false),
            Ok(Some(manifest)) => {
                let config =
                    CreationConfig { timeout: Duration::ZERO, ..CreationConfig::default() };
                let manifest = abandon_creation(runtime, store, &config, manifest).await?;
                if manifest.state != VolumeState::Ready {
                    return Ok(false);
                }
            }
            // A forced deletion replaces a damaged manifest.
            Err(error) if error.is_damage() => {}
            Err(error) => return Err(error.into()),
        }
        let request = DeleteVolumeRequest { with_snapshots: true, force: true };
        let (id, IndexEntry { name, volume }) = (RequestId(runtime.random_u64()), entry);
        match Box::pin(self.volumes.delete_expected_volume(id, &name, Some(volume), request)).await
        {
            Ok(()) => Ok(true),
            Err(error) if error.code == ErrorCode::NotFound => Ok(false),
            Err(error) => {
                Err(ApiError::new(error.code, format!("cannot delete volume {name}: {error}")))
            }
        }
    }

    /// A server that joins later finds the keys destroyed in the store.
    async fn revoke_keys_on_members(&self, keys: &[KeyName]) -> Result<(), ApiError> {
        let (cluster, runtime) = (&self.cluster, &self.cluster.node.runtime);
        let deadline = runtime.now() + REVOCATION_TIMEOUT;
        loop {
            let responses = query_running_members(cluster, RevokeKeys(keys.to_vec())).await?;
            let Some((server, _)) = responses.iter().find(|it| it.1.is_none()) else {
                return Ok(());
            };
            if runtime.now() >= deadline {
                let message = format!(
                    "the tenant's keys are destroyed in the store, but server {server} has not confirmed \
                     within {REVOCATION_TIMEOUT:?} that it no longer uses them; repeat the purge"
                );
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            runtime.sleep(REVOCATION_RETRY_INTERVAL).await;
        }
    }
}
