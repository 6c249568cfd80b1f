//! Extracts the [`RequestContext`] of a call.

use std::time::Duration;

use axum::Extension;
use axum::extract::{FromRequestParts, Query};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use snapdisk_api::{
    ApiError, ErrorCode, REQUEST_AGE_HEADER, RequestContext, RequestId, TokenCondition,
};
use tokio::time::Instant;
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::{IntoParams, PartialSchema};

use super::error::HttpResult;

/// A shorter delay is within the loss guard's margin, and leaves a first attempt its age of zero.
const MIN_COUNTED_DELAY: Duration = Duration::from_millis(20);

pub struct Attempt(pub RequestContext);

/// When the server read a request's headers. Its body and its admission can take seconds more.
#[derive(Clone, Copy)]
pub struct ReceiptTime(pub Instant);

impl<S: Send + Sync> FromRequestParts<S> for Attempt {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Response> {
        let (Extension(id), Query(TokenCondition { expected_token })) =
            <(Extension<RequestId>, Query<TokenCondition>)>::from_request_parts(parts, state)
                .await?;
        let age = parse_age(&parts.headers).map_err(IntoResponse::into_response)?;
        let Extension(ReceiptTime(received_at)) = Extension::from_request_parts(parts, state)
            .await
            .map_err(IntoResponse::into_response)?;
        let delay = received_at.elapsed();
        let age = if delay < MIN_COUNTED_DELAY { age } else { age.saturating_add(delay) };
        Ok(Self(RequestContext { id, age, expected_token }))
    }
}

impl IntoParams for Attempt {
    fn into_params(get_location: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let age = ParameterBuilder::new()
            .name(REQUEST_AGE_HEADER)
            .parameter_in(ParameterIn::Header)
            .description(Some("In a retry, the time since the first attempt was sent."))
            .schema(Some(u64::schema()));
        let mut parameters = TokenCondition::into_params(get_location);
        parameters.push(age.build());
        parameters
    }
}

fn parse_age(headers: &HeaderMap) -> HttpResult<Duration> {
    let Some(value) = headers.get(REQUEST_AGE_HEADER) else { return Ok(Duration::ZERO) };
    let milliseconds = value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
        let message =
            format!("the {REQUEST_AGE_HEADER} header is {value:?}; expected an unsigned integer");
        ApiError::new(ErrorCode::InvalidArgument, message)
    })?;
    Ok(Duration::from_millis(milliseconds))
}
