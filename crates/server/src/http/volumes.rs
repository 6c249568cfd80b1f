//! Handlers for volumes.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::{Extension, Json};
use snapdisk_api::{
    Access, ApiError, CreateVolumeRequest, DeleteVolumeRequest, DetachVolumeRequest, ErrorCode,
    ForkVolumeRequest, Grant, MoveVolumeRequest, MoveVolumeResponse, RequestId, ResetExportRequest,
    ResizeVolumeRequest, RestoreVolumeRequest, RestoreVolumeResponse, UpdateVolumeRequest,
    VOLUME_ID_HEADER, VolumeInfo, WITHOUT_SPACE_HEADER,
};
use snapdisk_format::VolumeId;
use snapdisk_security::ServerCredentials;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::attempt::Attempt;
use super::error::HttpResult;
use super::temporary::IsTemporary;
use crate::Server;

pub fn create_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::new()
        .routes(routes!(create_volume))
        .routes(routes!(get_volume, delete_volume))
        .routes(routes!(resize_volume))
        .routes(routes!(update_volume))
        .routes(routes!(fork_volume))
        .routes(routes!(restore_volume))
        .routes(routes!(recover_volume))
        .routes(routes!(move_volume))
        .routes(routes!(detach_volume))
        .routes(routes!(reset_export))
}

/// Create an empty volume
#[utoipa::path(post, path = "/v1/volumes", responses((status = 201, body = VolumeInfo)))]
async fn create_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    IsTemporary(is_temporary): IsTemporary,
    Json(mut request): Json<CreateVolumeRequest>,
) -> HttpResult<(StatusCode, Json<VolumeInfo>)> {
    grant.authorize_volume(Access::Write, &request.name)?;
    request.tenant = grant.select_tenant(request.tenant)?;
    let volume = server.volumes.create_volume_with(request_id, request, is_temporary).await?;
    Ok((StatusCode::CREATED, Json(volume)))
}

/// Show a volume
#[utoipa::path(
    get,
    path = "/v1/volumes/{name}",
    params(
        ("snapdisk-without-space" = Option<bool>, Header, description = "Return null for `space`, whose measurement lists the volume's objects."),
    ),
    responses((status = 200, body = VolumeInfo))
)]
async fn get_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(credentials): Extension<Option<Arc<ServerCredentials>>>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> HttpResult<Json<VolumeInfo>> {
    grant.authorize_volume(Access::Read, &name)?;
    let mut volume = match headers.get(WITHOUT_SPACE_HEADER).is_some_and(|value| value == "true") {
        true => server.volumes.get_volume_without_space(&name).await?,
        false => server.volumes.get_volume(&name).await?,
    };
    // The identifier is what proves that an attachment is a gateway's own.
    if let Some(credentials) = credentials
        && !grant.permits_volume(Access::Write, &name, volume.tenant.as_deref())
    {
        let current_id = volume.attachment.as_mut().map(|attachment| &mut attachment.id);
        for id in current_id.into_iter().chain(&mut volume.expired_attachment_id) {
            *id = credentials.compute_keyed_digest(id);
        }
    }
    Ok(Json(volume))
}

/// Delete a volume
#[utoipa::path(
    delete,
    path = "/v1/volumes/{name}",
    params(
        DeleteVolumeRequest,
        ("snapdisk-volume-id" = Option<String>, Header, description = "Delete the volume only if it has this `id`."),
    ),
    responses((status = 204))
)]
async fn delete_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Query(request): Query<DeleteVolumeRequest>,
    headers: HeaderMap,
) -> HttpResult<StatusCode> {
    grant.authorize_volume(Access::Write, &name)?;
    let expected_id = headers.get(VOLUME_ID_HEADER).map(parse_volume_id).transpose()?;
    server.volumes.delete_expected_volume(request_id, &name, expected_id, request).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn parse_volume_id(value: &HeaderValue) -> Result<VolumeId, ApiError> {
    value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
        let message = format!("the volume identifier {value:?} is not 16 hexadecimal digits");
        ApiError::new(ErrorCode::InvalidArgument, message)
    })
}

