//! Extracts whether a call creates a temporary volume or snapshot.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use snapdisk_api::TEMPORARY_HEADER;

pub struct IsTemporary(pub bool);

impl<S: Send + Sync> FromRequestParts<S> for IsTemporary {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(parts.headers.get(TEMPORARY_HEADER).is_some_and(|value| value == "true")))
    }
}
