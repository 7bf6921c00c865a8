//! Announcing each item whose state has changed.

use std::collections::BTreeSet;

use bitcoin::Txid;

use crate::api::{Kind, State};
use crate::intents::{Activities, Remark, is_on_offer};
use crate::storage::Record;
use crate::wallet::Wallet;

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
        self.repeat_event(id, None);
    }

    fn repeat_event(&mut self, id: u64, remark: Option<Remark>) {
        let Ok(item) = self.activities.get(id) else { return };
        let Some(state) = item.state else { return };
        let remark = self.reader().remark_on(item, state).or(remark);
        self.event(id, state, remark).for_each(|record| self.record(record));
    }

    fn event(
        &self,
        id: u64,
        state: State,
        remark: Option<Remark>,
    ) -> impl Iterator<Item = Record> + use<> {
        let remark = remark.map(|remark| Record::Remarked { id, remark });
        remark.into_iter().chain([Record::Changed {
            id,
            state,
            block: self.facts().history_block(),
        }])
    }

    /// Announces the states that have changed, and what that means for the quotes.
    pub(crate) fn restate(&mut self) {
        self.announce_read();
        self.activities.unsettle_unnamed();
        self.restate_stale();
        self.review_quotes();
        self.restate_stale();
        self.restate_orders();
        self.announce_stuck();
        self.save_verdicts();
    }

    fn announce_stuck(&mut self) {
        let stuck = self.reader().stuck_items();
        let before = self.activities.stuck.as_ref();
        let new = stuck.keys().copied().filter(|id| before.is_some_and(|it| !it.contains_key(id)));
        let new = Vec::from_iter(new);
        // A limit order is stuck if one of its parts is.
        let order_of = |id: &u64| self.limit_orders.order_of(*id);
        let mut orders = BTreeSet::from_iter(new.iter().filter_map(order_of));
        for order in before.into_iter().flat_map(|it| it.keys()).filter_map(order_of) {
            orders.remove(&order);
        }
        new.into_iter().for_each(|id| self.repeat_event(id, Some(Remark::Stuck)));
        orders.into_iter().for_each(|order| self.announce_again(order));
        self.activities.stuck = Some(stuck);
    }

    /// Announces again the items whose kind and legs have become known, unless a new state does that.
    fn announce_read(&mut self) {
        let is_unread = |id| self.activities.is(id, |item| self.reader().is_unread(item));
        let Some(unread) = &self.activities.unread else {
            // A search that has gone back also makes items unread whose events had their kinds.
            let has_gone_back =
                self.facts().coverage().is_rescanning || self.search.old_chain().is_some();
            let all = (1..=self.activities.last_id()).filter(|&id| !has_gone_back && is_unread(id));
            self.activities.unread = Some(all.collect());
            return;
        };
        for id in Vec::from_iter(unread.iter().copied().filter(|&id| !is_unread(id))) {
            self.activities.unread.get_or_insert_default().remove(&id);
            self.activities.stale.insert(id);
            if self.activities.is(id, |it| it.state == Some(self.reader().state_of(it).0)) {
                self.announce_again(id);
            }
        }
    }

    /// Reads the stale items from one view, and reports where that differs from the last report.
    fn restate_stale(&mut self) {
        let (mut reports, mut unread) = (Vec::new(), Vec::new());
        for id in std::mem::take(&mut self.activities.stale) {
            if self.limit_orders.unsettle(id) {
                continue;
            }
            let activity = self.activities.get(id).expect("only items go stale");
            let (state, _) = self.reader().state_of(activity);
            let (remark, course) = (self.reader().remark_on(activity, state), activity.course);
            if activity.state != Some(state) || course.phase_after(state, remark) != course.phase {
                reports.extend(self.event(id, state, remark));
                unread.extend(self.reader().is_unread(activity).then_some(id));
            }
            if is_on_offer(state)
                && let Some((lot, _)) = self.reader().shown_listing(activity)
            {
                let saved = self.reader().was_in_ledger(activity, lot);
                let is_live =
                    self.facts().is_in_ledger(lot).filter(|&is_live| saved != Some(is_live));
                reports.extend(is_live.map(|is_live| Record::Stocked { id, is_live }));
            }
            self.activities.note_restated(id, state);
        }
        reports.into_iter().for_each(|report| self.record(report));
        self.activities.stale.clear();
        self.activities.unread.get_or_insert_default().extend(unread);
    }
}
