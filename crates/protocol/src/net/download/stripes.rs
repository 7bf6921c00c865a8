//! Asks the relays that announce a block to push *stripes* of it, as soon as they have the slices.
//!
//! Headers run ahead of data, so this saves a round trip. A leaf shares the whole block out, which also
//! saves it every announcement and every request but the first. A relay asks only the peer that
//! brought it the header, since relays that waited for later ones would wait in circles.

use std::time::Duration;

use kestrel_chain::BlockId;
use rand::seq::IteratorRandom;

use super::pieces::Pieces;
use super::supplier::Supplier;
use super::wanted::{Assembly, Request};
use super::{Scheduler, Suppliers, View};
use crate::limits::{
    HEAD_START_SLICES, MEAN_BLOCK_SLICES, OUTLINE_COPIES, SMALL_BLOCK_SLICES, STRIPE_RATIO,
};
use crate::outbox::Outbox;
use crate::{Form, Message, PeerId, SliceSet};

/// Blocks that a relay has just announced.
#[derive(Clone, Copy)]
pub(crate) struct News {
    pub tip: BlockId,
    /// How many of the blocks up to the tip are new.
    pub count: u32,
    pub wanted: Portion,
}

/// How much of each new block to ask of the relay that announces it.
#[derive(Clone, Copy)]
pub(crate) enum Portion {
    /// A part in proportion to what the relay says that it can send.
    Stripe,
    /// The first slices to pass on, while the node pulls the others.
    HeadStart,
}

/// What a relay was asked for of each block, before their headers were known.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub slices: SliceSet,
    pub outline: bool,
    pub asked_at: Duration,
}

/// How far one block has been shared out, by the weights of the relays.
pub(super) struct Stripes {
    /// The weight of a relay that has named no rate. Every other is within `STRIPE_RATIO` of it, so
    /// that no claim wins most of a block.
    median: u64,
    total: u64,
    given: u64,
    count: usize,
}

impl Stripes {
    fn among(suppliers: &Suppliers, height: u32) -> Self {
        let relays = || suppliers.values().filter(|it| it.may_push(height));
        let mut rates: Vec<_> = relays().filter_map(|it| it.offered_rate).collect();
        rates.sort_unstable();
        let median = rates.get(rates.len().saturating_sub(1) / 2).map_or(0, |it| u64::from(*it));
        let stripes = Self { median: median.max(STRIPE_RATIO), total: 0, given: 0, count: 0 };
        Self { total: relays().map(|it| stripes.weight(it)).sum(), ..stripes }
    }

    fn weight(&self, relay: &Supplier) -> u64 {
        let claimed = relay.offered_rate.map_or(self.median, u64::from);
        claimed.clamp(self.median / STRIPE_RATIO, self.median * STRIPE_RATIO)
    }

    /// The next stripe. Nobody knows the block's length yet, so the slices are dealt in the order of
    /// their reversed bits, in which any stretch is spread evenly over a block of any length.
    fn take(&mut self, relay: &Supplier) -> SliceSet {
        let (from, to) = (self.given, self.total.min(self.given + self.weight(relay)));
        let places = from * 256 / self.total.max(1)..to * 256 / self.total.max(1);
        self.given = to;
        places.map(|place| (place as u8).reverse_bits()).collect()
    }
}

impl Scheduler {
    /// The relay is sending its share of this block.
    pub fn expect_share(&mut self, to: PeerId, block: BlockId, share: Share) {
        let Some(supplier) = self.suppliers.get_mut(&to) else { return };
        let pieces = Pieces { outline: share.outline, ..share.slices.into() };
        let row = self.wanted.get_mut(&block.height).filter(|it| it.block.id() == block);
        let is_whole = |it: &Request| it.pieces.bundle;
        let mut wanted = Pieces::NONE;
        if let Some(row) = row.filter(|it| !pieces.is_empty() && !it.requests.iter().any(is_whole))
        {
            row.assembly.get_or_insert_default();
            wanted = pieces & row.missing();
            let (pulled_at, due) = (share.asked_at, share.asked_at + supplier.estimate.round_trip);
            let request = Request::new(to, wanted, Form::Plain);
            let request = Request { pulled_at: Some(pulled_at), due: Some(due), ..request };
            row.requests.extend((!wanted.is_empty()).then_some(request));
        }
        supplier.expect_strays((pieces - wanted).len());
        self.alarm.ring();
    }

    pub(super) fn give_out_stripes(&mut self, view: &View, out: &mut Outbox) {
        let form = if self.pool.is_some() { Form::Thin } else { Form::Plain };
        let is_on_target = |news: &mut News| view.target.contains(news.tip);
        let news: Vec<_> = (self.suppliers.iter_mut())
            .filter_map(|(id, it)| Some((*id, it.news.take_if(is_on_target)?)))
            .collect();
        for (to, News { tip, count, wanted: portion }) in news {
            let heights = tip.height.saturating_sub(count - 1)..=tip.height;
            for (&height, wanted) in self.wanted.range_mut(heights) {
                let is_taken = |it: &Request| it.to == to || it.pulled_at.is_some();
                if wanted.bundles_in_check > 0 || wanted.requests.iter().any(is_taken) {
                    continue;
                }
                let Assembly { stripes, all, have, .. } =
                    &mut **wanted.assembly.get_or_insert_default();
                // Without stripes, slices that are here were pulled.
                if stripes.is_none() && !have.is_empty() {
                    continue;
                }
                let stripes =
                    stripes.get_or_insert_with(|| Stripes::among(&self.suppliers, height));
                let slices = match portion {
                    Portion::Stripe => stripes.take(&self.suppliers[&to]),
                    Portion::HeadStart if stripes.count > 0 => continue,
                    Portion::HeadStart if count == 1 => SliceSet::first(SMALL_BLOCK_SLICES),
                    Portion::HeadStart => {
                        let first = 0..MEAN_BLOCK_SLICES;
                        first.choose_multiple(&mut out.rng, HEAD_START_SLICES).into_iter().collect()
                    }
                };
                if slices.is_empty() {
                    continue;
                }
                let outline = all.is_none() && stripes.count < OUTLINE_COPIES;
                stripes.count += 1;
                let pieces = Pieces { outline, ..(slices & all.unwrap_or(slices)).into() };
                if !pieces.is_empty() {
                    wanted.requests.push(Request::new(to, pieces, form));
                    out.send(to, Message::Push { block: wanted.block.id(), slices, outline, form });
                }
            }
        }
    }
}
