//! A provider's pieces, and what it answers from them.
//!
//! Each piece names the block before its first, so the index follows any tip down by itself. It needs
//! no chain and no rewinding: a fork, a crash, a damaged piece and older blocks all show as [`Work`].

use std::collections::BTreeMap;

use bitcoin::hashes::Hash as _;
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId};

use crate::range::DEPTHS;
use crate::{Damaged, Fingerprint, Hit, Link, Lookup, MergeError, Name, OFFERED_BLOCKS};
use crate::{Piece, PieceId, Range, Request, Root, SIZES};

/// What to do next for a tip.
#[derive(Clone, Debug)]
pub enum Work {
    /// Read this block, and insert its [piece](Piece::of_table).
    Block(BlockId),
    /// [Merge](Piece::merge) these, and insert the result.
    Merge(Vec<Piece>),
}

/// A set of pieces, of any forks. It holds about 200, so a clone is cheap, and nothing here is slow
/// apart from [`Index::opening`], [`Index::hits`] and [`Index::settle`].
#[derive(Clone, Debug, Default)]
pub struct Index {
    pieces: BTreeMap<PieceId, Piece>,
}

impl Index {
    pub fn insert(&mut self, piece: Piece) {
        self.pieces.insert(piece.id(), piece);
    }

    pub fn remove(&mut self, id: PieceId) -> Option<Piece> {
        self.pieces.remove(&id)
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.pieces.values()
    }

    /// Whether it has that block's own table.
    pub fn has_block(&self, block: BlockId) -> bool {
        Range::around(block.height, 0).is_some_and(|range| self.find(range, block.hash).is_some())
    }

    /// The pieces of a range, on any fork.
    fn of_range(&self, range: Range) -> impl Iterator<Item = &Piece> {
        let id = |byte| PieceId { range, last: BlockHash::from_byte_array([byte; 32]) };
        self.pieces.range(id(0)..=id(u8::MAX)).map(|(_, piece)| piece)
    }

    /// The link to a table that it has, the block before that, and the piece that it is in.
    fn find(&self, range: Range, last: BlockHash) -> Option<(Link, BlockHash, &Piece)> {
        if let Some(piece) = self.pieces.get(&PieceId { range, last }) {
            return Some((piece.link(), piece.parent(), piece));
        }
        let span = Range::around(range.first(), 1).filter(|_| range.is_block())?;
        let index = (range.first() - span.first()) as usize;
        self.of_range(span).find_map(|piece| {
            let children = &piece.node()?.children;
            let parent =
                index.checked_sub(1).map_or(piece.parent(), |before| children[before].last);
            (children[index].last == last).then_some((children[index], parent, piece))
        })
    }

    /// What can be done now for the blocks from `floor` to `tip`, newest first. It ends at the newest
    /// block that is lacking, and no merge in it waits for another.
    ///
    /// A merge is due as soon as its last block is there, which is well before a root needs it.
    pub fn work(&self, floor: u32, tip: BlockId) -> Result<Vec<Work>, Damaged> {
        let mut plan = Plan { index: self, tip: tip.height, work: Vec::new(), damage: None };
        let mut ranges = Range::tiling(floor, tip.height, [0; SIZES.len()]).into_iter().rev();
        ranges.try_fold(tip.hash, |last, range| plan.visit(range, last));
        plan.damage.map_or(Ok(plan.work), Err)
    }

    /// The root at `tip` that reaches lowest, but not below `floor`. None if it lacks that block.
    pub fn root(&self, floor: u32, tip: BlockId) -> Option<Root> {
        let (mut ranges, mut peaks, mut last) =
            (Range::tiling(floor, tip.height, DEPTHS), Vec::new(), tip.hash);
        while let Some(range) = ranges.pop() {
            match self.find(range, last) {
                Some((link, parent, _)) => {
                    peaks.push(link);
                    last = parent;
                }
                // Without this range, the root must begin above that range's first block.
                None => ranges = Range::tiling(range.first() + 1, range.last(), [0; SIZES.len()]),
            }
        }
        peaks.reverse();
        (!peaks.is_empty()).then(|| Root::over(&peaks).0)
    }

    /// The peaks of any root that it could have given, if it still has their pieces.
    fn peaks(&self, root: Root) -> Option<(Vec<Link>, Vec<u8>)> {
        let mut last = root.block.hash;
        let link = |range| self.find(range, last).map(|(link, parent, _)| (link, last = parent).0);
        let mut peaks: Vec<_> = root.ranges().into_iter().rev().map(link).collect::<Option<_>>()?;
        peaks.reverse();
        let (own, bytes) = (!peaks.is_empty()).then(|| Root::over(&peaks))?;
        (own == root).then_some((peaks, bytes))
    }

    /// The object with this name, if it has it. It has no blocks.
    pub fn object(&self, name: &Name) -> Result<Option<Bytes>, Damaged> {
        let (range, hash) = match *name {
            Name::Peaks(root) => return Ok(self.peaks(root).map(|(_, bytes)| bytes.into())),
            Name::Node(link) | Name::BlockTable(link) => (link.range, link.hash),
            Name::Sketch(table) => (table.range, table.whole),
            Name::Step(step) => {
                let piece =
                    self.pieces.get(&PieceId { range: step.trie.range, last: step.trie.last });
                return piece.map_or(Ok(None), |piece| piece.step(step));
            }
            Name::Block(_) => return Ok(None),
        };
        let above =
            (range.level()..SIZES.len()).filter_map(|level| Range::around(range.first(), level));
        let mut found =
            above.flat_map(|range| self.of_range(range)).map(|piece| piece.object(hash));
        found.find_map(Result::transpose).transpose()
    }

