//! The `snapdisk-fault-test` command.

use anyhow::{Result, bail};
use clap::Parser;
use snapdisk_fault_test::{Options, run_fault_test, start_recording};
use tokio::signal::unix::{SignalKind, signal};

/// Run clients of all three kinds against a cluster with faults, and check every reply
///
/// Prints its counters and exits with 0 if every promise held.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Arguments { options } = Arguments::parse();
    start_recording(&options.output_directory)?;
    let mut terminate = signal(SignalKind::terminate())?;
    // Returning kills the child processes.
    let report = tokio::select! {
        result = run_fault_test(&options) => result?,
        _ = terminate.recv() => bail!("interrupted by SIGTERM"),
        _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
    };
    println!("{}\nPASSED", serde_json::to_string_pretty(&report.get_counters())?);
    Ok(())
}
