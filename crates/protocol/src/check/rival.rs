//! The other side of a dispute. Every rule that asks whether that side is dead asks here.

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::dissent::narrow;
use crate::limits::DEAD_BRANCH_RATIO;

/// The best chain without a disputed block, whoever has signed it, since a silent dissenter may have followed it.
/// It holds only work, so it can outlast that chain's headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rival {
    pub work: u128,
    /// The work that it shares with the disputed branch.
    pub shared: u128,
}

/// How many of a branch's newest blocks have more than this work, up to `cap`.
pub(super) fn lead_over(branch: &Chain, work: u128, cap: u32) -> u32 {
    branch.iter().take(cap as usize).take_while(|block| narrow(block.work()) > work).count() as u32
}

/// The same over a dissenter from `block`, which is on `branch`. One that is merely behind does not add to the lead.
pub(super) fn lead_from(block: BlockId, branch: &Chain, work: u128, cap: u32) -> u32 {
    lead_over(branch, work, cap.min(branch.height() + 1 - block.height))
}

impl Rival {
    /// The best of `tips`, the block's parent, and the one that the node has `kept`. `None` unless `branch` has
    /// the block.
    pub fn find<'a>(
        block: BlockId,
        branch: &'a Chain,
        tips: impl IntoIterator<Item = &'a Chain>,
        kept: Option<Self>,
    ) -> Option<Self> {
        let parent = branch.ancestor(block.height).filter(|it| it.id() == block)?.parent()?;
        let others = tips.into_iter().filter(|tip| !tip.contains(block));
        let best = others.chain([parent]).max_by_key(|chain| chain.work())?;
        // In a long dispute the fork point leaves memory. It is no higher than the parent.
        let fork = best.fork_point(parent).unwrap_or(parent);
        let found = Self { work: narrow(best.work()), shared: narrow(fork.work()) };
        Some(kept.filter(|kept| kept.work > found.work).unwrap_or(found))
    }

    /// Whether it has any block of its own.
    pub fn is_fork(self) -> bool {
        self.work > self.shared
    }

    /// Whether miners build it too, with enough work since it left `branch` to count as alive.
    pub fn is_alive(self, branch: &Chain) -> bool {
        let gain = |work: u128| work.saturating_sub(self.shared);
        gain(self.work).saturating_mul(DEAD_BRANCH_RATIO) >= gain(narrow(branch.work()))
    }
}
