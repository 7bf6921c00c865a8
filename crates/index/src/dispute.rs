//! The bisection of two roots.
//!
//! It goes down the nodes to a range of which both roots offer different tables, and down that table's
//! trie to one entry. A block then says which is false. A malformed object never decodes, so its
//! signer is left owing it, as if it had sent nothing.

use itertools::{EitherOrBoth, Itertools};
use kestrel_chain::{BlockHash, BlockId, Header};

use crate::fingerprint::HASH_BITS;
use crate::name::{Missing, Source, read};
use crate::trie::{Digest, Entry, Place, Subtrie, Trie};
use crate::{BlockTable, Fingerprint, Hit, Link, Name, Range, Root, SIZES, Sketch, Step, Table};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// Wherever both offer a table of the same blocks, it is the same. They may be on different
    /// forks, or differ in tables that one of them no longer offers.
    Agreed,
    /// This one is false, whatever the other is. That follows from the objects under it alone, with no
    /// headers, so whoever gets the same objects finds the same.
    False(Root),
    /// The objects to fetch next under each root. A name that is in both lists is one on which
    /// they agree, such as a block, and which either signer can give.
    Needs([Vec<Name>; 2]),
}

/// Compares two roots as far as the objects at hand allow. Call it again as more of them come.
///
/// It takes at most 30 rounds of needs.
pub fn compare(a: Root, b: Root, source: &impl Source) -> Comparison {
    let mut pair = Pair { roots: [a, b], source, needs: Default::default(), shared: None };
    let Some(conflict) = (a != b).then(|| pair.conflict()).flatten() else {
        return if pair.is_waiting() { Comparison::Needs(pair.needs) } else { Comparison::Agreed };
    };
    if let Some(claims) = pair.narrow(conflict) {
        for ((root, claim), needs) in pair.roots.into_iter().zip(claims).zip(&mut pair.needs) {
            match claim.is_false(root, source) {
                Ok(true) => return Comparison::False(root),
                Ok(false) => {}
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

    /// The newest conflict that the objects at hand show.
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

    /// A claim of each side, of which at least one is false.
    fn narrow(&mut self, conflict: Conflict) -> Option<[Claim; 2]> {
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
                Some([Claim::Parent { height: shared }; 2])
            }
            Conflict::Tables(tables) if tables[0].range.is_block() => {
                Some(tables.map(Claim::BlockTable))
            }
            Conflict::Tables(tables @ [a, b]) if a.trie == b.trie => self.narrow_sketches(tables),
            Conflict::Tables(tables) => self.narrow_tries(tables),
        }
    }

    fn narrow_sketches(&mut self, tables: [Table; 2]) -> Option<[Claim; 2]> {
        let source = self.source;
        let [a, b] = self.both(|side| sketch(tables[side], source))?;
        let cells = a.cells().merge_join_by(b.cells(), u64::cmp).find(|it| !it.is_both())?;
        let cell = cells.into_left();
        Some(tables.map(|table| Claim::Sketch { table, cell }))
    }

    fn narrow_tries(&mut self, tables: [Table; 2]) -> Option<[Claim; 2]> {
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
        Some(tables.map(|table| Claim::Count {
            table,
            height: hit.height,
            fingerprint: hit.fingerprint,
        }))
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

    fn digest(&self) -> Digest {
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

/// The block that `root` names at `height`, which must be one of its heights.
fn hash_at(root: Root, height: u32, source: &impl Source) -> Result<BlockHash, Missing> {
    let ranges = (0..SIZES.len()).rev().filter_map(|level| Range::around(height, level));
    let mut links = ranges.filter(|it| it.last() == height).map(|it| root.link(it, source));
    Ok(links.find_map(Result::transpose).expect("every block is under a peak")?.last)
}

/// The true table of the block that `root` names at `height`, and that block's header.
fn block_at(
    root: Root,
    height: u32,
    source: &impl Source,
) -> Result<(BlockTable, Header), Missing> {
    let id = BlockId { height, hash: hash_at(root, height, source)? };
    read(source, Name::Block(id), |raw| BlockTable::of_stripped(id, raw))
}

fn sketch(table: Table, source: &impl Source) -> Result<Sketch, Missing> {
    read(source, Name::Sketch(table), |bytes| Sketch::decode(table, bytes))
}

/// What a root says, and a block or the root's own trie can refute.
#[derive(Clone, Copy)]
enum Claim {
    /// The block that it names below `height` is the parent of the one that it names there.
    Parent { height: u32 },
    /// This is the table of its block.
    BlockTable(Table),
    /// The merged table counts a fingerprint as the block at `height` does.
    Count { table: Table, height: u32, fingerprint: Fingerprint },
    /// The table's sketch has this cell exactly if its trie has a script in it.
    Sketch { table: Table, cell: u64 },
}

impl Claim {
    fn is_false(self, root: Root, source: &impl Source) -> Result<bool, Missing> {
        match self {
            Self::Parent { height } => {
                let parent = hash_at(root, height - 1, source)?;
                Ok(block_at(root, height, source)?.1.prev_blockhash != parent)
            }
            Self::BlockTable(table) => {
                Ok(block_at(root, table.range.first(), source)?.0.link().hash != table.whole)
            }
            Self::Count { table, height, fingerprint } => {
                let key = Trie::of(table).entry(Hit { height, fingerprint, count: 0 }).key;
                let claimed =
                    match Path::descend(table, Place { first: key, free_bits: 0 }, source)? {
                        Subtrie::Leaf(entries) => entries.first().map_or(0, |entry| entry.count),
                        _ => unreachable!("a single key has no fork"),
                    };
                Ok(block_at(root, height, source)?.0.count(fingerprint) != claimed)
            }
            Self::Sketch { table, cell } => {
                let width = table.range.cell_bits().expect("it has a sketch");
                let free_bits = HASH_BITS - width + Trie::of(table).offset_bits();
                let scripts =
                    Path::descend(table, Place { first: cell << free_bits, free_bits }, source)?;
                Ok(sketch(table, source)?.cells().contains(&cell) != (scripts.count() > 0))
            }
        }
    }
}
