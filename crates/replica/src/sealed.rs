//! The result of a seal.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use snapdisk_format::RecordNumber;

use crate::interface::{ReplicaCondition, ReplicaError};
use crate::wire::SealSummary;

/// A replica that acknowledges nothing more, and whose member renews no grant.
pub struct SealedReplica {
    pub condition: ReplicaCondition,
    /// The trim point. The store has all earlier records.
    pub first: RecordNumber,
    pub end: RecordNumber,
    /// The last grant may last this long after the response. Zero unless the replica is complete.
    pub remaining_grant: Duration,
    /// The mutex only makes the type `Sync`.
    records: Mutex<BoxStream<'static, Result<Bytes, ReplicaError>>>,
}

impl SealedReplica {
    pub(crate) fn new(
        SealSummary { condition, first, end, remaining_grant }: SealSummary,
        records: BoxStream<'static, Result<Bytes, ReplicaError>>,
    ) -> Self {
        Self { condition, first, end, remaining_grant, records: Mutex::new(records) }
    }

    pub(crate) fn get_summary(&self) -> SealSummary {
        let Self { condition, first, end, remaining_grant, .. } = *self;
        SealSummary { condition, first, end, remaining_grant }
    }

    /// Returns the records from `first` to `end`, and then `None`. After an error, seal again.
    pub async fn read_next_record(&mut self) -> Result<Option<Bytes>, ReplicaError> {
        self.records.get_mut().try_next().await
    }
}
