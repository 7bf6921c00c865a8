//! A provider's answer to a buyer: the best asks that nobody has taken, and the offers of its draw.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::{OutPoint, TxOut};
use kestrel_ledger::Tokens;
use kestrel_messages::outspend::{Outspend, OutspendQuery, Outspends, Purpose};
use kestrel_wallet::{Ledger, Side, Terms};

use super::Gossip;
use crate::book::Held;
use crate::limits::{
    CALM_DRAW_DEPTH, CROWD_STEP, CROWDED_SHORTLIST_ROWS, DRAW_DEPTH, DRAWN_ROWS, FULL_NOTE_BYTES,
    MAX_FILLS, SHORTLIST_ROWS,
};
use crate::message::Shortlist;
use crate::{Draw, Id, Listing};

/// Whether an order could get all of its tokens from rows of this size.
fn is_useful(size: Tokens, wanted: Tokens) -> bool {
    size.0 >= wanted.0.div_ceil(MAX_FILLS as u64)
}

/// A shortlist that waits for the full node's word on the offers that its buyer is likely to choose.
/// That spares the buyer a round trip, in which others could take them.
pub struct ShortlistDraft {
    shortlist: Shortlist,
    likely: Vec<(Id, (OutPoint, TxOut))>,
}

impl ShortlistDraft {
    /// The question for the full node, if there is one.
    pub fn query(&self) -> Option<OutspendQuery> {
        let outputs = Vec::from_iter(self.likely.iter().map(|(_, lot)| lot.clone()));
        let purpose = Purpose::Swap { least_fee_rate: 0 };
        (!outputs.is_empty()).then_some(OutspendQuery { outputs, purpose })
    }

    pub fn finish(self, answer: Option<Outspends>) -> Shortlist {
        let found =
            self.likely.into_iter().zip(answer.into_iter().flat_map(|answer| answer.outputs));
        let unspent = found.filter(|(_, state)| *state == Outspend::Unspent).map(|((id, _), _)| id);
        Shortlist { unspent: unspent.collect(), ..self.shortlist }
    }
}

impl Gossip {
    /// The answer to a buyer of at most `tokens`, unless this node is still fetching the book.
    pub fn shortlist(
        &self,
        (tokens, draw): (Tokens, Draw),
        ledger: &dyn Ledger,
        now: Duration,
    ) -> Option<ShortlistDraft> {
        self.is_sure(ledger).then_some(())?;
        let (crowd, is_contested) = (self.crowd.size(now), self.book.has_taken());
        // In a crowd, the best rows only show the buyer what its draw may cost.
        let head = self.book.open_rows(Side::Sell, tokens, now).take(SHORTLIST_ROWS);
        let mut useful = (1..).zip(head).filter(|(_, (row, _))| is_useful(row.most, tokens));
        let last = (crowd >= CROWD_STEP).then(|| useful.nth(CROWDED_SHORTLIST_ROWS - 1)).flatten();
        let count = last.map_or(SHORTLIST_ROWS, |(count, _)| count);
        let (mut named, cut) = self.book.best(Side::Sell, count, tokens, now);
        // A preview shows the very best row, which need not be drawn.
        let mut likely = self.book.best(Side::Sell, 1, tokens, now).0;
        if let Some(cut) = cut.filter(|_| is_contested) {
            likely.extend(self.drawn(tokens, draw, crowd, cut));
        }
        named.extend(&likely);
        let likely = likely.iter().filter_map(|lot| match self.book.standing(lot)? {
            Held { id, listing: Listing::Offer { offer, .. }, .. } => {
                Some((*id, (*lot, offer.prevout())))
            }
            _ => None,
        });
        let listings = named.iter().filter_map(|entry| Some(self.book.kept(entry)?.id)).collect();
        let unspent = Vec::new();
        let shortlist = Shortlist { listings, cut, is_contested, crowd, unspent };
        Some(ShortlistDraft { shortlist, likely: likely.collect() })
    }

    /// The answer to a buyer that lacks some of the listings in a shortlist.
    pub fn listings(&self, ids: &[Id]) -> Vec<Listing> {
        let (mut room, ids) = (FULL_NOTE_BYTES, BTreeSet::from_iter(ids));
        let held =
            ids.into_iter().filter_map(|id| self.book.kept(&self.book.named(id)?.outpoint()));
        let fitting =
            held.filter(|it| room.checked_sub(it.bytes()).map(|left| room = left).is_some());
        fitting.map(|held| held.listing.clone()).collect()
    }

    /// The reach counts from the cut, since any row before it may be the best that suits the buyer.
    fn drawn(&self, tokens: Tokens, draw: Draw, crowd: u32, cut: Terms) -> Vec<OutPoint> {
        let is_calm = crowd < CROWD_STEP && draw.losses == 0;
        let (reach, depth) =
            (draw.reach(crowd), if is_calm { CALM_DRAW_DEPTH } else { DRAW_DEPTH });
        let lots = self.book.rates(Side::Sell).take(depth);
        let lots = lots.filter(|(rate, _)| rate.tokens <= tokens && rate.price > 0).enumerate();
        let near = lots.take_while(|(rank, (rate, _))| reach.covers(cut, *rank, *rate));
        let mut places = Vec::from_iter(
            near.map(|(_, (rate, lot))| (!is_useful(rate.tokens, tokens), draw.place(lot), lot)),
        );
        places.sort_unstable();
        let is_offer = |lot: &OutPoint| matches!(self.book.at(lot), Some(Listing::Offer { .. }));
        places.into_iter().map(|(.., lot)| lot).filter(is_offer).take(DRAWN_ROWS).collect()
    }
}
