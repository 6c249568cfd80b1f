//! The named workloads, each of which expands to a plan of phases.

use std::time::Duration;

use anyhow::{Result, ensure};
use snapdisk_nbd::MAX_PAYLOAD_BYTES;
use snapdisk_runtime::system::create_runtime;
use snapdisk_workload::BLOCK_BYTES;
use snapdisk_workload::load::{
    Arrivals, CommitLoad, Direction, Limit, LoadError, Order, Recorder, Target, TransferLoad,
    run_idle_commits, run_write_bursts, verify_written_data,
};

use super::Options;
use crate::arguments::parse_size;

const MIB: u64 = 1 << 20;
const REFERENCE_VOLUME_COUNT: usize = 40;
/// As many as a kernel client has connections.
const PERIODIC_COMMITS_IN_FLIGHT: usize = 4;
/// The busiest volume of a skewed load needs more than a kernel client's limit.
const POISSON_COMMITS_IN_FLIGHT: usize = 128;
const NEIGHBOUR_COUNT: usize = 2;
const NEIGHBOUR_COMMITS_PER_SECOND: f64 = 500.0;
const SEQUENTIAL_DEPTH: usize = 16;
const RANDOM_DEPTH: usize = 32;

#[derive(clap::Subcommand)]
pub enum Workload {
    /// Every volume commits (writes, then flushes) at a fixed interval, and reads
    Reference(CommitOptions),
    /// The same total load, with Poisson arrivals and Zipf rates over the volumes
    Skewed(CommitOptions),
    /// The reference load, alone and then beside a bulk writer and a volume with 500 flushes a second
    Noisy(CommitOptions),
    /// Single flushes, and pairs of a flush and a FUA write, on an idle server
    Idle {
        #[arg(long, default_value = "20s")]
        duration: humantime::Duration,
    },
    /// Sequential writes of 2 to 32MiB and then a flush, as in a package installation
    Bursts {
        #[arg(long, default_value = "20s")]
        duration: humantime::Duration,
        /// The size of every burst, rounded up to 256KiB
        #[arg(long, value_parser = parse_size)]
        burst_size: Option<u64>,
    },
    /// Write the span (default 4GiB) in 1MiB requests, then flush
    SequentialWrite(TransferOptions),
    /// Read the span (default 4GiB) in 1MiB requests, after filling it unless --existing
    SequentialRead(TransferOptions),
    /// Write random 4KiB blocks of the span (default 1GiB) for 10s, then flush
    RandomWrite(TransferOptions),
    /// Read random 4KiB blocks of the span (default 128MiB) for 10s, after one warming pass
    RandomRead(TransferOptions),
    /// Fill the whole volume unless --existing, then overwrite 2,000,000 random 4KiB blocks
    Age(TransferOptions),
    /// Read 1,000 random 4KiB blocks of the span (default 512MiB), one by one; needs --existing
    ColdStart(TransferOptions),
}

#[derive(clap::Args)]
pub struct CommitOptions {
    /// The length of the measured phase
    #[arg(long, default_value = "100s")]
    duration: humantime::Duration,
    /// The length of the unmeasured phase before it
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    warm_up: humantime::Duration,
    /// Commits a second for each volume, on average
    #[arg(long, default_value = "20", value_parser = parse_rate)]
    rate: f64,
    /// Reads a second for each volume
    #[arg(long, value_name = "RATE", default_value = "10", value_parser = parse_rate)]
    read_rate: f64,
    /// The mean amount written before each flush
    #[arg(long, value_name = "SIZE", default_value = "24KiB", value_parser = parse_request_size)]
    commit_size: u64,
    /// End each commit with a FUA write after its flush, as an ext4 fsync does
    #[arg(long)]
    fua: bool,
}

