//! The calls for tenants and their usage.

use reqwest::Method;

use super::{Client, Result};
use crate::*;

impl Client {
    pub async fn create_tenant(&self, request: &CreateTenantRequest) -> Result<TenantInfo> {
        self.send_json(Method::POST, "tenants", request).await
    }

    pub async fn list_tenants(&self) -> Result<Vec<TenantInfo>> {
        self.list_all("tenants").await
    }

    pub async fn get_tenant(&self, name: &str) -> Result<TenantInfo> {
        self.send_query(Method::GET, &get_tenant_path(name, "")?, &()).await
    }

    pub async fn update_tenant(
        &self,
        name: &str,
        request: &UpdateTenantRequest,
    ) -> Result<TenantInfo> {
        self.send_json(Method::POST, &get_tenant_path(name, "/settings")?, request).await
    }

    pub async fn delete_tenant(&self, name: &str) -> Result<()> {
        self.send_query(Method::DELETE, &get_tenant_path(name, "")?, &()).await
    }

    pub async fn purge_tenant(
        &self,
        name: &str,
        report_progress: impl Fn(Progress),
    ) -> Result<PurgeTenantReport> {
        self.run_job(&get_tenant_path(name, "/purge")?, &(), report_progress).await
    }

    pub async fn rewrap_keys(&self) -> Result<RewrapKeysReport> {
        self.run_job("keys/rewrap", &(), |_| ()).await
    }

    pub async fn list_selected_volumes(&self, filter: &VolumeFilter) -> Result<Vec<VolumeSummary>> {
        self.collect_pages("volumes", |page| ListVolumesRequest::new(page, filter)).await
    }

    pub async fn list_usage(&self, filter: &VolumeFilter) -> Result<Vec<CumulativeUsage>> {
        // Each volume costs a LIST, so longer pages could outlast the timeout of an attempt.
        let create_query =
            |page| ListVolumesRequest::new(PageRequest { limit: None, ..page }, filter);
        self.collect_pages("usage/volumes", create_query).await
    }
}

fn get_tenant_path(name: &str, suffix: &str) -> Result<String> {
    validate_name("tenant", name)?;
    Ok(format!("tenants/{name}{suffix}"))
}
