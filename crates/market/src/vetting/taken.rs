//! The offers that swaps in the providers' mempools have taken.
//!
//! In a rush those are thousands of the best rows, so a provider names them all at once, from memory.
//! It spends only a small part of its line on that. A node that it turns away waits for the next block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_protocol::Allowance;
use kestrel_wallet::Side;

use crate::limits::{
    BOOK_SLOTS, SHUN_BLOCKS, TAKEN_BURST_BYTES, TAKEN_BYTE_INTERVAL, TAKEN_CALL_BYTES, TAKEN_GAP,
};
use crate::message::{Call, TakenOffers, decode, encode};
use crate::{Draw, Gossip, Row};

#[derive(Default)]
pub(super) struct Taken {
    /// The height until which each is hidden, unless providers bear that out anew.
    hidden: BTreeMap<OutPoint, u32>,
    /// The node asks again once it has reached both.
    due: (u32, Duration),
    /// Bounds a provider's answers.
    given: Allowance,
}

impl Taken {
    pub fn hides(&self, row: &Row<'_>) -> bool {
        self.hidden.contains_key(&row.id.outpoint)
    }
}

impl super::Vetting {
    /// Whether a provider can spare this many bytes for telling a trader about the book.
    pub fn may_give(&mut self, bytes: usize, now: Duration) -> bool {
        let bytes = TAKEN_CALL_BYTES + bytes as u32;
        self.taken.given.take(now, bytes, TAKEN_BURST_BYTES, TAKEN_BYTE_INTERVAL)
    }
}

pub(super) fn question(salt: u64) -> Vec<u8> {
    encode(&Call::Taken(salt))
}

/// The salt keeps anyone from making an offer that is mistaken for another.
fn fingerprint(salt: u64, offer: OutPoint) -> [u8; 4] {
    (Draw { seed: salt, losses: 0 }.place(offer) as u32).to_le_bytes()
}

impl Gossip {
    /// A provider's answer.
    pub fn taken_offers(&mut self, salt: u64, now: Duration) -> TakenOffers {
        if !self.vetting.may_give(4 * self.book().taken().len().min(BOOK_SLOTS), now) {
            return TakenOffers::Busy;
        }
        let listed = self.book().taken().iter().filter(|offer| self.book().at(offer).is_some());
        TakenOffers::These(listed.map(|offer| fingerprint(salt, *offer)).collect())
    }

    pub(super) fn is_due_to_ask_taken(&mut self, height: u32, now: Duration) -> bool {
        self.vetting.taken.hidden.retain(|_, until| height < *until);
        let (due_height, due_time) = self.vetting.taken.due;
        let has_offers =
            || self.book().rows(Side::Sell, now).iter().any(|row| row.id.quote.is_none());
        let is_due = due_height <= height && due_time <= now && has_offers();
        if is_due {
            self.vetting.taken.due = (0, now + TAKEN_GAP);
        }
        is_due
    }

    /// Says whether one of the first `depth` rows is still shown only because too few have answered.
    pub(super) fn weigh_taken(
        &mut self,
        (salt, depth): (u64, usize),
        answers: &[Vec<u8>],
        providers: usize,
        height: u32,
        now: Duration,
    ) -> bool {
        let mut lists = Vec::new();
        for answer in answers.iter().filter_map(|body| decode(body)) {
            match answer {
                TakenOffers::These(list) => {
                    lists.push(BTreeSet::from_iter(list.into_iter().take(BOOK_SLOTS)))
                }
                TakenOffers::Busy if answers.len() == 1 => self.vetting.taken.due.0 = height + 1,
                TakenOffers::Busy => {}
            }
        }
        let rows = Vec::from_iter(self.known_rows(Side::Sell, now).iter().map(|row| row.id));
        let (hidden, mut place, mut is_in_doubt) = (&mut self.vetting.taken.hidden, 0, false);
        for row in rows.into_iter().filter(|row| row.quote.is_none() && !lists.is_empty()) {
            let name = fingerprint(salt, row.outpoint);
            if !lists.iter().all(|list| list.contains(&name)) {
                hidden.remove(&row.outpoint);
                place += 1;
            } else if 2 * lists.len() > providers {
                hidden.insert(row.outpoint, height + SHUN_BLOCKS);
            } else {
                is_in_doubt |= place < depth && !hidden.contains_key(&row.outpoint);
            }
        }
        is_in_doubt
    }
}
