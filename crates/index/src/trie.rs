//! A merged table's entries, in a Merkle trie that branches on the bits of their keys.
//!
//! A place is a leaf exactly if it has at most [`LEAF_ENTRIES`] entries, and its digest says how many it
//! has, up to one more. So whoever reads a part of a trie can tell whether that part has the one
//! right shape, and two tries of a range can be compared place by place.

use bitcoin::hashes::Hash as _;
use kestrel_chain::BlockHash;
use serde::{Deserialize, Serialize};

use crate::bits::{BitReader, BitWriter, Rice};
use crate::fingerprint::FINGERPRINT_BITS;
use crate::{Fingerprint, Hit, Range, Table};

pub(crate) const LEAF_ENTRIES: usize = 12;
/// The count of every fork.
const MANY: usize = LEAF_ENTRIES + 1;
const COUNT_BITS: u32 = 4;
/// A leaf of at most so many entries is shorter than its digest, so it is never closed.
const SMALL_LEAF_ENTRIES: usize = 3;
/// The levels of forks in a step.
const STEP_LEVELS: u32 = 6;

/// The hash of a subtrie. Its lowest four bits are the subtrie's count of entries, up to [`MANY`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Digest(pub [u8; 16]);

impl Digest {
    pub const EMPTY: Self = Self([0; 16]);

    pub fn count(self) -> usize {
        usize::from(self.0[0] & 15)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    /// A fingerprint, and then its block's offset in the range.
    pub key: u64,
    pub count: u16,
}

/// The keys that begin with some bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Place {
    pub first: u64,
    /// The bits of a key that follow those.
    pub free_bits: u32,
}

impl Place {
    pub fn keys(self) -> std::ops::Range<u64> {
        self.first..self.first + (1 << self.free_bits)
    }

    /// None for the place of a single key.
    pub fn halves(self) -> Option<[Self; 2]> {
        let free_bits = self.free_bits.checked_sub(1)?;
        Some([self.first, self.first + (1 << free_bits)].map(|first| Self { first, free_bits }))
    }
}

/// A part of a trie.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Subtrie {
    Leaf(Vec<Entry>),
    Fork(Box<[Subtrie; 2]>),
    /// It is left out. In a piece, it is the page at `offset`.
    Closed {
        digest: Digest,
        offset: u64,
    },
}

impl Subtrie {
    /// Its entries, up to [`MANY`].
    pub fn count(&self) -> usize {
        match self {
            Self::Leaf(entries) => entries.len(),
            Self::Fork(_) => MANY,
            Self::Closed { digest, .. } => digest.count(),
        }
    }

    /// Calls `visit` with each leaf and each closed subtrie, in order.
    pub fn visit(&self, place: Place, visit: &mut impl FnMut(Place, &Self)) {
        match (self, place.halves()) {
            (Self::Fork(both), Some(halves)) => {
                both.iter().zip(halves).for_each(|(it, half)| it.visit(half, visit))
            }
            _ => visit(place, self),
        }
    }
}

/// Says which places are open in a part of a trie. Its writer and its reader ask of the same places in
/// the same order, so the part has only one spelling, and nothing can be added to it.
pub(crate) trait Cut {
    /// `count` is that of the place's entries, up to [`MANY`].
    fn opens(&mut self, place: Place, count: usize) -> bool;
}

/// Which table a trie is of. That fixes its keys and its hash function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Trie {
    pub range: Range,
    pub last: BlockHash,
}

impl Trie {
    pub fn of(table: Table) -> Self {
        Self { range: table.range, last: table.last }
    }

    pub fn offset_bits(self) -> u32 {
        self.range.blocks().next_power_of_two().ilog2()
    }

    pub fn top(self) -> Place {
        Place { first: 0, free_bits: FINGERPRINT_BITS + self.offset_bits() }
    }

    pub fn entry(self, hit: Hit) -> Entry {
        let offset = u64::from(hit.height - self.range.first());
        Entry { key: hit.fingerprint.0 << self.offset_bits() | offset, count: hit.count }
    }

    pub fn hit(self, entry: Entry) -> Hit {
        let offset = (entry.key & ((1 << self.offset_bits()) - 1)) as u32;
        let fingerprint = Fingerprint(entry.key >> self.offset_bits());
        Hit { height: self.range.first() + offset, fingerprint, count: entry.count }
    }

