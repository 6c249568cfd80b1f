//! Runs the directed tests of the mutations that have one.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{bail, ensure};

use super::mutant_source::{DirectedTest, SELECTION_VARIABLE};
use super::mutation::{Mutations, get_workspace_path};

/// The exit code of nextest if it has built the tests, and one has failed.
const TEST_FAILURE_CODE: i32 = 100;

impl DirectedTest {
    pub fn is_defined(&self) -> anyhow::Result<bool> {
        let directory = get_workspace_path().join("crates").join(&self.crate_name);
        let mut search = Command::new("grep");
        search.args(["-rqF", &format!("fn {}(", self.name)]).arg(directory);
        Ok(search.status()?.success())
    }
}

/// Prints one table row for each directed test. Fails unless each passes without its mutation, and fails with it.
pub fn run_directed_tests(mutations: &Mutations) -> anyhow::Result<()> {
    let (directory, tests) = (mutations.write_workspace()?, mutations.list_directed_tests());
    // One set of packages gives one set of features, and so one build.
    let packages = BTreeSet::from_iter(
        tests.values().map(|test| format!("--package=snapdisk-{}", test.crate_name)),
    );
    let is_passing = |test: &DirectedTest, mutation: Option<&str>| {
        let filter =
            format!("package(snapdisk-{}) and test(/(^|::){}$/)", test.crate_name, test.name);
        let output = Command::new("cargo")
            .args(["nextest", "run", "--target-dir", "target", "--filterset", &filter])
            .args(&packages)
            .envs(mutation.map(|name| (SELECTION_VARIABLE, name)))
            .current_dir(&directory)
            .output()?;
        match output.status.code() {
            Some(0) => Ok(true),
            Some(TEST_FAILURE_CODE) => Ok(false),
            _ => bail!("cannot run {}:\n{}", test.name, String::from_utf8_lossy(&output.stderr)),
        }
    };
    println!("| mutation | test | result |\n|---|---|---|");
    let mut survivors = Vec::new();
    for (name, test) in tests {
        ensure!(is_passing(test, None)?, "{} fails without a mutation", test.name);
        let has_survived = is_passing(test, Some(name))?;
        let result = if has_survived { "survived" } else { "detected" };
        println!("| {name} | {} | {result} |", test.name);
        survivors.extend(has_survived.then_some(name));
    }
    ensure!(survivors.is_empty(), "these mutations survived: {}", survivors.join(" "));
    Ok(())
}