#[derive(clap::Args)]
pub struct TransferOptions {
    /// The size of each request
    #[arg(long, value_name = "SIZE", value_parser = parse_request_size)]
    request_size: Option<u64>,
    /// Let random requests have sizes from 4KiB to --request-size, in powers of two
    #[arg(long, requires = "request_size")]
    mixed_sizes: bool,
    /// Requests in flight for each volume [default: 16 sequential, 32 random, 1 for cold-start]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    depth: Option<u16>,
    /// Run for this long
    #[arg(long, conflicts_with = "requests")]
    duration: Option<humantime::Duration>,
    /// Send this many requests to each volume
    #[arg(long, value_name = "COUNT")]
    requests: Option<u64>,
}

/// The load on one volume in one phase.
#[derive(Clone)]
pub enum Load {
    Commits(CommitLoad),
    IdleCommits { duration: Duration, seed: u64 },
    Bursts { duration: Duration, size_bytes: Option<u64>, seed: u64 },
    Transfers(TransferLoad),
    Verification,
}

impl Load {
    pub async fn run(&self, target: &Target, recorder: &Recorder) -> Result<(), LoadError> {
        match self {
            Self::Commits(load) => load.run(target, recorder).await,
            Self::IdleCommits { duration, seed } => {
                run_idle_commits(target, recorder, *duration, *seed).await
            }
            Self::Bursts { duration, size_bytes, seed } => {
                let sizes = size_bytes.map_or(2 * MIB..=32 * MIB, |size| size..=size);
                run_write_bursts(target, recorder, *duration, sizes, *seed).await
            }
            Self::Transfers(load) => load.run(target, recorder).await,
            Self::Verification => verify_written_data(target, recorder).await,
        }
    }
}

pub struct Step {
    pub name: &'static str,
    pub is_reported: bool,
    /// By volume. Volumes beyond the list are idle.
    pub loads: Vec<Load>,
}

pub struct Plan {
    pub workload: &'static str,
    pub volume_count: usize,
    pub connection_count: usize,
    pub max_span_bytes: u64,
    pub seed: u64,
    pub steps: Vec<Step>,
}

impl Workload {
    pub fn create_plan(&self, options: &Options) -> Result<Plan> {
        let is_named = options.name.is_some() || !options.uri.is_empty();
        ensure!(is_named || !options.existing, "--existing needs --name or --uri");
        let (workload, volume_count, connection_count, span_bytes) = match self {
            Self::Reference(_) => ("reference", REFERENCE_VOLUME_COUNT, 4, u64::MAX),
            Self::Skewed(_) => ("skewed", REFERENCE_VOLUME_COUNT, 4, u64::MAX),
            Self::Noisy(_) => ("noisy", REFERENCE_VOLUME_COUNT + NEIGHBOUR_COUNT, 4, u64::MAX),
            Self::Idle { .. } => ("idle", 1, 1, u64::MAX),
            Self::Bursts { .. } => ("bursts", 1, 1, u64::MAX),
            Self::SequentialWrite(_) => ("sequential-write", 1, 1, 4096 * MIB),
            Self::SequentialRead(_) => ("sequential-read", 1, 1, 4096 * MIB),
            Self::RandomWrite(_) => ("random-write", 1, 1, 1024 * MIB),
            Self::RandomRead(_) => ("random-read", 1, 1, 128 * MIB),
            Self::Age(_) => ("age", 1, 1, u64::MAX),
            Self::ColdStart(_) => ("cold-start", 1, 1, 512 * MIB),
        };
        let mut plan = Plan {
            workload,
            volume_count: match options.uri.len() {
                0 => options.volumes.map_or(volume_count, usize::from),
                uri_count => uri_count,
            },
            connection_count: options.connections.map_or(connection_count, usize::from),
            max_span_bytes: options.span.unwrap_or(span_bytes),
            seed: options.seed.unwrap_or_else(|| create_runtime().random_u64() >> 32),
            steps: Vec::new(),
        };
        self.add_steps(&mut plan, options)?;
        if options.verify {
            plan.add_uniform_step("verify", true, Load::Verification);
        }
        Ok(plan)
    }

