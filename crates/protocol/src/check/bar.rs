//! Counts the blocks for which one provider's noes have kept the node unsynced, and bars it after 100.

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::side::{lead_over, narrow};
use super::verdict::Obstruction;
use crate::ProviderId;
use crate::limits::{CLEAN_RECORD_BLOCKS, DEAD_BRANCH_BLOCKS, MAX_LAG};

/// The blocks that a node has spent unsynced on one provider's word, across its noes. A node keeps this
/// across restarts, or liars could hold up any laptop that is never on for 100 blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictRecord {
    pub provider: ProviderId,
    /// The block of its last no that was counted.
    disputed: BlockId,
    blocks: u32,
    branch: Counted,
    /// The height at which its bar ends.
    barred_until: Option<u32>,
    times_barred: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Counted {
    /// The work of the heaviest branch at the last count, so that no block is counted twice.
    counted_to: u128,
}

impl ConflictRecord {
    fn count(&mut self, Obstruction { block, side, .. }: Obstruction, branch: &Chain) -> bool {
        // Blocks from before the node looked count too, so that a new node need not sit them out.
        let deep =
            lead_over(branch, side.work, DEAD_BRANCH_BLOCKS + MAX_LAG).saturating_sub(MAX_LAG);
        let new = lead_over(branch, self.branch.counted_to, deep);
        if new == 0 {
            return false;
        }
        (self.disputed, self.blocks) = (block, self.blocks.saturating_add(new));
        self.branch.counted_to = narrow(branch.work());
        if self.blocks >= DEAD_BRANCH_BLOCKS {
            let term = CLEAN_RECORD_BLOCKS << self.times_barred.min(10);
            self.barred_until = Some(branch.height().saturating_add(term));
            (self.blocks, self.times_barred) = (0, self.times_barred.saturating_add(1));
        }
        true
    }

    fn review(&mut self, heaviest: &Chain) -> bool {
        let before = (self.blocks, self.barred_until);
        self.barred_until.take_if(|until| heaviest.height() >= *until);
        let has_lost =
            heaviest.ancestor(self.disputed.height).is_some_and(|it| it.id() != self.disputed);
        // After a start, the node may just lack the headers of the branch that it has counted.
        if has_lost && narrow(heaviest.work()) >= self.branch.counted_to {
            (self.blocks, self.barred_until) = (0, None);
        }
        before != (self.blocks, self.barred_until)
    }
}

#[derive(Default)]
pub(super) struct Bar {
    pub record: Option<Box<ConflictRecord>>,
    /// The record has changed since it was last given out for saving.
    is_unsaved: bool,
}

impl Bar {
    pub fn is_in_force(&self) -> bool {
        self.record.as_ref().is_some_and(|record| record.barred_until.is_some())
    }

    /// Counts the blocks that have come to lie 3 deep on `heaviest`. Returns whether there were any.
    pub fn count(&mut self, obstruction: Obstruction, heaviest: &Chain) -> bool {
        let record = self.record.get_or_insert_with(|| {
            let Obstruction { provider, block: disputed, .. } = obstruction;
            let (blocks, branch, barred_until, times_barred) = Default::default();
            Box::new(ConflictRecord {
                provider,
                disputed,
                blocks,
                branch,
                barred_until,
                times_barred,
            })
        });
        let has_counted = record.count(obstruction, heaviest);
        self.is_unsaved |= has_counted;
        has_counted
    }

    /// Ends the bar once it has run its term. A provider that is proved right loses its count too.
    pub fn review(&mut self, heaviest: &Chain) {
        self.is_unsaved |= self.record.as_mut().is_some_and(|record| record.review(heaviest));
    }

    pub fn take_unsaved(&mut self) -> Option<Box<ConflictRecord>> {
        std::mem::take(&mut self.is_unsaved).then(|| self.record.clone())?
    }
}
