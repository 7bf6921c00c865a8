//! Consecutive blocks in memory. An outpoint's last change is found in one step, however many they are.
//!
//! A long run does not fit the cache. So each key has one cache line, whose place is known beforehand,
//! and a batch of keys fetches its lines together.

use std::hint::black_box;
use std::sync::Arc;

use hashbrown::HashTable;
use kestrel_chain::OutPoint;
use kestrel_ledger::{Delta, Entry};

use crate::table::{BATCH, Batch, entry_key};

#[derive(Default)]
pub struct Run {
    deltas: Vec<Arc<Delta>>,
    lines: Vec<Line>,
    /// Changes that came after their line was full, with their keys.
    spilled: HashTable<(u64, Place)>,
    indexed: usize,
}

/// Where a change is.
#[derive(Clone, Copy, Default)]
struct Place {
    block: u16,
    /// Counts through the block's spent entries and then its created ones.
    position: u32,
}

/// The changes whose keys fall in one range, oldest first.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Line {
    tags: [u8; Line::SLOTS],
    /// One more than `SLOTS` once some have been spilled.
    count: u8,
    blocks: [u16; Line::SLOTS],
    positions: [u32; Line::SLOTS],
}

impl Line {
    const SLOTS: usize = 9;
    /// With this many on average, about one change in a hundred is spilled.
    const MEAN_CHANGES: usize = 5;
}

fn changes(delta: &Delta) -> impl Iterator<Item = &OutPoint> {
    delta.spent.iter().chain(&delta.created).map(|(outpoint, _)| outpoint)
}

/// The change at `place` if it is of `outpoint`: the entry that it created, or None if it spent one.
#[inline]
fn read(deltas: &[Arc<Delta>], place: Place, outpoint: &OutPoint) -> Option<Option<Entry>> {
    let (delta, position) = (&deltas[usize::from(place.block)], place.position as usize);
    let created = position.checked_sub(delta.spent.len());
    let (changed, entry) = created.map_or_else(|| &delta.spent[position], |at| &delta.created[at]);
    (changed == outpoint).then(|| created.map(|_| *entry))
}

impl Run {
    /// An empty run with room for as many changes as this one has.
    pub fn successor(&self) -> Run {
        Run {
            lines: vec![Line::default(); self.indexed.div_ceil(Line::MEAN_CHANGES)],
            ..Run::default()
        }
    }

    pub fn blocks(&self) -> usize {
        self.deltas.len()
    }

    pub fn push(&mut self, delta: Arc<Delta>) {
        self.indexed += delta.spent.len() + delta.created.len();
        self.deltas.push(delta);
        let mut first = self.deltas.len() - 1;
        let lines = self.indexed.div_ceil(Line::MEAN_CHANGES);
        if lines > self.lines.len() + self.lines.len() / 4 {
            (self.lines, first) = (vec![Line::default(); lines.max(2 * self.lines.len())], 0);
            self.spilled.clear();
        }
        (first..self.deltas.len()).for_each(|block| self.index(block));
    }

    #[inline]
    fn line_of(&self, key: u64) -> usize {
        ((u128::from(key) * self.lines.len() as u128) >> 64) as usize
    }

    #[inline]
    fn fetch(&self, keys: impl Iterator<Item = u64>) {
        black_box(keys.fold(0, |sum, key| sum ^ self.lines[self.line_of(key)].count));
    }

    fn index(&mut self, block: usize) {
        let delta = self.deltas[block].clone();
        let (block, mut ahead) =
            (block.try_into().expect("a full run is closed"), changes(&delta));
        for (position, outpoint) in (0..).zip(changes(&delta)) {
            if (position as usize).is_multiple_of(BATCH) {
                self.fetch(ahead.by_ref().take(BATCH).map(entry_key));
            }
            let key = entry_key(outpoint);
            let line = self.line_of(key);
            let line = &mut self.lines[line];
            let slot = usize::from(line.count).min(Line::SLOTS);
            line.count = slot as u8 + 1;
            if slot < Line::SLOTS {
                (line.tags[slot], line.blocks[slot], line.positions[slot]) =
                    (key as u8, block, position);
            } else {
                let same = |&(other, place): &(u64, Place)| {
                    other == key && read(&self.deltas, place, outpoint).is_some()
                };
                self.spilled
                    .entry(key, same, |&(key, _)| key)
                    .insert((key, Place { block, position }));
            }
        }
    }

    /// Settles the outpoints that these blocks mention.
    pub fn search(&self, batch: &mut Batch) {
        if self.indexed > 0 {
            self.fetch(batch.keys());
            batch.settle(|key, outpoint| self.last_change(key, outpoint));
        }
    }

    #[inline]
    fn last_change(&self, key: u64, outpoint: &OutPoint) -> Option<Option<Entry>> {
        let line = &self.lines[self.line_of(key)];
        if usize::from(line.count) > Line::SLOTS
            && let Some(change) = self
                .spilled
                .iter_hash(key)
                .find_map(|&(_, place)| read(&self.deltas, place, outpoint))
        {
            return Some(change);
        }
        let tagged = line
            .tags
            .iter()
            .enumerate()
            .fold(0u32, |bits, (slot, &tag)| bits | u32::from(tag == key as u8) << slot);
        let mut tagged = tagged & ((1 << line.count) - 1);
        while let Some(slot) = tagged.checked_ilog2() {
            let place = Place {
                block: line.blocks[slot as usize],
                position: line.positions[slot as usize],
            };
            if let Some(change) = read(&self.deltas, place, outpoint) {
                return Some(change);
            }
            tagged ^= 1 << slot;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bitcoin::hashes::Hash;
    use kestrel_chain::Txid;
    use kestrel_ledger::{Owner, Tokens};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Many share a key, as anyone can arrange who chooses txids.
    fn outpoint((spread, rest): (u8, u8)) -> OutPoint {
        let mut txid = [rest; 32];
        txid[8..16].fill(spread.wrapping_mul(37));
        OutPoint::new(Txid::from_byte_array(txid), 0)
    }

    proptest! {
        #[test]
        fn the_last_change_wins_however_keys_collide(blocks in vec([vec((0..12u8, 0..12u8), 0..20), vec((0..12u8, 0..12u8), 0..20)], 1..12)) {
            let owner = Owner::from_script(&[&[0, 20][..], &[0; 20]].concat()).unwrap();
            let (mut run, mut expected) = (Run::default(), BTreeMap::new());
            for (amount, names) in (1..).zip(blocks) {
                let entry = Entry::new(Tokens(amount), owner);
                let [spent, created] = names.map(|names| Vec::from_iter(names.into_iter().map(|name| (outpoint(name), entry))));
                expected.extend(spent.iter().map(|&(at, _)| (at, None)).chain(created.iter().map(|&(at, entry)| (at, Some(entry)))));
                run.push(Arc::new(Delta { spent, created, transient: Vec::new() }));
            }
            prop_assume!(!expected.is_empty());
            for at in (0..12).flat_map(|spread| (0..12).map(move |rest| outpoint((spread, rest)))) {
                prop_assert_eq!(run.last_change(entry_key(&at), &at), expected.get(&at).copied());
            }
        }
    }
}
