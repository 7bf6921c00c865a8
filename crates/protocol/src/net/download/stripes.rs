//! A leaf shares a new block's slices out among its relays, which push each as soon as they have it.
//!
//! Headers run ahead of data, so this saves a round trip. It also saves a leaf every announcement
//! and every request but the first, and messages are most of what a block costs a processor.

use kestrel_chain::{BlockId, Chain};
use rand::seq::IteratorRandom;

use super::slices::{OUTLINE_COPIES, Spread};
use super::supplier::{Item, Request, Supplier};
use crate::limits::{FRESH_BLOCKS, OUTBOUND_RELAYS, RELIEVED_SLICES};
use crate::net::peer::Kind;
use crate::sync::tree::blocks_after;
use crate::{Form, Machine, Message, PeerId, SliceSet};

/// Every `of`th slice of a block, from `first`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Stripe {
    first: u8,
    of: u8,
}

impl Stripe {
    pub fn slices(self) -> SliceSet {
        (self.first..=u8::MAX).step_by(self.of.into()).collect()
    }

    pub fn contains(self, index: u8) -> bool {
        index % self.of == self.first
    }
}

/// A relay that is catching up passes headers on, but not yet their blocks.
fn may_push(supplier: &Supplier, height: u32) -> bool {
    let is_near =
        supplier.holds.is_some_and(|(_, to)| to.height.saturating_add(FRESH_BLOCKS) >= height);
    supplier.kind == Kind::Relay && supplier.is_member && supplier.strikes == 0 && is_near
}

impl Machine {
    /// A peer has just taken up the `count` blocks that end in `tip`.
    pub(crate) fn on_new_blocks(&mut self, id: PeerId, tip: BlockId, count: usize) {
        // Only leaves ask, because relays that waited for each other would wait in circles. A
        // provider's members have the block first, and nobody to wait for.
        if count == 0 || self.host.is_some() || self.peers.outbound(Kind::Provider) > 0 {
            return;
        }
        if let Some(supplier) =
            self.downloads.supplier_mut(id).filter(|it| may_push(it, tip.height))
        {
            supplier.news = Some((tip, count as u32));
            self.alarms.download.ring();
        }
    }

    /// Gives each relay that has announced the target one stripe of each of its new blocks.
    pub(super) fn ask_for_stripes(&mut self, fork: u32) {
        let target = self.target.clone();
        for place in 0..self.downloads.suppliers.len() {
            let news =
                self.downloads.suppliers[place].news.take_if(|(tip, _)| target.contains(*tip));
            let Some((tip, count)) = news else { continue };
            let after = fork.max(tip.height.saturating_sub(count));
            let blocks = blocks_after(&target, after, FRESH_BLOCKS as usize);
            for block in blocks.into_iter().filter(|block| block.height() <= tip.height) {
                self.ask_for_stripe(place, block);
            }
        }
    }

    fn ask_for_stripe(&mut self, place: usize, chain: &Chain) {
        let block = chain.id();
        if self.replay.has(block)
            || self.downloads.is_coming_whole(block)
            || self.downloads.suppliers[place].requests().any(|r| r.block == block)
        {
            return;
        }
        if self.downloads.spread(block).is_none() {
            self.add_spread(Spread::new(chain.clone(), self.out.now));
        }
        let relays =
            self.downloads.suppliers.iter().filter(|it| may_push(it, block.height)).count();
        let form = if self.downloads.pool_until.is_some() { Form::Thin } else { Form::Plain };
        let Some(spread) = self.downloads.spread(block) else { return };
        let stripe = *spread
            .next_stripe
            .get_or_insert(Stripe { first: 0, of: relays.min(OUTBOUND_RELAYS) as u8 });
        if stripe.first == stripe.of || spread.is_pulled {
            return;
        }
        (spread.next_stripe, spread.has_early) =
            (Some(Stripe { first: stripe.first + 1, ..stripe }), true);
        let (all, outline) =
            (spread.all, spread.all.is_none() && usize::from(stripe.first) < OUTLINE_COPIES);
        let supplier = &mut self.downloads.suppliers[place];
        supplier.ask_early(self.out.now, block, Item::Stripe(stripe, form));
        if outline {
            supplier.ask_early(self.out.now, block, Item::Outline);
        }
        all.into_iter().for_each(|all| supplier.spell_out_stripe(block, all));
        self.out.send(supplier.id, Message::Push { block, slices: stripe.slices(), outline, form });
    }

    /// Stripes are equal and relays are not, so one that is done takes over from the slowest.
    pub(super) fn relieve_slowest(&mut self, idle: usize) {
        let suppliers = &self.downloads.suppliers;
        if !may_push(&suppliers[idle], self.target.height()) || suppliers[idle].is_busy() {
            return;
        }
        let movable = |request: &&Request| {
            matches!(request.item, Item::Slice(..))
                && suppliers[idle].may_have_slices(request.block.height)
        };
        let owed = |it: &&Supplier| it.requests().filter(movable).count();
        let Some(slowest) =
            suppliers.iter().max_by_key(owed).filter(|it| owed(it) >= 2 * RELIEVED_SLICES)
        else {
            return;
        };

        let moved = slowest
            .requests()
            .filter(movable)
            .copied()
            .choose_multiple(&mut self.out.rng, RELIEVED_SLICES);
        for Request { block, item, .. } in moved {
            let Item::Slice(index, form) = item else { continue };
            self.withdraw(|request| (request.block, request.item) == (block, item));
            self.downloads.suppliers[idle].ask(self.out.now, block, item);
            let slices = [index].into_iter().collect();
            self.send_request(idle, Message::GetSlices { block, slices, outline: false, form });
        }
    }

    /// Once anyone offers the block, the stripes that were asked for early are owed.
    pub(super) fn start_clocks(&mut self, place: usize) {
        let patience = self.patience();
        let (spread, suppliers) =
            (&mut self.downloads.spreads[place], &mut self.downloads.suppliers);
        if spread.has_early && suppliers.iter().any(|it| !it.offers(spread).is_empty()) {
            spread.has_early = false;
            suppliers.iter_mut().for_each(|it| it.start_clock(self.out.now, spread.block.id()));
            self.alarms.deliveries.set(self.out.now + patience);
        }
    }
}
