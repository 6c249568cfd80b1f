//! Refuses the input that an operation does not declare, which its handler would ignore.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use snapdisk_api::{ApiError, ErrorCode};
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{Paths, RefOr};

use super::error::HttpError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyBody {}

fn find_operation<'a>(paths: &'a Paths, request: &Request) -> Option<&'a Operation> {
    let item = paths.paths.get(request.extensions().get::<MatchedPath>()?.as_str())?;
    match *request.method() {
        Method::GET | Method::HEAD => item.get.as_ref(),
        Method::POST => item.post.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => None,
    }
}

/// The request's body must be in memory. An operation without one also accepts `{}` and `null`.
pub async fn refuse_unknown_input(
    State(paths): State<Arc<Paths>>,
    Query(query): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(operation) = find_operation(&paths, &request) else { return next.run(request).await };
    let is_declared = |name: &str| {
        let mut parameters = operation.parameters.iter().flatten();
        parameters.any(|it| matches!(it, RefOr::T(it) if it.parameter_in == ParameterIn::Query && it.name == name))
    };
    if let Some((name, _)) = query.iter().find(|(name, _)| !is_declared(name)) {
        let message = format!("unknown query parameter {name:?}; see /openapi.json");
        return HttpError(ApiError::new(ErrorCode::InvalidArgument, message)).into_response();
    }
    if operation.request_body.is_none() && !request.body().is_end_stream() {
        let (parts, body) = request.into_parts();
        let parse =
            Json::<Option<EmptyBody>>::from_request(Request::from_parts(parts.clone(), body), &());
        if let Err(rejection) = parse.await {
            return rejection.into_response();
        }
        request = Request::from_parts(parts, Body::empty());
    }
    next.run(request).await
}
