//! Signs what no honest provider would, and builds tries with no code of the pieces'.

use super::*;
use crate::bits::BitWriter;
use crate::name::{Kind, hash};
use crate::trie::{Digest, Entry, LEAF_ENTRIES, Place, Subtrie, Trie};

/// What a liar does to one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Corruption {
    /// It drops, adds, moves or recounts a few entries, or all. The ranges above and below stay true.
    Entries,
    /// It drops or adds a cell of the sketch.
    Cell,
    /// It names another last block.
    Block,
    /// The trie has the true entries, and a fork where a leaf belongs.
    Shape,
    /// The trie has an entry of a block after its range.
    Stray,
    /// The node's last child ends with another block than the node does.
    Tail,
    /// A digest has the wrong count, or is of nothing.
    Digest,
    /// The node, the sketch or the block's table has the hash of altered bytes.
    Bytes,
}

pub struct Forger<'a> {
    pub objects: BTreeMap<Name, Bytes>,
    pub rng: &'a mut SmallRng,
}

pub fn naive_trie(
    place: Place,
    entries: &[Entry],
    is_fork: &mut impl FnMut(usize) -> bool,
) -> Subtrie {
    let Some(halves) = place.halves().filter(|_| is_fork(entries.len())) else {
        return Subtrie::Leaf(entries.to_vec());
    };
    let (low, high) = entries.split_at(entries.partition_point(|it| it.key < halves[1].first));
    Subtrie::Fork(Box::new([
        naive_trie(halves[0], low, is_fork),
        naive_trie(halves[1], high, is_fork),
    ]))
}

pub fn entries_of(trie: Trie) -> Vec<Entry> {
    let hits = CHAIN.hits.iter().filter(|hit| trie.range.heights().contains(&hit.height));
    let mut entries = Vec::from_iter(hits.map(|&hit| trie.entry(hit)));
    entries.sort_unstable();
    entries
}

