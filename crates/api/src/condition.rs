//! The parameters of the calls that capture a volume's current content: snapshot, fork and restore.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

/// The HTTP header in which a retry states the time since the call's first attempt.
pub const REQUEST_AGE_HEADER: &str = "request-age-milliseconds";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TokenCondition {
    /// `TOKEN` or `NAME+TOKEN`. Refuses the call unless this is still the volume's token, so that
    /// success proves that no write to that export was lost.
    pub expected_token: Option<String>,
}

/// The HTTP header with a [`WriteLossInfo::reading`] that was received before the age was measured.
pub const WRITE_LOSS_HEADER: &str = "write-loss";

/// The last failover or detach in which a volume may have lost unflushed writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WriteLossInfo {
    /// An opaque value for the `Write-Loss` header. It is null for a missing or damaged volume.
    pub reading: Option<String>,
}
