//! When a node holds a [`Round`], and what counts as an answer in it.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::choice::{Choice, Poll};
use super::provider_set::ProviderSet;
use super::roster::Roster;
use super::round::{Decision, Round, Tally};
use super::watch::Watch;
use crate::limits::{ASK_DIRECTLY, HEARTBEAT, MAX_LAG, QUORUM_WAIT};
use crate::sync::tree::distance;
use crate::timing::Alarm;
use crate::{ProviderId, Standing};

/// What a round is to find out, most urgent first. A node holds one round at a time.
#[derive(Clone, PartialEq)]
enum Question {
    /// Where the chain stands, after a start, a wake or a time with no provider.
    Tip,
    /// Whether the providers that are not heard would join a dissent from this branch.
    Dissent(Poll),
    /// Whether the voters that have not signed this block are still there.
    Block(BlockId),
    /// Whether the voters whose heartbeats are overdue are still there.
    Silence,
}

struct Open {
    question: Question,
    /// A statement answers it if it was provably signed at this time or later.
    since: Duration,
    round: Round,
}

pub(super) struct Rounds {
    open: Option<Open>,
    /// A round has found out where the chain stands, and some provider has been heard ever since.
    knows_tip: bool,
    /// The block and the branch that the last such rounds asked about. Neither is asked twice.
    last_block: Option<BlockId>,
    last_branch: Option<Chain>,
}

#[derive(Default)]
pub(super) struct Progress {
    pub ask: ProviderSet,
    pub has_ended: bool,
}

impl Open {
    fn has_answered(&self, now: Duration, watch: &Watch) -> bool {
        let has_spoken = watch.is_heard(now) && watch.heard >= Some(self.since);
        let has_proved = has_spoken && watch.unresolved_since.is_none();
        let is_blamed = watch.blamed.is_some();
        match &self.question {
            // A blamed provider may have been repaired, and be the only one to know the best chain.
            Question::Tip => has_proved || has_spoken && is_blamed,
            Question::Dissent(_) => has_proved || is_blamed,
            Question::Block(block) if watch.is_heard(now) && watch.has_signed(*block) => true,
            Question::Block(_) | Question::Silence => has_proved || is_blamed || watch.is_absent(),
        }
    }

    fn decide(&self, now: Duration, roster: &Roster, target: &Chain) -> Decision {
        let answered = || roster.iter().filter(|(_, watch)| self.has_answered(now, watch));
        let agrees = |(_, watch): &(ProviderId, &Watch)| {
            let is_near = |tip: &Chain| distance(tip, target) <= MAX_LAG;
            watch.unresolved_since.is_none() && watch.tip.as_ref().is_some_and(is_near)
        };
        let is_ahead = |watch: &Watch| {
            let height = watch.latest.as_ref().map(|latest| latest.claim.block.height);
            height > Some(target.height() + MAX_LAG)
        };
        let known = roster.iter().filter(|(_, it)| self.has_answered(now, it) || is_ahead(it));
        let anchored =
            roster.iter().filter(|(_, it)| self.has_answered(now, it) || it.clock(now).is_some());
        let tally = Tally {
            relays_suffice: roster.is_majority(anchored.count()),
            looks_stale: self.question == Question::Tip
                && !roster.is_majority(answered().count())
                && roster.is_majority(known.count()),
            answered: answered().map(|(provider, _)| provider).collect(),
            // The other questions lapse by themselves once enough providers have spoken.
            most_agree: self.question == Question::Tip
                && roster.is_majority(answered().filter(agrees).count()),
            last_signed: roster.iter().filter_map(|(_, watch)| watch.heard).max(),
        };
        self.round.decide(now, tally)
    }
}

impl Rounds {
    /// At a start or a wake no provider's clock is anchored, so only a nonce can get an answer.
    pub fn starting(now: Duration, roster: &Roster) -> Self {
        let round = Round::asked(now, roster.ids().collect());
        let open = Some(Open { question: Question::Tip, since: now, round });
        Self { open, knows_tip: false, last_block: None, last_branch: None }
    }

    pub fn knows_tip(&self) -> bool {
        self.knows_tip
    }

    pub fn is_waiting(&self) -> bool {
        self.open.is_some() || !self.knows_tip
    }

    /// Every provider has had its chance to dissent from this branch.
    pub fn polled(&self) -> Option<&Chain> {
        self.last_branch.as_ref()
    }

    /// Whether the nonces of a start or a wake are too new for any answer to be overdue.
    pub fn has_just_asked(&self, now: Duration, alarm: &mut Alarm) -> bool {
        let asked = self.open.as_ref().and_then(|open| open.round.unanswered_since());
        asked.is_some_and(|at| !alarm.reached(now, at + QUORUM_WAIT))
    }

