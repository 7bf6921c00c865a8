//! One provider's record as a dissenter, which decides what its next dissent counts for.

use kestrel_chain::{BlockId, Chain, Work};
use serde::{Deserialize, Serialize};

use super::rival::{Rival, lead_over};
use crate::ProviderId;
use crate::limits::{CLEAN_RECORD_BLOCKS, DEAD_BRANCH_BLOCKS, DEAD_BRANCH_RATIO, MAX_LAG};

/// The blocks that a node has spent in conflict on one provider's word, across its dissents. A node
/// keeps this across restarts, or liars could hold up any laptop that is never on for 100 blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictRecord {
    pub provider: ProviderId,
    /// The block of its last dissent that caused a conflict.
    disputed: BlockId,
    blocks: u32,
    branch: Gain,
    own_side: Gain,
    /// Its dissents count for nothing below this height.
    barred_until: Option<u32>,
    times_barred: u32,
}

/// The work that one side of a dispute has gained, with no block counted twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Gain {
    total: u128,
    counted_to: u128,
}

/// Bitcoin's whole chain has about 2^96.
pub(super) fn narrow(work: Work) -> u128 {
    let bytes = work.to_be_bytes();
    match bytes.split_last_chunk() {
        Some((high, low)) if high.iter().all(|byte| *byte == 0) => u128::from_be_bytes(*low),
        _ => u128::MAX,
    }
}

impl Gain {
    fn add(&mut self, from: u128, to: u128) {
        let from = self.counted_to.max(from);
        if to > from {
            (self.total, self.counted_to) = (self.total.saturating_add(to - from), to);
        }
    }
}

/// Whether another block has taken this one's place on `best`.
fn has_lost(block: BlockId, best: &Chain) -> bool {
    best.ancestor(block.height).is_some_and(|other| other.hash() != block.hash)
}

impl ConflictRecord {
    fn count(&mut self, disputed: BlockId, branch: &Chain, rival: Rival) {
        // Blocks from before the node looked count too, so that a new node need not sit them out.
        let in_conflict =
            lead_over(branch, rival.work, DEAD_BRANCH_BLOCKS + MAX_LAG).saturating_sub(MAX_LAG);
        let is_new = |block: &&Chain| narrow(block.work()) > self.branch.counted_to;
        let new = branch.iter().take(in_conflict as usize).take_while(is_new).count() as u32;
        let Some(base) = branch.ancestor(branch.height() - new).filter(|_| new > 0) else { return };
        (self.disputed, self.blocks) = (disputed, self.blocks.saturating_add(new));
        self.branch.add(narrow(base.work()), narrow(branch.work()));
        // A dissenter gains nothing by moving along the disputed branch itself.
        self.own_side.add(rival.shared, rival.work);
        if self.blocks < DEAD_BRANCH_BLOCKS {
            return;
        }
        if self.own_side.total.saturating_mul(DEAD_BRANCH_RATIO) < self.branch.total {
            let term = CLEAN_RECORD_BLOCKS << self.times_barred.min(10);
            self.barred_until = Some(branch.height().saturating_add(term));
            self.times_barred = self.times_barred.saturating_add(1);
        }
        (self.blocks, self.branch.total, self.own_side.total) = (0, 0, 0);
    }

    fn restore(&mut self, target: &Chain, heaviest: &Chain) {
        self.barred_until.take_if(|until| target.height() >= *until);
        // After a start, the node may just lack the headers of the branch that it has counted.
        if has_lost(self.disputed, heaviest) && narrow(heaviest.work()) >= self.branch.counted_to {
            (self.blocks, self.branch.total, self.own_side.total) = (0, 0, 0);
            self.barred_until = None;
        }
    }
}

#[derive(Default)]
pub(super) struct Record {
    /// A dissent that work overruled, while the provider was in the minority.
    overruled: Option<BlockId>,
    pub conflicts: Option<Box<ConflictRecord>>,
    /// `conflicts` has changed since it was last given out for saving.
    pub is_unsaved: bool,
}

impl Record {
    pub fn is_overruled(&self) -> bool {
        self.overruled.is_some() || self.is_barred()
    }

    /// Whether its dissents count for nothing against a long lead, unless its own side is alive.
    pub fn is_barred(&self) -> bool {
        self.conflicts.as_ref().is_some_and(|record| record.barred_until.is_some())
    }

    pub fn was_overruled_on(&self, block: BlockId) -> bool {
        self.overruled == Some(block)
    }

    /// Whether its dissent from this block counts by itself.
    pub fn has_say_on(&self, block: BlockId) -> bool {
        self.overruled.is_none_or(|overruled| overruled == block)
    }

    pub fn overrule(&mut self, block: BlockId) {
        self.overruled = Some(block);
    }

    /// Counts the new blocks of `branch` towards the conflict over `disputed`, and bars the provider
    /// if its side is dead.
    pub fn count_conflict(
        &mut self,
        provider: ProviderId,
        disputed: BlockId,
        branch: &Chain,
        rival: Rival,
    ) {
        self.conflicts.get_or_insert_with(|| {
            let (blocks, branch, own_side, barred_until, times_barred) = Default::default();
            Box::new(ConflictRecord {
                provider,
                disputed,
                blocks,
                branch,
                own_side,
                barred_until,
                times_barred,
            })
        });
        self.change(|record| record.count(disputed, branch, rival));
    }

    /// Gives back the say that it has lost, once it is proved right or has served its term.
    pub fn restore(&mut self, target: &Chain, heaviest: &Chain) {
        self.overruled.take_if(|block| {
            has_lost(*block, target)
                || target.height() >= block.height.saturating_add(CLEAN_RECORD_BLOCKS)
        });
        self.change(|record| record.restore(target, heaviest));
    }

    fn change(&mut self, change: impl FnOnce(&mut ConflictRecord)) {
        let Some(record) = self.conflicts.as_deref_mut() else { return };
        let before = record.clone();
        change(record);
        self.is_unsaved |= *record != before;
    }
}
