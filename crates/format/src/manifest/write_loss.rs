//! The rule that decides which commits of a manifest may lose acknowledged writes, and the record
//! of the last such commit.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::ExportToken;

/// The default stands for a volume that has had no loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteLoss {
    #[serde(rename = "id")]
    new_token: Option<ExportToken>,
    /// The token that the loss has ended. Format version 2 does not store it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_token: Option<ExportToken>,
    /// A lower bound on the time from the loss to this manifest: the sum of intervals that owners
    /// have measured on their monotonic clocks.
    min_age_milliseconds: u64,
    /// The loss is the end of an attachment, which `force` causes without the wait for a lease.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ended_attachment: bool,
}

/// Encoded as `new_token`, or as zero for `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ExportToken", into = "ExportToken")]
pub enum WriteLossId {
    None,
    Recorded { new_token: ExportToken },
}

impl From<ExportToken> for WriteLossId {
    fn from(new_token: ExportToken) -> Self {
        if new_token == ExportToken(0) { Self::None } else { Self::Recorded { new_token } }
    }
}

impl From<WriteLossId> for ExportToken {
    fn from(id: WriteLossId) -> Self {
        match id {
            WriteLossId::None => Self(0),
            WriteLossId::Recorded { new_token } => new_token,
        }
    }
}

/// The server that commits a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Committer {
    Owner {
        /// The commit is a checkpoint, and no gateway has writes to resend.
        saves_all_writes: bool,
    },
    /// The volume has no owner, or its owner's logs are closed.
    NonOwner,
}

impl WriteLoss {
    pub fn get_id(&self) -> WriteLossId {
        self.new_token.map_or(WriteLossId::None, WriteLossId::from)
    }

    pub fn get_min_age(&self) -> Duration {
        Duration::from_millis(self.min_age_milliseconds)
    }

    /// Reports whether the volume certainly had no loss in the `duration` before its manifest was read.
    pub fn is_older_than(&self, duration: Duration) -> bool {
        self.new_token.is_none() || self.get_min_age() > duration
    }

    /// Returns `None` if `previous` is another loss.
    pub fn compute_added_age(&self, previous: &Self) -> Option<Duration> {
        let added_age = self.get_min_age().checked_sub(previous.get_min_age())?;
        (self.new_token == previous.new_token).then_some(added_age)
    }

    pub fn add_age(&mut self, duration: Duration) {
        let milliseconds = duration.as_millis().try_into().unwrap_or(u64::MAX);
        self.min_age_milliseconds = self.min_age_milliseconds.saturating_add(milliseconds);
    }
}

impl Manifest {
    /// The cache of an attached volume is always enabled, and a volume without an owner has none.
    pub fn set_write_cache_enabled(&mut self, is_enabled: bool) {
        self.is_write_cache_disabled =
            !is_enabled && self.owner.is_some() && self.attachment.is_none();
    }

    /// Reports whether the owner or the gateway may have acknowledged a write that neither this
    /// manifest nor a log contains.
    pub fn may_have_unsaved_writes(&self) -> bool {
        self.attachment.is_some()
            || self.owner.is_some() && !self.is_epoch_complete && !self.is_write_cache_disabled
    }

    /// Records a loss if this successor of `previous` has another token, unless the committer or
    /// `previous` proves that no acknowledged write was unsaved.
    pub fn record_write_loss(&mut self, previous: &Manifest, committer: Committer) {
        let are_writes_kept = match committer {
            Committer::Owner { saves_all_writes } => saves_all_writes,
            // A gateway whose attachment continues resends its unsaved writes.
            Committer::NonOwner if previous.attachment.is_some() => self.attachment.is_some(),
            // The commit revokes all tokens, so it may discard writes from the owner's logs.
            Committer::NonOwner if self.gateway_token != previous.gateway_token => {
                previous.owner.is_none()
            }
            Committer::NonOwner => !previous.may_have_unsaved_writes(),
        };
        if self.token != previous.token && !are_writes_kept {
            self.last_write_loss = WriteLoss {
                new_token: Some(self.token),
                ended_token: Some(previous.token),
                min_age_milliseconds: 0,
                has_ended_attachment: previous.attachment.is_some(),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::{Incarnation, VolumeState};
    use crate::{LogId, VolumeId};

    #[test]
    fn disabled_write_cache_does_not_cover_discarded_log_records() {
        let mut previous = Manifest::new(VolumeId(1), "disk", VolumeState::Ready);
        previous.owner =
            Some(Incarnation { log: LogId::default(), name: "a".into(), address: "a".into() });
        previous.set_write_cache_enabled(false);
        let new_token = ExportToken(2);
        for (gateway_token, expected) in
            [(None, WriteLossId::None), (Some(new_token), WriteLossId::Recorded { new_token })]
        {
            let mut next = Manifest { token: new_token, gateway_token, ..previous.clone() };
            next.record_write_loss(&previous, Committer::NonOwner);
            assert_eq!(next.last_write_loss.get_id(), expected);
        }
    }
}
