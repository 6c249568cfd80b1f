//! Keeps a server's RSS below its memory limit. See `journal/memory-limit.md`.
//!
//! The budgets bound how fast the RSS can grow, but not the state of volumes and connections, or the
//! allocator's free ranges. So a thread measures the RSS. Above a threshold it returns freed memory,
//! and if that is not enough, it shrinks the memory cache and all budgets.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::FromRead;
use procfs::process::StatM;
use snapdisk_runtime::PooledReader;
use snapdisk_server::{MemoryPressure, Server, ServerConfig};

use crate::allocator::{purge_freed_memory, retain_freed_memory};

/// The thread samples the RSS again before growth at this rate could reach the threshold.
const MAX_GROWTH_BYTES_PER_SECOND: f64 = 8e9;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Between `retained_bytes` and the threshold, since a purge raises that second's commit p99.
const PURGE_INTERVAL: Duration = Duration::from_secs(10);
/// The pressure ends, and the cache grows, once the RSS has been below the threshold for this long.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// This fraction of the working memory lies above the threshold, for the requests that were admitted
/// before the pressure began.
const MARGIN_FRACTION: f64 = 0.5;
/// The memory cache keeps at least this fraction of its size.
const MIN_CACHE_DIVISOR: u64 = 8;

pub(super) struct MemoryMonitor {
    statm_file: File,
    /// The allocator keeps freed memory while the RSS is at most this.
    retained_bytes: u64,
    threshold_bytes: u64,
    max_cache_reduction_bytes: u64,
}

impl MemoryMonitor {
    pub fn new(config: &ServerConfig) -> Result<Self> {
        let cache_bytes = config.object_cache.memory_cache_bytes;
        let retained_bytes = config.engine.write_buffer_bytes + cache_bytes;
        let margin_bytes = (config.memory_limit_bytes - retained_bytes) as f64 * MARGIN_FRACTION;
        let monitor = Self {
            statm_file: File::open("/proc/self/statm").context("cannot open /proc/self/statm")?,
            retained_bytes,
            threshold_bytes: config.memory_limit_bytes - margin_bytes as u64,
            max_cache_reduction_bytes: cache_bytes - cache_bytes / MIN_CACHE_DIVISOR,
        };
        monitor.read_rss_bytes().context("cannot read /proc/self/statm")?;
        retain_freed_memory();
        Ok(monitor)
    }

    pub fn start_thread(self, server: Server) -> Result<()> {
        let runtime = tokio::runtime::Handle::current();
        let thread = std::thread::Builder::new().name("memory".to_owned()).spawn(move || {
            // The end of the pressure wakes tasks, and can drop their state.
            let _guard = runtime.enter();
            self.enforce_limit(&server)
        });
        thread.map(drop).context("cannot start the thread that enforces --memory-limit")
    }

    fn enforce_limit(&self, server: &Server) {
        let mut pressure = MemoryPressure::default();
        let (mut purged_at, mut changed_at) = (Instant::now(), Instant::now());
        loop {
            let mut rss_bytes = self.get_rss_bytes();
            let is_recovery_due =
                pressure != MemoryPressure::default() && changed_at.elapsed() >= RECOVERY_INTERVAL;
            if rss_bytes > self.threshold_bytes
                || is_recovery_due
                || (rss_bytes > self.retained_bytes && purged_at.elapsed() >= PURGE_INTERVAL)
            {
                purge_freed_memory();
                (rss_bytes, purged_at) = (self.get_rss_bytes(), Instant::now());
            }
            if rss_bytes > self.threshold_bytes || is_recovery_due {
                (pressure, changed_at) =
                    (self.adjust_pressure(pressure, rss_bytes), Instant::now());
                PooledReader::set_memory_pressure(pressure.is_active);
                server.set_memory_pressure(pressure);
            }
            let free_bytes = self.threshold_bytes.saturating_sub(rss_bytes);
            let interval = Duration::from_secs_f64(free_bytes as f64 / MAX_GROWTH_BYTES_PER_SECOND);
            std::thread::sleep(interval.clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL));
        }
    }

    /// The cache gives up the whole excess of `rss_bytes`, and regains half of the free bytes.
    fn adjust_pressure(&self, pressure: MemoryPressure, rss_bytes: u64) -> MemoryPressure {
        let excess_bytes = rss_bytes.saturating_sub(self.threshold_bytes);
        let free_bytes = self.threshold_bytes.saturating_sub(rss_bytes);
        let reduction_bytes =
            (pressure.cache_reduction_bytes + excess_bytes).saturating_sub(free_bytes / 2);
        MemoryPressure {
            is_active: excess_bytes > 0,
            cache_reduction_bytes: reduction_bytes.min(self.max_cache_reduction_bytes),
        }
    }

    /// A failed read counts as the threshold, which keeps the periodic purges and the cache's size.
    fn get_rss_bytes(&self) -> u64 {
        self.read_rss_bytes().unwrap_or(self.threshold_bytes)
    }

    fn read_rss_bytes(&self) -> Result<u64> {
        let mut text = [0; 256];
        let length = self.statm_file.read_at(&mut text, 0)?;
        Ok(StatM::from_read(&text[..length])?.resident * procfs::page_size())
    }
}
