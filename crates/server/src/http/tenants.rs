//! Handlers for tenants, and for the lists that a tenant or a label filters.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use axum::{Extension, Json};
use snapdisk_api::{
    Access, ApiError, CreateTenantRequest, CumulativeUsage, Grant, JobEvent, ListVolumesRequest,
    OUTAGE_TIMEOUT_HEADER, Page, PageRequest, PurgeTenantReport, RequestId, RewrapKeysReport,
    TenantInfo, UpdateTenantRequest, VolumeFilter, VolumeSummary,
};
use snapdisk_security::ServerCredentials;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::attempt::parse_duration_header;
use super::error::HttpResult;
use super::jobs::stream_job;
use crate::Server;

pub fn create_routes() -> OpenApiRouter<Server> {
    OpenApiRouter::new()
        .routes(routes!(create_tenant, list_tenants))
        .routes(routes!(get_tenant, delete_tenant))
        .routes(routes!(update_tenant))
        .routes(routes!(purge_tenant))
        .routes(routes!(rewrap_keys))
        .routes(routes!(list_volumes))
        .routes(routes!(list_usage))
}

/// Create a tenant
#[utoipa::path(post, path = "/v1/tenants", responses((status = 201, body = TenantInfo)))]
async fn create_tenant(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Json(request): Json<CreateTenantRequest>,
) -> HttpResult<(StatusCode, Json<TenantInfo>)> {
    grant.authorize_cluster(Access::Write)?;
    server.require_common_master_key().await?;
    Ok((StatusCode::CREATED, Json(server.tenants.create_tenant(request_id, request).await?)))
}

/// List the tenants
#[utoipa::path(get, path = "/v1/tenants", params(PageRequest), responses((status = 200, body = Page<TenantInfo>)))]
async fn list_tenants(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Query(request): Query<PageRequest>,
) -> HttpResult<Json<Page<TenantInfo>>> {
    if let Some(name) = grant.get_tenant() {
        grant.authorize_tenant(name)?;
        let tenant = server.tenants.find_listed_tenant(name.to_owned()).await?;
        return Ok(Json(Page { items: Vec::from_iter(tenant), next_cursor: None }));
    }
    grant.authorize_cluster(Access::Read)?;
    Ok(Json(server.tenants.list_tenants(request).await?))
}

/// Show a tenant's quota and usage
#[utoipa::path(get, path = "/v1/tenants/{name}", responses((status = 200, body = TenantInfo)))]
async fn get_tenant(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Path(name): Path<String>,
) -> HttpResult<Json<TenantInfo>> {
    grant.authorize_tenant(&name)?;
    Ok(Json(server.tenants.get_tenant(&name).await?))
}

/// Change a tenant's quota
#[utoipa::path(post, path = "/v1/tenants/{name}/settings", responses((status = 200, body = TenantInfo)))]
async fn update_tenant(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    Json(request): Json<UpdateTenantRequest>,
) -> HttpResult<Json<TenantInfo>> {
    grant.authorize_cluster(Access::Write)?;
    Ok(Json(server.tenants.update_tenant(request_id, &name, request).await?))
}

/// Delete a tenant that has no volumes
#[utoipa::path(delete, path = "/v1/tenants/{name}", responses((status = 204)))]
async fn delete_tenant(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
) -> HttpResult<StatusCode> {
    grant.authorize_cluster(Access::Write)?;
    server.tenants.delete_tenant(request_id, &name).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Delete a tenant with all its volumes and snapshots, and destroy its keys
///
/// It continues an interrupted purge, and also accepts a tenant that is already deleted.
#[utoipa::path(post, path = "/v1/tenants/{name}/purge",
    responses((status = 200, body = JobEvent<PurgeTenantReport>, content_type = "application/x-ndjson")))]
async fn purge_tenant(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(request_id): Extension<RequestId>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    grant.authorize_cluster(Access::Write)?;
    let outage_timeout = parse_duration_header(&headers, OUTAGE_TIMEOUT_HEADER)?;
    Ok(stream_job(server, grant, outage_timeout, move |server, report| async move {
        server.purge_tenant(request_id, &name, &report).await
    }))
}

/// Wrap the keys of all tenants with the servers' first master key alone
#[utoipa::path(post, path = "/v1/keys/rewrap",
    responses((status = 200, body = JobEvent<RewrapKeysReport>, content_type = "application/x-ndjson")))]
async fn rewrap_keys(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    grant.authorize_cluster(Access::Write)?;
    let outage_timeout = parse_duration_header(&headers, OUTAGE_TIMEOUT_HEADER)?;
    Ok(stream_job(
        server,
        grant,
        outage_timeout,
        |server, _| async move { server.rewrap_keys().await },
    ))
}

/// List the volumes that the credential may read
#[utoipa::path(get, path = "/v1/volumes", params(ListVolumesRequest), responses((status = 200, body = Page<VolumeSummary>)))]
async fn list_volumes(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(credentials): Extension<Option<Arc<ServerCredentials>>>,
    Query(request): Query<ListVolumesRequest>,
) -> HttpResult<Json<Page<VolumeSummary>>> {
    let (request, filter) = decode_list_request(&grant, credentials.as_deref(), request)?;
    let is_listed = |name: &str| grant.permits_listing(name);
    let page = server.lister.list_selected_volumes(&request, &filter, is_listed).await?;
    Ok(encode_page(credentials.as_deref(), page))
}

/// List the stored bytes and the cumulative I/O of the volumes that the credential may read
#[utoipa::path(get, path = "/v1/usage/volumes", params(ListVolumesRequest), responses((status = 200, body = Page<CumulativeUsage>)))]
async fn list_usage(
    State(server): State<Server>,
    Extension(grant): Extension<Grant>,
    Extension(credentials): Extension<Option<Arc<ServerCredentials>>>,
    Query(request): Query<ListVolumesRequest>,
) -> HttpResult<Json<Page<CumulativeUsage>>> {
    let (request, filter) = decode_list_request(&grant, credentials.as_deref(), request)?;
    let page =
        server.usage.list_usage(&request, &filter, |name| grant.permits_listing(name)).await?;
    Ok(encode_page(credentials.as_deref(), page))
}

fn decode_list_request(
    grant: &Grant,
    credentials: Option<&ServerCredentials>,
    request: ListVolumesRequest,
) -> Result<(PageRequest, VolumeFilter), ApiError> {
    let (mut request, filter) = request.into_parts()?;
    if let (Some(credentials), Some(cursor)) = (credentials, &request.cursor) {
        request.cursor = Some(credentials.cursor_cipher.decrypt_cursor(cursor)?);
    }
    Ok((request, grant.restrict_filter(filter)?))
}

fn encode_page<T>(credentials: Option<&ServerCredentials>, mut page: Page<T>) -> Json<Page<T>> {
    if let Some(credentials) = credentials {
        page.next_cursor = page.next_cursor.map(|it| credentials.cursor_cipher.encrypt_cursor(it));
    }
    Json(page)
}
