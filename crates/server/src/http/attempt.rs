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
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::{IntoParams, PartialSchema};

use super::error::HttpResult;

pub struct Attempt(pub RequestContext);

impl<S: Send + Sync> FromRequestParts<S> for Attempt {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Response> {
        let (Extension(id), Query(TokenCondition { expected_token })) =
            <(Extension<RequestId>, Query<TokenCondition>)>::from_request_parts(parts, state)
                .await?;
        let age = parse_age(&parts.headers).map_err(IntoResponse::into_response)?;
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
