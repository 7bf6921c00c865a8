//! The chain below the genesis, of which a node has no headers.
//!
//! Each header names the one before, so those that lead down from the genesis need no other check. Only
//! a wallet with a hit in an older block fetches them, and any provider may give the next page.

use kestrel_chain::{BlockHash, Header};

use crate::Ledger;
use crate::query::header_heights;

/// From two blocks below the genesis down.
#[derive(Default)]
pub(super) struct OlderHeaders(Vec<BlockHash>);

impl OlderHeaders {
    /// The chain's block at any height. None if that is not known yet.
    pub fn hash_at(&self, height: u32, ledger: &dyn Ledger) -> Option<BlockHash> {
        match (ledger.genesis_height() - 1).checked_sub(height) {
            None => ledger.hash_at(height),
            Some(0) => Some(ledger.header(height + 1)?.prev_blockhash),
            Some(depth) => self.0.get(depth as usize - 1).copied(),
        }
    }

    /// The last height of the next page.
    pub fn lowest(&self, ledger: &dyn Ledger) -> u32 {
        ledger.genesis_height() - 1 - self.0.len() as u32
    }

    /// Says whether the page is the one that ends at height `last`.
    pub fn take(&mut self, last: u32, page: &[Header], ledger: &dyn Ledger) -> bool {
        page.len() == header_heights(last).count()
            && header_heights(last).zip(page).all(|(height, header)| {
                let is_true = self.hash_at(height, ledger) == Some(header.block_hash());
                if is_true && height == self.lowest(ledger) {
                    self.0.push(header.prev_blockhash);
                }
                is_true
            })
    }
}
