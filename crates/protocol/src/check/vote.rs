//! Who has a vote, and which block of the target has most of the votes.
//!
//! Time alone takes nobody's vote. A provider loses it by giving it up when it is asked, by being
//! barred, or by missing a round about the very block in question. In that last case it is outvoted only
//! by the answers to one [`RollCall`], and its [no](super::noes) still counts.

use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_poll::ProviderSet;

use super::roll_call::RollCall;
use super::roster::Roster;
use super::watch::Watch;
use crate::limits::MAX_LAG;
use crate::{ProviderId, Standing};

const EVERY_BLOCK: Option<u32> = Some(u32::MAX);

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

/// One provider's position on one block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stance {
    Signed,
    /// It dissents, lacks the block, or has yet to be asked about it.
    Withheld,
    /// It was asked, and has let the round's time pass or has given its vote up.
    Abstains,
}

/// One provider's stances on all the target's blocks.
#[derive(Clone, Copy)]
struct Ballot {
    /// It has signed the blocks up to this height.
    signed: Option<u32>,
    /// It abstains on the blocks up to this height.
    abstains: Option<u32>,
    is_blamed: bool,
}

impl Ballot {
    fn stance(self, height: u32) -> Stance {
        match Some(height) {
            height if height <= self.abstains => Stance::Abstains,
            height if height <= self.signed => Stance::Signed,
            _ => Stance::Withheld,
        }
    }

    /// It abstains on what it has signed, and still withholds the rest.
    fn without_signature(self) -> Self {
        Self { abstains: self.abstains.max(self.signed), ..self }
    }
}

/// The highest block that more providers have signed than withhold, in both [`counts`].
fn highest_winner(ballots: &[Ballot]) -> Option<u32> {
    let wins = |height, with_blamed: bool| {
        let counted = ballots.iter().filter(|ballot| with_blamed || !ballot.is_blamed);
        let count =
            |stance| counted.clone().filter(|ballot| ballot.stance(height) == stance).count();
        count(Stance::Signed) > count(Stance::Withheld)
    };
    // No stance changes between these heights.
    let heights = ballots.iter().flat_map(|ballot| [ballot.signed, ballot.abstains]).flatten();
    heights.fold(None, |best, height| {
        let is_better = Some(height) > best && wins(height, true) && wins(height, false);
        if is_better { Some(height) } else { best }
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

pub(super) struct Outcome {
    /// The highest block that most voters have reached.
    pub winner: Option<Chain>,
    /// A higher block would win, had its backers answered the roll call.
    pub lacks_answers: bool,
}

impl Vote<'_> {
    /// Absent providers may have come back unnoticed, so they count against every block beyond `asked`,
    /// which they were asked about. A block wins either in spite of them, or by the answers to `roll_call`.
    pub fn count(&self, asked: Option<&Chain>, roll_call: &RollCall) -> Outcome {
        let voters = voters(self.roster);
        let ballots = self.ballots(voters, self.height_of(asked));
        let among_all = highest_winner(&ballots);
        let among = |group: ProviderSet| {
            let counted = self.roster.ids().zip(&ballots).map(|(provider, ballot)| {
                if group.contains(provider) { *ballot } else { ballot.without_signature() }
            });
            highest_winner(&Vec::from_iter(counted))
        };
        let mut winner = asked.map_or(among_all, |_| highest_winner(&self.ballots(voters, None)));
        if winner < among_all {
            winner = roll_call.groups().map(among).fold(winner, Option::max);
        }
        let unheld = self.unheld(winner, ProviderSet::default());
        Outcome {
            winner: unheld.and_then(|height| self.target.ancestor(height)).cloned(),
            lacks_answers: winner < among_all,
        }
    }

    /// The voters that are late or behind without a signed dissent, if a higher block would win
    /// without them.
    pub fn laggards_in_the_way(&self) -> ProviderSet {
        let laggards = self.roster.those(|watch| watch.inquiry.question().is_some());
        let voters = voters(self.roster);
        let winner = |waived| {
            self.unheld(highest_winner(&self.ballots(voters.without(waived), EVERY_BLOCK)), waived)
        };
        let matter = !laggards.is_empty() && winner(laggards) > winner(ProviderSet::default());
        if matter { laggards } else { ProviderSet::default() }
    }

    /// The highest block up to `winner` that no provider holds back. One no holds a block that
    /// most of the roster have not signed, until two lie on it. That goes for a dissent too, unless it is discounted.
    fn unheld(&self, winner: Option<u32>, waived: ProviderSet) -> Option<u32> {
        let holders = self.roster.iter().filter(|(provider, watch)| {
            !waived.contains(*provider)
                && watch.blamed.is_none()
                && !(watch.dissents().any(|block| self.target.contains(block))
                    && watch.is_discounted_on(self.target))
        });
        let noes = holders.filter_map(|(_, watch)| watch.no_to(self.target));
        let Some(held) = noes.filter(|height| height + MAX_LAG > self.target.height()).min() else {
            return winner;
        };
        let shown = self.height_of(self.shown);
        let is_free = |block: &&Chain| {
            block.height() < held
                || Some(block.height()) <= shown
                || self.roster.most_have_signed(block.id())
        };
        self.target.ancestor(winner?)?.iter().find(is_free).map(Chain::height)
    }

    fn height_of(&self, chain: Option<&Chain>) -> Option<u32> {
        self.target.fork_point(chain?).map(Chain::height)
    }

    /// The providers that are absent were asked about the blocks up to the height `asked`.
    fn ballots(&self, voters: ProviderSet, asked: Option<u32>) -> Vec<Ballot> {
        let shown = self.height_of(self.shown);
        let ballot = |(provider, watch): (ProviderId, &Watch)| {
            let (signed, abstains) = match voters.contains(provider) {
                true if watch.is_heard(self.now) && watch.tip.is_some() => {
                    (watch.fork_height(self.target), None)
                }
                true => (shown, None),
                false if watch.is_absent() => {
                    let unopposed =
                        watch.no_to(self.target).map_or(EVERY_BLOCK, |no| no.checked_sub(1));
                    (None, asked.min(unopposed).max(shown))
                }
                false => (None, EVERY_BLOCK),
            };
            Ballot { signed, abstains, is_blamed: watch.blamed.is_some() }
        };
        self.roster.iter().map(ballot).collect()
    }
}
