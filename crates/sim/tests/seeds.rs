//! Runs the simulator's binary.
#![allow(clippy::unwrap_used)]

use std::path::Path;
use std::process::Command;

use snapdisk_sim::runner::batch::{Batch, BatchReport, get_core_count};
use snapdisk_sim::runner::mutation::Mutations;

const SIMULATOR_PATH: &str = env!("CARGO_BIN_EXE_snapdisk-sim");
/// The same on every machine, so that the result does not depend on the number of cores.
const SEED_COUNT: u64 = 1000;

/// Returns the first word of each line that is not a comment.
fn parse_list(text: &str) -> impl Iterator<Item = &str> {
    text.lines()
        .filter(|line| !line.starts_with('#'))
        .filter_map(|line| line.split_whitespace().next())
}

fn run_seeds(seeds: impl Iterator<Item = u64> + Send) -> BatchReport {
    let executable = Path::new(SIMULATOR_PATH);
    let batch =
        Batch { executable, mutation: None, job_count: get_core_count(), max_failure_count: 10 };
    let report = batch.run_seeds(seeds).unwrap();
    assert!(
        report.failures.is_empty(),
        "replay with `cargo run --release -p snapdisk-sim -- --seed N --log info`: {:#?}",
        report.failures
    );
    report
}

#[test]
fn seeds_pass_and_reach_the_rare_branches() {
    let report = run_seeds(0..SEED_COUNT);
    let required_counters = parse_list(include_str!("required-counters.txt"));
    let unreached: Vec<_> =
        required_counters.filter(|name| !report.counters.contains_key(*name)).collect();
    assert!(unreached.is_empty(), "no seed reached {unreached:?}");
}

#[test]
fn seed_determines_the_trace_hash() {
    let get_hash_line = |seed: u64| {
        let output =
            Command::new(SIMULATOR_PATH).args(["--seed", &seed.to_string()]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().lines().last().unwrap().to_owned()
    };
    let first_lines: Vec<_> = (0..20).map(get_hash_line).collect();
    assert_eq!(first_lines, (0..20).map(get_hash_line).collect::<Vec<_>>());
    assert!(first_lines[0].starts_with("trace hash: "));
    assert_ne!(first_lines[0], first_lines[1]);
}

#[test]
fn every_mutation_applies_to_the_source() {
    let mutations = Mutations::load_tables().unwrap();
    assert!(mutations.list_names().len() >= 25);
    let errors = mutations.generate_sources().filter_map(Result::err);
    let errors: Vec<_> = errors.map(|error| format!("{error:#}")).collect();
    assert!(errors.is_empty(), "update crates/sim/mutations: {errors:#?}");
}

#[test]
fn every_directed_test_of_a_mutation_exists() {
    for (name, test) in Mutations::load_tables().unwrap().list_directed_tests() {
        assert!(test.is_defined().unwrap(), "the test {} of mutation {name} is missing", test.name);
    }
}
