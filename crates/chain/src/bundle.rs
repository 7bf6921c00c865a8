//! A block's token data, proven complete against its header.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bitcoin::BlockHash;
use bitcoin::block::Header;
use bitcoin::hashes::Hash as _;
use bytes::Bytes;

use crate::hash::Hash;
use crate::list::List;
use crate::outline::{self, Outline};
use crate::slice::{self, Slice};
use crate::{BundleError, Leaf, MAX_LEAVES, Pool, Reader, SLICE_DEPTH, SLICE_LEAVES, Tx};
use crate::{block, merkle, run, write_varint};

/// Every transaction of a block in order: the coinbase and the marked ones in full, the others as
/// txids. A value of this type has been verified against its header. Clones are cheap.
#[derive(Clone)]
pub struct Bundle(Arc<Inner>);

struct Inner {
    header: Header,
    list: List,
    slice_roots: Vec<Hash>,
    /// As received, or else encoded when first needed.
    wire: OnceLock<Wire>,
    outline: OnceLock<Bytes>,
    branches: OnceLock<Vec<Vec<Hash>>>,
}

struct Wire {
    bytes: Bytes,
    /// Run `i` lies between bounds `i` and `i + 1`.
    bounds: Vec<usize>,
}

impl Wire {
    fn build(count: usize, mut write_run: impl FnMut(&mut Vec<u8>, usize)) -> Self {
        let mut bytes = Vec::new();
        write_varint(&mut bytes, count as u64);
        let mut bounds = vec![bytes.len()];
        for index in 0..count.div_ceil(SLICE_LEAVES) {
            write_run(&mut bytes, index);
            bounds.push(bytes.len());
        }
        bytes.shrink_to_fit();
        Self { bytes: bytes.into(), bounds }
    }
}

