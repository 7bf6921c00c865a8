//! How runs of settled blocks are named, cut into parts and offered. `docs/spec/wire.md` has the rules.

use std::ops::Range;
use std::sync::Arc;

use kestrel_chain::{BlockId, Extent, RUN_BLOCKS, Span};
use serde::{Deserialize, Serialize};

use crate::SliceSet;
use crate::limits::{GLOSSARY_PARTS, PROOF_PARTS, RUN_PARTS, SETTLED_BLOCKS};

/// The numbers of the spans that start at height `from` or later, and that lie so far under a tip at
/// height `tip` that a reorganisation will seldom reach them.
pub fn settled_spans(from: u32, tip: u32) -> Range<u32> {
    from.div_ceil(RUN_BLOCKS)..tip.saturating_sub(SETTLED_BLOCKS - 1) / RUN_BLOCKS
}

/// The settled extents of the span after those, longest first.
pub fn settled_interims(tip: u32) -> impl Iterator<Item = Extent> + Clone {
    let extents = Span(settled_spans(0, tip).end).extents().rev();
    extents.filter(move |extent| extent.last + SETTLED_BLOCKS <= tip)
}

/// A run: the blocks of one extent on one branch, with proofs or with every bare txid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId {
    /// The last block, which fixes the others.
    pub last: BlockId,
    pub proven: bool,
}

impl RunId {
    pub const ALL_PARTS: SliceSet = SliceSet::lowest(RUN_PARTS);

    pub fn span(self) -> Span {
        Span::of(self.last.height)
    }

    pub fn extent(self) -> Extent {
        Extent { last: self.last.height }
    }

    /// The parts that hold its proofs. A node that has the blocks needs no others.
    pub fn proof_parts(self) -> SliceSet {
        SliceSet::lowest(if self.proven { PROOF_PARTS } else { 0 })
    }

    /// The parts before its glossary, if it has names. A node whose ledger is near it needs no others.
    pub fn leading_parts(self) -> SliceSet {
        SliceSet::lowest(RUN_PARTS - if self.proven { GLOSSARY_PARTS } else { 0 })
    }
}

/// The hash of all parts of a run, with which each part starts. A run can have several valid
/// editions, because a statement has many valid proofs, and parts of two editions don't fit together.
pub type Edition = [u8; 32];

/// Spans, as rising ranges of their numbers that neither overlap nor touch. A peer's set may break that rule, which
/// makes it offer other spans than it meant to and harms nothing else.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanSet(Vec<Range<u32>>);

impl SpanSet {
    pub fn contains(&self, Span(span): Span) -> bool {
        let at = self.0.partition_point(|range| range.end <= span);
        self.0.get(at).is_some_and(|range| range.contains(&span))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ranges(&self) -> &[Range<u32>] {
        &self.0
    }

    pub fn insert(&mut self, Span(span): Span) {
        let at = self.0.partition_point(|range| range.end < span);
        let touched = self.0[at..].iter().take_while(|range| range.start <= span + 1).count();
        let joined = self.0[at..at + touched].iter();
        let joined = joined.fold(span..span + 1, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.splice(at..at + touched, [joined]);
    }

    pub fn remove(&mut self, Span(span): Span) {
        if let Some(at) = self.0.iter().position(|range| range.contains(&span)) {
            let Range { start, end } = self.0[at];
            self.0.splice(
                at..=at,
                [start..span, span + 1..end].into_iter().filter(|it| !it.is_empty()),
            );
        }
    }

    /// Its highest `count` ranges.
    fn newest(&self, count: usize) -> Self {
        Self(self.0[self.0.len().saturating_sub(count)..].to_vec())
    }
}

impl FromIterator<Span> for SpanSet {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut set = Self::default();
        spans.into_iter().for_each(|span| set.insert(span));
        set
    }
}

/// The runs that a node has logged. It has at most one of each whole span.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRuns {
    pub proven: SpanSet,
    pub bare: SpanSet,
    /// Its interim runs, lowest first. All of those are proven.
    pub interim: Vec<Extent>,
}

