//! The tree over the tables. A root names its peaks, and a merged range's node names its table and
//! its children.

use std::ops::RangeInclusive;

use bitcoin::hashes::Hash as _;
use kestrel_chain::{BlockHash, BlockId};
use serde::{Deserialize, Serialize};

use crate::name::{Kind, Missing, Source, hash, read};
use crate::range::DEPTHS;
use crate::trie::Digest;
use crate::{Hash, Name, OFFERED_BLOCKS, Range};

/// A link's `last` and its `hash`.
const LINK_BYTES: usize = 64;

/// What a provider signs of its index of the blocks from `first` to `block`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Root {
    pub first: u32,
    pub block: BlockId,
    pub hash: Hash,
}

/// How a root or a node names a range under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Link {
    pub range: Range,
    /// The range's last block, which names the chain that it is on.
    pub last: BlockHash,
    /// Of the [`crate::BlockTable`] if the range is one block, and otherwise of the [`Node`].
    pub hash: Hash,
}

/// Commits to all entries of a range. Providers that sign equal ones need one search between them.
/// True children say nothing of whether the table above them is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Table {
    pub range: Range,
    pub last: BlockHash,
    /// Empty for one block.
    pub(crate) trie: Digest,
    /// The hash of one block's table or of a sketch, and otherwise zeros.
    pub(crate) whole: Hash,
}

/// A merged range's table, and the links to the next smaller ranges.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub table: Table,
    /// Oldest first.
    pub children: Vec<Link>,
}

impl Root {
    /// The root over these peaks, and their bytes. They must be [`Root::ranges`], and not none.
    pub(crate) fn over(peaks: &[Link]) -> (Self, Vec<u8>) {
        let (first, block) = (peaks[0].range.first(), peaks[peaks.len() - 1].last_block());
        let bytes = write_links(peaks, Vec::new());
        (Self { first, block, hash: Self::hash_of(first, block, &bytes) }, bytes)
    }

    fn hash_of(first: u32, block: BlockId, peaks: &[u8]) -> Hash {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[Kind::Peaks as u8]).update(&first.to_le_bytes());
        hasher.update(&block.height.to_le_bytes()).update(peaks).finalize().into()
    }

    pub fn heights(self) -> RangeInclusive<u32> {
        self.first..=self.block.height
    }

    /// The ranges of its peaks, oldest first. They follow from its heights alone.
    pub fn ranges(self) -> Vec<Range> {
        Range::tiling(self.first, self.block.height, DEPTHS)
    }

    /// The size of the object [`Name::Peaks`].
    pub fn peaks_bytes(self) -> usize {
        self.ranges().len() * LINK_BYTES
    }

    /// Its peaks, oldest first. None unless `bytes` are the object [`Name::Peaks`].
    pub fn decode(self, bytes: &[u8]) -> Option<Vec<Link>> {
        (Self::hash_of(self.first, self.block, bytes) == self.hash).then_some(())?;
        read_links(self.ranges().into_iter(), self.block.hash, bytes)
    }

    /// Whether its signer keeps the table of `range`: a peak, or a recent range under one.
    pub fn offers(self, range: Range) -> bool {
        self.offers_among(&self.ranges(), range)
    }

    pub(crate) fn offers_among(self, peaks: &[Range], range: Range) -> bool {
        let peak = peaks.get(peaks.partition_point(|peak| peak.last() < range.first()));
        peak.is_some_and(|&peak| peak == range || peak.holds(range) && self.is_recent(range))
    }

    pub(crate) fn is_recent(self, range: Range) -> bool {
        range.last() + OFFERED_BLOCKS > self.block.height
    }

    /// Offered ranges that are apart and have all of the `heights` that the root has, oldest first.
    /// A range gives way to its children if `is_split` says so, and all that are needed are offered.
    pub fn cover(
        self,
        heights: RangeInclusive<u32>,
        is_split: impl Fn(Range) -> bool,
    ) -> Vec<Range> {
        let (mut ranges, mut cover) = (self.ranges(), Vec::new());
        ranges.retain(|range| range.meets(&heights));
        while let Some(range) = ranges.pop() {
            let children = range.children().filter(|child| child.meets(&heights));
            if !range.is_block() && children.clone().all(|it| self.is_recent(it)) && is_split(range)
            {
                ranges.extend(children);
            } else {
                cover.push(range);
            }
        }
        cover.reverse();
        cover
    }

    /// The link to `range`, or None if that lies under no peak. It reads the peaks and the nodes above.
    pub fn link(self, range: Range, source: &impl Source) -> Result<Option<Link>, Missing> {
        let peaks = read(source, Name::Peaks(self), |bytes| self.decode(bytes))?;
        let peak = peaks.into_iter().find(|peak| peak.range.holds(range));
        peak.map(|peak| peak.down_to(range, source)).transpose()
    }

    /// As [`Root::link`], but it gives the range's table, which the root may not [offer](Root::offers).
    pub fn table(self, range: Range, source: &impl Source) -> Result<Option<Table>, Missing> {
        self.link(range, source)?.map(|link| link.table(source)).transpose()
    }
}

