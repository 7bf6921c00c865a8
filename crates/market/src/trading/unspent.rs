//! Asks providers whether a swap's coins exist, and whether its fee makes up for their ancestors,
//! before the wallet signs it.
//!
//! One provider's yes is enough, so liars can't stop a trade that an honest one vouches for. Without
//! a yes nothing is signed. Noes do not shorten the wait for the others, since
//! lies come quicker than the truth. No coin rests on the answer: it only saves time and fees. The
//! calls also open the connections on which the swap is about to be sent.

use std::task::{Poll, ready};
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, TxOut, Txid};
use kestrel_messages::outspend::{Outspend, OutspendQuery, Outspends, Purpose};
use kestrel_poll::Rule;
use kestrel_protocol::limits::CALL_TIMEOUT;
use kestrel_protocol::{Callee, Service};
use kestrel_wallet::TakersInputs;
use kestrel_wallet::query::{self, Answer, Query};

use super::Turn;
use super::provider_poll::ProviderPoll;
use crate::limits::{PROBE_GAP, RIVAL_PAUSE, UNSPENT_DOUBT, UNSPENT_TIMEOUT};

/// What providers say of some outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Unspent,
    /// Or they never existed.
    Spent,
    /// They are unspent, but their ancestors would keep the swap below its least fee rate.
    Underpaid,
    /// Too few have answered.
    Unknown,
}

/// What one provider says of them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Unspent,
    Spent,
    /// It has the outputs, and names a shortfall above the surplus.
    Underpaid,
    /// It has the outputs, and can name no shortfall.
    Unweighed,
    /// Of the outputs of which any will do, it has only a spare.
    Spare,
}

pub(super) struct UnspentCheck {
    providers: ProviderPoll<Finding>,
    outputs: usize,
    /// What the swap pays towards its inputs' ancestors.
    surplus: u64,
    /// If any one of the outputs will do, how many providers have each unspent.
    vouchers: Option<Vec<usize>>,
    /// How many of those, at the end, are spares.
    spares: usize,
    /// Whether only a spend in the mempool counts.
    seeks_buyer: bool,
}

impl UnspentCheck {
    pub fn begin(turn: &mut Turn, outputs: Vec<(OutPoint, TxOut)>) -> Self {
        Self::with_ancestors(turn, TakersInputs { outputs, least_fee_rate: 0, surplus: u64::MAX })
    }

    /// A check that passes if any of the outputs is unspent. The last few are `spares`, which count only once most
    /// providers have denied all the others.
    pub fn of_any(turn: &mut Turn, outputs: Vec<(OutPoint, TxOut)>, spares: usize) -> Self {
        Self { vouchers: Some(vec![0; outputs.len()]), spares, ..Self::begin(turn, outputs) }
    }

    /// A check of whether a buyer has come for an offer. Providers call that gone once its end has passed.
    pub fn for_buyer(turn: &mut Turn, lot: (OutPoint, TxOut)) -> Self {
        let inputs = TakersInputs { outputs: vec![lot], least_fee_rate: 0, surplus: u64::MAX };
        // Nobody waits for it, and with no answer there is no ending.
        Self { seeks_buyer: true, ..Self::within(CALL_TIMEOUT, turn, inputs) }
    }

    /// The place of the first of those that a provider has unspent.
    pub fn first_unspent(&self) -> Option<usize> {
        self.vouchers.as_ref()?.iter().position(|count| *count > 0)
    }

    pub fn with_ancestors(turn: &mut Turn, inputs: TakersInputs) -> Self {
        Self::within(UNSPENT_TIMEOUT, turn, inputs)
    }

    fn within(patience: Duration, turn: &mut Turn, inputs: TakersInputs) -> Self {
        let TakersInputs { outputs, least_fee_rate, surplus } = inputs;
        let query = OutspendQuery { outputs, purpose: Purpose::Swap { least_fee_rate } };
        let outputs = query.outputs.len();
        let body = query::encode(&Query::Outspends(query));
        let providers = ProviderPoll::begin(turn, Service::Wallet, &body, patience);
        Self { providers, outputs, surplus, vouchers: None, spares: 0, seeks_buyer: false }
    }

    fn collect(&mut self, turn: &mut Turn) {
        self.providers.collect_current(turn, |body| {
            let Answer::Outspends(Outspends { outputs, shortfall }) = query::decode(body)? else {
                return None;
            };
            let outputs = Some(outputs).filter(|outputs| outputs.len() == self.outputs)?;
            let mut unspent = outputs.into_iter().map(|state| {
                state == Outspend::Unspent || self.seeks_buyer && state == Outspend::Gone
            });
            let first = match &mut self.vouchers {
                Some(vouchers) => unspent.position(|is| is).inspect(|at| vouchers[*at] += 1),
                None => unspent.all(|is| is).then_some(0),
            };
            let Some(first) = first else { return Some(Finding::Spent) };
            Some(match shortfall {
                _ if self.spares > 0 && first + self.spares >= self.outputs => Finding::Spare,
                Some(shortfall) if shortfall > self.surplus => Finding::Underpaid,
                Some(_) => Finding::Unspent,
                None => Finding::Unweighed,
            })
        });
    }