impl HeldRuns {
    pub fn new(runs: impl Iterator<Item = RunId> + Clone) -> Self {
        let whole = runs.clone().filter(|run| !run.extent().is_interim());
        let of = |proven| whole.clone().filter(|it| it.proven == proven).map(RunId::span).collect();
        let interim = runs.map(RunId::extent).filter(|extent| extent.is_interim()).collect();
        Self { proven: of(true), bare: of(false), interim }
    }

    pub fn has(&self, extent: impl Into<Extent>, proven: bool) -> bool {
        match extent.into() {
            extent if extent.is_interim() => proven && self.interim.contains(&extent),
            whole => if proven { &self.proven } else { &self.bare }.contains(whole.span()),
        }
    }

    /// Whether one proven run has all these heights.
    pub fn proves(&self, extent: Extent) -> bool {
        self.proven.contains(extent.span()) || self.interim_of(extent.span()) >= Some(extent)
    }

    /// Its longest interim run of this span.
    pub fn interim_of(&self, span: Span) -> Option<Extent> {
        self.interim.iter().copied().rfind(|extent| extent.span() == span)
    }

    /// The first height of a span whose bundle a host needs, to build a longer run from its proofs.
    pub fn needs_bundles_from(&self, span: Span) -> u32 {
        self.interim_of(span).map_or(span.first(), |extent| extent.last + 1)
    }

    pub fn has_any(&self, span: Span) -> bool {
        self.proven.contains(span) || self.bare.contains(span)
    }

    /// Whether it has this span's run in a form that the asker takes.
    pub(crate) fn serves(&self, span: Span, takes_proofs: bool) -> bool {
        self.bare.contains(span) || takes_proofs && self.proven.contains(span)
    }

    pub fn is_empty(&self) -> bool {
        self.proven.is_empty() && self.bare.is_empty() && self.interim.is_empty()
    }

    /// How many runs there are.
    pub fn len(&self) -> u64 {
        self.ranges().map(|range| range.len() as u64).sum::<u64>() + self.interim.len() as u64
    }

    pub(crate) fn overlaps(&self, spans: &Range<u32>) -> bool {
        self.ranges().any(|range| range.start.max(spans.start) < range.end.min(spans.end))
            || self.interim.iter().any(|extent| spans.contains(&extent.span().0))
    }

    fn ranges(&self) -> impl Iterator<Item = &Range<u32>> {
        self.proven.0.iter().chain(&self.bare.0)
    }

    pub(crate) fn has_more_ranges_than(&self, count: usize) -> bool {
        self.proven.0.len().max(self.bare.0.len()).max(self.interim.len()) > count
    }

    /// As much of it as fits in so many ranges of each form.
    pub(crate) fn limited(self: &Arc<Self>, count: usize) -> Arc<Self> {
        match self.has_more_ranges_than(count) {
            true => Arc::new(Self {
                proven: self.proven.newest(count),
                bare: self.bare.newest(count),
                interim: self.interim[self.interim.len().saturating_sub(count)..].to_vec(),
            }),
            false => self.clone(),
        }
    }
}

/// What the log of runs holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunInventory {
    pub held: Arc<HeldRuns>,
    /// The disk space that they take.
    pub bytes: u64,
    /// The disk has refused a run since the last listing.
    pub was_full: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_settled_once_two_blocks_follow_it() {
        assert_eq!([60, 61].map(|tip| settled_spans(0, tip)), [0..1, 0..2]);
        assert_eq!([30, 31].map(|from| settled_spans(from, 95)), [1..3, 2..3]);
    }

    #[test]
    fn a_set_of_spans_joins_neighbours_into_ranges() {
        let mut set: SpanSet = [7, 1, 3, 2, 2, 9].into_iter().map(Span).collect();
        assert_eq!(set.ranges(), [1..4, 7..8, 9..10]);
        assert_eq!(
            Vec::from_iter((0..12).filter(|span| set.contains(Span(*span)))),
            [1, 2, 3, 7, 9]
        );
        [2, 7, 8].into_iter().for_each(|span| set.remove(Span(span)));
        assert_eq!(set.ranges(), [1..2, 3..4, 9..10]);
    }
}
