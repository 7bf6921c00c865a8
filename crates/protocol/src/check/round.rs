//! The course of one poll: the node asks the providers, and then goes on without those that are missing.
//!
//! A round ends when all have answered, and otherwise at its deadline. Each provider answers once, so
//! nothing that it sends later can hold the round open. The deadline doubles if most of the roster
//! show signs that the minority which answered is stale.
//!
//! The node's own outage must cost no provider its say. So the deadline is a [`Timer`]'s, and a round
//! ends early on a provider's refusal only if that is repeated while the line is shown to work. It ends
//! on a provider's silence only after its [`LastTest`].

use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_poll::{Poll, ProviderSet, Rule, Timer};

use super::blockage::{Blockage, Step};
use super::hold::Hold;
use super::last_test::{self, LastTest};
use super::roll_call::RollCall;
use crate::limits::{ANSWER_TAKES, LATE_AFTER, ROUND_DEADLINE, SLOW_DIAL};
use crate::{CloseReason, ProviderId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Relays may yet bring the answers, which costs the providers nothing.
    Listening,
    /// The missing providers were sent a nonce, or will be once the line is back.
    Calling,
    /// The missing providers were asked once more, because a dial that went into a brief outage is lost.
    LastCall,
}

pub(super) struct Round {
    /// What a provider answers is in its statement, which the roster keeps.
    poll: Poll<()>,
    stage: Stage,
    /// When nonces last went to every missing provider.
    called_at: Option<Duration>,
    /// The providers whose visit has had all its time, and got no answer.
    timed_out: ProviderSet,
    /// The providers whose visit has ended sooner than that, through their fault or the node's.
    failed: ProviderSet,
    /// Those of them that have been [called again](Self::call_again) since the last call.
    called_again: ProviderSet,
    /// The line has been tested since the last call.
    has_tested: bool,
    retry: Option<Retry>,
    blockage: Blockage,
    last_test: LastTest,
    everyone: ProviderSet,
    /// `None` until one is made, and after a failure of the line.
    roll_call: Option<RollCall>,
    hold: Hold,
    /// The providers to which a connection has failed for a local reason in the timer's last run. `None` until
    /// the line has seemed to drop.
    dropped: Option<ProviderSet>,
}

/// A second call to the providers whose visits failed, with a test of the node's own line beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Retry {
    at: Duration,
    line_works: bool,
    refused: ProviderSet,
}

/// Whom a test of the line may dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LineTest {
    pub tries_relays: bool,
    /// A refusal by one of these providers would prove nothing.
    pub missing: ProviderSet,
}

/// Whom the node is to dial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Calls {
    /// The providers that get a nonce.
    pub ask: ProviderSet,
    /// These get one even if a visit to them has only just begun.
    pub ask_anew: ProviderSet,
    pub line_test: Option<LineTest>,
}

/// What the providers have said so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub answered: ProviderSet,
    /// The round's next call must be a roll call, unless it has made one.
    pub needs_roll_call: bool,
    /// Until when the round must stay open for a backer's answer, or for a header.
    pub awaits_word: Option<Duration>,
    /// The providers that have had their time, whatever has become of their visits.
    pub overdue: ProviderSet,
    /// The refusal of these providers is enough, since relays have not been bringing their word.
    pub silent: ProviderSet,
    pub most_agree: bool,
    /// The node makes the calls that the round asks for.
    pub dials: bool,
    /// Most providers have answered, or have an anchor by which a relayed statement can answer.
    pub relays_suffice: bool,
    /// Those that answered are a minority. The others that have signed higher blocks outnumber them, or would
    /// make them most of the roster.
    pub looks_stale: bool,
    /// When the newest statement of any provider was signed.
    pub last_signed: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// The round goes on. The node makes the calls, and looks again by `until`.
    Continue { calls: Calls, until: Duration },
    /// The round is over, and `absent` missed its deadline.
    End { absent: ProviderSet },
}

impl Round {
    /// A round that gives relays the first chance.
    pub fn listening(now: Duration, missing: ProviderSet) -> Self {
        let (called_at, timed_out, failed, has_tested, retry, blockage) = Default::default();
        let poll = Poll::new(missing, now, ROUND_DEADLINE);
        Self {
            poll,
            stage: Stage::Listening,
            called_at,
            timed_out,
            failed,
            called_again: ProviderSet::default(),
            has_tested,
            retry,
            blockage,
            last_test: LastTest::default(),
            everyone: missing,
            roll_call: None,
            hold: Hold::default(),
            dropped: None,
        }
    }

