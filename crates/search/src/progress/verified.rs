//! The blocks that have been searched under roots which monitors have computed themselves.

use std::ops::Range;

/// It moves no provider's cursor and is not saved, so the monitors' word counts only until that provider has
/// given its own.
#[derive(Default)]
pub(crate) struct Verified {
    /// If the wallet has everything below these blocks and the monitors are right, it has everything in them.
    later: Range<u32>,
    /// The same for all blocks before the genesis.
    pub has_older: bool,
}

impl Verified {
    /// How far they take a provider that has vouched up to `cursor`, if any further.
    pub fn beyond(&self, cursor: u32) -> Option<u32> {
        self.later.contains(&(cursor + 1)).then(|| self.later.end - 1)
    }

    /// Has them begin at height `first` or below, and gives the first that is left to search.
    pub fn resume(&mut self, first: u32) -> u32 {
        if !(self.later.start..=self.later.end).contains(&first) {
            self.later = first..first;
        }
        self.later.end
    }

    /// Adds the blocks from `next` to `last`. False if those before them have been forgotten meanwhile.
    pub fn extend(&mut self, next: u32, last: u32) -> bool {
        let is_joined = self.later.end == next;
        if is_joined {
            self.later.end = last + 1;
        }
        is_joined
    }

    pub fn forget_above(&mut self, height: u32) {
        let end = self.later.end.min(height.saturating_add(1));
        self.later = self.later.start.min(end)..end;
    }
}
