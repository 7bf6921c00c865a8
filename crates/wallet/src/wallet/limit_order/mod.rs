//! Limit orders: one saved intent that trades what crosses the book, and leaves the rest there.
//!
//! An order has an item of its own, which moves nothing. Its swaps, lots, quotes and their fills are
//! ordinary items, and are its *parts*. The file holds what was ordered, which items are parts, and
//! whether the order has been stopped. How much it has left is read from its [line](line).

mod cancel;
#[path = "../../history/line.rs"]
mod line;
mod reclaim;
mod rest;
#[path = "../../history/status.rs"]
mod status;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};

pub(crate) use self::line::Tips;
pub use self::rest::RestCost;
pub use self::status::Unplaced;
use crate::api::Kind;
use crate::record::Record;
use crate::{Error, Terms, Ties, Wallet};

/// What a trader has ordered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mandate {
    /// The amount, and the limit for all of it.
    pub terms: Terms,
    /// Base units for a virtual byte. The default is the providers' estimate.
    pub fee_rate: Option<f64>,
    /// The most that its swaps and the openings and endings of its lots may cost together.
    pub max_fee: Option<u64>,
    /// The standing lots that all of the amount would make. Without them, it rests as a live quote.
    pub lots: Option<u32>,
    /// When its rest ends, in Unix seconds.
    pub ends: Option<u64>,
    pub allow_crossing: bool,
}

#[derive(Clone)]
struct Saved {
    mandate: Mandate,
    /// The first coin of its line.
    root: OutPoint,
    parts: Vec<u64>,
    /// Why the market's last try left some of it unplaced. It is not saved.
    obstacle: Option<String>,
}

/// An order is known by the id of its item.
#[derive(Clone, Default)]
pub(crate) struct LimitOrders {
    all: BTreeMap<u64, Saved>,
    by_part: BTreeMap<u64, u64>,
    /// Those that have not been stopped, and so may sign further swaps and listings.
    working: BTreeSet<u64>,
    /// Those whose state may have changed.
    stale: BTreeSet<u64>,
}

impl LimitOrders {
    pub fn open(&mut self, order: u64, mandate: Mandate, root: OutPoint) {
        self.all.insert(order, Saved { mandate, root, parts: Vec::new(), obstacle: None });
        self.working.insert(order);
    }

    /// None if there is no such order.
    pub fn join(&mut self, order: u64, part: u64) -> Option<()> {
        let saved = self.all.get_mut(&order)?;
        if self.by_part.insert(part, order).is_none() {
            saved.parts.push(part);
        }
        self.stale.insert(order);
        Some(())
    }

    pub fn stop(&mut self, order: u64) {
        self.stale.extend(self.working.take(&order));
    }

    pub fn stop_all(&mut self) {
        self.stale.append(&mut self.working);
    }

    pub fn contains(&self, id: u64) -> bool {
        self.all.contains_key(&id)
    }

    pub fn order_of(&self, part: u64) -> Option<u64> {
        self.by_part.get(&part).copied()
    }

    /// Notes that an item may have changed, and says whether it is an order's own.
    pub fn unsettle(&mut self, id: u64) -> bool {
        let is_order = self.contains(id);
        self.stale.extend(self.order_of(id).or(is_order.then_some(id)));
        is_order
    }

    fn get(&self, order: u64) -> Result<&Saved, Error> {
        self.all.get(&order).ok_or(Error::NotFound(order))
    }
}

impl Wallet {
    /// Makes the item of a transaction that was just signed a part of the order in `ties`, or else of a new order.
    /// Call it before the save that holds the item. It gives the order.
    pub fn add_to_order(
        &mut self,
        ties: &Ties,
        mandate: &Mandate,
        part: u64,
    ) -> Result<u64, Error> {
        let txs = self.activities.get(part)?.txs.iter();
        let inputs = txs.flat_map(|(txid, _)| self.graph.txs[txid].spends());
        let own = Vec::from_iter(inputs.filter(|from| self.own_key(from).is_some()));
        let root = ties.root.filter(|root| own.contains(root));
        let root = root.or_else(|| self.best_root(own.into_iter()));
        self.add_part(ties.order, mandate, root.ok_or(Error::NotFound(part))?, part)
    }

    fn add_part(
        &mut self,
        order: Option<u64>,
        &mandate: &Mandate,
        root: OutPoint,
        part: u64,
    ) -> Result<u64, Error> {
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

    /// The key whose tag an order's parts get. It is the same in every copy that has saved the order.
    pub(crate) fn key_of_order(&self, order: u64) -> Option<String> {
        let root = self.limit_orders.get(order).ok()?.root;
        let time = self.activities.get(order).ok()?.time;
        let own = || format!("\0order {order} {time} {root}");
        Some(self.requests.of_item(order).map_or_else(own, String::from))
    }

    /// The key to tag a new swap or lot with.
    pub(crate) fn key_to_tag(&self, ties: &Ties) -> Option<String> {
        let order = ties.order.filter(|_| ties.replaces.is_none());
        ties.new_key().map(String::from).or_else(|| self.key_of_order(order?))
    }

    /// Gives an order the part that another copy of the wallet has signed for it.
    pub(crate) fn join_by_tag(&mut self, txid: Txid) {
        let known = &self.graph.txs[&txid];
        if let Some(part) = known.activity.filter(|&it| self.limit_orders.order_of(it).is_none())
            && self.tagged_input(&known.tx).is_some()
            && !self.only_takes_back(known)
            && let Some(&order) = self.limit_orders.all.keys().rfind(|&&order| {
                let key = self.key_of_order(order);
                key.is_some_and(|key| self.tagger(&key).has_tagged(txid, &known.tx))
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
            if self.frees_row_across_rest(order, item) {
                let quotes = Vec::from_iter(self.quotes_of(order).map(|posted| posted.item));
                quotes.into_iter().for_each(|quote| self.suspend(quote));
            }
            self.stop_order(order);
        }
    }

    /// Says why some of an order is unplaced, for the history to show.
    pub fn set_order_obstacle(&mut self, order: u64, obstacle: Option<String>) {
        self.limit_orders.all.entry(order).and_modify(|saved| saved.obstacle = obstacle);
    }
}
