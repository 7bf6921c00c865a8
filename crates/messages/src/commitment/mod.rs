//! A provider's commitment to its index, against which any other provider can prove a lookup.
//!
//! The chain is covered by *parts* that go by height alone, so honest providers agree. Each has a Merkle
//! trie of its hits, which branches on a fingerprint's bits. A path to a leaf therefore shows all
//! hits that begin with some bits, and proves that there are no others.

mod bisection;
mod packing;
mod sketch;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bitcoin::hashes::Hash as _;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

pub use self::bisection::{Bisection, Dispute, Finding, Reply, Step};
pub use self::sketch::Sketch;
use crate::filter;
use crate::limits::{FULL_OPENING_HITS, MAX_OPENED_ENTRIES, MAX_PROVEN_PREFIXES};
use crate::lookup::{FINGERPRINT_BITS, Fingerprint, Hit, Listing, Lookup, MANY};

type Hash = [u8; 16];
type Heights = RangeInclusive<u32>;
type Fingerprints = RangeInclusive<Fingerprint>;
/// A fingerprint, 16 bits for its block's place in the part, and 4 for its count. It is big-endian.
type Entry = [u8; 8];

/// The blocks in each of the newest parts, and by how many it moves at a time. They overlap, since a
/// second opening doubles a lookup's cost, and a part of twice the size adds only a sixth.
const WINDOWS: [(u32, u32); 8] = [
    (32, STEP_BLOCKS),
    (64, STEP_BLOCKS),
    (128, STEP_BLOCKS),
    (256, STEP_BLOCKS),
    (512, STEP_BLOCKS),
    (1_024, STEP_BLOCKS),
    (4_096, 512),
    (OLD_PART_BLOCKS, 4_096),
];
/// The blocks in each older part. Those never move.
const OLD_PART_BLOCKS: u32 = 32_768;
/// A commitment grows by this many blocks at a time.
pub const STEP_BLOCKS: u32 = 8;
/// It leaves out at least this many of the newest, so it is ready before a statement needs it.
const LEAST_DEPTH: u32 = 4;
const LEAF_ENTRIES: usize = 4;
/// A trie keeps the hashes of at most this many levels, which take 2 MB.
const MAX_KEPT_DEPTH: u32 = 16;

/// What a statement says of its provider's index of the blocks from `first` to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    pub first: u32,
    pub last: u32,
    /// Of the list of its parts.
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub first: u32,
    /// It names the chain that the hits are on.
    pub last: BlockId,
    pub root: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Node {
    /// A subtree that the lookup does not ask about.
    Closed(Hash),
    Fork,
    Leaf(Vec<Entry>),
    /// The subtree that it describes comes next, and holds no further sketch.
    Sketch(Sketch),
}

/// The proven answer to a lookup, for the first part that holds its first block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Newest first.
    pub parts: Vec<Part>,
    /// In preorder.
    #[serde(with = "packing")]
    pub nodes: Vec<Node>,
}

/// What an opening proves.
#[derive(Debug, PartialEq, Eq)]
pub struct Proven {
    /// What the commitment's signer would have listed for the fingerprints below `end`.
    pub listing: Listing,
    /// It is above all that were asked for, unless the opening was full.
    pub end: Fingerprint,
}

/// Gives one part's hits for some fingerprints, in any order. None if they can't be read.
pub trait Source: FnMut(Fingerprints) -> Option<Vec<Hit>> {}
impl<T: FnMut(Fingerprints) -> Option<Vec<Hit>>> Source for T {}

/// The heights of the parts that a provider commits to at this tip, newest first. Here and below, `older`
/// are the indexed blocks before the genesis, so that range ends at the genesis even if it is empty.
pub fn parts_at(older: Range<u32>, tip: u32) -> Vec<Heights> {
    parts_below(older, tip.saturating_sub(LEAST_DEPTH - 1) / STEP_BLOCKS * STEP_BLOCKS)
}

