//! An index of the newest blocks, which are not in any table yet.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashTable;
use kestrel_chain::OutPoint;

use crate::error::{Error, Result};
use crate::layer::Layer;
use crate::table::{Batch, Changes, Record, Row};
use crate::task::Work;

/// A full index makes room for this many times what it holds, so that a burst seldom rebuilds it.
const GROWTH: usize = 3;

#[derive(Default)]
pub struct Overlay {
    /// Runs on their way to becoming tables, oldest first.
    closed: VecDeque<(Run, Arc<Work>)>,
    open: Run,
    /// A block that only earlier views still read, on its way to a table of its own.
    pub shedding: Option<Arc<Work>>,
}

/// Consecutive blocks. An outpoint's last change is found in one step, however many they are.
#[derive(Default)]
struct Run {
    blocks: Blocks,
    places: HashTable<Place>,
    /// Some rows were damaged when they were indexed, so a place may be under the wrong key.
    is_unsound: bool,
}

/// Each with the number of its first row. Numbers run on from one block into the next.
#[derive(Default)]
struct Blocks(Vec<(u32, Arc<Layer>)>);

impl Blocks {
    fn end(&self) -> u32 {
        self.0.last().map_or(0, |(first, last)| first + last.unsorted_changes() as u32)
    }

    /// The block with this row, and the row's position there.
    #[inline]
    fn locate(&self, number: u32) -> (&Changes, usize) {
        let (first, block) = &self.0[self.0.partition_point(|(first, _)| *first <= number) - 1];
        (block.changes().expect("only blocks are pushed"), (number - first) as usize)
    }

    #[inline]
    fn row(&self, number: u32) -> &Row {
        let (changes, at) = self.locate(number);
        &changes.unchecked()[at]
    }
}

/// It is small because the index of a whole branch should stay in the cache.
#[derive(Clone, Copy)]
struct Place {
    /// Half of the outpoint's key.
    key: u32,
    number: u32,
}

impl Place {
    #[inline]
    fn key(entry_key: u64) -> u32 {
        (entry_key >> 32) as u32
    }

    /// The table takes its bucket from the low bits, and a tag from the high ones.
    #[inline]
    fn hash(key: u32) -> u64 {
        u64::from(key) << 32 | u64::from(key)
    }

    #[inline]
    fn is_of(self, key: u32, outpoint: &OutPoint, blocks: &Blocks) -> bool {
        self.key == key && blocks.row(self.number).outpoint() == *outpoint
    }
}

impl Overlay {
    /// An index of the blocks on top of `stack`.
    pub fn over(stack: &[Arc<Layer>]) -> Overlay {
        let tables =
            stack.iter().rposition(|layer| layer.changes().is_none()).map_or(0, |last| last + 1);
        let mut overlay = Overlay::default();
        stack[tables..].iter().for_each(|layer| overlay.push(layer));
        overlay
    }

    pub fn blocks(&self) -> usize {
        self.runs().map(|run| run.blocks.0.len()).sum()
    }

    pub fn open_blocks(&self) -> usize {
        self.open.blocks.0.len()
    }

    pub fn open_changes(&self) -> usize {
        self.open.blocks.end() as usize
    }

    pub fn push(&mut self, layer: &Arc<Layer>) {
        let Some(changes) = layer.changes() else { return };
        let Run { blocks, places, is_unsound } = &mut self.open;
        let first = blocks.end();
        blocks.0.push((first, layer.clone()));
        let rehash = |place: &Place| Place::hash(place.key);
        if places.capacity() < places.len() + changes.len() {
            places.reserve(changes.len().max(GROWTH * places.len()), rehash);
        }
        for (row, number) in changes.unchecked().iter().zip(first..) {
            let key = Place::key(row.key());
            let is_same = |place: &Place| place.is_of(key, &row.outpoint(), blocks);
            places.entry(Place::hash(key), is_same, rehash).insert(Place { key, number });
        }
        *is_unsound |= changes.rows().is_err();
    }

    /// Forgets the open run, whose blocks must be pushed again.
    pub fn reopen(&mut self) {
        self.open = Run::default();
    }

    /// Ends the open run, which `flush` will turn into a table.
    pub fn close(&mut self, flush: Arc<Work>) {
        self.closed.push_back((std::mem::take(&mut self.open), flush));
    }

    pub fn flushes(&self) -> impl DoubleEndedIterator<Item = &Arc<Work>> {
        self.closed.iter().map(|(_, flush)| flush)
    }

    /// Forgets the oldest run if its table is ready, and returns that.
    pub fn pop_flushed(&mut self) -> Option<(Arc<Work>, Arc<Layer>)> {
        let table = self.closed.front()?.1.output()?.clone();
        self.closed.pop_front().map(|(_, flush)| (flush, table))
    }

    /// Settles the outpoints that these blocks mention.
    pub fn search(&self, batch: &mut Batch) -> Result<()> {
        let mut runs = self.runs().rev().filter(|run| !run.places.is_empty());
        runs.try_for_each(|Run { blocks, places, is_unsound }| {
            if *is_unsound {
                return Err(Error::damaged("a scratch file", "a block's changes were misread"));
            }
            let guess = |key| {
                let key = Place::key(key);
                Some(blocks.row(places.find(Place::hash(key), |place| place.key == key)?.number))
            };
            batch.settle(guess, |key, outpoint| {
                let key = Place::key(key);
                let is_same = |place: &Place| place.is_of(key, outpoint, blocks);
                let Some(place) = places.find(Place::hash(key), is_same) else {
                    // Keys seldom collide, so the row may be this outpoint's, and damaged.
                    let mut alike = places.iter_hash(Place::hash(key)).filter(|it| it.key == key);
                    let check = |place: &Place| blocks.locate(place.number).0.rows().map(drop);
                    return alike.try_for_each(check).map(|()| None);
                };
                let (changes, at) = blocks.locate(place.number);
                changes.entry(at).map(|(entry, created)| Some(created.then_some(entry)))
            })
        })
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.closed.iter().map(|(run, _)| run).chain([&self.open])
    }
}
