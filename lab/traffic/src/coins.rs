//! The coins that the generator can spend, in a table that can be wound back and forth.

use std::ops::Range;

use bitcoin::OutPoint;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::limits::{PLAIN_COINS, RANDOM_PROBES};
use crate::owners::Owner;

/// An unspent output and the tokens on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coin {
    pub outpoint: OutPoint,
    pub owner: Owner,
    pub sats: u64,
    pub tokens: u64,
}

/// What a transaction does to one slot of the table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Move {
    pub slot: u32,
    pub before: Option<Coin>,
    pub after: Option<Coin>,
}

#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Vacant,
    Held(Coin),
    /// A transaction that is planned but not yet made has claimed it.
    Claimed,
}

impl From<Option<Coin>> for Slot {
    fn from(coin: Option<Coin>) -> Self {
        coin.map_or(Self::Vacant, Self::Held)
    }
}

/// Plain coins, then token coins with some room to grow. A coin keeps its slot for life, so a
/// transaction from one branch fits another exactly when its slots hold what they held before.
pub(crate) struct Coins {
    slots: Vec<Slot>,
    plain: u32,
    live: u32,
}

impl Coins {
    pub fn new(live_outputs: u32) -> Self {
        let plain = Self::plain_count(live_outputs);
        let size = plain as usize + live_outputs as usize * 5 / 4 + 8;
        Self { slots: vec![Slot::Vacant; size], plain, live: 0 }
    }

    /// The number of plain coins that go with this many token outputs.
    pub fn plain_count(live_outputs: u32) -> u32 {
        live_outputs.clamp(*PLAIN_COINS.start(), *PLAIN_COINS.end())
    }

    /// Token coins, not counting the effect of claims.
    pub fn live(&self) -> u32 {
        self.live
    }

    pub fn plain_slots(&self) -> Range<u32> {
        0..self.plain
    }

    pub fn token_slots(&self) -> Range<u32> {
        self.plain..self.slots.len() as u32
    }

    /// Claims a random slot that holds a coin, or a vacant one if `held` is false.
    pub fn claim(&mut self, among: Range<u32>, held: bool, rng: &mut impl Rng) -> Option<Move> {
        let fits = |slot: &u32| match self.slots[*slot as usize] {
            Slot::Held(_) => held,
            Slot::Vacant => !held,
            Slot::Claimed => false,
        };
        let probes = (0..RANDOM_PROBES).map(|_| rng.random_range(among.clone()));
        let slot = probes.chain(among.clone()).find(fits)?;
        Some(self.claim_slot(slot))
    }

    pub fn claim_slot(&mut self, slot: u32) -> Move {
        let before = match std::mem::replace(&mut self.slots[slot as usize], Slot::Claimed) {
            Slot::Held(coin) => Some(coin),
            Slot::Vacant | Slot::Claimed => None,
        };
        Move { slot, before, after: None }
    }

    /// Gives up claims.
    pub fn release(&mut self, moves: &[Move]) {
        for change in moves {
            self.slots[change.slot as usize] = change.before.into();
        }
    }

    pub fn can_apply(&self, moves: &[Move]) -> bool {
        moves.iter().all(|change| self.slots[change.slot as usize] == change.before.into())
    }

    pub fn apply(&mut self, moves: &[Move]) {
        moves.iter().for_each(|change| self.set(change.slot, change.before, change.after));
    }

    pub fn undo(&mut self, moves: &[Move]) {
        moves.iter().for_each(|change| self.set(change.slot, change.after, change.before));
    }

    fn set(&mut self, slot: u32, from: Option<Coin>, to: Option<Coin>) {
        self.slots[slot as usize] = to.into();
        if slot >= self.plain {
            self.live = self.live + u32::from(to.is_some()) - u32::from(from.is_some());
        }
    }
}
