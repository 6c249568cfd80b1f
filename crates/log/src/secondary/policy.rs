//! Decides when a log uses its secondary shard, and which entries it repeats there.

use std::time::Duration;

use snapdisk_runtime::Instant;
use snapdisk_store::LatencyTracker;

/// The weight of each entry in the shares of late uploads: about 3 s of a busy log.
const SAMPLE_WEIGHT: f64 = 1.0 / 128.0;
/// Consecutive late uploads with this total weight activate the secondary shard. The weight of one grows from
/// zero at its delay to one at twice that. A hedge covers an independent tail, whose uploads are rarely consecutive.
const ACTIVATION_WEIGHT: f64 = 3.0;
/// The baseline for those weights has the first uploads, and then one in this many. So it outlasts the first
/// seconds of a slow period, whereas the delay of a repetition adapts within eight uploads.
const BASELINE_INTERVAL: u64 = 16;
const INITIAL_BASELINE_COUNT: u64 = 32;
/// The secondary shard stays active for this long after that weight was last reached.
const ACTIVE_DURATION: Duration = Duration::from_secs(60);
/// Above this share of late entries, each entry is sent to both shards at once.
const IMMEDIATE_SHARE: f64 = 0.25;
/// Limits the repeated uploads that are late too, as all are on a full link, to this share of the entries.
const MAX_LATE_REPEAT_SHARE: f64 = 0.25;
/// This many late uploads in flight indicate a stall of the shard, which also delays the others.
const STALL_UPLOAD_COUNT: usize = 2;
/// A store whose usual uploads take longer may be saturated, and repeating them would add to its load.
const MAX_REPEAT_DELAY: Duration = Duration::from_millis(250);
const MAX_REPEAT_COUNT: usize = 32;
/// A repeated upload can outlast the primary one, and its bytes are then outside of the write buffer.
const MAX_REPEAT_BYTES: u64 = 16 << 20;
/// One entry in this time is repeated in any case, to measure the secondary shard.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(800);
/// A takeover needs an active secondary shard, so it is deactivated after this long without a successful
/// upload. A primary upload that takes longer has met an outage, which the secondary shard cannot hide.
pub(crate) const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct RepeatPolicy {
    primary_latencies: LatencyTracker,
    secondary_latencies: LatencyTracker,
    baseline_latencies: LatencyTracker,
    primary_upload_count: u64,
    late_share: f64,
    late_repeat_share: f64,
    consecutive_late_weight: f64,
    /// The primary uploads in flight that are late.
    pub late_upload_count: usize,
    repeat_count: usize,
    repeat_bytes: u64,
    needed_until: Instant,
    next_sample_time: Instant,
    last_success_time: Instant,
}

impl RepeatPolicy {
    /// Returns the time after which an upload of `size_bytes` is late, unless both shards are slow.
    pub fn find_delay(&self, size_bytes: u64) -> Option<Duration> {
        let trackers = [&self.primary_latencies, &self.secondary_latencies];
        let delays = trackers.map(|tracker| tracker.get_hedge_delay(size_bytes));
        delays.into_iter().min().filter(|&delay| delay <= MAX_REPEAT_DELAY)
    }

    pub fn is_secondary_needed(&self, now: Instant) -> bool {
        now < self.needed_until
    }

    /// Returns the time at which the secondary shard is deactivated, unless further uploads extend it.
    pub fn get_active_end(&self) -> Instant {
        self.needed_until.min(self.last_success_time + UPLOAD_TIMEOUT)
    }

    pub fn record_activation(&mut self, now: Instant) {
        self.last_success_time = now;
    }

    pub fn has_succeeded_after(&self, time: Instant) -> bool {
        self.last_success_time > time
    }

    pub fn record_deactivation(&mut self) {
        (self.late_share, self.consecutive_late_weight) = (0.0, 0.0);
        self.needed_until = Instant::default();
        self.secondary_latencies = LatencyTracker::default();
    }

    pub fn is_sample_due(&self, now: Instant) -> bool {
        now >= self.next_sample_time
    }

    /// Reports whether to repeat an entry that has a delay, and whose primary upload is in flight.
    pub fn is_repeat_due(&self, is_late: bool) -> bool {
        let is_shard_slow =
            self.late_upload_count >= STALL_UPLOAD_COUNT || self.late_share > IMMEDIATE_SHARE;
        (is_late || is_shard_slow) && self.late_repeat_share <= MAX_LATE_REPEAT_SHARE
    }

    /// After `true`, the caller must call [`Self::finish_repeat`].
    pub fn try_start_repeat(&mut self, now: Instant, size_bytes: u64) -> bool {
        if self.repeat_count == MAX_REPEAT_COUNT
            || self.repeat_bytes + size_bytes > MAX_REPEAT_BYTES
        {
            return false;
        }
        self.repeat_count += 1;
        self.repeat_bytes += size_bytes;
        self.next_sample_time = now + SAMPLE_INTERVAL;
        true
    }

    /// `latency` is `None` if the upload has timed out.
    pub fn finish_repeat(&mut self, now: Instant, size_bytes: u64, latency: Option<Duration>) {
        self.repeat_count -= 1;
        self.repeat_bytes -= size_bytes;
        if latency.zip(self.find_delay(size_bytes)).is_none_or(|(latency, delay)| latency > delay) {
            self.late_repeat_share += SAMPLE_WEIGHT;
        }
        if let Some(latency) = latency {
            self.secondary_latencies.record_latency(size_bytes, latency);
            self.last_success_time = now;
        }
    }

    pub fn record_primary_upload(&mut self, now: Instant, size_bytes: u64, latency: Duration) {
        self.late_share *= 1.0 - SAMPLE_WEIGHT;
        self.late_repeat_share *= 1.0 - SAMPLE_WEIGHT;
        let is_late = |&delay: &Duration| (delay..UPLOAD_TIMEOUT).contains(&latency);
        let delay = self.find_delay(size_bytes);
        if delay.as_ref().is_some_and(is_late) {
            self.late_share += SAMPLE_WEIGHT;
        }
        let baseline_delay = self.baseline_latencies.get_hedge_delay(size_bytes);
        let delay = delay.unwrap_or(Duration::MAX).min(baseline_delay);
        match Some(delay).filter(|it| *it <= MAX_REPEAT_DELAY && is_late(it)) {
            Some(delay) => {
                self.consecutive_late_weight += (latency.div_duration_f64(delay) - 1.0).min(1.0);
            }
            None => self.consecutive_late_weight = 0.0,
        }
        if self.consecutive_late_weight >= ACTIVATION_WEIGHT {
            self.needed_until = now + ACTIVE_DURATION;
        }
        self.primary_latencies.record_latency(size_bytes, latency);
        self.primary_upload_count += 1;
        if self.primary_upload_count <= INITIAL_BASELINE_COUNT
            || self.primary_upload_count.is_multiple_of(BASELINE_INTERVAL)
        {
            self.baseline_latencies.record_latency(size_bytes, latency);
        }
    }
}
