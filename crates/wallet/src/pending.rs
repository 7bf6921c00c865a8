//! The wallet's unconfirmed transactions: which of them it expects to be mined, and what may be
//! built on them.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;

use crate::Wallet;
use crate::draft::value_of;
use crate::graph::{Graph, Known};

/// How far the outputs of an unconfirmed transaction can be relied on. A child's footing is never
/// better than its parent's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Footing {
    /// Another version is likelier to be mined, so this one counts in no balance.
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
    pub holds_inputs: bool,
}

impl Wallet {
    /// The open transactions that this wallet signed, parents first.
    /// Their outputs wait for a block in a cluster of more than `most`.
    pub(crate) fn unmined(&self, most: usize) -> Vec<Unmined<'_>> {
        let pending = self.graph.pending();
        let clusters = cluster_sizes(&self.graph);
        let mut footings = BTreeMap::new();
        let assess = |(txid, known): (Txid, &'_ Known)| {
            let inherited = parents(&self.graph, txid).filter(|it| self.graph.open.contains(it));
            // A parent that was not signed here is a deposit that a reorganisation removed.
            let inherited = inherited
                .map(|parent| footings.get(&parent).copied().unwrap_or(Footing::Unsettled));
            let footing = inherited.fold(self.own_footing(txid, known), Footing::min);
            footings.insert(txid, footing);
            if clusters[&txid] > most { footing.min(Footing::Unsettled) } else { footing }
        };
        let footings: Vec<_> = pending.iter().copied().map(assess).collect();
        let unmined = |((txid, known), footing)| Unmined {
            txid,
            known,
            footing,
            cluster: clusters[&txid],
            holds_inputs: self.outbox.refusal(txid).is_none() || self.is_all_own(known),
        };
        pending.into_iter().zip(footings).map(unmined).collect()
    }

    fn own_footing(&self, txid: Txid, known: &Known) -> Footing {
        let is_refused = self.outbox.refusal(txid).is_some();
        // Whoever holds an offer's text can spend its output.
        let is_contested = !self.is_all_own(known)
            || known.spends().any(|from| self.activities.listed.contains_key(&from));
        // Only the other side can complete a swap that lacks its signature or that providers refuse,
        // and it could replace this one anyway.
        let is_threat = |it: &Known| !is_contested || it.is_complete() && !self.is_refused(it);
        if self.is_outranked(known) || is_refused && is_contested {
            Footing::Losing
        } else if is_refused || !known.is_complete() || self.graph.rivals(known).any(is_threat) {
            Footing::Unsettled
        } else if is_contested {
            Footing::Contested
        } else {
            Footing::Firm
        }
    }

    /// Of the wallet's transactions that exclude each other, the newest that providers accept leads.
    pub(crate) fn is_outranked(&self, known: &Known) -> bool {
        let rank = |known: &Known| (!self.is_refused(known), known.order);
        self.graph.rivals(known).any(|rival| rank(rival) > rank(known))
    }

    pub(crate) fn is_refused(&self, known: &Known) -> bool {
        self.outbox.refusal(txid_of(&self.graph, known)).is_some()
    }

    /// Whether the trader no longer wants a transaction mined, having replaced it or an ancestor.
    /// A higher fee that providers refuse leaves the version before it in force.
    pub(crate) fn is_withdrawn(&self, txid: Txid) -> bool {
        ancestry(&self.graph, [txid]).iter().any(|txid| {
            let known = &self.graph.txs[txid];
            let is_refused_bump = |rival: &Known| {
                self.is_refused(rival) && self.purpose(rival) == self.purpose(known)
            };
            self.graph.rivals(known).any(|it| it.order > known.order && !is_refused_bump(it))
        })
    }

    /// A transaction's item, and its role there.
    pub(crate) fn purpose(&self, known: &Known) -> Option<(u64, crate::activity::Role)> {
        let (id, txid) = (known.activity?, txid_of(&self.graph, known));
        let (_, role) = self.activities.get(id).ok()?.txs.iter().find(|(its, _)| *its == txid)?;
        Some((id, *role))
    }
}

pub(crate) fn txid_of(graph: &Graph, known: &Known) -> Txid {
    *graph.txs.get_index(known.order).expect("a transaction's order is its place").0
}

/// The whole fee of a transaction that this wallet signed, the other side's part included.
pub(crate) fn whole_fee(known: &Known) -> Option<u64> {
    Some(value_of(&known.made.as_ref()?.prevouts).saturating_sub(value_of(&known.tx.output)))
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
