//! Cargo rejects a cycle of crates; this test rejects a cycle of modules within a crate.
//!
//! A module depends on the module that defines an item which it names, also through a re-export.
//! A module and its submodules are one unit: they may name each other's items, and among its
//! siblings the module has the dependencies of all of them. The crate root is a unit of its own.

mod modules;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use modules::ModuleTree;

/// Returns each dependency that is part of a cycle, as `source -> target`.
fn find_cyclic_dependencies(read_source: &dyn Fn(&[String]) -> String) -> Vec<String> {
    let mut dependencies = ModuleTree::load_crate(read_source).list_dependencies();
    let contains_module =
        |outer: &[String], inner: &[String]| !outer.is_empty() && inner.starts_with(outer);
    dependencies.retain(|(source, target)| {
        !contains_module(source, target) && !contains_module(target, source)
    });
    let mut graph = Graph::new();
    for (source, target) in &dependencies {
        let (source, target) = truncate_paths(source, target);
        graph.entry(source).or_default().insert(target);
    }
    let format_path =
        |path: &[String]| if path.is_empty() { "crate".into() } else { path.join("::") };
    (dependencies.iter())
        .filter(|(source, target)| {
            let (source, target) = truncate_paths(source, target);
            source != target && is_reachable(&graph, target, source)
        })
        .map(|(source, target)| format!("{} -> {}", format_path(source), format_path(target)))
        .collect()
}

type Graph<'a> = BTreeMap<&'a [String], BTreeSet<&'a [String]>>;

/// Truncates both paths one level below their common ancestor.
fn truncate_paths<'a>(left: &'a [String], right: &'a [String]) -> (&'a [String], &'a [String]) {
    let length = left.iter().zip(right).take_while(|(left, right)| left == right).count() + 1;
    (&left[..length.min(left.len())], &right[..length.min(right.len())])
}

fn is_reachable<'a>(graph: &Graph<'a>, source: &'a [String], target: &'a [String]) -> bool {
    let (mut visited, mut pending) = (BTreeSet::new(), vec![source]);
    while let Some(node) = pending.pop() {
        if visited.insert(node) {
            pending.extend(graph.get(node).into_iter().flatten());
        }
    }
    visited.contains(target)
}

fn read_module(root_file: &Path, module: &[String]) -> String {
    let directory = root_file.with_file_name(module.join("/"));
    let file = match directory.join("mod.rs") {
        _ if module.is_empty() => root_file.to_owned(),
        file if file.exists() => file,
        _ => directory.with_extension("rs"),
    };
    fs::read_to_string(&file).unwrap_or_else(|error| panic!("cannot read {file:?}: {error}"))
}

#[test]
fn no_crate_has_a_module_cycle() {
    let package_directory = std::env::var_os("CARGO_MANIFEST_DIR").expect("Cargo sets it");
    let crates_directory = Path::new(&package_directory).parent().unwrap();
    let root_files: BTreeSet<_> = (fs::read_dir(crates_directory).unwrap())
        .map(|entry| entry.unwrap().path())
        .flat_map(|directory| ["src/lib.rs", "src/main.rs"].map(|name| directory.join(name)))
        .filter(|file| file.exists())
        .collect();
    assert!(!root_files.is_empty(), "{crates_directory:?} contains no crate");
    let mut report = String::new();
    for root_file in root_files {
        let dependencies = find_cyclic_dependencies(&|module| read_module(&root_file, module));
        if !dependencies.is_empty() {
            let name = root_file.strip_prefix(crates_directory).unwrap().display();
            report += &format!("{name}: {}\n", dependencies.join(", "));
        }
    }
    assert!(report.is_empty(), "these dependencies between modules form cycles:\n{report}");
}

fn find_cycles_in_source(source: &str) -> Vec<String> {
    find_cyclic_dependencies(&|_| source.to_owned())
}

#[test]
fn cycle_is_found_through_reexports_and_macro_calls() {
    let source = "
        pub use a::*;
        pub use b::{B as Renamed};
        mod a { use crate::Renamed; pub struct A; }
        mod b { pub struct B; fn run() { call!(crate::A); } }";
    assert_eq!(find_cycles_in_source(source), ["a -> b", "b -> a"]);
}

#[test]
fn cycle_is_found_through_descendants() {
    let source = "
        mod a { mod x { use crate::b::{self}; } mod y {} }
        mod b { use super::a::y::Y; }";
    assert_eq!(find_cycles_in_source(source), ["a::x -> b", "b -> a::y"]);
}

#[test]
fn cycle_is_found_between_crate_root_and_module() {
    let source = "pub use a::A; struct Root(A); mod a { use super::Root; }";
    assert_eq!(find_cycles_in_source(source), ["crate -> a", "a -> crate"]);
}

#[test]
fn reexports_and_test_modules_are_not_dependencies() {
    let source = "
        pub(crate) use a::A;
        struct Root;
        mod a { use crate::{Root, b::B}; }
        mod b { #[cfg(test)] mod tests { use crate::A; } }";
    assert!(find_cycles_in_source(source).is_empty());
}
