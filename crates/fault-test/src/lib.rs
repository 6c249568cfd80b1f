//! Checks the promises on real processes, under load and faults. See `docs/promises.md`.
// This crate never runs in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod cluster;
mod fault_times;
mod load;
mod process;
mod random;
mod record;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::Instant;

use cluster::Cluster;
use load::{Endpoints, Load};
use process::Launcher;
pub use record::{Report, start_recording};

#[derive(clap::Args)]
pub struct Options {
    /// The `snapdisk` binary
    #[arg(long, value_name = "FILE")]
    pub snapdisk: PathBuf,
    /// A new or empty directory for the history, the logs, the caches and the store
    #[arg(long, value_name = "DIR")]
    pub output_directory: PathBuf,
    /// The duration of the load; the final verification follows it
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The number of volumes under load at any time
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub volumes: u16,
    /// The number of servers to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    pub servers: u16,
    /// Only move volumes and drain and restart servers, which must lose no write and change no token
    #[arg(long, conflicts_with = "api")]
    pub planned: bool,
    /// Start with this binary of release 0.1.0, and upgrade the servers one at a time; gateways keep it
    #[arg(long, value_name = "FILE", conflicts_with = "api")]
    pub upgrade_from: Option<PathBuf>,
    /// Use this running cluster, whose faults something else injects, instead of starting one
    #[arg(long, value_name = "URL[,URL...]", value_delimiter = ',', conflicts_with = "servers")]
    pub api: Vec<String>,
}

/// Returns an error if a promise is broken, a process fails by itself, or progress stops.
pub async fn run_fault_test(options: &Options) -> Result<Report> {
    let launcher = Launcher::new(options);
    let report = Report::default();
    let run = async {
        if options.api.is_empty() {
            run_with_own_cluster(options, &launcher, &report).await
        } else {
            let endpoints = Endpoints::discover(options.api.clone()).await?;
            let load = Load::new(endpoints, &launcher, &report, Instant::now() + options.duration)?;
            load.run(options.volumes).await?;
            load.verify_store().await
        }
    };
    tokio::select! {
        biased;
        error = launcher.wait_for_panic() => return Err(error),
        result = run => result?,
    }
    Ok(report)
}

async fn run_with_own_cluster(
    options: &Options,
    launcher: &Launcher,
    report: &Report,
) -> Result<()> {
    let mut cluster = Cluster::start(launcher, options.servers, options.planned).await?;
    let end = Instant::now() + options.duration;
    let load = Load::new(cluster.get_endpoints(), launcher, report, end)?;
    let faults = async {
        if options.upgrade_from.is_some() {
            load.run_gateway_during(options.volumes, cluster.upgrade_servers(report, end)).await?;
        }
        cluster.inject_faults(report, end).await
    };
    tokio::try_join!(faults, load.run(options.volumes))?;
    load.verify_store().await?;
    cluster.check_processes()?;
    report.add("stored_bytes_at_end", cluster.get_stored_bytes().await?);
    Ok(())
}

/// Refuses a directory with content, since the test overwrites and deletes files in it.
fn create_empty_directory(path: &Path) -> Result<()> {
    let describe_error = || format!("cannot use --output-directory {}", path.display());
    std::fs::create_dir_all(path).with_context(describe_error)?;
    let is_empty = path.read_dir().with_context(describe_error)?.next().is_none();
    is_empty.then_some(()).context("it is not empty").with_context(describe_error)
}
