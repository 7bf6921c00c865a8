//! Chooses the branch that the ledger follows: the most work, less what dissents hold back.

use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_poll::ProviderSet;

use super::roster::Roster;
use super::side::{lead_from, narrow};
use super::verdict::Verdict;
use crate::Ground;
use crate::limits::DECISIVE_LEAD;
use crate::sync::tree::{Tree, distance};

pub(crate) struct Choice {
    pub target: Chain,
    /// Signed tips that would be the best chain if the dissents that hold were false.
    contested: Vec<Chain>,
    /// Those of them that no provider rejects. Its opponents only lack such a chain, and may well be the stuck ones.
    unrejected: Vec<Chain>,
    /// Providers with a dissent that work has not settled. They stay current, however far back.
    pub dissenting: ProviderSet,
}

impl Choice {
    pub fn undisputed(target: Chain) -> Self {
        let (contested, unrejected, dissenting) = Default::default();
        Self { target, contested, unrejected, dissenting }
    }

    /// `shown` is the block that the node has confirmed, if there is one.
    pub fn new(
        now: Duration,
        tree: &Tree,
        roster: &Roster,
        verdict: &Verdict,
        applied: &Chain,
        shown: Option<&Chain>,
    ) -> Self {
        let cut = |chain: &Chain| {
            let held = verdict.holds.iter().map(|it| it.block).filter(|it| chain.contains(*it));
            held.map(|block| block.height.saturating_sub(1)).min()
        };
        let ends = tree.tips().iter().filter_map(|it| it.ancestor(cut(it).unwrap_or(it.height())));
        let most_work = ends.clone().map(Chain::work).max();
        let chosen = verdict.chosen.as_ref();
        let heaviest = ends.filter(|end| Some(end.work()) == most_work).max_by_key(|end| {
            let signers = roster.credible_tips(now).filter(|tip| tip.contains(end.id()));
            let is_chosen = chosen.is_some_and(|it| end.contains(it.id()));
            (is_chosen, signers.count(), end.contains(applied.id()), end.hash())
        });
        let heaviest = heaviest.unwrap_or(applied);
        // A block must be replayed before it can be shown, although a heavier one has yet to pass.
        let is_needed = |block: &&Chain| {
            verdict.is_near
                && !heaviest.contains(block.id())
                && !shown.is_some_and(|shown| shown.contains(block.id()))
        };
        let target = chosen.filter(is_needed).unwrap_or(heaviest);

        let is_contested = |tip: &&Chain| tip.work() >= target.work() && cut(tip).is_some();
        let contested = Vec::from_iter(roster.credible_tips(now).filter(is_contested).cloned());
        let dissents = || roster.iter().flat_map(|(_, watch)| watch.named_dissents());
        let is_rejected = |tip: &Chain| {
            dissents().any(|it| it.ground == Ground::Rejected && tip.contains(it.block()))
        };
        let unrejected = contested.iter().filter(|tip| !is_rejected(tip)).cloned().collect();
        // A dissent from a block above the target is no excuse for lacking the target itself. Nor is one from a
        // lighter branch, whose lead may stay short for ever.
        let dissenting = roster.iter().filter(|&(provider, watch)| {
            let Some(tip) = &watch.tip else { return false };
            let lags = tip != target && target.contains(tip.id());
            watch.dissents().filter(|block| !lags || target.contains(*block)).any(|block| {
                let holds =
                    verdict.holds.iter().any(|it| (it.provider, it.block) == (provider, block));
                let branches = tree.tips().iter().filter(|it| it.work() >= target.work());
                branches.filter(|it| it.contains(block)).any(|branch| {
                    holds
                        || lead_from(block, branch, narrow(tip.work()), DECISIVE_LEAD)
                            < DECISIVE_LEAD
                })
            })
        });
        let dissenting = dissenting.map(|(provider, _)| provider).collect();
        Self { target: target.clone(), contested, unrejected, dissenting }
    }

    /// How far `chain` is from the best chain, whichever side of a dispute is right. One that has the
    /// target's work, and that nobody rejects, may be the best chain itself.
    pub fn lag(&self, chain: &Chain) -> u32 {
        if self.unrejected.contains(chain) {
            return 0;
        }
        let bests = self.contested.iter();
        bests.fold(distance(chain, &self.target), |most, best| most.max(distance(chain, best)))
    }
}
