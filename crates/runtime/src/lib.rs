//! Everything that differs between a real host and the deterministic simulator: clocks,
//! randomness, task scheduling, sockets and local files. Backoff, rate limits and event counters
//! are built on them.
//!
//! Code that runs in the simulator must also write `biased;` in every `tokio::select!`, because
//! the default branch order is random.

mod backoff;
mod budget;
mod clock_drift;
mod disk;
mod durable_file;
mod event_counter;
mod fair_budget;
mod inline_tasks;
mod inline_wake;
mod network;
mod pooled_reader;
mod rate_limit;
mod runtime;
mod stage_timing;
pub mod system;
mod watch;

pub use backoff::Backoff;
pub use budget::ByteBudget;
pub use clock_drift::{add_max_clock_drift, get_max_clock_drift};
pub use disk::Disk;
pub use durable_file::{DurableFile, SECTOR_BYTES, SectorWrite};
pub use event_counter::EventCounter;
pub use fair_budget::{BudgetExtension, FairBudget, FairPermit, MEMORY_PRESSURE_DIVISOR, TenantId};
pub use inline_tasks::InlineTasks;
pub use inline_wake::{BatchLimiter, InlinePoller, run_with_inline_wakes};
pub use network::{
    Connection, KEEPALIVE_INTERVAL, Listener, Network, PeerCloseProbe, PeerIdleProbe, ReadHalf,
    TlsUpgrade, UnreadBytesProbe, WriteHalf,
};
pub use pooled_reader::PooledReader;
pub use rate_limit::{RateLimiter, TokenBucket};
pub use runtime::{CpuUsage, Instant, Platform, Runtime, Task, TimeoutError};
pub use stage_timing::{Stage, StageTimings};
pub use watch::Watch;
