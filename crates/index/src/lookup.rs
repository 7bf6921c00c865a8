//! A wallet's search of a merged table. It sends the first bits of its fingerprints, and gets an
//! *opening*, which proves every entry that begins with those and that there are no others.

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::bits::{read_set, write_set};
use crate::fingerprint::FINGERPRINT_BITS;
use crate::trie::{Cut, Place, Subtrie, Trie};
use crate::{Fingerprint, Hit, Table};

/// Prefixes in one request.
const MAX_PREFIXES: u32 = 4_096;
pub const MAX_OPENING_BYTES: usize = 1_800_000;
/// An opening is full once it has opened so many places and entries, which take at most [`MAX_OPENING_BYTES`].
/// An ordinary request for 2,500 keys in the largest table opens under 70,000.
const OPENING_ROOM: usize = 100_000;
/// A prefix takes about two bytes, and its path and leaf 300 to 500.
const OPENED_BYTES_PER_PREFIX_BYTE: usize = 200;
/// A prefix has so many bits more than it takes to number the table's blocks. It then matches a
/// stranger's entry for each 1,000 that a block has in that column, which is less than a leaf.
const SPARE_PREFIX_BITS: u32 = 11;

/// Asks for an opening of a merged table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub table: Table,
    /// Earlier openings had all the keys below this.
    from: u64,
    prefix_bits: u32,
    prefixes: Bytes,
}

impl Request {
    /// A guess at the length of its answer.
    pub fn usual_bytes(&self) -> usize {
        (self.prefixes.len() * OPENED_BYTES_PER_PREFIX_BYTE).min(MAX_OPENING_BYTES)
    }

    /// Whether `opening` is exactly its answer.
    pub fn is_answered_by(&self, opening: &[u8]) -> bool {
        let trie = Trie::of(self.table);
        let verify = |mut cut| trie.verify(trie.top(), self.table.trie, &mut cut, opening);
        self.cut().and_then(verify).is_some()
    }

    /// None if it is malformed or asks for too much.
    pub(crate) fn cut(&self) -> Option<Wanted> {
        let is_sound = self.prefix_bits <= FINGERPRINT_BITS && !self.table.range.is_block();
        let shift = is_sound.then(|| Trie::of(self.table).top().free_bits - self.prefix_bits)?;
        let keys = |prefix: u64| (prefix << shift).max(self.from)..(prefix + 1) << shift;
        let prefixes = read_set(&self.prefixes, self.prefix_bits, MAX_PREFIXES);
        let keys: Vec<_> =
            prefixes.map(|it| it.map(keys).filter(|it| !it.is_empty())).collect::<Option<_>>()?;
        Some(Wanted { end: keys.last()?.end, keys, passed: 0, room: OPENING_ROOM })
    }
}

/// Opens the places that have wanted keys, until it is full.
pub(crate) struct Wanted {
    keys: Vec<std::ops::Range<u64>>,
    /// How many of those end before the place that was last asked about.
    passed: usize,
    room: usize,
    /// Every wanted key below this is opened.
    end: u64,
}

impl Cut for Wanted {
    fn opens(&mut self, place: Place, count: usize) -> bool {
        self.passed +=
            self.keys[self.passed..].iter().take_while(|it| it.end <= place.first).count();
        let Some(next) = self.keys.get(self.passed).filter(|it| it.start < place.keys().end) else {
            return false;
        };
        if self.room == 0 {
            self.end = self.end.min(next.start.max(place.first));
            return false;
        }
        let entries = if count > crate::trie::LEAF_ENTRIES { 0 } else { count };
        self.room = self.room.saturating_sub(1 + entries);
        true
    }
}

/// The search of one merged table for some fingerprints. It nearly always takes one request.
#[derive(Clone, Debug)]
pub struct Lookup {
    table: Table,
    /// Those that are not wholly answered, in order.
    fingerprints: Vec<Fingerprint>,
    from: u64,
    prefix_bits: u32,
}

impl Lookup {
    /// `table` must be a merged one. The host learns 16 bits of each fingerprint in a table of 30
    /// blocks, and three more at each higher level.
    pub fn new(table: Table, fingerprints: &[Fingerprint]) -> Self {
        Self::with_prefix_bits(
            table,
            fingerprints,
            Trie::of(table).offset_bits() + SPARE_PREFIX_BITS,
        )
    }

    /// With fewer bits the host learns less, and sends more of strangers' entries.
    pub fn with_prefix_bits(table: Table, fingerprints: &[Fingerprint], bits: u32) -> Self {
        let fingerprints = fingerprints.iter().copied().sorted_unstable().dedup().collect();
        Self { table, fingerprints, from: 0, prefix_bits: bits.min(FINGERPRINT_BITS) }
    }

    pub fn table(&self) -> Table {
        self.table
    }

    pub fn is_done(&self) -> bool {
        self.fingerprints.is_empty()
    }

    /// What to ask next, of any host. It stays the same until an opening is accepted. None once it is done.
    pub fn request(&self) -> Option<Request> {
        let Self { table, from, prefix_bits, .. } = *self;
        let prefixes = self.fingerprints.iter().map(|it| it.0 >> (FINGERPRINT_BITS - prefix_bits));
        let prefixes = Vec::from_iter(prefixes.dedup().take(MAX_PREFIXES as usize));
        let prefixes = write_set(prefixes.into_iter(), prefix_bits).into();
        (!self.is_done()).then_some(Request { table, from, prefix_bits, prefixes })
    }

    /// The next hits of its fingerprints, by height. None, with nothing changed, unless `opening` is
    /// exactly the answer to [`Lookup::request`].
    ///
    /// A false table can have 122,880 hits for each fingerprint. So a caller that does not trust the
    /// table has each opening's hits proved before it asks for the next.
    pub fn accept(&mut self, opening: &[u8]) -> Option<Vec<Hit>> {
        let (trie, mut cut) = (Trie::of(self.table), self.request()?.cut()?);
        let opened = trie.verify(trie.top(), self.table.trie, &mut cut, opening)?;
        let mut hits = Vec::new();
        opened.visit(trie.top(), &mut |_, it| {
            let Subtrie::Leaf(entries) = it else { return };
            let new = entries.iter().filter(|it| (self.from..cut.end).contains(&it.key));
            let own = |hit: &Hit| self.fingerprints.binary_search(&hit.fingerprint).is_ok();
            hits.extend(new.map(|&entry| trie.hit(entry)).filter(own));
        });
        hits.sort_unstable();
        let before = self.fingerprints.len();
        self.fingerprints.retain(|it| (it.0 + 1) << trie.offset_bits() > cut.end);
        self.from = cut.end;
        // Strangers have crowded these prefixes, and could do so for millions of openings. Whole
        // fingerprints match only the wallet's own hits.
        if cut.room == 0 && before - self.fingerprints.len() < MAX_PREFIXES as usize / 4 {
            self.prefix_bits = FINGERPRINT_BITS;
        }
        Some(hits)
    }
}
