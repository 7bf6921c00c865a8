//! A block that a node calls certified is on its chain, and is one that most of the roster can have signed.

use super::roster::Roster;
use super::tree::Tree;
use crate::Hash;

pub(super) fn check(
    shown: Hash,
    (certified, height): (Hash, u32),
    roster: &Roster,
    tree: &Tree,
) -> Result<(), String> {
    if tree.begins_above(height) {
        return Ok(());
    }
    let is_shown = |block| tree.find(shown).is_some_and(|shown| tree.contains(shown, block));
    let found = tree.find(certified).filter(|&it| tree[it].height == height && is_shown(it));
    let block = found.map(|it| &tree[it]).ok_or_else(|| {
        format!("calls block {height} {certified} certified, which is not on its chain")
    })?;
    if block.tainted_by.is_some() && !roster.most_have_backed_invalid_blocks() {
        return Err(format!("calls block {height} certified, which is on an invalid branch"));
    }
    if !roster.most_have_run_since(block.published) {
        return Err(format!("calls block {height} certified, which most providers have not seen"));
    }
    Ok(())
}
