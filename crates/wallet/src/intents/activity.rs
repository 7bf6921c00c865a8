//! The items of the history, and the state that the chain gives each.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};

use crate::api::{Kind, Purpose, Remedy, State};
use crate::base::{Error, Result, Terms, step};
use crate::facts::{Graph, Known};
use crate::intents::{Course, EventLog, Offer, Phase, Presigned, Quoted, Turn};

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

#[derive(Default)]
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
    pub course: Course,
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

#[derive(Default)]
pub(crate) struct Activities {
    /// Ids count from 1.
    items: Vec<Activity>,
    /// Each item's id when it was opened, and again whenever it was a listing that traded.
    timeline: Vec<u64>,
    pub listed: BTreeMap<OutPoint, u64>,
    /// Items whose state can change without a reorganisation.
    pub unsettled: BTreeSet<u64>,
    pub stale: BTreeSet<u64>,
    /// The items that were announced before the wallet could tell whose their inputs are. None until the
    /// file has been read, since that is not saved.
    pub unread: Option<BTreeSet<u64>>,
    /// The items in [`Phase::Unnamed`].
    pub unnamed: BTreeSet<u64>,
    /// The stuck items, each with the height since which it has waited and what to do to which item. None
    /// until the file has been read.
    pub stuck: Option<BTreeMap<u64, (u32, Remedy, u64)>>,
    pub events: EventLog,
}

impl Activities {
    pub fn last_id(&self) -> u64 {
        self.items.len() as u64
    }

    pub fn get(&self, id: u64) -> Result<&Activity> {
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

    pub fn set_state(&mut self, id: u64, state: State) -> Option<Turn> {
        let item = self.edit(id)?;
        let is_mined = |state| matches!(state, State::Confirmed | State::Final);
        let is_sale =
            !item.offers.is_empty() && is_mined(state) && !item.state.is_some_and(is_mined);
        item.set_state(state);
        let turn = item.course.advance(state);
        match item.course.phase {
            Phase::Unnamed => self.unnamed.insert(id),
            _ => self.unnamed.remove(&id),
        };
        if is_sale {
            self.move_to_front(id);
        }
        Some(turn)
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

    /// Those that are also unread go stale once they are read.
    pub fn unsettle_unnamed(&mut self) {
        if let Some(unread) = &self.unread {
            self.stale.extend(self.unnamed.difference(unread));
        }
    }

    pub fn unsettle_all(&mut self) {
        self.stale = (1..=self.last_id()).collect();
    }

    /// Whether an item stands for a quote that takers can trade with.
    pub fn is_negotiating(&self, id: u64) -> bool {
        self.get(id).is_ok_and(|item| item.txs.is_empty() && !item.abandoned)
    }

    /// The item of the offer on `lot`, if that stands.
    pub fn item_on_offer(&self, lot: &OutPoint) -> Option<u64> {
        let id = *self.listed.get(lot)?;
        self.get(id).ok()?.state.is_some_and(is_on_offer).then_some(id)
    }

    /// The items whose state can change without a reorganisation.
    pub fn under_way(&self) -> impl Iterator<Item = &Activity> {
        self.unsettled.iter().flat_map(|&id| self.get(id))
    }

    /// Whether an item exists, and passes a test.
    pub fn is(&self, id: u64, test: impl FnOnce(&Activity) -> bool) -> bool {
        self.get(id).is_ok_and(test)
    }
}

/// One way in which an item can still complete.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Threat {
    /// A version of a payment or a swap, or the opening of an offer.
    pub txid: Txid,
    /// For an offer, the output that its signature spends.
    pub lot: Option<OutPoint>,
}

impl Threat {
    /// The outputs that it needs. Any other spend of one shuts it out.
    pub fn coins(self, graph: &Graph) -> impl Iterator<Item = OutPoint> {
        graph.txs[&self.txid].spends().filter(move |_| self.lot.is_none()).chain(self.lot)
    }
}

impl Activity {
    /// Its transactions of one role, oldest first.
    pub fn versions<'a>(
        &self,
        graph: &'a Graph,
        role: Role,
    ) -> impl Iterator<Item = (Txid, &'a Known)> {
        let versions = self.txs.iter().filter(move |(_, own)| *own == role);
        versions.map(|(txid, _)| (*txid, &graph.txs[txid]))
    }

    /// Whether the owner's last word is to cancel it. A payment or a swap that has been mined since
    /// then stands, even if a fork removes it again.
    pub fn is_cancel_asked(&self, graph: &Graph) -> bool {
        let asked = self.last_stamp(graph, Role::Cancel).max(self.called_off);
        asked.is_some()
            && asked >= self.last_stamp(graph, Role::Deal).filter(|_| self.offers.is_empty())
    }

    pub fn call_off(&mut self, graph: &Graph) {
        self.called_off = Some(self.last_stamp(graph, Role::Deal).unwrap_or(0));
    }

    pub fn last_stamp(&self, graph: &Graph, role: Role) -> Option<u64> {
        self.versions(graph, role).map(|(_, known)| known.stamp).max()
    }

    /// The ways in which it can still complete, oldest first.
    pub fn threats(&self, graph: &Graph) -> Vec<Threat> {
        if self.offers.is_empty() {
            let open =
                self.versions(graph, Role::Deal).filter(|(txid, _)| graph.open.contains(txid));
            return open.map(|(txid, _)| Threat { txid, lot: None }).collect();
        }
        let lots = self.offers.iter().map(|(lot, _)| *lot);
        let lots =
            lots.filter(|lot| !graph.txs[&lot.txid].dead && graph.mined_spender(lot).is_none());
        lots.map(|lot| Threat { txid: lot.txid, lot: Some(lot) }).collect()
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
