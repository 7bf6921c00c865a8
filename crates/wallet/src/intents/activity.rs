//! The items of the history, and the state that the chain gives each.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::api::{Kind, Purpose, State};
use crate::events::EventLog;
use crate::graph::Known;
use crate::postings::Quoted;
use crate::record::Record;
use crate::reserve::Presigned;
use crate::steps::step;
use crate::{Error, Offer, Terms, Wallet};

/// What a transaction is to its item. Fee bumps give an item several of one role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Deal,
    /// Sets an offer's tokens apart.
    Split,
    Cancel,
}

/// This wallet's side of a live swap, or what is left of a quote.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Negotiation {
    pub terms: Terms,
    pub quoted: Option<Quoted>,
}

#[derive(Clone, Default)]
pub(crate) struct Activity {
    /// None for what came from elsewhere, whose kind follows from its legs.
    pub kind: Option<Kind>,
    pub time: u64,
    /// When a quote's last fill took its item over.
    pub filled_at: Option<u64>,
    pub to: Option<String>,
    pub txs: Vec<(Txid, Role)>,
    /// One for each version of the split. A restore from words finds the outpoint alone.
    pub offers: Vec<(OutPoint, Option<Offer>)>,
    pub negotiation: Option<Box<Negotiation>>,
    /// It has stood for a quote, which `negotiation` no longer shows once the last fill is signed.
    pub was_quoted: bool,
    /// The trader has ended it with no transaction of its own: a quote, or a payment whose
    /// ancestor was cancelled.
    pub abandoned: bool,
    /// The owner wants it cancelled, whether or not a cancellation could be signed. This is the last
    /// [stamp](Known::stamp) that its versions had by then.
    pub called_off: Option<u64>,
    /// It has read `cancelled` or `conflicted` with a transaction to its name.
    pub has_ended: bool,
    /// The item that has taken over its transactions.
    pub merged_into: Option<u64>,
    pub is_sweep: bool,
    pub purpose: Option<Purpose>,
    /// The item whose fee it raises as a child, and the children that raise its own.
    pub raises: Option<u64>,
    pub raised_by: Vec<u64>,
    /// Its last place in [`Activities::timeline`], counted from 1.
    place: u64,
    /// It splits a quote's stock. Nobody has ordered it, so no conflict makes the wallet give it up.
    pub is_restock: bool,
    pub presigned: Vec<Presigned>,
    /// The quote that it fills, splits the stock of, or has taken over from an earlier item.
    pub quote: Option<u64>,
    /// As last announced.
    pub state: Option<State>,
    /// Whether its offer's tokens were in the ledger, when the wallet last had that at the history's block.
    /// A sale since then makes it false.
    pub is_live: Option<bool>,
    pub has_fork_since_stocked: bool,
}

impl Activity {
    pub fn new(kind: Option<Kind>, time: u64, to: Option<String>) -> Self {
        Self { kind, time, to, ..Self::default() }
    }

    pub fn set_state(&mut self, state: State) {
        self.state = Some(state);
        if matches!(state, State::Confirmed | State::Final) {
            self.is_live = self.is_live.and(Some(false));
        }
        let ends = state == State::Cancelled || state == State::Conflicted && !self.is_restock;
        self.has_ended |= ends && !self.txs.is_empty();
    }
}

/// Whether an offer in this state stands, provided that the ledger has its tokens. A sale that a fork
/// has removed may never return, and the seller can't see what became of the buyer's coins.
pub(crate) fn is_on_offer(state: State) -> bool {
    matches!(state, State::Signed | State::Reorged)
}

#[derive(Clone, Default)]
pub(crate) struct Activities {
    /// Ids count from 1.
    items: Vec<Activity>,
    /// Each item's id when it was opened, and again whenever it was a listing that traded.
    timeline: Vec<u64>,
    pub listed: BTreeMap<OutPoint, u64>,
    /// Items whose state can change without a reorganisation.
    pub unsettled: BTreeSet<u64>,
    stale: BTreeSet<u64>,
    /// The items that were announced before the wallet could tell whose their inputs are. None until the
    /// file has been read, since that is not saved.
    unread: Option<BTreeSet<u64>>,
    pub events: EventLog,
}

impl Activities {
    pub fn last_id(&self) -> u64 {
        self.items.len() as u64
    }

    pub fn get(&self, id: u64) -> Result<&Activity, Error> {
        step();
        self.items.get((id as usize).wrapping_sub(1)).ok_or(Error::NotFound(id))
    }

    /// A transaction's item, and its role there.
    pub fn purpose(&self, txid: Txid, known: &Known) -> Option<(u64, Role)> {
        let id = known.activity?;
        let (_, role) = self.get(id).ok()?.txs.iter().find(|(linked, _)| *linked == txid)?;
        Some((id, *role))
    }

    pub fn edit(&mut self, id: u64) -> Option<&mut Activity> {
        let activity = self.items.get_mut((id as usize).wrapping_sub(1))?;
        self.stale.insert(id);
        Some(activity)
    }

    pub fn open(&mut self, activity: Activity) {
        self.items.push(activity);
        self.move_to_front(self.last_id());
    }

