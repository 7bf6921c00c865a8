//! Fetching the best rows in one round trip, ahead of the rest of the book.
//!
//! Several carriers each give their best listings, and the rate at which they stopped. The node
//! keeps all that are good. It takes the book as known only up to a rate that a quorum of them have
//! reached, so one honest carrier in the quorum is enough to bring every better row.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_protocol::PeerId;
use kestrel_wallet::{Ledger, Side, Terms};

use super::{Coverage, Gossip, Output};
use crate::limits::{
    BEST_ASKED, BEST_BYTES, BEST_FRESH, BEST_LISTINGS, BEST_PATIENCE, COMPARE_COST, LISTING_BURST,
    LISTING_INTERVAL,
};
use crate::listing::Flaw;
use crate::message::Note;
use crate::row::better;
use crate::{Listing, Row};

const SIDES: [Side; 2] = [Side::Sell, Side::Buy];

/// One round of asking. It is forgotten once its answers are no longer fresh.
pub(super) struct Best {
    began: Duration,
    asked: BTreeSet<PeerId>,
    answered: BTreeSet<PeerId>,
    /// Listings wait here until the ledger is synced and the node wants them.
    unread: Vec<(PeerId, Vec<Listing>)>,
    /// The rates at which the carriers that have the whole book stopped, on each side.
    cuts: Vec<[Option<Terms>; 2]>,
}

impl Best {
    pub fn new(now: Duration) -> Self {
        let (asked, answered, unread, cuts) = Default::default();
        Self { began: now, asked, answered, unread, cuts }
    }

    pub fn is_fresh(&self, now: Duration) -> bool {
        now < self.began + BEST_FRESH
    }

    pub fn coverage(&self, side: Side, quorum: usize) -> Coverage {
        let mut cuts: Vec<_> =
            self.cuts.iter().map(|cuts| cuts[usize::from(side == SIDES[1])]).collect();
        // The furthest first.
        cuts.sort_by(|a, b| match (a, b) {
            (Some(a), Some(b)) => better(*b, *a),
            _ => a.is_some().cmp(&b.is_some()),
        });
        match cuts.get(quorum - 1).filter(|_| self.unread.is_empty()) {
            None => Coverage::Unknown,
            Some(None) => Coverage::Whole,
            Some(&Some(rate)) => Coverage::UpTo(rate),
        }
    }
}

impl Gossip {
    /// Asks a few carriers at first, and all of them if too few have answered after a moment.
    pub(super) fn ask_for_best(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        self.best.take_if(|best| !best.is_fresh(now));
        self.read_best(ledger, now);
        let (quorum, carriers) = (self.quorum(), self.carriers());
        let best = self.best.as_mut()?;
        let (widens, is_short) = (best.began + BEST_PATIENCE, best.cuts.len() < quorum);
        let wanted = if is_short && widens <= now { 3 * BEST_ASKED } else { BEST_ASKED };
        for peer in carriers {
            if best.asked.len() < wanted && best.asked.insert(peer) {
                self.outputs.push_back(Output::Tell(peer, Note::GetBest));
            }
        }
        Some(if is_short && now < widens { widens } else { best.began + BEST_FRESH })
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
            let fits = |(cut, side): (&Option<Terms>, Side)| {
                cut.is_none_or(|cut| cut.side == side && cut.check().is_ok())
            };
            cuts.iter().zip(SIDES).all(fits)
        };
        if best.answered.insert(peer) {
            listings.truncate(2 * BEST_LISTINGS);
            best.unread.push((peer, listings));
            best.cuts.extend(cuts.filter(is_sound));
        }
    }

    pub(super) fn read_best(&mut self, ledger: &dyn Ledger, now: Duration) {
        let best = self.best.as_mut().filter(|_| self.wants && ledger.is_synced());
        for (peer, listings) in
            best.map(|best| std::mem::take(&mut best.unread)).unwrap_or_default()
        {
            for listing in listings {
                let outpoint = listing.outpoint();
                match self.book.admit(listing, false, ledger, now) {
                    Ok(true) if self.carries => self.add_news(outpoint),
                    Err(Flaw::Forged) => {
                        self.outputs.push_back(Output::Expel(peer));
                        break;
                    }
                    _ => {}
                }
            }
        }
    }

    pub(super) fn on_get_best(&mut self, peer: PeerId, ledger: &dyn Ledger, now: Duration) {
        let is_sure = self.is_sure(ledger);
        let Some(link) = self.links.get_mut(&peer) else { return };
        if !link.given.take(now, 2 * COMPARE_COST, LISTING_BURST, LISTING_INTERVAL) {
            return;
        }
        let mut chosen = BTreeSet::new();
        let cuts = SIDES.map(|side| {
            let mut rows = self.book.rows(side, now);
            let by_rate = |a: &Row, b: &Row| better(a.rate, b.rate);
            if rows.len() > BEST_LISTINGS {
                rows.select_nth_unstable_by(BEST_LISTINGS, by_rate);
                rows.truncate(BEST_LISTINGS + 1);
            }
            rows.sort_by(by_rate);
            let mut bytes = 0;
            let fits = rows.iter().take(BEST_LISTINGS).take_while(|row| {
                bytes += self.book.at(&row.id.outpoint).map_or(0, |listing| listing.measure().1);
                bytes <= BEST_BYTES
            });
            let (given, rest) = rows.split_at(fits.count());
            chosen.extend(given.iter().map(|row| row.id.outpoint));
            rest.first().map(|row| row.rate)
        });
        let listings =
            chosen.iter().filter_map(|outpoint| self.book.at(outpoint)).cloned().collect();
        self.tell(peer, Note::Best { listings, cuts: is_sure.then_some(cuts) });
    }
}
