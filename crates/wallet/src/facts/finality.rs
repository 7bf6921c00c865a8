//! What is final. Depth alone is not enough, since a node may show an invalid branch that only a few providers back.
//!
//! A block is final once six *certified* blocks lie on top of it. Whatever can't be taken back must ask here.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::base::{FINAL_DEPTH, Ledger};
use crate::facts::{Facts, Known};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Certified {
    /// The highest certified block of the wallet's chain.
    block: BlockId,
    /// The same, or a higher one that the node has stepped back from and may return to.
    highest: BlockId,
}

/// A block stays certified when its signers fall silent, so only a fork takes a certificate away.
#[derive(Default)]
pub(crate) struct Finality {
    certified: Option<Certified>,
    saved: Option<Certified>,
    /// The height of the highest item that the file calls final. Earlier releases went by depth alone and saved
    /// no certificate. Their items keep that state, and nothing else rests on it.
    inherited: Option<u32>,
}

impl Finality {
    /// Call it once the wallet is at the ledger's block. `left_above` is the height above which it has
    /// just left its earlier blocks, if it has.
    pub fn follow(&mut self, ledger: &dyn Ledger, left_above: Option<u32>) {
        if let Some(height) = left_above {
            self.inherited = self.inherited.min(height.checked_sub(FINAL_DEPTH));
        }
        let kept = self.certified.and_then(|Certified { block, highest }| {
            let block = match left_above.filter(|&height| height < block.height) {
                Some(height) => BlockId { height, hash: ledger.hash_at(height)? },
                None => Some(block).filter(|&it| ledger.contains(it) != Some(false))?,
            };
            Some(match ledger.contains(highest) {
                Some(true) => Certified { block: highest, highest },
                Some(false) => Certified { block, highest: block },
                None => Certified { block, highest },
            })
        });
        let is_higher = |new: &BlockId| kept.is_none_or(|it| it.block.height < new.height);
        let new = ledger.certified().filter(is_higher);
        let raised = new.filter(|&it| ledger.contains(it) == Some(true)).map(|block| {
            let highest = kept.map(|it| it.highest).filter(|it| it.height > block.height);
            Certified { block, highest: highest.unwrap_or(block) }
        });
        self.certified = raised.or(kept);
    }

    /// What to add to a write, if the file lacks it. It is worth no write of its own.
    pub fn unsaved(&self) -> Option<Option<Certified>> {
        (self.certified != self.saved).then_some(self.certified)
    }

    pub fn load(&mut self, certified: Option<Certified>) {
        (self.certified, self.saved) = (certified, certified);
    }

    pub fn inherit(&mut self, height: Option<u32>) {
        self.inherited = height;
    }
}

impl Facts<'_> {
    /// The highest certified block that both the history's chain and the wallet's hold.
    pub fn certified_block(&self) -> Option<BlockId> {
        let block = self.finality.certified?.block;
        Some(self.search.horizon().filter(|it| it.height < block.height).unwrap_or(block))
    }

    /// Whether a block of the history is certified.
    pub fn is_certified(&self, block: BlockId) -> bool {
        self.certified_block().is_some_and(|highest| block.height <= highest.height)
    }

    /// The blocks up to this height are final.
    pub fn final_height(&self) -> Option<u32> {
        self.certified_block()?.height.checked_sub(FINAL_DEPTH)
    }

    /// The height up to which items read `final`. It is higher only after an upgrade, until certificates come.
    pub fn listed_final_height(&self) -> Option<u32> {
        let deep = self.history_block().and_then(|tip| tip.height.checked_sub(FINAL_DEPTH));
        self.final_height().max(self.finality.inherited.min(deep))
    }

    pub fn is_final(&self, known: &Known) -> bool {
        known.block.is_some_and(|block| Some(block.height) <= self.final_height())
    }

    /// Whether a final block has spent a coin, or has replaced one of its ancestors.
    pub fn is_gone_for_good(&self, named: OutPoint) -> bool {
        let final_spender =
            |coin| self.graph.mined_spender(&coin).filter(|(_, known)| self.is_final(known));
        if final_spender(named).is_some() {
            return true;
        }
        let (mut seen, mut next) = (BTreeSet::new(), vec![named.txid]);
        while let Some(txid) = next.pop() {
            let dead = self.graph.txs.get(&txid).filter(|known| known.dead && seen.insert(txid));
            for (from, by) in dead.into_iter().flat_map(|known| known.needs(txid)) {
                if final_spender(from).is_some_and(|(winner, _)| winner != by) {
                    return true;
                }
                next.push(from.txid);
            }
        }
        false
    }
}
