//! Each time that a transaction has joined the chain or left it, in the order in which the wallet learnt that.
//!
//! The file's records give the same moves at every start, and no compaction drops one. So a reader can keep
//! a place in them for good.

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use kestrel_chain::BlockId;

#[derive(Default)]
pub(crate) struct Moves {
    /// The [order](crate::facts::Known::order) of each one's transaction.
    orders: Vec<u32>,
    /// Of all moves up to each. Another copy of the wallet may have learnt things in another order.
    hashes: Vec<u64>,
}

impl Moves {
    /// Gives the new move's place.
    pub fn push(&mut self, order: usize, txid: Txid, to: Option<BlockId>) -> u32 {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.hashes.last().unwrap_or(&0).to_le_bytes()).update(txid.as_byte_array());
        to.map(|block| hasher.update(block.hash.as_byte_array()));
        let hash = *hasher.finalize().as_bytes().first_chunk().expect("32 bytes");
        self.hashes.push(u64::from_le_bytes(hash));
        self.orders.push(order as u32);
        self.count()
    }

    pub fn count(&self) -> u32 {
        self.orders.len() as u32
    }

    /// None if there are fewer moves.
    pub fn hash_of_first(&self, count: u32) -> Option<u64> {
        count.checked_sub(1).map_or(Some(0), |last| self.hashes.get(last as usize).copied())
    }

    /// The later moves' places, each with its transaction's order.
    pub fn after(&self, place: u32) -> impl Iterator<Item = (u32, usize)> {
        (place + 1..).zip(self.orders[place as usize..].iter().map(|&order| order as usize))
    }
}