impl Forger<'_> {
    pub fn object(&self, name: &Name) -> Option<Bytes> {
        self.objects.get(name).cloned().or_else(|| CHAIN.index.object(name).unwrap())
    }

    /// `root`, with `range` corrupted. None if that range has nothing to corrupt so.
    pub fn forge(
        &mut self,
        root: Root,
        peaks: &[u8],
        range: Range,
        corruption: Corruption,
    ) -> Option<Root> {
        let mut peaks = root.decode(peaks)?;
        let peak = peaks.iter_mut().find(|peak| peak.range.holds(range))?;
        *peak = self.under(*peak, range, corruption)?;
        let (forged, bytes) = Root::over(&peaks);
        self.objects.insert(Name::Peaks(forged), bytes.into());
        (forged != root).then_some(forged)
    }

    fn under(&mut self, link: Link, range: Range, corruption: Corruption) -> Option<Link> {
        if link.range.is_block() {
            return self.block(link, corruption);
        }
        let mut node = Node::decode(link, &self.object(&link.name())?)?;
        if link.range != range {
            let child = node.children.iter_mut().find(|child| child.range.holds(range))?;
            *child = self.under(*child, range, corruption)?;
        } else if corruption == Corruption::Bytes && self.rng.random() {
            let bytes = formats::alter(&node.encode().1, self.rng);
            return Some(self.keep(Kind::Node, link, bytes));
        } else if corruption == Corruption::Tail {
            node.children.last_mut()?.last = BlockHash::from_byte_array(self.rng.random());
            return Some(self.keep(Kind::Node, link, node.encode().1));
        } else {
            self.table(&mut node.table, corruption)?;
        }
        node.table.last = node.children.last()?.last;
        let (link, bytes) = node.encode();
        self.objects.insert(link.name(), bytes.into());
        Some(link)
    }

    fn keep(&mut self, kind: Kind, link: Link, bytes: Vec<u8>) -> Link {
        let link = Link { hash: hash(kind, link.range, link.last, &bytes), ..link };
        self.objects.insert(link.name(), bytes.into());
        link
    }

    fn block(&mut self, link: Link, corruption: Corruption) -> Option<Link> {
        let bytes = self.object(&link.name())?;
        let (last, bytes) = match corruption {
            Corruption::Block => (BlockHash::from_byte_array(self.rng.random()), bytes.to_vec()),
            Corruption::Bytes => (link.last, formats::alter(&bytes, self.rng)),
            Corruption::Entries => {
                let entries = self.edit(Trie { range: link.range, last: link.last });
                let entries = entries.iter().map(|it| (Fingerprint(it.key), it.count)).collect();
                (link.last, BlockTable::new(link.last_block(), entries)?.bytes().to_vec())
            }
            _ => return None,
        };
        Some(self.keep(Kind::BlockTable, Link { last, ..link }, bytes))
    }

    fn edit(&mut self, trie: Trie) -> Vec<Entry> {
        let mut entries = entries_of(trie);
        for _ in 0..self.rng.random_range(1..4) {
            let (at, height) = (
                self.rng.random_range(0..=entries.len()),
                self.rng.random_range(trie.range.heights()),
            );
            let stranger = Fingerprint(self.rng.random_range(0..2 << 40));
            let fingerprint = entries.get(at).map_or(stranger, |&it| trie.hit(it).fingerprint);
            let near = |more: u64| {
                trie.entry(Hit { height, fingerprint: Fingerprint(fingerprint.0 ^ more), count: 1 })
            };
            match self.rng.random_range(0..12) {
                0 => entries.clear(),
                1 => entries.extend((0..40).map(near)),
                2 => _ = entries.drain(at..entries.len().min(at + 30)),
                3..6 if at < entries.len() => _ = entries.remove(at),
                6..8 if at < entries.len() => entries[at].count += 1,
                8 if at < entries.len() => entries[at] = near(0),
                _ => entries.push(near(self.rng.random_range(0..3))),
            }
            entries.sort_unstable();
            entries.dedup_by_key(|entry| entry.key);
        }
        entries
    }

    fn table(&mut self, table: &mut Table, corruption: Corruption) -> Option<()> {
        let trie = Trie::of(*table);
        let mut entries =
            if corruption == Corruption::Entries { self.edit(trie) } else { entries_of(trie) };
        if corruption == Corruption::Stray {
            entries.push(Entry { key: trie.top().keys().end - 1, count: 1 });
        }
        let odds =
            if corruption == Corruption::Shape { 4.0 / (entries.len() + 40) as f64 } else { 0.0 };
        let is_fork = &mut |count| count > LEAF_ENTRIES || self.rng.random_bool(odds);
        let mut top = naive_trie(trie.top(), &entries, is_fork);
        match corruption {
            Corruption::Entries | Corruption::Shape | Corruption::Stray => {}
            Corruption::Digest => self.close(trie, trie.top(), &mut top),
            Corruption::Cell | Corruption::Bytes => return self.sketch(table, corruption),
            Corruption::Block | Corruption::Tail => return None,
        }
        table.trie = self.steps(trie, trie.top(), &top, true);
        Some(())
    }

    fn sketch(&mut self, table: &mut Table, corruption: Corruption) -> Option<()> {
        let (width, bytes) = (table.range.cell_bits()?, self.object(&table.whole()?)?);
        let mut cells = Vec::from_iter(Sketch::decode(*table, &bytes)?.cells().map(|it| it as u32));
        let at = self.rng.random_range(0..cells.len());
        match self.rng.random_range(0..3) {
            0 => _ = cells.remove(at),
            1 => cells.push(cells[at] ^ 1),
            _ => cells.push(self.rng.random_range(0..1 << width)),
        }
        cells.sort_unstable();
        cells.dedup();
        let bytes = if corruption == Corruption::Cell {
            Sketch::encode(width, &cells)
        } else {
            formats::alter(&bytes, self.rng)
        };
        table.whole = hash(Kind::Sketch, table.range, table.last, &bytes);
        self.objects.insert(Name::Sketch(*table), bytes.into());
        Some(())
    }

    fn close(&mut self, trie: Trie, place: Place, subtrie: &mut Subtrie) {
        if let Subtrie::Fork(both) = subtrie
            && self.rng.random_ratio(7, 8)
        {
            let side = self.rng.random_range(0..2);
            return self.close(trie, place.halves().unwrap()[side], &mut both[side]);
        }
        let mut digest =
            if self.rng.random() { trie.digest(place, subtrie) } else { Digest(self.rng.random()) };
        digest.0[0] = digest.0[0] & !15 | self.rng.random_range(0..16);
        *subtrie = Subtrie::Closed { digest, offset: 0 };
    }

    /// Keeps each step that can be spelt, and gives the digest.
    fn steps(&mut self, trie: Trie, place: Place, subtrie: &Subtrie, is_step: bool) -> Digest {
        let digest = match (subtrie, place.halves()) {
            (Subtrie::Fork(both), Some(halves)) => {
                let is_step = (trie.top().free_bits - halves[0].free_bits).is_multiple_of(6);
                trie.fork_digest(
                    place,
                    [0, 1].map(|it| self.steps(trie, halves[it], &both[it], is_step)),
                )
            }
            _ => trie.digest(place, subtrie),
        };
        let (mut step, mut out) = (Step { trie, place, digest }, BitWriter::default());
        if is_step && trie.write(place, subtrie, &mut step, &|_, _| Err(()), &mut out).is_ok() {
            self.objects.insert(Name::Step(step), out.finish().into());
        }
        digest
    }
}
