//! Runs many seeds in parallel, each in its own process, so that a panic or a leak ends with it.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::thread;

use anyhow::Context;
use parking_lot::Mutex;

/// Starts each line of a run's output that holds a counter's name and value.
pub const COUNTER_PREFIX: &str = "counter ";
/// Starts the line of a failed run's standard error that describes the failure.
pub const FAILURE_PREFIX: &str = "FAILED: ";

pub struct Batch<'a> {
    pub executable: &'a Path,
    pub job_count: usize,
    /// No further seed starts after this many have failed.
    pub max_failure_count: usize,
}

#[derive(Default)]
pub struct BatchReport {
    pub passed_count: u64,
    /// The description of each failure, by seed.
    pub failures: BTreeMap<u64, String>,
    /// Totals over the seeds that passed.
    pub counters: BTreeMap<String, u64>,
}

impl Batch<'_> {
    pub fn run_seeds(
        &self,
        seeds: impl Iterator<Item = u64> + Send,
    ) -> anyhow::Result<BatchReport> {
        let seeds = Mutex::new(seeds);
        let report = Mutex::new(BatchReport::default());
        let take_seed = || {
            let may_continue = report.lock().failures.len() < self.max_failure_count;
            may_continue.then(|| seeds.lock().next()).flatten()
        };
        let run_worker = || -> anyhow::Result<()> {
            while let Some(seed) = take_seed() {
                self.run_seed(seed, &report)?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let workers: Vec<_> = (0..self.job_count).map(|_| scope.spawn(run_worker)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
        })?;
        Ok(report.into_inner())
    }

    fn run_seed(&self, seed: u64, report: &Mutex<BatchReport>) -> anyhow::Result<()> {
        let output = Command::new(self.executable)
            .args(["--seed", &seed.to_string()])
            .output()
            .with_context(|| format!("cannot run {}", self.executable.display()))?;
        let mut report = report.lock();
        if !output.status.success() {
            let errors = String::from_utf8_lossy(&output.stderr);
            let description = errors.lines().find_map(|line| line.strip_prefix(FAILURE_PREFIX));
            let description = description.map_or(output.status.to_string(), str::to_owned);
            report.failures.insert(seed, description);
            return Ok(());
        }
        report.passed_count += 1;
        for line in String::from_utf8_lossy(&output.stdout).lines() {
            let counter = line.strip_prefix(COUNTER_PREFIX).and_then(|rest| rest.split_once(' '));
            if let Some((name, count)) = counter {
                *report.counters.entry(name.to_owned()).or_default() += count.parse::<u64>()?;
            }
        }
        Ok(())
    }
}

pub fn get_core_count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}
