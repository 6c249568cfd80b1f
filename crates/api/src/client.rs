//! The HTTP client. Any server can answer any call, so a failed attempt goes to the next one.
// The client never runs in the simulator.
#![allow(clippy::disallowed_methods)]

mod backups;
mod tenants;
mod transport;

use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use transport::{Client, ClientConfig};

use crate::*;

type Result<T> = std::result::Result<T, ApiError>;

impl Client {
    pub async fn create_volume(&self, request: &CreateVolumeRequest) -> Result<VolumeInfo> {
        self.send_json(Method::POST, "volumes", request).await
    }

    pub async fn list_volumes(&self) -> Result<Vec<VolumeSummary>> {
        self.list_all("volumes").await
    }

    /// Calls `visit` with each page of the list as it arrives.
    pub async fn visit_volumes<E: From<ApiError>>(
        &self,
        filter: &VolumeFilter,
        visit: impl FnMut(Vec<VolumeSummary>) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        self.visit_pages("volumes", |page| ListVolumesRequest::new(page, filter), visit).await
    }

    pub async fn get_volume(&self, name: &str) -> Result<VolumeInfo> {
        self.send_query(Method::GET, &get_volume_path(name, "")?, &()).await
    }

    /// Unlike [`Self::get_volume`], it sends no LIST to the object store.
    pub async fn get_volume_without_space(&self, name: &str) -> Result<VolumeInfo> {
        self.get_with_header(&get_volume_path(name, "")?, crate::WITHOUT_SPACE_HEADER).await
    }

    pub async fn resize_volume(
        &self,
        name: &str,
        request: &ResizeVolumeRequest,
    ) -> Result<VolumeInfo> {
        self.send_json(Method::POST, &get_volume_path(name, "/resize")?, request).await
    }

    pub async fn update_volume(
        &self,
        name: &str,
        request: &UpdateVolumeRequest,
    ) -> Result<VolumeInfo> {
        self.send_json(Method::POST, &get_volume_path(name, "/settings")?, request).await
    }

    pub async fn delete_volume(&self, name: &str, request: &DeleteVolumeRequest) -> Result<()> {
        self.send_query(Method::DELETE, &get_volume_path(name, "")?, request).await
    }

    /// Fails with `not_found` if the volume called `name` has another identifier than `id`.
    pub async fn delete_volume_with_id(
        &self,
        name: &str,
        id: &str,
        request: &DeleteVolumeRequest,
    ) -> Result<()> {
        self.send_deletion(&get_volume_path(name, "")?, id, request).await
    }

    pub async fn fork_volume(
        &self,
        source: &str,
        request: &ForkVolumeRequest,
    ) -> Result<VolumeInfo> {
        self.fork_volume_if(source, request, &TokenCondition::default()).await
    }

    pub async fn fork_volume_if(
        &self,
        source: &str,
        request: &ForkVolumeRequest,
        condition: &TokenCondition,
    ) -> Result<VolumeInfo> {
        let guarded_volume = request.snapshot.is_none().then_some(source);
        self.post_json_with_query(
            &get_volume_path(source, "/fork")?,
            guarded_volume,
            condition,
            request,
        )
        .await
    }

    pub async fn recover_volume(&self, name: &str) -> Result<VolumeInfo> {
        self.send_json(Method::POST, &get_volume_path(name, "/recover")?, &()).await
    }

    pub async fn restore_volume(
        &self,
        name: &str,
        request: &RestoreVolumeRequest,
    ) -> Result<RestoreVolumeResponse> {
        let (path, guarded_volume) =
            (get_volume_path(name, "/restore")?, (!request.force).then_some(name));
        self.post_json_with_query(&path, guarded_volume, &TokenCondition::default(), request).await
    }

    pub async fn move_volume(
        &self,
        name: &str,
        request: &MoveVolumeRequest,
    ) -> Result<MoveVolumeResponse> {
        self.send_json(Method::POST, &get_volume_path(name, "/move")?, request).await
    }

    pub async fn detach_volume(&self, name: &str, request: &DetachVolumeRequest) -> Result<()> {
        self.send_json(Method::POST, &get_volume_path(name, "/detach")?, request).await
    }

    pub async fn reset_export(&self, name: &str, request: &ResetExportRequest) -> Result<()> {
        self.send_json(Method::POST, &get_volume_path(name, "/reset-export")?, request).await
    }

    pub async fn reset_exports_after_restore(&self) -> Result<()> {
        self.send_query(Method::POST, "exports/reset-after-restore", &()).await
    }

    pub async fn set_schedule(
        &self,
        name: &str,
        request: &SetScheduleRequest,
    ) -> Result<VolumeInfo> {
        self.send_json(Method::PUT, &get_volume_path(name, "/schedule")?, request).await
    }

    pub async fn create_snapshot(
        &self,
        volume: &str,
        request: &CreateSnapshotRequest,
    ) -> Result<SnapshotInfo> {
        self.create_snapshot_if(volume, request, &TokenCondition::default()).await
    }

