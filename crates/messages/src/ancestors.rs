//! A provider's answers about abandoned branches.

use std::collections::BTreeSet;

use bitcoin::Txid;
use kestrel_chain::BlockId;

use crate::Indexed;
use crate::limits::{
    MAX_PARENT_BYTES, MAX_QUERY_BLOCKS, MAX_RELAYED_CHAIN, MAX_RELAYED_VBYTES, MAX_STALE_TIPS,
};
use crate::query::Answer;

/// A provider's walk down an abandoned branch.
pub struct Ancestors {
    wanted: BTreeSet<Txid>,
    found: Vec<Vec<u8>>,
    next: BlockId,
    blocks_left: usize,
}

impl Ancestors {
    pub fn new(wanted: &[Txid], block: BlockId) -> Self {
        let (wanted, found) = (wanted.iter().copied().collect(), Vec::new());
        Self { wanted, found, next: block, blocks_left: MAX_QUERY_BLOCKS }
    }

    /// The block to read next, unless the walk has come to the provider's own chain.
    pub fn next_block(&self, is_on_chain: impl Fn(BlockId) -> bool) -> Option<BlockId> {
        Some(self.next).filter(|&block| self.blocks_left > 0 && !is_on_chain(block))
    }

    /// A full answer ends the walk before this block, so that the next one begins with it.
    pub fn read(&mut self, block: &Indexed) {
        for tx in Vec::from_iter(block.transactions()).into_iter().rev() {
            if !self.wanted.remove(&tx.txid()) || !fit_one_answer(&[tx.bytes().to_vec()]) {
                continue;
            }
            self.found.push(tx.bytes().to_vec());
            if !fit_one_answer(&self.found) {
                self.found.pop();
                self.blocks_left = 0;
                return;
            }
            self.wanted.extend(tx.inputs().map(|input| input.outpoint.txid));
        }
        self.next = BlockId { height: self.next.height.saturating_sub(1), hash: block.parent() };
        self.blocks_left = self.blocks_left.saturating_sub(1);
    }

    pub fn answer(self) -> Answer {
        Answer::Ancestors { shown: self.found, next: self.next }
    }
}

/// Any transaction that full nodes relay fits by itself.
pub fn fit_one_answer(transactions: &[Vec<u8>]) -> bool {
    let most = if transactions.len() == 1 { MAX_RELAYED_VBYTES as usize } else { MAX_PARENT_BYTES };
    transactions.len() < MAX_RELAYED_CHAIN
        && transactions.iter().map(Vec::len).sum::<usize>() <= most
}

/// The stale tips that one answer holds, highest first.
pub fn highest_tips(tips: impl IntoIterator<Item = BlockId>) -> Vec<BlockId> {
    BTreeSet::from_iter(tips).into_iter().rev().take(MAX_STALE_TIPS).collect()
}
