//! Reveals an entry that was stored long after the last proof of ownership, although the lease seems held.
//!
//! A seal normally stops such an entry. But if the store has lost a log's state and its last entries, a
//! takeover cannot know which number to seal. That takeover is slow, so the `Date` of the entry's response
//! reveals the pause even if this server's clock has stopped. See `models/lost-log-ends.pml`.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_store::Store;

use crate::MAX_LEASE_DURATION;

/// Covers the resolution of a `Date`. The replacement of a lost state takes longer.
const MARGIN: Duration = Duration::from_secs(2);

/// The latest `Date` of some shards, in Unix seconds, by the index of the shard.
pub(crate) struct ShardDates(Vec<(usize, u64)>);

impl ShardDates {
    pub fn read<'a>(store: &Store, keys: impl IntoIterator<Item = &'a str>) -> Self {
        let read_date = |key| Some((store.get_shard_index(key), store.get_response_date(key)?));
        Self(keys.into_iter().filter_map(read_date).collect())
    }
}

pub(crate) struct ProvenDates {
    max_age_seconds: u64,
    /// For each shard, a date before which no takeover had begun.
    dates: Mutex<BTreeMap<usize, u64>>,
}

impl ProvenDates {
    pub fn new(lease_duration: Duration, ShardDates(dates): ShardDates) -> Self {
        // The takeover of a rebuilt log waits for `MAX_LEASE_DURATION`.
        let max_age_seconds = (lease_duration + MARGIN).min(MAX_LEASE_DURATION / 2).as_secs();
        Self { max_age_seconds, dates: Mutex::new(dates.into_iter().collect()) }
    }

    /// `dates` must have been read before the start of a successful proof of ownership.
    pub fn record_proof(&self, ShardDates(dates): ShardDates) {
        self.dates.lock().extend(dates);
    }

    /// Reports whether each of `dates` is too close to a proof for the takeover of a lost state.
    pub fn are_recent(&self, ShardDates(dates): &ShardDates) -> bool {
        let proven_dates = self.dates.lock();
        dates.iter().all(|(index, date)| {
            proven_dates.get(index).is_some_and(|it| it.abs_diff(*date) <= self.max_age_seconds)
        })
    }
}
