//! Promise 1: every balance names a block, and equals the reference's at that block.

use std::{collections::HashMap, sync::Arc};

use kestrel_reference::Validator;

use super::tree::Tree;
use crate::{Figures, Hash, Reply};

/// The right answers. `None` means that the reference does not know the block or address.
pub trait Truth {
    fn balance(&mut self, block: Hash, address: &str) -> Option<u64>;
    fn ledger_hash(&mut self, block: Hash) -> Option<[u8; 32]>;
}

impl Truth for Validator {
    fn balance(&mut self, block: Hash, address: &str) -> Option<u64> {
        let owner = kestrel_reference::owner_of(address)?;
        Some(self.ledger_at(block.0).ok()?.balance(&owner))
    }

    fn ledger_hash(&mut self, block: Hash) -> Option<[u8; 32]> {
        Validator::ledger_hash(self, block.0)
    }
}

#[derive(Default)]
pub(super) struct Balances {
    /// Figures that were right, by block. Most replies repeat them.
    right: HashMap<Hash, Arc<Figures>>,
}

impl Balances {
    /// `None` if the reply shows nothing that can be checked.
    pub fn check(
        &mut self,
        reply: &Reply,
        tree: &Tree,
        truth: &mut dyn Truth,
    ) -> Option<Result<(), String>> {
        let Some(figures) = &reply.figures else {
            return reply.confirmed.then(|| Err("confirms balances without a block".to_owned()));
        };
        if !reply.confirmed && tree.begins_above(figures.height) {
            return None;
        }
        if self.right.get(&figures.block) == Some(figures) {
            return Some(Ok(()));
        }
        Some(compare(figures, tree, truth).map(|()| {
            self.right.insert(figures.block, Arc::clone(figures));
        }))
    }
}

fn compare(figures: &Figures, tree: &Tree, truth: &mut dyn Truth) -> Result<(), String> {
    let Figures { block, height, .. } = *figures;
    let known =
        tree.find(block).ok_or_else(|| format!("shows block {block}, which nobody mined"))?;
    if tree[known].height != height {
        return Err(format!("shows block {block} at height {height}, not {}", tree[known].height));
    }
    for (address, shown) in &figures.balances {
        let right = truth.balance(block, address);
        if right != Some(*shown) {
            let right = right.map_or("no answer".to_owned(), |right| right.to_string());
            return Err(format!(
                "shows {shown} for {address} at block {height} {block}; the reference has {right}"
            ));
        }
    }
    compare_ledger_hash(block, figures.ledger_hash, truth)
}

pub(super) fn compare_ledger_hash(
    block: Hash,
    shown: Option<[u8; 32]>,
    truth: &mut dyn Truth,
) -> Result<(), String> {
    match shown {
        Some(shown) if truth.ledger_hash(block) != Some(shown) => Err(format!(
            "has ledger hash {} at block {block}, which is not the reference's",
            hex::encode(shown)
        )),
        _ => Ok(()),
    }
}
