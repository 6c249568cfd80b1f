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
/// The history covers 10 s. If all servers have long stalls, those in one window are often one peer's.
const HISTORY_SAMPLE_COUNT: usize = 2000;
/// A longer pause of the owner would hide a slow peer for the whole history.
const MAX_PAUSE_SAMPLE_COUNT: usize = 60;
/// An outlier has lagged in this many samples outside its longest stalls.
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
    /// For each peer, whether it lagged in each sample, newest first.
    histories: Vec<VecDeque<bool>>,
}

impl PeerLag {
    pub fn new(peer_count: usize) -> Self {
        Self {
            leading_progress: PeerProgress::default(),
            histories: vec![VecDeque::new(); peer_count],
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
        // After a pause of the owner, a timely response may still be unread in its socket. The pause
        // counts as a lag of all peers, so that only one with more stalls than the owner is an outlier.
        let is_paused = elapsed > SAMPLE_INTERVAL * 2;
        let count =
            (elapsed.div_duration_f64(SAMPLE_INTERVAL) as usize).clamp(1, MAX_PAUSE_SAMPLE_COUNT);
        for (history, peer) in self.histories.iter_mut().zip(peers) {
            let is_lagging = is_paused
                || peer.acknowledged_end < expected.acknowledged_end
                || peer.grant_expiry < expected.grant_expiry;
            (0..count).for_each(|_| history.push_front(is_lagging));
            history.truncate(HISTORY_SAMPLE_COUNT);
        }
    }

    /// Returns the indexes of the peers that lag repeatedly, and much more often than another one.
    pub fn list_outliers(&self) -> Vec<usize> {
        let is_outlier = |&index: &usize| {
            self.is_outlier(index, WINDOW_SAMPLE_COUNT, 1)
                && self.is_outlier(index, HISTORY_SAMPLE_COUNT, 2)
        };
        (0..self.histories.len()).filter(is_outlier).collect()
    }

    /// Uses the last `sample_count` samples. The peer's `ignored_count` longest stalls never suffice.
    fn is_outlier(&self, index: usize, sample_count: usize, ignored_count: usize) -> bool {
        let list_stalls = |history| list_stall_lengths(history, sample_count);
        let lag_counts = self.histories.iter().map(|history| list_stalls(history).iter().sum());
        let min_count: usize = lag_counts.min().unwrap_or_default();
        let lengths = list_stalls(&self.histories[index]);
        let lag_count: usize = lengths.iter().sum();
        // The limit makes a peer that always lags an outlier too.
        let ignored_lengths = lengths.iter().rev().take(ignored_count);
        let ignored_length: usize =
            ignored_lengths.map(|&it| it.min(WINDOW_SAMPLE_COUNT / 2)).sum();
        lag_count >= min_count * OUTLIER_FACTOR
            && lag_count - ignored_length >= MIN_REPEATED_LAG_COUNT
    }
}

/// Returns the lengths of the runs of lagging samples among the last `sample_count`, in ascending order.
fn list_stall_lengths(history: &VecDeque<bool>, sample_count: usize) -> Vec<usize> {
    let samples = Vec::from_iter(history.iter().take(sample_count).copied());
    let runs = samples.split(|is_lagging| !is_lagging).filter(|run| !run.is_empty());
    let mut lengths = Vec::from_iter(runs.map(<[bool]>::len));
    lengths.sort_unstable();
    lengths
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills a history in which peer `index` acknowledges nothing while `is_stalled(index, sample)`.
    fn list_outliers(elapsed: Duration, is_stalled: impl Fn(usize, u64) -> bool) -> Vec<usize> {
        let (mut lag, mut peers) = (PeerLag::new(2), [PeerProgress::default(); 2]);
        for sample in 1..=HISTORY_SAMPLE_COUNT as u64 {
            for index in (0..2).filter(|&index| !is_stalled(index, sample)) {
                peers[index].acknowledged_end = RecordNumber(sample);
            }
            lag.record_sample(peers.into_iter(), elapsed);
        }
        lag.list_outliers()
    }

    #[test]
    fn peer_with_repeated_stalls_or_a_permanent_lag_is_an_outlier() {
        for (stall_length, period) in [(6, 20), (60, 200), (2001, 2001)] {
            let is_stalled = |index, sample| index == 1 && sample % period < stall_length;
            assert_eq!(list_outliers(SAMPLE_INTERVAL, is_stalled), [1], "{stall_length}/{period}");
        }
    }

    /// Stalls of 300 ms need a third one, since two make no outlier.
    #[test]
    fn healthy_peer_that_starts_to_lag_is_an_outlier_within_about_two_seconds() {
        for (stall_length, period, sample_count) in [(6, 20, 400), (60, 200, 460), (401, 401, 400)]
        {
            let start = HISTORY_SAMPLE_COUNT as u64 - sample_count;
            let is_stalled = |index, sample: u64| {
                index == 1 && sample.checked_sub(start).is_some_and(|it| it % period < stall_length)
            };
            assert_eq!(list_outliers(SAMPLE_INTERVAL, is_stalled), [1], "{stall_length}/{period}");
        }
    }

    #[test]
    fn one_stall_makes_no_outlier() {
        let is_stalled = |index, sample| index == 1 && (1700..1880).contains(&sample);
        assert!(list_outliers(SAMPLE_INTERVAL, is_stalled).is_empty());
    }

    #[test]
    fn two_stalls_make_no_outlier() {
        let is_stalled = |index, sample| index == 1 && sample > 1600 && sample % 200 < 60;
        assert!(list_outliers(SAMPLE_INTERVAL, is_stalled).is_empty());
    }

    #[test]
    fn peers_that_stall_in_turn_are_no_outliers() {
        let is_stalled = |index, sample| (sample / 500 % 2) as usize == index && sample % 100 < 30;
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
