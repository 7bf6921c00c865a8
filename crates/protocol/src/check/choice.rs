//! Chooses the branch to follow: the most work, less what dissents hold back.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::roster::Roster;
use crate::ProviderId;
use crate::limits::{CLEAN_RECORD_BLOCKS, DECISIVE_LEAD, MAX_LAG};
use crate::sync::tree::{Tree, distance, lead};

pub(crate) struct Choice {
    /// The best undisputed header.
    pub target: Chain,
    /// Blocks that a dissent keeps the node off.
    pub disputed: Vec<BlockId>,
    /// Signed tips that would be the best chain if those dissents were false.
    contested: Vec<Chain>,
    /// Providers with a dissent that work has not settled. They stay current, however far back.
    pub dissenting: Vec<ProviderId>,
    /// Most of the roster dissents from a branch that leads by too much to ignore.
    pub conflict: bool,
}

impl Choice {
    pub fn undisputed(target: Chain) -> Self {
        let (disputed, contested, dissenting) = Default::default();
        Self { target, disputed, contested, dissenting, conflict: false }
    }

    /// How far `chain` is from the best chain, whichever side of a dispute is right.
    pub fn lag(&self, chain: &Chain) -> u32 {
        let bests = self.contested.iter();
        bests.fold(distance(chain, &self.target), |most, best| most.max(distance(chain, best)))
    }
}

struct Dissent {
    provider: ProviderId,
    block: BlockId,
    /// Blocks by which the branch leads the dissenter's own.
    lead: u32,
}

/// The dissents from this branch, of providers that have a say on it.
fn dissents_from(branch: &Chain, roster: &Roster, now: Duration) -> Vec<Dissent> {
    let credible = roster.iter().filter(|(_, watch)| watch.is_heard(now) && watch.blamed.is_none());
    let dissents = credible.filter_map(|(provider, watch)| {
        let has_say = |block: &BlockId| watch.overruled.is_none_or(|overruled| overruled == *block);
        let block =
            watch.dissents().filter(has_say).filter(|block| branch.contains(*block)).min()?;
        // A dissenter that is merely behind does not add to the lead of the block that it disputes.
        let parent = branch.ancestor(block.height)?.parent()?;
        let rival = watch.tip.iter().chain([parent]).max_by_key(|chain| chain.work())?;
        Some(Dissent { provider, block, lead: lead(branch, rival, DECISIVE_LEAD) })
    });
    dissents.collect()
}

/// Also takes the say from dissenters that work has overruled, and gives it back when due.
pub(crate) fn choose(tree: &Tree, roster: &mut Roster, applied: &Chain, now: Duration) -> Choice {
    let mut choice = Choice::undisputed(applied.clone());
    let mut candidates: Vec<&Chain> = Vec::new();
    let mut conflict_work = None;
    let mut dissenting = Vec::new();
    for branch in tree.tips() {
        let dissents = dissents_from(branch, roster, now);
        let unsettled = dissents.iter().filter(|dissent| dissent.lead < DECISIVE_LEAD).count();
        let most_dissent = 2 * unsettled > roster.len();
        let mut end = branch.height();
        for Dissent { provider, block, lead } in dissents {
            if lead < DECISIVE_LEAD {
                dissenting.push((provider, block));
            }
            if lead <= MAX_LAG || most_dissent && lead < DECISIVE_LEAD {
                choice.disputed.push(block);
                end = end.min(block.height - 1);
                if lead > MAX_LAG {
                    conflict_work = conflict_work.max(Some(branch.work()));
                }
            } else {
                roster[provider].overruled = Some(block);
            }
        }
        candidates.extend(branch.ancestor(end));
    }
    // A block that is held back on a light branch may be overruled on a heavier one.
    let most_work = candidates.iter().map(|candidate| candidate.work()).max();
    candidates.retain(|candidate| Some(candidate.work()) == most_work);
    if candidates.len() > 1 {
        candidates.sort_by_cached_key(|candidate| {
            let signers = roster.credible_tips(now).filter(|tip| tip.contains(candidate.id()));
            (signers.count(), candidate.contains(applied.id()), candidate.hash())
        });
    }
    choice.target = candidates.pop().unwrap_or(applied).clone();
    choice.disputed.retain(|block| !choice.target.contains(*block));
    choice.conflict = conflict_work > Some(choice.target.work());

    let target = &choice.target;
    let is_contested = |tip: &&Chain| {
        tip.work() >= target.work() && choice.disputed.iter().any(|block| tip.contains(*block))
    };
    choice.contested = roster.credible_tips(now).filter(is_contested).cloned().collect();
    // A dissent from a block above the target is no excuse for lacking the target itself.
    let is_excused = |&(provider, block): &(ProviderId, BlockId)| {
        let lags = |tip: &Chain| tip != target && target.contains(tip.id());
        target.contains(block) || !roster[provider].tip.as_ref().is_some_and(lags)
    };
    choice.dissenting = dissenting.into_iter().filter(is_excused).map(|(id, _)| id).collect();
    for provider in roster.ids() {
        roster[provider].overruled.take_if(|block| {
            let branch_won = target.ancestor(block.height).is_some_and(|b| b.hash() != block.hash);
            branch_won || target.height() >= block.height.saturating_add(CLEAN_RECORD_BLOCKS)
        });
    }
    choice
}
