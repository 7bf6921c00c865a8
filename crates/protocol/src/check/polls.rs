//! When a node holds a poll, and what counts as an answer in it. A [`Round`] times each.

use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_poll::ProviderSet;

use super::dossier::Dossier;
use super::downtime::OnlineClock;
use super::echoes::Echoes;
use super::roll_call::RollCall;
use super::roster::Roster;
use super::round::{Calls, Decision, Round, Tally};
use super::schedule::Schedule;
use super::unproven;
use super::verdict::{Ballots, Verdict};
use super::watch::Watch;
use crate::ProviderId;
use crate::limits::{
    ANSWER_TAKES, HEADERS_TIMEOUT, HEARTBEAT, LATE_AFTER, MAX_LAG, SLOW_DIAL, UNBROKEN_GAP,
};
use crate::sync::tree::distance;
use crate::timing::Alarm;

/// How long relays get to bring more backers, or any provider's word without the block.
const MORE_WORD_TAKES: Duration = Duration::from_millis(500);

struct Poll {
    /// The block that it is about, and its backers when it opened. `None` in a tip round, which finds out where
    /// the chain stands after a start, a wake or a time with no provider.
    subject: Option<(Chain, ProviderSet)>,
    /// A statement answers it if it was provably signed at this time or later.
    since: Duration,
    round: Round,
    /// Until when each provider that has spoken with an unknown tip may still prove it. Each gets that time once.
    proving: Vec<(ProviderId, Duration)>,
    /// If it has taken the place of a poll with late dials, the backers whose [echoes](super::echoes) were flowing.
    echoing: Option<ProviderSet>,
}

pub(super) struct Polls {
    /// Oldest first. Only blocks' polls overlap, so that no block waits for two deadlines.
    open: Vec<Poll>,
    /// A tip round has ended, and some provider has been heard ever since.
    knows_tip: bool,
    /// When the newest tip round began. Every outage that the node notices ends in one.
    online_since: Duration,
    schedule: Schedule,
    echoes: Echoes,
}

/// What a review has found so far.
pub(super) struct Situation<'a> {
    pub now: Duration,
    pub roster: &'a Roster,
    pub dossier: Dossier<'a>,
    pub verdict: &'a Verdict,
    pub target: &'a Chain,
}

#[derive(Default)]
pub(super) struct Progress {
    pub calls: Calls,
    pub closed: Option<Closed>,
}

pub(super) struct Closed {
    pub ballots: Ballots,
    /// They have signed nothing since the time `since`.
    pub absent: ProviderSet,
    pub since: Duration,
}

impl Situation<'_> {
    fn wins(&self, block: &Chain, ballots: &Ballots) -> bool {
        let won = self.dossier.verdict(self.roster, Some(ballots)).won;
        won.is_some_and(|won| won.contains(block.id()))
    }
}

impl Poll {
    fn new(subject: Option<(Chain, ProviderSet)>, since: Duration, round: Round) -> Self {
        Self { subject, since, round, proving: Vec::new(), echoing: None }
    }

    fn about(block: &Chain, at: &Situation) -> Self {
        let subject = (block.clone(), at.roster.signers(block.id()));
        Self::new(Some(subject), at.now, Round::listening(at.now, at.roster.ids().collect()))
    }

    fn has_spoken(&self, now: Duration, watch: &Watch) -> bool {
        watch.is_heard(now) && watch.heard >= Some(self.since)
    }

    fn has_answered(&self, now: Duration, watch: &Watch) -> bool {
        // A blamed provider may have been repaired, and be the only one to know the best chain.
        let needs_no_proof = self.subject.is_none() && watch.blamed.is_some();
        self.has_spoken(now, watch) && (watch.unresolved_since.is_none() || needs_no_proof)
    }

    /// The providers whose headers may be on their way, and until when.
    fn proving(&self, now: Duration) -> impl Iterator<Item = (ProviderId, Duration)> {
        let answered = self.round.answered();
        self.proving
            .iter()
            .copied()
            .filter(move |(id, until)| now < *until && !answered.contains(*id))
    }

    fn ballots(&self, now: Duration, dossier: &Dossier) -> Ballots {
        let answers =
            self.round.first_sending().into_iter().flat_map(|it| it.answers(dossier.tree));
        let proving = self.proving(now).map(|(provider, _)| provider).collect();
        Ballots { answers: answers.collect(), spoke: self.round.answered().with(proving) }
    }

