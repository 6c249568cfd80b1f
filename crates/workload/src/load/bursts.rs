//! Bursts of sequential writes that end with a flush, as in a package installation.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use rand::RngExt;

use super::target::Operation;
use super::transfers::run_operations;
use super::{LoadError, Recorder, Target};

const REQUEST_BYTES: u64 = 256 << 10;
const DEPTH: usize = 16;
const PAUSES: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(600);

/// Records each burst's flush as `flush`, and the time from its first write as `burst`.
pub async fn run_write_bursts(
    target: &Target,
    recorder: &Recorder,
    duration: Duration,
    sizes: RangeInclusive<u64>,
    seed: u64,
) -> Result<(), LoadError> {
    let (runtime, span_bytes) = (&target.runtime, target.get_span_bytes());
    let mut random = target.create_random(seed);
    let offsets = (0..span_bytes).step_by(REQUEST_BYTES as usize).cycle();
    let mut writes =
        offsets.map(|offset| Operation::Write(offset..span_bytes.min(offset + REQUEST_BYTES)));
    let flush = Operation::Commit { writes: Vec::new(), fua_write: None };
    let end = runtime.now() + duration;
    while runtime.now() < end {
        runtime.sleep(random.random_range(PAUSES)).await;
        let started_at = runtime.now();
        let request_count = random.random_range(sizes.clone()).div_ceil(REQUEST_BYTES);
        let burst = writes.by_ref().take(request_count as usize);
        run_operations(target, recorder, "write", DEPTH, Vec::from_iter(burst).into_iter()).await?;
        target.execute(recorder, "flush", runtime.now(), 0, &flush).await?;
        target.record_sample(recorder, "burst", 0, started_at, Some(started_at));
    }
    Ok(())
}
