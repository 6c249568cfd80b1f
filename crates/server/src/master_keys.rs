//! The agreement of the servers' master keys, and their rotation.

use futures::{StreamExt, stream};
use snapdisk_api::{ApiError, ErrorCode, RewrapKeysReport};
use snapdisk_cluster::Cluster;
use snapdisk_format::encryption::{KeyError, MasterKeys, format_fingerprints};
use snapdisk_format::{Feature, MasterKeyFingerprint};
use snapdisk_records::{ObjectError, list_key_names, read_key_record};
use snapdisk_store::Store;

use crate::Server;
use crate::key_requests::{ListMasterKeys, list_own_fingerprints, query_running_members};

const MAX_CONCURRENT_KEYS: usize = 64;
/// A starting server reads at most this many keys that are not destroyed.
const STARTUP_SAMPLE_COUNT: usize = 16;

fn create_mismatch_error(
    cluster: &Cluster,
    server: &str,
    fingerprints: &[MasterKeyFingerprint],
    requirement: &str,
) -> ApiError {
    let message = format!(
        "the master keys of server {server} are [{}], and those of server {} are [{}]; {requirement}",
        format_fingerprints(fingerprints),
        cluster.node.name,
        format_fingerprints(&list_own_fingerprints(cluster)),
    );
    ApiError::new(ErrorCode::FailedPrecondition, message)
}

impl Server {
    /// Fails if a member could not open the volumes of a tenant that this server creates, or if only
    /// other members would encrypt them. A member that does not answer is skipped.
    pub async fn require_common_master_key(&self) -> Result<(), ApiError> {
        let cluster = &self.cluster;
        if !cluster.node.store.is_feature_active(Feature::Encryption) {
            return Ok(());
        }
        let own = list_own_fingerprints(cluster);
        for (server, other) in query_running_members(cluster, ListMasterKeys).await? {
            let Some(other) = other else { continue };
            if other != own && !other.iter().any(|fingerprint| own.contains(fingerprint)) {
                let requirement =
                    "a new tenant needs a common --master-key on all servers, or none";
                return Err(create_mismatch_error(cluster, &server, &other, requirement));
            }
        }
        Ok(())
    }

    /// Wraps every tenant's key with the servers' first master key alone. It rewrites no data.
    pub async fn rewrap_keys(&self) -> Result<RewrapKeysReport, ApiError> {
        let cluster = &self.cluster;
        let Some(&first) = list_own_fingerprints(cluster).first() else {
            let message = format!("server {} has no --master-key", cluster.node.name);
            return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
        };
        for (server, other) in query_running_members(cluster, ListMasterKeys).await? {
            let other = other.ok_or_else(|| {
                let message = format!("server {server} has not reported its master keys");
                ApiError::new(ErrorCode::Unavailable, message)
            })?;
            if other.first() != Some(&first) {
                let requirement = "the first --master-key must be the same on all servers";
                return Err(create_mismatch_error(cluster, &server, &other, requirement));
            }
        }
        let keyring = cluster.node.object_cache.get_keyring();
        let names = list_key_names(&cluster.node.store, None).await?;
        let rewraps =
            stream::iter(names).map(|name| async move { keyring.rewrap_key(&name).await });
        let mut rewraps = rewraps.buffered(MAX_CONCURRENT_KEYS);
        let mut report = RewrapKeysReport { master_key: first.to_string(), ..Default::default() };
        while let Some(result) = rewraps.next().await {
            match result {
                Ok(()) => report.key_count += 1,
                Err(ObjectError::Key(KeyError::Destroyed(_))) => {}
                Err(ObjectError::Key(error)) => report.problems.push(error.to_string()),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(report)
    }
}

/// Returns the error for one of a sample of the store's keys that `master_keys` cannot unwrap.
pub async fn find_missing_master_key(
    store: &Store,
    master_keys: &MasterKeys,
) -> Result<Option<KeyError>, ApiError> {
    let names = list_key_names(store, None).await?;
    let reads = stream::iter(names).map(|name| async move { read_key_record(store, &name).await });
    let records = reads.buffered(STARTUP_SAMPLE_COUNT).filter_map(|it| std::future::ready(it.ok()));
    let records: Vec<_> = records.take(STARTUP_SAMPLE_COUNT).collect().await;
    Ok(records.iter().find_map(|record| master_keys.unwrap_key(record).err()))
}
