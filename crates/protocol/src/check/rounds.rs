//! When a node holds a [`Round`], and what counts as an answer in it.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_poll::ProviderSet;

use super::choice::{Choice, HeldBranch};
use super::downtime::OnlineClock;
use super::roll_call::{RollCall, spare};
use super::roster::Roster;
use super::round::{Calls, Decision, Round, Tally};
use super::vote::voters;
use super::watch::Watch;
use crate::limits::{ANSWER_TAKES, ASK_DIRECTLY, HEARTBEAT, LATE_AFTER, MAX_LAG, ROUND_DEADLINE};
use crate::sync::tree::distance;
use crate::timing::Alarm;
use crate::{ProviderId, Standing};

/// What a round is to find out, most urgent first. A node holds one kind at a time.
#[derive(Clone, PartialEq)]
enum Question {
    /// Where the chain stands, after a start, a wake or a time with no provider.
    Tip,
    /// Whether the providers that are not heard would join a dissent from this branch.
    Dissent(HeldBranch),
    /// Whether the providers that have not signed this block are there, be they absent or not.
    Block(BlockId),
    /// Whether the voters whose heartbeats are overdue are still there.
    Silence,
}

struct Open {
    question: Question,
    /// A statement answers it if it was provably signed at this time or later.
    since: Duration,
    round: Round,
    /// The newest signed block that was known when the missing providers were asked.
    covers: Option<Chain>,
    /// The last roll call brought too few answers.
    is_repeat: bool,
}

pub(super) struct Rounds {
    /// Oldest first. Only rounds about blocks overlap, so that no block waits for two deadlines.
    open: Vec<Open>,
    /// A round has found out where the chain stands, and some provider has been heard ever since.
    knows_tip: bool,
    /// When the newest round about the tip began. Every outage that the node notices ends in one.
    online_since: Duration,
    /// The providers that are absent have missed a round that was held after this block was known.
    asked: Option<Chain>,
    /// The roll call of the last round.
    roll_call: RollCall,
    /// It brought too few answers.
    lacks_answers: bool,
    /// The branch that the last round about a dissent asked about. None is asked about twice.
    last_branch: Option<Chain>,
}

#[derive(Default)]
pub(super) struct Progress {
    pub calls: Calls,
    pub has_ended: bool,
}

impl Open {
    fn has_answered(&self, now: Duration, watch: &Watch) -> bool {
        let has_spoken = watch.is_heard(now) && watch.heard >= Some(self.since);
        let has_just_spoken =
            watch.is_heard(now) && watch.heard >= Some(self.since.saturating_sub(LATE_AFTER));
        let has_proved = has_spoken && watch.unresolved_since.is_none();
        match &self.question {
            // A blamed provider may have been repaired, and be the only one to know the best chain.
            Question::Tip => has_proved || has_spoken && watch.blamed.is_some(),
            Question::Dissent(_) => has_proved,
            // A backer that spoke any earlier may have been lost with those that will miss the round.
            Question::Block(block) if has_just_spoken && watch.has_signed(*block) => true,
            Question::Block(_) => has_proved,
            Question::Silence => has_proved || watch.is_absent(),
        }
    }

    /// Whether this provider's signature could count against those that miss the round.
    fn is_backed_by(&self, watch: &Watch) -> bool {
        let has_signed = match &self.question {
            Question::Tip => true,
            Question::Dissent(held) => {
                held.dissents.iter().any(|(_, block)| watch.has_signed(*block))
            }
            Question::Block(block) => watch.has_signed(*block),
            Question::Silence => self.covers.iter().any(|block| watch.has_signed(block.id())),
        };
        has_signed && watch.blamed.is_none() && !watch.is_absent()
    }

    /// Whether the missing providers have been asked since this block was known, or have yet to be.
    fn may_cover(&self, block: BlockId) -> bool {
        self.round.is_listening() || self.covers.as_ref().is_some_and(|it| it.contains(block))
    }

