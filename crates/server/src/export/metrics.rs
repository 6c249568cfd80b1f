//! The metrics of block requests.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;

/// Dense around one round trip to a peer, and around one to an object store.
const LATENCY_BUCKET_SECONDS: [f64; 20] = [
    0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.06, 0.07, 0.08, 0.1, 0.125, 0.16,
    0.25, 0.5, 1.0, 2.5, 5.0, 15.0,
];

/// The requests that this server has executed, from any kind of connection. A clone shares the
/// values, so it can be put into a metrics registry.
#[derive(Clone, Debug)]
pub struct RequestMetrics {
    pub read_count: Counter,
    pub read_bytes: Counter,
    /// Includes TRIM and WRITE_ZEROES.
    pub write_count: Counter,
    pub written_bytes: Counter,
    pub error_count: Counter,
    /// Requests that this server passed to another one.
    pub forwarded_count: Counter,
    /// The time that each flush and FUA write waited for durability.
    pub commit_seconds: Histogram,
    /// The time that each read waited for its data and for the confirmation of its reply.
    pub read_seconds: Histogram,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        Self {
            read_count: Counter::default(),
            read_bytes: Counter::default(),
            write_count: Counter::default(),
            written_bytes: Counter::default(),
            error_count: Counter::default(),
            forwarded_count: Counter::default(),
            commit_seconds: Histogram::new(LATENCY_BUCKET_SECONDS),
            read_seconds: Histogram::new(LATENCY_BUCKET_SECONDS),
        }
    }
}
