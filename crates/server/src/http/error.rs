//! Errors as HTTP responses.

use axum::Json;
use axum::body::to_bytes;
use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use snapdisk_api::{ApiError, ErrorCode};

pub struct HttpError(pub ApiError);

pub type HttpResult<T> = Result<T, HttpError>;

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status = match self.0.code {
            ErrorCode::InvalidArgument => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::AlreadyExists | ErrorCode::InUse | ErrorCode::FailedPrecondition => {
                StatusCode::CONFLICT
            }
            ErrorCode::LimitExceeded => StatusCode::UNPROCESSABLE_ENTITY,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::DataLoss | ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        if status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(error = ?self.0.message, "API call failed");
        }
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, Json(self.0)).into_response()
    }
}

/// Gives axum's own plain-text refusals, such as that of malformed JSON, the body of an [`ApiError`].
pub async fn convert_rejection(response: Response) -> Response {
    let json = HeaderValue::from_static("application/json");
    if !response.status().is_client_error() || response.headers().get(CONTENT_TYPE) == Some(&json) {
        return response;
    }
    let status = response.status();
    let text = to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let error = match status {
        StatusCode::NOT_FOUND => {
            ApiError::new(ErrorCode::NotFound, "unknown path; see /openapi.json")
        }
        _ if text.is_empty() => ApiError::new(ErrorCode::InvalidArgument, status.to_string()),
        _ => ApiError::new(ErrorCode::InvalidArgument, String::from_utf8_lossy(&text)),
    };
    (status, Json(error)).into_response()
}