    /// A round whose nonces are just being sent.
    pub fn asked(now: Duration, missing: ProviderSet) -> Self {
        let roll_call = Some(RollCall::of(missing));
        let mut round = Self { stage: Stage::Calling, roll_call, ..Self::listening(now, missing) };
        round.hold.on_asked(missing);
        round
    }

    /// Nonces to these providers have yet to leave. Returns whether that stops or starts the clock.
    pub fn on_questions_held(&mut self, now: Duration, held: ProviderSet) -> bool {
        self.hold.follow(now, held.without(held.without(self.poll.awaited())))
    }

    /// `None` while the silence may be the node's own, or a question has yet to leave.
    fn deadline(&self) -> Option<Duration> {
        Some(self.timer().deadline()? + self.hold.lasted()?)
    }

    pub fn roll_call(&mut self) -> Option<&mut RollCall> {
        self.roll_call.as_mut()
    }

    pub fn first_sending(&self) -> Option<&RollCall> {
        self.roll_call.as_ref()
    }

    pub fn answered(&self) -> ProviderSet {
        self.everyone.without(self.poll.awaited())
    }

    pub fn timer(&self) -> &Timer {
        &self.poll.timer
    }

    /// When the nonces were sent, if no provider has been heard since.
    pub fn unanswered_since(&self) -> Option<Duration> {
        self.timer().unanswered_since().filter(|_| !self.is_listening())
    }

    fn is_listening(&self) -> bool {
        self.stage == Stage::Listening
    }

    /// A visit that began at `began` has ended with no answer.
    pub fn on_visit_failed(
        &mut self,
        now: Duration,
        provider: ProviderId,
        began: Duration,
        reason: CloseReason,
    ) {
        // An older visit was lost in the very sleep or outage that the round is about.
        if began < self.timer().began() || self.timer().is_cut_off() {
            return;
        }
        self.roll_call.iter_mut().for_each(|call| call.on_visit_failed(provider));
        let retry =
            self.retry.as_mut().filter(|retry| began >= retry.at && now < retry.at + LATE_AFTER);
        match (reason, retry) {
            (CloseReason::TimedOut, _) => self.timed_out.insert(provider),
            (CloseReason::Refused | CloseReason::Reset, Some(retry)) => {
                retry.refused.insert(provider)
            }
            _ => self.failed.insert(provider),
        }
    }

    /// A test of the line that began at `began` has made its connection.
    pub fn on_line_worked(&mut self, began: Duration) {
        self.on_connected(began);
        if let Some(retry) = &mut self.retry {
            retry.line_works |= (retry.at..retry.at + SLOW_DIAL).contains(&began);
        }
    }

    /// A visit that was dialled at `dialled_at` has brought the answer to its nonce of `asked_at`.
    pub fn on_answer(
        &mut self,
        provider: ProviderId,
        dialled_at: Duration,
        asked_at: Duration,
        block: BlockId,
    ) {
        self.on_connected(asked_at);
        self.roll_call.iter_mut().for_each(|call| call.on_answer(provider, dialled_at, block));
    }

    /// A test or a visit that began at `began` has got through.
    fn on_connected(&mut self, began: Duration) {
        self.blockage.on_connected(began);
        self.last_test.on_connected(began);
    }

    /// A test of the line that began at `began` has failed.
    pub fn on_line_refused(&mut self, now: Duration, began: Duration) {
        if began >= self.timer().began() && self.blockage.may_begin(now) {
            self.on_cut_off(now);
            if self.timer().is_cut_off() {
                self.blockage.begin(now);
            }
        }
    }

    /// The node's own line has failed, so no visit so far says anything about its provider.
    pub fn on_cut_off(&mut self, now: Duration) {
        (self.timed_out, self.failed, self.roll_call) = Default::default();
        self.retry.iter_mut().for_each(|retry| retry.line_works = false);
        if self.poll.timer.on_cut_off(now) {
            (self.stage, self.last_test) = (Stage::Calling, LastTest::default());
        }
    }

    /// The line has failed beyond doubt, so the limits for feigned failures start afresh.
    pub fn on_certain_outage(&mut self, now: Duration) {
        self.poll.timer.on_certain_outage(now);
        (self.blockage, self.dropped) = Default::default();
        self.on_cut_off(now);
    }

    /// Whether the node is to stay connected to every provider that has answered, to tell a true drop from a
    /// feigned one.
    pub fn keeps_visits(&self) -> bool {
        self.dropped.is_some() && self.timer().is_last_run()
    }