    fn move_to_front(&mut self, id: u64) {
        self.timeline.push(id);
        self.items[id as usize - 1].place = self.timeline.len() as u64;
    }

    /// The places below `before` with their items, the latest first.
    pub fn latest(&self, before: u64) -> impl Iterator<Item = (u64, u64)> {
        let places = (1..before.min(self.timeline.len() as u64 + 1)).rev();
        let all = places.map(|place| (place, self.timeline[place as usize - 1]));
        all.filter(|&(place, id)| self.items[id as usize - 1].place == place)
    }

    pub fn set_state(&mut self, id: u64, state: State) -> Option<()> {
        let item = self.edit(id)?;
        let is_mined = |state| matches!(state, State::Confirmed | State::Final);
        let is_sale =
            !item.offers.is_empty() && is_mined(state) && !item.state.is_some_and(is_mined);
        item.set_state(state);
        if is_sale {
            self.move_to_front(id);
        }
        Some(())
    }

    /// Notes that a quote's last fill has taken its item over.
    pub fn fill(&mut self, id: u64, time: u64) -> Option<()> {
        self.edit(id)?.filled_at = Some(time);
        self.move_to_front(id);
        Some(())
    }

    pub fn set_purpose(&mut self, id: u64, purpose: Purpose, raises: Option<u64>) -> Option<()> {
        let item = self.edit(id)?;
        (item.purpose, item.raises) = (Some(purpose), raises);
        if let Some(parent) = raises {
            self.edit(parent)?.raised_by.push(id);
        }
        Some(())
    }

    pub fn list(&mut self, id: u64, outpoint: OutPoint, offer: Option<Offer>) -> Option<()> {
        let activity = self.edit(id)?;
        activity.kind = Some(Kind::Sell);
        activity.offers.retain(|(other, _)| *other != outpoint);
        activity.offers.push((outpoint, offer));
        self.listed.insert(outpoint, id);
        Some(())
    }

    /// Turns an offer into a plain item for the transaction that seemed to open it. Returns the
    /// item's other transactions, which it gives up.
    pub fn unlist(&mut self, id: u64) -> Option<Vec<Txid>> {
        self.listed.retain(|_, item| *item != id);
        let activity = self.edit(id)?;
        let (opening, others): (Vec<_>, Vec<_>) =
            activity.txs.iter().partition(|(_, role)| *role == Role::Split);
        activity.txs = opening.into_iter().map(|(txid, _)| (txid, Role::Deal)).collect();
        (activity.kind, activity.offers) = (None, Vec::new());
        Some(others.into_iter().map(|(txid, _)| txid).collect())
    }

    /// Gives an item's transactions to another, its deals in a new `role`. Returns them.
    pub fn merge(&mut self, id: u64, into: u64, role: Role) -> Option<Vec<Txid>> {
        let item = self.edit(id)?;
        (item.merged_into, item.abandoned) = (Some(into), true);
        let txs = std::mem::take(&mut item.txs);
        let renamed =
            txs.iter().map(|&(txid, old)| (txid, if old == Role::Deal { role } else { old }));
        self.edit(into)?.txs.extend(renamed);
        Some(txs.into_iter().map(|(txid, _)| txid).collect())
    }

    pub fn note_stocked(&mut self, id: u64, is_live: bool) -> Option<()> {
        let item = self.edit(id)?;
        (item.is_live, item.has_fork_since_stocked) = (Some(is_live), false);
        Some(())
    }

    pub fn note_fork(&mut self) {
        for &id in self.listed.values() {
            self.items[id as usize - 1].has_fork_since_stocked = true;
        }
    }

    pub fn note_restated(&mut self, id: u64, state: State) {
        self.stale.remove(&id);
        match state {
            State::Final | State::Conflicted | State::Cancelled => self.unsettled.remove(&id),
            _ => self.unsettled.insert(id),
        };
    }

    pub fn unsettle_all(&mut self) {
        self.stale = (1..=self.last_id()).collect();
    }
}

impl Wallet {
    pub(crate) fn open_activity(
        &mut self,
        kind: Option<Kind>,
        time: u64,
        to: Option<String>,
    ) -> u64 {
        self.record(Record::Opened { kind, time, to });
        self.activities.last_id()
    }

    /// Has the next [`Wallet::restate`] look at the items that a transaction bears on.
    pub(crate) fn unsettle(&mut self, txid: Txid) {
        let Activities { listed, stale, .. } = &mut self.activities;
        let known = &self.graph.txs[&txid];
        stale.extend(
            known.spends().filter_map(|from| listed.get(&from).copied()).chain(known.activity),
        );
    }

    /// The same for every item that is under way. One that has ended may be so again, if it has a
    /// cancellation that can still be mined.
    pub(crate) fn unsettle_open(&mut self) {
        let Activities { unsettled, stale, .. } = &mut self.activities;
        let open = self.graph.open.iter().filter_map(|txid| self.graph.txs[txid].activity);
        stale.extend(open.chain(unsettled.iter().copied()));
    }

