//! The blocks that one provider has said no to.
//!
//! A provider says no by a dissent, or by a statement that lacks a block which another provider had signed
//! by then. Its own later word ends a no. Silence, splits, sleeps and restarts do not, since a block's
//! backers could otherwise wait for one of those.

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::dissent::{is_alive, rival};
use crate::Dissent;
use crate::limits::{DEAD_BRANCH_BLOCKS, KEPT_LACKS, MAX_LAG};
use crate::sync::tree::lead;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noes {
    /// The provider's tip when it said them.
    pub(super) tip: BlockId,
    /// Its clock when it first said just these. No statement from before then replaces them.
    pub(super) time_ms: u64,
    pub(super) dissents: Vec<Dissent>,
    /// The first block that it lacked of each heavier branch, oldest first.
    pub(super) lacks: Vec<BlockId>,
}

impl Noes {
    pub(super) fn is_empty(&self) -> bool {
        self.dissents.is_empty() && self.lacks.is_empty()
    }

    pub(super) fn add_lack(&mut self, block: BlockId) {
        if !self.lacks.contains(&block) {
            self.lacks.drain(..self.lacks.len().saturating_sub(KEPT_LACKS - 1));
            self.lacks.push(block);
        }
    }

    pub(super) fn retain(&mut self, stands: impl Fn(BlockId) -> bool) {
        self.dissents.retain(|dissent| stands(dissent.block()));
        self.lacks.retain(|block| stands(*block));
    }

    pub(super) fn repeats(&self, earlier: &Self) -> bool {
        (self.tip, &self.dissents, &self.lacks) == (earlier.tip, &earlier.dissents, &earlier.lacks)
    }
}

/// Whether a no to this block of `branch`, from a provider at `tip`, has done all that a no can do.
///
/// That is so once the block has won a vote and leads by 3. It is also so where a dissenter that is heard would
/// be barred, or liars could stop a node for good by falling silent.
pub(super) fn is_spent(block: BlockId, tip: Option<&Chain>, branch: &Chain, has_won: bool) -> bool {
    rival(block, tip, branch).is_some_and(|rival| match has_won {
        true => lead(branch, rival, MAX_LAG + 1) > MAX_LAG,
        false => {
            let enough = DEAD_BRANCH_BLOCKS + MAX_LAG;
            lead(branch, rival, enough) == enough && !is_alive(rival, branch)
        }
    })
}
