//! The administration calls on tenants.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::{
    ApiError, CatalogError, CreateTenantRequest, ErrorCode, Page, PageRequest, RequestId,
    TenantInfo, UpdateSettingsRequest, UpdateTenantRequest, VolumeFilter, format_tenant_revocation,
    list_tenant_revocations, validate_name,
};
use snapdisk_catalog::tenants::{self, QuotaChange, TenantState};
use snapdisk_cluster::{Cluster, Node, SettingsManager};
use snapdisk_format::Feature;
use snapdisk_format::tenant::{TENANTS_PREFIX, get_tenant_key};
use snapdisk_records::ObjectError;

use crate::cumulative_usage::{UsageReporter, decode_io_totals, encode_io_totals};

const MAX_CONCURRENT_READS: usize = 100;
/// Each server keeps reading the revoked names, so deletions of tenants add none beyond this count.
const MAX_REVOKED_NAME_COUNT: usize = 1000;
const REVOCATION_READ_TIMEOUT: Duration = Duration::from_secs(5);

pub struct TenantOperations {
    node: Arc<Node>,
    cluster_settings: Arc<SettingsManager>,
    usage: UsageReporter,
}

impl TenantOperations {
    pub(crate) fn new(cluster: &Cluster, usage: UsageReporter) -> Self {
        Self { node: cluster.node.clone(), cluster_settings: cluster.settings.clone(), usage }
    }

    pub async fn create_tenant(
        &self,
        request_id: RequestId,
        request: CreateTenantRequest,
    ) -> Result<TenantInfo, ApiError> {
        let CreateTenantRequest { name, max_volumes, max_size_bytes } = request;
        let Node { runtime, store, .. } = &*self.node;
        if !store.is_feature_active(Feature::Tenants) {
            // Another server may have seen the activation.
            self.cluster_settings.get_settings().await?;
        }
        Feature::Tenants
            .require_version(store.get_format_version(), "a tenant")
            .map_err(|error| ApiError::new(ErrorCode::FailedPrecondition, error.to_string()))?;
        let quota = QuotaChange { max_volume_count: max_volumes, max_size_bytes };
        // It precedes the read of the record, so a delayed attempt revokes no credential of the new tenant.
        let unix_milliseconds = runtime.get_unix_time().as_millis() as u64;
        let revoke = || async {
            let revocation = self.revoke_credentials(&name, unix_milliseconds, usize::MAX);
            Box::pin(revocation).await.map_err(ApiError::into_catalog_error)
        };
        Box::pin(self.revoke_marked_credentials(&name)).await?;
        let state = tenants::create_tenant(
            runtime,
            store,
            request_id,
            &name,
            quota,
            unix_milliseconds / 1000,
            revoke,
        )
        .await?;
        Box::pin(self.wait_for_revocations(&name)).await?;
        Ok(describe_tenant(&name, &state))
    }

    /// Revokes the credentials of the `tenants` that a restore is about to create again.
    pub(crate) async fn revoke_reused_names(
        &self,
        tenants: BTreeSet<String>,
    ) -> Result<(), ApiError> {
        let unix_milliseconds = self.node.runtime.get_unix_time().as_millis() as u64;
        for tenant in &tenants {
            self.revoke_credentials(tenant, unix_milliseconds, usize::MAX).await?;
        }
        match tenants.last() {
            Some(tenant) => self.wait_for_revocations(tenant).await,
            None => Ok(()),
        }
    }

    /// Covers a deletion of `tenant` whose record is lost, or is in another cluster.
    async fn revoke_marked_credentials(&self, tenant: &str) -> Result<(), ApiError> {
        validate_name("tenant", tenant)?;
        if self.node.authenticator.is_some() {
            let mut deletions =
                tenants::list_deletion_markers(&self.node.store, Some(tenant)).await?;
            if let Some(unix_milliseconds) = deletions.remove(tenant)
                && self.find_listed_tenant(tenant.to_owned()).await?.is_none()
            {
                self.revoke_credentials(tenant, unix_milliseconds, usize::MAX).await?;
            }
        }
        Ok(())
    }

    /// Returns the minimum time from a tenant's revocation to the reuse of its name.
    fn get_revocation_delay(&self) -> Duration {
        self.node.config.member_refresh_interval * 5 / 4
    }

