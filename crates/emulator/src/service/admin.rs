//! The `/_admin/` endpoints. They need no signature, and have no latency and no faults.

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, StatusCode};
use s3s::{Body, HttpRequest, HttpResponse};
use serde_json::{Value, json};

use super::State;
use crate::FaultConfig;

pub(super) const PATH_PREFIX: &str = "/_admin/";
const MAX_BODY_BYTES: usize = 64 << 10;

pub(super) async fn handle_request(state: &State, request: HttpRequest) -> HttpResponse {
    let (parts, body) = request.into_parts();
    let result = match (&parts.method, parts.uri.path()) {
        (&Method::GET, "/_admin/stats") => {
            get_statistics(state).await.map_err(|cause| (StatusCode::INTERNAL_SERVER_ERROR, cause))
        }
        (&Method::GET, "/_admin/faults") => Ok(json!(state.store.get_config())),
        (&Method::PUT, "/_admin/faults") => {
            set_faults(state, body).await.map_err(|cause| (StatusCode::BAD_REQUEST, cause))
        }
        (method, path) => {
            Err((StatusCode::NOT_FOUND, format!("no endpoint {method} {path}").into()))
        }
    };
    let (status, body) = match result {
        Ok(body) => (StatusCode::OK, body),
        Err((status, cause)) => (status, json!({ "error": cause.to_string() })),
    };
    let mut response = HttpResponse::new(Body::from(format!("{body}\n")));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

async fn get_statistics(state: &State) -> Result<Value, s3s::StdError> {
    let mut statistics = json!(state.backend.get_usage().await?);
    statistics["requests"] = json!(state.requests);
    statistics["received_bytes"] = json!(state.received_bytes);
    statistics["sent_bytes"] = json!(state.sent_bytes);
    Ok(statistics)
}

/// Replaces all settings, except that an omitted `latency` or `profile` keeps its value.
async fn set_faults(state: &State, mut body: Body) -> Result<Value, s3s::StdError> {
    let fields: Value = serde_json::from_slice(&body.store_all_limited(MAX_BODY_BYTES).await?)?;
    let has_latency = fields.get("latency").is_some();
    let has_profile = fields.get("profile").is_some();
    let mut config: FaultConfig = serde_json::from_value(fields)?;
    if !has_latency {
        config.latency = state.store.get_config().latency;
    }
    if !has_profile {
        config.profile = state.store.get_config().profile;
    }
    config.validate()?;
    state.store.set_config(config.clone());
    Ok(json!(config))
}