    fn add_steps(&self, plan: &mut Plan, options: &Options) -> Result<()> {
        use Direction::{Read, Write};
        let seed = plan.seed;
        let sequential =
            |direction| create_transfers(direction, Order::Sequential, Limit::OnePass, seed);
        let random = |direction, limit| create_transfers(direction, Order::Random, limit, seed);
        let ten_seconds = Limit::Duration(Duration::from_secs(10));
        let needs_data =
            matches!(self, Self::SequentialRead(_) | Self::RandomRead(_) | Self::Age(_));
        if needs_data && !options.existing {
            plan.add_uniform_step("fill", true, Load::Transfers(sequential(Write)));
        }
        match self {
            Self::Reference(commits) => {
                commits.add_steps(plan, Arrivals::Periodic, plan.volume_count)
            }
            Self::Skewed(commits) => commits.add_steps(plan, Arrivals::Poisson, plan.volume_count),
            Self::Noisy(commits) => commits.add_noisy_steps(plan)?,
            Self::Idle { duration } => {
                plan.add_uniform_step(
                    "load",
                    true,
                    Load::IdleCommits { duration: **duration, seed },
                );
            }
            Self::Bursts { duration, burst_size } => {
                let load = Load::Bursts { duration: **duration, size_bytes: *burst_size, seed };
                plan.add_uniform_step("load", true, load);
            }
            Self::SequentialWrite(transfers) => transfers.add_step(plan, sequential(Write)),
            Self::SequentialRead(transfers) => transfers.add_step(plan, sequential(Read)),
            Self::RandomWrite(transfers) => transfers.add_step(plan, random(Write, ten_seconds)),
            Self::RandomRead(transfers) => {
                plan.add_uniform_step("warm-up", false, Load::Transfers(sequential(Read)));
                transfers.add_step(plan, random(Read, ten_seconds));
            }
            Self::Age(transfers) => {
                transfers.add_step(plan, random(Write, Limit::RequestCount(2_000_000)))
            }
            Self::ColdStart(transfers) => {
                ensure!(
                    options.existing,
                    "cold-start needs --existing: fill a volume with `bench age --name NAME --keep`, \
                     and restart its server with an empty cache"
                );
                let load = TransferLoad { depth: 1, ..random(Read, Limit::RequestCount(1000)) };
                transfers.add_step(plan, load);
            }
        }
        Ok(())
    }
}

impl Plan {
    fn add_uniform_step(&mut self, name: &'static str, is_reported: bool, load: Load) {
        self.steps.push(Step { name, is_reported, loads: vec![load; self.volume_count] });
    }

    /// Returns a seed for the next step, so that it does not repeat the offsets of an earlier one.
    fn get_step_seed(&self) -> u64 {
        self.seed.wrapping_add(self.steps.len() as u64)
    }
}

impl CommitOptions {
    fn add_steps(&self, plan: &mut Plan, arrivals: Arrivals, volume_count: usize) {
        for (name, is_reported, duration) in
            [("warm-up", false, self.warm_up), ("load", true, self.duration)]
        {
            let load = self.create_load(arrivals, *duration, plan.get_step_seed());
            plan.steps.push(Step { name, is_reported, loads: spread_load(&load, volume_count) });
        }
    }

    /// The last two volumes are the neighbours.
    fn add_noisy_steps(&self, plan: &mut Plan) -> Result<()> {
        let total_count = plan.volume_count;
        ensure!(total_count > NEIGHBOUR_COUNT, "noisy needs at least 3 volumes, not {total_count}");
        self.add_steps(plan, Arrivals::Periodic, total_count - NEIGHBOUR_COUNT);
        let (duration, seed) = (*self.duration, plan.get_step_seed());
        let load = self.create_load(Arrivals::Periodic, duration, seed);
        let mut loads = spread_load(&load, total_count - NEIGHBOUR_COUNT);
        loads.push(Load::Transfers(TransferLoad {
            metric: "neighbour_write",
            ..create_transfers(Direction::Write, Order::Sequential, Limit::Duration(duration), seed)
        }));
        loads.push(Load::Commits(CommitLoad {
            metric: "neighbour_commit",
            commits_per_second: NEIGHBOUR_COMMITS_PER_SECOND,
            reads_per_second: 0.0,
            ..self.create_load(Arrivals::Poisson, duration, seed)
        }));
        plan.steps.push(Step { name: "disturbed", is_reported: true, loads });
        Ok(())
    }

