//! Checks the promises on real processes, under load and faults. See `docs/promises.md`.
// This crate never runs in the simulator.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod cluster;
mod fault_times;
mod load;
mod options;
mod process;
mod random;
mod record;

use anyhow::Result;
use tokio::time::Instant;

use cluster::{Cluster, declare_unreliable_disks_lost};
use load::{Endpoints, Load};
pub use options::{DurabilityMix, Options, Phase};
use process::Launcher;
pub use record::{Report, start_recording};

/// Returns an error if a promise is broken, a process fails by itself, or progress stops.
pub async fn run_fault_test(options: &Options) -> Result<Report> {
    let launcher = Launcher::new(options);
    let report = Report::default();
    let run = async {
        if options.api.is_empty() {
            run_with_own_cluster(options, &launcher, &report).await
        } else {
            let endpoints = Endpoints::discover(options.api.clone()).await?;
            let end = Instant::now() + options.duration;
            let load = Load::new(endpoints, options, &launcher, &report, end)?;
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
    let mut cluster = Cluster::start(launcher, options).await?;
    let end = Instant::now() + options.duration;
    let load = Load::new(cluster.get_endpoints(), options, launcher, report, end)?;
    let operator = declare_unreliable_disks_lost(
        cluster.get_endpoints().api_urls,
        cluster.list_damage_flags(),
    );
    let faults = async {
        if options.upgrade_from.is_some() {
            load.run_gateway_during(options.volumes, cluster.upgrade_servers(report, end)).await?;
        }
        cluster.inject_faults(report, end).await
    };
    let run = async {
        tokio::try_join!(faults, load.run(options.volumes))?;
        load.verify_store().await
    };
    tokio::select! {
        result = run => result?,
        Err(error) = operator, if options.durability != DurabilityMix::Store => return Err(error),
    }
    cluster.check_processes()?;
    report.add("stored_bytes_at_end", cluster.get_stored_bytes().await?);
    Ok(())
}
