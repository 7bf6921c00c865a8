//! An index of the newest blocks, which are not in any table yet.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashTable;
use kestrel_chain::OutPoint;
use kestrel_ledger::{Delta, Entry};

use crate::layer::Layer;
use crate::table::{Batch, entry_key};
use crate::task::Work;

#[derive(Default)]
pub struct Overlay {
    /// Runs on their way to becoming tables, oldest first.
    closed: VecDeque<(Run, Arc<Work>)>,
    open: Run,
}

/// Consecutive blocks. An outpoint's last change is found in one step, however many they are.
#[derive(Default)]
struct Run {
    deltas: Deltas,
    places: HashTable<Place>,
    changes: usize,
}

/// Each with the number of its first change. Numbers count through a block's spent entries, then
/// its created ones, and on into the next block.
#[derive(Default)]
struct Deltas(Vec<(u32, Arc<Delta>)>);

impl Deltas {
    fn end(&self) -> u32 {
        let end = |(first, last): &(u32, Arc<Delta>)| {
            first + (last.spent.len() + last.created.len()) as u32
        };
        self.0.last().map_or(0, end)
    }

    /// The change, and whether it is a creation.
    #[inline]
    fn read(&self, number: u32) -> (&(OutPoint, Entry), bool) {
        let (first, delta) = &self.0[self.0.partition_point(|(first, _)| *first <= number) - 1];
        let position = (number - first) as usize;
        match position.checked_sub(delta.spent.len()) {
            Some(position) => (&delta.created[position], true),
            None => (&delta.spent[position], false),
        }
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
    fn is_of(self, key: u32, outpoint: &OutPoint, deltas: &Deltas) -> bool {
        self.key == key && deltas.read(self.number).0.0 == *outpoint
    }
}

impl Overlay {
    /// An index of the blocks on top of `stack`.
    pub fn over(stack: &[Arc<Layer>]) -> Overlay {
        let tables =
            stack.iter().rposition(|layer| layer.delta().is_none()).map_or(0, |last| last + 1);
        let mut overlay = Overlay::default();
        stack[tables..].iter().for_each(|layer| overlay.push(layer));
        overlay
    }

    pub fn blocks(&self) -> usize {
        self.runs().map(|run| run.deltas.0.len()).sum()
    }

    pub fn open_blocks(&self) -> usize {
        self.open.deltas.0.len()
    }

    pub fn open_changes(&self) -> usize {
        self.open.changes
    }

    pub fn push(&mut self, layer: &Layer) {
        let Some(delta) = layer.delta() else { return };
        let Run { deltas, places, changes } = &mut self.open;
        let first = deltas.end();
        deltas.0.push((first, delta.clone()));
        *changes += layer.unsorted_changes();
        let rehash = |place: &Place| Place::hash(place.key);
        // A spend often takes the place of a creation, so only those are sure to need room.
        places.reserve(delta.created.len(), rehash);
        for ((outpoint, _), number) in delta.spent.iter().chain(&delta.created).zip(first..) {
            let key = Place::key(entry_key(outpoint));
            let is_same = |place: &Place| place.is_of(key, outpoint, deltas);
            places.entry(Place::hash(key), is_same, rehash).insert(Place { key, number });
        }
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
    pub fn search(&self, batch: &mut Batch) {
        for run in self.runs().rev().filter(|run| run.changes > 0) {
            batch.settle(|key, outpoint| {
                let key = Place::key(key);
                let is_same = |place: &Place| place.is_of(key, outpoint, &run.deltas);
                let place = run.places.find(Place::hash(key), is_same)?;
                let ((_, entry), created) = run.deltas.read(place.number);
                Some(created.then_some(*entry))
            });
        }
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.closed.iter().map(|(run, _)| run).chain([&self.open])
    }
}
