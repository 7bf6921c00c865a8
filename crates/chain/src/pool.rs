//! What a node expects to see in a coming block.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash as _;

use crate::hash::Hash;
use crate::{Bundle, Leaf, Tx};

/// Bytes 1 to 4 of a txid; byte 0 is the mark.
///
/// It needs no salt. A sender that holds two txids with one short id sends both in full, so between
/// equal pools a collision costs 28 bytes. Between unequal pools it costs a miss at worst.
pub(crate) type ShortId = [u8; 4];

/// Memory for one leaf, beside a transaction's own bytes.
const LEAF_OVERHEAD_BYTES: usize = 112;

fn short_id(id: &Hash) -> ShortId {
    [id[1], id[2], id[3], id[4]]
}

#[derive(Clone)]
struct Held {
    id: Hash,
    /// The transaction and where its outputs start, unless only its txid is known.
    full: Option<(Arc<[u8]>, u32)>,
    /// Another txid had the same short id, so the short id names neither.
    contested: bool,
}

impl Held {
    fn cost(&self) -> usize {
        LEAF_OVERHEAD_BYTES + self.full.as_ref().map_or(0, |(bytes, _)| bytes.len())
    }
}

/// Transactions and txids that thin slices may name by short id: those that a reorganisation
/// displaced, and pending ones.
#[derive(Clone)]
pub struct Pool {
    held: BTreeMap<u32, Held>,
    oldest_first: VecDeque<u32>,
    bytes: usize,
    max_bytes: usize,
}

impl Pool {
    /// Holds about `max_bytes` at most, and forgets the oldest first.
    pub fn new(max_bytes: usize) -> Self {
        Self { held: BTreeMap::new(), oldest_first: VecDeque::new(), bytes: 0, max_bytes }
    }

    /// Adds the leaves of a block that a reorganisation displaces. Its coinbase can't come back.
    pub fn add_bundle(&mut self, bundle: &Bundle) {
        bundle.leaves().skip(1).for_each(|leaf| self.add(leaf));
    }

    /// Adds a pending transaction.
    pub fn add_transaction(&mut self, tx: Tx<'_>) {
        self.add(Leaf::Full(tx));
    }

    fn add(&mut self, leaf: Leaf<'_>) {
        let id = leaf.txid().to_byte_array();
        let key = u32::from_le_bytes(short_id(&id));
        if let Some(held) = self.held.get_mut(&key) {
            held.contested |= held.id != id;
            return;
        }
        let full = match leaf {
            Leaf::Full(tx) => Some((tx.bytes.into(), tx.outputs_at)),
            Leaf::Bare(_) => None,
        };
        let held = Held { id, full, contested: false };
        self.bytes += held.cost();
        self.held.insert(key, held);
        self.oldest_first.push_back(key);
        while self.bytes > self.max_bytes
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.held.remove(&oldest).map_or(0, |held| held.cost());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.max_bytes);
    }

    /// The leaf that a short id names, in full or bare.
    pub(crate) fn get(&self, short: &ShortId, in_full: bool) -> Option<Leaf<'_>> {
        let held = self.held.get(&u32::from_le_bytes(*short)).filter(|held| !held.contested)?;
        if !in_full {
            return Some(Leaf::Bare(Txid::from_byte_array(held.id)));
        }
        let (bytes, outputs_at) = held.full.as_ref()?;
        Some(Leaf::Full(Tx { bytes, id: held.id, outputs_at: *outputs_at }))
    }

    /// The short id of `leaf`, if an equal pool would get it back.
    pub(crate) fn short_id(&self, leaf: Leaf<'_>) -> Option<ShortId> {
        let short = short_id(leaf.txid().as_byte_array());
        let named = self.get(&short, matches!(leaf, Leaf::Full(_)))?;
        (named.txid() == leaf.txid()).then_some(short)
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Pool({} leaves, {} bytes)", self.held.len(), self.bytes)
    }
}
