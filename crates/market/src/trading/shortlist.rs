//! Asks the providers for the best asks that nobody has taken yet.
//!
//! A taken offer stays in the book until the next block, so in a busy market hundreds of the best
//! rows are gone. Every swap passes through the providers, who therefore know which. Their word only
//! guides the choice of a row: it takes most of them to pass one over, and an order that is left with
//! none disregards them.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;
use kestrel_poll::Rule;
use kestrel_protocol::Service;
use kestrel_wallet::{Side, Terms};

use super::Turn;
use super::provider_poll::ProviderPoll;
use crate::draw::Reach;
use crate::limits::{DRAWN_ROWS, SHORTLIST_ROWS, SHORTLIST_TIMEOUT};
use crate::message::{Call, Shortlist, decode, encode};
use crate::row::Rate;
use crate::{Coverage, Draw, Row};

/// One provider's shortlist, whose listings are in the book.
struct Answer {
    named: BTreeSet<OutPoint>,
    /// The rate at which it stopped.
    cut: Option<Terms>,
    /// Whether it passed over taken offers.
    is_contested: bool,
    crowd: u32,
    unspent: Vec<OutPoint>,
}

pub(super) struct Shortlists {
    providers: ProviderPoll<Answer>,
    draw: Draw,
}

impl Shortlists {
    /// Asks for rows of which at most `tokens` must be bought.
    pub fn begin(turn: &mut Turn, tokens: Tokens, draw: Draw) -> Self {
        let body = encode(&Call::Shortlist(tokens, draw));
        Self {
            providers: ProviderPoll::begin(turn, Service::Market, &body, SHORTLIST_TIMEOUT),
            draw,
        }
    }

    /// Puts the answers' listings in the book. It is ready once most of the providers that have not
    /// failed have answered.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<()> {
        self.providers.collect(turn, |turn, provider, body| {
            let Shortlist { listings, cut, is_contested, crowd, mut unspent } = decode(body)?;
            // One that is behind has missed spends, and does not show that the node hears the chain.
            unspent.truncate(if turn.situation.current.contains(provider) {
                DRAWN_ROWS
            } else {
                0
            });
            if listings.len() > SHORTLIST_ROWS + DRAWN_ROWS
                || !Coverage::is_sound_cut(cut, Side::Sell)
            {
                return None;
            }
            let named = listings.iter().map(|listing| listing.outpoint()).collect();
            let is_sound = turn.gossip.learn(listings, turn.ledger, turn.now());
            is_sound.then_some(Answer { named, cut, is_contested, crowd, unspent })
        });
        if self.providers.poll.meets(Rule::Most(|_| true)) || self.providers.is_over(turn) {
            self.providers.close();
            return Poll::Ready(());
        }
        Poll::Pending
    }

    /// How far most of the answers reach. In a contested market a row within reach is not worth a wait.
    pub fn coverage(&self) -> Coverage {
        let cuts = self.providers.poll.answers().map(|answer| answer.cut).collect();
        // A single answer would be one provider's word.
        match Coverage::of(cuts, (self.half() + 1).max(2)) {
            Coverage::UpTo(cut) if self.is_contested() => Coverage::UpTo(self.reach().beyond(cut)),
            coverage => coverage,
        }
    }

    /// It goes by the largest crowd that most of the answers bear out.
    pub fn reach(&self) -> Reach {
        let mut crowds = Vec::from_iter(self.providers.poll.answers().map(|answer| answer.crowd));
        crowds.sort_unstable();
        self.draw.reach(crowds.into_iter().nth_back(self.half()).unwrap_or(0))
    }

    /// A row's place in the draw. There is one only while others are buying too.
    pub fn place(&self, row: &Row<'_>) -> Option<u64> {
        (self.is_named(row) && self.is_contested()).then(|| self.draw.place(row.id.outpoint))
    }

    fn is_contested(&self) -> bool {
        self.providers.poll.count(|answer| answer.is_contested) > self.half()
    }

    /// Whether most of the answers leave out a standing offer that they should otherwise have.
    pub fn is_taken(&self, row: &Row<'_>) -> bool {
        let covers = |answer: &Answer| answer.cut.is_none_or(|cut| Rate(row.rate) < Rate(cut));
        let denials = self.providers.poll.count(covers).saturating_sub(self.votes(row));
        row.id.quote.is_none() && self.is_contested() && denials > self.half().max(1)
    }

    /// Whether most of the answers name a row.
    pub fn is_named(&self, row: &Row<'_>) -> bool {
        self.votes(row) > self.half()
    }

    /// Whether the full nodes behind most of the answers have just found an offer unspent.
    pub fn vouches_for(&self, offer: &OutPoint, now: Duration) -> bool {
        now < self.providers.limit
            && self.providers.poll.count(|answer| answer.unspent.contains(offer)) > self.half()
    }

    fn votes(&self, row: &Row<'_>) -> usize {
        self.providers.poll.count(|answer| answer.named.contains(&row.id.outpoint))
    }

    /// Half of the answers, rounded down.
    fn half(&self) -> usize {
        self.providers.poll.answers().len() / 2
    }
}
