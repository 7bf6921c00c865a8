//! Who has a vote, and which block of the target has most of the votes.
//!
//! Time alone takes nobody's vote. A provider loses it by giving it up when it is asked, by being
//! barred, or by missing a round about the very block in question.

use std::time::Duration;

use kestrel_chain::Chain;

use super::provider_set::ProviderSet;
use super::roster::Roster;
use super::watch::Watch;
use crate::Standing;

/// The providers that have a vote whenever they are in reach.
fn enfranchised(roster: &Roster) -> ProviderSet {
    let pacemaker = roster.pacemaker();
    roster.those(|watch| {
        let lags = watch.standing != Standing::Silent && watch.pace != Standing::Current;
        let has_lost_vote = watch.inquiry.has_waived() || lags && watch.record.is_barred();
        watch.standing == pacemaker || !has_lost_vote
    })
}

pub(super) fn voters(roster: &Roster) -> ProviderSet {
    enfranchised(roster).without(roster.those(Watch::is_absent))
}

/// The voters are counted with the blamed ones and without, and a block must win both counts. A
/// blamed provider may have been repaired, so it can hold a block back, but cannot carry one.
fn counts(roster: &Roster, voters: ProviderSet) -> [ProviderSet; 2] {
    [voters, voters.without(roster.those(|watch| watch.blamed.is_some()))]
}

/// Whether these dissenters are at least half of the voters, so that no block can outvote them.
pub(super) fn is_blocking(roster: &Roster, dissenters: ProviderSet) -> bool {
    counts(roster, voters(roster).with(dissenters)).into_iter().any(|voters| {
        let others = voters.without(dissenters);
        !voters.is_empty() && 2 * others.len() <= voters.len()
    })
}

/// One count of the votes on the target's blocks.
pub(super) struct Vote<'a> {
    pub now: Duration,
    pub roster: &'a Roster,
    pub target: &'a Chain,
    /// The block that has won a vote already. A provider that is not heard votes for nothing else.
    pub shown: Option<&'a Chain>,
}

impl<'a> Vote<'a> {
    /// The highest block that most voters have reached. Absent providers may have come back
    /// unnoticed, so they count against every block beyond `asked`, which they were asked about.
    pub fn winner(&self, asked: Option<&Chain>) -> Option<&'a Chain> {
        let (roster, voters) = (self.roster, voters(self.roster));
        let mut height = self.reached_by_most(voters)?;
        let unheard = roster.those(|watch| watch.is_away(self.now));
        if !unheard.is_empty() {
            let asked = asked.and_then(|asked| self.target.fork_point(asked)).map(Chain::height);
            height = height.min(self.reached_by_most(voters.with(unheard)).max(asked)?);
        }
        self.target.ancestor(height)
    }

    /// The voters that are late or behind without a signed dissent, if a higher block would win
    /// without them.
    pub fn laggards_in_the_way(&self) -> ProviderSet {
        let laggards = self.roster.those(|watch| watch.inquiry.question().is_some());
        let voters = voters(self.roster);
        let matter = !laggards.is_empty()
            && self.reached_by_most(voters.without(laggards)) > self.reached_by_most(voters);
        if matter { laggards } else { ProviderSet::default() }
    }

    fn reached_by_most(&self, voters: ProviderSet) -> Option<u32> {
        let vote = |provider| {
            let watch: &Watch = &self.roster[provider];
            let tip = watch.tip.as_ref().filter(|_| watch.is_heard(self.now) && !watch.is_absent());
            self.target.fork_point(tip.or(self.shown)?).map(Chain::height)
        };
        let median = |voters: ProviderSet| {
            let mut votes: Vec<Option<u32>> = voters.iter().map(vote).collect();
            votes.sort_unstable_by_key(|vote| std::cmp::Reverse(*vote));
            votes.get(votes.len() / 2).copied()?
        };
        let [all, unblamed] = counts(self.roster, voters);
        if all == unblamed { median(all) } else { median(all).min(median(unblamed)) }
    }
}