    /// A connection or a dial has ended for a local reason. If all the providers that have answered feign
    /// that, none of them is honest, and the round need not end.
    pub fn on_dropped(&mut self, now: Duration, provider: Option<ProviderId>, was_in_reach: bool) {
        self.dropped = self.dropped.or(was_in_reach.then(ProviderSet::default));
        let answered = self.answered();
        if self.keeps_visits()
            && let Some((dropped, provider)) = self.dropped.as_mut().zip(provider)
        {
            dropped.insert(provider);
            if !answered.is_empty() && answered.without(*dropped).is_empty() {
                self.on_certain_outage(now);
            }
        }
    }

    fn call(&mut self, now: Duration, tally: Tally) -> Calls {
        (self.called_at, self.failed, self.retry) = (Some(now), ProviderSet::default(), None);
        (self.has_tested, self.called_again) = Default::default();
        if !tally.needs_roll_call || self.roll_call.is_some() {
            return Calls { ask: self.poll.awaited(), ..Calls::default() };
        }
        self.roll_call = Some(RollCall::of(self.everyone));
        Calls { ask_anew: self.everyone, ..Calls::default() }
    }

    fn line_test(&self) -> LineTest {
        let answered = self.first_sending().map(RollCall::answered).filter(|it| !it.is_empty());
        let missing = answered.map_or(self.poll.awaited(), |it| self.everyone.without(it));
        LineTest { tries_relays: !self.blockage.has_been_seen(), missing }
    }

    /// When to test the line though some visits are still open, so that one that hangs cannot hide an outage.
    fn test_due(&self, tally: Tally) -> Option<Duration> {
        let is_needed = !self.has_tested
            && !tally.answered.is_empty()
            && self.awaited().without(self.failed) != self.awaited();
        is_needed.then(|| self.called_at.unwrap_or(self.timer().began()) + SLOW_DIAL)
    }

    /// Finds out whose fault it is, once the visit to every awaited provider has failed. They are called a
    /// second time only if their refusal would end the round, since they may be shedding a crowd.
    fn examine_failures(&mut self, now: Duration, tally: Tally) -> Calls {
        let awaited = self.awaited();
        if self.retry.is_some() || awaited.is_empty() || !awaited.without(self.failed).is_empty() {
            let is_due = self.test_due(tally).is_some_and(|due| now >= due);
            self.has_tested |= is_due;
            let (ask, line_test) = (self.call_again(tally), is_due.then_some(self.line_test()));
            return Calls { ask, line_test, ..Calls::default() };
        }
        if tally.answered.is_empty() && self.unanswered_since().is_some() {
            self.on_cut_off(now);
            return Calls::default();
        }
        self.retry = Some(Retry { at: now, line_works: false, refused: ProviderSet::default() });
        self.has_tested = true;
        let would_end = tally.most_agree || self.poll.awaited().without(tally.silent).is_empty();
        Calls {
            ask: if would_end { awaited } else { ProviderSet::default() },
            line_test: Some(self.line_test()),
            ..Calls::default()
        }
    }

    /// The providers whose visits have failed, if the round waits for nobody else. A visit to one that is overdue may
    /// hang until the last call. These get one more visit before that, which can be no refusal.
    fn call_again(&mut self, tally: Tally) -> ProviderSet {
        let needed = self.awaited().without(tally.overdue);
        if !tally.most_agree || self.retry.is_some() || !needed.without(self.failed).is_empty() {
            return ProviderSet::default();
        }
        let due = needed.without(self.called_again);
        self.called_again = self.called_again.with(due);
        due
    }

    /// When the last test next needs attention. There is none unless its failure would stop the clock.
    fn last_test_due(&self, now: Duration, tally: Tally) -> Option<Duration> {
        let is_needed = tally.dials && self.deadline().is_some() && self.blockage.may_begin(now);
        self.last_test.deadline(self.timer().began() + self.hold.lasted()?).filter(|_| is_needed)
    }

    fn advance_last_test(&mut self, now: Duration, tally: Tally) -> Option<LineTest> {
        self.last_test_due(now, tally)?;
        match self.last_test.step(now, self.timer().began() + self.hold.lasted()?)? {
            last_test::Step::Dial { is_first } => {
                let test = self.line_test();
                Some(LineTest { tries_relays: test.tries_relays && is_first, ..test })
            }
            last_test::Step::Fail => {
                self.on_line_refused(now, now);
                None
            }
        }
    }

