//! Each item's state, and the offer that it shows.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;

use crate::api::{Kind, State};
use crate::base::{Error, Result};
use crate::facts::Known;
use crate::history::{Doubt, Reader};
use crate::intents::{Activity, Offer, Phase, Remark, Role};
use crate::keys::Branch;

/// Why the other side of a live swap could still complete it whenever that suits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stalled {
    /// The maker has not signed.
    Unsigned,
    /// Providers refuse it.
    Refused,
    /// It had failed before a fork made it possible again.
    Revived,
}

impl<'a> Reader<'a> {
    /// An item's state at the history's block, and the transaction that decides it.
    pub fn state_of(&self, activity: &Activity) -> (State, Option<Txid>) {
        // A limit order has no transaction. Its state follows those of its parts.
        if let (Some(Kind::Order), Some(state)) = (activity.kind, activity.state) {
            return (state, None);
        }
        if let Some(outcome) = self.old_outcome(activity) {
            return outcome;
        }
        let (state, txid) = self.assess(activity);
        let block = txid.and_then(|txid| self.graph.txs[&txid].block);
        let has_ended_later = match state {
            State::Confirmed | State::Final | State::Cancelled => {
                block.is_some_and(|block| self.is_past_horizon(block))
            }
            State::Conflicted => self.search.horizon().is_some(),
            _ => false,
        };
        // The search may find an offer's opening after a replay has shown its end.
        let earlier = activity.state.or(self.listing(activity).map(|_| State::Signed));
        let Some(earlier) = earlier.filter(|_| has_ended_later) else { return (state, txid) };
        let earlier = match earlier {
            // The block that had ended it has since been replaced.
            State::Confirmed | State::Final => State::Reorged,
            State::Conflicted if matches!(state, State::Confirmed | State::Final) => State::Reorged,
            State::Cancelled => State::Cancelling,
            earlier => earlier,
        };
        let is_cancelled_later = state == State::Cancelled && earlier != State::Cancelling;
        let order = activity.versions(self.graph, Role::Deal).max_by_key(|(_, known)| known.stamp);
        (earlier, if is_cancelled_later { order.map(|(txid, _)| txid) } else { txid })
    }

    /// The same for an item that has ended on the old chain, while the history is of that chain.
    pub fn old_outcome(&self, activity: &Activity) -> Option<(State, Option<Txid>)> {
        self.search.old_chain()?;
        let state = activity.state?;
        let ended_by = |role| {
            let spenders = activity.offers.iter().flat_map(|(lot, _)| {
                let spenders = self.graph.spenders(lot);
                spenders.filter(move |(_, it)| self.takes(it, lot) == (role == Role::Deal))
            });
            let mut ends =
                spenders.chain(activity.versions(self.graph, role)).map(|(txid, _)| txid);
            ends.find(|&txid| self.listed_block(state, txid).is_some())
        };
        let txid = match state {
            State::Confirmed | State::Final => Some(ended_by(Role::Deal)?),
            State::Cancelled => ended_by(Role::Cancel),
            State::Conflicted => activity.txs.first().map(|(txid, _)| *txid),
            _ => return None,
        };
        Some((state, txid))
    }

    pub fn is_mined_or_leading(&self, txid: Txid) -> bool {
        self.view().get(txid).is_none() && !self.graph.txs[&txid].dead
            || self.view().is_leading(txid)
    }

    pub fn expects_spend_of(&self, output: &OutPoint) -> bool {
        self.graph.spenders(output).any(|(txid, _)| self.is_mined_or_leading(txid))
    }

    pub fn is_unread(&self, item: &Activity) -> bool {
        let mut deals = item.versions(self.graph, Role::Deal);
        item.kind.is_none() && deals.any(|(_, it)| !it.dead && self.may_lack_inputs(it))
    }

