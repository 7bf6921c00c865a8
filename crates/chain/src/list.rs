//! A list of leaves in memory: all of a block's, or one slice's.

use std::ops::Range;

use bitcoin::Txid;
use bitcoin::hashes::Hash as _;

use crate::hash::{self, Hash};
use crate::{BundleError, MAX_BLOCK_BYTES, Tx};

/// Whether a transaction with this id must be listed in full.
#[inline]
pub fn is_marked(txid: Txid, mark: u8) -> bool {
    txid.as_byte_array()[0] == mark
}

/// One place in a block's list of transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaf<'a> {
    Bare(Txid),
    Full(Tx<'a>),
}

impl Leaf<'_> {
    pub fn txid(&self) -> Txid {
        match self {
            Self::Bare(txid) => *txid,
            Self::Full(tx) => tx.txid(),
        }
    }
}

/// Where a full leaf is.
#[derive(Clone, Copy)]
struct Full {
    index: u32,
    start: u32,
    end: u32,
    outputs_at: u32,
    /// Hashing waits until the list is whole, because it is several times faster in batches.
    hashed: bool,
}

/// Leaves in order, not yet checked against anything.
#[derive(Clone, Default)]
pub(crate) struct List {
    /// The full leaves, back to back.
    pub(crate) bytes: Vec<u8>,
    ids: Vec<Hash>,
    full: Vec<Full>,
}

impl List {
    pub(crate) fn with_capacity(leaves: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ids: Vec::with_capacity(leaves), full: Vec::new() }
    }

    /// Room for what `wire_bytes` of runs usually decode to.
    pub(crate) fn for_wire(leaves: usize, wire_bytes: usize) -> Self {
        // Bare leaves take 32 bytes here and none there. A usual transaction takes 180 and 250.
        let bytes = 2 * wire_bytes.saturating_sub(32 * leaves);
        Self::with_capacity(leaves, bytes.min(MAX_BLOCK_BYTES))
    }

    pub(crate) fn len(&self) -> usize {
        self.ids.len()
    }

    /// The bytes of all leaves, uncompressed.
    pub(crate) fn leaf_bytes(&self) -> usize {
        self.bytes.len() + 32 * (self.ids.len() - self.full.len())
    }

    pub(crate) fn check_size(&self) -> Result<(), BundleError> {
        if self.leaf_bytes() > MAX_BLOCK_BYTES { Err(BundleError::TooLarge) } else { Ok(()) }
    }

    pub(crate) fn push(&mut self, leaf: Leaf<'_>) {
        if let Leaf::Full(tx) = leaf {
            self.bytes.extend_from_slice(tx.bytes);
            self.note_full(tx.outputs_at, true);
        }
        self.ids.push(leaf.txid().to_byte_array());
    }

    /// Makes a leaf of the well-formed transaction that was just appended to `bytes`.
    #[inline]
    pub(crate) fn push_appended(&mut self, outputs_at: u32) {
        self.note_full(outputs_at, false);
        self.ids.push([0; 32]);
    }

    #[inline]
    fn note_full(&mut self, outputs_at: u32, hashed: bool) {
        let start = self.full.last().map_or(0, |last| last.end);
        let (index, end) = (self.ids.len() as u32, self.bytes.len() as u32);
        self.full.push(Full { index, start, end, outputs_at, hashed });
    }

    /// Finds the txids of the leaves that [`Self::push_appended`] made. The calls below need them.
    pub(crate) fn hash(&mut self) {
        let due = self.full.iter().filter(|full| !full.hashed);
        let messages = due
            .map(|full| (full.index as usize, &self.bytes[full.start as usize..full.end as usize]));
        hash::many(messages, |index, id| self.ids[index] = id);
        self.full.iter_mut().for_each(|full| full.hashed = true);
    }

    /// The txid of a leaf that a later one spends, which can't wait for the batch.
    pub(crate) fn id_now(&mut self, index: usize) -> Hash {
        let found = self.full.binary_search_by_key(&index, |full| full.index as usize);
        if let Some(full) = found.ok().map(|at| &mut self.full[at]).filter(|full| !full.hashed) {
            self.ids[index] = hash::one(&self.bytes[full.start as usize..full.end as usize]);
            full.hashed = true;
        }
        self.ids[index]
    }

    pub(crate) fn ids(&self) -> &[Hash] {
        &self.ids
    }

    #[inline]
    fn tx(&self, full: &Full) -> Tx<'_> {
        debug_assert!(full.hashed);
        let bytes = &self.bytes[full.start as usize..full.end as usize];
        Tx { bytes, id: self.ids[full.index as usize], outputs_at: full.outputs_at }
    }

    pub(crate) fn full(&self) -> impl ExactSizeIterator<Item = Tx<'_>> {
        self.full.iter().map(|full| self.tx(full))
    }

    pub(crate) fn leaves(
        &self,
        range: Range<usize>,
    ) -> impl ExactSizeIterator<Item = Leaf<'_>> + Clone {
        let skipped = self.full.partition_point(|full| (full.index as usize) < range.start);
        let mut full = self.full[skipped..].iter().peekable();
        range.map(move |index| match full.next_if(|full| full.index as usize == index) {
            Some(full) => Leaf::Full(self.tx(full)),
            None => Leaf::Bare(Txid::from_byte_array(self.ids[index])),
        })
    }

    /// Checks that exactly the coinbase and the marked leaves are in full. `first` is the place of
    /// the list's first leaf in its block.
    pub(crate) fn check_marks(&self, first: usize, mark: u8) -> Result<(), BundleError> {
        for (position, leaf) in (first as u32..).zip(self.leaves(0..self.len())) {
            match (position, leaf) {
                (0, Leaf::Full(tx)) if tx.is_coinbase() => {}
                (0, _) => return Err(BundleError::NoCoinbase),
                (_, Leaf::Bare(txid)) if is_marked(txid, mark) => {
                    return Err(BundleError::Hidden { position });
                }
                (_, Leaf::Full(tx)) if !is_marked(tx.txid(), mark) => {
                    return Err(BundleError::Unmarked { position });
                }
                _ => {}
            }
        }
        Ok(())
    }
}
