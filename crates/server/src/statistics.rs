//! Counters and gauges for operators.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use snapdisk_engine::EngineStatistics;
use snapdisk_engine::object_cache::ObjectCacheStatistics;
use snapdisk_engine::volume::VolumeError;

use crate::Server;

/// Dense around one round trip to an object store.
const COMMIT_BUCKET_SECONDS: [f64; 16] =
    [0.001, 0.01, 0.025, 0.05, 0.06, 0.07, 0.08, 0.1, 0.125, 0.16, 0.25, 0.5, 1.0, 2.5, 5.0, 15.0];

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
            commit_seconds: Histogram::new(COMMIT_BUCKET_SECONDS),
        }
    }
}

impl RequestMetrics {
    pub(crate) fn record_read(&self, length: u32) {
        self.read_count.inc();
        self.read_bytes.inc_by(length.into());
    }
}

#[derive(Clone, Debug)]
pub struct ServerStatistics {
    pub has_lease: bool,
    pub is_draining: bool,
    pub member_count: usize,
    pub volume_count: usize,
    pub connection_count: usize,
    /// The volumes that this server has found without a scheduled snapshot that is long due.
    pub overdue_snapshot_count: usize,
    pub requests: RequestMetrics,
    /// Of the current incarnation.
    pub engine: EngineStatistics,
    pub object_cache: ObjectCacheStatistics,
}

impl Server {
    pub(crate) async fn measure_commit(
        &self,
        commit: impl Future<Output = Result<(), VolumeError>>,
    ) -> Result<(), VolumeError> {
        let start = self.runtime.now();
        commit.await?;
        let duration = self.runtime.now() - start;
        self.metrics.commit_seconds.observe(duration.as_secs_f64());
        Ok(())
    }

    pub fn get_statistics(&self) -> ServerStatistics {
        let engine = self.get_latest_engine();
        ServerStatistics {
            has_lease: engine.get_lease_start().is_some(),
            is_draining: self.is_draining(),
            member_count: self.get_members().len(),
            volume_count: engine.list_volumes().len(),
            connection_count: self.get_connection_count(),
            overdue_snapshot_count: self.count_overdue_snapshots(),
            requests: self.metrics.clone(),
            engine: engine.get_statistics(),
            object_cache: self.object_cache.get_statistics(),
        }
    }
}
