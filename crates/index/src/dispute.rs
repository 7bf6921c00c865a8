//! The bisection of two roots, and the evidence that it ends in.
//!
//! It goes down the nodes to a range of which both roots offer different tables, and down that table's
//! trie to one entry. A block then says which is false. A malformed object never decodes, so its
//! signer is left owing it, as if it had sent nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use kestrel_chain::{BlockHash, BlockId, Header};
use serde::{Deserialize, Serialize};

use crate::fingerprint::HASH_BITS;
use crate::name::{Missing, Source, read};
use crate::trie::{Entry, Place, Subtrie, Trie};
use crate::{BlockTable, Fingerprint, Link, Name, Range, Root, SIZES, Sketch, Step, Table};

/// Evidence has the peaks, two paths of five nodes, ten steps, and a block or a sketch.
const MAX_EVIDENCE_OBJECTS: usize = 22;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// Wherever both offer a table of the same blocks, it is the same. They may be on different
    /// forks, or differ in tables that one of them no longer offers.
    Agreed,
    /// One of them is false. If both are, this convicts the first.
    False(Box<Evidence>),
    /// The objects to fetch next under each root. A name that is in both lists is one on which
    /// they agree, such as a block, and which either signer can give.
    Needs([Vec<Name>; 2]),
}

/// Compares two roots as far as the objects at hand allow. Call it again as more of them come.
///
/// The outcome does not depend on the order in which they do. It takes at most 30 rounds of needs.
pub fn compare(a: Root, b: Root, source: &impl Source) -> Comparison {
    let mut pair = Pair { roots: [a, b], source, needs: Default::default(), shared: None };
    let Some(conflict) = (a != b).then(|| pair.conflict()).flatten() else {
        return if pair.is_waiting() { Comparison::Needs(pair.needs) } else { Comparison::Agreed };
    };
    // An earlier range may yet turn out to differ, and would be bisected in place of this one.
    if !pair.is_waiting()
        && let Some(lie) = pair.narrow(conflict)
    {
        for (root, needs) in pair.roots.into_iter().zip(&mut pair.needs) {
            match Evidence::gather(root, lie, source) {
                Ok(Some(evidence)) => return Comparison::False(Box::new(evidence)),
                Ok(None) => {}
                Err(Missing(name)) => needs.push(name),
            }
        }
    }
    // Only a collision of hashes leaves a conflict with nothing to convict and nothing to fetch.
    if pair.is_waiting() { Comparison::Needs(pair.needs) } else { Comparison::Agreed }
}

enum Conflict {
    /// They name different blocks at the first height, but the same at the second, which is higher.
    Chain(u32, u32),
    Tables([Table; 2]),
}

struct Pair<'a, S> {
    roots: [Root; 2],
    source: &'a S,
    needs: [Vec<Name>; 2],
    /// The lowest height so far at which they name the same block.
    shared: Option<u32>,
}

