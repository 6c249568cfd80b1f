//! Extracts the [`RequestContext`] of a call.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{FromRequestParts, Query};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use snapdisk_api::{
    ApiError, ErrorCode, LossReading, LossReadingId, ObservedLoss, REQUEST_AGE_HEADER,
    RequestContext, RequestId, TokenCondition, WRITE_LOSS_HEADER,
};
use tokio::time::Instant;
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::{IntoParams, PartialSchema};

use super::clock::ServerClock;
use super::error::HttpResult;

const PENDING_LOSS_PREFIX: &str = "pending.";

pub struct Attempt(pub RequestContext);

/// An upper bound on the time since the call's first attempt was sent.
pub struct RequestAge(pub Duration);

/// When the server read a request's headers. Its body and its admission can take seconds more.
#[derive(Clone, Copy)]
pub struct ReceiptTime(pub Instant);

impl<S: Send + Sync> FromRequestParts<S> for RequestAge {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Response> {
        let stated_age = parse_duration_header(&parts.headers, REQUEST_AGE_HEADER)
            .map_err(IntoResponse::into_response)?;
        let (Extension(ReceiptTime(received_at)), Extension(clock)) =
            <(Extension<_>, Extension<Arc<ServerClock>>)>::from_request_parts(parts, state).await?;
        Ok(Self(stated_age.saturating_add(clock.compute_max_delay(received_at.elapsed()))))
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Attempt {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Response> {
        let (Extension(id), Query(TokenCondition { expected_token })) =
            <(Extension<RequestId>, Query<TokenCondition>)>::from_request_parts(parts, state)
                .await?;
        let age = parse_duration_header(&parts.headers, REQUEST_AGE_HEADER)
            .map_err(IntoResponse::into_response)?;
        let observed_loss = parse_loss_reading(&parts.headers)
            .map_err(IntoResponse::into_response)?
            .map(|reading| ObservedLoss { reading, request_age: age });
        let RequestAge(age) = RequestAge::from_request_parts(parts, state).await?;
        Ok(Self(RequestContext { id, age, expected_token, observed_loss }))
    }
}

impl IntoParams for Attempt {
    fn into_params(get_location: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let age = ParameterBuilder::new()
            .name(REQUEST_AGE_HEADER)
            .parameter_in(ParameterIn::Header)
            .description(Some("The time since the call's first attempt began."))
            .schema(Some(u64::schema()));
        let loss = ParameterBuilder::new()
            .name(WRITE_LOSS_HEADER)
            .parameter_in(ParameterIn::Header)
            .description(Some(
                "The `reading` of the volume's `/write-loss`, read before the age was measured.",
            ))
            .schema(Some(String::schema()));
        let mut parameters = TokenCondition::into_params(get_location);
        parameters.extend([age.build(), loss.build()]);
        parameters
    }
}

/// Returns zero if the header `name` is absent.
pub fn parse_duration_header(headers: &HeaderMap, name: &str) -> HttpResult<Duration> {
    let Some(value) = headers.get(name) else { return Ok(Duration::ZERO) };
    let milliseconds = value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
        let message = format!("the {name} header is {value:?}; expected an unsigned integer");
        ApiError::new(ErrorCode::InvalidArgument, message)
    })?;
    Ok(Duration::from_millis(milliseconds))
}

pub fn format_loss_reading(LossReading { id, min_age }: LossReading) -> String {
    let id = match id {
        LossReadingId::None => "0".to_owned(),
        LossReadingId::Pending { ended_token } => format!("{PENDING_LOSS_PREFIX}{ended_token}"),
        LossReadingId::Recorded { new_token } => new_token.to_string(),
    };
    format!("{id}-{}", min_age.as_millis())
}

fn parse_loss_id(text: &str) -> Option<LossReadingId> {
    Some(match text.strip_prefix(PENDING_LOSS_PREFIX) {
        Some(token) => LossReadingId::Pending { ended_token: token.parse().ok()? },
        None if text == "0" => LossReadingId::None,
        None => LossReadingId::Recorded { new_token: text.parse().ok()? },
    })
}

fn parse_loss_reading(headers: &HeaderMap) -> HttpResult<Option<LossReading>> {
    let Some(value) = headers.get(WRITE_LOSS_HEADER) else { return Ok(None) };
    let reading = value.to_str().ok().and_then(|text| {
        let (id, age) = text.split_once('-')?;
        Some(LossReading {
            id: parse_loss_id(id)?,
            min_age: Duration::from_millis(age.parse().ok()?),
        })
    });
    if reading.is_none() || !headers.contains_key(REQUEST_AGE_HEADER) {
        let message = format!(
            "the {WRITE_LOSS_HEADER} header is {value:?}; expected a reading of the volume, and \
             also the {REQUEST_AGE_HEADER} header"
        );
        return Err(ApiError::new(ErrorCode::InvalidArgument, message).into());
    }
    Ok(reading)
}
