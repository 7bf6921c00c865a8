//! Sends each transaction to every provider, so that one honest one is enough, and counts the answers.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_poll::{Attendance, Poll, ProviderId, ProviderSet, Rule};

use crate::limits::{
    BUSY_POLL, BUSY_PROVIDERS_ASKED, BUSY_WAIT, MAX_REASON_CHARS, RECHECK_MEMORY,
    RECHECKED_PROVIDERS, REFUSAL_PATIENCE, SUBMISSIONS_AT_ONCE, SUBMIT_PAUSES,
};
use crate::query::{self, Answer, Query};
use crate::{Refusal, Verdict};

/// A query to send. The driver reports its end to [`Submitter::answered`], also if it fails.
#[derive(Debug)]
pub struct Call {
    pub id: u64,
    pub provider: ProviderId,
    pub body: Bytes,
}

/// Which providers get a transaction at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// All of them. It is for a cancellation, and for what has been accepted before and has missed a block.
    Urgent,
    /// All but some of the busy ones, which get it as they recover.
    Usual,
    /// A few, which are others each time. The rest get it only if one of those does not accept it.
    Recheck,
}

#[derive(Default)]
pub struct Submitter {
    /// Oldest first, so that parents go before their children.
    deliveries: Vec<Delivery>,
    calls: BTreeMap<u64, (Txid, ProviderId)>,
    last_call: u64,
    /// How often each transaction has been rechecked, and when it last was.
    rechecks: BTreeMap<Txid, (usize, Duration)>,
    polled_at: Duration,
    verdicts: Vec<(Txid, Verdict)>,
}

/// One transaction on its way to all providers.
struct Delivery {
    txid: Txid,
    body: Bytes,
    /// For each provider, how far its call has come and how many tries have failed.
    attempts: Vec<(Attempt, usize)>,
    /// Those that have been asked.
    poll: Poll<Result<(), Refusal>>,
    pace: Pace,
    /// Where in the roster its choice of providers begins.
    first: usize,
    start: Duration,
    /// When it last let a provider through.
    released: Duration,
    told: Option<Verdict>,
}

#[derive(Clone, PartialEq)]
enum Attempt {
    Paused {
        until: Duration,
    },
    /// The provider has too many calls open. It holds up no other provider.
    Queued,
    Asked,
    /// Its [`Pace`] has yet to let it through.
    Held,
    Accepted,
    /// The provider has refused the transaction, or has had all of its tries.
    Failed,
}

impl Submitter {
    /// Sends `query` from the elapsed time `start` on. A provider that has yet to answer for the same
    /// transaction gets no repeat.
    pub fn add(
        &mut self,
        (txid, query): (Txid, &Query),
        pace: Pace,
        providers: usize,
        start: Duration,
    ) {
        if pace == Pace::Recheck && self.deliveries.iter().any(|it| it.txid == txid && it.is_open())
        {
            return;
        }
        let mut attempts = vec![(Attempt::Held, 0); providers];
        let mut poll = Poll::new(ProviderSet::default(), start, REFUSAL_PATIENCE);
        for &(_, provider) in self.calls.values().filter(|(asked, _)| *asked == txid) {
            if let Some((attempt, _)) = attempts.get_mut(usize::from(provider)) {
                *attempt = Attempt::Asked;
                poll.ask(provider);
            }
        }
        self.rechecks.retain(|_, (_, last)| start < *last + RECHECK_MEMORY);
        let mut first = usize::from(txid.as_byte_array()[31]);
        if pace == Pace::Recheck {
            let (count, last) = self.rechecks.entry(txid).or_default();
            (*count, *last) = (*count + 1, start);
            first += *count * RECHECKED_PROVIDERS;
        }
        let body = query::encode(query).into();
        let delivery = Delivery {
            txid,
            body,
            attempts,
            poll,
            pace,
            first,
            start,
            released: start,
            told: None,
        };
        match self.deliveries.iter_mut().find(|earlier| earlier.txid == txid) {
            Some(earlier) => *earlier = delivery,
            None => self.deliveries.push(delivery),
        }
    }