/// Each part begins below the one before it, and leaves no gap to that one.
fn parts_below(older: Range<u32>, end: u32) -> Vec<Heights> {
    let windows = WINDOWS.into_iter().map(|(blocks, step)| (blocks, end / step * step));
    let old = (1..=end / OLD_PART_BLOCKS).rev().map(|it| (OLD_PART_BLOCKS, it * OLD_PART_BLOCKS));
    let (mut parts, mut lowest) = (Vec::new(), end);
    for (blocks, end) in windows.chain(old) {
        let first = end.saturating_sub(blocks).max(older.end);
        if first < lowest.min(end) {
            parts.push(first..=end - 1);
            lowest = first;
        }
    }
    while !parts.is_empty() && older.start < lowest {
        let first = ((lowest - 1) / OLD_PART_BLOCKS * OLD_PART_BLOCKS).max(older.start);
        parts.push(first..=lowest - 1);
        lowest = first;
    }
    parts
}

impl Commitment {
    /// To as many of the newest parts as `trie` gives.
    pub fn at(
        older: Range<u32>,
        tip: u32,
        trie: impl FnMut(Heights) -> Option<Arc<Trie>>,
    ) -> Option<Self> {
        let tries = parts_at(older, tip).into_iter().map_while(trie);
        Self::to(&Vec::from_iter(tries.map(|trie| trie.part)))
    }

    /// To these parts, newest first.
    pub fn to(parts: &[Part]) -> Option<Self> {
        let hash = filter::hash(&postcard::to_stdvec(parts).expect("plain data always encodes"));
        Some(Self { first: parts.last()?.first, last: parts.first()?.last.height, hash })
    }

    /// None unless the provider's own tries make this very commitment.
    pub fn open<S: Source>(
        self,
        genesis: u32,
        lookup: &Lookup,
        trie: impl FnMut(Heights) -> Option<Arc<Trie>>,
        source: impl FnOnce(Heights) -> Option<S>,
    ) -> Option<Opening> {
        let asked = lookup.ranges().filter(|ranges| ranges.len() <= MAX_PROVEN_PREFIXES)?;
        let heights = parts_below(self.first..self.first.max(genesis), self.last.checked_add(1)?);
        let tries: Vec<_> = heights.into_iter().map(trie).collect::<Option<_>>()?;
        let (parts, mut nodes) = (Vec::from_iter(tries.iter().map(|trie| trie.part)), Vec::new());
        (Self::to(&parts)? == self).then_some(())?;
        let trie = tries.iter().find(|trie| trie.part.heights().contains(&lookup.first))?;
        let (mut source, mut room) = (source(trie.part.heights())?, FULL_OPENING_HITS);
        trie.open(Place::ROOT, &asked, &mut source, &mut room, &mut nodes)?;
        (entries_in(&nodes).count() <= MAX_OPENED_ENTRIES).then_some(Opening { parts, nodes })
    }
}

impl Opening {
    /// None unless it fits the commitment, and is either complete or full.
    pub fn verify(&self, commitment: Commitment, lookup: &Lookup) -> Option<Proven> {
        (Commitment::to(&self.parts)? == commitment).then_some(())?;
        let part = self.parts.iter().find(|part| part.heights().contains(&lookup.first))?;
        let (asked, mut nodes, mut hits) = (lookup.ranges()?, self.nodes.iter(), Vec::new());
        let mut end = Fingerprint::MAX;
        let root = part.read(Place::ROOT, false, &asked, &mut nodes, &mut hits, &mut end)?;
        hits.retain(|it| it.fingerprint < end && meets(&asked, it.fingerprint..=it.fingerprint));
        // A helper could otherwise make a wallet ask again for each of its keys, or for ever.
        let is_full = hits.len() >= FULL_OPENING_HITS && *asked[0].end() < end;
        hits.retain(|it| it.height >= lookup.first);
        hits.sort_unstable();
        (root == part.root && (end == Fingerprint::MAX || is_full))
            .then_some(Proven { listing: Listing { last: part.last, hits }, end })
    }
}

/// A node's number. Those of its children are twice that, and one more.
#[derive(Clone, Copy, Debug)]
struct Place(u64);

impl Place {
    const ROOT: Self = Self(1);

    fn fingerprints(self) -> Fingerprints {
        let depth = self.0.ilog2();
        let (prefix, shift) = (self.0 - (1 << depth), u32::from(FINGERPRINT_BITS) - depth);
        prefix << shift..=((prefix + 1) << shift) - 1
    }

