//! What the rules need to know about the ledger.

use std::collections::BTreeMap;

use kestrel_chain::{OutPoint, TxMerkleNode};

use crate::{Delta, Entry, Genesis, Owner, Tokens};

/// The ledger after one block.
pub trait View {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry>;

    /// The Merkle root of this chain's block at `height`. Only recoveries ask.
    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode>;

    /// The height of the genesis block. No recovery asks for a root below it.
    fn genesis_height(&self) -> u32;

    /// Looks up many outpoints at once, so that their cache misses can overlap. Appends to `found`.
    fn entries(&self, outpoints: &[OutPoint], found: &mut Vec<Option<Entry>>) {
        found.extend(outpoints.iter().map(|outpoint| self.entry(outpoint)));
    }
}

/// A ledger in memory, for tests and tools.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryLedger {
    pub entries: BTreeMap<OutPoint, Entry>,
    pub merkle_roots: BTreeMap<u32, TxMerkleNode>,
    pub genesis_height: u32,
}

impl MemoryLedger {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            entries: genesis.entries().collect(),
            genesis_height: genesis.block.height,
            ..Self::default()
        }
    }

    pub fn commit(&mut self, delta: &Delta) {
        self.replace(&delta.spent, &delta.created);
    }

    pub fn undo(&mut self, delta: &Delta) {
        self.replace(&delta.created, &delta.spent);
    }

    fn replace(&mut self, old: &[(OutPoint, Entry)], new: &[(OutPoint, Entry)]) {
        for (outpoint, _) in old {
            self.entries.remove(outpoint);
        }
        self.entries.extend(new.iter().copied());
    }

    pub fn balance(&self, owner: &Owner) -> Tokens {
        let owned = self.entries.values().filter(|entry| entry.owner == *owner);
        Tokens(owned.map(|entry| entry.amount.0).sum())
    }
}

impl View for MemoryLedger {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.entries.get(outpoint).copied()
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.merkle_roots.get(&height).copied()
    }

    fn genesis_height(&self) -> u32 {
        self.genesis_height
    }
}
