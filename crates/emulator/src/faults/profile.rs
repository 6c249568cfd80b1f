//! The latency distributions of real object stores. `docs/emulator.md` lists their sources.

use std::f64::consts::TAU;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_runtime::Runtime;
use snapdisk_store::Operation;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;
const CONNECTION_BYTES_PER_SECOND: f64 = (90 << 20) as f64;
const GET: LogNormal = LogNormal { p50_ms: 27.0, p99_ms: 113.0 };
const COMPARE_AND_SWAP: LogNormal = LogNormal { p50_ms: 65.0, p99_ms: 112.0 };
const SMALL_PUT: LogNormal = LogNormal { p50_ms: 30.0, p99_ms: 88.0 };
const SMALL_PUT_BYTES: u64 = 128 << 10;
const LARGE_PUT: LogNormal = LogNormal { p50_ms: 70.0, p99_ms: 137.0 };
const LARGE_PUT_BYTES: u64 = 500 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LatencyProfile {
    AmazonS3,
}

/// The attributes of a PUT that its latency depends on.
#[derive(Clone, Copy)]
pub(crate) struct Upload {
    pub size_bytes: u64,
    pub is_compare_and_swap: bool,
}

struct LogNormal {
    p50_ms: f64,
    p99_ms: f64,
}

impl LogNormal {
    fn compute_latency(&self, normal_sample: f64) -> Duration {
        let factor = (self.p99_ms / self.p50_ms).powf(normal_sample / NORMAL_P99);
        Duration::from_secs_f64(self.p50_ms * factor / 1000.0)
    }
}

impl LatencyProfile {
    /// Returns the time in which one connection transfers `size_bytes`.
    pub(super) fn get_transfer_time(self, size_bytes: u64) -> Duration {
        Duration::from_secs_f64(size_bytes as f64 / CONNECTION_BYTES_PER_SECOND)
    }

    /// Returns the latency of a request, without its transfer time.
    pub(super) fn draw_latency(
        self,
        runtime: &Runtime,
        operation: Operation,
        upload: Option<Upload>,
    ) -> Duration {
        let sample = draw_standard_normal(runtime);
        match upload {
            None if operation == Operation::Delete => SMALL_PUT.compute_latency(sample),
            None => GET.compute_latency(sample),
            Some(Upload { is_compare_and_swap: true, .. }) => {
                COMPARE_AND_SWAP.compute_latency(sample)
            }
            Some(Upload { size_bytes, .. }) => {
                let size_bytes = size_bytes.clamp(SMALL_PUT_BYTES, LARGE_PUT_BYTES);
                let weight = (size_bytes - SMALL_PUT_BYTES) as f64
                    / (LARGE_PUT_BYTES - SMALL_PUT_BYTES) as f64;
                let latency = SMALL_PUT.compute_latency(sample).mul_f64(1.0 - weight)
                    + LARGE_PUT.compute_latency(sample).mul_f64(weight);
                // The published figures include the transfer.
                latency.saturating_sub(self.get_transfer_time(size_bytes))
            }
        }
    }
}

/// The Box-Muller transform.
fn draw_standard_normal(runtime: &Runtime) -> f64 {
    let draw_uniform = || runtime.random_u64().max(1) as f64 / u64::MAX as f64;
    (-2.0 * draw_uniform().ln()).sqrt() * (TAU * draw_uniform()).cos()
}
