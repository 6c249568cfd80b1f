//! The identity of a mutating request.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Chosen at random by the client for each mutating call, and repeated in its retries, so that the
/// call has its effect once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// One attempt of a call that is refused if a failover during it may have lost writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestContext {
    pub id: RequestId,
    /// The time since the call's first attempt.
    pub age: Duration,
    pub expected_token: Option<String>,
}

impl From<RequestId> for RequestContext {
    /// Returns a first attempt without an expected token.
    fn from(id: RequestId) -> Self {
        Self { id, age: Duration::ZERO, expected_token: None }
    }
}
