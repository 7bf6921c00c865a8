//! For which blocks the wallet has seen everything. Balances, the history, its export and signing
//! all read this one fact, so that each figure is right, or is unknown and says why.
//!
//! A replay shows every token transaction, but only a search shows plain ones. So it is
//! the search that completes a block. Figures are stated for the *sure* height, which waits for every provider,
//! or for the monitors in its place. Orders go by the *seen* height, which no single provider can
//! hold back: spending a coin that is gone only gets the order refused.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_SIGNING_LAG_BLOCKS;

/// Why something may be missing from blocks that the search has left behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gap {
    /// What the wallet has found shows that there is more.
    Unfound,
    /// No provider had the blocks below this height.
    Pruned { below: u32 },
}

#[derive(Clone, Copy, Debug)]
pub struct Coverage {
    pub tip: Option<u32>,
    /// Most of the providers that answer have been searched up to this height.
    pub seen: u32,
    /// The same for all that the node hears, but for those that are long overdue. It is at most `seen`.
    pub found: u32,
    /// The same with no exception. It is at most `found`.
    pub whole: u32,
    /// Unless there is a gap, the wallet has everything up to this height, and draws conclusions from what no
    /// provider has shown. It is at most `whole`.
    pub sure: u32,
    /// Most of the roster has been searched up to here, and not only most of those that answer.
    pub seen_by_most: u32,
    /// The first height searched for a restored seed.
    pub first: Option<u32>,
    pub gap: Option<Gap>,
    /// The ledger shows that the wallet has missed transactions up to this height.
    pub missed_by: u32,
    /// Replays have shown every token transaction above this height.
    pub read_above: u32,
    /// The history is held at this height until those are found.
    pub horizon: Option<u32>,
    /// The search stands still, because the providers that answer have no blocks below this height.
    pub pruned_below: Option<u32>,
    pub is_rescanning: bool,
    /// The words may have been paid before the genesis, and those blocks are not whole.
    pub lacks_older: bool,
}

impl Coverage {
    /// Whether the search has passed the block at `height`, with no sign that it has missed anything.
    pub fn has_seen(&self, height: u32) -> bool {
        self.gap.is_none() && height <= self.seen
    }

    /// The last block whose token transactions only the search can show.
    pub fn last_unread(&self) -> Option<u32> {
        self.tip.map(|tip| tip.min(self.read_above.max(self.missed_by)))
    }

    /// Whether the search and the replays together have shown every token transaction up to the tip.
    pub fn has_every_transfer(&self) -> bool {
        self.gap.is_none() && self.last_unread().is_some_and(|height| height <= self.sure)
    }

    /// How many blocks lie between the last that is seen and the tip.
    pub fn lag(&self) -> u32 {
        self.tip.map_or(0, |tip| tip.saturating_sub(self.seen))
    }

    /// How far the wallet must have seen to tell which coins are still its own.
    pub fn needed_to_sign(&self) -> u32 {
        let tip = self.tip.unwrap_or(0);
        tip.saturating_sub(MAX_SIGNING_LAG_BLOCKS).max(self.missed_by.min(tip))
    }

    /// Whether the ledger holds the outcome of transactions that the search has yet to find. The
    /// wallet's own unconfirmed ones may be among those.
    pub fn is_out_of_step(&self) -> bool {
        self.horizon.is_some() || self.seen < self.missed_by.min(self.tip.unwrap_or(0))
    }

    /// Whether the search has further to go before anything is signed.
    pub fn is_far_behind(&self) -> bool {
        self.is_rescanning || self.is_out_of_step() || self.seen < self.needed_to_sign()
    }

    /// Why the sum of the coins that the wallet has found is no balance, at any block.
    pub fn why_no_total(&self) -> Option<String> {
        if self.is_rescanning {
            return Some(self.searching());
        }
        if self.lacks_older && self.gap.is_none() {
            return Some("The wallet is still searching the blocks before the token's genesis, in which other software may have used its words. It waits for providers that are slow, are still indexing those blocks, or have all pruned them.".into());
        }
        Some(match self.gap? {
            Gap::Pruned { below } => format!(
                "The providers' full nodes are pruned below block {below}, so older blocks were not searched. The wallet searches them by itself once a provider has them."
            ),
            Gap::Unfound => "The search has not found all of the wallet's transactions, so providers may be hiding some. If that lasts, rescan.".into(),
        })
    }

    pub fn searching(&self) -> String {
        match self.pruned_below {
            None if !self.is_rescanning && self.sure < self.seen => format!(
                "Some providers have been searched only up to block {}, and the others may be hiding something in later blocks.",
                self.sure
            ),
            Some(below) => format!(
                "The search waits at block {} for more providers, because the full nodes of those that answer are pruned below block {below}.",
                self.seen
            ),
            None => format!(
                "The wallet is still searching the chain, and has reached block {}.",
                self.seen
            ),
        }
    }
}
