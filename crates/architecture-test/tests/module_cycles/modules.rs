//! Finds the dependencies between the modules of a crate. It scans tokens instead of a syntax tree,
//! so that it also finds the paths in macro calls.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{Delimiter, TokenStream, TokenTree};

pub type ItemPath = Vec<String>;

const DEFINITION_KEYWORDS: [&str; 7] = ["const", "enum", "fn", "static", "struct", "trait", "type"];

#[derive(Default)]
struct Module {
    definitions: BTreeSet<String>,
    /// The local name and the path of each import. The name of a glob is `*`.
    imports: Vec<(String, ItemPath)>,
    /// A re-export is not a reference.
    references: BTreeSet<ItemPath>,
}

pub struct ModuleTree<'a> {
    read_source: &'a dyn Fn(&[String]) -> String,
    modules: BTreeMap<ItemPath, Module>,
}

impl<'a> ModuleTree<'a> {
    /// Skips `#[cfg(test)]` modules. The path of the crate root is empty.
    pub fn load_crate(read_source: &'a dyn Fn(&[String]) -> String) -> Self {
        let mut tree = Self { read_source, modules: BTreeMap::new() };
        tree.scan_tokens(&[], tree.read_tokens(&[]));
        tree
    }

    /// Returns pairs of a module and a module that defines an item which the first one names.
    pub fn list_dependencies(&self) -> BTreeSet<(ItemPath, ItemPath)> {
        let mut dependencies = BTreeSet::new();
        for (source, module) in &self.modules {
            let targets = module.references.iter().map(|path| self.resolve_path(source, path));
            dependencies.extend(targets.map(|target| (source.clone(), target)));
        }
        dependencies
    }

    /// Returns the module that defines the item, or `scope` for an item of another crate.
    fn resolve_path(&self, scope: &[String], path: &[String]) -> ItemPath {
        let Some((first, rest)) = path.split_first() else { return scope.to_vec() };
        let child = [scope, &path[..1]].concat();
        match first.as_str() {
            "crate" => self.resolve_path(&[], rest),
            "self" => self.resolve_path(scope, rest),
            "super" => self.resolve_path(&scope[..scope.len() - 1], rest),
            _ if self.modules.contains_key(&child) => self.resolve_path(&child, rest),
            _ => self.resolve_import(scope, path).unwrap_or_else(|| scope.to_vec()),
        }
    }

    fn resolve_import(&self, scope: &[String], path: &[String]) -> Option<ItemPath> {
        self.modules[scope].imports.iter().find_map(|(name, import)| {
            if import[0] == path[0] {
                None
            } else if *name == path[0] {
                Some(self.resolve_path(scope, &[import, &path[1..]].concat()))
            } else if name == "*" && self.is_local_path(scope, import) {
                let target = self.resolve_path(scope, import);
                self.modules[&target].definitions.contains(&path[0]).then_some(target)
            } else {
                None
            }
        })
    }

    fn is_local_path(&self, scope: &[String], path: &[String]) -> bool {
        ["crate", "self", "super"].contains(&path[0].as_str())
            || self.modules.contains_key(&[scope, &path[..1]].concat())
    }

    fn read_tokens(&self, module: &[String]) -> TokenStream {
        (self.read_source)(module).parse().expect("the source is valid Rust")
    }

    fn scan_tokens(&mut self, scope: &[String], stream: TokenStream) {
        self.modules.entry(scope.to_vec()).or_default();
        let tokens: Vec<_> = stream.into_iter().collect();
        let mut remaining = &tokens[..];
        let (mut is_public, mut is_test) = (false, false);
        while let [token, rest @ ..] = remaining {
            let module = self.modules.get_mut(scope).expect("it was inserted");
            let mut next = rest;
            match (token, rest) {
                (TokenTree::Ident(word), _) if word == "pub" => is_public = true,
                (TokenTree::Ident(word), [name, body, after @ ..]) if word == "mod" => {
                    let child = [scope, &[name.to_string()]].concat();
                    match body {
                        _ if is_test => {}
                        TokenTree::Group(body) => self.scan_tokens(&child, body.stream()),
                        _ => self.scan_tokens(&child, self.read_tokens(&child)),
                    }
                    (next, is_public, is_test) = (after, false, false);
                }
                (TokenTree::Ident(word), _) if word == "use" => {
                    let imports = parse_paths(Vec::new(), &mut next);
                    if !is_public && !is_test {
                        module.references.extend(imports.iter().map(|(_, path)| path.clone()));
                    }
                    module.imports.extend(imports);
                }
                (TokenTree::Ident(word), [TokenTree::Ident(name), ..])
                    if DEFINITION_KEYWORDS.iter().any(|keyword| word == keyword) =>
                {
                    module.definitions.insert(name.to_string());
                }
                (TokenTree::Ident(_), _) => {
                    next = remaining;
                    let paths =
                        parse_paths(Vec::new(), &mut next).into_iter().map(|(_, path)| path);
                    // A single lowercase identifier can be a variable, a field or a method.
                    module.references.extend(
                        paths.filter(|path| {
                            path.len() > 1 || path[0].starts_with(char::is_uppercase)
                        }),
                    );
                }
                (TokenTree::Group(group), _) => {
                    self.scan_tokens(scope, group.stream());
                    match group.delimiter() {
                        Delimiter::Brace => (is_public, is_test) = (false, false),
                        Delimiter::Bracket => {
                            is_test |= group.to_string().replace(' ', "") == "[cfg(test)]";
                        }
                        _ => {}
                    }
                }
                _ if is_punctuation(token, ';') => (is_public, is_test) = (false, false),
                _ => {}
            }
            remaining = next;
        }
    }
}

/// Consumes a path or a `use` tree, and returns the local name and the path of each leaf.
fn parse_paths(mut path: ItemPath, tokens: &mut &[TokenTree]) -> Vec<(String, ItemPath)> {
    match tokens.split_off_first() {
        Some(TokenTree::Ident(name)) if name == "self" && !path.is_empty() => {}
        Some(TokenTree::Ident(name)) => path.push(name.to_string()),
        Some(TokenTree::Group(group)) => {
            let members: Vec<_> = group.stream().into_iter().collect();
            return (members.split(|token| is_punctuation(token, ',')))
                .flat_map(|mut member| parse_paths(path.clone(), &mut member))
                .collect();
        }
        // A glob, or generic arguments.
        Some(token) if !path.is_empty() => return vec![(token.to_string(), path)],
        _ => return Vec::new(),
    }
    match *tokens {
        [first, second, rest @ ..] if is_punctuation(first, ':') && is_punctuation(second, ':') => {
            *tokens = rest;
            parse_paths(path, tokens)
        }
        [TokenTree::Ident(word), alias, ..] if word == "as" => vec![(alias.to_string(), path)],
        _ => vec![(path[path.len() - 1].clone(), path)],
    }
}

fn is_punctuation(token: &TokenTree, expected: char) -> bool {
    matches!(token, TokenTree::Punct(punctuation) if punctuation.as_char() == expected)
}
