//! Flush-heavy loads, whose latency counts from the scheduled time.

use std::collections::VecDeque;
use std::iter::successors;
use std::ops::Range;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};
use snapdisk_runtime::Instant;

use super::target::Operation;
use super::{LoadError, Recorder, Target};
use crate::BLOCK_BYTES;

/// A commit consists of writes of one to this many blocks.
const MAX_WRITE_BLOCKS: u64 = 4;
const MAX_READS_IN_FLIGHT: usize = 64;
/// Bounds the sample of written blocks from which reads are drawn.
const MAX_READABLE_BLOCKS: usize = 1 << 16;
/// How long after the end of a run its backlog is still sent.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
/// A prime above any block count, so that multiplying by it permutes the blocks.
const SCATTER_FACTOR: u128 = 11_400_714_819_323_198_549;
const IDLE_PAUSES: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrivals {
    /// At a fixed interval, with a random phase.
    Periodic,
    Poisson,
}

/// An open-loop load of commits (writes at Zipf offsets, then a flush) and 4 KiB reads.
#[derive(Clone, Debug)]
pub struct CommitLoad {
    /// The metric under which commits are recorded. Reads are recorded under `read`.
    pub metric: &'static str,
    pub arrivals: Arrivals,
    pub commits_per_second: f64,
    pub reads_per_second: f64,
    pub mean_commit_bytes: u64,
    /// Whether a FUA write of one block follows each flush, as in an ext4 journal commit.
    pub has_fua_write: bool,
    pub max_commits_in_flight: usize,
    pub duration: Duration,
    pub seed: u64,
}

impl CommitLoad {
    pub async fn run(&self, target: &Target, recorder: &Recorder) -> Result<(), LoadError> {
        let mut random = target.create_random(self.seed);
        let offsets = ZipfOffsets::new(target.get_span_bytes());
        let readable_blocks = ReadableBlocks::default();
        let start = target.runtime.now();
        let mut create_schedule = |metric, rate, max_in_flight| Schedule {
            target,
            recorder,
            metric,
            arrivals: self.arrivals,
            rate,
            max_in_flight,
            start,
            end: start + self.duration,
            random: ChaCha8Rng::from_rng(&mut random),
        };
        let commits =
            create_schedule(self.metric, self.commits_per_second, self.max_commits_in_flight);
        let reads = create_schedule("read", self.reads_per_second, MAX_READS_IN_FLIGHT);
        let commits = commits.run(
            |random| Some(self.draw_commit(&offsets, random)),
            |operation, random| readable_blocks.add_writes(operation, random),
        );
        let reads = reads.run(
            |random| {
                let offset = match target.config.is_filled {
                    true => offsets.draw_range(1, random).start,
                    false => *readable_blocks.0.lock().choose(random)?,
                };
                Some(Operation::Read(offset..offset + BLOCK_BYTES))
            },
            |_, _| {},
        );
        futures::future::try_join(commits, reads).await.map(drop)
    }

    /// The number of blocks is uniform from 1 to twice the mean less 1.
    fn draw_commit(&self, offsets: &ZipfOffsets, random: &mut ChaCha8Rng) -> Operation {
        let max_block_count = (2 * self.mean_commit_bytes / BLOCK_BYTES).max(2) - 1;
        let mut remaining_count = random.random_range(1..=max_block_count);
        let mut writes = Vec::new();
        while remaining_count > 0 {
            let block_count = random.random_range(1..=MAX_WRITE_BLOCKS).min(remaining_count);
            writes.push(offsets.draw_range(block_count, random));
            remaining_count -= block_count;
        }
        let fua_write = self.has_fua_write.then(|| offsets.draw_range(1, random));
        Operation::Commit { writes, fua_write }
    }
}

/// Alternates between `flush` (a write and a flush) and `fsync` (the same and then a FUA write, as
/// in an ext4 journal commit), with pauses in which the server becomes idle.
pub async fn run_idle_commits(
    target: &Target,
    recorder: &Recorder,
    duration: Duration,
    seed: u64,
) -> Result<(), LoadError> {
    let mut random = target.create_random(seed);
    let offsets = ZipfOffsets::new(target.get_span_bytes());
    let end = target.runtime.now() + duration;
    while target.runtime.now() < end {
        for (metric, has_fua_write) in [("flush", false), ("fsync", true)] {
            target.runtime.sleep(random.random_range(IDLE_PAUSES)).await;
            let writes = vec![offsets.draw_range(1, &mut random)];
            let fua_write = has_fua_write.then(|| offsets.draw_range(1, &mut random));
            let operation = Operation::Commit { writes, fua_write };
            target.execute(recorder, metric, target.runtime.now(), 0, &operation).await?;
        }
    }
    Ok(())
}