    fn decide(
        &mut self,
        now: Duration,
        roster: &Roster,
        target: &Chain,
        overdue: ProviderSet,
        dials: bool,
        is_held_up: bool,
    ) -> Decision {
        let answered = || roster.iter().filter(|(_, watch)| self.has_answered(now, watch));
        let agrees = |(_, watch): &(ProviderId, &Watch)| {
            let is_near = |tip: &Chain| distance(tip, target) <= MAX_LAG;
            watch.unresolved_since.is_none() && watch.tip.as_ref().is_some_and(is_near)
        };
        let is_ahead = |watch: &Watch| {
            let height = watch.latest.as_ref().map(|latest| latest.claim.block.height);
            height > Some(target.height() + MAX_LAG)
        };
        let known = || roster.those(|watch| self.has_answered(now, watch) || is_ahead(watch)).len();
        let anchored =
            roster.iter().filter(|(_, it)| self.has_answered(now, it) || it.clock(now).is_some());
        let is_about_block = matches!(self.question, Question::Block(_));
        let backers = roster.those(|it| self.has_answered(now, it) && self.is_backed_by(it));
        let opposes = |it: &Watch| self.has_answered(now, it) || it.no_to(target).is_some();
        let opponents = roster.those(opposes).without(backers);
        let tally = Tally {
            backers,
            opponents,
            spared: if self.is_repeat {
                ProviderSet::default()
            } else {
                spare(backers, opponents, self.since)
            },
            needs_roll_call: dials
                && !roster.is_majority(backers.len())
                && (is_held_up || self.question != Question::Silence),
            has_news: self.covers.as_ref() != highest_signed(roster, target),
            overdue,
            dials,
            relays_suffice: roster.is_majority(anchored.count()),
            looks_stale: self.question == Question::Tip
                && !roster.is_majority(answered().count())
                && (roster.is_majority(known()) || known() > 2 * answered().count()),
            answered: answered().map(|(provider, _)| provider).collect(),
            absent: roster.those(|watch| is_about_block && watch.is_absent()),
            blamed: roster.those(|watch| is_about_block && watch.blamed.is_some()),
            // The other questions lapse by themselves once enough providers have spoken.
            most_agree: self.question == Question::Tip
                && roster.is_majority(answered().filter(agrees).count()),
            last_signed: roster.last_signed(),
        };
        self.round.decide(now, tally)
    }
}

/// The highest block of `target` that a current provider has signed.
fn highest_signed<'a>(roster: &Roster, target: &'a Chain) -> Option<&'a Chain> {
    let signed = roster.current().filter_map(|watch| target.fork_point(watch.tip.as_ref()?));
    signed.max_by_key(|block| block.height())
}

impl Rounds {
    /// At a start or a wake no provider's clock is anchored, so only a nonce can get an answer.
    pub fn starting(now: Duration, roster: &Roster) -> Self {
        let round = Round::asked(now, roster.ids().collect());
        let open = vec![Open {
            question: Question::Tip,
            since: now,
            round,
            covers: None,
            is_repeat: false,
        }];
        let (asked, roll_call, last_branch) = Default::default();
        Self {
            open,
            knows_tip: false,
            online_since: now,
            asked,
            roll_call,
            lacks_answers: false,
            last_branch,
        }
    }

    /// Under a new roster the anchors still hold, so relays get the first chance.
    pub fn listening(now: Duration, roster: &Roster) -> Self {
        let mut rounds = Self::starting(now, roster);
        rounds.open[0].round = Round::listening(now, roster.ids().collect());
        rounds.open[0].since = now.saturating_sub(HEARTBEAT);
        rounds
    }

    pub fn knows_tip(&self) -> bool {
        self.knows_tip
    }

    pub fn online_since(&self) -> Duration {
        self.online_since
    }

    /// The same, once some provider has been heard since.
    pub fn proven_online_since(&self) -> Option<Duration> {
        let is_online =
            self.knows_tip || self.open.iter().any(|open| open.round.timer().deadline().is_some());
        is_online.then_some(self.online_since)
    }

