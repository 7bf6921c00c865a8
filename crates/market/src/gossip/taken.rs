//! When a provider signs a new [`TakenNote`].

use std::time::Duration;

use bitcoin::OutPoint;
use ed25519_dalek::SigningKey;
use kestrel_wallet::{Ledger, Side};

use super::Gossip;
use crate::limits::{SHUN_BLOCKS, TAKEN_GAP, TAKEN_NOTE_OFFERS, TAKEN_OFFER_TIME};
use crate::{Id, Listing, TakenNote};

pub(super) struct Notary {
    key: SigningKey,
    /// The id of its last note, and what that says.
    last: Option<(Id, u32, Vec<OutPoint>)>,
    serial: u64,
    /// The version of the book that it has last looked at.
    seen: u64,
    /// It signs nothing before then.
    next: Duration,
}

impl Gossip {
    /// Makes this a provider's book, which tells the others what it has seen taken.
    pub fn sign_with(&mut self, key: SigningKey) {
        self.notary = Some(Notary { key, last: None, serial: 0, seen: 0, next: Duration::ZERO });
    }

    /// Whether a change of the taken offers needs a call of [`Gossip::advance`] that is not yet due.
    pub fn may_sign_note(&self, now: Duration) -> bool {
        self.notary.as_ref().is_some_and(|notary| notary.next <= now)
    }

    /// A provider that has seen nothing taken says so while others name some, or liars could hide any offer.
    pub(super) fn sign_note(&mut self, ledger: &dyn Ledger, now: Duration) -> Option<Duration> {
        let (book, notary) = (&self.book, self.notary.as_mut().filter(|_| ledger.is_synced())?);
        if now < notary.next {
            return Some(notary.next);
        }
        if std::mem::replace(&mut notary.seen, book.version()) == book.version() {
            return None;
        }
        let taken = book.taken().iter().filter_map(|offer| book.standing(offer));
        let mut rows = Vec::from_iter(taken.flat_map(|held| held.rows(Side::Sell, now)));
        rows.sort_unstable_by(crate::row::best_first);
        let offers = Vec::from_iter(rows.iter().take(TAKEN_NOTE_OFFERS).map(|it| it.id.outpoint));
        // The book may have a note of its own from before a restart.
        let place = TakenNote::place_of(notary.key.verifying_key().as_bytes());
        let (held, until) = (book.standing(&place), ledger.block().height + SHUN_BLOCKS - 1);
        let stands = |(id, its_end, said): &(Id, u32, Vec<OutPoint>)| {
            held.is_some_and(|held| held.id == *id) && (*its_end, said) == (until, &offers)
        };
        let is_quiet =
            offers.is_empty() && book.taken_notes().notes.iter().all(|it| it.offers.is_empty());
        if is_quiet || notary.last.as_ref().is_some_and(stands) {
            return None;
        }
        if let Some(Listing::Taken(note)) = held.map(|held| &held.listing) {
            notary.serial = notary.serial.max(note.serial);
        }
        notary.serial = notary.serial.saturating_add(1);
        let note = TakenNote::sign(&notary.key, book.network(), (until, notary.serial), &offers);
        let (note, next) = (
            Listing::Taken(note.into()),
            now + TAKEN_GAP.max(TAKEN_OFFER_TIME * offers.len() as u32),
        );
        (notary.last, notary.next) = (Some((note.id(), until, offers)), next);
        self.adopt(note, ledger, now);
        Some(next)
    }
}
