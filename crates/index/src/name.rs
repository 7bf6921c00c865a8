//! The names of the objects under a root, which any host may serve.

use std::ops::RangeInclusive;

use bitcoin::hashes::Hash as _;
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId};
use serde::{Deserialize, Serialize};

use crate::{BlockTable, Hash, Link, Node, Range, Root, Sketch, Step, Table};

/// Exactly one string of bytes is the object with a given name, or none is. Each name has its
/// heights beside its hash, so that a host needs no map of all hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Name {
    /// See [`Root::decode`].
    Peaks(Root),
    /// See [`Node::decode`].
    Node(Link),
    /// See [`BlockTable::decode`].
    BlockTable(Link),
    /// See [`Sketch::decode`].
    Sketch(Table),
    /// A few levels of a merged table's trie. Only disputes need one.
    Step(Step),
    /// A raw block without its witnesses. An [`crate::Index`] has none.
    Block(BlockId),
}

/// Gives the objects that are at hand. Their bytes are checked again, and bad ones count as missing.
pub trait Source: Fn(&Name) -> Option<Bytes> {}
impl<T: Fn(&Name) -> Option<Bytes>> Source for T {}

/// This object is needed next, and is not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missing(pub Name);

pub(crate) fn read<T>(
    source: &impl Source,
    name: Name,
    decode: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T, Missing> {
    source(&name).and_then(|bytes| decode(&bytes)).ok_or(Missing(name))
}

impl Name {
    /// The names that this object commits to. None unless `bytes` are exactly that object.
    pub fn links(&self, bytes: &[u8]) -> Option<Vec<Self>> {
        let names = |links: Vec<Link>| {
            links.into_iter().flat_map(|link| [Self::Block(link.last_block()), link.name()])
        };
        match *self {
            Self::Peaks(root) => Some(names(root.decode(bytes)?).collect()),
            Self::Node(link) => {
                let Node { table, children } = Node::decode(link, bytes)?;
                Some(
                    names(children)
                        .chain(table.whole())
                        .chain([Self::Step(Step::top(table))])
                        .collect(),
                )
            }
            Self::BlockTable(link) => BlockTable::decode(link, bytes).map(|_| Vec::new()),
            Self::Sketch(table) => Sketch::decode(table, bytes).map(|_| Vec::new()),
            Self::Step(step) => {
                Some(step.next_steps(&step.decode(bytes)?).into_iter().map(Self::Step).collect())
            }
            Self::Block(id) => BlockTable::of_stripped(id, bytes).map(|_| Vec::new()),
        }
    }

    /// The blocks that the object is about.
    pub fn heights(&self) -> RangeInclusive<u32> {
        match *self {
            Self::Peaks(root) => root.heights(),
            Self::Node(link) | Self::BlockTable(link) => link.range.heights(),
            Self::Sketch(table) => table.range.heights(),
            Self::Step(step) => step.trie.range.heights(),
            Self::Block(id) => id.height..=id.height,
        }
    }

    /// Whether `other` is this name, or may be reached from it by [`Name::links`].
    pub fn leads_to(&self, other: &Self) -> bool {
        let (outer, inner) = (self.heights(), other.heights());
        let holds = outer.contains(inner.start()) && outer.contains(inner.end());
        self == other
            || match (self, other) {
                (_, Self::Peaks(_)) => false,
                (Self::Node(_), Self::Node(_)) => holds && outer != inner,
                (Self::Peaks(_) | Self::Node(_), _) => holds,
                (Self::Step(upper), Self::Step(lower)) => upper.is_above(lower),
                _ => false,
            }
    }
}

/// The first byte of what is hashed, so that no object passes for one of another kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Peaks,
    Node,
    BlockTable,
    Sketch,
}

pub(crate) fn hash(kind: Kind, range: Range, last: BlockHash, bytes: &[u8]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[kind as u8, range.level() as u8]).update(&range.first().to_le_bytes());
    hasher.update(last.as_byte_array()).update(bytes).finalize().into()
}
