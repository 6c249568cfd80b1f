//! Latency histograms of the stages of a commit, which servers export as metrics.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::{Instant, Runtime};

/// The inclusive upper bound of each bucket but the last, which has none.
const BUCKET_BOUND_MICROSECONDS: [u64; 23] = [
    250, 500, 1_000, 1_500, 2_000, 3_000, 4_000, 6_000, 8_000, 12_000, 16_000, 24_000, 32_000,
    48_000, 56_000, 64_000, 72_000, 80_000, 96_000, 128_000, 256_000, 512_000, 2_000_000,
];
const BUCKET_COUNT: usize = BUCKET_BOUND_MICROSECONDS.len() + 1;

#[derive(Clone, Copy, Debug)]
pub enum Stage {
    /// From the time at which a log entry could be sent until pacing and the lease allow it.
    EntryWait,
    /// Compression and checksums of a log entry.
    EntryEncoding,
    /// The PUT of a log entry, with its retries and hedges.
    EntryUpload,
    /// From sending a record until the owner's replica acknowledges it.
    OwnReplica,
    /// From sending a record until one peer acknowledges it.
    PeerReplica,
    /// One write and fsync of the replica file.
    ReplicaSync,
    /// The lateness of a timer on the request threads.
    Scheduling,
}

/// The totals of one stage since the process started.
#[derive(Debug)]
pub struct StageTimings {
    pub total_duration: Duration,
    /// Each bucket's upper bound in seconds and its own count. The last bound is `f64::MAX`.
    pub buckets: Vec<(f64, u64)>,
}

struct Histogram {
    total_microseconds: AtomicU64,
    counts: [AtomicU64; BUCKET_COUNT],
}

/// Simulated processes share these.
static HISTOGRAMS: [Histogram; Stage::ALL.len()] = [const {
    Histogram {
        total_microseconds: AtomicU64::new(0),
        counts: [const { AtomicU64::new(0) }; BUCKET_COUNT],
    }
}; Stage::ALL.len()];

impl Stage {
    pub const ALL: [Self; 7] = [
        Self::EntryWait,
        Self::EntryEncoding,
        Self::EntryUpload,
        Self::OwnReplica,
        Self::PeerReplica,
        Self::ReplicaSync,
        Self::Scheduling,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::EntryWait => "entry_wait",
            Self::EntryEncoding => "entry_encoding",
            Self::EntryUpload => "entry_upload",
            Self::OwnReplica => "own_replica",
            Self::PeerReplica => "peer_replica",
            Self::ReplicaSync => "replica_sync",
            Self::Scheduling => "scheduling",
        }
    }

    pub fn get_timings(self) -> StageTimings {
        let Histogram { total_microseconds, counts } = &HISTOGRAMS[self as usize];
        let bounds = BUCKET_BOUND_MICROSECONDS.iter().map(|&bound| bound as f64 / 1e6);
        let counts = counts.iter().map(|count| count.load(Ordering::Relaxed));
        StageTimings {
            total_duration: Duration::from_micros(total_microseconds.load(Ordering::Relaxed)),
            buckets: bounds.chain([f64::MAX]).zip(counts).collect(),
        }
    }

    fn record_duration(self, duration: Duration) {
        let histogram = &HISTOGRAMS[self as usize];
        let microseconds = duration.as_micros() as u64;
        let index = BUCKET_BOUND_MICROSECONDS.partition_point(|&bound| bound < microseconds);
        histogram.counts[index].fetch_add(1, Ordering::Relaxed);
        histogram.total_microseconds.fetch_add(microseconds, Ordering::Relaxed);
    }
}

impl Runtime {
    /// Records one execution of `stage` that ends now.
    pub fn record_stage(&self, stage: Stage, start: Instant) {
        stage.record_duration(self.now() - start);
    }

    /// Records the duration of `future`, unless it is cancelled.
    pub async fn measure_stage<T>(&self, stage: Stage, future: impl Future<Output = T>) -> T {
        let start = self.now();
        let output = future.await;
        self.record_stage(stage, start);
        output
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_includes_its_upper_bound() {
        for microseconds in [250, 251, 3_000_000] {
            Stage::EntryWait.record_duration(Duration::from_micros(microseconds));
        }
        let StageTimings { total_duration, mut buckets } = Stage::EntryWait.get_timings();
        buckets.retain(|&(_, count)| count > 0);
        assert_eq!(buckets, [(0.00025, 1), (0.0005, 1), (f64::MAX, 1)]);
        assert_eq!(total_duration, Duration::from_micros(3_000_501));
    }
}