    /// What the news must know of an item beside its state.
    pub fn remark_on(&self, item: &Activity, state: State) -> Option<Remark> {
        let is_unnamed = || {
            let deal =
                self.shown_deal(item).filter(|_| item.kind.is_none() && !item.course.is_named);
            deal.is_some_and(|txid| self.kind_of(txid, self.legs_of(item)) == Kind::Unknown)
        };
        match (state, item.course.phase) {
            // The news tells only of a limit order's parts.
            _ if item.kind == Some(Kind::Order) => None,
            (State::Confirmed | State::Final, _) => is_unnamed().then_some(Remark::Unnamed),
            (State::Conflicted | State::Cancelled, _) | (_, Phase::Open | Phase::Troubled) => None,
            _ if !self.graph.set_aside.is_empty() => Some(Remark::StillEnded),
            // It may be mined past the horizon.
            (_, Phase::Unnamed | Phase::Mined) => {
                matches!(self.assess(item).0, State::Confirmed | State::Final)
                    .then_some(Remark::StillEnded)
            }
            // A cancellation may still be under way, though nothing is left to cancel.
            _ => item.threats(self.graph).is_empty().then_some(Remark::StillEnded),
        }
    }

    /// Whether a payment or a sale of an item's has ever left the chain.
    pub fn has_lost_block(&self, item: &Activity) -> bool {
        let sales = item.offers.iter().flat_map(|(lot, _)| {
            self.graph.spenders(lot).filter(|(_, spender)| self.takes(spender, lot))
        });
        let mut deals = item.versions(self.graph, Role::Deal).chain(sales);
        deals.any(|(_, known)| known.left.is_some())
    }

    /// An item's state, and the transaction that decides it.
    pub fn assess(&self, item: &Activity) -> (State, Option<Txid>) {
        self.read(item).state(self.listed_final_height(), |spender, lot| self.takes(spender, lot))
    }

