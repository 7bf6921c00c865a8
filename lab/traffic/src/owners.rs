//! The scripts that own generated coins.

use bitcoin::opcodes::all::{OP_DROP, OP_PUSHNUM_1};
use bitcoin::script::Builder;
use bitcoin::{ScriptBuf, Witness};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::limits::{BUSY_PERCENT, BUSY_RANK_BITS, FAUCETS};

/// One owner. The lowest numbers are the busiest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner(u32);

impl Owner {
    pub const TREASURY: Self = Self(u32::MAX);
    /// Owns nothing, so its witness unlocks no coin.
    pub const THIEF: Self = Self(u32::MAX - 1);

    /// One of the keys in all wallets' rings. They lie above the owners that are drawn.
    pub fn ring_key(number: u32) -> Self {
        Self((1 << 31) + number)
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