    /// The key is unknown until all entries are mined, so nobody can plant half of a collision among
    /// them. The place is hashed too, so a forger must aim at one digest and not at any of millions.
    fn hash(self, place: Place, count: usize, fill: impl FnOnce(&mut [u8]) -> usize) -> Digest {
        let mut input = [0; 10 + 10 * LEAF_ENTRIES];
        input[..2].copy_from_slice(&[
            (self.range.level() << COUNT_BITS | count) as u8,
            place.free_bits as u8,
        ]);
        input[2..10].copy_from_slice(&place.first.to_le_bytes());
        let length = 10 + fill(&mut input[10..]);
        let hash = blake3::keyed_hash(self.last.as_byte_array(), &input[..length]);
        let mut digest = *hash.as_bytes().first_chunk().expect("32 bytes");
        digest[0] = digest[0] & !15 | count as u8;
        Digest(digest)
    }

    pub fn fork_digest(self, place: Place, halves: [Digest; 2]) -> Digest {
        self.hash(place, MANY, |input| {
            input[..32].copy_from_slice(halves.map(|half| half.0).as_flattened());
            32
        })
    }

    pub fn digest(self, place: Place, subtrie: &Subtrie) -> Digest {
        match subtrie {
            Subtrie::Closed { digest, .. } => *digest,
            Subtrie::Leaf(entries) if entries.is_empty() => Digest::EMPTY,
            Subtrie::Leaf(entries) => self.hash(place, entries.len(), |input| {
                for (bytes, entry) in input.as_chunks_mut::<10>().0.iter_mut().zip(entries) {
                    bytes[..8].copy_from_slice(&entry.key.to_le_bytes());
                    bytes[8..].copy_from_slice(&entry.count.to_le_bytes());
                }
                10 * entries.len()
            }),
            Subtrie::Fork(both) => {
                let halves = place.halves().expect("a fork has several keys");
                self.fork_digest(place, [0, 1].map(|side| self.digest(halves[side], &both[side])))
            }
        }
    }

    /// Spells what `cut` opens of `subtrie`. `load` gives the page of a closed subtrie at an offset.
    pub fn write<E>(
        self,
        place: Place,
        subtrie: &Subtrie,
        cut: &mut impl Cut,
        load: &impl Fn(Place, u64) -> Result<Subtrie, E>,
        out: &mut BitWriter,
    ) -> Result<(), E> {
        let count = subtrie.count();
        write_count(count, out);
        if !cut.opens(place, count) && count > SMALL_LEAF_ENTRIES {
            write_digest(self.digest(place, subtrie), out);
            return Ok(());
        }
        let page = if let Subtrie::Closed { offset, .. } = subtrie {
            Some(load(place, *offset)?)
        } else {
            None
        };
        match page.as_ref().unwrap_or(subtrie) {
            Subtrie::Fork(both) => {
                let mut halves = place.halves().into_iter().flatten().zip(both.iter());
                return halves.try_for_each(|(half, it)| self.write(half, it, cut, load, out));
            }
            Subtrie::Leaf(entries) => write_leaf(place, entries, out),
            Subtrie::Closed { .. } => unreachable!("a page's top is open"),
        }
        Ok(())
    }

    /// None unless `bytes` spell exactly what `cut` opens of the subtrie with this digest.
    pub fn verify(
        self,
        place: Place,
        digest: Digest,
        cut: &mut impl Cut,
        bytes: &[u8],
    ) -> Option<Subtrie> {
        let mut bits = BitReader::new(bytes);
        let subtrie = self.read(place, &mut bits, &mut |place, count, bits| {
            let is_open = cut.opens(place, count) || count <= SMALL_LEAF_ENTRIES;
            if is_open {
                Some(None)
            } else {
                Some(Some(Subtrie::Closed { digest: read_digest(count, bits)?, offset: 0 }))
            }
        })?;
        bits.finish().filter(|()| self.digest(place, &subtrie) == digest).map(|()| subtrie)
    }

    /// Spells a page of a piece, in which a bit says whether a fork is closed, and an offset where it is.
    pub fn write_page(place: Place, subtrie: &Subtrie, out: &mut BitWriter) {
        write_count(subtrie.count(), out);
        match subtrie {
            Subtrie::Leaf(entries) => write_leaf(place, entries, out),
            Subtrie::Fork(both) => {
                out.put(0, 1);
                let halves = place.halves().into_iter().flatten().zip(both.iter());
                halves.for_each(|(half, it)| Self::write_page(half, it, out));
            }
            Subtrie::Closed { digest, offset } => {
                out.put(1, 1);
                write_digest(*digest, out);
                out.put(*offset, OFFSET_BITS);
            }
        }
    }