    /// Whether `block` would win if the poll closed now.
    fn wins(&self, block: &Chain, at: &Situation) -> bool {
        at.wins(block, &self.ballots(at.now, &at.dossier))
    }

    /// The backers whose echoes it needs.
    fn wants_echoes(&self, at: &Situation) -> ProviderSet {
        let Some((block, _)) = &self.subject else { return ProviderSet::default() };
        if let Some(echoing) = self.echoing {
            return echoing;
        }
        let answers = self.ballots(at.now, &at.dossier).answers.into_iter();
        let late = answers.filter(|it| it.is_late && it.tip.contains(block.id()));
        let late = ProviderSet::from_iter(late.map(|it| it.provider));
        if late.is_empty() || self.wins(block, at) { ProviderSet::default() } else { late }
    }

    /// Whether every echo that it needs has left.
    fn has_sent_echoes(&self, now: Duration) -> bool {
        let left_at = self.round.first_sending().and_then(RollCall::left_at);
        self.echoing.is_some() && left_at.is_some_and(|it| now > it + UNBROKEN_GAP)
    }

    /// The poll that takes its place, if its block would win with these backers and can't without.
    fn with_echoes(&self, flowing: ProviderSet, at: &Situation) -> Option<Self> {
        let is_first = self.echoing.is_none() && !flowing.is_empty();
        let (block, _) = self.subject.as_ref().filter(|_| is_first)?;
        let mut ballots = self.ballots(at.now, &at.dossier);
        ballots.answers.iter_mut().for_each(|it| it.is_late &= !flowing.contains(it.provider));
        let is_better = at.wins(block, &ballots) && !self.wins(block, at);
        is_better.then(|| Self { echoing: Some(flowing), ..Self::about(block, at) })
    }

    /// Whether it makes another poll about `block` needless. A new backer can't be a yes in it.
    fn covers(&self, block: &Chain, at: &Situation, alarm: &mut Alarm) -> bool {
        let Some((own, backers)) = &self.subject else { return false };
        own.contains(block.id())
            && (at.roster.signers(block.id()).without(*backers).is_empty()
                || self.wins(block, at)
                || !alarm.reached(at.now, self.since + SLOW_DIAL))
    }

    fn tally(&self, now: Duration, roster: &Roster, target: &Chain) -> Tally {
        let answered = roster.those(|watch| self.has_answered(now, watch));
        let tally = Tally { answered, last_signed: roster.last_signed(), ..Tally::default() };
        if self.subject.is_some() {
            return Tally { needs_roll_call: true, ..tally };
        }
        let agreeing = answered.iter().filter(|provider| {
            let (watch, is_near) = (&roster[*provider], |tip| distance(tip, target) <= MAX_LAG);
            watch.unresolved_since.is_none() && watch.tip.as_ref().is_some_and(is_near)
        });
        let ahead = roster.those(|watch| {
            let height = watch.latest.as_ref().map(|latest| latest.claim.block.height);
            height > Some(target.height() + MAX_LAG)
        });
        let (known, are_most) = (answered.with(ahead).len(), roster.is_majority(answered.len()));
        let anchored = answered.with(roster.those(|watch| watch.clock(now).is_some()));
        Tally {
            needs_roll_call: !are_most,
            relays_suffice: roster.is_majority(anchored.len()),
            looks_stale: !are_most && (roster.is_majority(known) || known > 2 * answered.len()),
            most_agree: roster.is_majority(agreeing.count()),
            ..tally
        }
    }

    fn decide(&mut self, at: &Situation, overdue: ProviderSet) -> Decision {
        let (now, roster) = (at.now, at.roster);
        let tally = self.tally(now, roster, at.target);
        self.round.record(tally.answered);
        for provider in
            roster.those(|watch| self.has_spoken(now, watch)).without(tally.answered).iter()
        {
            if self.proving.iter().all(|(known, _)| *known != provider) {
                self.proving.push((provider, now + HEADERS_TIMEOUT));
            }
        }
        let block = self.subject.as_ref().map(|(block, _)| block).or(at.verdict.to_poll.as_ref());
        let awaits_backers = block.zip(self.round.first_sending()).and_then(|(block, call)| {
            call.awaits(now, roster.signers(block.id())).filter(|_| !self.wins(block, at))
        });
        // In a tip round such a provider is a no, so that nobody can make a start take longer.
        let awaits_headers =
            self.proving(now).map(|(_, until)| until).filter(|_| self.subject.is_some());
        let silent = ProviderSet::from_iter(roster.ids()).without(at.dossier.heard);
        let tally = Tally {
            awaits_word: awaits_headers.chain(awaits_backers).min(),
            silent: if self.subject.is_some() { silent } else { ProviderSet::default() },
            overdue,
            dials: true,
            ..tally
        };
        self.round.decide(now, tally)
    }
}

