//! A block's token data, proven complete against its header.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bitcoin::BlockHash;
use bitcoin::block::Header;
use bitcoin::hashes::Hash as _;
use bytes::Bytes;

use crate::hash::Hash;
use crate::list::List;
use crate::outline::{self, Outline};
use crate::section::{self, Pooled, Section};
use crate::slice::{self, Slice};
use crate::{BundleError, Leaf, Pool, RawBlock, Reader, Tx, merkle, write_varint};
use crate::{MAX_BLOCK_BYTES, MAX_LEAVES, SLICE_DEPTH, SLICE_LEAVES};

/// Every transaction of a block in order: the coinbase and the marked ones in full, the others as
/// txids. A value of this type has been verified against its header. Clones are cheap.
#[derive(Clone)]
pub struct Bundle(Arc<Inner>);

struct Inner {
    header: Header,
    /// One for each slice.
    sections: Vec<Arc<Section>>,
    /// The bytes that the sections came in, if they came together.
    wire: Option<Bytes>,
    outline: OnceLock<Bytes>,
    branches: OnceLock<Vec<Vec<Hash>>>,
}

/// An iterator whose length was counted beforehand.
pub(crate) struct Counted<I> {
    pub(crate) items: I,
    pub(crate) left: usize,
}

impl<I: Iterator> Iterator for Counted<I> {
    type Item = I::Item;

