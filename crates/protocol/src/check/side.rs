//! The other side of a dispute, and the measures of work that compare it with a branch.

use kestrel_chain::{BlockId, Chain, Work};
use serde::{Deserialize, Serialize};

/// The best known chain without the first block that a provider lacks, whoever has signed it, since a silent
/// provider may have followed it. It holds only work, so it can outlast that chain's headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Side {
    pub work: u128,
    /// The work that it shares with the disputed branch.
    pub shared: u128,
}

/// Bitcoin's whole chain has about 2^96.
pub fn narrow(work: Work) -> u128 {
    let bytes = work.to_be_bytes();
    match bytes.split_last_chunk() {
        Some((high, low)) if high.iter().all(|byte| *byte == 0) => u128::from_be_bytes(*low),
        _ => u128::MAX,
    }
}

/// How many of a branch's newest blocks have more than this work, up to `cap`.
pub(super) fn lead_over(branch: &Chain, work: u128, cap: u32) -> u32 {
    branch.iter().take(cap as usize).take_while(|block| narrow(block.work()) > work).count() as u32
}

/// The same over a dissenter from `block`, which is on `branch`. One that is merely behind does not add to the lead.
pub(super) fn lead_from(block: BlockId, branch: &Chain, work: u128, cap: u32) -> u32 {
    lead_over(branch, work, cap.min(branch.height() + 1 - block.height))
}

impl Side {
    /// The side of a provider that stands still at this block.
    pub(super) fn at(block: &Chain) -> Self {
        Self { work: narrow(block.work()), shared: narrow(block.work()) }
    }

    /// The best of `tips`, the parent of `lacked`, and the side that the node has `kept`.
    pub(super) fn find<'a>(
        lacked: &'a Chain,
        tips: impl IntoIterator<Item = &'a Chain>,
        kept: Option<Self>,
    ) -> Option<Self> {
        let parent = lacked.parent()?;
        let others = tips.into_iter().filter(|tip| !tip.contains(lacked.id()));
        let best = others.chain([parent]).max_by_key(|chain| chain.work())?;
        // In a long dispute the fork point leaves memory. It is no higher than the parent.
        let fork = best.fork_point(parent).unwrap_or(parent);
        let found = Self { work: narrow(best.work()), shared: narrow(fork.work()) };
        Some(kept.filter(|kept| kept.work > found.work).unwrap_or(found))
    }

    /// Whether `branch` has gained over `ratio` times as much work since the two parted.
    pub(super) fn is_dead(self, branch: &Chain, ratio: u128) -> bool {
        let gain = |work: u128| work.saturating_sub(self.shared);
        gain(self.work).saturating_mul(ratio) < gain(narrow(branch.work()))
    }
}
