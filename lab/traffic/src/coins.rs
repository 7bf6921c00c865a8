//! The coins that the generator can spend, in a table that can be wound back and forth.

use std::collections::BTreeMap;
use std::ops::Range;

use bitcoin::OutPoint;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::limits::{PLAIN_COINS, PURSE_SLOTS, RANDOM_PROBES};
use crate::owners::{Owner, Ring};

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

/// Plain coins, then token coins with some room to grow, then each wallet's *purse* of plain coins. A coin
/// keeps its slot for life, so a transaction from one branch fits another exactly when its slots
/// hold what they held before.
pub(crate) struct Coins {
    slots: Vec<Slot>,
    /// The slots of the purses that are not vacant.
    purses: BTreeMap<u32, Slot>,
    /// How many coins have been paid to each ring.
    used_keys: BTreeMap<Ring, u32>,
    plain: u32,
    live: u32,
}

impl Coins {
    pub fn new(live_outputs: u32) -> Self {
        let plain = Self::plain_count(live_outputs);
        let size = plain as usize + live_outputs as usize * 5 / 4 + 8;
        let (purses, used_keys) = Default::default();
        Self { slots: vec![Slot::Vacant; size], purses, used_keys, plain, live: 0 }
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
        let before = match self.replace(slot, Slot::Claimed) {
            Slot::Held(coin) => Some(coin),
            Slot::Vacant | Slot::Claimed => None,
        };
        Move { slot, before, after: None }
    }

    /// The slot and the value of each coin in a wallet's purse.
    pub fn purse(&self, wallet: u32) -> Vec<(u32, u64)> {
        let held = |(&slot, it): (&u32, &Slot)| match it {
            Slot::Held(coin) => Some((slot, coin.sats)),
            Slot::Vacant | Slot::Claimed => None,
        };
        self.purses.range(self.purse_slots(wallet)).filter_map(held).collect()
    }

    pub fn is_purse_crowded(&self, wallet: u32) -> bool {
        self.purses.range(self.purse_slots(wallet)).count() > PURSE_SLOTS as usize / 2
    }

    /// Claims a vacant slot of a wallet's purse.
    pub fn claim_in_purse(&mut self, wallet: u32) -> Option<Move> {
        let vacant = self.purse_slots(wallet).find(|slot| self.get(*slot) == Slot::Vacant)?;
        Some(self.claim_slot(vacant))
    }

    pub fn used_keys(&self, ring: Ring) -> u32 {
        self.used_keys.get(&ring).copied().unwrap_or(0)
    }

    /// Gives up claims.
    pub fn release(&mut self, moves: &[Move]) {
        for change in moves {
            self.replace(change.slot, change.before.into());
        }
    }

    pub fn can_apply(&self, moves: &[Move]) -> bool {
        moves.iter().all(|change| self.get(change.slot) == change.before.into())
    }

    pub fn apply(&mut self, moves: &[Move]) {
        moves.iter().for_each(|change| self.set(change.slot, change.before, change.after));
        self.count_keys(moves, 1);
    }

    pub fn undo(&mut self, moves: &[Move]) {
        moves.iter().for_each(|change| self.set(change.slot, change.after, change.before));
        self.count_keys(moves, -1);
    }

    fn count_keys(&mut self, moves: &[Move], step: i32) {
        for ring in moves.iter().filter_map(|change| change.after?.owner.ring()) {
            let used = self.used_keys.entry(ring).or_default();
            *used = used.wrapping_add_signed(step);
        }
    }

    fn purse_slots(&self, wallet: u32) -> Range<u32> {
        let first = self.slots.len() as u32 + wallet * PURSE_SLOTS;
        first..first + PURSE_SLOTS
    }

    fn get(&self, slot: u32) -> Slot {
        *self.slots.get(slot as usize).or_else(|| self.purses.get(&slot)).unwrap_or(&Slot::Vacant)
    }

    fn replace(&mut self, slot: u32, new: Slot) -> Slot {
        match self.slots.get_mut(slot as usize) {
            Some(old) => std::mem::replace(old, new),
            None if new == Slot::Vacant => self.purses.remove(&slot).unwrap_or(Slot::Vacant),
            None => self.purses.insert(slot, new).unwrap_or(Slot::Vacant),
        }
    }

    fn set(&mut self, slot: u32, from: Option<Coin>, to: Option<Coin>) {
        self.replace(slot, to.into());
        if self.token_slots().contains(&slot) {
            self.live = self.live + u32::from(to.is_some()) - u32::from(from.is_some());
        }
    }
}