    /// A provider that lacks the newest blocks refuses all that spends from them, so a refusal
    /// counts only from one that is current.
    pub fn answered(
        &mut self,
        call: u64,
        body: Option<&[u8]>,
        attendance: Attendance,
        now: Duration,
    ) {
        let Some((txid, provider)) = self.calls.remove(&call) else { return };
        let delivery = self.deliveries.iter_mut().find(|delivery| delivery.txid == txid);
        let Some(Delivery { attempts, poll, .. }) = delivery else { return };
        let Some((attempt, failures)) = attempts.get_mut(usize::from(provider)) else { return };
        poll.timer.follow(attendance.online_since);
        match body.and_then(query::decode) {
            Some(Answer::Accepted) => {
                *attempt = Attempt::Accepted;
                poll.on_answer(now, provider, Ok(()))
            }
            Some(Answer::Rejected(refusal)) if attendance.current.contains(provider) => {
                *attempt = Attempt::Failed;
                let reason = refusal.reason.chars().take(MAX_REASON_CHARS).collect();
                poll.on_answer(now, provider, Err(Refusal { reason, ..refusal }))
            }
            _ => match SUBMIT_PAUSES.get(*failures) {
                Some(&pause) => {
                    (*attempt, *failures) = (Attempt::Paused { until: now + pause }, *failures + 1)
                }
                None => {
                    *attempt = Attempt::Failed;
                    poll.give_up_on(provider)
                }
            },
        }
    }

    /// Gives the calls that are due, and counts the answers so far.
    pub fn poll(&mut self, now: Duration, attendance: Attendance) -> Vec<Call> {
        let (mut calls, mut open) = (Vec::new(), [0; 1 << u8::BITS]);
        self.calls.values().for_each(|&(_, provider)| open[usize::from(provider)] += 1);
        for delivery in &mut self.deliveries {
            delivery.release(now, attendance);
            for (provider, (attempt, _)) in (0..=u8::MAX).zip(&mut delivery.attempts) {
                if matches!(*attempt, Attempt::Paused { until } if until <= now) {
                    *attempt = Attempt::Queued;
                }
                let open = &mut open[usize::from(provider)];
                if *attempt == Attempt::Queued && *open < SUBMISSIONS_AT_ONCE {
                    (*attempt, *open) = (Attempt::Asked, *open + 1);
                    self.last_call += 1;
                    self.calls.insert(self.last_call, (delivery.txid, provider));
                    calls.push(Call { id: self.last_call, provider, body: delivery.body.clone() });
                }
            }
            delivery.poll.timer.follow(attendance.online_since);
            let verdict = delivery.verdict(now);
            if let Some(verdict) = verdict.filter(|new| Some(new) != delivery.told.as_ref()) {
                self.verdicts.push((delivery.txid, delivery.told.insert(verdict).clone()));
            }
        }
        self.deliveries.retain(|delivery| delivery.is_open() || delivery.holds_back(now));
        self.polled_at = now;
        calls
    }

    /// The elapsed time at which to poll again, if no call ends sooner.
    pub fn deadline(&self) -> Option<Duration> {
        let attempts = self.deliveries.iter().flat_map(|delivery| &delivery.attempts);
        let pauses = attempts.filter_map(|(attempt, _)| match attempt {
            Attempt::Paused { until } => Some(*until),
            _ => None,
        });
        let polls = self.deliveries.iter().filter_map(|delivery| delivery.poll.timer.deadline());
        // No input tells when a provider has recovered.
        let is_held = |it: &Delivery| it.attempts.iter().any(|(it, _)| *it == Attempt::Held);
        let held = self.deliveries.iter().any(is_held).then_some(self.polled_at + BUSY_POLL);
        pauses.chain(held).chain(polls.filter(|deadline| *deadline > self.polled_at)).min()
    }

    /// Whether any of these providers has yet to answer for a transaction.
    pub fn awaits(&self, providers: ProviderSet) -> bool {
        self.deliveries.iter().any(|delivery| {
            let is_due =
                |attempt: &Attempt| *attempt == Attempt::Held && delivery.pace != Pace::Recheck;
            let held = (0..).zip(&delivery.attempts).filter(|(_, (attempt, _))| is_due(attempt));
            let mut awaited =
                delivery.poll.awaited().iter().chain(held.map(|(provider, _)| provider));
            awaited.any(|provider| providers.contains(provider))
        })
    }

    pub fn has_verdicts(&self) -> bool {
        !self.verdicts.is_empty()
    }

    /// What the wallet has yet to be told. There is a verdict whenever the balance of the answers tips.
    pub fn take_verdicts(&mut self) -> Vec<(Txid, Verdict)> {
        std::mem::take(&mut self.verdicts)
    }
}

impl Delivery {
    fn is_open(&self) -> bool {
        !self.poll.awaited().is_empty()
    }

    /// Whether a busy provider may yet get it. By the end of that time, a block has mined it or has made
    /// the wallet send it to all.
    fn holds_back(&self, now: Duration) -> bool {
        self.pace == Pace::Usual
            && now < self.start + BUSY_WAIT
            && self.attempts.iter().any(|(attempt, _)| *attempt == Attempt::Held)
    }

