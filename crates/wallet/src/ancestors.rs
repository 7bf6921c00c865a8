//! The ancestors that a fork has taken from under a transaction: those of a deposit, or of the other
//! side's coins in a swap. The transaction is gone for good if the new chain holds a rival of one of
//! them, and only the abandoned blocks tell what they spend.
//!
//! An input names its parent by its hash, so a provider can leave ancestors out and can't invent one.

use std::collections::BTreeSet;

use bitcoin::Txid;
use kestrel_chain::{BlockId, Tx};
use kestrel_messages::fit_one_answer;

use crate::graph::{Known, Parent};
use crate::limits::{FINAL_DEPTH, MAX_KEPT_ANCESTOR_BYTES, MAX_WANTED_ANCESTORS};
use crate::lineage::Lineage;
use crate::query::Query;
use crate::record::Record;
use crate::search::shared_height;
use crate::{Ledger, Wallet};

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
            let fork = self.graph.fork_after(known)?;
            self.unknown_parents(txid).next()?;
            let is_refused = self.is_refused(known) || self.is_missing(txid);
            let due = fork.old_tip.height.saturating_add(FINAL_DEPTH);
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
        known.left.or(self.graph.fork_after(known).map(|fork| fork.old_tip))
    }

    pub(crate) fn ask_for_ancestors(&self, txid: Txid, block: BlockId) -> Query {
        let wanted = BTreeSet::from_iter(self.unknown_parents(txid));
        Query::Ancestors { wanted: wanted.into_iter().take(MAX_WANTED_ANCESTORS).collect(), block }
    }

    /// A height up to which the chain agrees with an orphan's old branch.
    fn fork_below(&self, ledger: &dyn Ledger, known: &Known) -> u32 {
        shared_height(self.graph.fork_after(known).map_or(&[], |fork| &fork.trail), ledger)
    }

    /// Whether a walk from `block` that has stopped before `next` has abandoned blocks left. Only a
    /// walk that got somewhere goes on: it has read a block, or the wallet `has_learnt` of more ancestors.
    pub(crate) fn is_cut_short(
        &self,
        ledger: &dyn Ledger,
        txid: Txid,
        (block, next): (BlockId, BlockId),
        has_learnt: bool,
    ) -> bool {
        let read = block.height.checked_sub(next.height);
        read.is_some_and(|read| has_learnt || read > 0)
            && ledger.contains(next) != Some(true)
            && next.height > self.fork_below(ledger, &self.graph.txs[&txid])
    }

    /// Keeps those of `shown` that are an orphan's ancestors, and gives the bytes of the new ones. If
    /// there are any, the blocks that may hold their rivals are searched again.
    pub(crate) fn trace(&mut self, ledger: &dyn Ledger, txid: Txid, shown: &[Vec<u8>]) -> usize {
        if !self.graph.open.contains(&txid) || !fit_one_answer(shown) {
            return 0;
        }
        let shown = shown.iter().filter_map(|bytes| Tx::parse(bytes));
        // A copy that the other side of a swap gave has its signatures, and these have none.
        let shown = shown.filter(|tx| !tx.is_coinbase() && self.graph.foreign(tx.txid()).is_none());
        let shown: Vec<Parent> = shown.map(|tx| tx.to_transaction().into()).collect();
        let orphan = &self.graph.txs[&txid];
        let kept = BTreeSet::from_iter(orphan.foreign.iter().map(|it| it.txid));
        let lineage = Lineage::of(&self.graph, orphan.spends(), &shown);
        let is_new = |txid: &Txid| !self.graph.txs.contains_key(txid) && !kept.contains(txid);
        let new = lineage.transactions().filter(|(txid, _)| is_new(txid));
        let parents: Vec<_> = new.map(|(_, tx)| tx.clone()).collect();
        let bytes: usize = parents.iter().map(|tx| tx.total_size()).sum();
        let held: usize = orphan.foreign.iter().map(|it| it.tx.total_size()).sum();
        if parents.is_empty() || held + bytes > MAX_KEPT_ANCESTOR_BYTES {
            return 0;
        }
        let oldest = self.fork_below(ledger, orphan) + 1;
        let first = self.search.first().unwrap_or(self.network.genesis_height);
        self.record(Record::Descended { txid, parents });
        self.search.repeat_from(oldest.max(first));
        self.restate_unsettled();
        bytes
    }
}