    /// The providers that are known to turn this node away.
    fn refused(&self) -> ProviderSet {
        self.retry.filter(|retry| retry.line_works).map(|retry| retry.refused).unwrap_or_default()
    }

    /// The missing providers that another visit might still reach.
    fn awaited(&self) -> ProviderSet {
        self.poll.awaited().without(self.timed_out).without(self.refused())
    }

    /// This is late enough for an outage to have ended, and early enough for an answer to count.
    fn last_call_at(&self) -> Duration {
        self.deadline().map_or(Duration::MAX, |deadline| deadline - ANSWER_TAKES)
    }

    fn stage_ends(&self, tally: Tally) -> Duration {
        match (self.stage, self.deadline()) {
            (Stage::Listening, _) => self.timer().began() + LATE_AFTER,
            (_, None) => Duration::MAX,
            (Stage::Calling, _) => self.last_call_at(),
            (Stage::LastCall, Some(deadline)) if tally.looks_stale => deadline + ROUND_DEADLINE,
            (Stage::LastCall, Some(deadline)) => deadline,
        }
    }

    /// If one provider answers after its visit has failed, those that refused may be back with it.
    pub fn record(&mut self, answered: ProviderSet) {
        for provider in answered.iter() {
            let is_back = self.poll.awaited().contains(provider) && self.failed.contains(provider);
            self.retry.take_if(|retry| is_back && !retry.refused.is_empty());
            self.poll.record(provider, ());
        }
    }

    /// The caller has [recorded](Self::record) the tally's answers.
    pub fn decide(&mut self, now: Duration, tally: Tally) -> Decision {
        let (mut call, is_due) = (Calls::default(), now >= self.stage_ends(tally));
        let missing = self.poll.awaited();
        let present = missing.without(tally.silent);
        let blockage = self.blockage.step(now);
        let proven_at = match blockage {
            None => tally.last_signed,
            Some(Step::BeginAgain) => Some(now),
            Some(Step::Wait | Step::TestLine) => None,
        };
        if self.is_listening() {
            if is_due || !tally.relays_suffice {
                self.poll.timer.on_asked(now);
                (self.stage, call) = (Stage::Calling, self.call(now, tally));
            }
        } else if proven_at.is_some_and(|at| self.poll.timer.on_heard(now, at)) {
            (self.timed_out, self.roll_call, self.hold) = Default::default();
            call = self.call(now, tally);
            if self.keeps_visits() {
                call.ask = self.everyone.without(call.ask_anew);
            }
        } else if self.stage == Stage::Calling && is_due {
            (self.stage, call.ask) = (Stage::LastCall, missing);
        }

        let last_test = self.advance_last_test(now, tally);
        let last_test_due = self.last_test_due(now, tally);
        let is_testing = self.last_test.is_open() && last_test_due.is_some();
        let trusts_silence = !is_testing && !self.timer().is_cut_off();
        let stage_ends = self.stage_ends(tally);
        let in_reach = if tally.most_agree { self.awaited() } else { missing };
        let needed = match (tally.most_agree, trusts_silence) {
            (true, true) if self.hold.has_delayed() => in_reach,
            (true, true) => in_reach.without(tally.overdue),
            (true, false) => missing.without(self.refused()),
            (false, _) => missing,
        };
        let has_run_out = trusts_silence && self.stage == Stage::LastCall && now >= stage_ends;
        let all_refuse = present.is_empty() && missing.without(self.refused()).is_empty();
        if (has_run_out && !in_reach.is_empty() || all_refuse) && tally.awaits_word.is_none() {
            Decision::End { absent: missing }
        } else if self.poll.meets(Rule::AllHeard(needed)) {
            Decision::End { absent: ProviderSet::default() }
        } else {
            let calls = self.examine_failures(now, tally);
            let retest = (blockage == Some(Step::TestLine)).then_some(self.line_test());
            let line_test = retest.or(last_test).or(calls.line_test);
            let calls = Calls { ask: call.ask.with(calls.ask), line_test, ..call };
            self.hold.on_asked(calls.ask.with(calls.ask_anew));
            let stage_ends =
                Some(stage_ends).filter(|end| *end > now || trusts_silence && !has_run_out);
            let times = [
                stage_ends,
                self.blockage.deadline(),
                self.test_due(tally),
                last_test_due,
                tally.awaits_word,
            ];
            Decision::Continue {
                calls,
                until: times.into_iter().flatten().min().unwrap_or(Duration::MAX),
            }
        }
    }
}
