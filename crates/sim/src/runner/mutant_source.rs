//! Puts mutations behind a run-time switch, so that one build serves all of them.
//!
//! The innermost block around an edit becomes `{ if SELECTED { mutated } else { original } }`.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, bail};
use serde::Deserialize;
use syn::visit::{self, Visit};

/// The environment variable that names the mutation of a run.
pub const SELECTION_VARIABLE: &str = "SNAPDISK_MUTATION";

/// The changes to one file. A mutation of several files has one of these, with its name, for each.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutation {
    pub name: String,
    /// Relative to `crates/`.
    pub file: String,
    /// Pairs of a text that occurs exactly once, in the body of a function, and its replacement.
    edits: Vec<(String, String)>,
    /// For a mutation that few seeds or none detect.
    pub test: Option<DirectedTest>,
}

/// A test that must fail with its mutation.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectedTest {
    /// The directory in `crates/`.
    #[serde(rename = "crate")]
    pub crate_name: String,
    /// The name of the function, without its module.
    pub name: String,
}

/// A range of bytes and its replacement.
type Edit = (Range<usize>, String);

/// The byte range of each block, with its braces.
#[derive(Default)]
struct Blocks(Vec<Range<usize>>);

impl Visit<'_> for Blocks {
    fn visit_block(&mut self, block: &syn::Block) {
        self.0.push(block.brace_token.span.join().byte_range());
        visit::visit_block(self, block);
    }
}

impl Blocks {
    fn find_innermost(&self, edits: &[Edit]) -> Option<&Range<usize>> {
        let contains_edits = |block: &&Range<usize>| {
            edits.iter().all(|(range, _)| block.start < range.start && range.end < block.end)
        };
        self.0.iter().filter(contains_edits).min_by_key(|block| block.len())
    }
}

/// Returns `source` with all of `mutations`.
pub fn add_mutations(source: &str, mutations: &[Mutation]) -> anyhow::Result<String> {
    let mut blocks = Blocks::default();
    blocks.visit_file(&syn::parse_file(source)?);
    let mut insertions = Vec::new();
    for mutation in mutations {
        let result = mutation.list_insertions(source, &blocks);
        insertions.extend(result.with_context(|| format!("mutation {}", mutation.name))?);
    }
    Ok(apply_edits(source, 0..source.len(), insertions))
}

impl Mutation {
    fn list_insertions(&self, source: &str, blocks: &Blocks) -> anyhow::Result<Vec<Edit>> {
        let mut edits = Vec::new();
        for (search, replacement) in &self.edits {
            let matches: Vec<_> = source.match_indices(search).collect();
            let [(start, _)] = matches[..] else {
                bail!("{search:?} has {} matches; expected 1", matches.len());
            };
            edits.push((start..start + search.len(), replacement.clone()));
        }
        // The edits of one function stay together, since one can change a type that another needs.
        let common_block = blocks.find_innermost(&edits);
        let mut edits_by_block = BTreeMap::<_, Vec<_>>::new();
        for edit in edits {
            let block = common_block.or_else(|| blocks.find_innermost(std::slice::from_ref(&edit)));
            let search = &source[edit.0.clone()];
            let block = block.with_context(|| format!("{search:?} is not in a function's body"))?;
            edits_by_block.entry((block.start, block.end)).or_default().push(edit);
        }
        let mut insertions = Vec::new();
        for ((start, end), edits) in edits_by_block {
            let prefix = format!(
                "if {{ static IS_SELECTED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| \
                 std::env::var({SELECTION_VARIABLE:?}).is_ok_and(|name| name == {:?})); \
                 *IS_SELECTED }} {} else {{",
                self.name,
                apply_edits(source, start..end, edits),
            );
            insertions.extend([(start + 1..start + 1, prefix), (end - 1..end - 1, "}".into())]);
        }
        Ok(insertions)
    }
}

fn apply_edits(source: &str, range: Range<usize>, mut edits: Vec<Edit>) -> String {
    edits.sort_by_key(|(range, _)| range.start);
    let (mut output, mut position) = (String::new(), range.start);
    for (replaced, replacement) in edits {
        output.extend([&source[position..replaced.start], &replacement]);
        position = replaced.end;
    }
    output + &source[position..range.end]
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: &str =
        "const N: u8 = 7; // ±\nfn f(x: u8) -> u8 { if x > 0 { x - 1 } else { x } }";

    fn add_edit(search: &str, replacement: &str) -> anyhow::Result<String> {
        let edits = vec![(search.into(), replacement.into())];
        let mutation = Mutation { name: "example".into(), file: String::new(), edits, test: None };
        add_mutations(SOURCE, &[mutation])
    }

    #[test]
    fn innermost_block_gets_both_branches() -> anyhow::Result<()> {
        let output = add_edit("- 1", "+ 1")?;
        syn::parse_file(&output)?;
        assert!(output.ends_with("{ x + 1 } else { x - 1 }} else { x } }"), "{output}");
        Ok(())
    }

    #[test]
    fn ambiguous_edit_and_edit_of_a_constant_are_refused() {
        for (search, expected) in [("u8", "3 matches"), ("7", "not in a function's body")] {
            let result = add_edit(search, "");
            assert!(result.is_err_and(|error| format!("{error:#}").contains(expected)));
        }
    }
}
