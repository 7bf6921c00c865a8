//! Holding the history at an older block while the wallet has yet to find its transactions in newer ones.
//!
//! A node can pass blocks without showing them to the wallet: it starts from a release, takes them by a
//! run's proof, or resumes ahead of the wallet's file. If the ledger then holds the outcome of
//! transactions that the wallet lacks, a history at the node's block would call a sold offer unsold.
//! So the history stays at its *horizon*, the last block that it was right for, until the search has them.
//!
//! If those blocks have replaced some with the wallet's transactions, the wallet can't tell yet which of
//! these the new chain holds. The history then stays on the *old chain* until the search has passed once.

use bitcoin::Txid;
use kestrel_chain::BlockId;

use crate::api::State;
use crate::facts::Facts;

impl Facts<'_> {
    /// The block that the history is of.
    pub fn history_block(&self) -> Option<BlockId> {
        self.search.old_chain().map(|old| old.tip).or(self.search.horizon()).or(self.search.tip())
    }

    /// The block in which the history shows the transaction that gives an item this state.
    pub fn listed_block(&self, state: State, txid: Txid) -> Option<BlockId> {
        let block = self.graph.txs[&txid].block;
        let block = block.filter(|&it| state != State::Signed && !self.is_past_horizon(it));
        let is_mined = matches!(state, State::Confirmed | State::Final | State::Cancelled);
        block.or(self.old_block(txid).filter(|_| is_mined))
    }

    pub fn old_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.search.old_chain().into_iter().flat_map(|old| old.blocks.iter().copied())
    }

    pub fn old_block(&self, txid: Txid) -> Option<BlockId> {
        self.old_blocks().find(|&block| self.graph.holds(block, txid))
    }

    /// Whether the old chain holds a transaction that the wallet has not seen on the new one.
    pub fn lacks_old_transactions(&self) -> bool {
        let mut old = self.old_blocks().flat_map(|block| &self.graph.blocks[&block].txids);
        old.any(|txid| self.graph.txs[txid].block.is_none())
    }

    pub fn is_past_horizon(&self, block: BlockId) -> bool {
        self.search.horizon().is_some_and(|horizon| block.height > horizon.height)
    }

    pub fn depth(&self, block: BlockId) -> u32 {
        self.history_block().map_or(0, |tip| tip.height.saturating_sub(block.height))
    }
}
