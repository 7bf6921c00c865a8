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
use kestrel_poll::{ProviderId, Rule};
use kestrel_wallet::{Side, Terms};

use super::Turn;
use super::gathering::{Gathering, Items};
use crate::draw::Reach;
use crate::limits::{LIKELY_ROWS, SHORTLIST_IDS, SHORTLIST_TIMEOUT};
use crate::message::{Call, Shortlist, decode};
use crate::row::Rate;
use crate::{Coverage, Draw, Id, Listing, Row};

/// The entries of the listings that providers have named. Two versions of a listing have one entry.
#[derive(Default)]
struct Entries(BTreeMap<Id, OutPoint>);

impl Items for Entries {
    type Answer = Shortlist;

    fn read(&self, turn: &Turn, from: ProviderId, body: &[u8]) -> Option<(Shortlist, Vec<Id>)> {
        let mut answer: Shortlist = decode(body)?;
        // One that is behind has missed spends, and does not show that the node hears the chain.
        answer.unspent.truncate(if turn.situation.current.contains(from) {
            LIKELY_ROWS
        } else {
            0
        });
        let is_sound = answer.listings.len() <= SHORTLIST_IDS
            && Coverage::is_sound_cut(answer.cut, Side::Sell);
        is_sound.then(|| answer.listings.clone()).map(|ids| (answer, ids))
    }

    fn has(&mut self, turn: &Turn, id: &Id) -> bool {
        self.0.extend(turn.gossip.book().named(id).map(|listing| (*id, listing.outpoint())));
        self.0.contains_key(id)
    }

    fn ask_for(ids: Vec<Id>) -> Call {
        Call::Listings(ids)
    }

    fn learn(&mut self, turn: &mut Turn, asked: &[Id], body: &[u8]) -> bool {
        let listings = decode::<Vec<Listing>>(body).filter(|it| it.len() <= asked.len());
        let Some(listings) = listings else { return false };
        // Each is checked before it counts as had, or one forgery would hide the rows after it.
        listings.into_iter().all(|listing| {
            let entry = (listing.id(), listing.outpoint());
            let is_sound = turn.gossip.learn(vec![listing], turn.ledger, turn.now());
            self.0.extend(is_sound.then_some(entry));
            is_sound
        })
    }
}

/// One provider's shortlist, whose listings are in the book.
struct Answer {
    named: BTreeSet<OutPoint>,
    /// The rate at which it stopped.
    cut: Option<Terms>,
    /// Whether it passed over taken offers.
    is_contested: bool,
    crowd: u32,
    unspent: Vec<Id>,
}

pub(super) struct Shortlists {
    providers: Gathering<Entries>,
    /// Whether most have answered, or their time is up.
    is_ready: bool,
    answers: Vec<Answer>,
    draw: Draw,
    /// What it was asked for, at which height, and until when the answers are fresh.
    subject: (Tokens, u32),
    fresh_until: Duration,
}

impl Shortlists {
    /// Asks for rows of which at most `tokens` must be bought.
    pub fn begin(turn: &mut Turn, tokens: Tokens, draw: Draw) -> Self {
        let (all, call) = (turn.situation.providers().collect(), Call::Shortlist(tokens, draw));
        Self {
            providers: Gathering::begin(turn, all, (&call, SHORTLIST_TIMEOUT), Entries::default()),
            is_ready: false,
            answers: Vec::new(),
            draw,
            subject: (tokens, turn.height()),
            fresh_until: turn.now() + SHORTLIST_TIMEOUT,
        }
    }

    /// The same during a catch-up, for a choice at its end.
    pub fn ahead(turn: &mut Turn, tokens: Tokens) -> Self {
        let draw = Draw { seed: turn.seed(), losses: 0 };
        Self { subject: (tokens, turn.situation.target), ..Self::begin(turn, tokens, draw) }
    }

    /// Takes in the replies while they are fresh. It fetches no listing, since the best rows should bring those.
    pub fn keep(mut self, turn: &mut Turn) -> Option<Self> {
        (turn.now() < self.fresh_until).then_some(())?;
        self.providers.advance(turn);
        Some(self)
    }

    /// Whether they can serve another choice of up to `tokens`.
    pub fn serve(&self, turn: &Turn, tokens: Tokens) -> bool {
        let poll = self.providers.poll();
        let may_count = poll.answers().len() + poll.awaited().len();
        self.subject == (tokens, turn.height())
            && turn.now() < self.fresh_until
            && match self.is_ready {
                true => self.coverage() != Coverage::Unknown,
                false => 2 * may_count > turn.situation.roster.len(),
            }
    }