    /// After a success, this server knows the revocation of each tenant whose name has been reused.
    pub(crate) async fn refresh_revocations(&self) -> Result<(), ApiError> {
        let refresh = self.cluster_settings.refresh_revocations(self.get_revocation_delay());
        self.node.runtime.timeout(REVOCATION_READ_TIMEOUT, refresh).await.map_err(|timeout| {
            let message = format!("the read of the revoked credentials {timeout}");
            ApiError::new(ErrorCode::Unavailable, message)
        })?
    }

    /// If `tenant` has a revocation, waits for the other servers' next read of the settings.
    async fn wait_for_revocations(&self, tenant: &str) -> Result<(), ApiError> {
        let Node { runtime, authenticator, .. } = &*self.node;
        if authenticator.is_some() {
            let revoked_names = self.cluster_settings.get_settings().await?.revoked_credentials;
            if !list_tenant_revocations(&revoked_names.into_iter().collect(), tenant).is_empty() {
                runtime.sleep(self.get_revocation_delay()).await;
            }
        }
        Ok(())
    }

    /// Revokes the credentials of `tenant` that were issued until `unix_milliseconds`, unless the
    /// cluster has no credentials. With `max_name_count` revoked names, it leaves that to the name's reuse.
    async fn revoke_credentials(
        &self,
        tenant: &str,
        unix_milliseconds: u64,
        max_name_count: usize,
    ) -> Result<(), ApiError> {
        let Node { runtime, store, authenticator, .. } = &*self.node;
        if authenticator.is_none() {
            return Ok(());
        }
        let revoked_names = self.cluster_settings.get_settings().await?.revoked_credentials;
        if revoked_names.len() >= max_name_count {
            return Ok(tenants::create_deletion_marker(store, tenant, unix_milliseconds).await?);
        }
        let mut replaced_times =
            list_tenant_revocations(&revoked_names.into_iter().collect(), tenant);
        replaced_times.retain(|&time| time < unix_milliseconds);
        let format_entry = |time| format_tenant_revocation(tenant, time);
        let request = UpdateSettingsRequest {
            revoke_credentials: vec![format_entry(unix_milliseconds)],
            reinstate_credentials: replaced_times.into_iter().map(format_entry).collect(),
            ..UpdateSettingsRequest::default()
        };
        self.cluster_settings.update_settings(RequestId(runtime.random_u64()), request).await?;
        Ok(())
    }

    pub async fn update_tenant(
        &self,
        request_id: RequestId,
        name: &str,
        request: UpdateTenantRequest,
    ) -> Result<TenantInfo, ApiError> {
        let UpdateTenantRequest { max_volumes, max_size_bytes, recount } = request;
        let Node { runtime, store, .. } = &*self.node;
        let quota = QuotaChange { max_volume_count: max_volumes, max_size_bytes };
        let state =
            tenants::update_tenant(runtime, store, request_id, name, quota, recount).await?;
        Ok(describe_tenant(name, &state))
    }

    pub async fn delete_tenant(&self, request_id: RequestId, name: &str) -> Result<(), ApiError> {
        let Node { runtime, store, .. } = &*self.node;
        tenants::delete_tenant(runtime, store, request_id, name).await?;
        // The revocation outlasts the tenant's record, and backups have it. A late duplicate finds
        // the name's next tenant, or has taken this time before that one's creation.
        let unix_milliseconds = runtime.get_unix_time().as_millis() as u64;
        if self.find_listed_tenant(name.to_owned()).await?.is_none() {
            let revocation =
                self.revoke_credentials(name, unix_milliseconds, MAX_REVOKED_NAME_COUNT);
            Box::pin(revocation).await?;
        }
        Ok(())
    }

    /// Measures each volume of the tenant.
    pub async fn get_tenant(&self, name: &str) -> Result<TenantInfo, ApiError> {
        // The record is read first, so a volume that is deleted meanwhile is never counted twice.
        let state = tenants::read_tenant_state(&self.node.runtime, &self.node.store, name).await?;
        let (mut stored_bytes, mut io_totals) = (0, state.record.deleted_io_totals);
        let filter = VolumeFilter { tenant: Some(name.to_owned()), ..VolumeFilter::default() };
        let (mut request, mut problem) = (PageRequest::default(), None);
        loop {
            let page = self.usage.list_usage(&request, &filter, |_| true).await?;
            for volume in page.items {
                stored_bytes += volume.stored_bytes;
                io_totals += decode_io_totals(volume.io);
                let describe = |cause| format!("cannot measure volume {}: {cause}", volume.name);
                problem = problem.or(volume.problem.as_ref().map(describe));
            }
            request.cursor = page.next_cursor;
            if request.cursor.is_none() {
                let (stored_bytes, io) = (Some(stored_bytes), Some(encode_io_totals(io_totals)));
                return Ok(TenantInfo {
                    stored_bytes,
                    io,
                    problem,
                    ..describe_tenant(name, &state)
                });
            }
        }
    }

