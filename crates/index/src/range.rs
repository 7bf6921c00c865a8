//! The aligned ranges of heights that tables cover.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The blocks that a table of each level covers.
pub const SIZES: [u32; 6] = [1, 30, 240, 1_920, 15_360, 122_880];
/// A range of each level is a peak only once so many blocks follow it. So no root waits for a
/// merge, and no ordinary fork undoes one. They must not fall as the level rises.
pub(crate) const DEPTHS: [u32; 6] = [0, 6, 30, 60, 240, 960];
/// Beside its peaks, a root offers every table that ends in this many of its newest blocks.
pub const OFFERED_BLOCKS: u32 = 2 * SIZES[3];
/// No range begins at this height or above. It keeps a root's peaks under 600 KB.
pub(crate) const HEIGHTS: u32 = 8_192 * SIZES[5];

/// So many blocks as one of [`SIZES`], from a multiple of that size. Two ranges are either apart,
/// or one holds the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u8, u32)", into = "(u8, u32)")]
pub struct Range {
    level: u8,
    first: u32,
}

impl Range {
    /// The range of `SIZES[level]` blocks that holds `height`. None if there is no such level or height.
    pub fn around(height: u32, level: usize) -> Option<Self> {
        let size = SIZES.get(level).filter(|_| height < HEIGHTS)?;
        Some(Self { level: level as u8, first: height / size * size })
    }

    /// Its place in [`SIZES`].
    pub fn level(self) -> usize {
        self.level.into()
    }

    pub fn is_block(self) -> bool {
        self.level == 0
    }

    pub fn blocks(self) -> u32 {
        SIZES[self.level()]
    }

    pub fn first(self) -> u32 {
        self.first
    }

    pub fn last(self) -> u32 {
        self.first + self.blocks() - 1
    }

    pub fn heights(self) -> RangeInclusive<u32> {
        self.first..=self.last()
    }

    /// Whether `other` is this range or lies in it.
    pub fn holds(self, other: Self) -> bool {
        self.first <= other.first && other.last() <= self.last()
    }

    /// Whether it has any of the `heights`.
    pub fn meets(self, heights: &RangeInclusive<u32>) -> bool {
        self.first.max(*heights.start()) <= self.last().min(*heights.end())
    }

    /// The ranges of the next level down, oldest first. One block has none.
    pub fn children(self) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator + Clone {
        let level = self.level.saturating_sub(1);
        let size = SIZES[usize::from(level)];
        let count = if self.is_block() { 0 } else { self.blocks() / size };
        (0..count).map(move |index| Self { level, first: self.first + index * size })
    }

    /// The largest ranges that cover `first..=tip` and are as deep as `depths` asks, oldest first.
    pub(crate) fn tiling(first: u32, tip: u32, depths: [u32; 6]) -> Vec<Self> {
        let at = |height: u32| {
            let ranges = (0..SIZES.len()).rev().filter_map(|level| Self::around(height, level));
            let mut ranges = ranges.filter(|it| it.first == height && tip < HEIGHTS);
            ranges.find(|it| it.last() + depths[it.level()] <= tip)
        };
        std::iter::successors(at(first), |before| at(before.last() + 1)).collect()
    }
}

impl fmt::Debug for Range {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.heights().fmt(f)
    }
}

impl TryFrom<(u8, u32)> for Range {
    type Error = &'static str;

    fn try_from((level, first): (u8, u32)) -> Result<Self, Self::Error> {
        Self::around(first, level.into())
            .filter(|it| it.first == first)
            .ok_or("no table has that range")
    }
}

impl From<Range> for (u8, u32) {
    fn from(range: Range) -> Self {
        (range.level, range.first)
    }
}
