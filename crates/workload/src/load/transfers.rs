//! Closed-loop loads, which keep a fixed number of requests in flight.

use std::ops::Range;
use std::time::Duration;

use futures::stream::{FuturesUnordered, TryStreamExt};
use parking_lot::Mutex;
use rand::RngExt;

use super::target::Operation;
use super::{LoadError, Recorder, Target};
use crate::BLOCK_BYTES;

const VERIFY_REQUEST_BYTES: u64 = 1 << 20;
const VERIFY_DEPTH: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Starts again at offset 0 after the end of the span.
    Sequential,
    /// Uniform, and aligned to the request size.
    Random,
    /// Like `Random`, but the size is the block size times a uniformly drawn power of two, and at
    /// most the request size.
    RandomWithMixedSizes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    Duration(Duration),
    RequestCount(u64),
    /// As many requests as cover the span once.
    OnePass,
}

/// A write load ends with a flush, which is recorded as `final_flush`.
#[derive(Clone, Debug)]
pub struct TransferLoad {
    pub metric: &'static str,
    pub direction: Direction,
    pub order: Order,
    /// A positive multiple of the block size.
    pub request_bytes: u64,
    /// The number of requests in flight, over all connections.
    pub depth: usize,
    pub limit: Limit,
    pub seed: u64,
}

impl TransferLoad {
    pub async fn run(&self, target: &Target, recorder: &Recorder) -> Result<(), LoadError> {
        let runtime = &target.runtime;
        let span_bytes = target.get_span_bytes();
        let slot_count = span_bytes.div_ceil(self.request_bytes);
        let mut random = target.create_random(self.seed);
        let started_at = runtime.now();
        let indexes = (0..).take_while(|index| match self.limit {
            Limit::Duration(duration) => runtime.now() - started_at < duration,
            Limit::RequestCount(count) => *index < count,
            Limit::OnePass => *index < slot_count,
        });
        let operations = indexes.map(|index| {
            let slot = match self.order {
                Order::Sequential => index % slot_count,
                Order::Random | Order::RandomWithMixedSizes => random.random_range(0..slot_count),
            };
            let length = match self.order {
                Order::Sequential | Order::Random => self.request_bytes,
                Order::RandomWithMixedSizes => {
                    BLOCK_BYTES
                        << random.random_range(0..=(self.request_bytes / BLOCK_BYTES).ilog2())
                }
            };
            let offset = slot * self.request_bytes;
            let range = offset..span_bytes.min(offset + length);
            match self.direction {
                Direction::Read => Operation::Read(range),
                Direction::Write => Operation::Write(range),
            }
        });
        run_operations(target, recorder, self.metric, self.depth, operations).await?;
        if self.direction == Direction::Write {
            let flush = Operation::Commit { writes: Vec::new(), fua_write: None };
            target.execute(recorder, "final_flush", runtime.now(), 0, &flush).await?;
        }
        Ok(())
    }
}

/// Reads and checks everything that was written to `target`, on new connections.
pub async fn verify_written_data(target: &Target, recorder: &Recorder) -> Result<(), LoadError> {
    target.disconnect().await;
    let split_range = |range: Range<u64>| {
        let starts = range.clone().step_by(VERIFY_REQUEST_BYTES as usize);
        starts.map(move |start| Operation::Read(start..range.end.min(start + VERIFY_REQUEST_BYTES)))
    };
    let reads = target.list_written_ranges().into_iter().flat_map(split_range);
    run_operations(target, recorder, "read", VERIFY_DEPTH, reads).await
}

pub(super) async fn run_operations(
    target: &Target,
    recorder: &Recorder,
    metric: &'static str,
    depth: usize,
    operations: impl Iterator<Item = Operation>,
) -> Result<(), LoadError> {
    let operations = &Mutex::new(operations.fuse());
    let run_lane = |lane| async move {
        loop {
            let Some(operation) = operations.lock().next() else { return Ok(()) };
            target.execute(recorder, metric, target.runtime.now(), lane, &operation).await?;
        }
    };
    (0..depth.max(1)).map(run_lane).collect::<FuturesUnordered<_>>().try_collect().await
}
