//! Fetching the best rows in one round trip, ahead of the rest of the book.
//!
//! Several carriers each give their best listings, and the rate at which they stopped. The node
//! keeps all that are good. It takes the book as known only up to a rate that a quorum of them have
//! reached, so one honest carrier in the quorum is enough to bring every better row.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_poll::MAX_PROVIDERS;
use kestrel_protocol::PeerId;
use kestrel_wallet::{Ledger, Side, Terms};

use super::paths::{Path, independent};
use super::{Gossip, Output};
use crate::limits::{
    BEST_ASKED, BEST_BURST_BYTES, BEST_BYTE_INTERVAL, BEST_CALL_BYTES, BEST_FRESH, BEST_LISTINGS,
    BEST_PATIENCE, BEST_TAKEN_OFFERS, COMPARE_COST, LISTING_BURST, LISTING_INTERVAL,
};
use crate::listing::Flaw;
use crate::message::{Note, encode};
use crate::{Coverage, Listing};

const SIDES: [Side; 2] = [Side::Sell, Side::Buy];

/// One round of asking. It is forgotten once its answers are no longer fresh.
pub(super) struct Best {
    began: Duration,
    last_asked: Duration,
    asked: BTreeSet<PeerId>,
    answered: BTreeSet<PeerId>,
    /// Listings wait here until the ledger is synced and the node wants them.
    unread: Vec<(PeerId, Vec<Listing>)>,
    /// The rates at which the carriers that have the whole book stopped, on each side, and the paths of that.
    cuts: BTreeMap<PeerId, ([Option<Terms>; 2], Vec<Path>)>,
    /// Whether a provider has given its rows, in place of carriers that gave none.
    has_providers_rows: bool,
}

impl Best {
    pub fn new(now: Duration) -> Self {
        let (asked, answered, unread, cuts) = Default::default();
        Self {
            began: now,
            last_asked: now,
            asked,
            answered,
            unread,
            cuts,
            has_providers_rows: false,
        }
    }

    pub fn is_fresh(&self, now: Duration) -> bool {
        now < self.began + BEST_FRESH
    }

    /// Whether any carrier's rows have been read, even those of one that may lack some.
    pub fn is_heard(&self) -> bool {
        self.has_providers_rows || self.answered.len() > self.unread.len()
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.cuts.remove(&peer);
    }

    pub fn coverage(&self, side: Side, quorum: usize) -> Coverage {
        let mut answers = Vec::from_iter(self.answers(side));
        answers.sort_by(|(_, a, _), (_, b, _)| b.reach(a));
        let has_quorum =
            |last: &usize| independent(answers[..=*last].iter().map(|it| it.2)) >= quorum;
        (0..answers.len()).find(has_quorum).map_or(Coverage::Unknown, |last| answers[last].1)
    }

    /// How far each sure answer reaches on a side, once all have been read.
    pub fn answers(&self, side: Side) -> impl Iterator<Item = (PeerId, Coverage, &Vec<Path>)> {
        let cuts = self.cuts.iter().filter(|_| self.unread.is_empty());
        cuts.map(move |(&peer, (cuts, paths))| {
            (peer, Coverage::to(cuts[usize::from(side == SIDES[1])]), paths)
        })
    }
}

impl Gossip {
    /// Asks a few carriers at first, and more whenever too few have answered after a moment.
    pub(super) fn ask_for_best(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        self.best.take_if(|best| !best.is_fresh(now));
        self.read_best(ledger, now);
        let (quorum, sources) = (self.quorum(), self.sources(usize::MAX));
        let best = self.best.as_mut()?;
        let is_short = independent(best.cuts.values().map(|(_, paths)| paths)) < quorum;
        let is_late = is_short && best.last_asked + BEST_PATIENCE <= now;
        let wanted = BEST_ASKED.max(best.asked.len() + if is_late { quorum } else { 0 });
        for peer in sources {
            if best.asked.len() < wanted && best.asked.insert(peer) {
                best.last_asked = now;
                self.outputs.push_back(Output::Tell(peer, Note::GetBest));
            }
        }
        let next = Some(best.last_asked + BEST_PATIENCE).filter(|next| is_short && now < *next);
        next.or(Some(best.began + BEST_FRESH))
    }

