//! The fees that other traffic bids for room in blocks and mempools.
//!
//! That traffic is only a pair of rates. It holds no transactions, so a spike costs a run no time.

use kestrel_scenario::Bids;

use crate::limits::{ESTIMATE_LAG_BLOCKS, ESTIMATED_FEE_KVB};

/// Each change of the bids, with the height of the first block that it bears on.
#[derive(Default)]
pub(crate) struct Bidding(Vec<(u32, Bids)>);

impl Bidding {
    pub fn set(&mut self, from: u32, bids: Bids) {
        self.0.push((from, bids));
    }

    pub fn now(&self) -> Bids {
        self.at(u32::MAX)
    }

    pub fn at(&self, height: u32) -> Bids {
        self.0.iter().rfind(|(from, _)| *from <= height).map_or(Bids::default(), |(_, bids)| *bids)
    }

    /// Bitcoin Core's estimate goes by how long mined transactions have waited, and so learns late.
    pub fn estimate_kvb(&self, tip: u32) -> u64 {
        let earlier = self.at((tip + 1).saturating_sub(ESTIMATE_LAG_BLOCKS));
        (earlier.rate * 1000).max(ESTIMATED_FEE_KVB)
    }
}
