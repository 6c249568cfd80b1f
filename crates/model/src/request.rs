//! The identity of a mutating request.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Chosen at random by the client for each mutating call, and repeated in its retries, so that the
/// call has its effect once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// The longest time from a call's first attempt to its receipt that is assumed for a caller who
/// proves no shorter one.
pub const MAX_REQUEST_DELAY: Duration = Duration::from_secs(60);

/// One attempt of a call that is refused if a failover during it may have lost writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestContext {
    pub id: RequestId,
    /// An upper bound on the time since the call's first attempt was sent.
    pub age: Duration,
    pub expected_token: Option<String>,
    /// Replaces `age`, which omits a pause that stops the recipient's clock.
    pub observed_loss: Option<ObservedLoss>,
}

/// A volume's last loss of writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LossReading {
    pub id: LossReadingId,
    /// A lower bound, also if a server's clock has stopped.
    pub min_age: Duration,
}

/// Identifies a loss by an export token of its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossReadingId {
    /// The volume has had no loss.
    None,
    /// The owner has ended, and no takeover has recorded the loss yet.
    Pending {
        ended_token: u64,
    },
    Recorded {
        new_token: u64,
    },
}

/// A [`LossReading`] that the caller has received when its call had `request_age`, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObservedLoss {
    pub reading: LossReading,
    pub request_age: Duration,
}

impl From<RequestId> for RequestContext {
    /// Returns a first attempt without an expected token.
    fn from(id: RequestId) -> Self {
        Self { id, age: Duration::ZERO, expected_token: None, observed_loss: None }
    }
}
