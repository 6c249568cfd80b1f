//! Handlers for backups. Most make the servers send requests to the caller's location, so even a
//! listing needs write access to the whole cluster.

use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::response::Response;
use axum::{Extension, Json};
use serde::Serialize;
use snapdisk_api::{
    Access, ApiError, BackupList, BackupLocation, BackupReport, BackupSchedule, BackupScheduleInfo,
    BackupVolumeInfo, CreateBackupRequest, ErrorCode, Grant, JobEvent, OUTAGE_TIMEOUT_HEADER,
    PruneBackupsReport, PruneBackupsRequest, RequestId, RestoreBackupReport, RestoreBackupRequest,
    VerifyBackupReport, VerifyBackupRequest,
};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::attempt::parse_duration_header;
use super::error::{HttpError, HttpResult};
use super::jobs::{ReportProgress, stream_job};
use crate::Server;
use crate::backups::BackupService;

pub fn create_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::new()
        .routes(routes!(create_backup, list_backups))
        .routes(routes!(list_backup_volumes))
        .routes(routes!(verify_backup))
        .routes(routes!(restore_backup))
        .routes(routes!(prune_backups))
        .routes(routes!(get_backup_schedule, set_backup_schedule, delete_backup_schedule))
}

/// An authorized request for a long call on backups.
struct BackupJob {
    server: Server,
    grant: Grant,
    outage_timeout: Duration,
}

impl FromRequestParts<Server> for BackupJob {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, server: &Server) -> HttpResult<Self> {
        let grant = parts.extensions.get::<Grant>().cloned();
        let grant = grant.ok_or(ApiError::new(ErrorCode::Internal, "the request has no grant"))?;
        grant.authorize_cluster(Access::Write)?;
        let outage_timeout = parse_duration_header(&parts.headers, OUTAGE_TIMEOUT_HEADER)?;
        Ok(Self { server: server.clone(), grant, outage_timeout })
    }
}

impl BackupJob {
    /// Runs the job on the background threads, since a coordinator encodes and decodes large indexes.
    fn stream_events<T, F>(self, start: impl FnOnce(BackupService, ReportProgress) -> F) -> Response
    where
        T: Serialize + Send + 'static,
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        stream_job(self.server, self.grant, self.outage_timeout, |server, report| {
            server.cluster.node.runtime.spawn_background(start(server.backups.clone(), report))
        })
    }
}

/// Back up volumes to another bucket
///
/// It continues an interrupted backup of the same volumes.
#[utoipa::path(post, path = "/v1/backups",
    responses((status = 200, body = JobEvent<BackupReport>, content_type = "application/x-ndjson")))]
async fn create_backup(
    job: BackupJob,
    Extension(request_id): Extension<RequestId>,
    Json(request): Json<CreateBackupRequest>,
) -> Response {
    job.stream_events(async move |backups, report| {
        backups.create_backup(request_id, request, &report).await
    })
}

/// List the backups of a location
#[utoipa::path(get, path = "/v1/backups", params(BackupLocation), responses((status = 200, body = BackupList)))]
async fn list_backups(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Query(location): Query<BackupLocation>,
) -> HttpResult<Json<BackupList>> {
    grant.authorize_cluster(Access::Write)?;
    Ok(Json(server.backups.list_backups(&location).await?))
}

/// List the volumes of a backup
#[utoipa::path(get, path = "/v1/backups/{id}/volumes", params(BackupLocation),
    responses((status = 200, body = Vec<BackupVolumeInfo>)))]
async fn list_backup_volumes(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path(id): Path<u64>,
    Query(location): Query<BackupLocation>,
) -> HttpResult<Json<Vec<BackupVolumeInfo>>> {
    grant.authorize_cluster(Access::Write)?;
    Ok(Json(server.backups.list_backup_volumes(&location, id).await?))
}

/// Read a backup, and verify every checksum
#[utoipa::path(post, path = "/v1/backups/verify",
    responses((status = 200, body = JobEvent<VerifyBackupReport>, content_type = "application/x-ndjson")))]
async fn verify_backup(job: BackupJob, Json(request): Json<VerifyBackupRequest>) -> Response {
    job.stream_events(async move |backups, report| backups.verify_backup(request, &report).await)
}

/// Create volumes from a backup
///
/// It never replaces a volume, and a repetition skips the volumes that it has restored.
#[utoipa::path(post, path = "/v1/backups/restore",
    responses((status = 200, body = JobEvent<RestoreBackupReport>, content_type = "application/x-ndjson")))]
async fn restore_backup(job: BackupJob, Json(request): Json<RestoreBackupRequest>) -> Response {
    job.stream_events(async move |backups, report| backups.restore_backup(request, &report).await)
}

/// Remove backups, and delete the objects that no other backup needs
#[utoipa::path(post, path = "/v1/backups/prune",
    responses((status = 200, body = JobEvent<PruneBackupsReport>, content_type = "application/x-ndjson")))]
async fn prune_backups(job: BackupJob, Json(request): Json<PruneBackupsRequest>) -> Response {
    job.stream_events(async move |backups, _| backups.prune_backups(request).await)
}

/// Show the schedule of backups, and the time of the last backup
#[utoipa::path(get, path = "/v1/backups/schedule", responses((status = 200, body = BackupScheduleInfo)))]
async fn get_backup_schedule(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
) -> HttpResult<Json<BackupScheduleInfo>> {
    grant.authorize_cluster(Access::Read)?;
    Ok(Json(server.backups.context.get_schedule().await?))
}

/// Set the schedule of backups
#[utoipa::path(put, path = "/v1/backups/schedule", responses((status = 200, body = BackupScheduleInfo)))]
async fn set_backup_schedule(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Json(schedule): Json<BackupSchedule>,
) -> HttpResult<Json<BackupScheduleInfo>> {
    grant.authorize_cluster(Access::Write)?;
    Ok(Json(server.backups.context.set_schedule(request_id, Some(schedule)).await?))
}

/// Remove the schedule of backups
#[utoipa::path(delete, path = "/v1/backups/schedule", responses((status = 200, body = BackupScheduleInfo)))]
async fn delete_backup_schedule(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
) -> HttpResult<Json<BackupScheduleInfo>> {
    grant.authorize_cluster(Access::Write)?;
    Ok(Json(server.backups.context.set_schedule(request_id, None).await?))
}