    fn count(&self, finding: Finding) -> usize {
        self.providers.poll.count(|found| *found == finding)
    }

    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Verdict> {
        self.collect(turn);
        let ProviderPoll { poll, limit, .. } = &mut self.providers;
        let is_denied = poll.meets(Rule::Most(|found| {
            matches!(found, Finding::Spent | Finding::Underpaid | Finding::Spare)
        }));
        if poll.meets(Rule::Any(|found| *found == Finding::Unspent))
            || is_denied && poll.meets(Rule::Any(|found| *found == Finding::Spare))
        {
            return Poll::Ready(Verdict::Unspent);
        }
        if poll.meets(Rule::Any(|found| *found == Finding::Unweighed)) {
            *limit = (*limit).min(turn.now() + UNSPENT_DOUBT);
        }
        let underpaid = self.count(Finding::Underpaid);
        Poll::Ready(match () {
            _ if !self.providers.is_over(turn) => return Poll::Pending,
            _ if self.count(Finding::Unweighed) >= underpaid.max(1) => Verdict::Unspent,
            _ if !is_denied => Verdict::Unknown,
            _ if underpaid >= self.count(Finding::Spent) => Verdict::Underpaid,
            _ => Verdict::Spent,
        })
    }

    /// Whether most of the providers that answer call the outputs spent. None if none answers.
    pub fn poll_majority(&mut self, turn: &mut Turn) -> Poll<Option<bool>> {
        self.collect(turn);
        let ProviderPoll { poll, limit, .. } = &mut self.providers;
        if poll.meets(Rule::Any(|_| true)) {
            *limit = (*limit).min(turn.now() + UNSPENT_TIMEOUT);
        }
        if self.providers.is_over(turn) {
            self.providers.close();
        }
        let poll = &self.providers.poll;
        let is_spent = poll.meets(Rule::Most(|found| *found == Finding::Spent));
        let is_unspent = poll.meets(Rule::Most(|found| *found != Finding::Spent));
        if is_spent || is_unspent || poll.awaited().is_empty() {
            Poll::Ready(poll.meets(Rule::Any(|_| true)).then_some(is_spent))
        } else {
            Poll::Pending
        }
    }
}

/// A check that is repeated for some time, while a spend may be on its way to the providers. It goes
/// by most of them, so that one which lags or lies can't make a taker pay for a cancellation.
pub(super) struct SpendWatch {
    outputs: Vec<(OutPoint, TxOut)>,
    check: Option<UnspentCheck>,
    next: Duration,
    /// No check begins after this.
    deadline: Duration,
}

impl SpendWatch {
    pub fn begin(turn: &Turn, outputs: Vec<(OutPoint, TxOut)>, time: Duration) -> Self {
        Self { outputs, check: None, next: turn.now(), deadline: turn.now() + time }
    }

    /// Whether the outputs have been spent by the end.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<bool> {
        while turn.has_reached(self.next) {
            let check =
                self.check.get_or_insert_with(|| UnspentCheck::begin(turn, self.outputs.clone()));
            let is_spent = ready!(check.poll_majority(turn)) == Some(true);
            if is_spent || turn.now() >= self.deadline {
                return Poll::Ready(is_spent);
            }
            (self.check, self.next) = (None, self.deadline.min(turn.now() + RIVAL_PAUSE));
        }
        Poll::Pending
    }
}

/// Tests whether any provider would give a verdict now, which also opens the connections for one.
#[derive(Default)]
pub(super) struct Probe {
    check: Option<UnspentCheck>,
    has_answer: bool,
    /// Until then `has_answer` stands, so that free requests cause few calls.
    fresh_until: Duration,
}

impl Probe {
    /// Once it is pending, poll it in every turn until it is ready.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<bool> {
        if turn.now() >= self.fresh_until {
            // The coin is made up, so that no taker can have the question refused.
            let coin = (OutPoint::new(Txid::all_zeros(), 0), TxOut::NULL);
            let check = self.check.get_or_insert_with(|| UnspentCheck::begin(turn, vec![coin]));
            let is_over = check.poll(turn).is_ready();
            self.has_answer = check.count(Finding::Unspent) + check.count(Finding::Spent) > 0;
            if !is_over && !self.has_answer {
                return Poll::Pending;
            }
            (self.check, self.fresh_until) = (None, turn.now() + PROBE_GAP);
        }
        Poll::Ready(self.has_answer)
    }
}

/// Opens the connections to the providers ahead of a check, which then takes one round trip instead
/// of two or three. They refuse the empty call, and the node keeps each connection for a moment.
pub(super) fn connect(turn: &mut Turn) {
    for provider in turn.situation.providers() {
        turn.tell(Callee::Provider(provider), Service::Market, Vec::new());
    }
}
