//! What the ledger and the wallet replay.

use std::fmt;
use std::sync::Arc;

use bitcoin::BlockHash;
use bitcoin::block::Header;

use crate::bundle::Counted;
use crate::list::List;
use crate::{Bundle, Tx};

/// A block's coinbase and all of its marked transactions. Either the block's bundle or a run's proof
/// has shown them to be complete. Clones are cheap.
#[derive(Clone)]
pub struct TokenBlock(Source);

#[derive(Clone)]
enum Source {
    Bundle(Bundle),
    Proof(Arc<Proven>),
}

struct Proven {
    header: Header,
    /// Only the full leaves.
    list: List,
}

impl TokenBlock {
    pub(crate) fn proven(header: Header, list: List) -> Self {
        Self(Source::Proof(Arc::new(Proven { header, list })))
    }

    pub fn header(&self) -> &Header {
        match &self.0 {
            Source::Bundle(bundle) => bundle.header(),
            Source::Proof(proven) => &proven.header,
        }
    }

    pub fn block_hash(&self) -> BlockHash {
        self.header().block_hash()
    }

    /// None if the block rests on a proof. Only a bundle has the other txids, and so Merkle branches.
    pub fn bundle(&self) -> Option<&Bundle> {
        match &self.0 {
            Source::Bundle(bundle) => Some(bundle),
            Source::Proof(_) => None,
        }
    }

    pub fn rests_on_proof(&self) -> bool {
        self.bundle().is_none()
    }

    fn lists(&self) -> impl Iterator<Item = &List> {
        let proven = match &self.0 {
            Source::Bundle(_) => None,
            Source::Proof(proven) => Some(&proven.list),
        };
        self.bundle().into_iter().flat_map(Bundle::lists).chain(proven)
    }

    pub fn coinbase(&self) -> Tx<'_> {
        self.lists().flat_map(List::full).next().expect("a verified block has a coinbase")
    }

    /// The marked transactions after the coinbase, in order.
    pub fn marked(&self) -> impl ExactSizeIterator<Item = Tx<'_>> {
        let left = self.lists().map(|list| list.full().len()).sum();
        Counted { items: self.lists().flat_map(List::full), left }.skip(1)
    }

    /// The bytes of the leaves that it holds, uncompressed.
    pub fn plain_len(&self) -> usize {
        self.bundle().map_or_else(|| self.lists().map(List::leaf_bytes).sum(), Bundle::plain_len)
    }
}

impl From<Bundle> for TokenBlock {
    fn from(bundle: Bundle) -> Self {
        Self(Source::Bundle(bundle))
    }
}

impl From<&Bundle> for TokenBlock {
    fn from(bundle: &Bundle) -> Self {
        bundle.clone().into()
    }
}

impl From<&TokenBlock> for TokenBlock {
    fn from(block: &TokenBlock) -> Self {
        block.clone()
    }
}

impl fmt::Debug for TokenBlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let basis = if self.rests_on_proof() { "proof" } else { "bundle" };
        write!(f, "TokenBlock({}, {} marked, by {basis})", self.block_hash(), self.marked().len())
    }
}
