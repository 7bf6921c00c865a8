//! The heights of a run.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{INTERIM_STEP_BLOCKS, RUN_BLOCKS};

const _: () = assert!(RUN_BLOCKS.is_multiple_of(INTERIM_STEP_BLOCKS));

/// [`RUN_BLOCKS`] heights, from this number times [`RUN_BLOCKS`]. Spans are aligned so that all nodes
/// name runs alike. A peer may send any number, so heights saturate.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Span(pub u32);

impl Span {
    /// The span that has this height.
    pub fn of(height: u32) -> Self {
        Self(height / RUN_BLOCKS)
    }

    pub fn first(self) -> u32 {
        self.0.saturating_mul(RUN_BLOCKS)
    }

    pub fn last(self) -> u32 {
        self.first().saturating_add(RUN_BLOCKS - 1)
    }

    pub fn heights(self) -> RangeInclusive<u32> {
        self.first()..=self.last()
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Those that its runs can have, shortest first. The last is the whole span.
    pub fn extents(self) -> impl DoubleEndedIterator<Item = Extent> + Clone {
        self.heights().filter_map(Extent::ending_at)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Extent::from(*self).fmt(f)
    }
}

/// The heights of one run, from the first of a span up to this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub last: u32,
}

impl Extent {
    /// `None` if no run ends at this height.
    pub fn ending_at(last: u32) -> Option<Self> {
        Some(Self { last }).filter(|extent| extent.blocks().is_multiple_of(INTERIM_STEP_BLOCKS))
    }

    pub fn span(self) -> Span {
        Span::of(self.last)
    }

    pub fn heights(self) -> RangeInclusive<u32> {
        self.span().first()..=self.last
    }

    pub fn blocks(self) -> u32 {
        self.last % RUN_BLOCKS + 1
    }

    /// Whether it stops short of its span's end.
    pub fn is_interim(self) -> bool {
        self.blocks() < RUN_BLOCKS
    }
}

impl From<Span> for Extent {
    fn from(span: Span) -> Self {
        Self { last: span.last() }
    }
}

impl fmt::Display for Extent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "blocks {} to {}", self.span().first(), self.last)
    }
}