    /// Lets through the providers whose turn it is. One that fails or is slow makes room for another.
    fn release(&mut self, now: Duration, Attendance { current, busy, .. }: Attendance) {
        let count = self.attempts.len();
        let is_late = now >= self.released + REFUSAL_PATIENCE;
        let is_sound = |(attempt, failures): &(Attempt, usize)| match attempt {
            Attempt::Accepted => true,
            Attempt::Held | Attempt::Failed => false,
            _ => *failures == 0 && !is_late,
        };
        let is_asked = |it: &&(Attempt, usize)| it.0 != Attempt::Held;
        if self.pace == Pace::Recheck && !self.attempts.iter().filter(is_asked).all(is_sound) {
            self.pace = Pace::Usual;
        }
        let (spared, wanted) = match self.pace {
            Pace::Urgent => (ProviderSet::default(), 0),
            Pace::Usual => (busy, BUSY_PROVIDERS_ASKED),
            Pace::Recheck => (ProviderSet::all(count), RECHECKED_PROVIDERS),
        };
        let mut turns =
            Vec::from_iter((0..count).map(|at| ((self.first + at) % count) as ProviderId));
        turns.sort_by_key(|provider| !current.contains(*provider));
        let counts = |provider: &&ProviderId| {
            spared.contains(**provider) && is_sound(&self.attempts[usize::from(**provider)])
        };
        let mut asked = turns.iter().filter(counts).count();
        for provider in turns {
            let (attempt, _) = &mut self.attempts[usize::from(provider)];
            if *attempt == Attempt::Held && (!spared.contains(provider) || asked < wanted) {
                asked += usize::from(spared.contains(provider));
                *attempt = Attempt::Paused { until: self.start };
                self.released = now.max(self.start);
                self.poll.ask(provider);
            }
        }
    }

