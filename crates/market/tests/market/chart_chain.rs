//! A chain of bare headers, whose blocks have swaps that follow from their hashes.

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, CompactTarget, OutPoint, TxMerkleNode, Txid};
use kestrel_chain::{BlockId, Header};
use kestrel_ledger::{Entry, Owner, Tokens, View};
use kestrel_market::Trade;
use kestrel_market::prices::{Blocks, Hearsay, Pages, Prices};
use kestrel_wallet::Ledger;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const GENESIS: u32 = 137;

#[derive(Clone)]
pub struct Chain {
    /// From the genesis on.
    headers: Vec<Header>,
    spacing: u32,
}

impl Chain {
    pub fn new(blocks: u32, spacing: u32) -> Self {
        let mut chain = Self { headers: Vec::new(), spacing };
        chain.mine(0, blocks + 1, 0);
        chain
    }

    /// Replaces the last blocks. Times are out of order by up to five blocks.
    pub fn mine(&mut self, replace: u32, blocks: u32, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        self.headers.truncate(self.headers.len().saturating_sub(replace as usize));
        for _ in 0..blocks {
            let due = 1_700_000_000 + self.headers.len() as u32 * self.spacing;
            self.headers.push(Header {
                version: Version::TWO,
                prev_blockhash: self
                    .headers
                    .last()
                    .map_or(BlockHash::all_zeros(), Header::block_hash),
                merkle_root: TxMerkleNode::all_zeros(),
                time: due + rng.random_range(0..5 * self.spacing),
                bits: CompactTarget::from_consensus(0),
                nonce: rng.random(),
            });
        }
    }

    pub fn prices<'a>(&'a self, pages: &'a Pages, hearsay: &'a Hearsay) -> Prices<'a> {
        Prices { ledger: self, pages, hearsay, unread_from: None }
    }
}

/// A third of the blocks have none, and the rest up to `most`.
pub fn trades_in(hash: BlockHash, most: u32) -> Vec<Trade> {
    let mut rng = ChaCha8Rng::from_seed(hash.to_byte_array());
    let count = if rng.random_ratio(1, 3) { 0 } else { rng.random_range(1..=most) };
    let trade = |_| {
        let (tokens, price) = (Tokens(rng.random_range(1..1_000)), rng.random_range(1..9_000_000));
        Trade { txid: Txid::all_zeros(), tokens, price }
    };
    (0..count).map(trade).collect()
}

/// The blocks from a height on.
pub struct Shelf {
    pub held_from: u32,
    pub most_trades: u32,
    /// How many it has given, and after how many it pauses.
    pub given: u32,
    pub pause_at: u32,
}

impl Shelf {
    pub fn from(held_from: u32) -> Self {
        Self { held_from, most_trades: 3, given: 0, pause_at: u32::MAX }
    }
}

impl Blocks for Shelf {
    fn trades(&mut self, block: BlockId) -> Option<Vec<Trade>> {
        let trades =
            (block.height >= self.held_from).then(|| trades_in(block.hash, self.most_trades))?;
        self.given += 1;
        Some(trades)
    }

    fn should_pause(&mut self) -> bool {
        self.given >= self.pause_at
    }
}

impl View for Chain {
    fn entry(&self, _: &OutPoint) -> Option<Entry> {
        None
    }

    fn merkle_root(&self, _: u32) -> Option<TxMerkleNode> {
        None
    }

    fn genesis_height(&self) -> u32 {
        GENESIS
    }
}

impl Ledger for Chain {
    fn block(&self) -> BlockId {
        let below = self.headers.len() - 1;
        BlockId { height: GENESIS + below as u32, hash: self.headers[below].block_hash() }
    }

    fn is_synced(&self) -> bool {
        true
    }

    fn header(&self, height: u32) -> Option<Header> {
        self.headers.get(height.checked_sub(GENESIS)? as usize).copied()
    }

    fn entries_of(&self, _: &Owner) -> Vec<(OutPoint, Entry)> {
        Vec::new()
    }
}