impl<S: Source> Pair<'_, S> {
    fn is_waiting(&self) -> bool {
        self.needs.iter().any(|needs| !needs.is_empty())
    }

    /// Reads something of each side, and notes what is missing for that.
    fn both<T>(&mut self, mut read: impl FnMut(usize) -> Result<T, Missing>) -> Option<[T; 2]> {
        let [a, b] = [0, 1].map(|side| {
            let needs = &mut self.needs[side];
            read(side)
                .map_err(|Missing(name)| needs.extend((!needs.contains(&name)).then_some(name)))
                .ok()
        });
        Some([a?, b?])
    }

    /// The newest conflict.
    fn conflict(&mut self) -> Option<Conflict> {
        let (roots, source, ranges) = (self.roots, self.source, self.roots.map(Root::ranges));
        let peaks =
            self.both(|side| read(source, Name::Peaks(roots[side]), |it| roots[side].decode(it)))?;
        // Where two peaks overlap, the smaller lies under both roots.
        let mut overlaps = Vec::new();
        let [mut a, mut b] = peaks.each_ref().map(|peaks| peaks.iter().rev().peekable());
        while let (Some(&&x), Some(&&y)) = (a.peek(), b.peek()) {
            overlaps.extend((x.range.holds(y.range) || y.range.holds(x.range)).then_some([x, y]));
            if x.range.first() >= y.range.first() {
                a.next()
            } else {
                b.next()
            };
        }
        overlaps.into_iter().find_map(|peaks| {
            let range = peaks[0].range.min(peaks[1].range);
            let is_offered = |side: usize| roots[side].offers_among(&ranges[side], range);
            let links = (is_offered(0) && is_offered(1))
                .then(|| self.both(|side| peaks[side].down_to(range, source)))??;
            self.conflict_under(links)
        })
    }

    /// Both roots offer the table of this range.
    fn conflict_under(&mut self, links: [Link; 2]) -> Option<Conflict> {
        let (range, source, is_same_chain) =
            (links[0].range, self.source, links[0].last == links[1].last);
        match self.shared {
            _ if is_same_chain => self.shared = Some(range.last()),
            Some(shared) => return Some(Conflict::Chain(range.last(), shared)),
            None => {}
        }
        if links[0] == links[1] {
            return None;
        }
        let tables = self.both(|side| links[side].table(source))?;
        if is_same_chain && tables[0] != tables[1] {
            return Some(Conflict::Tables(tables));
        }
        let [a, b] = (!range.is_block()).then(|| self.both(|side| links[side].node(source)))??;
        let (roots, children) = (self.roots, a.children.into_iter().zip(b.children).rev());
        let mut offered =
            children.filter(|(it, _)| roots.iter().all(|root| root.is_recent(it.range)));
        offered.find_map(|(a, b)| self.conflict_under([a, b]))
    }

    /// A claim that at least one of the two has made falsely.
    fn narrow(&mut self, conflict: Conflict) -> Option<Lie> {
        match conflict {
            Conflict::Chain(mut differing, mut shared) => {
                while differing + 1 < shared {
                    // The ends of the largest ranges between the two are read from the fewest nodes.
                    let ends = SIZES.map(|size| (differing + 1) / size * size + size - 1);
                    let height =
                        ends.into_iter().rfind(|&end| end < shared).expect("one block fits");
                    let (roots, source) = (self.roots, self.source);
                    let [a, b] = self.both(|side| hash_at(roots[side], height, source))?;
                    *(if a == b { &mut shared } else { &mut differing }) = height;
                }
                Some(Lie::Parent { height: shared })
            }
            Conflict::Tables([a, _]) if a.range.is_block() => {
                Some(Lie::BlockTable { height: a.range.first() })
            }
            Conflict::Tables(tables @ [a, b]) if a.trie == b.trie => self.narrow_sketches(tables),
            Conflict::Tables(tables) => self.narrow_tries(tables),
        }
    }

    fn narrow_sketches(&mut self, tables: [Table; 2]) -> Option<Lie> {
        let source = self.source;
        let [a, b] = self.both(|side| sketch(tables[side], source))?;
        let cells = a.cells().merge_join_by(b.cells(), u64::cmp).find(|it| !it.is_both())?;
        Some(Lie::Sketch { range: tables[0].range, cell: cells.into_left() })
    }

    fn narrow_tries(&mut self, tables: [Table; 2]) -> Option<Lie> {
        let (source, trie) = (self.source, Trie::of(tables[0]));
        let mut paths = tables.map(Path::top);
        let entry = loop {
            self.both(|side| paths[side].open(source))?;
            if let [Subtrie::Leaf(a), Subtrie::Leaf(b)] = [&paths[0].subtrie, &paths[1].subtrie] {
                let differing = a.iter().merge_join_by(b, Ord::cmp).find(|it| !it.is_both());
                break *differing.map(EitherOrBoth::into_left)?;
            }
            // A fork has more entries than a leaf, so some half differs here too.
            let ([a, b], [c, d]) = (paths[0].halves()?, paths[1].halves()?);
            paths = if a.digest() == c.digest() { [b, d] } else { [a, c] };
        };
        let hit = trie.hit(entry);
        // The count is judged by a block, so both must name the same one.
        let roots = self.roots;
        let [a, b] = self.both(|side| hash_at(roots[side], hit.height, source))?;
        if a != b {
            return self.narrow(Conflict::Chain(hit.height, trie.range.last()));
        }
        Some(Lie::Count { range: trie.range, height: hit.height, fingerprint: hit.fingerprint })
    }
}

