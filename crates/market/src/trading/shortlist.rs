//! Asks the providers for the best asks that nobody has taken yet.
//!
//! A taken offer stays in the book until the next block, so in a busy market hundreds of the best
//! rows are gone. Every swap passes through the providers, who therefore know which. Their word only
//! guides the choice of a row: it takes most of them to pass one over, and an order that is left with
//! none disregards them.

use std::collections::BTreeSet;
use std::task::Poll;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;
use kestrel_poll::Rule;
use kestrel_protocol::Service;
use kestrel_wallet::{Side, Terms};

use super::Turn;
use super::provider_poll::ProviderPoll;
use crate::limits::{SHORTLIST_ROWS, SHORTLIST_TIMEOUT};
use crate::message::{Call, Shortlist, decode, encode};
use crate::row::{Rate, near_tie};
use crate::{Coverage, Row};

/// One provider's shortlist, whose listings are in the book.
struct Answer {
    named: BTreeSet<OutPoint>,
    /// The rate at which it stopped.
    cut: Option<Terms>,
    /// Whether it passed over taken offers.
    is_contested: bool,
}

pub(super) struct Shortlists(ProviderPoll<Answer>);

impl Shortlists {
    /// Asks for rows of which at most `tokens` must be bought.
    pub fn begin(turn: &mut Turn, tokens: Tokens) -> Self {
        let body = encode(&Call::Shortlist(tokens));
        Self(ProviderPoll::begin(turn, Service::Market, &body, SHORTLIST_TIMEOUT))
    }

    /// Puts the answers' listings in the book. It is ready once most of the providers that have not
    /// failed have answered.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<()> {
        self.0.collect(turn, |turn, _, body| {
            let Shortlist { listings, cut, is_contested } = decode(body)?;
            if listings.len() > SHORTLIST_ROWS || !Coverage::is_sound_cut(cut, Side::Sell) {
                return None;
            }
            let named = listings.iter().map(|listing| listing.outpoint()).collect();
            let is_sound = turn.gossip.learn(listings, turn.ledger, turn.now());
            is_sound.then_some(Answer { named, cut, is_contested })
        });
        if self.0.poll.meets(Rule::Most(|_| true)) || self.0.is_over(turn) {
            self.0.close();
            return Poll::Ready(());
        }
        Poll::Pending
    }

    /// How far most of the answers reach. In a contested market a near tie is not worth a wait.
    pub fn coverage(&self) -> Coverage {
        let cuts = self.0.poll.answers().map(|answer| answer.cut).collect();
        // A single answer would be one provider's word.
        match Coverage::of(cuts, (self.half() + 1).max(2)) {
            Coverage::UpTo(cut) if self.is_contested() => Coverage::UpTo(near_tie(cut)),
            coverage => coverage,
        }
    }

    pub fn is_contested(&self) -> bool {
        self.0.poll.count(|answer| answer.is_contested) > self.half()
    }

    /// Whether most of the answers leave out a standing offer that they should otherwise have.
    pub fn is_taken(&self, row: &Row<'_>) -> bool {
        let covers = |answer: &Answer| answer.cut.is_none_or(|cut| Rate(row.rate) < Rate(cut));
        let denials = self.0.poll.count(covers).saturating_sub(self.votes(row));
        row.id.quote.is_none() && self.is_contested() && denials > self.half().max(1)
    }

    /// Whether most of the answers name a row.
    pub fn is_named(&self, row: &Row<'_>) -> bool {
        self.votes(row) > self.half()
    }

    fn votes(&self, row: &Row<'_>) -> usize {
        self.0.poll.count(|answer| answer.named.contains(&row.id.outpoint))
    }

    /// Half of the answers, rounded down.
    fn half(&self) -> usize {
        self.0.poll.answers().len() / 2
    }
}
