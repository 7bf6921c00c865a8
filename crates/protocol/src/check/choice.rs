//! Chooses the branch to follow: the most work, less what dissents hold back.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_poll::ProviderSet;

use super::dissent::narrow;
use super::rival::{Rival, lead_from};
use super::roster::Roster;
use super::vote::is_blocking;
use super::watch::Watch;
use crate::ProviderId;
use crate::limits::{ASK_DIRECTLY, DECISIVE_LEAD, MAX_LAG, MINER_CLOCK_SLACK};
use crate::sync::tree::{Tree, distance};

pub(crate) struct Choice {
    /// The best undisputed header.
    pub target: Chain,
    /// Blocks that a dissent keeps the node off.
    disputed: Vec<BlockId>,
    /// Signed tips that would be the best chain if those dissents were false.
    contested: Vec<Chain>,
    /// Providers with a dissent that work has not settled. They stay current, however far back.
    pub dissenting: Vec<ProviderId>,
    /// The dissents that hold only because their signers are not known for false ones.
    pub minority: Vec<(ProviderId, BlockId)>,
    /// At least half of the voters dissent from a branch that leads by too much to ignore.
    pub conflict: bool,
    /// Work would overrule a dissent from this branch, but providers that are not heard could yet
    /// make the dissenters half of the roster.
    pub to_poll: Option<HeldBranch>,
}

#[derive(Clone, PartialEq)]
pub(crate) struct HeldBranch {
    pub branch: Chain,
    /// The dissents that hold the branch back until the poll ends.
    pub dissents: Vec<(ProviderId, BlockId)>,
}

impl Choice {
    pub fn undisputed(target: Chain) -> Self {
        let (disputed, contested, dissenting, minority) = Default::default();
        Self { target, disputed, contested, dissenting, minority, conflict: false, to_poll: None }
    }

    /// A dissent of any depth can hold until its poll or its conflict ends. The ledger does not go
    /// back meanwhile, or a liar could make it pay for a rollback of that depth.
    pub fn is_unsettled(&self) -> bool {
        self.conflict || self.to_poll.is_some()
    }

