//! The ancestors that a fork has taken from under a transaction: those of a deposit, or of the other
//! side's coins in a swap. The transaction is gone for good if the new chain holds a rival of one of
//! them, and only the abandoned blocks tell what they spend.
//!
//! An input names its parent by its hash, so a provider can leave ancestors out and can't invent one.

use std::collections::BTreeSet;

use bitcoin::Txid;
use kestrel_chain::{BlockId, Tx};

use crate::Wallet;
use crate::filter::Indexed;
use crate::graph::{Known, Parent};
use crate::limits::{
    FINAL_DEPTH, MAX_PARENT_BYTES, MAX_QUERY_BLOCKS, MAX_RELAYED_CHAIN, MAX_TRACED_BYTES,
    MAX_WANTED_ANCESTORS,
};
use crate::lineage::Lineage;
use crate::query::{Answer, Query};
use crate::record::Record;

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

    pub fn read(&mut self, block: &Indexed) {
        for tx in Vec::from_iter(block.transactions()).into_iter().rev() {
            if !self.wanted.remove(&tx.txid()) {
                continue;
            }
            self.found.push(tx.bytes().to_vec());
            if fit_one_answer(&self.found) {
                self.wanted.extend(tx.inputs().map(|input| input.outpoint.txid));
            } else {
                self.found.pop();
            }
        }
        self.next = BlockId { height: self.next.height.saturating_sub(1), hash: block.parent() };
        self.blocks_left = self.blocks_left.saturating_sub(1);
    }

    pub fn answer(self) -> Answer {
        Answer::Ancestors { shown: self.found, next: self.next }
    }
}

fn fit_one_answer(transactions: &[Vec<u8>]) -> bool {
    transactions.len() < MAX_RELAYED_CHAIN
        && transactions.iter().map(Vec::len).sum::<usize>() <= MAX_PARENT_BYTES
}

/// An open transaction whose ancestors a fork may have replaced.
pub(crate) struct Orphan {
    pub txid: Txid,
    /// Whether providers refuse it, or what spends it. If not, it has only stayed unmined for long.
    pub is_refused: bool,
}

impl Wallet {
    pub(crate) fn orphans(&self) -> impl Iterator<Item = Orphan> {
        self.graph.open.iter().filter_map(|&txid| {
            let known = &self.graph.txs[&txid];
            let fork = self.graph.forks_since(known).first();
            (known.was_mined || fork.is_some()).then_some(())?;
            self.unknown_parents(txid).next()?;
            let is_refused = self.is_refused(known) || self.is_missing(txid);
            let due = fork.map_or(0, |fork| fork.old_tip.height.saturating_add(FINAL_DEPTH));
            let is_late = known.was_mined && self.search.tip()?.height >= due;
            (is_refused || is_late).then_some(Orphan { txid, is_refused })
        })
    }

    /// The transactions that this one needs, and of which the wallet has no copy.
    fn unknown_parents(&self, txid: Txid) -> impl Iterator<Item = Txid> {
        let known = &self.graph.txs[&txid];
        known.needs(txid).map(|(from, _)| from.txid).filter(move |parent| {
            !self.graph.txs.contains_key(parent)
                && known.foreign.iter().all(|it| it.txid != *parent)
        })
    }

    /// A block of the branch on which an orphan had its ancestors. They are in it, or below.
    pub(crate) fn old_block_of(&self, txid: Txid) -> Option<BlockId> {
        let known = &self.graph.txs[&txid];
        if !known.was_mined {
            return self.graph.forks_since(known).first().map(|fork| fork.old_tip);
        }
        let mut blocks = self.graph.blocks.iter().rev();
        blocks.find(|(_, contents)| contents.txids.contains(&txid)).map(|(block, _)| *block)
    }

    pub(crate) fn ask_for_ancestors(&self, txid: Txid, block: BlockId) -> Query {
        let wanted = BTreeSet::from_iter(self.unknown_parents(txid));
        Query::Ancestors { wanted: wanted.into_iter().take(MAX_WANTED_ANCESTORS).collect(), block }
    }

    /// A height up to which the chain agrees with an orphan's old branch. Releases up to 7457b59 did
    /// not save it.
    fn fork_below(&self, known: &Known) -> Option<u32> {
        self.graph.forks_since(known).iter().map(|fork| fork.height).min()
    }

    /// Whether a walk from `block` that has stopped before `next` has abandoned blocks left.
    pub(crate) fn is_cut_short(&self, txid: Txid, block: BlockId, next: BlockId) -> bool {
        let fork = self.fork_below(&self.graph.txs[&txid]);
        block.height.checked_sub(next.height) == Some(MAX_QUERY_BLOCKS as u32)
            && fork.is_some_and(|fork| next.height > fork)
    }

    /// Keeps those of `shown` that are an orphan's ancestors, from a walk that began at `block`. If
    /// any is new, the blocks that may hold its rival are searched again.
    pub(crate) fn trace(&mut self, txid: Txid, block: BlockId, shown: &[Vec<u8>]) {
        if !self.graph.open.contains(&txid) || !fit_one_answer(shown) {
            return;
        }
        let shown = shown.iter().filter_map(|bytes| Tx::parse(bytes));
        // A copy that the other side of a swap gave has its signatures, and these have none.
        let shown = shown.filter(|tx| !tx.is_coinbase() && self.graph.foreign(tx.txid()).is_none());
        let shown: Vec<Parent> = shown.map(|tx| tx.to_transaction().into()).collect();
        let orphan = &self.graph.txs[&txid];
        let lineage = Lineage::of(&self.graph, orphan.spends(), &shown);
        let foreign = lineage.transactions().filter(|(txid, _)| !self.graph.txs.contains_key(txid));
        let parents: Vec<_> = foreign.map(|(_, tx)| tx.clone()).collect();
        let bytes: usize = parents.iter().map(|tx| tx.total_size()).sum();
        if parents.len() > orphan.foreign.len() && bytes <= MAX_TRACED_BYTES {
            let guess = block.height.saturating_sub(MAX_QUERY_BLOCKS as u32);
            let oldest = self.fork_below(orphan).map_or(guess, |fork| fork + 1);
            let first = self.search.first().unwrap_or(self.network.genesis_height);
            self.record(Record::Descended { txid, parents });
            self.search.repeat_from(oldest.max(first));
            self.restate_unsettled();
        }
    }
}