impl Link {
    pub fn last_block(self) -> BlockId {
        BlockId { height: self.range.last(), hash: self.last }
    }

    /// The object that it names: a block's table or a node.
    pub fn name(self) -> Name {
        if self.range.is_block() { Name::BlockTable(self) } else { Name::Node(self) }
    }

    /// The range's table. For a merged range, it reads the node.
    pub fn table(self, source: &impl Source) -> Result<Table, Missing> {
        if self.range.is_block() {
            return Ok(Table {
                range: self.range,
                last: self.last,
                trie: Digest::EMPTY,
                whole: self.hash,
            });
        }
        Ok(self.node(source)?.table)
    }

    /// The link to `range`, which this one's must hold.
    pub(crate) fn down_to(mut self, range: Range, source: &impl Source) -> Result<Self, Missing> {
        while self.range != range {
            let mut children = self.node(source)?.children.into_iter();
            self = children.find(|child| child.range.holds(range)).expect("ranges nest");
        }
        Ok(self)
    }

    pub(crate) fn node(self, source: &impl Source) -> Result<Node, Missing> {
        read(source, Name::Node(self), |bytes| Node::decode(self, bytes))
    }

    pub(crate) fn is_hash_of(self, kind: Kind, bytes: &[u8]) -> Option<()> {
        (hash(kind, self.range, self.last, bytes) == self.hash).then_some(())
    }
}

impl Table {
    pub fn last_block(self) -> BlockId {
        BlockId { height: self.range.last(), hash: self.last }
    }

    /// What a wallet takes whole of it: one block's table or a sketch. Larger tables have neither.
    pub fn whole(self) -> Option<Name> {
        let Self { range, last, whole: hash, .. } = self;
        let block = range.is_block().then_some(Name::BlockTable(Link { range, last, hash }));
        block.or(range.has_sketch().then_some(Name::Sketch(self)))
    }
}

impl Node {
    /// None unless `bytes` are the node that `link` names.
    pub fn decode(link: Link, bytes: &[u8]) -> Option<Self> {
        link.is_hash_of(Kind::Node, bytes)?;
        let Link { range, last, .. } = link;
        let (trie, rest) = bytes.split_first_chunk()?;
        let (&whole, rest) =
            if range.has_sketch() { rest.split_first_chunk()? } else { (&[0; 32], rest) };
        let table = Table { range, last, trie: Digest(*trie), whole };
        Some(Self { table, children: read_links(range.children(), last, rest)? })
    }

    /// The link to it, and its bytes.
    pub(crate) fn encode(&self) -> (Link, Vec<u8>) {
        let Table { range, last, trie, whole } = self.table;
        let sketch = if range.has_sketch() { &whole[..] } else { &[] };
        let bytes = write_links(&self.children, [&trie.0, sketch].concat());
        (Link { range, last, hash: hash(Kind::Node, range, last, &bytes) }, bytes)
    }
}

fn write_links(links: &[Link], mut out: Vec<u8>) -> Vec<u8> {
    for link in links {
        out.extend_from_slice(link.last.as_byte_array());
        out.extend_from_slice(&link.hash);
    }
    out
}

/// None unless there is one link for each range, and they end with the block `last`.
fn read_links(
    ranges: impl ExactSizeIterator<Item = Range>,
    last: BlockHash,
    bytes: &[u8],
) -> Option<Vec<Link>> {
    (bytes.len() == ranges.len() * LINK_BYTES).then_some(())?;
    let pairs = bytes.as_chunks::<32>().0.as_chunks().0;
    let link = |(range, &[last, hash]): (_, &[Hash; 2])| Link {
        range,
        last: BlockHash::from_byte_array(last),
        hash,
    };
    let links = Vec::from_iter(ranges.zip(pairs).map(link));
    (links.last()?.last == last).then_some(links)
}
