//! A part of a bundle that verifies on its own, so that it can be passed on before the rest is here.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bitcoin::TxMerkleNode;
use bitcoin::block::Header;
use bytes::Bytes;

use crate::hash::Hash;
use crate::list::List;
use crate::merkle::WireBranch;
use crate::section::{self, Pooled, Section};
use crate::{BundleError, Leaf, Outline, Pool, Reader, SLICE_LEAVES, ThinSlice};

/// The positions in slice `index` of a block with `count` transactions.
pub(crate) fn range(index: usize, count: usize) -> Range<usize> {
    index * SLICE_LEAVES..count.min((index + 1) * SLICE_LEAVES)
}

/// Where a slice claims to lie in a block's tree, and the branch that is to prove it.
#[derive(Clone)]
pub(crate) struct Place {
    block_root: TxMerkleNode,
    transactions: usize,
    index: usize,
    branch: Bytes,
}

impl Place {
    /// Takes the branch off a slice's bytes, and also returns the section that follows it.
    pub(crate) fn read(
        header: &Header,
        outline: &Outline,
        index: usize,
        wire: &Bytes,
    ) -> Result<(Self, Bytes), BundleError> {
        let block_root = header.merkle_root;
        if outline.header().merkle_root != block_root || index >= outline.slices() {
            return Err(BundleError::WrongSlices);
        }
        let mut reader = Reader::new(wire);
        WireBranch::read(&mut reader, index, outline.slices())?;
        let mut branch = wire.clone();
        let section = branch.split_off(wire.len() - reader.rest().len());
        Ok((Self { block_root, transactions: outline.transactions(), index, branch }, section))
    }

    pub(crate) fn leaves(&self) -> Range<usize> {
        range(self.index, self.transactions)
    }

    /// Checks that these are the leaves here, and returns the root of their subtree.
    pub(crate) fn check(&self, list: &List, mark: u8) -> Result<Hash, BundleError> {
        let root = list.check(self.index, self.transactions, mark)?;
        let slices = self.transactions.div_ceil(SLICE_LEAVES);
        let branch = WireBranch::read(&mut Reader::new(&self.branch), self.index, slices)?;
        branch.check(root, self.block_root).map(|()| root)
    }
}

/// An aligned subtree of up to [`SLICE_LEAVES`] leaves, verified against a header. Clones are cheap.
#[derive(Clone)]
pub struct Slice {
    place: Place,
    section: Arc<Section>,
}

impl Slice {
    pub(crate) fn new(place: Place, section: Section) -> Self {
        Self { place, section: Arc::new(section) }
    }

    /// Checks a peer's bytes against a header and its outline.
    pub fn verify(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
    ) -> Result<Self, BundleError> {
        let (place, section) = Place::read(header, outline, index, &wire)?;
        let mut list = section::read_all(&section, place.leaves().len(), Pooled::Nothing)?;
        list.hash();
        let root = place.check(&list, mark)?;
        Ok(Self::new(place, Section::new(list, root, Some(section))))
    }

    /// [`ThinSlice::verify`] and [`ThinSlice::fill`] in one.
    pub fn verify_thin(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
        pool: &Pool,
    ) -> Result<Self, BundleError> {
        let thin = ThinSlice::verify(header, outline, mark, index, wire, pool)?;
        thin.fill(pool).ok_or(BundleError::Miss)
    }

    pub fn index(&self) -> usize {
        self.place.index
    }

    /// The bytes of its leaves, uncompressed. A valid block's slices stay within
    /// [`MAX_BLOCK_BYTES`](crate::MAX_BLOCK_BYTES) together, so stop collecting them past that.
    pub fn plain_len(&self) -> usize {
        self.section.list.leaf_bytes()
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = Leaf<'_>> {
        self.section.list.leaves()
    }

    /// What [`Slice::verify`] takes, also if this slice came thin.
    pub fn wire(&self) -> Bytes {
        [&self.place.branch[..], self.section.wire()].concat().into()
    }

    /// What [`ThinSlice::verify`] takes.
    pub fn thin(&self, pool: &Pool) -> Bytes {
        let mut out = self.place.branch.to_vec();
        section::write(&mut out, self.section.list.leaves(), Some(pool));
        out.into()
    }

    pub(crate) fn belongs_to(&self, outline: &Outline) -> bool {
        self.place.block_root == outline.header().merkle_root
    }

    pub(crate) fn into_section(self) -> Arc<Section> {
        self.section
    }
}

impl fmt::Debug for Slice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Slice({} of the tree {})", self.place.index, self.place.block_root)
    }
}
