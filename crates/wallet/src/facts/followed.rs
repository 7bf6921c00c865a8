//! The chain that the wallet last followed. With it, a far lower block that the node shows can be told
//! for an ancestor of the history's or for a fork.

use kestrel_chain::{BlockId, Chain};

use crate::base::Ledger;

/// It keeps any blocks that the node has since stepped back from. It is not saved.
#[derive(Default)]
pub(crate) struct Followed(Option<Chain>);

impl Followed {
    /// Keeps the chain that the node starts with, if it has the wallet's `tip`. The node may have left
    /// it by the time it is synced.
    pub fn note_start(&mut self, ledger: &dyn Ledger, tip: Option<BlockId>) {
        if self.0.is_none() {
            let has_tip = |chain: &&Chain| tip.is_some_and(|tip| chain.contains(tip));
            self.0 = ledger.recent_chain().filter(has_tip).cloned();
        }
    }

    pub fn note_shown(&mut self, ledger: &dyn Ledger) {
        if !self.0.as_ref().is_some_and(|it| it.contains(ledger.block())) {
            self.0 = ledger.recent_chain().cloned();
        }
    }

    /// The ancestor of `tip` at this height, if the wallet has followed that chain in this run.
    pub fn ancestor_of(&self, tip: BlockId, height: u32) -> Option<BlockId> {
        self.0.as_ref().filter(|it| it.contains(tip))?.ancestor(height).map(Chain::id)
    }
}
