//! The wallet's unconfirmed transactions: which of them it expects to be mined, and what may be
//! built on them.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;

use crate::Wallet;
use crate::activity::{Activity, Role};
use crate::draft::{SIGNATURE_VBYTES, value_of};
use crate::graph::{Graph, Known};
use crate::limits::MAX_RELAYED_FEE_KVB;
use crate::prospects::Threat;

/// How far the outputs of an unconfirmed transaction can be relied on. A child's footing is never
/// better than its parent's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Footing {
    /// It is not expected to be mined, and so counts in no balance.
    Losing,
    /// It is expected, but a child might be lost with it or would not be relayed.
    Unsettled,
    /// Someone else holds a signature or a key with which to replace it.
    Contested,
    /// Only this wallet can replace it, and has not tried to.
    Firm,
}

pub(crate) struct Unmined<'a> {
    pub txid: Txid,
    pub known: &'a Known,
    pub footing: Footing,
    /// How many unconfirmed transactions are joined to it by spending, itself included.
    pub cluster: usize,
    /// False for a swap that providers refuse, which has mostly lost a race. Spending its coins
    /// again is safe, since that only makes sure of the loss.
    /// False also for most spare cancellations: if an order takes their coin, they are made anew.
    pub holds_inputs: bool,
}

impl Wallet {
    /// The open transactions that this wallet signed, and others' that those rest on.
    /// Their outputs wait for a block in a cluster of more than `most`.
    pub(crate) fn unmined(&self, most: usize) -> Vec<Unmined<'_>> {
        let clusters = cluster_sizes(&self.graph);
        let mut footings = BTreeMap::new();
        let mut unmined = Vec::new();
        for (txid, known) in self.graph.pending() {
            let inherited = parents(&self.graph, txid).filter(|it| self.graph.open.contains(it));
            let removed = |txid| {
                ancestry(&self.graph, [txid]).into_iter().map(|it| self.own_footing(it)).min()
            };
            let inherited =
                inherited.filter_map(|it| footings.get(&it).copied().or_else(|| removed(it)));
            let footing = inherited.fold(self.own_footing(txid), Footing::min);
            footings.insert(txid, footing);
            let cluster = clusters[&txid];
            unmined.push(Unmined {
                txid,
                known,
                footing: if cluster > most { footing.min(Footing::Unsettled) } else { footing },
                cluster,
                holds_inputs: self.holds_inputs(known),
            });
        }
        // What a fork has removed has to come back before anything that rests on it can be mined.
        let expected = unmined.iter().filter(|it| it.footing > Footing::Losing).map(|it| it.txid);
        for txid in ancestry(&self.graph, expected) {
            let (known, footing, cluster) =
                (&self.graph.txs[&txid], Footing::Unsettled, clusters[&txid]);
            if known.made.is_none() {
                unmined.push(Unmined { txid, known, footing, cluster, holds_inputs: true });
            }
        }
        unmined
    }

    /// Whether a transaction counts in the balance before it is mined.
    pub(crate) fn is_expected(&self, known: &Known) -> bool {
        let is_own_and_expected = |txid: Txid| {
            let mut ancestry = ancestry(&self.graph, [txid]).into_iter();
            self.graph.txs[&txid].made.is_some()
                && ancestry.all(|it| self.own_footing(it) > Footing::Losing)
        };
        let txid = txid_of(&self.graph, known);
        match known.made {
            Some(_) => !known.dead && is_own_and_expected(txid),
            None => progeny(&self.graph, [txid]).into_iter().any(is_own_and_expected),
        }
    }

    fn own_footing(&self, txid: Txid) -> Footing {
        let known = &self.graph.txs[&txid];
        if known.made.is_none() {
            // It is a deposit that a reorganisation removed.
            let is_lost = self.is_missing(txid) || self.is_outranked(known);
            return if is_lost { Footing::Losing } else { Footing::Unsettled };
        }
        let is_refused = self.is_refused(known);
        // Whoever holds an offer's text can spend its output.
        let is_contested = !self.is_all_own(known)
            || known.spends().any(|from| self.activities.listed.contains_key(&from));
        // Only the other side can complete a swap that lacks its signature or that providers refuse,
        // and it could replace this one anyway.
        let is_threat = |it: &Known| !is_contested || it.is_complete() && !self.is_refused(it);
        let is_lost =
            self.is_outranked(known) || self.is_written_off(known) || self.is_spare(known);
        if is_lost || is_refused && is_contested {
            Footing::Losing
        } else if is_refused
            || self.is_given_up(known)
            || self.is_superseded(known)
            || !known.is_complete()
            || self.graph.conflicting(known).any(is_threat)
        {
            Footing::Unsettled
        } else if is_contested {
            Footing::Contested
        } else {
            Footing::Firm
        }
    }

    pub(crate) fn holds_inputs(&self, known: &Known) -> bool {
        // An offer must stay cancelled whatever else is ordered, unless that could hold coin for good.
        let guards = |item: &Activity| {
            self.threats(item).iter().any(|threat| threat.lot.is_some())
                && !self.inherited_doubts(known).into_iter().any(|txid| self.is_missing(txid))
        };
        !self.is_refused_swap(known)
            && (!self.is_spare(known) || self.item_with(known, Role::Cancel).is_some_and(guards))
    }

    fn is_refused_swap(&self, known: &Known) -> bool {
        self.is_refused(known) && !self.is_all_own(known)
    }

    /// Whether this is a cancellation that may never be needed, or never be possible.
    fn is_spare(&self, known: &Known) -> bool {
        self.item_with(known, Role::Cancel).is_some_and(|item| {
            let is_void =
                |it: &Threat| it.lot.is_none() && self.is_refused_swap(&self.graph.txs[&it.txid]);
            !self.inherited_doubts(known).is_empty()
                || self.is_refused(known) && self.threats(item).iter().all(is_void)
        })
    }
}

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

/// For each open transaction, how many are joined to it by spending, itself and foreign
/// ancestors included.
fn cluster_sizes(graph: &Graph) -> BTreeMap<Txid, usize> {
    let mut sizes = BTreeMap::new();
    for &txid in &graph.open {
        if !sizes.contains_key(&txid) {
            let cluster = cluster(graph, [txid]);
            let foreign = cluster.iter().flat_map(|member| &graph.txs[member].foreign);
            let size = cluster.len() + foreign.map(|it| it.txid).collect::<BTreeSet<_>>().len();
            sizes.extend(cluster.iter().map(|&member| (member, size)));
        }
    }
    sizes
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
