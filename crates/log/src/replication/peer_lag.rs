//! Measures how often each peer's responses lag behind those of the fastest peer.
//!
//! A slow owner or store delays all peers alike, so it makes no peer lag. The samples are periodic,
//! not one for each record, since a stalled peer also reduces the number of records.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_format::RecordNumber;
use snapdisk_runtime::Instant;

/// The time between two samples while a peer owes a response. A shorter lag is ignored.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The window covers 2 s of a busy log.
const WINDOW_SAMPLE_COUNT: usize = 400;
/// An outlier has lagged in this many samples outside its longest stall, so one stall never suffices.
const MIN_REPEATED_LAG_COUNT: usize = 30;
/// An outlier has lagged this many times as often as the peer that has lagged least.
const OUTLIER_FACTOR: usize = 4;

/// The latest responses of one peer. Reads and plain writes wait for its grants, and not for records.
#[derive(Clone, Copy, Default)]
pub(super) struct PeerProgress {
    pub acknowledged_end: RecordNumber,
    /// At most the expiry that the last confirmation has requested from all peers.
    pub grant_expiry: Instant,
}

pub(super) struct PeerLag {
    /// The highest values of all peers at the previous sample.
    leading_progress: PeerProgress,
    /// For each peer, whether it lagged in each sample, oldest first.
    windows: Vec<VecDeque<bool>>,
}

impl PeerLag {
    pub fn new(peer_count: usize) -> Self {
        Self {
            leading_progress: PeerProgress::default(),
            windows: vec![VecDeque::new(); peer_count],
        }
    }

    /// `elapsed` is the time since the previous sample.
    pub fn record_sample(
        &mut self,
        peers: impl Iterator<Item = PeerProgress> + Clone,
        elapsed: Duration,
    ) {
        let expected = self.leading_progress;
        self.leading_progress = peers.clone().fold(expected, |leading, peer| PeerProgress {
            acknowledged_end: leading.acknowledged_end.max(peer.acknowledged_end),
            grant_expiry: leading.grant_expiry.max(peer.grant_expiry),
        });
        // After a pause of the owner, a timely response may still be unread in its socket.
        if elapsed > SAMPLE_INTERVAL * 2 {
            return;
        }
        for (window, peer) in self.windows.iter_mut().zip(peers) {
            if window.len() == WINDOW_SAMPLE_COUNT {
                window.pop_front();
            }
            window.push_back(
                peer.acknowledged_end < expected.acknowledged_end
                    || peer.grant_expiry < expected.grant_expiry,
            );
        }
    }

    /// Returns the indexes of the peers that lag repeatedly, and much more often than another one.
    pub fn list_outliers(&self) -> Vec<usize> {
        let min_count = self.windows.iter().map(count_lagging_samples).min().unwrap_or_default();
        let is_outlier = |&index: &usize| {
            let lag_count = count_lagging_samples(&self.windows[index]);
            lag_count >= min_count * OUTLIER_FACTOR
                && lag_count - measure_longest_stall(&self.windows[index]) >= MIN_REPEATED_LAG_COUNT
        };
        (0..self.windows.len()).filter(is_outlier).collect()
    }
}

fn count_lagging_samples(window: &VecDeque<bool>) -> usize {
    window.iter().filter(|&&is_lagging| is_lagging).count()
}

/// Returns the greatest number of consecutive lagging samples, but at most half of the window, so
/// that a peer which always lags is an outlier too.
fn measure_longest_stall(window: &VecDeque<bool>) -> usize {
    let lengths = window.iter().scan(0, |length, &is_lagging| {
        *length = if is_lagging { *length + 1 } else { 0 };
        Some(*length)
    });
    lengths.max().unwrap_or_default().min(WINDOW_SAMPLE_COUNT / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills a window in which peer `index` acknowledges nothing while `is_stalled(index, sample)`.
    fn list_outliers(elapsed: Duration, is_stalled: impl Fn(usize, u64) -> bool) -> Vec<usize> {
        let (mut lag, mut peers) = (PeerLag::new(2), [PeerProgress::default(); 2]);
        for sample in 1..=WINDOW_SAMPLE_COUNT as u64 {
            for index in (0..2).filter(|&index| !is_stalled(index, sample)) {
                peers[index].acknowledged_end = RecordNumber(sample);
            }
            lag.record_sample(peers.into_iter(), elapsed);
        }
        lag.list_outliers()
    }

    #[test]
    fn peer_with_repeated_stalls_or_a_permanent_lag_is_an_outlier() {
        for (stall_length, period) in [(6, 20), (60, 200), (400, 401)] {
            let is_stalled = |index, sample| index == 1 && sample % period < stall_length;
            assert_eq!(list_outliers(SAMPLE_INTERVAL, is_stalled), [1], "{stall_length}/{period}");
        }
    }

    #[test]
    fn one_stall_makes_no_outlier() {
        let is_stalled = |index, sample| index == 1 && (100..280).contains(&sample);
        assert!(list_outliers(SAMPLE_INTERVAL, is_stalled).is_empty());
    }

    #[test]
    fn equally_slow_peers_are_no_outliers() {
        let is_stalled = |index, sample| (sample + 10 * index as u64) % 20 < 6;
        assert!(list_outliers(SAMPLE_INTERVAL, is_stalled).is_empty());
    }

    #[test]
    fn samples_after_pauses_of_the_owner_are_ignored() {
        let is_stalled = |index, sample| index == 1 && sample % 20 < 6;
        assert!(list_outliers(SAMPLE_INTERVAL * 3, is_stalled).is_empty());
    }
}
