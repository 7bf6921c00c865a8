//! How buyers who come at once spread over the standing offers, so that few race for one.
//!
//! Each buyer's seed puts the offers in an order of its own. Providers name the first few in that order
//! among the offers within *reach* of the best. They mostly agree on those, though their books differ by
//! the last moment's swaps, so the buyer can go by a majority. The reach grows with the crowd, which is
//! about to take the offers in between anyway. See `journal/lost-races.md`.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoin::OutPoint;
use bitcoin::hashes::{Hash, siphash24};
use kestrel_wallet::Terms;
use serde::{Deserialize, Serialize};

use crate::limits::{CROWD_STEP, CROWD_STEPS, CROWD_TIME, NEAR_TIE_PARTS};
use crate::row::better;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    pub seed: u64,
    /// How often others have got to a row before this order.
    pub losses: u8,
}

impl Draw {
    /// An offer's place in this buyer's order. The lowest comes first.
    pub(crate) fn place(&self, offer: OutPoint) -> u64 {
        let txid = offer.txid.as_byte_array();
        siphash24::Hash::hash_to_u64_with_keys(self.seed, offer.vout.into(), txid)
    }

    /// `crowd` is how many offers have just been taken.
    pub(crate) fn reach(&self, crowd: u32) -> Reach {
        let steps = (1 + u64::from(crowd / CROWD_STEP)).min(CROWD_STEPS);
        Reach {
            near_ties: (steps << self.losses.min(16)).min(NEAR_TIE_PARTS),
            rows: (crowd as usize).saturating_mul(1 + usize::from(self.losses)),
        }
    }
}

/// How far from the best offer a drawn one may be.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    near_ties: u64,
    /// Keeps a few lost races in a thin book from leading far down it.
    rows: usize,
}

impl Reach {
    pub const NEAR_TIE: Self = Self { near_ties: 1, rows: 0 };

    /// The dearest ask within reach of this one.
    pub fn beyond(&self, ask: Terms) -> Terms {
        let more = ask.price.saturating_mul(self.near_ties) / NEAR_TIE_PARTS;
        Terms { price: ask.price.saturating_add(more), ..ask }
    }

    /// Whether it covers an ask that has `rank` others before it.
    pub fn covers(&self, best: Terms, rank: usize, ask: Terms) -> bool {
        let reach = if rank < self.rows { self } else { &Self::NEAR_TIE };
        better(ask, reach.beyond(best)).is_le()
    }

    pub fn is_wide(&self) -> bool {
        self.near_ties > 1 && self.rows > 0
    }
}

/// When a provider has lately seen offers taken, oldest first.
#[derive(Default)]
pub(crate) struct Crowd(VecDeque<Duration>);

impl Crowd {
    pub fn add(&mut self, now: Duration) {
        self.0.drain(..self.0.len() - self.size(now) as usize);
        self.0.push_back(now);
    }

    pub fn size(&self, now: Duration) -> u32 {
        (self.0.len() - self.0.partition_point(|at| *at + CROWD_TIME <= now)) as u32
    }
}
