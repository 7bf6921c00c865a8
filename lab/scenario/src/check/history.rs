//! Promise 5: a swap that is 6 blocks deep stays in the history.

use std::collections::BTreeMap;

use super::tree::{BlockRef, Tree};
use crate::{Hash, SwapEntry};

/// Blocks on top of a swap's block that make it final.
const FINAL_DEPTH: u32 = 6;

/// The swaps that a node has signed or listed, each with the block in which it was last final.
#[derive(Default)]
pub(super) struct Swaps(BTreeMap<Hash, Option<BlockRef>>);

impl Swaps {
    pub fn note(&mut self, txid: Hash) {
        self.0.entry(txid).or_default();
    }

    /// Judges a whole history, given as of `block`.
    pub fn check(&mut self, block: Hash, entries: &[SwapEntry], tree: &Tree) -> Result<(), String> {
        let listed: BTreeMap<_, _> = entries.iter().map(|swap| (swap.txid, swap.height)).collect();
        listed.keys().for_each(|&txid| self.note(txid));
        // A node that is rebuilding its ledger may name a block from before the record.
        let tip = tree.find(block);

        for (&txid, was_final) in &mut self.0 {
            let mined = tip.and_then(|tip| {
                let holder = tree.blocks_with(txid).iter().find(|&&b| tree.contains(tip, b))?;
                Some((*holder, tree[tip].height - tree[*holder].height))
            });
            let claimed = listed.get(&txid).copied();
            match mined {
                Some((holder, depth)) if depth >= FINAL_DEPTH => {
                    *was_final = Some(holder);
                    let height = tree[holder].height;
                    if claimed != Some(Some(height)) {
                        return Err(format!(
                            "does not list swap {txid} in block {height}, which is {depth} deep"
                        ));
                    }
                }
                _ if claimed.is_none() && was_final.is_some_and(|b| tree.is_current(b)) => {
                    return Err(format!("has lost swap {txid}, which was final"));
                }
                None => {
                    let depth = |height: u32| Some(tree[tip?].height.saturating_sub(height));
                    if claimed.flatten().and_then(depth) >= Some(FINAL_DEPTH) {
                        return Err(format!("lists swap {txid} as final on a chain without it"));
                    }
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}
