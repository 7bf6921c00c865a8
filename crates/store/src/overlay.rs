//! An index of the newest blocks, which are not in any table yet.

use std::sync::Arc;

use hashbrown::HashTable;
use kestrel_chain::OutPoint;
use kestrel_ledger::{Delta, Entry};

use crate::layer::Layer;
use crate::table::entry_key;

/// Finds an outpoint's last change in one step, however many blocks there are.
#[derive(Default)]
pub struct Overlay {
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
}

impl Overlay {
    pub fn blocks(&self) -> usize {
        self.deltas.len()
    }

    pub fn changes(&self) -> usize {
        self.changes
    }

    pub fn clear(&mut self) {
        self.deltas.clear();
        self.places.clear();
        self.changes = 0;
    }

    /// Starts again from the blocks on top of `stack`.
    pub fn rebuild(&mut self, stack: &[Arc<Layer>]) {
        self.clear();
        let tables =
            stack.iter().rposition(|layer| layer.delta().is_none()).map_or(0, |last| last + 1);
        stack[tables..].iter().for_each(|layer| self.push(layer));
    }

    pub fn push(&mut self, layer: &Layer) {
        let Some(delta) = layer.delta() else { return };
        let block = self.deltas.len() as u32;
        self.deltas.push(delta.clone());
        self.changes += layer.unsorted_changes();
        for ((outpoint, _), position) in delta.spent.iter().chain(&delta.created).zip(0..) {
            let key = entry_key(outpoint);
            let same =
                |place: &Place| place.key == key && place.read(&self.deltas).0.0 == *outpoint;
            self.places.entry(key, same, |place| place.key).insert(Place { key, block, position });
        }
    }

    /// `None` if no block here mentions the outpoint, and `Some(None)` if one spent it.
    #[inline]
    pub fn entry(&self, outpoint: &OutPoint) -> Option<Option<Entry>> {
        let key = entry_key(outpoint);
        let place = self
            .places
            .find(key, |place| place.key == key && place.read(&self.deltas).0.0 == *outpoint)?;
        let ((_, entry), created) = place.read(&self.deltas);
        Some(created.then_some(*entry))
    }
}
