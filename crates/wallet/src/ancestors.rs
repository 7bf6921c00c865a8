//! The ancestors of a deposit that a fork has removed. The deposit is gone for good if the new chain
//! holds a rival of one of them, and only the abandoned blocks tell what they spend.
//!
//! An input names its parent by its hash, so a provider can leave ancestors out and can't invent one.

use std::collections::BTreeSet;

use bitcoin::Txid;
use kestrel_chain::{BlockId, Tx};

use crate::Wallet;
use crate::filter::Indexed;
use crate::graph::Parent;
use crate::limits::{MAX_PARENT_BYTES, MAX_QUERY_BLOCKS, MAX_RELAYED_CHAIN, MAX_TRACED_BYTES};
use crate::lineage::Lineage;
use crate::query::Answer;
use crate::record::Record;

/// A provider's walk down an abandoned branch, from the block that holds a transaction.
pub struct Ancestors {
    descendant: Txid,
    wanted: BTreeSet<Txid>,
    found: Vec<Vec<u8>>,
    next: BlockId,
    blocks_left: usize,
}

impl Ancestors {
    pub fn of(descendant: Txid, block: BlockId) -> Self {
        let (wanted, found) = ([descendant].into(), Vec::new());
        Self { descendant, wanted, found, next: block, blocks_left: MAX_QUERY_BLOCKS }
    }

    /// The block to read next, unless the walk has come to the provider's own chain.
    pub fn next_block(&self, is_on_chain: impl Fn(BlockId) -> bool) -> Option<BlockId> {
        Some(self.next).filter(|&block| self.blocks_left > 0 && !is_on_chain(block))
    }

    pub fn read(&mut self, block: &Indexed) {
        for tx in Vec::from_iter(block.transactions()).into_iter().rev() {
            let txid = tx.txid();
            if !self.wanted.remove(&txid) {
                continue;
            }
            if txid != self.descendant {
                self.found.push(tx.bytes().to_vec());
                if !fit_one_answer(&self.found) {
                    self.found.pop();
                    continue;
                }
            }
            self.wanted.extend(tx.inputs().map(|input| input.outpoint.txid));
        }
        self.next = BlockId { height: self.next.height.saturating_sub(1), hash: block.parent() };
        self.blocks_left = self.blocks_left.saturating_sub(1);
    }

    pub fn answer(self) -> Answer {
        Answer::Ancestors(self.found)
    }
}

fn fit_one_answer(transactions: &[Vec<u8>]) -> bool {
    transactions.len() < MAX_RELAYED_CHAIN
        && transactions.iter().map(Vec::len).sum::<usize>() <= MAX_PARENT_BYTES
}

impl Wallet {
    /// The removed deposits that providers lack, and that some order rests on.
    pub(crate) fn missing_deposits(&self) -> impl Iterator<Item = Txid> {
        let open = self.graph.open.iter().copied();
        open.filter(|txid| self.graph.txs[txid].was_mined && self.is_missing(*txid))
    }

    /// The highest block that has held a transaction, on any branch.
    pub(crate) fn last_block_of(&self, txid: Txid) -> Option<BlockId> {
        let mut blocks = self.graph.blocks.iter().rev();
        blocks.find(|(_, contents)| contents.txids.contains(&txid)).map(|(block, _)| *block)
    }

    /// Keeps those of `shown` that are ancestors of a deposit that was in `block`. If any is new, the
    /// blocks that may hold its rival are searched again.
    pub(crate) fn trace(&mut self, txid: Txid, block: BlockId, shown: &[Vec<u8>]) {
        if !self.graph.open.contains(&txid) || !fit_one_answer(shown) {
            return;
        }
        let shown = shown.iter().filter_map(|bytes| Tx::parse(bytes));
        let shown = shown.filter(|tx| !tx.is_coinbase()).map(|tx| tx.to_transaction().into());
        let (shown, deposit) = (shown.collect::<Vec<Parent>>(), &self.graph.txs[&txid]);
        let lineage = Lineage::of(&self.graph, deposit.spends(), &shown);
        let foreign = lineage.transactions().filter(|(txid, _)| !self.graph.txs.contains_key(txid));
        let parents: Vec<_> = foreign.map(|(_, tx)| tx.clone()).collect();
        let bytes: usize = parents.iter().map(|tx| tx.total_size()).sum();
        if parents.len() > deposit.foreign.len() && bytes <= MAX_TRACED_BYTES {
            self.record(Record::Descended { txid, parents });
            let oldest = block.height.saturating_sub(MAX_QUERY_BLOCKS as u32);
            let first = self.search.first().unwrap_or(self.network.genesis_height);
            self.search.repeat_from(oldest.max(first));
            self.restate_unsettled();
        }
    }
}
