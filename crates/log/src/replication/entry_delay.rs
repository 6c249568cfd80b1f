//! How long an entry collects records that the replica set has acknowledged.
//!
//! A healthy store must have each write within half a second, which includes the entry's encoding and
//! upload. Where those are slow, the delay shrinks, at the cost of more PUTs.

use std::time::Duration;

const MAX_DELAY: Duration = Duration::from_millis(250);
/// Further entries would mainly add load to a store that is this slow.
const MIN_DELAY: Duration = Duration::from_millis(100);
/// The rest of the half second is for an upload that is slower than the previous ones.
const TARGET_STORED_AGE: Duration = Duration::from_millis(450);
/// The delay returns to its maximum within 30 entries.
const MAX_INCREASE: Duration = Duration::from_millis(5);

pub(super) struct EntryDelay(Duration);

impl Default for EntryDelay {
    fn default() -> Self {
        Self(MAX_DELAY)
    }
}

impl EntryDelay {
    pub fn get_duration(&self) -> Duration {
        self.0
    }

    /// `age` is that of the first record of an entry that has just been stored.
    pub fn record_stored_age(&mut self, age: Duration) {
        let delay = (self.0 + TARGET_STORED_AGE).saturating_sub(age).min(self.0 + MAX_INCREASE);
        self.0 = delay.clamp(MIN_DELAY, MAX_DELAY);
    }
}
