//! The record of the last change of a manifest that may have lost acknowledged writes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ExportToken;

/// The default stands for a volume that has had no loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteLoss {
    id: Option<ExportToken>,
    /// The token that the loss has ended. Earlier releases do not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_token: Option<ExportToken>,
    /// A lower bound on the time from the loss to this manifest: the sum of intervals that owners
    /// have measured on their monotonic clocks.
    pub min_age_milliseconds: u64,
    /// The shortest lease of any owner of the volume, which bounds how soon a takeover can occur.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    min_owner_lease_milliseconds: Option<u64>,
    /// The same for the owners before the loss. A later owner's lease has no bearing on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    min_lease_milliseconds: Option<u64>,
    /// The loss is the end of an attachment, which `force` causes without the wait for a lease.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ended_attachment: bool,
}

/// The export token that a loss introduced, or zero for no loss. It holds no `Option`, because
/// MessagePack encodes `Some(None)` as `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteLossId(pub ExportToken);

impl WriteLoss {
    pub fn get_id(&self) -> WriteLossId {
        WriteLossId(self.id.unwrap_or_default())
    }

    /// Reports whether the volume certainly had no loss in the `duration` before its manifest was read.
    pub fn is_older_than(&self, duration: Duration) -> bool {
        self.id.is_none() || Duration::from_millis(self.min_age_milliseconds) > duration
    }

    /// Returns the shortest of `lease_duration` and the leases of the owners before the loss.
    pub fn limit_lease_duration(&self, lease_duration: Duration) -> Duration {
        self.min_lease_milliseconds
            .map_or(lease_duration, Duration::from_millis)
            .min(lease_duration)
    }

    /// `previous` is from the manifest before the loss, so it excludes a new owner's lease.
    pub(crate) fn record_loss(
        &mut self,
        previous: &Self,
        ended_token: ExportToken,
        token: ExportToken,
        has_ended_attachment: bool,
    ) {
        *self = Self {
            id: Some(token),
            ended_token: Some(ended_token),
            min_age_milliseconds: 0,
            min_lease_milliseconds: previous.min_owner_lease_milliseconds,
            has_ended_attachment,
            ..*self
        };
    }

    pub fn record_owner_lease(&mut self, lease_duration: Duration) {
        let minimum = self.min_owner_lease_milliseconds.get_or_insert(u64::MAX);
        *minimum = (lease_duration.as_millis() as u64).min(*minimum);
    }

    /// Returns `None` if `previous` is another loss.
    pub fn compute_added_age(&self, previous: &Self) -> Option<Duration> {
        let milliseconds = self.min_age_milliseconds.checked_sub(previous.min_age_milliseconds)?;
        (self.id == previous.id).then_some(Duration::from_millis(milliseconds))
    }

    pub fn add_age(&mut self, duration: Duration) {
        self.min_age_milliseconds =
            self.min_age_milliseconds.saturating_add(duration.as_millis() as u64);
    }
}
