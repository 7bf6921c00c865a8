//! The fee rate that a provider names to wallets.

use crate::limits::FALLBACK_FEE_KVB;

/// The newest blocks whose fees count. There are two, since a miner may leave one empty.
pub const RECENT_BLOCKS: u32 = 2;

/// What a full node shows of fees. It may have no estimate yet, and may forbid the other calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeeSigns {
    /// Its own estimate, for 1,000 virtual bytes. That takes many blocks to follow a spike.
    pub estimate: Option<u64>,
    /// The least that its mempool takes, for 1,000 virtual bytes. Old releases may estimate less.
    pub floor: Option<u64>,
    /// What most of a recent block paid for one virtual byte, rounded down, if one was full.
    pub paid_in_full_blocks: Option<u64>,
}

impl FeeSigns {
    /// Base units for 1,000 virtual bytes.
    pub fn rate(self) -> Option<u64> {
        let going =
            self.paid_in_full_blocks.map(|rate| rate.saturating_add(1).saturating_mul(1000));
        let least = self.floor.max(going);
        least.filter(|least| *least > self.estimate.unwrap_or(FALLBACK_FEE_KVB)).or(self.estimate)
    }
}
