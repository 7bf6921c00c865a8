//! What a wallet and its search can see of the node.

use bitcoin::{BlockHash, OutPoint};
use kestrel_chain::{BlockId, Chain, Header};
use kestrel_ledger::{Entry, LedgerHash, Owner, View};

/// The node's ledger and headers at the block that it shows.
pub trait Ledger: View {
    fn block(&self) -> BlockId;
    /// Whether the node confirms this block at this instant.
    fn is_synced(&self) -> bool;
    /// None above [`Ledger::block`], and below the first header that the node holds.
    fn header(&self, height: u32) -> Option<Header>;
    fn entries_of(&self, owner: &Owner) -> Vec<(OutPoint, Entry)>;

    /// The highest block up to [`Ledger::block`] that most of the roster back, if one is known.
    fn certified(&self) -> Option<BlockId> {
        None
    }

    /// The headers that the node has in memory. They still tell where a fork began once the ledger has left them.
    fn recent_chain(&self) -> Option<&Chain> {
        None
    }

    /// The hash of the entries, if it can tell what has changed since an earlier one.
    fn ledger_hash(&self) -> Option<LedgerHash> {
        None
    }

    /// The outpoints whose entries may differ from those of that earlier ledger. None if any may.
    fn touched_since(&self, _earlier: LedgerHash) -> Option<Vec<OutPoint>> {
        None
    }

    fn hash_at(&self, height: u32) -> Option<BlockHash> {
        self.header(height).map(|header| header.block_hash())
    }

    /// None if the node has no header at that height.
    fn contains(&self, block: BlockId) -> Option<bool> {
        self.hash_at(block.height).map(|hash| hash == block.hash)
    }
}
