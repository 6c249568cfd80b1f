//! Detects that requests can have waited in the network, or in the client's kernel.
//!
//! A reachable peer answers a keepalive probe each second. After a longer gap, its kernel may hold
//! requests that were sent at the start of the gap. It retransmits them with exponential backoff, so
//! at most the length of the gap after its end.

use std::ops::Range;
use std::time::Duration;

use snapdisk_clock::MAX_RETRANSMISSION_TIMEOUT;
use snapdisk_runtime::{Instant, KEEPALIVE_INTERVAL, PeerIdleProbe};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Above the gap that polling sees between two answered probes, and below that of one lost probe.
const MIN_GAP: Duration = KEEPALIVE_INTERVAL.saturating_add(POLL_INTERVAL.saturating_mul(2));

pub(super) struct PartitionDetector {
    get_peer_idle_time: PeerIdleProbe,
    polled_at: Instant,
    last_packet_at: Instant,
    /// The last gap between packets, or several if each began before the previous one had expired.
    gap: Option<Range<Instant>>,
}

impl PartitionDetector {
    pub fn new(get_peer_idle_time: PeerIdleProbe, now: Instant) -> Self {
        Self { get_peer_idle_time, polled_at: now, last_packet_at: now, gap: None }
    }

    /// Returns the earliest send time of requests that a partition can have delayed until `now`.
    /// If calls are further apart than [`POLL_INTERVAL`], the time between them can count as one.
    pub fn find_partition_start(&mut self, now: Instant) -> Option<Instant> {
        if now - self.polled_at >= POLL_INTERVAL {
            self.poll_socket(now);
        }
        self.gap.as_ref().map(|gap| gap.start)
    }

    /// Records that all bytes which had arrived by `time` have been read and executed.
    pub fn expire_gap(&mut self, time: Instant) {
        self.gap.take_if(|gap| {
            time > gap.end + (gap.end - gap.start).min(MAX_RETRANSMISSION_TIMEOUT) + MIN_GAP
        });
    }

    fn poll_socket(&mut self, now: Instant) {
        let packet_at = Instant(now.0.saturating_sub((self.get_peer_idle_time)()));
        for interval in [self.last_packet_at..packet_at, packet_at..now] {
            if interval.end - interval.start > MIN_GAP {
                self.gap.get_or_insert(interval.clone()).end = interval.end;
            }
        }
        (self.polled_at, self.last_packet_at) = (now, packet_at);
    }
}