    /// The transactions of an item whose fees are paid, are expected to be, or can't be told.
    pub fn counted(self, activity: &'a Activity) -> impl Iterator<Item = &'a Known> {
        let is_of_old_chain = self.old_outcome(activity).is_some();
        // If this copy has signed a version, the view tells which is expected.
        let is_unknown = move |known: &Known| {
            !known.dead && self.signed_versions(known).next().is_none() && self.fee(known).is_none()
        };
        // Of two versions that two chains hold, the history's chain has paid for only one.
        let old = Vec::from_iter(activity.txs.iter().filter(|it| self.old_block(it.0).is_some()));
        let shown = activity.txs.iter().filter(move |(txid, role)| {
            old.iter().all(|(_, its)| its != role) || self.old_block(*txid).is_some()
        });
        let all = shown.map(move |(txid, _)| (*txid, &self.graph.txs[txid]));
        let counted = all.filter(move |(txid, it)| match is_of_old_chain {
            _ if self.old_block(*txid).is_some() => true,
            true => self.listed_block(State::Confirmed, *txid).is_some(),
            false => it.block.is_some() || self.view().is_leading(*txid) || is_unknown(it),
        });
        counted.map(|(_, known)| known)
    }

    /// Whether an item is an offer that its ending has cancelled.
    pub fn has_run_out(&self, item: &Activity) -> bool {
        let mut endings = item.offers.iter().flat_map(|(lot, _)| self.endings.of(lot));
        item.state == Some(State::Cancelled)
            && endings.any(|ending| Some(ending.tx.compute_txid()) == self.state_of(item).1)
    }

    /// The most that this wallet has offered to pay for cancelling an item.
    pub fn dearest_cancellation(&self, item: &Activity) -> u64 {
        let cancellations = item.versions(self.graph, Role::Cancel);
        let made = cancellations.filter_map(|(_, known)| known.made.as_ref());
        made.map(|made| made.fee).max().unwrap_or(0)
    }

    /// What an offer's output held before a mined transaction spent it.
    pub fn tokens_of_ended_offer(&self, lot: OutPoint) -> Option<Tokens> {
        self.activities.listed.get(&lot).and(self.graph.mined_spender(&lot))?;
        self.amount_on(&lot)
    }

    /// The item in which the wallet has taken an offer, unless that has failed or was called off.
    /// Another copy's purchase counts once it is mined.
    pub fn purchase_of(&self, offer: &Offer) -> Option<u64> {
        let is_foreign = self.own_key(&offer.outpoint).is_none();
        let mut takes = self.graph.spenders(&offer.outpoint).filter(|(txid, known)| {
            (known.made.is_some() || is_foreign && known.block.is_some() && self.spends_own(known))
                && !known.dead
                && !self.is_all_own(known)
                && (known.block.is_some() || !self.view().is_withdrawn(*txid))
        });
        takes.find_map(|(_, known)| known.activity)
    }

    pub fn newest_version(&self, id: u64) -> Result<(Txid, &'a Known)> {
        let versions = self.activities.get(id)?.versions(self.graph, Role::Deal);
        versions.last().ok_or_else(|| Error::WrongState(format!("item {id} is no swap")))
    }

    /// The output to vouch with: `last` while that will do, and otherwise the largest entry, or
    /// else an output of base coin.
    pub fn stake(&self, last: Option<OutPoint>) -> Option<OutPoint> {
        let entries = self.entries.iter().map(|(outpoint, entry)| (*outpoint, entry.amount));
        let free = entries.filter(|(at, _)| !self.is_offered(at) && !self.is_detached(at));
        let all =
            free.chain(self.graph.coin_proofs().map(|(outpoint, _)| (outpoint, Tokens::ZERO)));
        all.max_by_key(|&(outpoint, tokens)| (Some(outpoint) == last, tokens)).map(|it| it.0)
    }

    /// Whether an offer's tokens are on its output at the history's block.
    pub fn is_live(&self, activity: &Activity, lot: &OutPoint) -> bool {
        if let Some(is_live) = self.is_in_ledger(lot).or_else(|| self.was_in_ledger(activity, lot))
        {
            return is_live;
        }
        // The file does not say, and the search may have yet to find the sale.
        let is_searched = self.search.rescanning_from().is_none();
        self.graph.coins.contains_key(lot)
            && self.amounts().on(lot).map_or(is_searched, |amount| amount > Tokens::ZERO)
    }

    /// The ledger's saved answer. A later fork may have taken the history below the offer's opening.
    pub fn was_in_ledger(&self, activity: &Activity, lot: &OutPoint) -> Option<bool> {
        let is_unopened = activity.has_fork_since_stocked
            && self.graph.txs[&lot.txid].was_mined
            && self.listed_block(State::Confirmed, lot.txid).is_none();
        Some(activity.is_live? && !is_unopened)
    }

    /// The offer that the history shows. Orders need the [present one](Reader::listing) instead.
    pub fn shown_listing(&self, activity: &'a Activity) -> Option<&'a (OutPoint, Option<Offer>)> {
        let on_old_chain =
            activity.offers.iter().find(|(lot, _)| self.old_block(lot.txid).is_some());
        on_old_chain.or_else(|| self.listing(activity))
    }

    /// The offer that goes with the split that is mined, or likeliest to be.
    pub fn listing(&self, activity: &'a Activity) -> Option<&'a (OutPoint, Option<Offer>)> {
        let split = self.read(activity).version(Role::Split).map(|(txid, _)| txid);
        activity.offers.iter().max_by_key(|(outpoint, _)| Some(outpoint.txid) == split)
    }

    pub fn stall_of(&self, id: u64) -> Option<Stalled> {
        let activity = self.activities.get(id).ok().filter(|it| it.negotiation.is_some())?;
        let (State::Signed | State::Pending | State::Reorged, Some(txid)) = self.assess(activity)
        else {
            return None;
        };
        let (view, swap) = (self.view(), self.view().get(txid)?);
        let shuts_out = |txid: &Txid| {
            let known = &self.graph.txs[txid];
            // A payment that providers refuse is sent again, and a cancellation would fare no better.
            let is_sent =
                view.get(*txid).is_some_and(|open| !open.inherits_doubt && !open.is_withdrawn);
            known.made.is_some()
                && known.activity != Some(id)
                && (view.is_sound(*txid) || is_sent && self.is_all_own(known))
        };
        match () {
            _ if swap.replacements.iter().any(shuts_out) => None,
            _ if !self.graph.txs[&txid].is_complete() => Some(Stalled::Unsigned),
            _ if swap.doubt == Some(Doubt::Ended) => Some(Stalled::Revived),
            _ => self.verdicts.is_refused(txid).then_some(Stalled::Refused),
        }
    }

    /// Whether an entry may be in a standing offer. One on the offer branch is, until its
    /// transaction has been found and has shown otherwise.
    pub fn is_offered(&self, outpoint: &OutPoint) -> bool {
        let is_unread =
            || self.graph.txs.get(&outpoint.txid).is_none_or(|it| it.activity.is_none());
        self.activities.listed.contains_key(outpoint)
            || is_unread() && self.own_key(outpoint).is_some_and(|key| key.branch == Branch::Offer)
    }
}
