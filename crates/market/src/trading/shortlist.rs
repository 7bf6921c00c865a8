//! Asks the providers for the best asks that nobody has taken yet.
//!
//! A taken offer stays in the book until the next block, so in a busy market hundreds of the best
//! rows are gone. Every swap passes through the providers, who therefore know which. Their word only
//! guides the choice of a row: it takes most of them to pass one over, and an order that is left with
//! none disregards them.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;
use kestrel_protocol::{Callee, Service};
use kestrel_wallet::{Side, Terms};

use super::Turn;
use crate::limits::{SHORTLIST_ROWS, SHORTLIST_TIMEOUT};
use crate::message::{Call, Shortlist, decode, encode};
use crate::row::{Rate, near_tie};
use crate::{Coverage, Row};

pub(super) struct Shortlists {
    calls: Vec<u64>,
    deadline: Duration,
    /// Of each answer, the rate at which it stopped and whether it passed over taken offers.
    cuts: Vec<Option<Terms>>,
    contested: usize,
    /// How many answers name each listing.
    votes: BTreeMap<OutPoint, usize>,
}

impl Shortlists {
    /// Asks for rows of which at most `tokens` must be bought.
    pub fn begin(turn: &mut Turn, tokens: Tokens) -> Self {
        let body = encode(&Call::Shortlist(tokens));
        let calls = turn
            .situation
            .providers()
            .map(|provider| turn.ask(Callee::Provider(provider), Service::Market, body.clone()))
            .collect();
        let (deadline, votes) = (turn.now() + SHORTLIST_TIMEOUT, BTreeMap::new());
        Self { calls, deadline, cuts: Vec::new(), contested: 0, votes }
    }

    /// Puts the answers' listings in the book. It is ready once most of the providers that have not
    /// failed have answered.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<()> {
        for body in turn.answers(&mut self.calls) {
            let answer =
                decode::<Shortlist>(&body).filter(|it| it.listings.len() <= SHORTLIST_ROWS);
            let is_sound = |it: &Shortlist| Coverage::is_sound_cut(it.cut, Side::Sell);
            let Some(Shortlist { listings, cut, is_contested }) = answer.filter(is_sound) else {
                continue;
            };
            let named: BTreeSet<_> = listings.iter().map(|listing| listing.outpoint()).collect();
            if turn.gossip.learn(listings, turn.ledger, turn.now()) {
                named
                    .into_iter()
                    .for_each(|outpoint| *self.votes.entry(outpoint).or_default() += 1);
                self.cuts.push(cut);
                self.contested += usize::from(is_contested);
            }
        }
        if self.cuts.len() > self.calls.len()
            || self.calls.is_empty()
            || turn.has_reached(self.deadline)
        {
            self.calls.clear();
            return Poll::Ready(());
        }
        Poll::Pending
    }

    /// How far most of the answers reach. In a contested market a near tie is not worth a wait.
    pub fn coverage(&self) -> Coverage {
        // A single answer would be one provider's word.
        match Coverage::of(self.cuts.clone(), (self.cuts.len() / 2 + 1).max(2)) {
            Coverage::UpTo(cut) if self.is_contested() => Coverage::UpTo(near_tie(cut)),
            coverage => coverage,
        }
    }

    pub fn is_contested(&self) -> bool {
        self.contested > self.cuts.len() / 2
    }

    /// Whether most of the answers leave out a standing offer that they should otherwise have.
    pub fn is_taken(&self, row: &Row<'_>) -> bool {
        let covers = |cut: &&Option<Terms>| cut.is_none_or(|cut| Rate(row.rate) < Rate(cut));
        let denials = self.cuts.iter().filter(covers).count().saturating_sub(self.votes(row));
        row.id.quote.is_none() && self.is_contested() && denials > (self.cuts.len() / 2).max(1)
    }

    /// Whether most of the answers name a row.
    pub fn is_named(&self, row: &Row<'_>) -> bool {
        2 * self.votes(row) > self.cuts.len()
    }

    fn votes(&self, row: &Row<'_>) -> usize {
        self.votes.get(&row.id.outpoint).copied().unwrap_or(0)
    }
}
