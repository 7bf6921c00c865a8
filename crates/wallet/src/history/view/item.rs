//! What the view says of one item: its state, and what must still be done to cancel it.

use bitcoin::{OutPoint, Txid};

use crate::api::State;
use crate::facts::{Graph, Known};
use crate::history::{Doubt, View};
use crate::intents::{Activities, Activity, Role, Threat};

/// An item, with all that is needed to read it.
pub(crate) struct ItemView<'a> {
    pub item: &'a Activity,
    pub items: &'a Activities,
    pub graph: &'a Graph,
    pub view: &'a View,
}

impl<'a> ItemView<'a> {
    /// The transaction of `role` that is mined, or else the likeliest of those that still can be.
    pub fn version(&self, role: Role) -> Option<(Txid, &'a Known)> {
        let mined = self.item.versions(self.graph, role).filter(|(_, known)| known.block.is_some());
        mined.max_by_key(|(_, known)| known.stamp).or_else(|| self.open_version(role))
    }

    /// The likeliest of those that have yet to be mined.
    pub fn open_version(&self, role: Role) -> Option<(Txid, &'a Known)> {
        let all = self.item.versions(self.graph, role);
        let open = all.filter_map(|(txid, known)| Some((txid, known, self.view.get(txid)?)));
        let best = open.max_by_key(|(txid, _, open)| {
            (self.view.is_leading(*txid), !open.inherits_doubt, &open.rank)
        });
        best.map(|(txid, known, _)| (txid, known))
    }

    /// The threats that no transaction of this wallet's is sure to race. A later order that has taken
    /// one of a threat's coins races it like a cancellation, and a new cancellation would stop that order.
    /// What rests on a doubtful transaction counts only against a threat that does so too.
    pub fn unanswered(&self) -> Vec<Threat> {
        let Self { graph, view, .. } = *self;
        let mut threats = self.item.threats(graph);
        threats.retain(|threat| {
            let order = &graph.txs[&threat.txid];
            let spent = Vec::from_iter(threat.coins(graph));
            !spent.iter().flat_map(|from| graph.spenders(from)).any(|(txid, rival)| {
                let Some(open) = view.get(txid) else { return false };
                if rival.made.is_none() {
                    // The seller has spent the proceeds of a sale that a fork has removed since.
                    return threat.lot.is_some() && view.is_leading(txid);
                }
                let is_cancellation =
                    matches!(self.items.purpose(txid, rival), Some((_, Role::Cancel)));
                // It can do without the coin for its fee.
                let lacks_fee = open.is_taken && rival.spends().any(|from| !spent.contains(&from));
                (is_cancellation && !lacks_fee
                    || !is_cancellation && rival.activity != order.activity && !open.has_ended)
                    && open.doubt != Some(Doubt::Replaced)
                    && view.inherits_only_doubts_of(txid, threat.txid)
            })
        });
        threats
    }

    /// Whether it can complete with nothing in its way. The replacement of an ancestor is in the way of an
    /// opening, and of a swap that has never had a cancellation of its own.
    pub fn is_unopposed(&self) -> bool {
        let was_cancelled = self.item.last_stamp(self.graph, Role::Cancel).is_some();
        self.unanswered().iter().any(|threat| match (threat.lot, self.view.get(threat.txid)) {
            (_, None) => true,
            (Some(_), Some(open)) => !open.is_replaced,
            (None, Some(open)) => was_cancelled || open.replacements.is_empty(),
        })
    }

    /// Whether that is so though its owner has asked to cancel it.
    pub fn has_lost_cancellation(&self) -> bool {
        self.item.is_cancel_asked(self.graph) && self.is_unopposed()
    }

    /// Its state, and the transaction that decides that. `takes` tells whether the spender of an offer's
    /// output buys the offer.
    pub fn state(
        &self,
        final_height: Option<u32>,
        takes: impl Fn(&Known, &OutPoint) -> bool,
    ) -> (State, Option<Txid>) {
        let Self { item, graph, view, .. } = *self;
        let spenders = item.offers.iter().flat_map(|(lot, _)| {
            let mined = graph.spenders(lot).filter(|(_, known)| !known.dead && known.was_mined);
            mined.map(|spender| (spender, takes(spender.1, lot)))
        });
        let (withdrawn, sold) = match spenders.max_by_key(|((_, known), _)| known.block.is_some()) {
            Some((spender, true)) => (None, Some(spender)),
            other => (other.map(|(spender, _)| spender), None),
        };
        let deal = sold.or(self.version(Role::Deal));
        if let Some((txid, &Known { block: Some(block), .. })) = deal {
            let is_final = Some(block.height) <= final_height;
            return (if is_final { State::Final } else { State::Confirmed }, Some(txid));
        }
        let (order, cancellation) =
            (deal.or(self.version(Role::Split)), self.version(Role::Cancel));
        let is_mined = |(_, known): &(Txid, &Known)| known.block.is_some();
        let (state, by) = match order {
            Some((txid, known)) if !item.threats(graph).is_empty() => match () {
                _ if self.has_lost_cancellation() => {
                    let is_taken =
                        |it: &(Txid, &Known)| view.get(it.0).is_some_and(|it| it.is_taken);
                    (State::Cancelling, self.open_version(Role::Cancel).filter(is_taken))
                }
                _ if item.is_cancel_asked(graph) => {
                    (State::Cancelling, self.open_version(Role::Cancel))
                }
                _ if withdrawn.is_some() => (State::Cancelling, withdrawn),
                _ if item.abandoned && view.is_replaced(txid) => (State::Cancelling, order),
                _ if deal.is_none() => (State::Signed, order),
                _ if known.was_mined => (State::Reorged, order),
                _ if !known.is_complete() => (State::Signed, order),
                _ if item.has_ended => (State::Reorged, order),
                _ if view.is_spurned(txid) => (State::Signed, order),
                _ => (State::Pending, order),
            },
            _ => match withdrawn.filter(is_mined).or(cancellation) {
                Some(cancel) if is_mined(&cancel) => (State::Cancelled, Some(cancel)),
                // Its fee will be paid, though nothing is left to cancel.
                Some(cancel) if view.is_leading(cancel.0) => (State::Cancelling, Some(cancel)),
                _ if item.abandoned => (State::Cancelled, None),
                _ if item.txs.is_empty() => (State::Negotiating, None),
                _ => return (State::Conflicted, item.txs.first().map(|(txid, _)| *txid)),
            },
        };
        (state, by.map(|(txid, _)| txid))
    }
}