    pub fn is_waiting(&self) -> bool {
        !self.open.is_empty() || !self.knows_tip
    }

    /// The absent providers have had their chance to speak against this block and its ancestors.
    pub fn asked(&self) -> Option<&Chain> {
        self.asked.as_ref()
    }

    pub fn roll_call(&self) -> &RollCall {
        &self.roll_call
    }

    /// Higher blocks need another round before they can win without the absent providers. Refusals can end
    /// a round at once, so the next one waits.
    pub fn ask_again_above(&mut self, now: Duration, alarm: &mut Alarm, block: Option<&Chain>) {
        if self.roll_call.left_at().is_none_or(|at| alarm.reached(now, at + ROUND_DEADLINE / 2)) {
            (self.asked, self.lacks_answers) = (block.cloned(), true);
        }
    }

    /// Every provider has had its chance to dissent from this branch.
    pub fn polled(&self) -> Option<&Chain> {
        self.last_branch.as_ref()
    }

    /// Whether the nonces of a start or a wake are too new for any answer to be overdue.
    pub fn has_just_asked(&self, now: Duration, alarm: &mut Alarm) -> bool {
        let asked = self.open.first().and_then(|open| open.round.unanswered_since());
        asked.is_some_and(|at| !alarm.reached(now, at + ANSWER_TAKES))
    }

    pub fn keeps_visits(&self) -> bool {
        self.open.iter().any(|open| open.round.keeps_visits())
    }

    pub fn open_mut(&mut self) -> impl Iterator<Item = &mut Round> {
        self.open.iter_mut().map(|open| &mut open.round)
    }

    /// The node must find out again where the chain stands.
    pub fn forget_tip(&mut self) {
        self.knows_tip = false;
        self.open.retain(|open| open.question == Question::Tip);
    }

