//! `snapdisk bench`: named workloads against any NBD exports.

mod history;
mod probes;
mod report;
mod run;
mod volumes;
mod workloads;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use snapdisk_api::DurabilityClass;
use snapdisk_nbd::NbdUri;
use snapdisk_runtime::Network;
use snapdisk_runtime::system::SystemNetwork;

use crate::arguments::parse_size;
use crate::client::ClientOptions;
use crate::process::{TerminationSignals, raise_file_limit};
use report::Report;
use run::Run;
use volumes::{ExportKind, Volumes};
use workloads::Workload;

/// Run a workload, check every read, and report latencies and store requests
///
/// By default it creates its own volumes and deletes them afterwards. With --uri it drives any
/// NBD server, and OVERWRITES the exports.
#[derive(clap::Args)]
#[command(
    subcommand_value_name = "WORKLOAD",
    subcommand_help_heading = "Workloads",
    after_help = "Examples:
  snapdisk bench reference --store-stats http://127.0.0.1:10800
  snapdisk bench skewed --via gateway --duration 30s --verify
  snapdisk bench random-write --uri nbd://127.0.0.1:10809/scratch"
)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Workload(Workload),
    #[command(flatten)]
    History(history::Command),
    /// Combine the --json reports of runs that took place at the same time
    Merge {
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options of all workloads")]
struct Options {
    /// Overwrite these exports, one for each volume, instead of creating volumes
    #[arg(
        long,
        global = true,
        value_name = "URI[,URI...]",
        value_delimiter = ',',
        conflicts_with_all = ["volumes", "size", "via", "server", "name", "keep"]
    )]
    uri: Vec<NbdUri>,
    /// The number of volumes [default: 40 for reference and skewed, 42 for noisy, otherwise 1]
    #[arg(long, global = true, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    volumes: Option<u16>,
    /// The size of each new volume
    #[arg(long, global = true, default_value = "20GiB", value_parser = parse_size)]
    size: u64,
    /// The class of each new volume: store or replicated [default: store]
    #[arg(long, global = true, value_name = "CLASS", conflicts_with_all = ["uri", "existing"])]
    durability: Option<DurabilityClass>,
    /// Use at most this much of the start of each volume [default: depends on the workload]
    #[arg(long, global = true, value_name = "SIZE", value_parser = workloads::parse_block_multiple)]
    span: Option<u64>,
    /// How to connect to the volumes
    #[arg(long, global = true, value_enum, default_value_t = ExportKind::Direct)]
    via: ExportKind,
    /// The NBD addresses to spread the connections over [default: all servers]
    #[arg(long, global = true, value_name = "HOST:PORT[,...]", value_delimiter = ',')]
    server: Vec<String>,
    /// Name the volumes PREFIX-0, PREFIX-1 and so on [default: a random prefix]
    #[arg(long, global = true, value_name = "PREFIX")]
    name: Option<String>,
    /// Do not delete the volumes afterwards
    #[arg(long, global = true)]
    keep: bool,
    /// Use the volumes of --name or --uri, whose span an earlier run has filled, and keep them
    #[arg(long, global = true)]
    existing: bool,
    /// The number of connections to each volume [default: 4 for commit workloads, otherwise 1]
    #[arg(long, global = true, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    connections: Option<u8>,
    /// Write incompressible instead of half-compressible data
    #[arg(long, global = true)]
    incompressible: bool,
    /// Write data that compresses as slowly as programs and source files
    #[arg(long, global = true, conflicts_with = "incompressible")]
    file_like: bool,
    /// Finally read back and check everything that was written
    #[arg(long, global = true)]
    verify: bool,
    /// Repeat an operation on new connections if it fails or takes this long [default: never]
    #[arg(long, global = true, value_name = "DURATION")]
    reconnect_after: Option<humantime::Duration>,
    /// Fail if an operation takes this long
    #[arg(long, global = true, value_name = "DURATION", default_value = "2m")]
    timeout: humantime::Duration,
    /// Selects offsets and arrival times; the data is always new [default: random]
    #[arg(long, global = true)]
    seed: Option<u64>,
    /// After connecting, wait until this Unix time, to start together with other machines
    #[arg(long, global = true, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Count the requests of these `snapdisk store` processes
    #[arg(long, global = true, value_name = "URL[,URL...]", value_delimiter = ',')]
    store_stats: Vec<reqwest::Url>,
    /// Report the CPU use and peak memory of these local processes
    #[arg(long, global = true, value_name = "PID[,PID...]", value_delimiter = ',')]
    pid: Vec<i32>,
    /// Also print each second's latencies (--json always includes them)
    #[arg(long, global = true)]
    timeline: bool,
}

impl Arguments {
    /// Passing a small request between threads would cost more than generating and checking it.
    pub fn is_single_threaded(&self) -> bool {
        use Workload::{RandomRead, RandomWrite};
        matches!(self.command, Command::Workload(RandomRead(_) | RandomWrite(_)))
            && self.options.volumes.map_or(self.options.uri.len(), usize::from) <= 1
    }
}

pub async fn run(arguments: Arguments, client_options: &ClientOptions) -> Result<()> {
    let Arguments { command, options } = arguments;
    let report = match command {
        Command::Workload(workload) => run_workload(&workload, &options, client_options).await?,
        Command::History(command) => return history::run(command, &options, client_options).await,
        Command::Merge { files } => merge_reports(&files)?,
    };
    if !report.phases.is_empty() {
        client_options.print(&report, |report| report.format_text(options.timeline))?;
    }
    ensure!(report.errors.is_empty(), "{}", report.errors.join("; "));
    Ok(())
}

async fn run_workload(
    workload: &Workload,
    options: &Options,
    client_options: &ClientOptions,
) -> Result<Report> {
    raise_file_limit()?;
    let mut signals = TerminationSignals::install()?;
    let plan = workload.create_plan(options)?;
    let network: Arc<dyn Network> = match options.via {
        // A gateway's socket is local, and has no TLS.
        ExportKind::Gateway => Arc::new(SystemNetwork),
        ExportKind::Direct | ExportKind::WriteThrough => client_options.create_network()?,
    };
    let mut run = Run::new(&plan, options, network)?;
    let mut volumes = Volumes::default();
    let result = tokio::select! {
        result = async {
            let exports = volumes.prepare(options, plan.volume_count, client_options).await?;
            run.execute(exports).await
        } => result,
        () = signals.wait_for_signal() => Err(anyhow!("interrupted")),
    };
    let mut report = run.into_report().await;
    let removal = tokio::select! {
        removal = volumes.remove() => removal,
        () = signals.wait_for_signal() => Err(anyhow!("interrupted while deleting the volumes")),
    };
    report.errors.extend(result.and(removal).err().map(|error| format!("{error:#}")));
    Ok(report)
}

fn merge_reports(files: &[PathBuf]) -> Result<Report> {
    let mut reports = files.iter().map(|path| {
        let read = || anyhow::Ok(serde_json::from_slice::<Report>(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read the report {}", path.display()))
    });
    let first = reports.next().context("no report was given")??;
    reports.try_fold(first, |merged, report| merged.merge(report?))
}
