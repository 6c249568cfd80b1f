//! The simulator's command line.

use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::{fmt, panic};

use anyhow::Context;
use clap::{ArgGroup, Parser};
use rustix::process::{Resource, Rlimit, setrlimit};
use snapdisk_sim::config::ScenarioConfig;
use snapdisk_sim::runner::batch::{self, Batch, COUNTER_PREFIX, FAILURE_PREFIX};
use snapdisk_sim::runner::mutation::{self, Mutations};
use snapdisk_sim::runner::mutation_tests::run_directed_tests;
use snapdisk_sim::scenario::run_scenario;
use snapdisk_sim_runtime::Simulation;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Ends a run whose task loops without awaiting. A normal run takes less than a second.
const MAX_CPU_SECONDS: u64 = 120;

/// Simulates a snapdisk cluster under faults, and checks its promises.
#[derive(Parser)]
#[command(group(ArgGroup::new("mode").required(true).multiple(true)))]
struct Arguments {
    /// Runs one seed, and prints its trace hash on the last line
    #[arg(long, group = "mode", conflicts_with_all = ["seeds", "mutations", "shard"])]
    seed: Option<u64>,
    /// Prints the seed's configuration and its logs that match FILTER, such as `info` or `debug`
    #[arg(long, value_name = "FILTER", requires = "seed")]
    log: Option<String>,
    /// Runs the seeds from START to END, exclusive, and prints the totals of the counters
    #[arg(long, group = "mode", value_name = "START..END", value_parser = parse_seed_range)]
    seeds: Option<Range<u64>>,
    /// Removes each named safeguard (default: all), and searches the seeds (default: 0..20000) for
    /// one that detects it
    #[arg(long, group = "mode", value_name = "NAME", num_args = 0..)]
    mutations: Option<Vec<String>>,
    /// Builds a simulator that runs --mutations without the source, and prints its path
    #[arg(long, group = "mode", exclusive = true)]
    build_mutations: bool,
    /// Checks that the directed test of each mutation fails with it
    #[arg(long, group = "mode", exclusive = true)]
    mutation_tests: bool,
    /// Runs every COUNT-th seed from INDEX, or every COUNT-th mutation if --mutations names none
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", value_parser = parse_shard)]
    shard: Shard,
    /// The number of seeds that run at once
    #[arg(long, default_value_t = batch::get_core_count(), value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    jobs: usize,
    /// Stops a range of seeds after this many have failed
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
}

#[derive(Clone, Copy)]
struct Shard {
    index: usize,
    count: usize,
}

impl Shard {
    fn select_items<I: Iterator + Clone>(self, items: I) -> impl Iterator<Item = I::Item> + Clone {
        items.skip(self.index).step_by(self.count)
    }
}

fn parse_shard(text: &str) -> anyhow::Result<Shard> {
    let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
    let shard = Shard { index: index.parse()?, count: count.parse()? };
    anyhow::ensure!(shard.index < shard.count, "INDEX must be below COUNT");
    Ok(shard)
}

fn parse_seed_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let seeds = start.parse()?..end.parse()?;
    anyhow::ensure!(!seeds.is_empty(), "END must be above START");
    Ok(seeds)
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments {
        seed,
        log,
        seeds,
        mutations,
        build_mutations,
        mutation_tests,
        shard,
        jobs,
        max_failures,
    } = Arguments::parse();
    match (seed, seeds, mutations) {
        _ if build_mutations => {
            println!("{}", Mutations::load_tables()?.build_simulator()?.display())
        }
        _ if mutation_tests => run_directed_tests(&Mutations::load_tables()?)?,
        (Some(seed), ..) => run_seed(seed, log)?,
        (None, Some(seeds), None) => {
            return run_seeds(shard.select_items(seeds), jobs, max_failures);
        }
        (None, seeds, names) => {
            run_mutations(&names.unwrap_or_default(), seeds.unwrap_or(0..20_000), shard, jobs)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn run_mutations(
    names: &[String],
    seeds: Range<u64>,
    shard: Shard,
    job_count: usize,
) -> anyhow::Result<()> {
    let Some(known_names) = mutation::list_compiled_mutations() else {
        let executable = Mutations::load_tables()?.build_simulator()?;
        return Err(Command::new(executable).args(std::env::args_os().skip(1)).exec().into());
    };
    if names.is_empty() {
        return mutation::run_mutations(
            shard.select_items(known_names.into_iter()),
            &seeds,
            job_count,
        );
    }
    let names = names.iter().map(String::as_str);
    for name in names.clone() {
        anyhow::ensure!(known_names.contains(&name), "no mutation {name:?}");
    }
    mutation::run_mutations(names, &shard.select_items(seeds), job_count)
}

fn format_replay_command(seed: u64) -> String {
    format!("cargo run --release -p snapdisk-sim -- --seed {seed} --log info")
}

fn run_seed(seed: u64, log_filter: Option<String>) -> anyhow::Result<()> {
    // A lower limit that is already in force cannot be raised, and serves as well.
    let limit = Some(MAX_CPU_SECONDS);
    setrlimit(Resource::Cpu, Rlimit { current: limit, maximum: limit }).ok();
    // Exiting in the hook also catches the panic of a detached task.
    panic::set_hook(Box::new(move |info| {
        let location = info.location().map(ToString::to_string).unwrap_or_default();
        let message = info.payload_as_str().unwrap_or_default();
        eprintln!("{FAILURE_PREFIX}{message}\nat {location}");
        eprintln!("replay: {}", format_replay_command(seed));
        std::process::exit(1);
    }));
    Simulation::run(seed, async |simulation| {
        let config = ScenarioConfig::draw(&simulation.create_random());
        if let Some(filter) = log_filter {
            println!("{config:?}");
            let builder = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(filter)?);
            let builder = builder.with_ansi(false).with_target(false).log_internal_errors(false);
            builder.with_timer(LogPrefix(simulation.clone())).init();
        }
        run_scenario(&simulation, config).await;
        for (name, count) in simulation.get_event_counts() {
            println!("{COUNTER_PREFIX}{name} {count}");
        }
        println!("{COUNTER_PREFIX}total_polls {}", simulation.get_poll_count());
        println!("{COUNTER_PREFIX}total_simulated_seconds {}", simulation.get_time().as_secs());
        println!("trace hash: {:016x}", simulation.get_trace_hash());
        Ok(())
    })
}

fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    job_count: usize,
    max_failure_count: usize,
) -> anyhow::Result<ExitCode> {
    let executable = &std::env::current_exe()?;
    let report =
        Batch { executable, mutation: None, job_count, max_failure_count }.run_seeds(seeds)?;
    for (name, count) in &report.counters {
        println!("{count:>14} {name}");
    }
    for (&seed, failure) in &report.failures {
        println!("seed {seed} failed: {failure}\n  replay: {}", format_replay_command(seed));
    }
    println!("{} seeds passed, {} failed", report.passed_count, report.failures.len());
    Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Starts each log line with the virtual time and the running process.
struct LogPrefix(Simulation);

impl FormatTime for LogPrefix {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        let seconds = self.0.get_time().as_secs_f64();
        write!(writer, "{seconds:11.6} {:<10}", self.0.get_current_process_name())
    }
}