/// A place in a table's trie, with as much of the subtrie as has been read.
struct Path {
    trie: Trie,
    place: Place,
    subtrie: Subtrie,
}

impl Path {
    fn top(table: Table) -> Self {
        let Step { trie, place, digest } = Step::top(table);
        Self { trie, place, subtrie: Subtrie::Closed { digest, offset: 0 } }
    }

    fn digest(&self) -> crate::trie::Digest {
        self.trie.digest(self.place, &self.subtrie)
    }

    /// Reads the next step, if the place is closed.
    fn open(&mut self, source: &impl Source) -> Result<(), Missing> {
        if let Subtrie::Closed { digest, .. } = self.subtrie {
            let step = Step { trie: self.trie, place: self.place, digest };
            self.subtrie = read(source, Name::Step(step), |bytes| step.decode(bytes))?;
        }
        Ok(())
    }

    /// A leaf is split as if it were a fork. None if the place is closed or has one key.
    fn halves(&self) -> Option<[Self; 2]> {
        let places = self.place.halves()?;
        let half = |side: usize| match &self.subtrie {
            Subtrie::Fork(both) => Some(both[side].clone()),
            Subtrie::Leaf(entries) => {
                let is_in_half = |it: &Entry| places[side].keys().contains(&it.key);
                Some(Subtrie::Leaf(entries.iter().copied().filter(is_in_half).collect()))
            }
            Subtrie::Closed { .. } => None,
        };
        let path =
            |side: usize| Some(Self { trie: self.trie, place: places[side], subtrie: half(side)? });
        Some([path(0)?, path(1)?])
    }

    /// The subtrie at `place`, which is open.
    fn descend(table: Table, place: Place, source: &impl Source) -> Result<Subtrie, Missing> {
        let mut path = Self::top(table);
        loop {
            path.open(source)?;
            match path.halves().filter(|_| path.place.free_bits > place.free_bits) {
                Some([low, high]) => path = if place.first < high.place.first { low } else { high },
                None => return Ok(path.subtrie),
            }
        }
    }
}

/// The block that `root` names at `height`. None if it has no such height.
fn hash_at(root: Root, height: u32, source: &impl Source) -> Result<Option<BlockHash>, Missing> {
    let ranges = (0..SIZES.len()).rev().filter_map(|level| Range::around(height, level));
    for range in ranges.filter(|range| range.last() == height) {
        if let Some(link) = root.link(range, source)? {
            return Ok(Some(link.last));
        }
    }
    Ok(None)
}

/// The true table of the block that `root` names at `height`, and that block's header.
fn block_at(
    root: Root,
    height: u32,
    source: &impl Source,
) -> Result<Option<(BlockTable, Header)>, Missing> {
    let id = hash_at(root, height, source)?.map(|hash| BlockId { height, hash });
    id.map(|id| read(source, Name::Block(id), |raw| BlockTable::of_stripped(id, raw))).transpose()
}

fn sketch(table: Table, source: &impl Source) -> Result<Sketch, Missing> {
    read(source, Name::Sketch(table), |bytes| Sketch::decode(table, bytes))
}

/// A claim under a root that may be false. Each is judged by that root's own objects, with no chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Lie {
    /// The block that it names below `height` is the parent of the one that it names there.
    Parent { height: u32 },
    /// Its table of the block at `height` is that block's.
    BlockTable { height: u32 },
    /// Its merged table of `range` counts a fingerprint as the block at `height` does.
    Count { range: Range, height: u32, fingerprint: Fingerprint },
    /// Its sketch of `range` has this cell exactly if its trie has a script in it.
    Sketch { range: Range, cell: u64 },
}