    fn create_load(&self, arrivals: Arrivals, duration: Duration, seed: u64) -> CommitLoad {
        CommitLoad {
            metric: "commit",
            arrivals,
            commits_per_second: self.rate,
            reads_per_second: self.read_rate,
            mean_commit_bytes: self.commit_size,
            has_fua_write: self.fua,
            max_commits_in_flight: match arrivals {
                Arrivals::Periodic => PERIODIC_COMMITS_IN_FLIGHT,
                Arrivals::Poisson => POISSON_COMMITS_IN_FLIGHT,
            },
            duration,
            seed,
        }
    }
}

/// With Poisson arrivals, volume `i` commits in proportion to `1 / (i + 1)`.
fn spread_load(load: &CommitLoad, volume_count: usize) -> Vec<Load> {
    let weights = (1..=volume_count).map(|rank| match load.arrivals {
        Arrivals::Periodic => 1.0,
        Arrivals::Poisson => 1.0 / rank as f64,
    });
    let scale = load.commits_per_second * volume_count as f64 / weights.clone().sum::<f64>();
    let create_load = |weight| CommitLoad { commits_per_second: weight * scale, ..load.clone() };
    weights.map(create_load).map(Load::Commits).collect()
}

impl TransferOptions {
    fn add_step(&self, plan: &mut Plan, default: TransferLoad) {
        let duration = self.duration.map(|duration| Limit::Duration(*duration));
        let load = TransferLoad {
            order: match default.order {
                Order::Random if self.mixed_sizes => Order::RandomWithMixedSizes,
                order => order,
            },
            request_bytes: self.request_size.unwrap_or(default.request_bytes),
            depth: self.depth.map_or(default.depth, usize::from),
            limit: duration.or(self.requests.map(Limit::RequestCount)).unwrap_or(default.limit),
            ..default
        };
        plan.add_uniform_step("load", true, Load::Transfers(load));
    }
}

fn create_transfers(direction: Direction, order: Order, limit: Limit, seed: u64) -> TransferLoad {
    let metric = match direction {
        Direction::Read => "read",
        Direction::Write => "write",
    };
    let (request_bytes, depth) = match order {
        Order::Sequential => (MIB, SEQUENTIAL_DEPTH),
        Order::Random | Order::RandomWithMixedSizes => (BLOCK_BYTES, RANDOM_DEPTH),
    };
    TransferLoad { metric, direction, order, request_bytes, depth, limit, seed }
}

pub fn parse_block_multiple(text: &str) -> Result<u64, String> {
    match parse_size(text)? {
        bytes if bytes > 0 && bytes.is_multiple_of(BLOCK_BYTES) => Ok(bytes),
        _ => Err(format!("{text:?} is not a positive multiple of 4KiB")),
    }
}

fn parse_request_size(text: &str) -> Result<u64, String> {
    match parse_block_multiple(text)? {
        bytes if bytes <= MAX_PAYLOAD_BYTES.into() => Ok(bytes),
        _ => Err(format!("{text:?} exceeds the limit of 32MiB")),
    }
}

fn parse_rate(text: &str) -> Result<f64, String> {
    match text.trim().parse() {
        Ok(rate @ 0.0..=1e6) => Ok(rate),
        _ => Err(format!("{text:?} is not a number from 0 to 1000000")),
    }
}