/// Grow a volume
#[utoipa::path(post, path = "/v1/volumes/{name}/resize", responses((status = 200, body = VolumeInfo)))]
async fn resize_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Json(request): Json<ResizeVolumeRequest>,
) -> HttpResult<Json<VolumeInfo>> {
    grant.authorize_volume(Access::Write, &name)?;
    Ok(Json(server.volumes.resize_volume(request_id, &name, request).await?))
}

/// Change some of a volume's settings
#[utoipa::path(post, path = "/v1/volumes/{name}/settings", responses((status = 200, body = VolumeInfo)))]
async fn update_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Json(request): Json<UpdateVolumeRequest>,
) -> HttpResult<Json<VolumeInfo>> {
    grant.authorize_volume(Access::Write, &name)?;
    // The limits protect the other tenants.
    if grant.get_tenant().is_some() && request.max_iops.or(request.max_bandwidth).is_some() {
        let message = "a tenant's credential cannot change max_iops or max_bandwidth";
        return Err(ApiError::new(ErrorCode::PermissionDenied, message).into());
    }
    Ok(Json(server.volumes.update_volume(request_id, &name, request).await?))
}

/// Fork a volume or one of its snapshots
#[utoipa::path(post, path = "/v1/volumes/{name}/fork", params(Attempt), responses((status = 201, body = VolumeInfo)))]
async fn fork_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Attempt(context): Attempt,
    Path(name): Path<String>,
    Json(mut request): Json<ForkVolumeRequest>,
) -> HttpResult<(StatusCode, Json<VolumeInfo>)> {
    grant.authorize_volume(Access::Read, &name)?;
    grant.authorize_volume(Access::Write, &request.name)?;
    request.tenant = grant.select_tenant(request.tenant)?;
    Ok((StatusCode::CREATED, Json(server.volumes.fork_volume(context, &name, request).await?)))
}

/// Return an unused volume to a snapshot
#[utoipa::path(post, path = "/v1/volumes/{name}/restore", params(Attempt), responses((status = 200, body = RestoreVolumeResponse)))]
async fn restore_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Attempt(context): Attempt,
    Path(name): Path<String>,
    Json(request): Json<RestoreVolumeRequest>,
) -> HttpResult<Json<RestoreVolumeResponse>> {
    grant.authorize_volume(Access::Write, &name)?;
    Ok(Json(server.volumes.restore_volume(context, &name, request).await?))
}

/// Open a damaged volume with the readable prefix of its writes
#[utoipa::path(post, path = "/v1/volumes/{name}/recover", responses((status = 200, body = VolumeInfo)))]
async fn recover_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
) -> HttpResult<Json<VolumeInfo>> {
    grant.authorize_volume(Access::Write, &name)?;
    Ok(Json(server.volumes.recover_damaged_volume(request_id, &name).await?))
}

/// Move a volume to another server
#[utoipa::path(post, path = "/v1/volumes/{name}/move", responses((status = 200, body = MoveVolumeResponse)))]
async fn move_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Json(request): Json<MoveVolumeRequest>,
) -> HttpResult<Json<MoveVolumeResponse>> {
    grant.authorize_volume(Access::Write, &name)?;
    Ok(Json(server.volumes.move_volume(request_id, &name, request).await?))
}

/// End a volume's attachment
#[utoipa::path(post, path = "/v1/volumes/{name}/detach", responses((status = 204)))]
async fn detach_volume(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Json(request): Json<DetachVolumeRequest>,
) -> HttpResult<StatusCode> {
    grant.authorize_volume(Access::Write, &name)?;
    server.volumes.detach_volume(request_id, &name, request).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Permit an export name without a token again, after its content has changed
#[utoipa::path(post, path = "/v1/volumes/{name}/reset-export", responses((status = 204)))]
async fn reset_export(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Json(request): Json<ResetExportRequest>,
) -> HttpResult<StatusCode> {
    grant.authorize_volume(Access::Write, &name)?;
    server.volumes.reset_export(request_id, &name, request).await?;
    Ok(StatusCode::NO_CONTENT)
}