    /// Whether a dissent keeps the node off `chain`.
    pub fn disputes(&self, chain: &Chain) -> bool {
        self.disputed.iter().any(|block| chain.contains(*block))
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
    rival: Rival,
    /// Blocks by which the branch leads the dissenter's tip, or the rival if that tip is unknown.
    lead: u32,
}

/// Each provider's dissent from this branch, out of the blocks that `named` gives for it.
fn dissents_from<'a, Blocks: Iterator<Item = BlockId>>(
    branch: &Chain,
    tree: &Tree,
    roster: &'a Roster,
    named: impl Fn(&'a Watch) -> Blocks,
) -> Vec<Dissent> {
    let dissents = roster.iter().filter_map(|(provider, watch)| {
        let blocks = named(watch).filter(|block| branch.contains(*block));
        let block = blocks.min_by_key(|block| (!watch.record.has_say_on(*block), *block))?;
        let kept = watch.noes.as_ref().and_then(|noes| noes.rival_of(block));
        let rival = Rival::find(block, branch, tree.tips().iter().chain(&watch.tip), kept)?;
        let own_work = watch.tip.as_ref().map_or(rival.work, |tip| narrow(tip.work()));
        let lead = lead_from(block, branch, own_work, DECISIVE_LEAD);
        // A short lead stops no node, and work cannot be faked, so a barred provider has that much say.
        let counts = lead <= MAX_LAG || !watch.record.is_barred() || rival.is_alive(branch);
        counts.then_some(Dissent { provider, block, lead, rival })
    });
    dissents.collect()
}

fn dissenters(dissents: &[Dissent]) -> ProviderSet {
    dissents.iter().map(|dissent| dissent.provider).collect()
}

/// Counts the blocks that half of the voters hold back, which may cost them their say. Those that
/// only withhold their votes are counted too, or they could stop a node for good.
pub(super) fn count_conflict(tree: &Tree, roster: &mut Roster, now: Duration) {
    let branch = tree.heaviest();
    let mut dissents = dissents_from(branch, tree, roster, |watch| {
        let lacks = watch.noes.iter().filter(|_| watch.is_absent()).flat_map(|noes| noes.lacks());
        watch.live_dissents(now).chain(watch.inquiry.dissent()).chain(lacks)
    });
    // A silent provider answers for a no that it has said since the node last woke, or liars could speak only
    // to renew theirs. A new block dates a no as a nonce does. Any other may have been withdrawn long ago.
    dissents.retain(|dissent| {
        let watch = &roster[dissent.provider];
        let is_new = branch.ancestor(dissent.block.height).is_some_and(|block| {
            Duration::from_secs(block.header().time.into()) + MINER_CLOCK_SLACK > roster.awake_since
        });
        watch.is_placed(now)
            || watch.tip.is_some() && (is_new || watch.is_absent() && watch.heard.is_some())
    });
    if dissents.is_empty() || !is_blocking(roster, dissenters(&dissents)) {
        return;
    }
    dissents.retain(|dissent| dissent.lead > MAX_LAG);
    for Dissent { provider, block, rival, .. } in dissents {
        roster[provider].record.count_conflict(provider, block, branch, rival);
    }
}

/// Whether the providers that are not heard would make these dissenters half of the roster.
fn could_be_half(dissents: &[Dissent], roster: &Roster, now: Duration) -> bool {
    let unheard = roster.those(|watch| {
        let is_unheard = watch.is_absent() || watch.heard.is_none_or(|at| now >= at + ASK_DIRECTLY);
        is_unheard && !watch.record.is_barred()
    });
    2 * dissenters(dissents).with(unheard).len() >= roster.ids().len()
}

/// Also takes the say from dissenters that work has overruled, and gives it back when due. Every
/// provider has been asked about the blocks of `polled`.
pub(crate) fn choose(
    tree: &Tree,
    roster: &mut Roster,
    applied: &Chain,
    now: Duration,
    polled: Option<&Chain>,
) -> Choice {
    let mut choice = Choice::undisputed(applied.clone());
    let mut candidates: Vec<&Chain> = Vec::new();
    let mut conflict_work = None;
    let mut dissenting = Vec::new();
    for branch in tree.tips() {
        let dissents = dissents_from(branch, tree, roster, |watch| watch.live_dissents(now));
        let against_branch = dissenters(&dissents);
        let half_may_dissent = !dissents.is_empty() && could_be_half(&dissents, roster, now);
        let mut end = branch.height();
        for Dissent { provider, block, lead, .. } in dissents {
            // A dissent from a later block says nothing against this one.
            let is_against = |it: BlockId| it.height <= block.height && branch.contains(it);
            let others = roster.those(|watch| !watch.live_dissents(now).any(is_against));
            let half_dissent = is_blocking(roster, against_branch.without(others));
            // A longer lead is settled as for any dissenter, so no evidence spares the node a round.
            let is_discounted = lead <= MAX_LAG && roster[provider].is_discounted_on(branch);
            let is_placed = roster[provider].is_placed(now);
            let Watch { record, blamed, .. } = &mut roster[provider];
            let has_say = blamed.is_none() && !record.is_barred() && record.has_say_on(block);
            if !half_dissent && (!has_say || is_discounted) {
                // It cuts nothing, and still explains why its signer lacks the block.
                dissenting.extend((lead <= MAX_LAG).then_some((provider, block, branch)));
                continue;
            }
            let is_conflict = half_dissent && lead > MAX_LAG;
            let awaits_poll = half_may_dissent
                && is_placed
                && !record.was_overruled_on(block)
                && polled.is_none_or(|polled| !polled.contains(block));
            let holds = is_conflict || lead <= MAX_LAG || awaits_poll;
            if holds || lead < DECISIVE_LEAD {
                dissenting.push((provider, block, branch));
            }
            if !holds {
                if is_placed {
                    record.overrule(block);
                }
                continue;
            }
            choice.disputed.push(block);
            end = end.min(block.height - 1);
            if is_conflict {
                conflict_work = conflict_work.max(Some(branch.work()));
            } else if lead > MAX_LAG {
                let new = || HeldBranch { branch: branch.clone(), dissents: Vec::new() };
                choice.to_poll.get_or_insert_with(new).dissents.push((provider, block));
            } else if !half_dissent && branch == tree.heaviest() {
                choice.minority.push((provider, block));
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
    let is_contested = |tip: &&Chain| tip.work() >= target.work() && choice.disputes(tip);
    choice.contested = roster.credible_tips(now).filter(is_contested).cloned().collect();
    // A dissent from a block above the target is no excuse for lacking the target itself. Nor is one from a
    // lighter branch, whose lead may stay short for ever.
    let is_excused = |&(provider, block, branch): &(ProviderId, BlockId, &Chain)| {
        let lags = |tip: &Chain| tip != target && target.contains(tip.id());
        branch.work() >= target.work()
            && (target.contains(block) || !roster[provider].tip.as_ref().is_some_and(lags))
    };
    choice.dissenting = dissenting.into_iter().filter(is_excused).map(|(id, ..)| id).collect();
    for provider in roster.ids() {
        roster[provider].record.restore(target, tree.heaviest());
    }
    choice
}
