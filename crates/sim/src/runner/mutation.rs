//! Builds a simulator in which any one safeguard can be removed, and searches for a seed that
//! detects each removal.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use serde::Deserialize;

use super::batch::{Batch, Failure};
use super::mutant_source::{DirectedTest, Mutation, add_mutations};

/// Has one [`MutationTable`] for each subject.
const MUTATION_DIRECTORY: &str = "crates/sim/mutations";
/// Everything that a build of the workspace and a run of its tests read.
const SOURCE_PATHS: [&str; 4] = ["Cargo.toml", "Cargo.lock", ".config", "crates"];
/// The search for a mutation with a directed test ends early, since no seed may reach its safeguard.
const MAX_SEED_COUNT_WITH_TEST: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MutationTable {
    mutation: Vec<Mutation>,
}

/// The mutations of the workspace, by file.
pub struct Mutations(BTreeMap<String, Vec<Mutation>>);

impl Mutations {
    pub fn load_tables() -> anyhow::Result<Self> {
        let mut mutations = BTreeMap::<_, Vec<_>>::new();
        for entry in fs::read_dir(get_workspace_path().join(MUTATION_DIRECTORY))? {
            let path = entry?.path();
            let table: MutationTable = toml::from_str(&fs::read_to_string(&path)?)
                .with_context(|| path.display().to_string())?;
            for mutation in table.mutation {
                mutations.entry(mutation.file.clone()).or_default().push(mutation);
            }
        }
        Ok(Self(mutations))
    }

    pub fn list_names(&self) -> Vec<&str> {
        let mut names = Vec::from_iter(self.0.values().flatten().map(|it| it.name.as_str()));
        names.sort_unstable();
        names.dedup();
        names
    }

    /// Returns the directed tests, by the name of their mutation.
    pub fn list_directed_tests(&self) -> BTreeMap<&str, &DirectedTest> {
        let mutations = self.0.values().flatten();
        mutations.filter_map(|it| Some((it.name.as_str(), it.test.as_ref()?))).collect()
    }

    /// Returns the relative path and the new content of each mutated file.
    pub fn generate_sources(&self) -> impl Iterator<Item = anyhow::Result<(PathBuf, String)>> {
        self.0.iter().map(|(file, mutations)| {
            let path = Path::new("crates").join(file);
            let source = fs::read_to_string(get_workspace_path().join(&path)).map_err(Into::into);
            let source = source.and_then(|source| add_mutations(&source, mutations));
            Ok((path, source.with_context(|| file.clone())?))
        })
    }

    /// Writes a copy of the workspace with all mutations, and returns its directory.
    pub(super) fn write_workspace(&self) -> anyhow::Result<PathBuf> {
        let target = std::env::var_os("CARGO_TARGET_DIR").map(PathBuf::from);
        let target = target.unwrap_or_else(|| get_workspace_path().join("target"));
        let directory = std::path::absolute(target.join("mutations"))?;
        if directory.join("crates").exists() {
            fs::remove_dir_all(directory.join("crates"))?;
        }
        fs::create_dir_all(&directory)?;
        let sources = SOURCE_PATHS.map(|path| get_workspace_path().join(path));
        run_command(Command::new("cp").arg("-R").args(sources).arg(&directory))?;
        for result in self.generate_sources() {
            let (path, source) = result?;
            fs::write(directory.join(path), source)?;
        }
        Ok(directory)
    }

    /// Builds a simulator with all mutations, and returns its path.
    pub fn build_simulator(&self) -> anyhow::Result<PathBuf> {
        let directory = self.write_workspace()?;
        let tested_names = Vec::from_iter(self.list_directed_tests().into_keys());
        run_command(
            Command::new("cargo")
                .args(["build", "--quiet", "--release", "--keep-going", "--target-dir", "target"])
                .args(["--package", env!("CARGO_PKG_NAME")])
                .env("SNAPDISK_MUTATION_NAMES", self.list_names().join(","))
                .env("SNAPDISK_TESTED_MUTATION_NAMES", tested_names.join(","))
                .current_dir(&directory),
        )?;
        Ok(directory.join("target/release").join(env!("CARGO_PKG_NAME")))
    }
}

/// Returns `None` unless [`Mutations::build_simulator`] has built this executable.
pub fn list_compiled_mutations() -> Option<Vec<&'static str>> {
    option_env!("SNAPDISK_MUTATION_NAMES").map(|names| names.split(',').collect())
}

/// Reports whether the compiled mutation `name` has a directed test.
fn has_directed_test(name: &str) -> bool {
    option_env!("SNAPDISK_TESTED_MUTATION_NAMES")
        .is_some_and(|names| names.split(',').any(|tested_name| tested_name == name))
}

/// Prints one table row for each of `names`, and fails if any without a directed test survives `seeds`.
pub fn run_mutations<'a>(
    names: impl Iterator<Item = &'a str>,
    seeds: &(impl Iterator<Item = u64> + Clone + Send),
    job_count: usize,
) -> anyhow::Result<()> {
    println!("| mutation | first seed | violation |\n|---|---|---|");
    let mut survivors = Vec::new();
    for name in names {
        let seed_count =
            if has_directed_test(name) { MAX_SEED_COUNT_WITH_TEST } else { usize::MAX };
        match find_detecting_seed(name, seeds.clone().take(seed_count), job_count)? {
            Some((seed, failure)) => println!("| {name} | {seed} | {failure} |"),
            None if has_directed_test(name) => println!("| {name} | has a directed test | |"),
            None => {
                println!("| {name} | survived | |");
                survivors.push(name);
            }
        }
    }
    ensure!(survivors.is_empty(), "these mutations survived: {}", survivors.join(" "));
    Ok(())
}

/// Returns the lowest seed that reports a violation with the mutation `name`, and passes without it.
fn find_detecting_seed(
    name: &str,
    seeds: impl Iterator<Item = u64> + Send,
    job_count: usize,
) -> anyhow::Result<Option<(u64, String)>> {
    let executable = &std::env::current_exe()?;
    let create_batch = |mutation| Batch { executable, mutation, job_count, max_failure_count: 1 };
    let mut seeds = seeds.peekable();
    while seeds.peek().is_some() {
        for (seed, failure) in create_batch(Some(name)).run_seeds(&mut seeds)?.failures {
            let Failure::Violation(failure) = failure else {
                eprintln!("seed {seed} does not count: {failure}");
                continue;
            };
            if create_batch(None).run_seeds(seed..seed + 1)?.failures.is_empty() {
                return Ok(Some((seed, failure)));
            }
            eprintln!("seed {seed} also fails without a mutation, so it does not count");
        }
    }
    Ok(None)
}

pub(super) fn get_workspace_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Shows the command's messages only if it fails, because mutants cause compiler warnings.
fn run_command(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}:\n{errors}", output.status);
    Ok(())
}
