//! Tracks which shards have stopped answering, for logs and error messages.

use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Instant;

use crate::RequestError;

const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);
/// Exceeds the longest timeout of a small request. An older failure has not been retried.
pub(crate) const MAX_FAILURE_AGE: Duration = Duration::from_secs(20);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// A period in which every request to one shard has failed or timed out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the object store has served no request for {} s; last error: {last_error}",
    duration.as_secs()
)]
pub struct Outage {
    pub duration: Duration,
    pub last_error: RequestError,
}

pub(crate) struct Health {
    shards: Vec<Mutex<ShardHealth>>,
    last_warning_at: Mutex<Option<Instant>>,
    failing_key: Mutex<Option<String>>,
}

#[derive(Default)]
struct ShardHealth {
    last_success_at: Option<Instant>,
    failures: Option<Failures>,
}

/// The failed attempts since the last success.
struct Failures {
    since: Instant,
    last_at: Instant,
    last_error: RequestError,
}

impl Health {
    pub(crate) fn new(shard_count: usize) -> Self {
        let shards = (0..shard_count).map(|_| Mutex::default()).collect();
        Self { shards, last_warning_at: Mutex::default(), failing_key: Mutex::default() }
    }

    pub(crate) fn record_attempt(
        &self,
        shard_index: usize,
        sent_at: Instant,
        now: Instant,
        failure: Option<&RequestError>,
    ) {
        let ShardHealth { last_success_at, failures } = &mut *self.shards[shard_index].lock();
        let Some(error) = failure else {
            (*last_success_at, *failures) = (Some(now), None);
            return;
        };
        let start = last_success_at.map_or(sent_at, |success_at| success_at.max(sent_at));
        let since = failures.as_ref().map_or(start, |failures| failures.since);
        *failures = Some(Failures { since, last_at: now, last_error: error.clone() });
    }

    /// Follows a failed attempt of a request that has lasted for `duration`.
    pub(crate) fn record_failing_key(&self, key: &str, duration: Duration) {
        if duration >= MIN_OUTAGE_DURATION {
            self.failing_key.lock().get_or_insert_with(|| key.to_owned());
        }
    }

    pub(crate) fn take_failing_key(&self) -> Option<String> {
        self.failing_key.lock().take()
    }

    pub(crate) fn get_outage(&self, now: Instant) -> Option<Outage> {
        (0..self.shards.len()).find_map(|shard_index| self.get_shard_outage(shard_index, now))
    }

    pub(crate) fn get_shard_outage(&self, shard_index: usize, now: Instant) -> Option<Outage> {
        let shard = self.shards[shard_index].lock();
        let Failures { since, last_at, last_error } = shard.failures.as_ref()?;
        (*last_at >= *since + MIN_OUTAGE_DURATION && now < *last_at + MAX_FAILURE_AGE)
            .then(|| Outage { duration: now - *since, last_error: last_error.clone() })
    }

    /// Returns whether the shard with `shard_index` has an outage, and no other has just served a request.
    pub(crate) fn is_whole_store_down(&self, shard_index: usize, now: Instant) -> bool {
        let is_serving = |shard: &Mutex<ShardHealth>| {
            shard.lock().last_success_at.is_some_and(|time| now < time + MIN_OUTAGE_DURATION)
        };
        self.get_shard_outage(shard_index, now).is_some() && !self.shards.iter().any(is_serving)
    }

    /// Returns when any shard last served or throttled a request.
    pub(crate) fn get_last_response_time(&self) -> Option<Instant> {
        let get_time = |shard: &Mutex<ShardHealth>| {
            let shard = shard.lock();
            let throttling =
                shard.failures.as_ref().filter(|it| it.last_error == RequestError::Throttled);
            throttling.map(|failures| failures.last_at).or(shard.last_success_at)
        };
        self.shards.iter().filter_map(get_time).max()
    }

    /// Limits the rate of warnings, since an outage fails thousands of requests at once.
    pub(crate) fn admit_warning(&self, now: Instant) -> bool {
        let mut last_warning_at = self.last_warning_at.lock();
        let is_admitted = last_warning_at.is_none_or(|last| now >= last + WARNING_INTERVAL);
        if is_admitted {
            *last_warning_at = Some(now);
        }
        is_admitted
    }
}