impl Lie {
    /// Whether `root` makes this claim, and it is false.
    fn is_told(self, root: Root, source: &impl Source) -> Result<bool, Missing> {
        match self {
            Self::Parent { height } => {
                let Some(below) = height.checked_sub(1) else { return Ok(false) };
                let Some(parent) = hash_at(root, below, source)? else { return Ok(false) };
                Ok(block_at(root, height, source)?
                    .is_some_and(|(_, it)| it.prev_blockhash != parent))
            }
            Self::BlockTable { height } => {
                let Some((table, _)) = block_at(root, height, source)? else { return Ok(false) };
                let link = root.link(table.link().range, source)?;
                Ok(link.is_some_and(|link| link != table.link()))
            }
            Self::Count { range, height, fingerprint } => {
                let is_sound = !range.is_block() && range.heights().contains(&height);
                let Some(table) = root.table(range, source)?.filter(|_| is_sound) else {
                    return Ok(false);
                };
                let key = Trie::of(table).entry(crate::Hit { height, fingerprint, count: 0 }).key;
                let claimed =
                    match Path::descend(table, Place { first: key, free_bits: 0 }, source)? {
                        Subtrie::Leaf(entries) => entries.first().map_or(0, |entry| entry.count),
                        _ => unreachable!("a single key has no fork"),
                    };
                Ok(block_at(root, height, source)?
                    .is_some_and(|(it, _)| it.count(fingerprint) != claimed))
            }
            Self::Sketch { range, cell } => {
                let Some(width) = range.cell_bits().filter(|width| cell >> width == 0) else {
                    return Ok(false);
                };
                let Some(table) = root.table(range, source)? else { return Ok(false) };
                let free_bits = HASH_BITS - width + Trie::of(table).offset_bits();
                let scripts =
                    Path::descend(table, Place { first: cell << free_bits, free_bits }, source)?;
                Ok(sketch(table, source)?.cells().contains(&cell) != (scripts.count() > 0))
            }
        }
    }
}

/// Proves that whoever signed `root` signed a false index. It needs no headers and no other root.
/// It takes a block or a sketch, and about 30 KB besides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub root: Root,
    lie: Lie,
    /// In the order in which the check first reads them.
    objects: [Option<Bytes>; MAX_EVIDENCE_OBJECTS],
}

impl Evidence {
    /// None if `root` does not tell this lie.
    fn gather(root: Root, lie: Lie, source: &impl Source) -> Result<Option<Self>, Missing> {
        let (is_told, read) = lie.judge(root, |name, _| source(name));
        let mut read = read.into_iter();
        Ok(is_told?.then(|| Self { root, lie, objects: std::array::from_fn(|_| read.next()) }))
    }

    /// Whether it proves its root false, and has nothing to spare.
    pub fn is_valid(&self) -> bool {
        let (is_told, read) =
            self.lie.judge(self.root, |_, index| self.objects.get(index)?.clone());
        is_told == Ok(true) && read.len() == self.objects.iter().flatten().count()
    }

    /// About what it takes to send.
    pub fn bytes(&self) -> usize {
        self.objects.iter().flatten().map(Bytes::len).sum()
    }
}

impl Lie {
    /// As [`Lie::is_told`], with the objects that were read. `fetch` gives each once, and is told how
    /// many came before it.
    fn judge(
        self,
        root: Root,
        fetch: impl Fn(&Name, usize) -> Option<Bytes>,
    ) -> (Result<bool, Missing>, Vec<Bytes>) {
        let state = RefCell::new((BTreeMap::new(), Vec::<Bytes>::new()));
        let is_told = self.is_told(root, &|name: &Name| {
            let (places, read) = &mut *state.borrow_mut();
            if !places.contains_key(name) {
                read.push(fetch(name, read.len())?);
                places.insert(*name, read.len() - 1);
            }
            Some(read[places[name]].clone())
        });
        (is_told, state.into_inner().1)
    }
}
