//! Bundles, outlines and slices.
#![allow(unused_variables)]
use bitcoin::block::Header;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, Txid};
use bytes::Bytes;

use crate::Tx;

/// Leaves in every slice but a block's last.
pub const SLICE_LEAVES: usize = 128;
/// Slices in the largest block.
pub const MAX_SLICES: usize = 256;
/// No bundle, outline or slice is longer than this on the wire.
pub const MAX_WIRE_BYTES: usize = 1_100_000;

/// Whether a transaction with this id must be listed in full.
pub fn is_marked(txid: Txid, mark: u8) -> bool {
    txid.as_byte_array()[0] == mark
}

/// Why bytes are not what a header commits to. All but `Miss` convict the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BundleError {
    #[error("the bytes are cut short or malformed")]
    Malformed,
    #[error("the list does not hash to the header's Merkle root")]
    WrongRoot,
    #[error("a thin slice names a transaction that this node does not hold")]
    Miss,
}

impl BundleError {
    pub fn is_lie(&self) -> bool {
        *self != Self::Miss
    }
}

/// One place in a block's list of transactions.
#[derive(Clone, Copy, Debug)]
pub enum Leaf<'a> {
    Bare(Txid),
    Full(Tx<'a>),
}

/// The wire form of any list of leaves, true or not.
pub fn encode_leaves(leaves: &[Leaf<'_>]) -> Bytes {
    todo!()
}

/// A block's token data, verified against its header. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Bundle(());

impl Bundle {
    /// Builds and checks the bundle of a raw block.
    pub fn from_block(raw: &[u8], mark: u8) -> Result<Self, BundleError> {
        todo!()
    }
    pub fn verify(header: &Header, mark: u8, wire: Bytes) -> Result<Self, BundleError> {
        todo!()
    }
    /// Joins all of a block's slices, in order, without hashing them again.
    pub fn from_slices(outline: &Outline, slices: Vec<Slice>) -> Result<Self, BundleError> {
        todo!()
    }
    pub fn header(&self) -> &Header {
        todo!()
    }
    pub fn block_hash(&self) -> BlockHash {
        todo!()
    }
    pub fn wire(&self) -> Bytes {
        todo!()
    }
    /// Uncompressed bytes.
    pub fn plain_len(&self) -> usize {
        todo!()
    }
    /// All of the block's transactions, marked or not.
    pub fn transactions(&self) -> usize {
        todo!()
    }
    /// The marked transactions after the coinbase, in order.
    pub fn marked(&self) -> impl Iterator<Item = Tx<'_>> {
        std::iter::empty()
    }
    pub fn leaves(&self) -> impl Iterator<Item = Leaf<'_>> {
        std::iter::empty()
    }
    pub fn coinbase(&self) -> Tx<'_> {
        todo!()
    }
    /// The Merkle branch of the transaction at `position`, lowest sibling first.
    pub fn branch(&self, position: usize) -> Option<Vec<[u8; 32]>> {
        todo!()
    }
    pub fn slices(&self) -> usize {
        todo!()
    }
    pub fn outline(&self) -> Bytes {
        todo!()
    }
    /// None past the last slice.
    pub fn slice(&self, index: usize) -> Option<Bytes> {
        todo!()
    }
    pub fn thin_slice(&self, index: usize, pool: &Pool) -> Option<Bytes> {
        todo!()
    }
}

/// The proven number of transactions in a block.
#[derive(Clone, Debug)]
pub struct Outline(());

impl Outline {
    pub fn verify(header: &Header, wire: &[u8]) -> Result<Self, BundleError> {
        todo!()
    }
    pub fn slices(&self) -> usize {
        todo!()
    }
    pub fn transactions(&self) -> usize {
        todo!()
    }
    pub fn wire(&self) -> Bytes {
        todo!()
    }
}

/// Up to [`SLICE_LEAVES`] leaves, verified against a header. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Slice(());

impl Slice {
    pub fn verify(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
    ) -> Result<Self, BundleError> {
        todo!()
    }
    /// Rebuilds and verifies a thin slice. If that fails with [`BundleError::Miss`], ask for the full one.
    pub fn verify_thin(
        header: &Header,
        outline: &Outline,
        mark: u8,
        index: usize,
        wire: Bytes,
        pool: &Pool,
    ) -> Result<Self, BundleError> {
        todo!()
    }
    pub fn index(&self) -> usize {
        todo!()
    }
    pub fn wire(&self) -> Bytes {
        todo!()
    }
    pub fn thin(&self, pool: &Pool) -> Bytes {
        todo!()
    }
}

/// Transactions and txids that a node expects to see in a coming block.
#[derive(Clone, Debug)]
pub struct Pool(());

impl Pool {
    /// Holds about `max_bytes` at most, and forgets the oldest first.
    pub fn new(max_bytes: usize) -> Self {
        todo!()
    }
    /// Adds the leaves of a block that a reorganisation displaces.
    pub fn add_bundle(&mut self, bundle: &Bundle) {
        todo!()
    }
    /// Adds a pending transaction.
    pub fn add_transaction(&mut self, tx: Tx<'_>) {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn clear(&mut self) {
        todo!()
    }
}

/// Checks that `tx` is at `position` in the block with this Merkle root. The coinbase and its branch
/// prove the depth of the tree.
pub fn is_included(
    root: bitcoin::TxMerkleNode,
    tx: Tx<'_>,
    position: u32,
    branch: &[[u8; 32]],
    coinbase: Tx<'_>,
    coinbase_branch: &[[u8; 32]],
) -> bool {
    todo!()
}
