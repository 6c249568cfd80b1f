//! Handlers for servers, maintenance and probes.

use std::sync::Arc;

use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::{Extension, Json};
use snapdisk_api::{
    Access, ApiError, CheckReport, CheckRequest, ClusterSettings, ClusterStatus, DrainReport,
    ErrorCode, GcReport, GcRequest, Grant, JobEvent, LostServerReport, OUTAGE_TIMEOUT_HEADER,
    RequestId, ScheduleReport, ServerStatus, UpdateSettingsRequest, UsageReport,
};
use snapdisk_security::ServerCredentials;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::attempt::{RequestAge, parse_duration_header};
use super::error::HttpResult;
use super::jobs::stream_job;
use crate::Server;

pub fn create_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::new()
        .routes(routes!(get_status))
        .routes(routes!(sample_addresses))
        .routes(routes!(sample_usage))
        .routes(routes!(get_settings, update_settings))
        .routes(routes!(drain_server))
        .routes(routes!(declare_server_lost))
        .routes(routes!(reset_exports_after_restore))
        .routes(routes!(run_gc))
        .routes(routes!(run_check))
        .routes(routes!(run_schedules))
}

/// List the NBD addresses of some servers
///
/// Any valid credential may call it, because gateways find the servers with it. It needs no request to the store.
#[utoipa::path(get, path = "/v1/addresses", responses((status = 200, body = Vec<String>)))]
async fn sample_addresses(State(server): State<Server>) -> Json<Vec<String>> {
    Json(server.sample_addresses())
}

/// List the cluster's servers
///
/// Any valid credential may call it, because gateways find the servers with it. For a tenant's
/// credential, all counts are zero.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = ClusterStatus)))]
async fn get_status(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
) -> HttpResult<Json<ClusterStatus>> {
    let mut status = server.get_status().await?;
    if grant.get_tenant().is_some() {
        status.waiting_logs.clear();
        for server in &mut status.servers {
            let ServerStatus { name, nbd_address, state, .. } = std::mem::take(server);
            *server = ServerStatus { name, nbd_address, state, ..ServerStatus::default() };
        }
    }
    Ok(Json(status))
}

/// Measure the request rates of the volumes for one second
#[utoipa::path(get, path = "/v1/usage", responses((status = 200, body = UsageReport)))]
async fn sample_usage(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
) -> HttpResult<Json<UsageReport>> {
    grant.authorize_cluster(Access::Read)?;
    Ok(Json(server.sample_usage().await))
}

/// Show the cluster's settings
#[utoipa::path(get, path = "/v1/settings", responses((status = 200, body = ClusterSettings)))]
async fn get_settings(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
) -> HttpResult<Json<ClusterSettings>> {
    grant.authorize_cluster(Access::Read)?;
    Ok(Json(server.get_settings().await?))
}

/// Change some of the cluster's settings
#[utoipa::path(post, path = "/v1/settings", responses((status = 200, body = ClusterSettings)))]
async fn update_settings(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Extension(credentials): Extension<Option<Arc<ServerCredentials>>>,
    Json(request): Json<UpdateSettingsRequest>,
) -> HttpResult<Json<ClusterSettings>> {
    grant.authorize_cluster(Access::Write)?;
    if request.revoke_credentials.contains(&grant.name) {
        let message = format!("credential {:?} cannot revoke itself; use another", grant.name);
        return Err(ApiError::new(ErrorCode::InvalidArgument, message).into());
    }
    if let Some(credentials) = credentials {
        credentials.check_not_self_revocation(&request.revoke_credentials)?;
    }
    Ok(Json(server.update_settings(request_id, request).await?))
}

/// Move all volumes off a server
#[utoipa::path(post, path = "/v1/servers/{name}/drain",
    responses((status = 200, body = JobEvent<DrainReport>, content_type = "application/x-ndjson")))]
async fn drain_server(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path(name): Path<String>,
    Extension(request_id): Extension<RequestId>,
) -> HttpResult<Response> {
    grant.authorize_cluster(Access::Write)?;
    let request_id = find_repeatable_id(&server, request_id);
    Ok(stream_job(server, grant, Duration::ZERO, |server, _| async move {
        server.drain_server_once(request_id, &name).await
    }))
}

