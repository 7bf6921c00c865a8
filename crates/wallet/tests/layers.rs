//! No layer of the crate uses a later one. `docs/architecture.md` says what each is for.

use std::path::{Path, PathBuf};

/// `api` has the types of replies, and is one layer with `base`.
const LAYERS: [&[&str]; 8] = [
    &["base", "api"],
    &["keys"],
    &["facts"],
    &["intents"],
    &["history"],
    &["plans"],
    &["storage"],
    &["wallet"],
];

/// A later layer could otherwise give these a method, which their own layer calls with no import.
const READERS: [(&str, &str); 5] = [
    ("Facts", "facts"),
    ("Reader", "history"),
    ("Listings", "history"),
    ("Purse", "plans"),
    ("Canceller", "plans"),
];

fn rank(folder: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&folder))
}

/// The lines of a file that break the rule. It lies `depth` modules below the crate's root, in `folder`.
fn breaches<'a>(folder: &str, depth: usize, source: &'a str) -> Vec<&'a str> {
    let own = rank(folder).unwrap_or_else(|| panic!("{folder} is no layer"));
    let goes_up = |line: &str| {
        let name = |path: &'_ str| rank(path.split(|c: char| !c.is_alphanumeric()).next()?);
        line.split("crate::").skip(1).any(|path| name(path).is_none_or(|used| used > own))
            || line.contains(&"super::".repeat(depth))
    };
    let extends = |line: &str| {
        let is_named = |name| line.split(|c: char| !c.is_alphanumeric()).any(|word| word == name);
        line.starts_with("impl") && READERS.iter().any(|it| it.1 != folder && is_named(it.0))
    };
    let code = source.lines().take_while(|line| *line != "mod tests {");
    let code = code.filter(|line| !line.trim_start().starts_with("//"));
    code.filter(|line| goes_up(line) || extends(line)).collect()
}

#[expect(clippy::disallowed_methods, reason = "the sources are files")]
fn sources(folder: &Path) -> Vec<(PathBuf, String)> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match std::fs::read_to_string(&path) {
        Ok(text) => vec![(path, text)],
        Err(_) => sources(&path),
    };
    paths.flat_map(read).collect()
}

#[test]
fn no_layer_uses_a_later_one() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for (path, text) in sources(&root) {
        let parts = path.strip_prefix(&root).unwrap().iter().map(|it| it.to_str().unwrap());
        let parts = Vec::from_iter(parts.filter(|&it| it != "mod.rs"));
        if parts != ["lib.rs"] {
            assert_eq!(breaches(parts[0], parts.len(), &text), [""; 0], "{}", path.display());
        }
    }
}

#[test]
fn each_way_to_reach_a_later_layer_is_found() {
    let bad = [
        "use crate::history::Reader;",
        "use crate::Wallet;",
        "use crate::{base::Error, wallet::Wallet};",
        "use super::super::plans::Purse;",
        "    let coins = crate::base::sum(crate::plans::all());",
        "impl<'a> Reader<'a> {",
    ];
    assert_eq!(breaches("facts", 2, &bad.join("\n")), bad);
    assert_eq!(breaches("facts", 2, "use crate::keys::Ring;\nuse super::Graph;"), [""; 0]);
}
