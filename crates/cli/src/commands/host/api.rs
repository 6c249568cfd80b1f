//! The HTTP API of `snapdisk host serve`.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::middleware::map_response;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::Deserialize;
use serde_json::{Value, json};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_attach::MemoryPool;
use snapdisk_host::ReadyReport;
use snapdisk_host::agent::{Agent, AttachmentInfo, AttachmentRequest, AttachmentState};
use snapdisk_host::inventory::Inventory;
use snapdisk_server::http::{HttpError, HttpResult, convert_rejection};

use super::metrics::{OPENMETRICS_TYPE, format_metrics};

struct Api {
    agent: Arc<Agent>,
    inventory: Inventory,
    memory_pool: Arc<MemoryPool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeleteParameters {
    #[serde(default)]
    force: bool,
}

pub fn create_router(
    agent: Arc<Agent>,
    inventory: Inventory,
    memory_pool: Arc<MemoryPool>,
) -> Router {
    let attachment_routes = get(get_attachment).put(put_attachment).delete(delete_attachment);
    Router::new()
        .route("/v1/attachments", get(list_attachments))
        .route("/v1/attachments/{name}", attachment_routes)
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(async || "ok\n"))
        .fallback(reject_unknown_path)
        .layer(map_response(convert_rejection))
        .with_state(Arc::new(Api { agent, inventory, memory_pool }))
}

async fn reject_unknown_path(uri: Uri) -> HttpError {
    let message = format!("unknown path {:?}; expected /v1/attachments[/NAME]", uri.path());
    ApiError::new(ErrorCode::NotFound, message).into()
}

async fn list_attachments(State(api): State<Arc<Api>>, _: Query<NoParameters>) -> Json<Value> {
    Json(json!({ "items": api.agent.list_attachments() }))
}

async fn get_attachment(
    State(api): State<Arc<Api>>,
    Path(name): Path<String>,
    _: Query<NoParameters>,
) -> HttpResult<Json<AttachmentInfo>> {
    Ok(Json(api.agent.get_attachment(&name)?))
}

/// It accepts any `Content-Type`, since `curl --data` declares a form.
async fn put_attachment(
    State(api): State<Arc<Api>>,
    Path(name): Path<String>,
    _: Query<NoParameters>,
    body: Bytes,
) -> HttpResult<Json<ReadyReport>> {
    let request = match body.trim_ascii() {
        [] => AttachmentRequest::default(),
        body => serde_json::from_slice(body).map_err(|error| {
            ApiError::new(ErrorCode::InvalidArgument, format!("invalid request body: {error}"))
        })?,
    };
    Ok(Json(api.agent.put_attachment(&name, request).await?))
}

async fn delete_attachment(
    State(api): State<Arc<Api>>,
    Path(name): Path<String>,
    Query(parameters): Query<DeleteParameters>,
) -> HttpResult<StatusCode> {
    api.agent.delete_attachment(&name, parameters.force).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn get_metrics(State(api): State<Arc<Api>>) -> HttpResult<impl IntoResponse> {
    let attachments = api.agent.list_attachments();
    let failed_count = attachments.iter().filter(|it| it.state == AttachmentState::Failed).count();
    let gauges = [
        ("attachments", "The agent's attachments, in any state", attachments.len() as u64),
        ("failed_attachments", "Attachments in the state failed", failed_count as u64),
        ("memory_limit_bytes", "The value of --memory-limit", api.memory_pool.get_limit_bytes()),
        ("memory_used_bytes", "Memory that counts against it", api.memory_pool.get_used_bytes()),
    ];
    let format = move || {
        let mut registry = Registry::default();
        for (name, help, value) in gauges {
            registry.register(format!("snapdisk_agent_{name}"), help, ConstGauge::new(value));
        }
        format_metrics(&api.inventory, registry)
    };
    let result = tokio::task::spawn_blocking(format).await.unwrap_or_else(|it| Err(it.into()));
    let body = result.map_err(|error| ApiError::new(ErrorCode::Internal, format!("{error:#}")))?;
    Ok(([(CONTENT_TYPE, OPENMETRICS_TYPE)], body))
}