    /// The answer to a [`Lookup`]'s request. None if it lacks the table, or the request is malformed.
    pub fn opening(&self, request: &Request) -> Result<Option<Bytes>, Damaged> {
        let id = PieceId { range: request.table.range, last: request.table.last };
        self.pieces.get(&id).map_or(Ok(None), |piece| piece.opening(request))
    }

    /// The hits of these fingerprints under `root`, from height `from` on, by height. None if it lacks that root.
    pub fn hits(
        &self,
        root: Root,
        from: u32,
        fingerprints: &[Fingerprint],
    ) -> Result<Option<Vec<Hit>>, Damaged> {
        let Some((peaks, _)) = self.peaks(root) else { return Ok(None) };
        let (mut hits, peaks) =
            (Vec::new(), peaks.into_iter().filter(|peak| peak.range.last() >= from));
        for (link, _, piece) in peaks.filter_map(|peak| self.find(peak.range, peak.last)) {
            let Some(node) = piece.node().filter(|_| !link.range.is_block()) else {
                hits.extend(piece.block_table(link)?.hits(fingerprints));
                continue;
            };
            let mut lookup = Lookup::with_prefix_bits(node.table, fingerprints, u32::MAX);
            while let Some(request) = lookup.request() {
                let found = piece.opening(&request)?.and_then(|opening| lookup.accept(&opening));
                hits.extend(found.ok_or(Damaged(piece.id()))?);
            }
        }
        hits.retain(|hit| hit.height >= from);
        hits.sort_unstable();
        Ok(Some(hits))
    }

    /// The pieces that `newest` has replaced, and that neither it nor any of the `others` offers.
    ///
    /// It goes by heights alone. So a fork's pieces stay as long as those beside them, and a piece
    /// below `newest` or above it always stays.
    pub fn unneeded(&self, newest: Root, others: &[Root]) -> Vec<PieceId> {
        let roots =
            Vec::from_iter(others.iter().chain([&newest]).map(|root| (root, root.ranges())));
        let is_offered = |range| roots.iter().any(|(root, peaks)| root.offers_among(peaks, range));
        let is_unneeded = |piece: &&Piece| {
            let PieceId { range, last } = piece.id();
            let peaks = &roots[others.len()].1;
            if !peaks.iter().any(|&peak| peak != range && peak.holds(range)) {
                return false;
            }
            match range.level() {
                // The piece of its 30 blocks has its table too.
                0 if self.is_packed(range, last) => true,
                1 => !is_offered(range) && !range.children().any(is_offered),
                _ => !is_offered(range),
            }
        };
        self.pieces().filter(is_unneeded).map(Piece::id).collect()
    }

    fn is_packed(&self, block: Range, hash: BlockHash) -> bool {
        let spans =
            Range::around(block.first(), 1).into_iter().flat_map(|span| self.of_range(span));
        spans.filter_map(Piece::node).flat_map(|node| &node.children).any(|it| it.last == hash)
    }

    /// Does every merge that is due, in memory, and gives the newest block that is still lacking.
    pub fn settle(&mut self, floor: u32, tip: BlockId) -> Result<Option<BlockId>, Damaged> {
        loop {
            let work = self.work(floor, tip)?;
            match work[..] {
                [] => return Ok(None),
                [Work::Block(block)] => return Ok(Some(block)),
                _ => {}
            }
            for work in work {
                let (Work::Merge(children), mut bytes) = (work, Vec::new()) else { continue };
                let id = Piece::merge(&children, &mut bytes).map_err(|error| match error {
                    MergeError::Damaged(damaged) => damaged,
                    MergeError::Write(_) => unreachable!("a vector takes any bytes"),
                })?;
                self.insert(Piece::open(id, bytes.into())?);
            }
        }
    }
}

struct Plan<'a> {
    index: &'a Index,
    tip: u32,
    work: Vec<Work>,
    damage: Option<Damaged>,
}

impl Plan<'_> {
    /// Adds the work for a range and for the recent ranges in it. It gives the block before that
    /// range, or None if that can't be known yet.
    fn visit(&mut self, range: Range, last: BlockHash) -> Option<BlockHash> {
        if let Some((_, parent, piece)) = self.index.find(range, last) {
            let children =
                piece.node().filter(|_| range.level() > 1).map_or(&[][..], |node| &node.children);
            let tip = self.tip;
            for child in
                children.iter().rev().take_while(|it| it.range.last() + OFFERED_BLOCKS > tip)
            {
                self.visit(child.range, child.last)?;
            }
            return Some(parent);
        }
        if range.is_block() {
            self.work.push(Work::Block(BlockId { height: range.first(), hash: last }));
            return None;
        }
        let (mut children, mut last) = (Vec::new(), last);
        for child in range.children().rev() {
            children.push(self.index.find(child, last));
            last = self.visit(child, last)?;
        }
        if let Some(children) = children.into_iter().rev().collect::<Option<Vec<_>>>() {
            let unpacked =
                |(link, parent, piece): (Link, _, &Piece)| match piece.id().range == link.range {
                    true => Ok(piece.clone()),
                    false => Ok(Piece::of_table(&piece.block_table(link)?, parent)),
                };
            let children = children.into_iter().map(unpacked).collect::<Result<_, _>>();
            self.work
                .push(Work::Merge(children.map_err(|damage| self.damage = Some(damage)).ok()?));
        }
        Some(last)
    }
}
