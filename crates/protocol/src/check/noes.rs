//! The blocks that one provider has said no to.
//!
//! A provider says no by a dissent, or by a statement that lacks a block which another provider had signed
//! by then. A no belongs to its block, and not to the statement that brought it. An honest provider stops
//! naming a dissent when its own chain is ahead, when its list is full and when it restarts, so only its
//! signature on that block's branch takes the no back. Silence, splits, sleeps and restarts change nothing,
//! since a block's backers could otherwise wait for one of those.

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::dissent::{is_alive, rival};
use super::roster::Roster;
use crate::limits::{DEAD_BRANCH_BLOCKS, KEPT_NOES, MAX_LAG};
use crate::sync::tree::{Tree, lead};
use crate::{Dissent, Ground, ProviderId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noes {
    /// The provider's clock at the newest of them. No statement from before then takes one back.
    pub(super) time_ms: u64,
    /// Oldest first.
    list: Vec<No>,
    /// The node may have heard more of them, and has lost its record of those, by this Unix time.
    pub(super) lost_by: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct No {
    block: BlockId,
    /// `None` if the provider has only lacked the block.
    ground: Option<Ground>,
    /// The node has confirmed the block in spite of it. A dissent that cuts the block off undoes that.
    is_outvoted: bool,
    /// The block's signers, while those that are not known to have left it are most of the roster.
    majority: Vec<ProviderId>,
    /// It has done all that a no can do. It is kept, so that a relayed copy of it is no news.
    is_spent: bool,
}

impl Noes {
    pub(super) fn is_empty(&self) -> bool {
        self.list.is_empty() && self.lost_by.is_none()
    }

    fn standing(&self) -> impl Iterator<Item = &No> {
        self.list.iter().filter(|no| !no.is_spent)
    }

    pub(super) fn blocks(&self) -> impl Iterator<Item = BlockId> {
        self.standing().map(|no| no.block)
    }

    pub(super) fn dissents(&self) -> impl Iterator<Item = Dissent> {
        self.standing().filter_map(|no| Some(Dissent::new(no.block, no.ground?)))
    }

    pub(super) fn lacks(&self) -> impl Iterator<Item = BlockId> {
        self.standing().filter(|no| no.ground.is_none()).map(|no| no.block)
    }

    /// Takes a no from a statement of this time. A full list gives up its weakest and oldest.
    pub(super) fn add(&mut self, block: BlockId, ground: Option<Ground>, time_ms: u64) {
        match self.list.iter_mut().find(|no| no.block == block) {
            Some(known) if known.ground >= ground => return,
            Some(known) => known.ground = ground,
            None => {
                let weakest = (0..self.list.len())
                    .min_by_key(|&at| (!self.list[at].is_spent, self.list[at].ground));
                if let Some(at) = weakest.filter(|_| self.list.len() >= KEPT_NOES) {
                    self.list.remove(at);
                }
                let (is_outvoted, majority, is_spent) = Default::default();
                self.list.push(No { block, ground, is_outvoted, majority, is_spent });
            }
        }
        self.time_ms = time_ms.max(self.time_ms);
    }

    /// The provider signs `tip`.
    pub(super) fn take_back(&mut self, tip: &Chain) {
        self.list.retain(|no| !tip.contains(no.block));
    }

    /// The provider was asked about a block that it lacks, and has answered that it does not dissent.
    pub(super) fn waive_lacks(&mut self) {
        self.list.retain(|no| no.ground.is_some());
    }

    /// Notes which of the blocks have won, and works out which noes are spent.
    pub(super) fn review(&mut self, tree: &Tree, roster: &Roster, confirmed: Option<&Chain>) {
        for No { block, is_outvoted, majority, is_spent: spent, .. } in &mut self.list {
            majority.retain(|it| roster[*it].tip.is_none() || roster[*it].has_signed(*block));
            if !roster.is_majority(majority.len()) {
                let signers = roster.signers(*block).with(majority.drain(..).collect());
                if roster.is_majority(signers.len()) {
                    majority.extend(signers.iter());
                }
            }
            *is_outvoted |= confirmed.is_some_and(|it| it.contains(*block));
            *spent = is_spent(*block, *is_outvoted || !majority.is_empty(), tree);
        }
    }

    /// The blocks for which `is_cut` holds must win the vote again.
    pub(super) fn reopen(&mut self, is_cut: impl Fn(BlockId) -> bool) {
        for no in &mut self.list {
            no.is_outvoted = no.is_outvoted && !is_cut(no.block);
        }
    }

    pub(super) fn renumber(&mut self, keep: impl Fn(&mut ProviderId) -> bool) {
        self.list.iter_mut().for_each(|no| no.majority.retain_mut(&keep));
    }
}

/// Whether a no to this block has done all that a no can do.
///
/// That is so once the block has won and leads by 3. It is also so where a dissenter that is heard would
/// be barred, or liars could stop a node for good by falling silent. The lead is over the best chain without
/// the block, since a silent provider may have followed that.
fn is_spent(block: BlockId, has_won: bool, tree: &Tree) -> bool {
    let heaviest = |with_block| tree.tips().iter().find(|tip| tip.contains(block) == with_block);
    let Some(branch) = heaviest(true) else { return false };
    rival(block, heaviest(false), branch).is_some_and(|rival| match has_won {
        true => lead(branch, rival, MAX_LAG + 1) > MAX_LAG,
        false => {
            let enough = DEAD_BRANCH_BLOCKS + MAX_LAG;
            lead(branch, rival, enough) == enough && !is_alive(rival, branch)
        }
    })
}