    /// None for the place of a single fingerprint.
    fn children(self) -> Option<[Self; 2]> {
        (self.0 >> FINGERPRINT_BITS == 0).then_some([Self(2 * self.0), Self(2 * self.0 + 1)])
    }
}

fn entries_in(nodes: &[Node]) -> impl Iterator<Item = &Entry> {
    nodes.iter().flat_map(|it| if let Node::Leaf(leaf) = it { &leaf[..] } else { &[] })
}

fn meets(asked: &[Fingerprints], range: Fingerprints) -> bool {
    let next = asked.get(asked.partition_point(|it| it.end() < range.start()));
    next.is_some_and(|it| it.start() <= range.end())
}

impl Part {
    pub fn heights(&self) -> Heights {
        self.first..=self.last.height
    }

    /// Every node above this depth is a fork. Those at it are *buckets*, of about 100 hits in a small part.
    fn buckets(&self) -> usize {
        1 << ((self.last.height - self.first + 1).ilog2() + 5).min(MAX_KEPT_DEPTH)
    }

    /// The key is unknown until all hits are mined, so nobody can plant half of a collision among them.
    fn hash(&self, kind: u8, bytes: &[u8]) -> Hash {
        let mut hasher = blake3::Hasher::new_keyed(self.last.hash.as_byte_array());
        *hasher.update(&[kind]).update(bytes).finalize().as_bytes().first_chunk().expect("32 bytes")
    }

    fn leaf(&self, entries: &[Entry]) -> Hash {
        self.hash(0, entries.as_flattened())
    }

    fn fork(&self, children: [Hash; 2]) -> Hash {
        self.hash(1, children.as_flattened())
    }

    fn sketched(&self, sketch: &Sketch, subtree: Hash) -> Hash {
        self.hash(
            2,
            &postcard::to_stdvec(&(subtree, &sketch.0)).expect("plain data always encodes"),
        )
    }

    /// Gives a bucket's hash, and adds the nodes that a lookup needs of it.
    fn bucket(
        &self,
        place: Place,
        asked: &[Fingerprints],
        source: &mut impl Source,
        nodes: &mut Vec<Node>,
    ) -> Option<Hash> {
        Some(self.subtree(place, false, &self.entries(place, source)?, asked, nodes))
    }

    /// Those below a place, in order.
    fn entries(&self, place: Place, source: &mut impl Source) -> Option<Vec<Entry>> {
        let hits = source(place.fingerprints())?.into_iter();
        let mut entries = Vec::from_iter(hits.map(|hit| self.pack(hit)));
        entries.sort_unstable_by_key(|it| u64::from_be_bytes(*it));
        Some(entries)
    }

    fn pack(&self, hit: Hit) -> Entry {
        let block = u64::from(hit.height - self.first);
        (hit.fingerprint << 20 | block << 4 | u64::from(hit.count)).to_be_bytes()
    }

    fn unpack(&self, entry: &Entry) -> Hit {
        let packed = u64::from_be_bytes(*entry);
        Hit {
            height: self.first.saturating_add(u32::from((packed >> 4) as u16)),
            fingerprint: packed >> 20,
            count: packed as u8 & MANY,
        }
    }

    fn subtree(
        &self,
        place: Place,
        is_sketched: bool,
        entries: &[Entry],
        asked: &[Fingerprints],
        nodes: &mut Vec<Node>,
    ) -> Hash {
        let (start, is_asked) = (nodes.len(), meets(asked, place.fingerprints()));
        let asked = if is_asked { asked } else { &[] };
        let fingerprints = || entries.iter().map(|it| u64::from_be_bytes(*it) >> 20);
        let hash = match place.children().filter(|_| entries.len() > LEAF_ENTRIES) {
            Some(_) if !is_sketched && let Some(sketch) = Sketch::of(place, fingerprints()) => {
                let asked = sketch.narrow(place, asked).expect("it was made for this place");
                let hash =
                    self.sketched(&sketch, self.subtree(place, true, entries, &asked, nodes));
                nodes.insert(start, Node::Sketch(sketch));
                hash
            }
            Some([left, right]) => {
                nodes.push(Node::Fork);
                let middle = right.fingerprints().start() << 20;
                let (low, high) = entries
                    .split_at(entries.partition_point(|it| u64::from_be_bytes(*it) < middle));
                self.fork([
                    self.subtree(left, is_sketched, low, asked, nodes),
                    self.subtree(right, is_sketched, high, asked, nodes),
                ])
            }
            None => {
                nodes.extend(is_asked.then(|| Node::Leaf(entries.to_vec())));
                self.leaf(entries)
            }
        };
        if !is_asked {
            nodes.truncate(start);
            nodes.push(Node::Closed(hash));
        }
        hash
    }

