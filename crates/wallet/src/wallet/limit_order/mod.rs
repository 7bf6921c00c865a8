//! Limit orders: one saved intent that trades what crosses the book, and leaves the rest there.
//!
//! An order has an item of its own, which moves nothing. Its swaps, lots, quotes and their fills are
//! ordinary items, and are its *parts*. The file holds what was ordered, which items are parts, and
//! whether the order has been stopped. How much it has left is read from its [line](line).

mod reclaim;
mod rest;

use bitcoin::{OutPoint, Txid};

pub use self::rest::*;
use crate::api::{self, Kind, State, Units};
use crate::base::{Error, Result, Terms, WORKING_SECONDS};
use crate::history::Unplaced;
use crate::intents::{Mandate, Part, Saved};
use crate::storage::Record;
use crate::wallet::{Ties, Wallet};

impl Wallet {
    /// Makes the item of a transaction that was just signed a part of the order in `ties`, or else of a new order.
    /// Call it before the save that holds the item. It gives the order.
    pub fn add_to_order(&mut self, ties: &Ties, mandate: &Mandate, part: u64) -> Result<u64> {
        let txs = self.activities.get(part)?.txs.iter();
        let inputs = txs.flat_map(|(txid, _)| self.graph.txs[txid].spends());
        let own = Vec::from_iter(inputs.filter(|from| self.facts().own_key(from).is_some()));
        let root = ties.root.filter(|root| own.contains(root));
        let root = root.or_else(|| self.listings().best_root(own.into_iter()));
        self.add_part(ties.order, mandate, root.ok_or(Error::NotFound(part))?, part)
    }

    pub(crate) fn add_part(
        &mut self,
        order: Option<u64>,
        &mandate: &Mandate,
        root: OutPoint,
        part: u64,
    ) -> Result<u64> {
        let time = self.activities.get(part)?.time;
        let order = order.unwrap_or_else(|| {
            let order = self.open_activity(Some(Kind::Order), time, None);
            self.record(Record::Ordered { order, mandate, root });
            order
        });
        self.record(Record::Joined { order, part });
        self.restate();
        Ok(order)
    }

    /// Saves the daily fees of the token that placed an order. Call it before the save that holds the order.
    pub fn cap_order(&mut self, order: u64, daily_fees: u64) {
        if self.limit_orders.get(order).is_ok_and(|saved| saved.daily_fees.is_none()) {
            self.record(Record::Capped { order, daily_fees });
        }
    }

    /// The key to tag a new swap or lot with.
    pub(crate) fn key_to_tag(&self, ties: &Ties) -> Option<String> {
        let order = ties.order.filter(|_| ties.replaces.is_none());
        ties.new_key().map(String::from).or_else(|| self.listings().key_of_order(order?))
    }

    /// Gives an order the part that another copy of the wallet has signed for it.
    pub(crate) fn join_by_tag(&mut self, txid: Txid) {
        let known = &self.graph.txs[&txid];
        if let Some(part) = known.activity.filter(|&it| self.limit_orders.order_of(it).is_none())
            && self.facts().tagged_input(&known.tx).is_some()
            && !self.facts().only_takes_back(known)
            && let Some(&order) = self.limit_orders.all.keys().rfind(|&&order| {
                let key = self.listings().key_of_order(order);
                key.is_some_and(|key| self.facts().tagger(&key).has_tagged(txid, &known.tx))
            })
        {
            self.record(Record::Joined { order, part });
        }
    }

    /// Keeps an order from signing any further swap or listing. Its parts go on.
    pub fn stop_order(&mut self, order: u64) {
        if self.limit_orders.working.contains(&order) {
            self.record(Record::Stopped { order });
            self.restate();
        }
    }

    /// Also ends its quotes, which would return with the order's coin.
    pub(crate) fn end_order(&mut self, order: u64) {
        let running = self.postings.running();
        let own = running.filter(|(_, it)| self.limit_orders.order_of(it.item) == Some(order));
        for quote in Vec::from_iter(own.map(|(quote, _)| quote)) {
            self.end_quote(quote);
        }
        self.stop_order(order);
    }

    /// Stops the orders of the items that their owner has ended. They would otherwise make up for those.
    pub(crate) fn stop_orders_of(&mut self, items: &[u64]) {
        for &item in items {
            let Some(order) = self.limit_orders.order_of(item) else { continue };
            if self.listings().frees_row_across_rest(order, item) {
                let quotes =
                    Vec::from_iter(self.listings().quotes_of(order).map(|posted| posted.item));
                quotes.into_iter().for_each(|quote| self.suspend(quote));
            }
            self.stop_order(order);
        }
    }

