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
    deltas: Vec<Arc<Delta>>,
    places: HashTable<Place>,
    changes: usize,
}

#[derive(Clone, Copy)]
struct Place {
    key: u64,
    block: u32,
    /// Counts through the block's spent entries and then its created ones.
    position: u32,
}

impl Place {
    /// The change, and whether it is a creation.
    #[inline]
    fn read(self, deltas: &[Arc<Delta>]) -> (&(OutPoint, Entry), bool) {
        let (delta, position) = (&deltas[self.block as usize], self.position as usize);
        match position.checked_sub(delta.spent.len()) {
            Some(position) => (&delta.created[position], true),
            None => (&delta.spent[position], false),
        }
    }

    #[inline]
    fn is_of(self, key: u64, outpoint: &OutPoint, deltas: &[Arc<Delta>]) -> bool {
        self.key == key && self.read(deltas).0.0 == *outpoint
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
        self.runs().map(|run| run.deltas.len()).sum()
    }

    pub fn open_blocks(&self) -> usize {
        self.open.deltas.len()
    }

    pub fn open_changes(&self) -> usize {
        self.open.changes
    }

    pub fn push(&mut self, layer: &Layer) {
        let Some(delta) = layer.delta() else { return };
        let Run { deltas, places, changes } = &mut self.open;
        let block = deltas.len() as u32;
        deltas.push(delta.clone());
        *changes += layer.unsorted_changes();
        places.reserve(delta.spent.len() + delta.created.len(), |place| place.key);
        for ((outpoint, _), position) in delta.spent.iter().chain(&delta.created).zip(0..) {
            let key = entry_key(outpoint);
            let slot =
                places.entry(key, |place| place.is_of(key, outpoint, deltas), |place| place.key);
            slot.insert(Place { key, block, position });
        }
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
                let place =
                    run.places.find(key, |place| place.is_of(key, outpoint, &run.deltas))?;
                let ((_, entry), created) = place.read(&run.deltas);
                Some(created.then_some(*entry))
            });
        }
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.closed.iter().map(|(run, _)| run).chain([&self.open])
    }
}
