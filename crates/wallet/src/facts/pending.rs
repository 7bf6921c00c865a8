//! Walks over the open transactions, and what one of them pays.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};

use crate::Wallet;
use crate::draft::{SIGNATURE_VBYTES, value_of};
use crate::graph::{Graph, Known};
use crate::limits::MAX_RELAYED_FEE_KVB;

pub(crate) fn txid_of(graph: &Graph, known: &Known) -> Txid {
    *graph.txs.get_index(known.order).expect("a transaction's order is its place").0
}

/// The whole fee of a transaction, the other side's part included. None if an input's value is
/// unknown, or if it is more than full nodes take, as the other side of a swap may have claimed.
pub(crate) fn whole_fee(graph: &Graph, known: &Known) -> Option<u64> {
    let brought = match &known.made {
        Some(made) => value_of(&made.prevouts),
        None => value_of(known.spends().map(|it| graph.output(&it)).collect::<Option<Vec<_>>>()?),
    };
    let fee = brought.saturating_sub(value_of(&known.tx.output));
    // The signatures that a swap still lacks will add to its size.
    let unsigned = known.tx.input.iter().filter(|input| input.witness.is_empty()).count() as u64;
    let vbytes = known.tx.vsize() as u64 + SIGNATURE_VBYTES * unsigned;
    (fee <= MAX_RELAYED_FEE_KVB * vbytes / 1000).then_some(fee)
}

/// Those of `txids` that are open, and their open ancestors, parents first.
pub(crate) fn ancestry(graph: &Graph, txids: impl IntoIterator<Item = Txid>) -> Vec<Txid> {
    reach(graph, txids, |txid| parents(graph, txid).collect())
}

/// The same with their descendants.
pub(crate) fn progeny(graph: &Graph, txids: impl IntoIterator<Item = Txid>) -> Vec<Txid> {
    reach(graph, txids, |txid| graph.children(txid).collect())
}

/// The open transactions that are joined to `txids` by spending.
pub(crate) fn cluster(graph: &Graph, txids: impl IntoIterator<Item = Txid>) -> Vec<Txid> {
    reach(graph, txids, |txid| parents(graph, txid).chain(graph.children(txid)).collect())
}

fn parents(graph: &Graph, txid: Txid) -> impl Iterator<Item = Txid> {
    graph.txs[&txid].needs(txid).map(|(from, _)| from.txid)
}

fn reach(
    graph: &Graph,
    start: impl IntoIterator<Item = Txid>,
    step: impl Fn(Txid) -> Vec<Txid>,
) -> Vec<Txid> {
    let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(start));
    while let Some(txid) = next.pop() {
        if graph.open.contains(&txid) && found.insert(txid) {
            next.extend(step(txid));
        }
    }
    let mut found = Vec::from_iter(found);
    found.sort_by_cached_key(|txid| graph.txs[txid].order);
    found
}

impl Graph {
    /// The open transactions that spend one of `inputs`.
    pub fn conflicts_with(
        &self,
        inputs: impl Iterator<Item = OutPoint>,
    ) -> impl Iterator<Item = Txid> {
        let spenders = inputs.flat_map(|from| self.spenders(&from)).map(|(txid, _)| txid);
        spenders.filter(|txid| self.open.contains(txid))
    }

    /// Those, and their descendants.
    pub fn evicted_by(&self, inputs: impl Iterator<Item = OutPoint>) -> BTreeSet<Txid> {
        progeny(self, self.conflicts_with(inputs)).into_iter().collect()
    }

    /// The fee rate of some transactions together.
    pub fn rate_of(&self, txids: &[Txid]) -> u64 {
        let (paid, vbytes) = self.weigh(txids);
        (paid * 1000).div_ceil(vbytes)
    }

    /// The fees and the virtual bytes of some transactions. A fee that is not known counts as none.
    pub fn weigh(&self, txids: &[Txid]) -> (u64, u64) {
        let known = || txids.iter().map(|txid| &self.txs[txid]);
        let fees = known().filter_map(|known| whole_fee(self, known));
        (fees.sum(), known().map(|known| known.tx.vsize() as u64).sum())
    }
}

impl Wallet {
    /// The swaps that providers have accepted, and that a rival could replace without the wallet's knowing.
    fn contested_swaps(&self) -> impl Iterator<Item = Txid> {
        let sent = self.view().iter().filter(|(_, open)| !open.is_withdrawn).map(|(txid, _)| txid);
        sent.filter(|txid| {
            let known = &self.graph.txs[txid];
            self.verdicts.is_accepted(*txid) && known.made.is_some() && !self.is_all_own(known)
        })
    }

    pub fn has_contested_swaps(&self) -> bool {
        self.contested_swaps().next().is_some()
    }

    /// Queues those again, since only a new verdict tells of a rival before the next block.
    pub fn recheck_swaps(&mut self) {
        Vec::from_iter(self.contested_swaps())
            .into_iter()
            .for_each(|txid| self.outbox.recheck(txid));
    }
}
