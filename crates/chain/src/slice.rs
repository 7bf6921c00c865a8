//! A part of a bundle that verifies on its own, so that it can be passed on before the rest is here.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bitcoin::TxMerkleNode;
use bitcoin::block::Header;
use bytes::Bytes;

use crate::hash::Hash;
use crate::list::List;
use crate::merkle::{self, WireBranch};
use crate::{BundleError, Leaf, Outline, Pool, Reader, SLICE_DEPTH, SLICE_LEAVES, run};

/// The positions in slice `index` of a block with `count` transactions.
pub(crate) fn range(index: usize, count: usize) -> Range<usize> {
    index * SLICE_LEAVES..count.min((index + 1) * SLICE_LEAVES)
}

/// An aligned subtree of up to [`SLICE_LEAVES`] leaves, verified against a header. Clones are cheap.
#[derive(Clone)]
pub struct Slice(Arc<Inner>);

struct Inner {
    block_root: TxMerkleNode,
    index: usize,
    root: Hash,
    list: List,
    /// The branch, then the run.
    wire: Bytes,
    run_at: usize,
}

impl Slice {
    /// Checks a peer's bytes against a header and its outline.
    pub fn verify(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
    ) -> Result<Self, BundleError> {
        Self::check(header, outline, mark, index, wire, None).map(|inner| Self(Arc::new(inner)))
    }

    /// Rebuilds and verifies a thin slice. After a [`BundleError::Miss`], ask for the full one.
    pub fn verify_thin(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
        pool: &Pool,
    ) -> Result<Self, BundleError> {
        // A short id may name another transaction here than at an honest sender, and then any check
        // of the contents can fail. A liar gains nothing: the full slice convicts it.
        let mut inner = Self::check(header, outline, mark, index, wire, Some(pool)).map_err(
            |error| match error {
                BundleError::Malformed | BundleError::WrongSlices => error,
                _ => BundleError::Miss,
            },
        )?;
        inner.wire = inner.encode(None);
        Ok(Self(Arc::new(inner)))
    }

    fn check(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
        pool: Option<&Pool>,
    ) -> Result<Inner, BundleError> {
        let block_root = header.merkle_root;
        if outline.header().merkle_root != block_root || index >= outline.slices() {
            return Err(BundleError::WrongSlices);
        }
        let positions = range(index, outline.transactions());
        let mut reader = Reader::new(&wire);
        let branch = WireBranch::read(&mut reader, index, outline.slices())?;
        let run_at = wire.len() - reader.rest().len();
        let mut list = List::for_wire(positions.len(), wire.len());
        run::read(&mut reader, positions.len(), pool, &mut list)?;
        if !reader.is_empty() {
            return Err(BundleError::Malformed);
        }
        list.hash();
        list.check_marks(positions.start, mark)?;
        let root =
            merkle::climb(list.ids(), merkle::depth(outline.transactions()).min(SLICE_DEPTH))?[0];
        branch.check(root, block_root)?;
        Ok(Inner { block_root, index, root, list, wire, run_at })
    }

    pub fn index(&self) -> usize {
        self.0.index
    }

    /// The bytes of its leaves, uncompressed. A valid block's slices stay within
    /// [`MAX_BLOCK_BYTES`](crate::MAX_BLOCK_BYTES) together, so stop collecting them past that.
    pub fn plain_len(&self) -> usize {
        self.0.list.leaf_bytes()
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = Leaf<'_>> {
        self.0.list.leaves(0..self.0.list.len())
    }

    /// What [`Slice::verify`] takes, also if this slice came thin.
    pub fn wire(&self) -> Bytes {
        self.0.wire.clone()
    }

    /// What [`Slice::verify_thin`] takes.
    pub fn thin(&self, pool: &Pool) -> Bytes {
        self.0.encode(Some(pool))
    }

    pub(crate) fn belongs_to(&self, outline: &Outline) -> bool {
        self.0.block_root == outline.header().merkle_root
    }

    pub(crate) fn root(&self) -> Hash {
        self.0.root
    }

    pub(crate) fn list(&self) -> &List {
        &self.0.list
    }

    pub(crate) fn run(&self) -> &[u8] {
        &self.0.wire[self.0.run_at..]
    }
}

impl Inner {
    fn encode(&self, pool: Option<&Pool>) -> Bytes {
        let mut out = self.wire[..self.run_at].to_vec();
        run::write(&mut out, self.list.leaves(0..self.list.len()), pool);
        out.into()
    }
}

impl fmt::Debug for Slice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Slice({} of the tree {})", self.0.index, self.0.block_root)
    }
}