    fn verdict(&self, now: Duration) -> Option<Verdict> {
        let refusals =
            Vec::from_iter(self.poll.answers().filter_map(|answer| answer.as_ref().err()));
        let accepted = self.poll.count(Result::is_ok);
        if refusals.len() <= accepted {
            // An order ends at an acceptance, so one quick liar must not be able to give that.
            let is_clear = self.poll.meets(Rule::Most(Result::is_ok)) || self.poll.is_over(now);
            let unanswered = self.poll.awaited().is_empty().then_some(Verdict::Unanswered);
            return if accepted > 0 { is_clear.then_some(Verdict::Accepted) } else { unanswered };
        }
        // The wallet draws conclusions from the cause, so one liar must not choose it.
        let commonest = refusals.iter().max_by_key(|refusal| {
            let alike = refusals.iter().filter(|other| other.cause == refusal.cause);
            (alike.clone().count(), alike.filter(|other| other.reason == refusal.reason).count())
        })?;
        let is_clear = self.poll.meets(Rule::Most(Result::is_err)) || self.poll.is_over(now);
        // Nor the fee. Those that name none count too, and the lower of two in the middle stands.
        let mut fees = Vec::from_iter(refusals.iter().map(|refusal| refusal.fee_to_beat));
        fees.sort_unstable();
        let fee_to_beat = fees[(fees.len() - 1) / 2];
        is_clear.then(|| Verdict::Refused(Refusal { fee_to_beat, ..(*commonest).clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    fn txid(number: u8) -> Txid {
        Txid::from_byte_array([number; 32])
    }

    fn sending(providers: usize) -> (Submitter, Vec<Call>) {
        let mut submitter = Submitter::default();
        submitter.add((txid(0), &Query::Submit(Default::default())), Pace::Usual, providers, START);
        let calls = submitter.poll(START, Attendance::default());
        (submitter, calls)
    }

    fn reply(submitter: &mut Submitter, call: &Call, error: Option<&str>, is_current: bool) {
        let answer = error.map_or(Answer::Accepted, |error| Answer::Rejected(error.into()));
        let current = is_current.then_some(call.provider).into_iter().collect();
        let attendance = Attendance { current, ..Attendance::default() };
        submitter.answered(call.id, Some(&query::encode(&answer)), attendance, START);
    }

    fn told(submitter: &mut Submitter, now: Duration) -> Vec<Verdict> {
        submitter.poll(now, Attendance::default());
        submitter.take_verdicts().into_iter().map(|(_, verdict)| verdict).collect()
    }

    #[test]
    fn most_providers_choose_the_cause_though_their_words_differ() {
        let (mut submitter, calls) = sending(5);
        let errors = ["lie", "mempool full", "mempool min fee not met", "TRUC-violation", "lie"];
        for (call, error) in calls.iter().zip(errors) {
            reply(&mut submitter, call, Some(error), true);
        }
        assert_eq!(told(&mut submitter, START), [Some("TRUC-violation").into()]);
    }

    #[test]
    fn no_minority_chooses_the_fee_to_beat() {
        let (mut submitter, calls) = sending(5);
        for (call, fee) in calls.iter().zip(["9.0", "9.0", "0.002", "0.001", "0.0"]) {
            let error = format!("insufficient fee, less fees than conflicting txs; 0.0 < {fee}");
            reply(&mut submitter, call, Some(&error), true);
        }
        let [Verdict::Refused(refusal)] = &told(&mut submitter, START)[..] else { panic!() };
        assert_eq!(refusal.fee_to_beat, Some(200_000));
    }

    #[test]
    fn only_the_start_of_a_long_reason_is_kept() {
        let ((mut submitter, calls), reason) = (sending(1), "x".repeat(1_000_000));
        reply(&mut submitter, &calls[0], Some(&reason), true);
        assert!(told(&mut submitter, START) == [Some(&reason[..MAX_REASON_CHARS]).into()]);
    }

    #[test]
    fn neither_the_first_nor_the_last_provider_chooses_the_reason() {
        let (mut submitter, calls) = sending(4);
        for (call, error) in calls.iter().zip(["lie", "true", "true", "another lie"]) {
            reply(&mut submitter, call, Some(error), true);
        }
        assert_eq!(told(&mut submitter, START), [Some("true").into()]);
    }

    #[test]
    fn a_quick_refusal_waits_for_the_others_and_is_overturned_by_them() {
        let (mut submitter, calls) = sending(3);
        reply(&mut submitter, &calls[0], Some("lie"), true);
        assert_eq!(told(&mut submitter, START), []);
        assert_eq!(submitter.deadline(), Some(REFUSAL_PATIENCE));
        assert_eq!(told(&mut submitter, REFUSAL_PATIENCE), [Some("lie").into()]);
        reply(&mut submitter, &calls[1], None, true);
        assert_eq!(told(&mut submitter, REFUSAL_PATIENCE), [Verdict::Accepted]);
    }

    #[test]
    fn a_slow_provider_is_awaited_after_most_have_accepted() {
        let (mut submitter, calls) = sending(3);
        calls[..2].iter().for_each(|call| reply(&mut submitter, call, None, true));
        assert_eq!(told(&mut submitter, 2 * REFUSAL_PATIENCE), [Verdict::Accepted]);
        assert!(submitter.awaits(ProviderSet::all(3)) && !submitter.awaits(ProviderSet::all(2)));
        reply(&mut submitter, &calls[2], None, true);
        assert!(!submitter.awaits(ProviderSet::all(3)));
    }

    #[test]
    fn a_quick_acceptance_waits_for_the_others_too() {
        let (mut submitter, calls) = sending(3);
        reply(&mut submitter, &calls[0], None, true);
        assert_eq!(told(&mut submitter, START), []);
        calls[1..].iter().for_each(|call| reply(&mut submitter, call, Some("true"), true));
        assert_eq!(told(&mut submitter, START), [Some("true").into()]);
    }

    #[test]
    fn a_sleep_does_not_use_up_the_time_in_which_a_refusal_can_be_overturned() {
        let (mut submitter, calls) = sending(3);
        reply(&mut submitter, &calls[0], Some("lie"), true);
        let woke = 60 * REFUSAL_PATIENCE;
        submitter.poll(woke, Attendance { online_since: woke, ..Attendance::default() });
        assert!(!submitter.has_verdicts());
    }

    #[test]
    fn silence_and_a_stale_providers_refusals_leave_a_transaction_unanswered() {
        let (mut submitter, mut calls) = sending(2);
        for _ in 0..=SUBMIT_PAUSES.len() {
            assert!(!submitter.has_verdicts());
            reply(&mut submitter, &calls[0], Some("missing inputs"), false);
            submitter.answered(calls[1].id, None, Attendance::default(), START);
            assert!(submitter.poll(START, Attendance::default()).is_empty());
            calls = submitter.poll(Duration::from_secs(60), Attendance::default());
        }
        assert_eq!(told(&mut submitter, START), [Verdict::Unanswered]);
        assert_eq!(submitter.deadline(), None);
    }

    #[test]
    fn a_silent_provider_holds_up_nobody_and_gets_no_repeats() {
        let (mut submitter, mut asked) = (Submitter::default(), [0; 2]);
        for number in [0, 0, 0].into_iter().chain(1..20) {
            submitter.add(
                (txid(number), &Query::Submit(Default::default())),
                Pace::Usual,
                2,
                START,
            );
            for call in submitter.poll(START, Attendance::default()) {
                asked[usize::from(call.provider)] += 1;
                if call.provider == 1 {
                    reply(&mut submitter, &call, None, true);
                }
            }
            assert_eq!(asked[0], SUBMISSIONS_AT_ONCE.min(usize::from(number) + 1));
        }
        assert_eq!(asked[1], 22);
    }

    fn paced(submitter: &mut Submitter, pace: Pace, busy: usize, now: Duration) -> Vec<Call> {
        submitter.add((txid(7), &Query::Submit(Default::default())), pace, 14, now);
        due(submitter, busy, now)
    }

    /// The calls while the first providers are `busy`.
    fn due(submitter: &mut Submitter, busy: usize, now: Duration) -> Vec<Call> {
        let (current, busy) = (ProviderSet::all(14), ProviderSet::all(busy));
        submitter
            .poll(now, Attendance { current, busy, online_since: START, ..Attendance::default() })
    }

    #[test]
    fn five_busy_providers_get_a_transaction_at_once_and_the_rest_as_they_recover() {
        let mut submitter = Submitter::default();
        let calls = paced(&mut submitter, Pace::Usual, 12, START);
        assert_eq!((calls.len(), calls.iter().filter(|it| it.provider < 12).count()), (7, 5));
        calls.iter().for_each(|call| reply(&mut submitter, call, None, true));
        assert!(due(&mut submitter, 12, START).is_empty());
        assert_eq!(submitter.take_verdicts(), [(txid(7), Verdict::Accepted)]);
        assert!(submitter.awaits(ProviderSet::all(14)), "a clean stop waits for the rest");
        assert!(due(&mut submitter, 12, BUSY_WAIT / 2).is_empty());
        assert_eq!(due(&mut submitter, 0, BUSY_WAIT / 2).len(), 7);
    }

    #[test]
    fn a_cancellation_waits_for_no_busy_provider() {
        assert_eq!(paced(&mut Submitter::default(), Pace::Urgent, 14, START).len(), 14);
    }

    #[test]
    fn busy_providers_that_refuse_or_are_silent_make_room_for_others() {
        let mut submitter = Submitter::default();
        let calls = paced(&mut submitter, Pace::Usual, 14, START);
        calls[..4].iter().for_each(|call| reply(&mut submitter, call, Some("lie"), true));
        let others = due(&mut submitter, 14, START);
        assert_eq!(others.len(), 4);
        assert!(!submitter.has_verdicts(), "four liars are not most of those asked");
        others.iter().for_each(|call| reply(&mut submitter, call, None, true));
        assert_eq!(due(&mut submitter, 14, REFUSAL_PATIENCE).len(), 1);
    }

    #[test]
    fn a_recheck_asks_two_providers_in_turn_and_all_once_one_refuses() {
        let (mut submitter, mut asked) = (Submitter::default(), ProviderSet::default());
        for _ in 0..7 {
            let calls = paced(&mut submitter, Pace::Recheck, 0, START);
            assert_eq!(calls.len(), 2);
            calls.iter().for_each(|call| asked.insert(call.provider));
            calls.iter().for_each(|call| reply(&mut submitter, call, None, true));
            assert!(due(&mut submitter, 0, START).is_empty() && submitter.deadline().is_none());
        }
        assert_eq!(asked, ProviderSet::all(14));
        submitter.take_verdicts();
        let calls = paced(&mut submitter, Pace::Recheck, 0, START);
        calls.iter().for_each(|call| reply(&mut submitter, call, Some("outbid"), true));
        let others = due(&mut submitter, 0, START);
        assert_eq!((others.len(), submitter.has_verdicts()), (12, false));
        others.iter().for_each(|call| reply(&mut submitter, call, Some("outbid"), true));
        assert_eq!(told(&mut submitter, START), [Some("outbid").into()]);
    }

    #[test]
    fn each_of_several_swaps_is_rechecked_with_every_provider_in_turn() {
        let (mut submitter, mut asked) = (Submitter::default(), ProviderSet::default());
        for number in (0..7).flat_map(|_| 0..7) {
            let query = Query::Submit(Default::default());
            submitter.add((txid(number), &query), Pace::Recheck, 14, START);
            for call in due(&mut submitter, 0, START) {
                (number == 0).then(|| asked.insert(call.provider));
                reply(&mut submitter, &call, None, true);
            }
            due(&mut submitter, 0, START);
        }
        assert_eq!(asked.len(), 14);
    }
}