    /// Opens the rounds that are needed, and takes them as far as they can go. `wanted` is the block that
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
        let mut questions = self.questions(now, alarm, roster, choice, wanted);
        self.open.retain(|open| questions.contains(&open.question));
        questions.retain(|question| self.open.iter().all(|open| open.question != *question));
        for question in questions {
            let since = match question {
                // Relays hold each provider's last heartbeat, and pass on any change at once.
                Question::Tip | Question::Silence => now.saturating_sub(HEARTBEAT),
                Question::Dissent(_) | Question::Block(_) => now,
            };
            let round = Round::listening(now, roster.ids().collect());
            let covers = highest_signed(roster, &choice.target).cloned();
            self.open.push(Open { question, since, round, covers, is_repeat: self.lacks_answers });
        }
        let mut progress = Progress::default();
        let clock = &mut OnlineClock { now, online_since: self.proven_online_since(), alarm };
        let overdue = roster.those(|watch| !self.knows_tip && watch.is_overdue(clock));
        let is_held_up =
            highest_signed(roster, &choice.target).map(Chain::height) > wanted.map(Chain::height);
        for (place, open) in self.open.iter_mut().enumerate() {
            let decision = open.decide(now, roster, &choice.target, overdue, true, is_held_up);
            let round = &open.round;
            if open.question == Question::Tip {
                self.online_since = round.timer().began();
            }
            match decision {
                Decision::Continue { calls, until } => {
                    // At a start the node learns of blocks only from the first answers.
                    if round.is_calling(now)
                        || open.question == Question::Tip && round.is_young(now)
                    {
                        open.covers = highest_signed(roster, &choice.target).cloned();
                    }
                    alarm.set(until);
                    progress.calls.ask = progress.calls.ask.with(calls.ask);
                    progress.calls.ask_anew = progress.calls.ask_anew.with(calls.ask_anew);
                    progress.calls.line_test = progress.calls.line_test.or(calls.line_test);
                }
                Decision::End { absent } => {
                    self.end(place, roster, absent);
                    return Progress { has_ended: true, ..progress };
                }
            }
        }
        progress
    }

    /// Ends a round, and with it those about earlier blocks.
    fn end(&mut self, place: usize, roster: &mut Roster, absent: ProviderSet) {
        let Open { question, since, covers, mut round, .. } = self.open.remove(place);
        self.open.drain(..place);
        absent.iter().for_each(|provider| roster[provider].miss_deadline(since));
        if question != Question::Silence || !absent.is_empty() {
            self.roll_call = round.roll_call().copied().unwrap_or_default();
            self.lacks_answers = false;
        }
        match question {
            Question::Tip => {
                (self.knows_tip, self.asked) = (true, covers.filter(|_| !absent.is_empty()));
            }
            Question::Dissent(HeldBranch { branch, dissents }) => {
                // A withdrawn dissent is overruled too, or a liar could stop the node anew
                // every few blocks. One that half of the voters have joined still holds.
                for (provider, block) in dissents {
                    roster[provider].record.overrule(block);
                }
                (self.asked, self.last_branch) = (Some(branch.clone()), Some(branch));
            }
            Question::Block(_) => self.asked = covers,
            Question::Silence => {}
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
        let Some(open) = self.open.first_mut() else { return self.knows_tip = true };
        match open.decide(now, roster, target, ProviderSet::default(), false, false) {
            Decision::Continue { until, .. } => alarm.set(until),
            Decision::End { .. } => (self.open, self.knows_tip) = (Vec::new(), true),
        }
    }

    /// The questions to ask now. An open one stays until it lapses or a more urgent kind comes up.
    fn questions(
        &self,
        now: Duration,
        alarm: &mut Alarm,
        roster: &Roster,
        choice: &Choice,
        wanted: Option<&Chain>,
    ) -> Vec<Question> {
        let (open, target) = (self.open.first().map(|open| &open.question), &choice.target);
        if !self.knows_tip {
            // With nobody in reach, the round waits for the first provider to be heard.
            return Vec::from_iter(
                (open.is_some() || roster.is_any_heard(now)).then_some(Question::Tip),
            );
        }
        // This one never lapses, or a liar could restart it for ever by withdrawing its dissent.
        if let Some(Question::Dissent(_)) = open {
            return Vec::from_iter(open.cloned());
        }
        if let Some(poll) = &choice.to_poll {
            return vec![Question::Dissent(poll.clone())];
        }

        let lacks_votes = |block: &BlockId| {
            target.contains(*block) && wanted.is_none_or(|wanted| !wanted.contains(*block))
        };
        let held_up = highest_signed(roster, target).map(Chain::id).filter(lacks_votes);
        let is_new = |block: &BlockId| !self.asked.as_ref().is_some_and(|it| it.contains(*block));
        let (voters, mut overdue) = (voters(roster), 0);
        for watch in voters.iter().map(|provider| &roster[provider]) {
            let is_overdue = matches!(watch.standing, Standing::Silent | Standing::Unproven)
                || watch.blamed.is_some() && watch.owes_header(now)
                || watch.heard.is_none_or(|heard| alarm.reached(now, heard + ASK_DIRECTLY));
            overdue += usize::from(is_overdue);
        }
        // If the silent could hold the next block up, the node finds out before that block comes.
        let silence_matters = overdue > 0 && (held_up.is_some() || 2 * overdue >= voters.len());
        if silence_matters && open == Some(&Question::Silence) {
            return vec![Question::Silence];
        }
        let is_needed =
            |it: &&Open| matches!(&it.question, Question::Block(block) if lacks_votes(block));
        let needed = Vec::from_iter(self.open.iter().filter(is_needed));
        // A node that waits for more blocks than this is unsynced anyway, so it spares the providers.
        let has_room = needed.len() <= MAX_LAG as usize;
        let new = held_up.filter(|block| {
            has_room && is_new(block) && !needed.iter().any(|it| it.may_cover(*block))
        });
        let blocks = needed.iter().map(|it| it.question.clone()).chain(new.map(Question::Block));
        match Vec::from_iter(blocks) {
            blocks if blocks.is_empty() && silence_matters => vec![Question::Silence],
            blocks => blocks,
        }
    }
}
