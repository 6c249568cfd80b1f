//! The limit on a request's latency in a run without faults.
//!
//! It counts round trips to the store and includes no interval of a background task. So a request
//! that waits for a timer, because a wake-up was lost, exceeds it in the seeds with a fast store.

use std::time::Duration;

use bytes::Bytes;
use snapdisk_api::CreateVolumeRequest;
use snapdisk_workload::BLOCK_BYTES;

use super::Workload;
use crate::cluster::CLIENT_HOST;

/// With the smallest buffers, a request waits for those of all other connections, one at a time.
const MAX_ROUND_TRIP_COUNT: u32 = 100;
/// A smaller read budget executes one read at a time, and each may load a page of every map level.
const MIN_CONCURRENT_READ_BUDGET_BYTES: usize = 1 << 20;
const MAX_SERIAL_READ_ROUND_TRIP_COUNT: u32 = 400;
/// For the backoff after consecutive errors of the store, in the runs that have any.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A larger write buffer takes too long to fill.
const MAX_FILLED_BUFFER_BYTES: u64 = 128 << 10;

impl Workload {
    /// Writes twice the write buffer without a flush. No write may wait for `write_back_delay`.
    pub async fn run_full_buffer_round(&self) {
        let engine = &self.cluster.config.server.engine;
        if engine.write_buffer_bytes <= MAX_FILLED_BUFFER_BYTES
            && engine.write_back_delay > self.compute_latency_limit(1)
            && self.write_without_flush(2 * engine.write_buffer_bytes).await.is_some()
        {
            self.runtime.mark_coverage("write_buffer_filled_without_flush");
        }
    }

    /// Returns `None` if the connection fails.
    async fn write_without_flush(&self, size_bytes: u64) -> Option<()> {
        let id = self.allocate_request_id();
        let creation = self.cluster.call_api(|server| {
            let request =
                CreateVolumeRequest { name: "unflushed".into(), size_bytes, durability: None };
            async move { server.volumes.create_volume(id, request).await }
        });
        let export_name = creation.await.result.ok()?.export_name;
        let node = self.cluster.pick_node();
        let client = self.open_export(CLIENT_HOST, &node.address, &export_name).await.ok()?;
        let data = Bytes::from(vec![1; BLOCK_BYTES as usize]);
        for offset in (0..size_bytes).step_by(data.len()) {
            self.check_latency(client.write(offset, data.clone())).await.ok()?;
        }
        Some(())
    }

    pub(super) async fn limit_latency<T>(&self, reply: impl Future<Output = T>) -> T {
        if self.config.is_fault_free { self.check_latency(reply).await } else { reply.await }
    }

    async fn check_latency<T>(&self, reply: impl Future<Output = T>) -> T {
        let count_moves = || self.cluster.simulation.get_event_count("volume_moved") as u32;
        let (sent_at, initial_move_count) = (self.runtime.now(), count_moves());
        let output = reply.await;
        let latency = self.runtime.now() - sent_at;
        // A request starts again on each new owner, which has a cold cache.
        let limit = self.compute_latency_limit(1 + count_moves() - initial_move_count);
        assert!(
            latency <= limit,
            "a request took {latency:?} without a fault; the limit is {limit:?}"
        );
        output
    }

    fn compute_latency_limit(&self, attempt_count: u32) -> Duration {
        let config = &self.cluster.config;
        let round_trip = config.store.latency
            + config.store.jitter
            + *config.network.latency.end()
            + config.server.engine.log_entry_interval;
        let has_errors = config.store.applied_error_probability > 0.0;
        let are_reads_serial =
            config.server.connections.read_budget_bytes < MIN_CONCURRENT_READ_BUDGET_BYTES;
        let round_trip_count =
            if are_reads_serial { MAX_SERIAL_READ_ROUND_TRIP_COUNT } else { MAX_ROUND_TRIP_COUNT };
        round_trip * round_trip_count * attempt_count + MAX_RETRY_DELAY * u32::from(has_errors)
    }
}
