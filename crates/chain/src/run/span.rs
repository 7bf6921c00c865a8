//! The heights of a run.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::RUN_BLOCKS;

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
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "blocks {} to {}", self.first(), self.last())
    }
}
