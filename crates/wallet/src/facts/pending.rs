//! Walks over the open transactions, and what one of them pays.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Psbt, Transaction, Txid};

use crate::base::{Fee, MAX_RELAYED_FEE_KVB, SIGNATURE_VBYTES, spends, value_of};
use crate::facts::{Graph, Known};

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

    /// One of the wallet's transactions without its signatures, to be signed again.
    pub fn unsigned_copy(&self, tx: &Transaction) -> Option<Psbt> {
        let mut unsigned = tx.clone();
        unsigned.input.iter_mut().for_each(|input| input.witness.clear());
        let mut psbt = Psbt::from_unsigned_tx(unsigned).ok()?;
        for (input, from) in psbt.inputs.iter_mut().zip(spends(tx)) {
            input.witness_utxo = self.output(&from).cloned();
        }
        Some(psbt)
    }

    /// Miners weigh a transaction together with its unconfirmed ancestors. So it has a rate only if
    /// it also pays what they lack for that rate.
    pub fn owed_for_parents(&self, inputs: impl Iterator<Item = OutPoint>, rate: u64) -> u64 {
        self.owed_for(&ancestry(self, inputs.map(|from| from.txid)), rate)
    }

    /// What some open transactions together lack for a rate.
    fn owed_for(&self, txids: &[Txid], rate: u64) -> u64 {
        let (paid, vbytes) = self.weigh(txids);
        Fee::at(rate).of(vbytes).saturating_sub(paid)
    }

    /// The most that any choice of inputs can owe for its parents. A maker's input may descend from
    /// this wallet's earlier swaps or payments, and the taker then pays for those as for its own.
    pub fn most_for_parents(&self, rate: u64) -> u64 {
        self.open.iter().map(|&txid| self.owed_for(&[txid], rate)).sum()
    }
}