    /// Announces the changes of every item that is still under way.
    pub(crate) fn restate_unsettled(&mut self) {
        self.graph.bury();
        self.memo.clear();
        self.unsettle_open();
        self.restate();
    }

    /// Announces an item whose state is the same, since clients read it again only when they hear of it.
    pub(crate) fn announce_again(&mut self, id: u64) {
        if let Some(state) = self.activities.get(id).ok().and_then(|item| item.state) {
            self.record(Record::Changed { id, state, block: self.history_block() });
        }
    }

    /// Announces the states that have changed, and what that means for the quotes.
    pub(crate) fn restate(&mut self) {
        self.announce_read();
        self.restate_stale();
        self.review_quotes();
        self.restate_stale();
        self.restate_orders();
        self.save_verdicts();
    }

    /// Announces again the items whose kind and legs have become known, unless a new state does that.
    fn announce_read(&mut self) {
        let is_unread = |id| self.activities.get(id).is_ok_and(|item| self.is_unread(item));
        let Some(unread) = &self.activities.unread else {
            // A search that has gone back also makes items unread whose events had their kinds.
            let has_gone_back = self.coverage().is_rescanning || self.search.old_chain().is_some();
            let all = (1..=self.activities.last_id()).filter(|&id| !has_gone_back && is_unread(id));
            self.activities.unread = Some(all.collect());
            return;
        };
        for id in Vec::from_iter(unread.iter().copied().filter(|&id| !is_unread(id))) {
            self.activities.unread.get_or_insert_default().remove(&id);
            self.activities.stale.insert(id);
            if self.activities.get(id).is_ok_and(|it| it.state == Some(self.state_of(it).0)) {
                self.announce_again(id);
            }
        }
    }

    fn is_unread(&self, item: &Activity) -> bool {
        let mut deals = item.versions(&self.graph, Role::Deal);
        item.kind.is_none() && deals.any(|(_, it)| !it.dead && self.may_lack_inputs(it))
    }

    /// Reads the stale items from one view, and reports where that differs from the last report.
    fn restate_stale(&mut self) {
        let (mut reports, mut unread) = (Vec::new(), Vec::new());
        for id in std::mem::take(&mut self.activities.stale) {
            if self.limit_orders.unsettle(id) {
                continue;
            }
            let activity = self.activities.get(id).expect("only items go stale");
            let (state, _) = self.state_of(activity);
            if activity.state != Some(state) {
                reports.push(Record::Changed { id, state, block: self.history_block() });
                unread.extend(self.is_unread(activity).then_some(id));
            }
            if is_on_offer(state)
                && let Some((lot, _)) = self.shown_listing(activity)
            {
                let saved = self.was_in_ledger(activity, lot);
                let is_live = self.is_in_ledger(lot).filter(|&is_live| saved != Some(is_live));
                reports.extend(is_live.map(|is_live| Record::Stocked { id, is_live }));
            }
            self.activities.note_restated(id, state);
        }
        reports.into_iter().for_each(|report| self.record(report));
        self.activities.stale.clear();
        self.activities.unread.get_or_insert_default().extend(unread);
    }

    /// An item's state, and the transaction that decides it.
    pub(crate) fn assess(&self, item: &Activity) -> (State, Option<Txid>) {
        let height = self.history_block().map_or(0, |tip| tip.height);
        self.read(item).state(height, |spender, lot| self.takes(spender, lot))
    }

    pub(crate) fn depth(&self, block: BlockId) -> u32 {
        self.history_block().map_or(0, |tip| tip.height.saturating_sub(block.height))
    }

    /// The transactions of an item whose fees are paid, are expected to be, or can't be told.
    pub(crate) fn counted<'a>(&'a self, activity: &Activity) -> impl Iterator<Item = &'a Known> {
        let is_of_old_chain = self.old_outcome(activity).is_some();
        // If this copy has signed a version, the view tells which is expected.
        let is_unknown = |known: &Known| {
            !known.dead && self.signed_versions(known).next().is_none() && self.fee(known).is_none()
        };
        // Of two versions that two chains hold, the history's chain has paid for only one.
        let old = Vec::from_iter(activity.txs.iter().filter(|it| self.old_block(it.0).is_some()));
        let shown = activity.txs.iter().filter(move |(txid, role)| {
            old.iter().all(|(_, its)| its != role) || self.old_block(*txid).is_some()
        });
        let all = shown.map(|(txid, _)| (*txid, &self.graph.txs[txid]));
        let counted = all.filter(move |(txid, it)| match is_of_old_chain {
            _ if self.old_block(*txid).is_some() => true,
            true => self.listed_block(State::Confirmed, *txid).is_some(),
            false => it.block.is_some() || self.view().is_leading(*txid) || is_unknown(it),
        });
        counted.map(|(_, known)| known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file may have these states, and no change of the flag between them.
    #[test]
    fn an_offer_that_was_sold_is_not_live_until_the_ledger_says_so_again() {
        let mut offer = Activity { is_live: Some(true), ..Activity::default() };
        [State::Confirmed, State::Reorged].into_iter().for_each(|state| offer.set_state(state));
        assert_eq!(offer.is_live, Some(false));
    }
}