impl Polls {
    /// At a start or a wake no provider's clock is anchored, so only a nonce can get an answer.
    pub fn starting(now: Duration, roster: &Roster, schedule: Schedule) -> Self {
        let open = vec![Poll::new(None, now, Round::asked(now, roster.ids().collect()))];
        Self { open, ..Self::listening(now, roster, schedule) }
    }

    /// Under a new roster the anchors still hold, so relays get the first chance.
    pub fn listening(now: Duration, roster: &Roster, schedule: Schedule) -> Self {
        Self {
            open: vec![Self::tip_round(now, roster)],
            knows_tip: false,
            online_since: now,
            schedule,
            echoes: Echoes::default(),
        }
    }

    /// Relays hold each provider's last heartbeat, and pass on any change at once.
    fn tip_round(now: Duration, roster: &Roster) -> Poll {
        let round = Round::listening(now, roster.ids().collect());
        Poll::new(None, now.saturating_sub(HEARTBEAT), round)
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    pub fn set_window(&mut self, window: Duration) {
        self.schedule.window = window;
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

    /// The providers that have answered a poll that is open.
    pub fn answered(&self) -> ProviderSet {
        self.open.iter().fold(ProviderSet::default(), |all, open| all.with(open.round.answered()))
    }

    /// The providers that have answered the first sending of a block's poll, and have proved no tip since.
    pub fn unproven(&self) -> ProviderSet {
        let rounds = self.open.iter().filter(|open| open.subject.is_some()).map(|open| &open.round);
        let each =
            rounds.filter_map(|it| Some(it.first_sending()?.answered().without(it.answered())));
        each.fold(ProviderSet::default(), ProviderSet::with)
    }

    /// The providers whose unknown tips the open tip round [can't leave to relays](unproven::contested).
    pub fn contested(&self, at: &Situation, alarm: &mut Alarm) -> ProviderSet {
        let round = self.open.iter().find(|open| open.subject.is_none());
        let spoke = round.map(|it| at.roster.those(|watch| it.has_spoken(at.now, watch)));
        unproven::contested(at, spoke.unwrap_or_default(), alarm)
    }

    /// Whether the nonces of a start or a wake are too new for any answer to be overdue.
    pub fn has_just_asked(&self, now: Duration, alarm: &mut Alarm) -> bool {
        let asked = self.open.first().and_then(|open| open.round.unanswered_since());
        asked.is_some_and(|at| !alarm.reached(now, at + ANSWER_TAKES))
    }

    pub fn keeps_visits(&self) -> bool {
        self.open.iter().any(|open| open.round.keeps_visits())
    }

    pub fn wants_echoes_of(&self, provider: ProviderId) -> bool {
        self.echoes.is_wanted_of(provider)
    }

    /// The providers that are to be sent an echo now.
    pub fn send_echoes(&mut self, at: &Situation, alarm: &mut Alarm) -> ProviderSet {
        let (mut wanted, mut sent) = (ProviderSet::default(), ProviderSet::default());
        for open in &self.open {
            let backers = open.wants_echoes(at);
            wanted = wanted.with(backers);
            if !open.has_sent_echoes(at.now) {
                sent = sent.with(backers);
            }
        }
        self.echoes.want(wanted);
        self.echoes.send(at.now, alarm, sent)
    }

    /// Returns whether a poll wants it.
    pub fn on_echo(&mut self, now: Duration, provider: ProviderId, sent_at: Duration) -> bool {
        if let Some(span) = self.echoes.on_returned(now, provider, sent_at) {
            let calls = self.open_mut().filter_map(Round::roll_call);
            calls.for_each(|call| call.on_unbroken(provider, span.clone()));
        }
        self.wants_echoes_of(provider)
    }

    pub fn open_mut(&mut self) -> impl Iterator<Item = &mut Round> {
        self.open.iter_mut().map(|open| &mut open.round)
    }

    /// The node must find out again where the chain stands.
    pub fn forget_tip(&mut self) {
        (self.knows_tip, self.schedule) = (false, self.schedule.afresh());
        self.open.retain(|open| open.subject.is_none());
    }

    /// Opens the polls that are needed, and takes them as far as they can go, or until one closes.
    pub fn advance(&mut self, at: &Situation, alarm: &mut Alarm) -> Progress {
        let (now, roster) = (at.now, at.roster);
        if self.knows_tip {
            self.open_for_block(at, alarm);
        } else if self.open.is_empty() && roster.is_any_heard(now) {
            // With nobody in reach, the round waits for the first provider to be heard.
            self.open.push(Self::tip_round(now, roster));
        }
        let mut progress = Progress::default();
        let clock = &mut OnlineClock { now, online_since: self.proven_online_since(), alarm };
        let overdue = roster.those(|watch| !self.knows_tip && watch.is_overdue(clock));
        for place in 0..self.open.len() {
            let open = &mut self.open[place];
            let decision = open.decide(at, overdue);
            if open.subject.is_none() {
                self.online_since = open.round.timer().began();
            }
            match decision {
                Decision::Continue { calls, until } => {
                    alarm.set(until);
                    progress.calls.ask = progress.calls.ask.with(calls.ask);
                    progress.calls.ask_anew = progress.calls.ask_anew.with(calls.ask_anew);
                    progress.calls.line_test = progress.calls.line_test.or(calls.line_test);
                }
                Decision::End { absent } => {
                    let poll = self.open.remove(place);
                    let ballots = poll.ballots(now, &at.dossier);
                    self.knows_tip = true;
                    if let Some((block, backers)) = &poll.subject {
                        self.schedule.on_closed(poll.since, block, *backers);
                    }
                    let closed = Some(Closed { ballots, absent, since: poll.since });
                    return Progress { closed, ..progress };
                }
            }
        }
        progress
    }

    fn open_for_block(&mut self, at: &Situation, alarm: &mut Alarm) {
        let (now, roster, won) = (at.now, at.roster, at.verdict.won.as_ref());
        let is_needed = |block: &Chain| won.is_none_or(|won| won.work() < block.work());
        self.open.retain(|open| open.subject.as_ref().is_some_and(|(block, _)| is_needed(block)));
        let flowing = self.echoes.flowing(now);
        for open in &mut self.open {
            if let Some(second) = open.with_echoes(flowing, at) {
                *open = second;
            }
        }
        let Some(block) = &at.verdict.to_poll else { return };
        if self.open.iter().any(|open| open.covers(block, at, alarm)) {
            return;
        }
        let backers = roster.signers(block.id());
        // Relays keep no connection to a provider that is blamed.
        let relayed = at.dossier.heard.without(roster.those(|watch| watch.blamed.is_some()));
        let mut subjects = self.open.iter().filter_map(|open| open.subject.as_ref());
        let is_polled = subjects.any(|(polled, _)| polled.contains(block.id()));
        // Providers that are merely late leave notes, or soon bring half of a certificate. These may have gone.
        let may_be_gone = !roster.is_majority(2 * backers.len())
            && roster.those(|watch| watch.notes().first_on(block, 0).is_some()).is_empty();
        let patience = match roster.is_majority(relayed.len()) && !is_polled {
            true if may_be_gone => MORE_WORD_TAKES,
            true => LATE_AFTER,
            false => Duration::ZERO,
        };
        let due = self.schedule.due(now, (block, backers), won, patience);
        // A node that waits for more blocks than this is unsynced anyway, so it spares the providers.
        if self.open.len() <= MAX_LAG as usize && alarm.reached(now, due) {
            self.open.push(Poll::about(block, at));
            self.schedule.on_opened();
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
        let tally = Tally { needs_roll_call: false, ..open.tally(now, roster, target) };
        open.round.record(tally.answered);
        match open.round.decide(now, tally) {
            Decision::Continue { until, .. } => alarm.set(until),
            Decision::End { .. } => (self.open, self.knows_tip) = (Vec::new(), true),
        }
    }
}