/// Stop waiting for a server's replica disk
#[utoipa::path(post, path = "/v1/servers/{name}/declare-lost",
    responses((status = 200, body = JobEvent<LostServerReport>, content_type = "application/x-ndjson")))]
async fn declare_server_lost(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path(name): Path<String>,
    Extension(request_id): Extension<RequestId>,
) -> HttpResult<Response> {
    grant.authorize_cluster(Access::Write)?;
    let request_id = find_repeatable_id(&server, request_id);
    Ok(stream_job(server, grant, Duration::ZERO, |server, _| async move {
        server.declare_server_lost_once(request_id, &name).await
    }))
}

/// Permit export names without a token on a restored or cloned bucket
///
/// Stop all clients of the original first.
#[utoipa::path(post, path = "/v1/exports/reset-after-restore", responses((status = 204)))]
async fn reset_exports_after_restore(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
) -> HttpResult<StatusCode> {
    grant.authorize_cluster(Access::Write)?;
    let request_id = find_repeatable_id(&server, request_id);
    server.volumes.reset_exports_after_restore_with(request_id).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Run compaction and garbage collection
#[utoipa::path(post, path = "/v1/gc",
    params(("outage-timeout-milliseconds" = Option<u64>, Header,
        description = "The longest store outage through which the call continues.")),
    responses((status = 200, body = JobEvent<GcReport>, content_type = "application/x-ndjson")))]
async fn run_gc(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    headers: HeaderMap,
    Json(request): Json<GcRequest>,
) -> HttpResult<Response> {
    authorize_job(&grant, Access::Write, request.volume.as_deref())?;
    let outage_timeout = parse_duration_header(&headers, OUTAGE_TIMEOUT_HEADER)?;
    Ok(stream_job(server, grant, outage_timeout, |server, report| async move {
        server.jobs.run_gc(request, &report).await
    }))
}

/// Verify references and checksums
#[utoipa::path(post, path = "/v1/check",
    params(("outage-timeout-milliseconds" = Option<u64>, Header,
        description = "The longest store outage through which the call continues.")),
    responses((status = 200, body = JobEvent<CheckReport>, content_type = "application/x-ndjson")))]
async fn run_check(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    headers: HeaderMap,
    Json(request): Json<CheckRequest>,
) -> HttpResult<Response> {
    authorize_job(&grant, Access::Read, request.volume.as_deref())?;
    let outage_timeout = parse_duration_header(&headers, OUTAGE_TIMEOUT_HEADER)?;
    Ok(stream_job(server, grant, outage_timeout, |server, report| async move {
        server.jobs.run_check(request, &report).await
    }))
}

/// Take all scheduled snapshots that are due
#[utoipa::path(post, path = "/v1/schedules/run",
    responses((status = 200, body = JobEvent<ScheduleReport>, content_type = "application/x-ndjson")))]
async fn run_schedules(
    State(server): State<Server>,
    RequestAge(request_age): RequestAge,
    Extension(grant): Extension<Grant>,
) -> HttpResult<Response> {
    authorize_job(&grant, Access::Write, None)?;
    Ok(stream_job(server, grant, Duration::ZERO, move |server, report| async move {
        server.jobs.run_schedules(request_age, &report).await
    }))
}

/// Returns `None` for a request without an idempotency key.
fn find_repeatable_id(server: &Server, request_id: RequestId) -> Option<RequestId> {
    (!server.volumes.creator.is_request_keyless(request_id)).then_some(request_id)
}

fn authorize_job(grant: &Grant, access: Access, volume: Option<&str>) -> Result<(), ApiError> {
    match volume {
        Some(volume) => grant.authorize_volume(access, volume),
        None => grant.authorize_cluster(access),
    }
}

pub async fn check_health(State(server): State<Server>) -> (StatusCode, &'static str) {
    match server.is_ready() {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "the server has no lease, or is stopping\n"),
    }
}

pub async fn check_readiness(server: State<Server>) -> (StatusCode, &'static str) {
    match server.cluster.node.is_draining() {
        true => (StatusCode::SERVICE_UNAVAILABLE, "the server is draining\n"),
        false => check_health(server).await,
    }
}
