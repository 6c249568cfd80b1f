//! Tells a transfer that cannot complete from one that waits in the queue of a slow shard.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use snapdisk_runtime::Instant;

use crate::health::MAX_FAILURE_AGE;

/// Of the GETs of blocks and map pages, or of the PUTs of segments, on one shard.
#[derive(Default)]
pub(crate) struct StallTracker(Mutex<State>);

#[derive(Default)]
struct State {
    last_success_at: Instant,
    /// The failures of all keys since `last_success_at`.
    failures: Option<FailurePeriod>,
    /// The failures of each key since its own last success.
    failing_keys: BTreeMap<String, FailurePeriod>,
    next_cleanup_at: Instant,
}

#[derive(Clone, Copy)]
struct FailurePeriod {
    start: Instant,
    last_failure_at: Instant,
}

impl FailurePeriod {
    fn is_recent(&self, now: Instant) -> bool {
        now < self.last_failure_at + MAX_FAILURE_AGE
    }

    fn extend(previous: Option<Self>, sent_at: Instant, now: Instant) -> Self {
        let start = previous.filter(|it| it.is_recent(now)).map_or(sent_at, |it| it.start);
        Self { start, last_failure_at: now }
    }
}

impl StallTracker {
    pub fn record_attempt(&self, key: &str, sent_at: Instant, now: Instant, has_failed: bool) {
        let state = &mut *self.0.lock();
        let key_failures = state.failing_keys.remove(key);
        if has_failed {
            state.failures = Some(FailurePeriod::extend(state.failures, sent_at, now));
            state
                .failing_keys
                .insert(key.into(), FailurePeriod::extend(key_failures, sent_at, now));
        } else {
            (state.last_success_at, state.failures) = (now, None);
        }
        if now >= state.next_cleanup_at {
            state.next_cleanup_at = now + MAX_FAILURE_AGE;
            state.failing_keys.retain(|_, failures| failures.is_recent(now));
        }
    }

    /// Returns since when a request for `key` that has waited since `waiting_since` has had no
    /// prospect of success: its key has failed, or the shard has served no request of its kind.
    pub fn find_stall_start(&self, key: &str, waiting_since: Instant, now: Instant) -> Instant {
        let state = self.0.lock();
        let limit_to_failures = |time: Instant, failures: Option<&FailurePeriod>| {
            failures.filter(|it| it.is_recent(now)).map_or(time, |it| it.start.min(time))
        };
        let start = limit_to_failures(waiting_since, state.failures.as_ref());
        limit_to_failures(start.max(state.last_success_at), state.failing_keys.get(key))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn request_stalls_only_if_its_key_fails_or_no_other_succeeds() {
        let (tracker, get_time) =
            (StallTracker::default(), |seconds| Instant::default() + Duration::from_secs(seconds));
        let find_start = |key, waiting_since, now| {
            tracker.find_stall_start(key, get_time(waiting_since), get_time(now))
        };
        assert_eq!(find_start("queued", 10, 30), get_time(10));
        tracker.record_attempt("served", get_time(29), get_time(30), false);
        assert_eq!(find_start("queued", 10, 31), get_time(30));
        tracker.record_attempt("failing", get_time(31), get_time(33), true);
        assert_eq!(find_start("new", 34, 34), get_time(31));
        tracker.record_attempt("served", get_time(34), get_time(35), false);
        assert_eq!(find_start("new", 34, 36), get_time(35));
        assert_eq!(find_start("failing", 36, 36), get_time(31));
        assert_eq!(find_start("failing", 60, 60), get_time(60));
    }
}