    pub async fn create_snapshot_if(
        &self,
        volume: &str,
        request: &CreateSnapshotRequest,
        condition: &TokenCondition,
    ) -> Result<SnapshotInfo> {
        self.post_json_with_query(
            &get_volume_path(volume, "/snapshots")?,
            Some(volume),
            condition,
            request,
        )
        .await
    }

    pub async fn list_snapshots(&self, volume: &str) -> Result<Vec<SnapshotInfo>> {
        self.list_all(&get_volume_path(volume, "/snapshots")?).await
    }

    pub async fn delete_snapshot(&self, volume: &str, snapshot: &str) -> Result<()> {
        self.send_query(Method::DELETE, &get_snapshot_path(volume, snapshot)?, &()).await
    }

    pub async fn list_holds(&self, volume: &str) -> Result<Vec<HoldInfo>> {
        self.list_all(&get_volume_path(volume, "/holds")?).await
    }

    pub async fn release_hold(&self, volume: &str, id: &str) -> Result<()> {
        validate_name("hold", id)?;
        let path = get_volume_path(volume, &format!("/holds/{id}"))?;
        self.send_query(Method::DELETE, &path, &()).await
    }

    pub async fn diff_snapshots(
        &self,
        volume: &str,
        old: &str,
        new: &str,
    ) -> Result<Vec<ChangedRange>> {
        validate_name("snapshot", new)?;
        self.list_all(&format!("{}/diff/{new}", get_snapshot_path(volume, old)?)).await
    }

    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.send_query(Method::GET, "status", &()).await
    }

    /// A server of format version 3 does not have this call.
    pub async fn sample_addresses(&self) -> Result<Vec<String>> {
        self.send_query(Method::GET, "addresses", &()).await
    }

    pub async fn sample_usage(&self) -> Result<crate::UsageReport> {
        self.send_query(Method::GET, "usage", &()).await
    }

    pub async fn get_settings(&self) -> Result<ClusterSettings> {
        self.send_query(Method::GET, "settings", &()).await
    }

    pub async fn update_settings(
        &self,
        request: &UpdateSettingsRequest,
    ) -> Result<ClusterSettings> {
        self.send_json(Method::POST, "settings", request).await
    }

    pub async fn drain_server(&self, name: &str) -> Result<DrainReport> {
        validate_name("server", name)?;
        self.run_job(&format!("servers/{name}/drain"), &(), |_| ()).await
    }

    /// `server` is `NAME` or `NAME@ADDRESS`.
    pub async fn declare_server_lost(&self, server: &str) -> Result<crate::LostServerReport> {
        validate_name("server", server.split_once('@').map_or(server, |(name, _)| name))?;
        let segment: String = server.bytes().map(|byte| format!("%{byte:02X}")).collect();
        self.run_job(&format!("servers/{segment}/declare-lost"), &(), |_| ()).await
    }

    pub async fn run_gc(
        &self,
        request: &GcRequest,
        report_progress: impl Fn(Progress),
    ) -> Result<GcReport> {
        self.run_job("gc", request, report_progress).await
    }

    pub async fn run_check(
        &self,
        request: &CheckRequest,
        report_progress: impl Fn(Progress),
    ) -> Result<CheckReport> {
        self.run_job("check", request, report_progress).await
    }

    pub async fn run_schedules(
        &self,
        report_progress: impl Fn(Progress),
    ) -> Result<ScheduleReport> {
        self.run_job("schedules/run", &(), report_progress).await
    }

    async fn list_all<T: DeserializeOwned>(&self, path: &str) -> Result<Vec<T>> {
        self.collect_pages(path, |page| page).await
    }

    async fn collect_pages<T: DeserializeOwned, Q: Serialize>(
        &self,
        path: &str,
        create_query: impl Fn(PageRequest) -> Q,
    ) -> Result<Vec<T>> {
        let mut items = Vec::new();
        let consume = |page| {
            items.extend(page);
            Ok::<_, ApiError>(())
        };
        self.visit_pages(path, create_query, consume).await?;
        Ok(items)
    }

    /// The first page has the default length, so it arrives early. The others are as long as allowed.
    async fn visit_pages<T: DeserializeOwned, Q: Serialize, E: From<ApiError>>(
        &self,
        path: &str,
        create_query: impl Fn(PageRequest) -> Q,
        mut visit: impl FnMut(Vec<T>) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let mut request = PageRequest::default();
        loop {
            let page: Page<T> = self.send_query(Method::GET, path, &create_query(request)).await?;
            visit(page.items)?;
            if page.next_cursor.is_none() {
                return Ok(());
            }
            request = PageRequest { cursor: page.next_cursor, limit: Some(MAX_PAGE_LENGTH) };
        }
    }
}

/// Valid names need no escaping, and cannot change the structure of the path.
fn get_volume_path(name: &str, suffix: &str) -> Result<String> {
    validate_name("volume", name)?;
    Ok(format!("volumes/{name}{suffix}"))
}

fn get_snapshot_path(volume: &str, snapshot: &str) -> Result<String> {
    validate_name("snapshot", snapshot)?;
    get_volume_path(volume, &format!("/snapshots/{snapshot}"))
}
