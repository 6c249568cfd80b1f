//! Histograms of the time from a small batch's enqueue to its acknowledgement, for each class.
//!
//! Unlike the latency of a PUT, that time includes the pacing, both objects of an entry and all
//! earlier entries. Placement compares it between servers. See `journal/slow-servers.md`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use snapdisk_format::manifest::Durability;

/// The buckets of each power of two. A percentile is therefore up to 4.4% too high.
const BUCKETS_PER_DOUBLING: usize = 16;
/// The first bucket ends at 1 ms. The last one has all waits above a minute.
const BUCKET_COUNT: usize = 16 * BUCKETS_PER_DOUBLING;

pub(crate) struct CommitWaits([[AtomicU32; BUCKET_COUNT]; 2]);

impl Default for CommitWaits {
    fn default() -> Self {
        Self([const { [const { AtomicU32::new(0) }; BUCKET_COUNT] }; 2])
    }
}

impl CommitWaits {
    pub fn record_wait(&self, class: Durability, wait: Duration) {
        let position = (wait.as_secs_f32() * 1e3).log2() * BUCKETS_PER_DOUBLING as f32;
        let index = (position.ceil() as usize).min(BUCKET_COUNT - 1);
        self.get_buckets(class)[index].fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the 90th percentile of the waits since the previous call, unless there were none.
    pub fn take_p90(&self, class: Durability) -> Option<Duration> {
        let counts = self.get_buckets(class).each_ref().map(|it| it.swap(0, Ordering::Relaxed));
        let mut remaining_count = counts.iter().sum::<u32>() / 10;
        let index = counts.iter().rposition(|&count| {
            let contains_percentile = count > remaining_count;
            remaining_count = remaining_count.saturating_sub(count);
            contains_percentile
        })?;
        Some(Duration::from_secs_f32((index as f32 / BUCKETS_PER_DOUBLING as f32).exp2() / 1e3))
    }

    fn get_buckets(&self, class: Durability) -> &[AtomicU32; BUCKET_COUNT] {
        &self.0[usize::from(class == Durability::Replicated)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentile_covers_one_class_since_the_previous_call() {
        let waits = CommitWaits::default();
        for wait_ms in (0..100).chain([1 << 30]) {
            waits.record_wait(Durability::Store, Duration::from_millis(wait_ms));
        }
        assert_eq!(waits.take_p90(Durability::Replicated), None);
        assert!((90..=94).contains(&waits.take_p90(Durability::Store).unwrap().as_millis()));
        assert_eq!(waits.take_p90(Durability::Store), None);
    }
}
