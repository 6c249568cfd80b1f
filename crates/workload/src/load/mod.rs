//! Load generators. Each drives one [`Target`], checks every read, and records into a [`Recorder`].

mod bursts;
mod commits;
mod latencies;
mod recorder;
mod target;
mod transfers;

pub use bursts::run_write_bursts;
pub use commits::{Arrivals, CommitLoad, run_idle_commits};
pub use latencies::Latencies;
pub use recorder::{Measurements, Metric, Recorder, WorstVolume};
pub use target::{ExportResolver, LoadError, ResolveError, Target, TargetConfig};
pub use transfers::{Direction, Limit, Order, TransferLoad, verify_written_data};
