//! A list of leaves in memory: a raw block's, one slice's, or the full ones of a run.

use bitcoin::Txid;
use bitcoin::hashes::Hash as _;

use crate::hash::{self, Hash};
use crate::pool::Found;
use crate::{BundleError, MAX_BLOCK_BYTES, SLICE_DEPTH, SLICE_LEAVES, Tx, merkle};

/// Room for a token transaction, which takes about 250 bytes.
const USUAL_TX_BYTES: usize = 272;

/// One bit for each leaf of a slice, lowest first.
pub(crate) type Bits = u128;
const _: () = assert!(Bits::BITS as usize == SLICE_LEAVES);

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

    pub(crate) fn id(&self) -> Hash {
        self.txid().to_byte_array()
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
    /// The bytes of full leaves that were left in a pool. With any, the list can only be checked.
    absent_bytes: usize,
}

impl List {
    /// With room for so many `leaves`, and for the bytes of so many `transactions`.
    pub(crate) fn with_capacity(leaves: usize, transactions: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(transactions * USUAL_TX_BYTES),
            ids: Vec::with_capacity(leaves),
            full: Vec::with_capacity(transactions),
            absent_bytes: 0,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.ids.len()
    }

    /// The bytes of all leaves, uncompressed.
    pub(crate) fn leaf_bytes(&self) -> usize {
        self.bytes.len() + self.absent_bytes + 32 * (self.ids.len() - self.full.len())
    }

    pub(crate) fn check_size(&self) -> Result<(), BundleError> {
        if self.leaf_bytes() > MAX_BLOCK_BYTES { Err(BundleError::TooLarge) } else { Ok(()) }
    }

    pub(crate) fn push(&mut self, leaf: Leaf<'_>) {
        if let Leaf::Full(tx) = leaf {
            self.bytes.extend_from_slice(tx.bytes);
            self.note_full(tx.outputs_at, true);
        }
        self.ids.push(leaf.id());
    }

    pub(crate) fn push_bare(&mut self, ids: &[Hash]) {
        self.ids.extend_from_slice(ids);
    }

    /// Adds a transaction of a pool, with its bytes if told to `copy`. None if the pool lacks them.
    #[inline]
    pub(crate) fn push_pooled(&mut self, found: &Found<'_>, copy: bool) -> Option<()> {
        match found.line.len() {
            0 => return None,
            _ if copy => found.sheet.copy(&found.line, &mut self.bytes)?,
            len => self.absent_bytes += len.min(MAX_BLOCK_BYTES),
        }
        self.note_full(found.line.outputs_at.get(), true);
        self.ids.push(found.line.id);
        Some(())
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

    /// The places of the leaves that wait for [`Self::hash`].
    pub(crate) fn unhashed(&self) -> impl Iterator<Item = usize> {
        self.full.iter().filter(|full| !full.hashed).map(|full| full.index as usize)
    }

    /// In place of [`Self::hash`]: takes the txids that it found for the same leaves before.
    pub(crate) fn name(&mut self, ids: &[Hash]) {
        for (full, id) in self.full.iter_mut().filter(|full| !full.hashed).zip(ids) {
            (self.ids[full.index as usize], full.hashed) = (*id, true);
        }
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

    /// A copy of the full leaves, from the one with this number among them.
    pub(crate) fn full_from(&self, first: usize) -> Self {
        let full = &self.full[first..];
        let mut copy = Self::with_capacity(full.len(), 0);
        copy.bytes.reserve_exact(full.iter().map(|full| (full.end - full.start) as usize).sum());
        full.iter().for_each(|full| copy.push(Leaf::Full(self.tx(full))));
        copy
    }

    pub(crate) fn leaves(&self) -> impl ExactSizeIterator<Item = Leaf<'_>> + Clone {
        let mut full = self.full.iter().peekable();
        (0..self.len()).map(move |index| match full.next_if(|full| full.index as usize == index) {
            Some(full) => Leaf::Full(self.tx(full)),
            None => Leaf::Bare(Txid::from_byte_array(self.ids[index])),
        })
    }

    /// Checks the list as slice `index` of a block of so many `transactions`, and returns the root
    /// of its subtree.
    pub(crate) fn check(
        &self,
        index: usize,
        transactions: usize,
        mark: u8,
    ) -> Result<Hash, BundleError> {
        self.check_marks(index * SLICE_LEAVES, mark)?;
        Ok(merkle::climb(&self.ids, merkle::depth(transactions).min(SLICE_DEPTH))?[0])
    }

    /// Checks that exactly the coinbase and the marked leaves are in full. `first` is the place of
    /// the list's first leaf in its block.
    fn check_marks(&self, first: usize, mark: u8) -> Result<(), BundleError> {
        let marked = self.ids.iter().map(|&id| is_marked(Txid::from_byte_array(id), mark));
        let mut due = marked.rfold(0, |bits: Bits, bit| bits << 1 | Bits::from(bit));
        if first == 0 {
            match self.leaves().next() {
                Some(Leaf::Full(tx)) if !tx.bytes.is_empty() && tx.is_coinbase() => due |= 1,
                _ => return Err(BundleError::NoCoinbase),
            }
        }
        let full = self.full.iter().fold(0, |bits: Bits, full| bits | 1 << full.index);
        let position = |wrong: Bits| first as u32 + wrong.trailing_zeros();
        match (due & !full, full & !due) {
            (0, 0) => Ok(()),
            (0, unmarked) => Err(BundleError::Unmarked { position: position(unmarked) }),
            (hidden, _) => Err(BundleError::Hidden { position: position(hidden) }),
        }
    }
}
