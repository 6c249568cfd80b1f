//! Handlers for snapshots.

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use snapdisk_api::{
    Access, ChangedRange, CreateSnapshotRequest, Grant, HoldInfo, Page, PageRequest, RequestId,
    SetScheduleRequest, SnapshotInfo, VolumeInfo, WriteLossInfo,
};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::attempt::{Attempt, format_loss_reading};
use super::error::HttpResult;
use super::temporary::IsTemporary;
use crate::Server;

pub fn create_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::new()
        .routes(routes!(create_snapshot, list_snapshots))
        .routes(routes!(delete_snapshot))
        .routes(routes!(diff_snapshots))
        .routes(routes!(list_holds))
        .routes(routes!(release_hold))
        .routes(routes!(read_write_loss))
        .routes(routes!(set_schedule))
}

/// Take a snapshot
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots", params(Attempt), responses((status = 201, body = SnapshotInfo)))]
async fn create_snapshot(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Attempt(context): Attempt,
    Path(name): Path<String>,
    IsTemporary(is_temporary): IsTemporary,
    Json(request): Json<CreateSnapshotRequest>,
) -> HttpResult<(StatusCode, Json<SnapshotInfo>)> {
    grant.authorize_volume(Access::Write, &name)?;
    let snapshot =
        server.volumes.create_snapshot_with(context, &name, request, is_temporary).await?;
    Ok((StatusCode::CREATED, Json(snapshot)))
}

/// Read a volume's last loss of writes, for a snapshot, fork or restore
#[utoipa::path(get, path = "/v1/volumes/{name}/write-loss", responses((status = 200, body = WriteLossInfo)))]
async fn read_write_loss(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path(name): Path<String>,
) -> HttpResult<Json<WriteLossInfo>> {
    grant.authorize_volume(Access::Read, &name)?;
    let reading = server.volumes.read_write_loss(&name).await?;
    Ok(Json(WriteLossInfo { reading: reading.map(format_loss_reading) }))
}

/// List a volume's snapshots
#[utoipa::path(get, path = "/v1/volumes/{name}/snapshots", params(PageRequest), responses((status = 200, body = Page<SnapshotInfo>)))]
async fn list_snapshots(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path(name): Path<String>,
    Query(request): Query<PageRequest>,
) -> HttpResult<Json<Page<SnapshotInfo>>> {
    grant.authorize_volume(Access::Read, &name)?;
    Ok(Json(server.volumes.list_snapshots(&name, request).await?))
}

/// Delete a snapshot
#[utoipa::path(delete, path = "/v1/volumes/{name}/snapshots/{snapshot}", responses((status = 204)))]
async fn delete_snapshot(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path((name, snapshot)): Path<(String, String)>,
) -> HttpResult<StatusCode> {
    grant.authorize_volume(Access::Write, &name)?;
    server.volumes.delete_snapshot(request_id, &name, &snapshot).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the gateways' holds on the snapshots of a volume, and of deleted volumes of that name
#[utoipa::path(get, path = "/v1/volumes/{name}/holds", params(PageRequest), responses((status = 200, body = Page<HoldInfo>)))]
async fn list_holds(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path(name): Path<String>,
    Query(request): Query<PageRequest>,
) -> HttpResult<Json<Page<HoldInfo>>> {
    grant.authorize_volume(Access::Read, &name)?;
    Ok(Json(server.volumes.list_holds(&name, request).await?))
}

/// Release the hold of a dead gateway, if it still exists
#[utoipa::path(delete, path = "/v1/volumes/{name}/holds/{id}", responses((status = 204)))]
async fn release_hold(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path((name, id)): Path<(String, String)>,
) -> HttpResult<StatusCode> {
    grant.authorize_volume(Access::Write, &name)?;
    server.volumes.release_hold(&name, &id).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// List the byte ranges that were written between two snapshots
#[utoipa::path(get, path = "/v1/volumes/{name}/snapshots/{snapshot}/diff/{newer}", params(PageRequest), responses((status = 200, body = Page<ChangedRange>)))]
async fn diff_snapshots(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path((name, snapshot, newer)): Path<(String, String, String)>,
    Query(request): Query<PageRequest>,
) -> HttpResult<Json<Page<ChangedRange>>> {
    grant.authorize_volume(Access::Read, &name)?;
    Ok(Json(server.volumes.diff_snapshots(&name, &snapshot, &newer, request).await?))
}

/// Set a volume's schedule of automatic snapshots
#[utoipa::path(put, path = "/v1/volumes/{name}/schedule", responses((status = 200, body = VolumeInfo)))]
async fn set_schedule(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Json(request): Json<SetScheduleRequest>,
) -> HttpResult<Json<VolumeInfo>> {
    grant.authorize_volume(Access::Write, &name)?;
    Ok(Json(server.volumes.set_schedule(request_id, &name, request).await?))
}