    pub fn on_visit_failed(&mut self, provider: ProviderId) {
        self.open.iter_mut().for_each(|open| open.round.on_visit_failed(provider));
    }

    /// The node must find out again where the chain stands.
    pub fn forget_tip(&mut self) {
        self.knows_tip = false;
        self.open.take_if(|open| open.question != Question::Tip);
    }

    /// Opens the round that is needed, and takes it as far as it can go. `wanted` is the block that
    /// most voters have reached.
    pub fn advance(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        roster: &mut Roster,
        choice: &Choice,
        wanted: Option<&Chain>,
    ) -> Progress {
        if !roster.is_any_heard(now) {
            self.forget_tip();
        }
        match self.question(now, alarm, roster, choice, wanted) {
            None => self.open = None,
            Some(question) if self.open.as_ref().is_some_and(|it| it.question == question) => {}
            Some(question) => {
                let since = match question {
                    // Relays hold each provider's last heartbeat, and pass on any change at once.
                    Question::Tip | Question::Silence => now.saturating_sub(HEARTBEAT),
                    Question::Dissent(_) | Question::Block(_) => now,
                };
                let round = Round::listening(now, roster.ids().collect());
                self.open = Some(Open { question, since, round });
            }
        }
        let Some(open) = &mut self.open else { return Progress::default() };
        match open.decide(now, roster, &choice.target) {
            Decision::Continue { round, ask, until } => {
                open.round = round;
                alarm.set(until);
                Progress { ask, has_ended: false }
            }
            Decision::End { absent } => {
                absent.iter().for_each(|provider| roster[provider].miss_deadline(open.since));
                match self.open.take().map(|open| open.question) {
                    Some(Question::Tip) => self.knows_tip = true,
                    Some(Question::Dissent(Poll { branch, dissents })) => {
                        // A withdrawn dissent is overruled too, or a liar could stop the node anew
                        // every few blocks. One that most of the roster has joined still holds.
                        for (provider, block) in dissents {
                            roster[provider].record.overrule(block);
                        }
                        self.last_branch = Some(branch);
                    }
                    Some(Question::Block(block)) => self.last_block = Some(block),
                    Some(Question::Silence) | None => {}
                }
                Progress { ask: ProviderSet::default(), has_ended: true }
            }
        }
    }

    /// A provider stays connected to the others and takes no vote, so it only sees its start out.
    pub fn advance_without_asking(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        roster: &Roster,
        target: &Chain,
    ) {
        let Some(open) = &mut self.open else { return self.knows_tip = true };
        match open.decide(now, roster, target) {
            Decision::Continue { round, until, .. } => {
                open.round = round;
                alarm.set(until);
            }
            Decision::End { .. } => (self.open, self.knows_tip) = (None, true),
        }
    }

    /// The question to ask now. An open one stays until it lapses or a more urgent kind comes up.
    fn question(
        &self,
        now: Duration,
        alarm: &mut Alarm,
        roster: &Roster,
        choice: &Choice,
        wanted: Option<&Chain>,
    ) -> Option<Question> {
        let (open, target) = (self.open.as_ref().map(|open| &open.question), &choice.target);
        if !self.knows_tip {
            // With nobody in reach, the round waits for the first provider to be heard.
            return (open.is_some() || roster.is_any_heard(now)).then_some(Question::Tip);
        }
        // This one never lapses, or a liar could restart it for ever by withdrawing its dissent.
        if let Some(Question::Dissent(_)) = open {
            return open.cloned();
        }
        if let Some(poll) = &choice.to_poll {
            return Some(Question::Dissent(poll.clone()));
        }

        let lacks_votes = |block: &BlockId| {
            target.contains(*block) && wanted.is_none_or(|wanted| !wanted.contains(*block))
        };
        let signed = roster.current().filter_map(|watch| target.fork_point(watch.tip.as_ref()?));
        let held_up = signed.map(Chain::id).max().filter(lacks_votes);
        let (mut voters, mut overdue) = (0, 0);
        for watch in roster.voters() {
            let is_overdue = matches!(watch.standing, Standing::Silent | Standing::Unproven)
                || watch.heard.is_none_or(|heard| alarm.reached(now, heard + ASK_DIRECTLY));
            (voters, overdue) = (voters + 1, overdue + usize::from(is_overdue));
        }
        // If the silent could hold the next block up, the node finds out before that block comes.
        let silence_matters = overdue > 0 && (held_up.is_some() || 2 * overdue >= voters);
        match open {
            Some(Question::Block(block)) if lacks_votes(block) => open.cloned(),
            Some(Question::Silence) if silence_matters => open.cloned(),
            _ if held_up.is_some() && held_up != self.last_block => held_up.map(Question::Block),
            _ => silence_matters.then_some(Question::Silence),
        }
    }
}