    /// Gives the hash of the next subtree, and adds its hits. It lowers `end` to the first
    /// fingerprint of any closed subtree that was asked about.
    fn read(
        &self,
        place: Place,
        is_sketched: bool,
        asked: &[Fingerprints],
        nodes: &mut std::slice::Iter<Node>,
        hits: &mut Vec<Hit>,
        end: &mut Fingerprint,
    ) -> Option<Hash> {
        match nodes.next()? {
            Node::Closed(hash) => {
                if meets(asked, place.fingerprints()) {
                    *end = (*end).min(*place.fingerprints().start());
                }
                Some(*hash)
            }
            Node::Fork => {
                let [left, right] = place.children()?;
                Some(self.fork([
                    self.read(left, is_sketched, asked, nodes, hits, end)?,
                    self.read(right, is_sketched, asked, nodes, hits, end)?,
                ]))
            }
            // A sketch adds no depth, so nothing else would bound a run of them.
            Node::Sketch(_) if is_sketched => None,
            Node::Sketch(sketch) => {
                let asked = sketch.narrow(place, asked)?;
                Some(self.sketched(sketch, self.read(place, true, &asked, nodes, hits, end)?))
            }
            Node::Leaf(entries) => {
                hits.extend(entries.iter().map(|it| self.unpack(it)));
                Some(self.leaf(entries))
            }
        }
    }
}

/// A part's trie from its root to its buckets. What lies below is worked out from the index when needed.
pub struct Trie {
    pub part: Part,
    /// By their places.
    hashes: Vec<Hash>,
}

impl Trie {
    pub fn build(first: u32, last: BlockId, mut source: impl Source) -> Option<Self> {
        let part = Part { first, last, root: Hash::default() };
        let bucket = |place| part.bucket(Place(place as u64), &[], &mut source, &mut Vec::new());
        let buckets: Vec<_> =
            (part.buckets()..2 * part.buckets()).map(bucket).collect::<Option<_>>()?;
        Some(Self::above(part, &buckets))
    }

    fn above(part: Part, buckets: &[Hash]) -> Self {
        let mut hashes = buckets.repeat(2);
        for place in (1..buckets.len()).rev() {
            hashes[place] = part.fork([hashes[2 * place], hashes[2 * place + 1]]);
        }
        Self { part: Part { root: hashes[1], ..part }, hashes }
    }

    /// The root, and then the buckets' hashes.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.part.root, self.hashes[self.part.buckets()..].as_flattened()].concat()
    }

    /// None if the bytes are damaged, or are of a part with another last block.
    pub fn from_bytes(first: u32, last: BlockId, bytes: &[u8]) -> Option<Self> {
        let (&root, buckets) = bytes.as_chunks().0.split_first()?;
        let part = Some(Part { first, last, root }).filter(|it| it.buckets() == buckets.len())?;
        Some(Self::above(part, buckets)).filter(|trie| trie.part == part)
    }

    /// It closes every bucket after those that have used up the `room` for hits.
    fn open(
        &self,
        place: Place,
        asked: &[Fingerprints],
        source: &mut impl Source,
        room: &mut usize,
        nodes: &mut Vec<Node>,
    ) -> Option<()> {
        if *room == 0 || !meets(asked, place.fingerprints()) {
            nodes.push(Node::Closed(self.hashes[place.0 as usize]));
        } else if place.0 as usize >= self.part.buckets() {
            let start = nodes.len();
            self.part.bucket(place, asked, source, nodes)?;
            let shown = entries_in(&nodes[start..]).map(|it| u64::from_be_bytes(*it) >> 20);
            *room = room.saturating_sub(shown.filter(|&it| meets(asked, it..=it)).count());
        } else {
            nodes.push(Node::Fork);
            for child in place.children()? {
                self.open(child, asked, source, room, nodes)?;
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests;
