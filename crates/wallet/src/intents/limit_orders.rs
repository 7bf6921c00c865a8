//! Limit orders as they were saved: what was ordered, which items are parts, and which have stopped.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};

use crate::base::{Error, Result, Terms};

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

pub(crate) struct Saved {
    pub mandate: Mandate,
    /// The first coin of its line.
    pub root: OutPoint,
    pub parts: Vec<u64>,
    /// Those of the token that placed it.
    pub daily_fees: Option<u64>,
    /// Why the market's last try left some of it unplaced. It is not saved.
    pub obstacle: Option<String>,
}

/// An order is known by the id of its item.
#[derive(Default)]
pub(crate) struct LimitOrders {
    pub all: BTreeMap<u64, Saved>,
    by_part: BTreeMap<u64, u64>,
    /// Those that have not been stopped, and so may sign further swaps and listings.
    pub working: BTreeSet<u64>,
    /// Those whose live rest was still open at its end.
    pub ran_out: BTreeSet<u64>,
    /// Those whose state may have changed.
    pub stale: BTreeSet<u64>,
}

impl LimitOrders {
    pub fn open(&mut self, order: u64, mandate: Mandate, root: OutPoint) {
        let (parts, daily_fees, obstacle) = Default::default();
        self.all.insert(order, Saved { mandate, root, parts, daily_fees, obstacle });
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

    pub fn get(&self, order: u64) -> Result<&Saved> {
        self.all.get(&order).ok_or(Error::NotFound(order))
    }
}
