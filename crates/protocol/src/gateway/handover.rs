//! The call of an incoming gateway that takes the attachment over.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_format::manifest::{HandoverSource, Incarnation};
use snapdisk_format::{AttachmentId, LogId, VolumeId};

use super::EndpointId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandoverRequest {
    pub volume: VolumeId,
    pub source: HandoverSource,
    pub attachment: AttachmentId,
    pub holder: String,
    pub endpoint: EndpointId,
    /// A gateway of format version 4 omits it, and such a server drops it. The handover then has no
    /// further condition, and the refusals for one are never sent.
    #[serde(default)]
    pub trigger: Option<HandoverTrigger>,
    /// The gateway's monotonic clock when it sent this copy of the call.
    #[serde(default)]
    pub sent_at: Duration,
    /// The gateway knew of the source's end before the write of `trigger` arrived.
    #[serde(default)]
    pub follows_source_end: bool,
    /// For a write's trigger, the owner needs a sample of its own clock.
    #[serde(default)]
    pub clock_samples: Vec<OwnerClockSample>,
}

/// It bounds a write's arrival on an owner's clock, however long the call is in transit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnerClockSample {
    pub log: LogId,
    pub owner_time: Duration,
    /// A reading of the gateway's monotonic clock that follows `owner_time`.
    pub received_at: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakenOver {
    #[serde(flatten)]
    pub owner: Incarnation,
    /// A lower bound for the time since the source's last write. A server of format version 4 omits it.
    #[serde(default)]
    pub source_idle_time: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverTrigger {
    Write {
        /// The write has waited since this reading of the gateway's monotonic clock.
        arrived_at: Duration,
        /// It may have arrived this much later.
        #[serde(default)]
        uncertainty: Duration,
    },
    /// The source's attachment has ended, and the gateway has a client.
    Detach,
    /// The call has no effect. It shows whether the handover has taken place, or is still possible.
    Lookup,
}