    /// None if it is malformed. Its top is never closed.
    pub fn read_page(self, place: Place, bytes: &[u8]) -> Option<Subtrie> {
        let page = self.read(place, &mut BitReader::new(bytes), &mut |_, count, bits| {
            if count < MANY || bits.get(1)? == 0 {
                return Some(None);
            }
            Some(Some(Subtrie::Closed {
                digest: read_digest(count, bits)?,
                offset: bits.get(OFFSET_BITS)?,
            }))
        });
        page.filter(|page| !matches!(page, Subtrie::Closed { .. }))
    }

    /// `closed` reads the subtrie if it is closed, and gives `Some(None)` if it is open.
    fn read(
        self,
        place: Place,
        bits: &mut BitReader<'_>,
        closed: &mut impl FnMut(Place, usize, &mut BitReader<'_>) -> Option<Option<Subtrie>>,
    ) -> Option<Subtrie> {
        let count = match bits.get(1)? {
            0 => Some(bits.get(COUNT_BITS)? as usize).filter(|&count| count < MANY)?,
            _ => MANY,
        };
        if let Some(closed) = closed(place, count, bits)? {
            return Some(closed);
        }
        if count == MANY {
            let [low, high] = place.halves()?;
            let both = [self.read(low, bits, closed)?, self.read(high, bits, closed)?];
            return (both[0].count() + both[1].count() >= MANY)
                .then(|| Subtrie::Fork(Box::new(both)));
        }
        let (mut rice, mut entries) = (Rice::new(place.keys(), count), Vec::with_capacity(count));
        for _ in 0..count {
            let entry = Entry { key: rice.get(bits)?, count: bits.gamma()?.try_into().ok()? };
            entries.push((self.hit(entry).height <= self.range.last()).then_some(entry)?);
        }
        Some(Subtrie::Leaf(entries))
    }
}

/// The bits of a page's offset in its piece.
const OFFSET_BITS: u32 = 40;

fn write_count(count: usize, out: &mut BitWriter) {
    if count == MANY { out.put(1, 1) } else { out.put((count as u64) << 1, 1 + COUNT_BITS) }
}

fn write_leaf(place: Place, entries: &[Entry], out: &mut BitWriter) {
    let mut rice = Rice::new(place.keys(), entries.len());
    for entry in entries {
        rice.put(out, entry.key);
        out.gamma(entry.count.into());
    }
}

/// Its count has been written already.
fn write_digest(digest: Digest, out: &mut BitWriter) {
    let rest = u128::from_le_bytes(digest.0) >> COUNT_BITS;
    out.put(rest as u64, u64::BITS);
    out.put((rest >> u64::BITS) as u64, u64::BITS - COUNT_BITS);
}

fn read_digest(count: usize, bits: &mut BitReader<'_>) -> Option<Digest> {
    let (low, high) = (bits.get(u64::BITS)?, bits.get(u64::BITS - COUNT_BITS)?);
    let rest = u128::from(high) << u64::BITS | u128::from(low);
    Some(Digest((rest << COUNT_BITS | count as u128).to_le_bytes()))
}

/// Names six levels of a table's trie, which take at most 4 KB. Ten steps reach any entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Step {
    pub(crate) trie: Trie,
    pub(crate) place: Place,
    pub(crate) digest: Digest,
}

impl Step {
    pub(crate) fn top(table: Table) -> Self {
        let trie = Trie::of(table);
        Self { trie, place: trie.top(), digest: table.trie }
    }

    /// Whether a merged table has such a place. A peer can name any.
    pub(crate) fn is_sound(self) -> bool {
        let (top, Place { first, free_bits }) = (self.trie.top(), self.place);
        !self.trie.range.is_block()
            && free_bits <= top.free_bits
            && top.keys().contains(&first)
            && first.trailing_zeros() >= free_bits
    }

    pub(crate) fn is_above(&self, other: &Self) -> bool {
        self.trie == other.trie
            && self.is_sound()
            && self.place.free_bits > other.place.free_bits
            && self.place.keys().contains(&other.place.first)
    }

    pub(crate) fn decode(mut self, bytes: &[u8]) -> Option<Subtrie> {
        self.is_sound().then(|| self.trie.verify(self.place, self.digest, &mut self, bytes))?
    }

    pub(crate) fn next_steps(self, subtrie: &Subtrie) -> Vec<Self> {
        let mut steps = Vec::new();
        subtrie.visit(self.place, &mut |place, it| {
            if let Subtrie::Closed { digest, .. } = *it {
                steps.push(Self { place, digest, ..self });
            }
        });
        steps
    }
}

impl Cut for Step {
    fn opens(&mut self, place: Place, count: usize) -> bool {
        count < MANY || self.place.free_bits - place.free_bits < STEP_LEVELS
    }
}
