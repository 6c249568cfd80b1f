//! The record of the last change of a manifest that may have lost acknowledged writes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ExportToken;
use crate::manifest::Manifest;

/// The default stands for a volume that has had no loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteLoss {
    id: Option<ExportToken>,
    /// A lower bound on the time from the loss to this manifest: the sum of intervals that owners
    /// have measured on their monotonic clocks.
    pub min_age_milliseconds: u64,
}

/// The export token that a loss introduced, or zero for no loss. It holds no `Option`, because
/// MessagePack encodes `Some(None)` as `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteLossId(ExportToken);

impl WriteLoss {
    pub fn get_id(&self) -> WriteLossId {
        WriteLossId(self.id.unwrap_or_default())
    }

    /// Reports whether the volume certainly had no loss in the `duration` before its manifest was read.
    pub fn is_older_than(&self, duration: Duration) -> bool {
        self.id.is_none() || Duration::from_millis(self.min_age_milliseconds) > duration
    }

    pub fn add_age(&mut self, duration: Duration) {
        self.min_age_milliseconds =
            self.min_age_milliseconds.saturating_add(duration.as_millis() as u64);
    }
}

impl Manifest {
    /// Counts a token that differs from that of `previous` as a loss, unless `are_writes_kept`.
    pub fn record_write_loss(&mut self, previous: &Manifest, are_writes_kept: bool) {
        if self.token != previous.token && !are_writes_kept {
            let id = Some(self.token);
            self.last_write_loss = WriteLoss { id, min_age_milliseconds: 0 };
        }
    }
}