    #[inline]
    fn next(&mut self) -> Option<I::Item> {
        self.left = self.left.checked_sub(1)?;
        self.items.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl<I: Iterator> ExactSizeIterator for Counted<I> {}

/// The wire form of any list of leaves, true or not.
pub fn encode_leaves(leaves: &[Leaf<'_>]) -> Bytes {
    let mut out = Vec::new();
    write_varint(&mut out, leaves.len() as u64);
    leaves
        .chunks(SLICE_LEAVES)
        .for_each(|section| section::write(&mut out, section.iter().copied(), None));
    out.into()
}

/// Reads the count of leaves that starts a bundle or an outline.
pub(crate) fn read_count(reader: &mut Reader<'_>) -> Result<usize, BundleError> {
    match reader.varint().ok_or(BundleError::Malformed)? {
        0 => Err(BundleError::NoCoinbase),
        count if count > MAX_LEAVES as u64 => Err(BundleError::TooLarge),
        count => Ok(count as usize),
    }
}

/// Collects sections, and stops once they are more than a block can hold.
fn within_size(
    sections: impl Iterator<Item = Result<Arc<Section>, BundleError>>,
) -> Result<Vec<Arc<Section>>, BundleError> {
    let mut bytes = 0;
    let mut counted = |section: Arc<Section>| {
        bytes += section.list.leaf_bytes();
        if bytes > MAX_BLOCK_BYTES { Err(BundleError::TooLarge) } else { Ok(section) }
    };
    sections.map(|section| section.and_then(&mut counted)).collect()
}

impl Bundle {
    /// Builds and checks the bundle of a raw block.
    pub fn from_block(raw: &[u8], mark: u8) -> Result<Self, BundleError> {
        RawBlock::read(raw)?.bundle(mark)
    }

    /// Checks a list of leaves against a header.
    pub fn from_leaves(
        header: &Header,
        mark: u8,
        leaves: &[Leaf<'_>],
    ) -> Result<Self, BundleError> {
        Self::check(header, mark, leaves.len(), None, |positions| {
            let mut list = List::with_capacity(positions.len(), 0);
            leaves[positions].iter().for_each(|&leaf| list.push(leaf));
            list.bytes.shrink_to_fit();
            Ok((list, None))
        })
    }

    /// Checks a peer's bytes against a header.
    pub fn verify(header: &Header, mark: u8, wire: Bytes) -> Result<Self, BundleError> {
        let mut reader = Reader::new(&wire);
        let count = read_count(&mut reader)?;
        Self::check(header, mark, count, Some(wire.clone()), |positions| {
            let from = reader.rest();
            let mut list = section::read(&mut reader, positions.len(), Pooled::Nothing)?;
            if positions.end == count && !reader.is_empty() {
                return Err(BundleError::Malformed);
            }
            list.hash();
            Ok((list, Some(wire.slice_ref(&from[..from.len() - reader.rest().len()]))))
        })
    }

    /// `read` gives each slice's leaves, and their wire form if it has one. A slice is checked
    /// before the next is read, while it is still in the cache.
    fn check(
        header: &Header,
        mark: u8,
        count: usize,
        wire: Option<Bytes>,
        mut read: impl FnMut(Range<usize>) -> Result<(List, Option<Bytes>), BundleError>,
    ) -> Result<Self, BundleError> {
        let sections = within_size((0..count.div_ceil(SLICE_LEAVES)).map(|index| {
            let (list, wire) = read(slice::range(index, count))?;
            list.check_size()?;
            let root = list.check(index, count, mark)?;
            Ok(Arc::new(Section::new(list, root, wire)))
        }))?;
        let bundle = Self::new(*header, sections, wire);
        let root = merkle::climb(&bundle.slice_roots(), merkle::depth(bundle.slices()))?;
        if root != [header.merkle_root.to_byte_array()] {
            return Err(BundleError::WrongRoot);
        }
        Ok(bundle)
    }

    fn new(header: Header, sections: Vec<Arc<Section>>, wire: Option<Bytes>) -> Self {
        let (outline, branches) = Default::default();
        Self(Arc::new(Inner { header, sections, wire, outline, branches }))
    }

    /// Joins all of a block's slices, in order, without copying or hashing them again.
    pub fn from_slices(outline: &Outline, slices: Vec<Slice>) -> Result<Self, BundleError> {
        let fits =
            |(index, slice): (usize, &Slice)| slice.index() == index && slice.belongs_to(outline);
        if slices.len() != outline.slices() || !slices.iter().enumerate().all(fits) {
            return Err(BundleError::WrongSlices);
        }
        let sections = within_size(slices.into_iter().map(|slice| Ok(slice.into_section())))?;
        Ok(Self::new(*outline.header(), sections, None))
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn block_hash(&self) -> BlockHash {
        self.0.header.block_hash()
    }

    /// What [`Bundle::verify`] takes.
    pub fn wire(&self) -> Bytes {
        let join = || {
            let mut count = Vec::new();
            write_varint(&mut count, self.transactions() as u64);
            let sections = self.0.sections.iter().map(|section| section.wire());
            Vec::from_iter([&count[..]].into_iter().chain(sections)).concat().into()
        };
        self.0.wire.clone().unwrap_or_else(join)
    }

    pub(crate) fn lists(&self) -> impl Iterator<Item = &List> {
        self.0.sections.iter().map(|section| &section.list)
    }

    /// Uncompressed bytes: the leaves, and one bit for each that says whether it is in full.
    pub fn plain_len(&self) -> usize {
        self.lists().map(List::leaf_bytes).sum::<usize>() + self.transactions().div_ceil(8)
    }

    /// The number of the block's transactions, marked or not.
    pub fn transactions(&self) -> usize {
        self.lists().map(List::len).sum()
    }

    /// The marked transactions after the coinbase, in order.
    pub fn marked(&self) -> impl ExactSizeIterator<Item = Tx<'_>> {
        let left = self.lists().map(|list| list.full().len()).sum();
        Counted { items: self.lists().flat_map(List::full), left }.skip(1)
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = Leaf<'_>> {
        Counted { items: self.lists().flat_map(List::leaves), left: self.transactions() }
    }

    pub fn coinbase(&self) -> Tx<'_> {
        self.lists().flat_map(List::full).next().expect("a verified bundle has a coinbase")
    }

    /// The Merkle branch of the transaction at `position`, lowest sibling first.
    pub fn branch(&self, position: usize) -> Option<Vec<[u8; 32]>> {
        let count = self.transactions();
        (position < count).then(|| {
            let index = position / SLICE_LEAVES;
            let ids = self.0.sections[index].list.ids();
            let lower =
                merkle::branch(ids, position % SLICE_LEAVES, merkle::depth(count).min(SLICE_DEPTH));
            [&lower, self.slice_branch(index)].concat()
        })
    }

    fn slice_roots(&self) -> Vec<Hash> {
        self.0.sections.iter().map(|section| section.root).collect()
    }

    fn slice_branch(&self, index: usize) -> &[Hash] {
        &self.0.branches.get_or_init(|| merkle::all_branches(&self.slice_roots()))[index]
    }

    /// The number of slices.
    pub fn slices(&self) -> usize {
        self.0.sections.len()
    }

    /// What [`Outline::verify`] takes.
    pub fn outline(&self) -> Bytes {
        self.0.outline.get_or_init(|| outline::encode(self)).clone()
    }

    /// What [`Slice::verify`] takes. None past the last slice.
    pub fn slice(&self, index: usize) -> Option<Bytes> {
        self.cut(index, |out, section| out.extend_from_slice(section.wire()))
    }

    /// What [`ThinSlice::verify`](crate::ThinSlice::verify) takes. None past the last slice.
    pub fn thin_slice(&self, index: usize, pool: &Pool) -> Option<Bytes> {
        self.cut(index, |out, section| section::write(out, section.list.leaves(), Some(pool)))
    }

    fn cut(
        &self,
        index: usize,
        write_section: impl FnOnce(&mut Vec<u8>, &Section),
    ) -> Option<Bytes> {
        let (section, mut out) = (self.0.sections.get(index)?, Vec::new());
        merkle::write_branch(&mut out, self.slice_branch(index), index, self.slices());
        write_section(&mut out, section);
        Some(out.into())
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
