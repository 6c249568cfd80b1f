//! Runs many seeds in parallel, each in its own process, so that a panic or a leak ends with it.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::thread;

use anyhow::Context;
use parking_lot::Mutex;

use super::mutant_source::SELECTION_VARIABLE;

/// Starts each line of a run's output that holds a counter's name and value.
pub const COUNTER_PREFIX: &str = "counter ";
/// Starts the line of a failed run's standard error that describes the failure.
pub const FAILURE_PREFIX: &str = "FAILED: ";

pub struct Batch<'a> {
    pub executable: &'a Path,
    /// One of the mutations that `executable` was built with.
    pub mutation: Option<&'a str>,
    pub job_count: usize,
    /// No further seed starts after this many have failed.
    pub max_failure_count: usize,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// A checker or an assertion failed.
    #[error("{0}")]
    Violation(String),
    /// The process ended for another reason, such as the CPU limit or a lack of memory.
    #[error("no verdict: the process ended with {0}")]
    NoVerdict(ExitStatus),
}

impl Failure {
    fn classify_exit(status: ExitStatus, errors: &str) -> Self {
        let description = errors.lines().find_map(|line| line.strip_prefix(FAILURE_PREFIX));
        description.map_or(Self::NoVerdict(status), |text| Self::Violation(text.to_owned()))
    }
}

#[derive(Default)]
pub struct BatchReport {
    pub passed_count: u64,
    /// By seed.
    pub failures: BTreeMap<u64, Failure>,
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
            .envs(self.mutation.map(|name| (SELECTION_VARIABLE, name)))
            .output()
            .with_context(|| format!("cannot run {}", self.executable.display()))?;
        let mut report = report.lock();
        if !output.status.success() {
            let errors = String::from_utf8_lossy(&output.stderr);
            report.failures.insert(seed, Failure::classify_exit(output.status, &errors));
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

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn only_a_reported_failure_is_a_violation() {
        let (killed, exited) = (ExitStatus::from_raw(9), ExitStatus::from_raw(1 << 8));
        assert_eq!(Failure::classify_exit(killed, ""), Failure::NoVerdict(killed));
        assert_eq!(Failure::classify_exit(exited, "Error: other"), Failure::NoVerdict(exited));
        let errors = format!("{FAILURE_PREFIX}stale read\nat checker.rs");
        assert_eq!(
            Failure::classify_exit(exited, &errors),
            Failure::Violation("stale read".into())
        );
    }
}
