//! The blocks that one provider has said no to.
//!
//! A provider says no by a dissent, or by a statement that lacks a block which another provider had signed
//! by then. A no belongs to its block, and not to the statement that brought it. An honest provider stops
//! naming a dissent when its own chain is ahead, when its list is full and when it restarts, so only its
//! signature on that block's branch takes the no back. Silence, splits, sleeps and restarts change nothing,
//! since a block's backers could otherwise wait for one of those.

use kestrel_chain::{BlockId, Chain};
use serde::{Deserialize, Serialize};

use super::dissent::narrow;
use super::rival::{Rival, lead_over};
use super::roster::Roster;
use crate::limits::{DEAD_BRANCH_BLOCKS, KEPT_NOES, MAX_LAG};
use crate::sync::tree::Tree;
use crate::{Claim, Dissent, Ground, ProviderId};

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
    /// The best fork that the node has seen without the block. A restart keeps only the ledger's headers.
    #[serde(skip_serializing_if = "Option::is_none")]
    rival: Option<Rival>,
    /// The run of the provider that said it.
    #[serde(skip_serializing_if = "Option::is_none")]
    boot: Option<u32>,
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

    pub(super) fn rival_of(&self, block: BlockId) -> Option<Rival> {
        self.list.iter().find(|no| no.block == block)?.rival
    }

    /// Whether a signature on `tip` would take back a no of another boot than this.
    pub(super) fn contradict_across_boots(&self, tip: &Chain, boot: u32) -> bool {
        self.list.iter().any(|no| no.boot.is_some_and(|it| it != boot) && tip.contains(no.block))
    }

    /// Takes a no from this claim, or one that the node may have lost. A full list gives up its weakest and oldest.
    pub(super) fn add(&mut self, block: BlockId, ground: Option<Ground>, claim: Option<&Claim>) {
        match self.list.iter_mut().find(|no| no.block == block) {
            Some(known) if known.ground >= ground => return,
            Some(known) => known.ground = ground,
            None => {
                let weakest = (0..self.list.len())
                    .min_by_key(|&at| (!self.list[at].is_spent, self.list[at].ground));
                if let Some(at) = weakest.filter(|_| self.list.len() >= KEPT_NOES) {
                    self.list.remove(at);
                }
                let (is_outvoted, majority, is_spent, rival) = Default::default();
                let boot = claim.map(|claim| claim.boot);
                self.list.push(No { block, ground, is_outvoted, majority, is_spent, rival, boot });
            }
        }
        self.time_ms = claim.map_or(0, |claim| claim.time_ms).max(self.time_ms);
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
    pub(super) fn review(
        &mut self,
        tree: &Tree,
        roster: &Roster,
        shown: &Chain,
        is_confirmed: bool,
    ) {
        let won_work = narrow(shown.work()).max(roster.majority_work);
        for No { block, is_outvoted, majority, is_spent: spent, rival: kept, .. } in &mut self.list
        {
            majority.retain(|it| roster[*it].tip.is_none() || roster[*it].has_signed(*block));
            if !roster.is_majority(majority.len()) {
                let signers = roster.signers(*block).with(majority.drain(..).collect());
                if roster.is_majority(signers.len()) {
                    majority.extend(signers.iter());
                }
            }
            *is_outvoted |= is_confirmed && shown.contains(*block);
            *spent = false;
            if let Some(branch) = tree.tips().iter().find(|tip| tip.contains(*block))
                && let Some(rival) = Rival::find(*block, branch, tree.tips(), *kept)
            {
                let has_won = *is_outvoted || !majority.is_empty();
                // A tie's losers can name only its winner, so disputed blocks above that must not end their noes.
                let is_disputed =
                    || roster.iter().any(|(_, it)| it.no_to(branch) > Some(block.height));
                let won = if rival.is_fork() && is_disputed() {
                    up_to(branch, won_work)
                } else {
                    Some(branch)
                };
                *spent = is_spent(branch, rival, won.filter(|_| has_won));
                // A rival that is ahead becomes the ledger's chain, and need not change the record at each block.
                let work = rival.work.min(narrow(branch.work())).max(kept.map_or(0, |it| it.work));
                *kept = Some(Rival { work, ..rival }).filter(|it| it.is_fork());
            }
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

/// Whether a no to a block of `branch` has done all that a no can do.
///
/// That is so once the part of the branch that counts as `won` leads by 3. It is also so where a dissenter that is
/// heard would be barred, or liars could stop a node for good by falling silent.
fn is_spent(branch: &Chain, rival: Rival, won: Option<&Chain>) -> bool {
    let enough = DEAD_BRANCH_BLOCKS + MAX_LAG;
    won.is_some_and(|won| lead_over(won, rival.work, MAX_LAG + 1) > MAX_LAG)
        || lead_over(branch, rival.work, enough) == enough && !rival.is_alive(branch)
}

/// The highest block of `branch` that has no more than this work.
fn up_to(mut branch: &Chain, work: u128) -> Option<&Chain> {
    let is_above = |block: &&Chain| narrow(block.work()) > work;
    if !is_above(&branch) {
        return Some(branch);
    }
    for step in (0..u32::BITS).rev().map(|power| 1 << power) {
        let lower = branch.height().checked_sub(step).and_then(|height| branch.ancestor(height));
        branch = lower.filter(is_above).unwrap_or(branch);
    }
    branch.parent()
}