/// Draws blocks with Zipf exponent 1. The popular ones are scattered over the volume.
struct ZipfOffsets {
    ranks: Zipf<f64>,
    block_count: u64,
}

impl ZipfOffsets {
    fn new(span_bytes: u64) -> Self {
        let block_count = span_bytes / BLOCK_BYTES;
        let ranks = Zipf::new(block_count as f64, 1.0).expect("a target has at least one block");
        Self { ranks, block_count }
    }

    fn draw_range(&self, block_count: u64, random: &mut ChaCha8Rng) -> Range<u64> {
        let rank = random.sample(self.ranks) as u128;
        let first_block = (rank * SCATTER_FACTOR % u128::from(self.block_count)) as u64;
        let end_block = self.block_count.min(first_block + block_count);
        end_block.saturating_sub(block_count) * BLOCK_BYTES..end_block * BLOCK_BYTES
    }
}

/// The offsets of acknowledged writes, so that popular blocks occur more often.
#[derive(Default)]
struct ReadableBlocks(Mutex<Vec<u64>>);

impl ReadableBlocks {
    fn add_writes(&self, operation: &Operation, random: &mut ChaCha8Rng) {
        let Operation::Commit { writes, .. } = operation else { return };
        let mut offsets = self.0.lock();
        for range in writes {
            if offsets.len() == MAX_READABLE_BLOCKS {
                offsets.swap_remove(random.random_range(0..MAX_READABLE_BLOCKS));
            }
            offsets.push(range.start);
        }
    }
}

/// The arrivals of one kind of operation on one volume.
struct Schedule<'a> {
    target: &'a Target,
    recorder: &'a Recorder,
    metric: &'static str,
    arrivals: Arrivals,
    rate: f64,
    max_in_flight: usize,
    start: Instant,
    end: Instant,
    random: ChaCha8Rng,
}

impl Schedule<'_> {
    /// The backlog is implicit in the schedule, so it takes no memory.
    async fn run(
        mut self,
        mut draw_operation: impl FnMut(&mut ChaCha8Rng) -> Option<Operation>,
        mut on_completion: impl FnMut(&Operation, &mut ChaCha8Rng),
    ) -> Result<(), LoadError> {
        let Self { target, recorder, metric, .. } = self;
        let runtime = &target.runtime;
        let mut in_flight = FuturesUnordered::new();
        // Lanes select connections, so operations in flight spread over them.
        let mut free_lanes: VecDeque<usize> = (0..self.max_in_flight.max(1)).collect();
        let mut unblocked_at = Instant::default();
        for scheduled_at in self.list_times() {
            let mut timer = std::pin::pin!(runtime.sleep_until(scheduled_at));
            loop {
                tokio::select! {
                    biased;
                    Some(result) = in_flight.next() => {
                        let (lane, operation) = result?;
                        on_completion(&operation, &mut self.random);
                        if free_lanes.is_empty() {
                            unblocked_at = runtime.now();
                        }
                        free_lanes.push_back(lane);
                    }
                    () = &mut timer, if !free_lanes.is_empty() => break,
                }
            }
            let now = runtime.now();
            if now > self.end + BACKLOG_TIMEOUT {
                target.record_sample(recorder, metric, 0, scheduled_at, None);
            } else if let Some(operation) = draw_operation(&mut self.random)
                && let Some(lane) = free_lanes.pop_front()
            {
                recorder.record_lateness(now - scheduled_at.max(unblocked_at));
                in_flight.push(async move {
                    target.execute(recorder, metric, scheduled_at, lane, &operation).await?;
                    Ok::<_, LoadError>((lane, operation))
                });
            }
        }
        in_flight.try_for_each(|_| async { Ok(()) }).await
    }

    fn list_times(&mut self) -> impl Iterator<Item = Instant> + use<> {
        let (arrivals, rate, end) = (self.arrivals, self.rate, self.end);
        let mut random = ChaCha8Rng::from_rng(&mut self.random);
        // A rate of zero gives an infinite interval, which ends the schedule.
        let advance = move |time: Instant, interval_count: f64| {
            Some(time + Duration::try_from_secs_f64(interval_count / rate).ok()?)
        };
        let phase = match arrivals {
            Arrivals::Periodic => random.random(),
            Arrivals::Poisson => random.sample(Exp1),
        };
        let first = advance(self.start, phase);
        let times = successors(first, move |time| match arrivals {
            Arrivals::Periodic => advance(*time, 1.0),
            Arrivals::Poisson => advance(*time, random.sample(Exp1)),
        });
        times.take_while(move |time| *time < end)
    }
}
