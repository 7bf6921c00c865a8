//! One provider's record as a dissenter, which decides what its next dissent counts for.

use kestrel_chain::{BlockId, Chain, Work};

use crate::limits::{CLEAN_RECORD_BLOCKS, DEAD_BRANCH_BLOCKS, DEAD_BRANCH_RATIO, MAX_LAG};
use crate::sync::tree::lead;

#[derive(Default)]
pub(crate) struct Record {
    /// A dissent that work overruled, while the provider was in the minority.
    overruled: Option<BlockId>,
    /// The dissent for which it lost its say altogether, and the height at which that ends.
    barred: Option<(BlockId, u32)>,
    times_barred: u32,
    conflict: Option<Box<Conflict>>,
}

/// The blocks that a node has spent in conflict on this provider's word, across its dissents.
struct Conflict {
    /// The block of the last such dissent.
    disputed: BlockId,
    blocks: u32,
    branch: Gain,
    own_side: Gain,
}

/// The work that one side of a dispute has gained, with no block counted twice.
struct Gain {
    total: Work,
    counted_to: Work,
}

fn no_work() -> Work {
    Work::from_be_bytes([0; 32])
}

impl Gain {
    fn new() -> Self {
        Self { total: no_work(), counted_to: no_work() }
    }

    fn add(&mut self, base: &Chain, tip: &Chain) {
        let from = self.counted_to.max(base.work());
        if tip.work() > from {
            (self.total, self.counted_to) = (self.total + (tip.work() - from), tip.work());
        }
    }
}

/// Whether another block has taken this one's place on `best`.
fn has_lost(block: BlockId, best: &Chain) -> bool {
    best.ancestor(block.height).is_some_and(|other| other.hash() != block.hash)
}

impl Record {
    pub fn is_overruled(&self) -> bool {
        self.overruled.is_some() || self.is_barred()
    }

    /// Whether its dissents count for nothing, even towards a majority.
    pub fn is_barred(&self) -> bool {
        self.barred.is_some()
    }

    pub fn was_overruled_on(&self, block: BlockId) -> bool {
        self.overruled == Some(block)
    }

    /// Whether its dissent from this block counts without a majority.
    pub fn has_say_on(&self, block: BlockId) -> bool {
        self.overruled.is_none_or(|overruled| overruled == block)
    }

    pub fn overrule(&mut self, block: BlockId) {
        self.overruled = Some(block);
    }

    /// Counts the new blocks of `branch` towards the conflict over `disputed`, and bars the provider
    /// if its side is dead. `rival` is the best chain that the dissenters accept.
    pub fn count_conflict(&mut self, disputed: BlockId, branch: &Chain, rival: &Chain) {
        let conflict = self.conflict.get_or_insert_with(|| {
            Box::new(Conflict { disputed, blocks: 0, branch: Gain::new(), own_side: Gain::new() })
        });
        // Blocks from before the node looked count too, or each restart would begin the wait again.
        let in_conflict = lead(branch, rival, DEAD_BRANCH_BLOCKS + MAX_LAG).saturating_sub(MAX_LAG);
        let is_new = |block: &&Chain| block.work() > conflict.branch.counted_to;
        let new = branch.iter().take(in_conflict as usize).take_while(is_new).count() as u32;
        (conflict.disputed, conflict.blocks) = (disputed, conflict.blocks + new);
        if let Some(base) = branch.ancestor(branch.height() - new) {
            conflict.branch.add(base, branch);
        }
        // A dissenter gains nothing by moving along the disputed branch itself.
        if let Some(fork) = rival.fork_point(branch) {
            conflict.own_side.add(fork, rival);
        }
        if conflict.blocks < DEAD_BRANCH_BLOCKS {
            return;
        }
        let alive = (0..DEAD_BRANCH_RATIO).fold(no_work(), |sum, _| sum + conflict.own_side.total);
        if alive < conflict.branch.total {
            let term = CLEAN_RECORD_BLOCKS << self.times_barred.min(10);
            self.barred = Some((disputed, branch.height().saturating_add(term)));
            self.times_barred += 1;
        }
        (conflict.blocks, conflict.branch.total, conflict.own_side.total) =
            (0, no_work(), no_work());
    }

    /// Gives back the say that it has lost, once it is proved right or has served its term.
    pub fn restore(&mut self, target: &Chain, heaviest: &Chain) {
        self.overruled.take_if(|block| {
            has_lost(*block, target)
                || target.height() >= block.height.saturating_add(CLEAN_RECORD_BLOCKS)
        });
        self.barred
            .take_if(|(block, until)| has_lost(*block, heaviest) || target.height() >= *until);
        self.conflict.take_if(|conflict| has_lost(conflict.disputed, heaviest));
    }
}
