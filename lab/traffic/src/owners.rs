//! The scripts that own generated coins.

use bitcoin::opcodes::all::{OP_DROP, OP_PUSHNUM_1};
use bitcoin::script::Builder;
use bitcoin::{ScriptBuf, Witness};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::limits::{BUSY_PERCENT, BUSY_RANK_BITS, FAUCETS, RING_KEYS};

/// The keys of wallets' rings lie above the owners that are drawn, and below the faucets.
const RING_OWNERS: std::ops::Range<u32> = 2 << 30..3 << 30;

/// One of a wallet's chains of keys, which it uses in turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ring(pub u32);

/// One owner. The lowest numbers are the busiest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner(u32);

impl Owner {
    pub const TREASURY: Self = Self(u32::MAX);
    /// Owns nothing, so its witness unlocks no coin.
    pub const THIEF: Self = Self(u32::MAX - 1);

    /// The key that follows so many `used` ones.
    pub fn in_ring(Ring(ring): Ring, used: u32) -> Self {
        Self(RING_OWNERS.start + ring * RING_KEYS + used % RING_KEYS)
    }

    pub fn ring(self) -> Option<Ring> {
        RING_OWNERS.contains(&self.0).then(|| Ring((self.0 - RING_OWNERS.start) / RING_KEYS))
    }

    pub fn faucet(index: u32) -> Self {
        Self(u32::MAX - 2 - index % FAUCETS)
    }
}

/// All owners of one world.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Owners {
    salt: u32,
    count: u32,
}

impl Owners {
    pub fn new(seed: u64, live_outputs: u32) -> Self {
        Self { salt: (seed ^ (seed >> 32)) as u32, count: (live_outputs / 2).max(8) }
    }

    /// Each output's owner is drawn afresh, so that no script can be guessed from the inputs.
    pub fn draw(&self, rng: &mut impl Rng) -> Owner {
        if rng.random_ratio(BUSY_PERCENT, 100) {
            let first = 1u32 << rng.random_range(0..BUSY_RANK_BITS);
            Owner((rng.random_range(first..2 * first) - 1) % self.count)
        } else {
            Owner(rng.random_range(0..self.count))
        }
    }

    /// The two busiest owners, then ever quieter ones.
    pub fn watched(&self) -> impl Iterator<Item = Owner> {
        let count = self.count;
        [0, 1, 3, 7, 31, 127, 1_000, 10_000].into_iter().filter(move |&n| n < count).map(Owner)
    }

    pub fn script(&self, owner: Owner) -> ScriptBuf {
        self.witness_script(owner).to_p2wsh()
    }

    pub fn witness(&self, owner: Owner) -> Witness {
        Witness::from_slice(&[self.witness_script(owner)])
    }

    fn witness_script(&self, owner: Owner) -> ScriptBuf {
        let name = (u64::from(self.salt) << 32 | u64::from(owner.0)).to_le_bytes();
        Builder::new().push_slice(name).push_opcode(OP_DROP).push_opcode(OP_PUSHNUM_1).into_script()
    }
}
