//! The record of one server's clock stops, and their effect on the age of a write.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_format::manifest::Incarnation;
use snapdisk_runtime::{Instant, Runtime};
use snapdisk_store::DateObserver;

use crate::date_requests::DateRequests;
use crate::long_stops::{ClockStopDetector, ReplicaClockSample};
use crate::peer_clock::{PEER_COUNT, PeerClock, PeerClockSample};
use crate::stop::ClockStop;

pub struct ClockMonitor {
    runtime: Runtime,
    long_stops: Mutex<ClockStopDetector>,
    /// By the peer's position after this server in the ring.
    peer_clocks: Mutex<[Option<PeerClock>; PEER_COUNT]>,
    pub date_requests: DateRequests,
}

impl DateObserver for ClockMonitor {
    fn record_date(&self, shard_index: usize, sent_at: Instant, date: Duration) {
        if self.long_stops.lock().add_date(shard_index, sent_at, self.runtime.now(), date) {
            self.runtime.mark_coverage("clock_stop_detected");
            tracing::warn!("this server's clock has stopped, or the store's has been set forward");
        }
    }
}

impl ClockMonitor {
    /// Each of the store's `shard_count` shards has a clock of its own.
    pub fn new(runtime: Runtime, shard_count: usize) -> Arc<Self> {
        Arc::new(Self {
            long_stops: Mutex::new(ClockStopDetector::new(shard_count)),
            peer_clocks: Mutex::default(),
            date_requests: DateRequests::new(runtime.clone()),
            runtime,
        })
    }

    /// Records that a replica's clock has just read `time`. Returns whether that shows a stop since `sample`.
    pub fn record_replica_time(&self, sample: ReplicaClockSample, time: Instant) -> bool {
        let has_stopped = self.long_stops.lock().add_peer_time(sample, time, self.runtime.now());
        if has_stopped {
            self.runtime.mark_coverage("clock_stop_detected_by_peer");
            tracing::warn!("this server's clock has stopped, as a peer's clock shows");
        }
        has_stopped
    }

    /// Records a sample of `peer`, whose `index` is below [`PEER_COUNT`], and returns its
    /// [`PeerClock::covered_since`]. `lease_duration` is present if this server held its lease at
    /// `sample.sent_at`.
    pub fn record_peer_sample(
        &self,
        index: usize,
        peer: Incarnation,
        sample: PeerClockSample,
        lease_duration: Option<Duration>,
    ) -> Instant {
        let slot = &mut self.peer_clocks.lock()[index];
        let replaced = slot.take_if(|clock| clock.peer != peer);
        let clock = slot.get_or_insert_with(|| PeerClock {
            peer,
            covered_since: sample.received_at,
            latest: sample,
            stops: replaced.map(|clock| clock.stops).unwrap_or_default(),
        });
        // The renewal of that lease has a date from after the first sample.
        if lease_duration.is_some_and(|duration| sample.sent_at - clock.covered_since > duration) {
            clock.covered_since = Instant::default();
        }
        if clock.add_sample(sample) {
            self.runtime.mark_coverage("clock_stop_detected_by_sampling");
            tracing::warn!(peer = clock.peer.name, "this server's clock has omitted a pause");
        }
        clock.covered_since
    }

    /// Returns the sampled peers that `predicate` accepts, with their indexes.
    pub fn list_peers(&self, predicate: impl Fn(&PeerClock) -> bool) -> Vec<(usize, Incarnation)> {
        let clocks = self.peer_clocks.lock();
        let clocks =
            clocks.iter().enumerate().filter_map(|(index, it)| Some((index, it.as_ref()?)));
        clocks.filter(|(_, it)| predicate(it)).map(|(index, it)| (index, it.peer.clone())).collect()
    }

    /// Returns the total duration of the stops that the store or a replica has revealed since `since`.
    pub fn sum_long_stops(&self, since: Instant) -> Duration {
        let detector = self.long_stops.lock();
        let stops = detector.stops.iter().filter(|stop| stop.detected_at >= since);
        stops.map(|stop| stop.max_duration).fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Moves a write's `resend_time` back by the stops during which the write can have waited.
    ///
    /// Its client completed the handshake at `handshake_at`, and waits for `stall_limit` before it
    /// abandons a write. The connection has used the volume's current owner since `opened_at`.
    pub fn correct_resend_time(
        &self,
        resend_time: Instant,
        handshake_at: Instant,
        opened_at: Instant,
        stall_limit: Duration,
    ) -> Instant {
        let is_relevant = |stop: &ClockStop| {
            handshake_at < stop.detected_at && resend_time <= stop.get_last_resend_time(stall_limit)
        };
        let get_time_before = |stop: ClockStop| {
            // A backend that is opened after the pause dates the writes of that pause before it.
            let shift = if opened_at >= stop.start { stop.max_duration } else { Duration::ZERO };
            Instant(resend_time.min(stop.start).0.saturating_sub(shift))
        };
        let long_stop = self.long_stops.lock().stops.iter().copied().find(is_relevant);
        let time = long_stop.map_or(resend_time, get_time_before);
        let clocks = self.peer_clocks.lock();
        let sampled_stops =
            clocks.iter().flatten().filter_map(|clock| clock.merge_stops(is_relevant));
        sampled_stops.max_by_key(|stop| stop.max_duration).map_or(time, |stop| {
            // The write is older by at most the pause and the retransmission that follows it.
            let earliest = Instant(resend_time.0.saturating_sub(stop.max_duration * 2));
            time.min(get_time_before(stop).max(earliest))
        })
    }
}