    /// Puts the answers' listings in the book. It is ready once most of the providers that have not
    /// failed have answered.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<()> {
        if self.is_ready {
            return Poll::Ready(());
        }
        let open = &mut self.providers;
        open.advance(turn);
        if !open.poll().meets(Rule::Most(|_| true)) && !open.is_over(turn) {
            open.fetch(turn);
            // Peers may bring the listings first.
            turn.agenda.awaits_book |= open.is_fetching();
            return Poll::Pending;
        }
        let answer =
            |Shortlist { listings, cut, is_contested, crowd, unspent }: &Shortlist| Answer {
                named: listings.iter().filter_map(|id| open.items.0.get(id)).copied().collect(),
                cut: *cut,
                is_contested: *is_contested,
                crowd: *crowd,
                unspent: unspent.clone(),
            };
        (self.answers, self.is_ready) = (open.poll().answers().map(answer).collect(), true);
        Poll::Ready(())
    }

    /// Also fetches what the other answers so far have named. Call it if the book has no row, since most
    /// providers may be hiding them.
    pub fn poll_rest(&mut self, turn: &mut Turn) -> Poll<()> {
        self.providers.advance(turn);
        if !self.providers.is_fetching() || self.providers.is_over(turn) {
            return Poll::Ready(());
        }
        self.providers.fetch(turn);
        Poll::Pending
    }

    /// How far most of the answers reach. In a contested market a row within reach is not worth a wait.
    pub fn coverage(&self) -> Coverage {
        let cuts = self.answers.iter().map(|answer| answer.cut).collect();
        // A single answer would be one provider's word.
        match Coverage::of(cuts, (self.half() + 1).max(2)) {
            Coverage::UpTo(cut) if self.is_contested() => Coverage::UpTo(self.reach().beyond(cut)),
            coverage => coverage,
        }
    }

    /// It goes by the largest crowd that most of the answers bear out.
    pub fn reach(&self) -> Reach {
        let mut crowds = Vec::from_iter(self.answers.iter().map(|answer| answer.crowd));
        crowds.sort_unstable();
        self.draw.reach(crowds.into_iter().nth_back(self.half()).unwrap_or(0))
    }

    /// A row's place in the draw. There is one only while others are buying too.
    pub fn place(&self, row: &Row<'_>) -> Option<u64> {
        (self.is_named(row) && self.is_contested()).then(|| self.draw.place(row.id.outpoint))
    }

    fn is_contested(&self) -> bool {
        self.count(|answer| answer.is_contested) > self.half()
    }

    /// Whether most of the answers leave out a standing offer that they should otherwise have.
    pub fn is_taken(&self, row: &Row<'_>) -> bool {
        let covers = |answer: &Answer| answer.cut.is_none_or(|cut| Rate(row.rate) < Rate(cut));
        let denials = self.count(covers).saturating_sub(self.votes(row));
        row.id.quote.is_none() && self.is_contested() && denials > self.half().max(1)
    }

    /// While others are buying too, only the rows that most answers name do.
    pub fn seems_open(&self, row: &Row<'_>) -> bool {
        self.is_named(row) || !self.is_contested()
    }

    /// Whether most of the answers name a row.
    pub fn is_named(&self, row: &Row<'_>) -> bool {
        self.votes(row) > self.half()
    }

    /// Whether the full nodes behind the answers have just found an offer unspent. One is enough to sign,
    /// but an order that `races` others goes by most.
    pub fn vouches_for(&self, turn: &Turn, offer: &OutPoint, races: bool) -> bool {
        let Some(held) = turn.gossip.book().standing(offer) else { return false };
        turn.now() < self.fresh_until
            && self.count(|answer| answer.unspent.contains(&held.id))
                > if races { self.half() } else { 0 }
    }

    fn count(&self, is_of_kind: impl Fn(&Answer) -> bool) -> usize {
        self.answers.iter().filter(|answer| is_of_kind(answer)).count()
    }

    fn votes(&self, row: &Row<'_>) -> usize {
        self.count(|answer| answer.named.contains(&row.id.outpoint))
    }

    /// Half of the answers, rounded down.
    fn half(&self) -> usize {
        self.answers.len() / 2
    }
}