/// The wire form of any list of leaves, true or not.
pub fn encode_leaves(leaves: &[Leaf<'_>]) -> Bytes {
    let count = leaves.len();
    Wire::build(count, |out, index| {
        run::write(out, leaves[slice::range(index, count)].iter().copied(), None)
    })
    .bytes
}

/// Reads the count of leaves that starts a bundle or an outline.
pub(crate) fn read_count(reader: &mut Reader<'_>) -> Result<usize, BundleError> {
    match reader.varint().ok_or(BundleError::Malformed)? {
        0 => Err(BundleError::NoCoinbase),
        count if count > MAX_LEAVES as u64 => Err(BundleError::TooLarge),
        count => Ok(count as usize),
    }
}

impl Bundle {
    /// Builds and checks the bundle of a raw block.
    pub fn from_block(raw: &[u8], mark: u8) -> Result<Self, BundleError> {
        let (header, list) = block::read(raw, mark)?;
        Self::check(&header, mark, list, None)
    }

    /// Checks a list of leaves against a header.
    pub fn from_leaves(
        header: &Header,
        mark: u8,
        leaves: &[Leaf<'_>],
    ) -> Result<Self, BundleError> {
        let mut list = List::with_capacity(leaves.len(), 0);
        leaves.iter().for_each(|&leaf| list.push(leaf));
        Self::check(header, mark, list, None)
    }

    /// Checks a peer's bytes against a header.
    pub fn verify(header: &Header, mark: u8, wire: Bytes) -> Result<Self, BundleError> {
        let mut reader = Reader::new(&wire);
        let count = read_count(&mut reader)?;
        let mut list = List::for_wire(count, wire.len());
        let mut bounds = vec![wire.len() - reader.rest().len()];
        for index in 0..count.div_ceil(SLICE_LEAVES) {
            run::read(&mut reader, slice::range(index, count).len(), None, &mut list)?;
            bounds.push(wire.len() - reader.rest().len());
        }
        if !reader.is_empty() {
            return Err(BundleError::Malformed);
        }
        list.hash();
        Self::check(header, mark, list, Some(Wire { bytes: wire, bounds }))
    }

    fn check(
        header: &Header,
        mark: u8,
        list: List,
        wire: Option<Wire>,
    ) -> Result<Self, BundleError> {
        list.check_size()?;
        list.check_marks(0, mark)?;
        let slice_roots = merkle::climb(list.ids(), merkle::depth(list.len()).min(SLICE_DEPTH))?;
        let root = merkle::climb(&slice_roots, merkle::depth(slice_roots.len()))?;
        if root != [header.merkle_root.to_byte_array()] {
            return Err(BundleError::WrongRoot);
        }
        Ok(Self::new(*header, list, slice_roots, wire))
    }

    fn new(header: Header, list: List, slice_roots: Vec<Hash>, wire: Option<Wire>) -> Self {
        let wire = wire.map_or_else(OnceLock::new, OnceLock::from);
        let (outline, branches) = Default::default();
        Self(Arc::new(Inner { header, list, slice_roots, wire, outline, branches }))
    }

    /// Joins all of a block's slices, in order, without hashing them again.
    pub fn from_slices(outline: &Outline, slices: Vec<Slice>) -> Result<Self, BundleError> {
        let fits =
            |(index, slice): (usize, &Slice)| slice.index() == index && slice.belongs_to(outline);
        if slices.len() != outline.slices() || !slices.iter().enumerate().all(fits) {
            return Err(BundleError::WrongSlices);
        }
        let bytes = slices.iter().map(|slice| slice.list().bytes.len()).sum::<usize>();
        let mut list =
            List::with_capacity(outline.transactions(), bytes.min(crate::MAX_BLOCK_BYTES));
        for slice in &slices {
            slice.leaves().for_each(|leaf| list.push(leaf));
            list.check_size()?;
        }
        let wire = Wire::build(list.len(), |out, index| out.extend_from_slice(slices[index].run()));
        let slice_roots = slices.iter().map(Slice::root).collect();
        Ok(Self::new(*outline.header(), list, slice_roots, Some(wire)))
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn block_hash(&self) -> BlockHash {
        self.0.header.block_hash()
    }

    /// What [`Bundle::verify`] takes.
    pub fn wire(&self) -> Bytes {
        self.encoded().bytes.clone()
    }

    fn encoded(&self) -> &Wire {
        self.0.wire.get_or_init(|| {
            Wire::build(self.transactions(), |out, index| self.write_run(out, index, None))
        })
    }

    fn write_run(&self, out: &mut Vec<u8>, index: usize, pool: Option<&Pool>) {
        run::write(out, self.0.list.leaves(slice::range(index, self.transactions())), pool);
    }

    /// Uncompressed bytes: the leaves, and one bit for each that says whether it is in full.
    pub fn plain_len(&self) -> usize {
        self.0.list.leaf_bytes() + self.transactions().div_ceil(8)
    }

    /// The number of the block's transactions, marked or not.
    pub fn transactions(&self) -> usize {
        self.0.list.len()
    }

    /// The marked transactions after the coinbase, in order.
    pub fn marked(&self) -> impl ExactSizeIterator<Item = Tx<'_>> {
        self.0.list.full().skip(1)
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = Leaf<'_>> {
        self.0.list.leaves(0..self.transactions())
    }

    pub fn coinbase(&self) -> Tx<'_> {
        self.0.list.full().next().expect("a verified bundle has a coinbase")
    }

    /// The Merkle branch of the transaction at `position`, lowest sibling first.
    pub fn branch(&self, position: usize) -> Option<Vec<[u8; 32]>> {
        let count = self.transactions();
        (position < count).then(|| {
            let index = position / SLICE_LEAVES;
            let ids = &self.0.list.ids()[slice::range(index, count)];
            let lower =
                merkle::branch(ids, position % SLICE_LEAVES, merkle::depth(count).min(SLICE_DEPTH));
            [&lower, self.slice_branch(index)].concat()
        })
    }

    fn slice_branch(&self, index: usize) -> &[Hash] {
        &self.0.branches.get_or_init(|| merkle::all_branches(&self.0.slice_roots))[index]
    }

    /// The number of slices.
    pub fn slices(&self) -> usize {
        self.0.slice_roots.len()
    }

    /// What [`Outline::verify`] takes.
    pub fn outline(&self) -> Bytes {
        self.0.outline.get_or_init(|| outline::encode(self)).clone()
    }

    /// What [`Slice::verify`] takes. None past the last slice.
    pub fn slice(&self, index: usize) -> Option<Bytes> {
        self.cut(index, |out| {
            let Wire { bytes, bounds } = self.encoded();
            out.extend_from_slice(&bytes[bounds[index]..bounds[index + 1]]);
        })
    }

    /// What [`Slice::verify_thin`] takes. None past the last slice.
    pub fn thin_slice(&self, index: usize, pool: &Pool) -> Option<Bytes> {
        self.cut(index, |out| self.write_run(out, index, Some(pool)))
    }

    fn cut(&self, index: usize, write_run: impl FnOnce(&mut Vec<u8>)) -> Option<Bytes> {
        (index < self.slices()).then(|| {
            let mut out = Vec::new();
            merkle::write_branch(&mut out, self.slice_branch(index), index, self.slices());
            write_run(&mut out);
            out.into()
        })
    }
}

impl fmt::Debug for Bundle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Bundle({}, {} of {} marked)",
            self.block_hash(),
            self.marked().len(),
            self.transactions()
        )
    }
}
