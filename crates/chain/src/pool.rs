//! What a node expects to see in a coming block.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;

use crate::hash::Hash;
use crate::sheet::Line;
use crate::{Bundle, Leaf, Sheet, Tx};

/// Bytes 1 to 4 of a txid; byte 0 is the mark.
///
/// It needs no salt. A sender that holds two txids with one short id sends both in full, so between
/// equal pools a collision costs 28 bytes. Between unequal pools it costs a miss at worst.
pub(crate) type ShortId = [u8; 4];

/// What a leaf counts against a pool's size, beside a transaction's own bytes. Pools that differ in
/// this forget different leaves, and so miss each other's.
const LEAF_OVERHEAD_BYTES: usize = 112;
/// Miners order transactions alike, so a leaf is looked for this far after the one before it.
const NEARBY_LEAVES: usize = 8;

fn short_id(id: &Hash) -> ShortId {
    [id[1], id[2], id[3], id[4]]
}

/// Sheets, oldest first, each with the number of its first leaf. Numbers run on through them all.
#[derive(Clone, Default)]
struct Sheets(VecDeque<(u32, Sheet)>);

impl Sheets {
    fn end(&self) -> u32 {
        self.0.back().map_or(0, |(first, sheet)| first + sheet.lines().len() as u32)
    }

    #[inline]
    fn get(&self, number: u32) -> Option<Found<'_>> {
        let at = self.0.partition_point(|(first, _)| *first <= number).checked_sub(1)?;
        let (first, sheet) = &self.0[at];
        let (line, after) = sheet.lines().get((number - first) as usize..)?.split_first()?;
        Some(Found { line: *line, sheet, after })
    }

    fn short_id(&self, number: u32) -> Option<ShortId> {
        self.get(number).map(|found| short_id(&found.line.id))
    }
}

/// A leaf of a pool.
#[derive(Clone, Copy)]
pub(crate) struct Found<'a> {
    pub(crate) line: Line,
    pub(crate) sheet: &'a Sheet,
    after: &'a [Line],
}

/// Transactions and txids that thin slices may name by short id: those that a reorganisation
/// displaced, and pending ones. It indexes its sheets where they lie.
#[derive(Clone)]
pub struct Pool {
    sheets: Sheets,
    /// The number of the oldest leaf that is not forgotten.
    oldest: u32,
    /// The number of a leaf for each short id.
    index: HashTable<u32>,
    hasher: FixedState,
    /// Short ids that two txids had, and that therefore name neither.
    contested: BTreeSet<ShortId>,
    bytes: usize,
    max_bytes: usize,
}

impl Pool {
    /// Holds about `max_bytes` at most, and forgets the oldest first.
    pub fn new(max_bytes: usize) -> Self {
        Self {
            sheets: Sheets::default(),
            oldest: 0,
            index: HashTable::new(),
            hasher: FixedState::default(),
            contested: BTreeSet::new(),
            bytes: 0,
            max_bytes,
        }
    }

    /// A pool of these sheets, oldest first. Whoever wrote the transactions must not have known
    /// `seed`, or could have aimed them at one bucket; a block's hash will do.
    pub fn of(sheets: Vec<Sheet>, max_bytes: usize, seed: u64) -> Self {
        let leaves = sheets.iter().map(|sheet| sheet.lines().len()).sum();
        let (index, hasher) = (HashTable::with_capacity(leaves), FixedState::with_seed(seed));
        let mut pool = Self { index, hasher, ..Self::new(max_bytes) };
        sheets.into_iter().for_each(|sheet| pool.add(sheet));
        pool
    }

    /// Adds the leaves of a block that a reorganisation displaces.
    pub fn add_bundle(&mut self, bundle: &Bundle) {
        self.add(Sheet::of(bundle));
    }

    /// Adds a pending transaction.
    pub fn add_transaction(&mut self, tx: Tx<'_>) {
        self.add(Sheet::new(1, tx.bytes.len(), [Leaf::Full(tx)].into_iter()));
    }

    fn add(&mut self, sheet: Sheet) {
        let first = self.sheets.end();
        self.sheets.0.push_back((first, sheet.clone()));
        for (line, number) in sheet.lines().iter().zip(first..) {
            let (short, sheets, hasher) = (short_id(&line.id), &self.sheets, &self.hasher);
            let hash = |number: &u32| hasher.hash_one(sheets.short_id(*number).unwrap_or_default());
            match self.indexed(&short) {
                Some(held) if held.line.id == line.id => continue,
                Some(_) => _ = self.contested.insert(short),
                None => {
                    self.index.insert_unique(hasher.hash_one(short), number, hash);
                    self.bytes += LEAF_OVERHEAD_BYTES + line.len();
                }
            }
            while self.bytes > self.max_bytes && self.oldest <= number {
                self.forget_oldest();
            }
        }
        while self.sheets.0.get(1).is_some_and(|(first, _)| *first <= self.oldest) {
            self.sheets.0.pop_front();
        }
    }

    fn forget_oldest(&mut self) {
        let number = self.oldest;
        self.oldest += 1;
        let Some(Found { line, .. }) = self.sheets.get(number) else { return };
        let short = short_id(&line.id);
        if let Ok(held) = self.index.find_entry(self.hasher.hash_one(short), |at| *at == number) {
            held.remove();
            self.contested.remove(&short);
            self.bytes = self.bytes.saturating_sub(LEAF_OVERHEAD_BYTES + line.len());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    #[inline]
    fn indexed(&self, short: &ShortId) -> Option<Found<'_>> {
        let is_named = |number: &u32| self.sheets.short_id(*number) == Some(*short);
        self.sheets.get(*self.index.find(self.hasher.hash_one(*short), is_named)?)
    }

    /// The leaf that a short id names. Looking just after the `last` one found spares a cache miss
    /// in the index. An equal pool never sends a contested id, and the Merkle check judges others.
    #[inline]
    pub(crate) fn get<'a>(&'a self, short: &ShortId, last: Option<Found<'a>>) -> Option<Found<'a>> {
        let nearby = last.and_then(|Found { sheet, after, .. }| {
            let is_named = |line: &Line| short_id(&line.id) == *short;
            let at = after.iter().take(NEARBY_LEAVES).position(is_named)?;
            Some(Found { line: after[at], sheet, after: &after[at + 1..] })
        });
        nearby.or_else(|| self.indexed(short))
    }

    /// The short id of `leaf`, if an equal pool would get it back.
    pub(crate) fn short_id(&self, leaf: Leaf<'_>) -> Option<ShortId> {
        let short = short_id(&leaf.id());
        let Found { line, .. } = self.indexed(&short)?;
        let has_enough = line.len() > 0 || matches!(leaf, Leaf::Bare(_));
        (line.id == leaf.id() && has_enough && !self.contested.contains(&short)).then_some(short)
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Pool({} leaves, {} bytes)", self.index.len(), self.bytes)
    }
}