    /// Says why some of an order is unplaced, for the history to show.
    pub fn set_order_obstacle(&mut self, order: u64, obstacle: Option<String>) {
        self.limit_orders.all.entry(order).and_modify(|saved| saved.obstacle = obstacle);
    }

    /// Keeps quotes and limit orders from making up for the items that a preview said to order again.
    pub(crate) fn leave_to_owner(&mut self, stops: &[u64]) {
        for &id in stops {
            let item = self.activities.get(id).ok();
            let fill = item.filter(|it| !it.is_restock && !it.is_cancel_asked(&self.graph));
            if let Some(quote) = fill.and_then(|fill| fill.quote) {
                self.record(Record::Attached { id, quote, part: Part::Stopped });
            }
        }
        self.stop_orders_of(stops);
    }

    /// The orders that have not been stopped, each with the time at which it is due to be, in Unix seconds.
    pub fn working_orders(&self) -> Vec<(u64, u64)> {
        let until = |&order: &u64| {
            let latest = self.activities.get(order).ok()?.time + WORKING_SECONDS;
            let ends = self.limit_orders.get(order).ok()?.mandate.ends;
            Some((order, ends.map_or(latest, |ends| ends.min(latest))))
        };
        self.limit_orders.working.iter().filter_map(until).collect()
    }

    /// The orders that would sign something now, if they could.
    pub fn orders_with_work(&self) -> Vec<u64> {
        self.limit_orders
            .working
            .iter()
            .copied()
            .filter(|&order| self.listings().has_work(order))
            .collect()
    }

    pub fn unplaced(&self, order: u64) -> Option<Unplaced> {
        let purse = self.purse();
        let &Saved { mandate, daily_fees, .. } = self.limit_orders.get(order).ok()?;
        let terms = mandate.terms.part(purse.unplaced_tokens(order)?);
        let awaited = purse.awaited_row(order).map(|row| row.part(terms.tokens));
        // A row's price is rounded in its maker's favour, which may pass the limit.
        let awaited = awaited.filter(|row| row.cmp_for_taker(terms.mirrored()).is_lt());
        let worst_price = awaited.unwrap_or(terms).price;
        let (max_fee, coin) = (purse.fees_left(order), purse.line_coin(order).ok());
        Some(Unplaced { mandate, terms, worst_price, max_fee, daily_fees, coin })
    }

    /// The makers' terms in an order's swaps that providers refuse, though no rival has beaten them.
    /// Those rows are open again, or soon will be, whatever the book shows.
    pub fn rows_of_refused_swaps(&self, order: u64) -> Vec<Terms> {
        self.listings().open_rows(order, |swap| {
            self.reader().view().get(swap).is_some_and(|it| it.rests_on_refusal)
        })
    }

    /// Announces the orders whose states have changed with those of their parts.
    pub(crate) fn restate_orders(&mut self) {
        for order in std::mem::take(&mut self.limit_orders.stale) {
            let state = self.listings().state_of_order(order);
            if self.activities.is(order, |item| item.state != Some(state)) {
                self.record(Record::Changed {
                    id: order,
                    state,
                    block: self.facts().history_block(),
                });
            }
            self.activities.note_restated(order, state);
            // Its owner may now order anew, so no fork may set it to work again.
            let is_over = || match state {
                State::Confirmed | State::Final => self.listings().tip_of(order).is_none(),
                _ => state == State::Cancelled,
            };
            if self.limit_orders.working.contains(&order) && is_over() {
                self.record(Record::Stopped { order });
            }
        }
    }

    /// The tokens that a trade's item buys or sells. Some copy of the wallet has checked and signed the
    /// trade, so its claim counts where a restore or a [revocation](crate::facts::provenance) has left no proof.
    pub fn size_of_trade(&self, item: &api::Activity) -> Option<Units> {
        item.tokens.or(item.claimed_tokens).map(|tokens| Units(tokens.0.abs()))
    }

    /// Saves the wish to cancel an order, and ends its quotes.
    pub(crate) fn call_off(&mut self, order: u64, parts: &[u64]) {
        for &id in parts {
            if self.activities.is(id, |part| !part.is_cancel_asked(&self.graph)) {
                self.record(Record::CalledOff { id });
            }
        }
        let all = Vec::from_iter(self.listings().parts(order).map(|(part, _)| part));
        all.into_iter().for_each(|part| self.close_quote(part));
        self.unsettle_open();
        self.stop_order(order);
    }
}