    pub(super) fn on_best(
        &mut self,
        peer: PeerId,
        mut listings: Vec<Listing>,
        cuts: Option<[Option<Terms>; 2]>,
    ) {
        let Some(best) = self.best.as_mut().filter(|best| best.asked.contains(&peer)) else {
            return;
        };
        let is_sound = |cuts: &[Option<Terms>; 2]| {
            cuts.iter().zip(SIDES).all(|(cut, side)| Coverage::is_sound_cut(*cut, side))
        };
        if best.answered.insert(peer) {
            listings.truncate(2 * BEST_LISTINGS + MAX_PROVIDERS);
            best.unread.push((peer, listings));
            let paths = self.links[&peer].paths(false, self.role);
            best.cuts.extend(cuts.filter(is_sound).map(|cuts| (peer, (cuts, paths))));
        }
    }

    pub(super) fn read_best(&mut self, ledger: &dyn Ledger, now: Duration) {
        let best = self.best.as_mut().filter(|_| self.wants && ledger.is_synced());
        for (peer, listings) in
            best.map(|best| std::mem::take(&mut best.unread)).unwrap_or_default()
        {
            if !self.learn(listings, ledger, now) {
                self.outputs.push_back(Output::Expel(peer));
            }
        }
    }

    /// Takes those of some listings that are good, and returns false at the first that is forged.
    pub(crate) fn learn(
        &mut self,
        listings: Vec<Listing>,
        ledger: &dyn Ledger,
        now: Duration,
    ) -> bool {
        listings.into_iter().all(|listing| {
            let outpoint = listing.outpoint();
            let verdict = self.admit_from_peer(listing, ledger, now);
            if verdict == Ok(true) && self.carries() {
                self.add_news(outpoint);
            }
            verdict != Err(Flaw::Forged)
        })
    }

    pub(super) fn on_get_best(&mut self, peer: PeerId, ledger: &dyn Ledger, now: Duration) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        if !link.given.take(now, 2 * COMPARE_COST, LISTING_BURST, LISTING_INTERVAL) {
            return;
        }
        if !self.carries() {
            self.tell(peer, Note::Paths { is_whole: false, paths: self.vouched(Side::Sell).1 });
        }
        self.tell(peer, self.best_note(ledger, now));
    }

    /// Takes a provider's answer to [`Call::Best`](crate::message::Call::Best).
    pub fn take_providers_best(&mut self, answer: Note, ledger: &dyn Ledger, now: Duration) {
        let Note::Best { mut listings, cuts: Some(_) } = answer else { return };
        listings.truncate(2 * BEST_LISTINGS + MAX_PROVIDERS);
        if ledger.is_synced() && self.learn(listings, ledger, now) {
            self.prefetch(now);
            self.best.iter_mut().for_each(|best| best.has_providers_rows = true);
        }
    }

    /// A provider's encoded answer to that call, unless it has used up its allowance for such answers.
    pub fn providers_best(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Vec<u8>> {
        let answer = encode(&self.best_note(ledger, now));
        let bytes = BEST_CALL_BYTES + answer.len() as u32;
        self.given.take(now, bytes, BEST_BURST_BYTES, BEST_BYTE_INTERVAL).then_some(answer)
    }

    /// The best listings of both sides.
    fn best_note(&self, ledger: &dyn Ledger, now: Duration) -> Note {
        let [(asks, ask_cut), (bids, bid_cut)] =
            SIDES.map(|side| self.book.best(side, BEST_LISTINGS, Tokens(u64::MAX), now));
        let mut listings = self.book.copies(&asks | &bids);
        // In a rush the notes are long, and would be in an order's way. A comparison brings them then.
        let notes = self.book.taken_notes().notes;
        if notes.iter().map(|note| note.offers.len()).sum::<usize>() <= BEST_TAKEN_OFFERS {
            listings.extend(notes.into_iter().map(|note| Listing::Taken(note.clone().into())));
        }
        let cuts = [(Side::Sell, ask_cut), (Side::Buy, bid_cut)].map(|(side, cut)| {
            let known = if self.carries() { Coverage::Whole } else { self.vouched(side).0 };
            known.limit(cut)
        });
        let is_sure = if self.carries() { self.is_sure(ledger) } else { ledger.is_synced() };
        let cuts = cuts[0].zip(cuts[1]).filter(|_| is_sure).map(Into::into);
        Note::Best { listings, cuts }
    }
}
