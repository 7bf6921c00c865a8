//! The transactions that the wallet sends, and what a refusal of one says of others.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};

use crate::base::{MAX_PARCEL_TRANSACTIONS, MAX_RELAYED_CLUSTER};
use crate::facts::{Known, ancestry, txid_of};
use crate::history::Reader;

impl Reader<'_> {
    /// The swaps that providers have accepted, and that a rival could replace without the wallet's knowing.
    pub fn contested_swaps(&self) -> impl Iterator<Item = Txid> {
        let sent = self.view().iter().filter(|(_, open)| !open.is_withdrawn).map(|(txid, _)| txid);
        sent.filter(|txid| {
            let known = &self.graph.txs[txid];
            self.verdicts.is_accepted(*txid) && known.made.is_some() && !self.is_all_own(known)
        })
    }

    pub fn items_sending(&self, is_such: impl Fn(Txid) -> bool) -> BTreeSet<u64> {
        let sent = self.view().iter().filter(|(txid, open)| !open.is_withdrawn && is_such(*txid));
        let known = sent.map(|(txid, _)| &self.graph.txs[&txid]);
        known
            .filter(|it| it.made.is_some() && it.is_complete())
            .filter_map(|it| it.activity)
            .collect()
    }

    /// What a child was to pay for. If the child is refused, mempools may well have dropped those too,
    /// and the next bump must know that.
    pub fn raised_by(&self, child: Txid) -> Vec<Txid> {
        let item = self.graph.txs[&child].activity.and_then(|id| self.activities.get(id).ok());
        let parents = self.graph.txs[&child].spends().map(|from| from.txid);
        ancestry(self.graph, parents.filter(|_| item.is_some_and(|item| item.raises.is_some())))
    }

    /// The earlier transactions that this one was to replace.
    pub fn displaced_by(&self, txid: Txid) -> impl Iterator<Item = Txid> {
        let (graph, known) = (&self.graph, &self.graph.txs[&txid]);
        // A swap that has lost another row has not been refused for this one's sake.
        let has_lost = move |rival: &Known| {
            known.is_swap()
                && rival.activity == known.activity
                && rival.spends().next() != known.spends().next()
        };
        let older = graph.rivals(known).filter(move |it| it.order < known.order && !has_lost(it));
        older.map(|rival| txid_of(graph, rival))
    }

    /// Says so if a transaction is out of the mempools only because too many others come before it.
    pub fn waits_its_turn(&self, txid: Txid) -> Option<&'static str> {
        let open = self.view().get(txid).filter(|open| !open.is_withdrawn)?;
        let is_backlogged = open.backlog >= MAX_PARCEL_TRANSACTIONS
            || open.cluster > MAX_RELAYED_CLUSTER && open.rests_on_refusal && open.backlog > 0;
        is_backlogged.then_some(
            "it rests on more unmined transactions than full nodes take at once, and the node sends \
             it again as those are mined",
        )
    }

    pub fn has_refused_spender(&self, outpoint: &OutPoint) -> bool {
        self.graph
            .spenders(outpoint)
            .any(|(txid, known)| !known.dead && self.verdicts.is_refused(txid))
    }
}