    /// Lists in ascending order of name.
    pub async fn list_tenants(&self, request: PageRequest) -> Result<Page<TenantInfo>, ApiError> {
        let limit = request.get_limit()?;
        request.cursor.iter().try_for_each(|cursor| validate_name("cursor's tenant", cursor))?;
        let start_after = request.cursor.as_deref().map(get_tenant_key);
        let store = self.node.store.limit_retries();
        let page = store.list_page(TENANTS_PREFIX, start_after.as_deref()).await;
        let page = page.map_err(ObjectError::from)?;
        let has_more = page.is_truncated || page.objects.len() > limit;
        let keys = page.objects.iter().take(limit);
        let names: Vec<_> =
            keys.filter_map(|it| Some(it.key.strip_prefix(TENANTS_PREFIX)?.to_owned())).collect();
        let next_cursor = names.last().filter(|_| has_more).cloned();
        let reads = stream::iter(names).map(|name| self.find_listed_tenant(name));
        let items: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(Page { items: items.into_iter().flatten().collect(), next_cursor })
    }

    /// Returns `None` for a deleted tenant.
    pub(crate) async fn find_listed_tenant(
        &self,
        name: String,
    ) -> Result<Option<TenantInfo>, ApiError> {
        match tenants::read_tenant_state(&self.node.runtime, &self.node.store, &name).await {
            Ok(state) => Ok(Some(describe_tenant(&name, &state))),
            Err(CatalogError::NotFound(_) | CatalogError::InvalidArgument(_)) => Ok(None),
            Err(CatalogError::Damaged(message)) => {
                Ok(Some(TenantInfo { name, problem: Some(message), ..TenantInfo::default() }))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Removes from another cluster's `revoked_names` those that would revoke a tenant of this cluster.
/// Those of `restored_tenants` remain, since they protect the restored volumes. It fails if such a
/// tenant is older than its revocation, which then also covers that tenant's own credentials.
/// One that a later revocation among this cluster's `local_names` includes is removed too.
pub(crate) async fn remove_revocations_of_existing_tenants(
    Node { runtime, store, .. }: &Node,
    revoked_names: &mut BTreeSet<String>,
    local_names: &BTreeSet<String>,
    restored_tenants: &BTreeSet<String>,
) -> Result<(), ApiError> {
    for object in store.list_all(TENANTS_PREFIX, None).await.map_err(ObjectError::from)?.iter() {
        let Some(tenant) = object.key.strip_prefix(TENANTS_PREFIX) else { continue };
        for time in list_tenant_revocations(revoked_names, tenant) {
            let created_at = match tenants::read_tenant_state(runtime, store, tenant).await {
                Ok(state) => Some(state.record.created_at_unix_seconds),
                Err(CatalogError::NotFound(_)) => continue,
                Err(CatalogError::Damaged(_)) => None,
                Err(error) => return Err(error.into()),
            };
            let name = format_tenant_revocation(tenant, time);
            let local_time = list_tenant_revocations(local_names, tenant).into_iter().max();
            if !restored_tenants.contains(tenant) || local_time >= Some(time) {
                revoked_names.remove(&name);
            } else if created_at < Some(time / 1000) {
                let message = format!(
                    "the backup's cluster has revoked the earlier credentials of tenant {tenant}, \
                     which would include those of this cluster's tenant {tenant}; issue new \
                     credentials for it, run `snapdisk settings set --revoke {name}`, and restore again"
                );
                return Err(ApiError::new(ErrorCode::FailedPrecondition, message));
            }
        }
    }
    Ok(())
}

fn describe_tenant(name: &str, TenantState { record, used }: &TenantState) -> TenantInfo {
    TenantInfo {
        name: name.to_owned(),
        created_at_unix_seconds: record.created_at_unix_seconds,
        max_volumes: record.max_volume_count,
        max_size_bytes: record.max_size_bytes,
        volume_count: used.volume_count,
        provisioned_bytes: used.size_bytes,
        ..TenantInfo::default()
    }
}
