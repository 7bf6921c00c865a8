//! Asks providers whether a swap's coins exist, and whether its fee makes up for their ancestors,
//! before the wallet signs it.
//!
//! One provider's yes is enough, so liars can't stop a trade that an honest one vouches for. Without
//! a yes nothing is signed. A no ends the wait early only if it outnumbers those still to answer, since
//! lies come quicker than the truth. No coin rests on the answer: it only saves time and fees. The
//! calls also open the connections on which the swap is about to be sent.

use std::task::{Poll, ready};
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, TxOut, Txid};
use kestrel_messages::outspend::{Outspend, OutspendQuery, Outspends, Purpose};
use kestrel_protocol::{Callee, Service};
use kestrel_wallet::TakersInputs;
use kestrel_wallet::query::{self, Answer, Query};

use super::Turn;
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

pub(super) struct UnspentCheck {
    calls: Vec<u64>,
    outputs: usize,
    /// What the swap pays towards its inputs' ancestors.
    surplus: u64,
    assents: usize,
    denials: usize,
    /// The providers that have the outputs, and name a shortfall above the surplus, or can name none.
    underpaid: usize,
    unweighed: usize,
    deadline: Duration,
}

impl UnspentCheck {
    pub fn begin(turn: &mut Turn, outputs: Vec<(OutPoint, TxOut)>) -> Self {
        Self::with_ancestors(turn, TakersInputs { outputs, least_fee_rate: 0, surplus: u64::MAX })
    }

    pub fn with_ancestors(turn: &mut Turn, inputs: TakersInputs) -> Self {
        let TakersInputs { outputs, least_fee_rate, surplus } = inputs;
        let query = OutspendQuery { outputs, purpose: Purpose::Swap { least_fee_rate } };
        let outputs = query.outputs.len();
        let body = query::encode(&Query::Outspends(query));
        let calls = turn
            .situation
            .providers()
            .map(|provider| turn.ask(Callee::Provider(provider), Service::Wallet, body.clone()))
            .collect();
        let (deadline, [assents, denials, underpaid, unweighed]) =
            (turn.now() + UNSPENT_TIMEOUT, [0; 4]);
        Self { calls, outputs, surplus, assents, denials, underpaid, unweighed, deadline }
    }

    fn count(&mut self, turn: &mut Turn) {
        for body in turn.answers(&mut self.calls) {
            let Some(Answer::Outspends(Outspends { outputs, shortfall })) = query::decode(&body)
            else {
                continue;
            };
            match shortfall {
                _ if outputs.len() != self.outputs => {}
                _ if outputs.iter().any(|outspend| *outspend != Outspend::Unspent) => {
                    self.denials += 1
                }
                Some(shortfall) if shortfall > self.surplus => self.underpaid += 1,
                Some(_) => self.assents += 1,
                None => self.unweighed += 1,
            }
        }
    }

    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Verdict> {
        self.count(turn);
        if self.assents > 0 {
            return Poll::Ready(Verdict::Unspent);
        }
        let is_denied = self.denials + self.underpaid > self.calls.len();
        if is_denied || self.unweighed > 0 {
            self.deadline = self.deadline.min(turn.now() + UNSPENT_DOUBT);
        }
        let is_over = self.calls.is_empty() || turn.has_reached(self.deadline);
        let verdict = match () {
            _ if self.unweighed >= self.underpaid.max(1) => Verdict::Unspent,
            _ if !is_denied => Verdict::Unknown,
            _ if self.underpaid >= self.denials => Verdict::Underpaid,
            _ => Verdict::Spent,
        };
        if is_over { Poll::Ready(verdict) } else { Poll::Pending }
    }

    /// Whether most of the providers that answer call the outputs spent.
    fn poll_majority(&mut self, turn: &mut Turn) -> Poll<bool> {
        self.count(turn);
        let is_over = self.assents.abs_diff(self.denials) > self.calls.len()
            || self.calls.is_empty()
            || turn.has_reached(self.deadline);
        if is_over { Poll::Ready(self.denials > self.assents) } else { Poll::Pending }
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
            let is_spent = ready!(check.poll_majority(turn));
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
            self.has_answer = check.assents + check.denials > 0;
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
