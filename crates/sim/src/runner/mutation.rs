//! Removes one safeguard at a time from a scratch copy of the source, and searches for a seed that
//! detects its absence.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use serde::Deserialize;

use super::batch::{Batch, Failure};

/// Has one [`MutationTable`] for each subject.
const MUTATION_DIRECTORY: &str = "crates/sim/mutations";
/// Everything that a build of the workspace reads.
const SOURCE_PATHS: [&str; 3] = ["Cargo.toml", "Cargo.lock", "crates"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MutationTable {
    mutation: Vec<Mutation>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutation {
    pub name: String,
    /// Relative to `crates/`.
    file: PathBuf,
    /// Pairs of a text that occurs exactly once in the file, and its replacement.
    edits: Vec<(String, String)>,
}

impl Mutation {
    fn get_path(&self, workspace: &Path) -> PathBuf {
        workspace.join("crates").join(&self.file)
    }

    /// Returns the mutated content of the file.
    pub fn apply_edits(&self, workspace: &Path) -> anyhow::Result<String> {
        let path = self.get_path(workspace);
        let mut source = fs::read_to_string(&path)
            .with_context(|| format!("mutation {}: cannot read {}", self.name, path.display()))?;
        for (search, replacement) in &self.edits {
            let match_count = source.matches(search).count();
            ensure!(
                match_count == 1,
                "mutation {}: {} has {match_count} matches of {search:?}; expected 1",
                self.name,
                self.file.display(),
            );
            source = source.replace(search, replacement);
        }
        Ok(source)
    }
}

pub fn get_workspace_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn get_scratch_directory() -> PathBuf {
    let configured = std::env::var_os("CARGO_TARGET_DIR").map(PathBuf::from);
    configured.unwrap_or_else(|| get_workspace_path().join("target")).join("mutations")
}

pub fn load_mutations(workspace: &Path) -> anyhow::Result<Vec<Mutation>> {
    let mut mutations = Vec::new();
    for entry in fs::read_dir(workspace.join(MUTATION_DIRECTORY))? {
        let path = entry?.path();
        let table: MutationTable = toml::from_str(&fs::read_to_string(&path)?)
            .with_context(|| path.display().to_string())?;
        mutations.extend(table.mutation);
    }
    mutations.sort_by(|left, right| (&left.file, &left.name).cmp(&(&right.file, &right.name)));
    Ok(mutations)
}

pub struct MutationRun {
    /// Empty for all mutations.
    pub names: Vec<String>,
    pub seeds: Range<u64>,
    pub job_count: usize,
}

impl MutationRun {
    /// Prints one table row for each mutation, and fails if any survives or does not compile.
    pub fn run_mutations(&self) -> anyhow::Result<()> {
        let mut mutations = load_mutations(&get_workspace_path())?;
        for name in &self.names {
            ensure!(mutations.iter().any(|known| known.name == *name), "no mutation {name:?}");
        }
        mutations.retain(|mutation| self.names.is_empty() || self.names.contains(&mutation.name));
        self.copy_sources()?;
        let original = get_scratch_directory().join("original-simulator");
        fs::copy(self.build_simulator()?, &original)?;

        println!("| mutation | seeds needed | first violation |\n|---|---|---|");
        let mut survivors = Vec::new();
        for mutation in &mutations {
            match self.find_detecting_seed(&self.build_mutant(mutation)?, &original)? {
                Some((seed, failure)) => {
                    println!("| {} | {} | {failure} |", mutation.name, seed - self.seeds.start + 1);
                }
                None => {
                    println!("| {} | survived {:?} | |", mutation.name, self.seeds);
                    survivors.push(mutation.name.as_str());
                }
            }
        }
        ensure!(survivors.is_empty(), "these mutations survived: {}", survivors.join(", "));
        Ok(())
    }

    /// Returns the lowest seed that reports a violation with `mutant` and passes with `original`.
    fn find_detecting_seed(
        &self,
        mutant: &Path,
        original: &Path,
    ) -> anyhow::Result<Option<(u64, String)>> {
        let create_batch =
            |executable| Batch { executable, job_count: self.job_count, max_failure_count: 1 };
        let mut seeds = self.seeds.clone();
        while !seeds.is_empty() {
            for (seed, failure) in create_batch(mutant).run_seeds(&mut seeds)?.failures {
                let Failure::Violation(failure) = failure else {
                    eprintln!("seed {seed} does not count: {failure}");
                    continue;
                };
                if create_batch(original).run_seeds(seed..seed + 1)?.failures.is_empty() {
                    return Ok(Some((seed, failure)));
                }
                eprintln!("seed {seed} also fails without a mutation, so it does not count");
            }
        }
        Ok(None)
    }

    fn copy_sources(&self) -> anyhow::Result<()> {
        let previous_copy = get_scratch_directory().join("crates");
        if previous_copy.exists() {
            fs::remove_dir_all(previous_copy)?;
        }
        fs::create_dir_all(get_scratch_directory())?;
        let sources = SOURCE_PATHS.map(|path| get_workspace_path().join(path));
        run_command(Command::new("cp").arg("-R").args(sources).arg(get_scratch_directory()))
    }

    fn build_mutant(&self, mutation: &Mutation) -> anyhow::Result<PathBuf> {
        let path = mutation.get_path(&get_scratch_directory());
        let original_source = fs::read(&path)?;
        fs::write(&path, mutation.apply_edits(&get_scratch_directory())?)?;
        let result = self.build_simulator();
        fs::write(&path, original_source)?;
        result.with_context(|| format!("mutation {} does not compile", mutation.name))
    }

    fn build_simulator(&self) -> anyhow::Result<PathBuf> {
        run_command(
            Command::new("cargo")
                .args(["build", "--quiet", "--release", "--package", env!("CARGO_PKG_NAME")])
                .args(["--target-dir", "target", "--jobs", &self.job_count.to_string()])
                .env("CARGO_INCREMENTAL", "1")
                .current_dir(get_scratch_directory()),
        )?;
        Ok(get_scratch_directory().join("target/release").join(env!("CARGO_PKG_NAME")))
    }
}

/// Shows the command's messages only if it fails, because mutants cause compiler warnings.
fn run_command(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}:\n{errors}", output.status);
    Ok(())
}
