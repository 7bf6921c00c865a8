//! New blocks: slices from whichever peers announce them.

use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};
use rand::seq::{IteratorRandom, SliceRandom};

use super::Downloads;
use super::stripes::Stripe;
use super::supplier::Item;
use crate::limits::{FRESH_BLOCKS, MAX_BUNDLE_BYTES, MAX_LAG, PARKED_SLICES};
use crate::net::ration::BlockRation;
use crate::sync::tree::blocks_after;
use crate::{Form, Job, Machine, Message, PeerId, SliceSet, Verdict};

/// The size assumed for a slice until one of its block has come.
const USUAL_SLICE_BYTES: usize = 8_000;
/// Peers asked for an outline at once.
pub(super) const OUTLINE_COPIES: usize = 2;

/// A block that moves as slices.
pub(crate) struct Spread {
    pub block: Chain,
    /// Every slice of the block, once its outline is checked.
    pub all: Option<SliceSet>,
    pub have: SliceSet,
    /// The announcer's version when `have` last grew.
    pub version: u64,
    /// Slices sent to others, a whole bundle counting as all.
    pub sent: u64,
    pub ration: BlockRation,
    /// Received, and parked or being checked.
    unchecked: SliceSet,
    /// Outlines being checked.
    outlines: usize,
    /// Slices that came before the outline.
    parked: Vec<(PeerId, u8, Form, Bytes)>,
    /// Slices whose thin form could not be rebuilt.
    plain_only: SliceSet,
    /// How many slices have come, and their bytes.
    received: (usize, usize),
    /// The next stripe to ask a relay to push.
    pub(super) next_stripe: Option<Stripe>,
    /// Some stripes were asked for before anyone had offered the block.
    pub(super) has_early: bool,
    /// Slices have been asked for one by one, so it is too late for stripes.
    pub(super) is_pulled: bool,
}

impl Spread {
    pub(super) fn new(block: Chain, now: Duration) -> Self {
        Self {
            block,
            all: None,
            have: SliceSet::EMPTY,
            version: 0,
            sent: 0,
            ration: BlockRation::new(now),
            unchecked: SliceSet::EMPTY,
            outlines: 0,
            parked: Vec::new(),
            plain_only: SliceSet::EMPTY,
            received: (0, 0),
            next_stripe: None,
            is_pulled: false,
            has_early: false,
        }
    }

    pub(super) fn complete(block: Chain, slices: u16, version: u64, now: Duration) -> Self {
        let all = SliceSet::first(slices.into());
        Self { all: Some(all), have: all, version, ..Self::new(block, now) }
    }

    pub fn is_complete(&self) -> bool {
        self.all == Some(self.have)
    }

    fn is_half_done(&self) -> bool {
        self.all.is_some_and(|all| 2 * self.have.len() >= all.len())
    }

    pub(super) fn is_checking(&self) -> bool {
        self.outlines > 0 || self.all.is_some() && !self.unchecked.is_empty()
    }

    fn slice_bytes(&self) -> usize {
        let (count, bytes) = self.received;
        bytes.checked_div(count).unwrap_or(USUAL_SLICE_BYTES).max(1)
    }
}

impl Machine {
    pub(super) fn add_spread(&mut self, spread: Spread) {
        let spreads = &mut self.downloads.spreads;
        spreads.retain(|other| other.block != spread.block);
        let place = spreads.partition_point(|other| other.block.height() < spread.block.height());
        spreads.insert(place, spread);
    }

    pub(crate) fn on_have(&mut self, id: PeerId, block: BlockId, slices: SliceSet) {
        let Some(supplier) = self.downloads.supplier_mut(id) else { return };
        supplier.note_have(block, slices, &self.replay.tip);
        if !self.replay.has(block) {
            self.alarms.download.ring();
        }
    }

    /// `order` gives the places of the suppliers, in the order in which to ask them.
    pub(super) fn request_slices(&mut self, fork: u32, order: &[usize]) {
        let is_outrun = self.is_outrun(fork);
        // A node that is far behind has no room for new blocks yet.
        if !is_outrun && self.target.height() - fork <= FRESH_BLOCKS {
            self.ask_for_stripes(fork);
            self.open_spreads(fork);
        }
        self.give_up_spreads(is_outrun);
        // A window that is filled in one go is answered in one write.
        let has_room = |place: &usize| self.downloads.suppliers[*place].owed_slices() <= 1;
        // This runs after every delivery, so it allocates once.
        let mut order = order.to_vec();
        order.retain(has_room);
        // None of a new branch can be shown without the rest. Taken in order, its last block would
        // leave the providers only once the others had, and would then cross the swarm alone.
        let spreads = self.downloads.spreads.iter().enumerate();
        let mut open: Vec<usize> =
            spreads.filter(|(_, spread)| !spread.is_complete()).map(|(place, _)| place).collect();
        if !is_outrun {
            open.shuffle(&mut self.out.rng);
        }
        for spread in open {
            self.start_clocks(spread);
            order.iter().for_each(|&supplier| self.request_from(spread, supplier));
        }
        if self.host.is_none() {
            order.iter().for_each(|&supplier| self.relieve_slowest(supplier));
        }
    }

    /// Whether this node's own processor or line sets the pace, and a peer is further beyond `fork`
    /// than a synced node may lag.
    ///
    /// Slices save round trips, but cost a processor more than bundles do, and a relay far more. So
    /// such a node takes whole bundles, oldest first, until it has caught up. A new branch is the
    /// exception, because only slices can be thin.
    fn is_outrun(&self, fork: u32) -> bool {
        let Downloads { suppliers, pool_until, busy_at, .. } = &self.downloads;
        (self.out.lateness.is_chronic() || busy_at.is_some())
            && pool_until.is_none()
            && suppliers.iter().any(|it| it.covers(fork + 1) && it.covers(fork + 1 + MAX_LAG))
    }

    /// Begins on the blocks above `fork` that a peer has slices of.
    fn open_spreads(&mut self, fork: u32) {
        let Downloads { spreads, suppliers, pool_until, .. } = &self.downloads;
        let opened = spreads.iter().filter(|it| it.block.height() > fork).count();
        if opened as u32 >= self.target.height() - fork {
            return;
        }
        let is_offered = |block: BlockId| {
            suppliers.iter().any(|it| {
                it.has_announced(block) || pool_until.is_some() && it.may_have_slices(block.height)
            })
        };
        let mut blocks = blocks_after(&self.target, fork, FRESH_BLOCKS as usize);
        blocks.retain(|block| {
            !spreads.iter().any(|spread| spread.block == **block)
                && !self.replay.has(block.id())
                && is_offered(block.id())
                && !self.downloads.is_coming_whole(block.id())
        });
        for block in blocks.into_iter().cloned().collect::<Vec<_>>() {
            self.add_spread(Spread::new(block, self.out.now));
        }
    }

    /// A block that is no longer new to anyone must be fetched whole. So is one that a node which
    /// `is_outrun` has less than half of.
    fn give_up_spreads(&mut self, is_outrun: bool) {
        let suppliers = || self.downloads.suppliers.iter();
        let hopeless = self.downloads.spreads.extract_if(.., |spread| {
            let height = spread.block.height();
            let is_refused = || {
                suppliers().any(|it| it.serves_only_whole(height))
                    && suppliers().all(|it| (it.offers(spread) - spread.have).is_empty())
            };
            // A relay that was asked to push such a block may never have had it as slices, and then
            // neither sends nor refuses.
            let is_old = height + FRESH_BLOCKS <= self.target.height();
            !spread.is_complete() && (is_old || is_outrun && !spread.is_half_done() || is_refused())
        });
        for block in hopeless.map(|spread| spread.block.id()).collect::<Vec<_>>() {
            // A request left open would pass for one of the bundle, and its reply be thrown away.
            self.withdraw(|request| request.block == block && request.item != Item::Bundle);
            self.downloads.again.insert(block.height);
        }
    }

    /// Asks the supplier at `from` for what it has room for of the spread at `place`.
    fn request_from(&mut self, place: usize, from: usize) {
        let (spread, supplier) = (&self.downloads.spreads[place], &self.downloads.suppliers[from]);
        let (block, is_outlined) = (spread.block.id(), spread.all.is_some());
        let mut room = supplier.slice_room(spread.slice_bytes());
        if room == 0 && is_outlined {
            return;
        }
        let mut coming = spread.have | spread.unchecked;
        let offered = supplier.offers(spread);
        if offered.is_empty() || is_outlined && (offered - coming).is_empty() {
            return;
        }
        // An overdue request counts only against the peer that owes it.
        let mut outlines = spread.outlines * OUTLINE_COPIES;
        for other in &self.downloads.suppliers {
            let is_same = other.id == supplier.id;
            for request in other.requests().filter(|r| r.block == block && (is_same || !r.overdue))
            {
                match request.item {
                    Item::Slice(index, _) => coming.insert(index),
                    Item::Stripe(stripe, _) => coming = coming | stripe.slices(),
                    Item::Outline => outlines += if is_same { OUTLINE_COPIES } else { 1 },
                    Item::Bundle => {}
                }
            }
        }
        if !is_outlined {
            room = room.min(PARKED_SLICES.saturating_sub(coming.len()));
        }
        // A random choice makes neighbours hold different slices, which they can then swap.
        let picked = (offered - coming).iter().choose_multiple(&mut self.out.rng, room);
        let picked: SliceSet = picked.into_iter().collect();
        let thin = match self.downloads.pool_until {
            Some(_) => picked - spread.plain_only,
            None => SliceSet::EMPTY,
        };
        let mut outline = !is_outlined && outlines < OUTLINE_COPIES;
        self.downloads.spreads[place].is_pulled |= !picked.is_empty();
        for (slices, form) in [(thin, Form::Thin), (picked - thin, Form::Plain)] {
            if !slices.is_empty() || outline && form == Form::Plain {
                let outline = std::mem::take(&mut outline);
                let items = slices.iter().map(|index| Item::Slice(index, form));
                for item in items.chain(outline.then_some(Item::Outline)) {
                    self.downloads.suppliers[from].ask(self.out.now, block, item);
                }
                self.send_request(from, Message::GetSlices { block, slices, outline, form });
            }
        }
    }

    pub(crate) fn on_outline(&mut self, from: PeerId, block: BlockId, bytes: Bytes) {
        if self.take_delivery(from, block, Item::Outline, true)
            && let Some(spread) = self.downloads.spread(block).filter(|spread| spread.all.is_none())
        {
            spread.outlines += 1;
            self.out.job(Job::CheckOutline { from, block: spread.block.clone(), bytes });
        }
    }

    pub(super) fn on_outline_checked(&mut self, block: BlockId, verdict: Verdict) {
        let Some(spread) = self.downloads.spread(block) else {
            if !self.replay.held.contains(&block) {
                self.out.job(Job::Forget { block });
            }
            return;
        };
        spread.outlines = spread.outlines.saturating_sub(1);
        let Verdict::Good { slices } = verdict else { return };
        let all = *spread.all.insert(SliceSet::first(slices.into()));
        for (from, index, form, bytes) in std::mem::take(&mut spread.parked) {
            self.out.job(Job::CheckSlice { from, block: spread.block.clone(), index, form, bytes });
        }
        let wanted = all - spread.have - spread.unchecked;
        self.downloads.suppliers.iter_mut().for_each(|it| it.spell_out_stripe(block, wanted));
        self.withdraw(|request| match request.item {
            _ if request.block != block => false,
            Item::Slice(index, _) => !all.contains(index),
            Item::Outline => true,
            Item::Bundle | Item::Stripe(..) => false,
        });
    }

    pub(crate) fn on_slice(
        &mut self,
        from: PeerId,
        block: BlockId,
        index: u8,
        form: Form,
        bytes: Bytes,
    ) {
        if !self.take_delivery(from, block, Item::Slice(index, form), true) {
            return;
        }
        let Some(spread) = self.downloads.spread(block) else { return };
        let parked: usize = spread.parked.iter().map(|(.., bytes)| bytes.len()).sum();
        if (spread.have | spread.unchecked).contains(index)
            || parked + bytes.len() > MAX_BUNDLE_BYTES
        {
            return;
        }
        spread.unchecked.insert(index);
        spread.received = (spread.received.0 + 1, spread.received.1 + bytes.len());
        match spread.all {
            Some(_) => self.out.job(Job::CheckSlice {
                from,
                block: spread.block.clone(),
                index,
                form,
                bytes,
            }),
            None => spread.parked.push((from, index, form, bytes)),
        }
    }

    pub(super) fn on_slice_checked(
        &mut self,
        block: BlockId,
        index: u8,
        form: Form,
        verdict: Verdict,
    ) {
        let version = self.announce_soon();
        let Some(spread) =
            self.downloads.spread(block).filter(|spread| spread.unchecked.contains(index))
        else {
            return;
        };
        spread.unchecked.remove(index);
        match verdict {
            Verdict::Good { .. } => {
                spread.have.insert(index);
                spread.version = version;
                match spread.is_complete() {
                    true => self.on_block_complete(block),
                    false => self.withdraw(|request| {
                        request.block == block
                            && matches!(request.item, Item::Slice(other, _) if other == index)
                    }),
                }
            }
            Verdict::Unusable if form == Form::Thin => spread.plain_only.insert(index),
            // The worker has dropped the outline, and the slices with it.
            Verdict::Unusable => {
                let has_early = spread.has_early;
                *spread = Spread { has_early, ..Spread::new(spread.block.clone(), self.out.now) }
            }
            Verdict::Bad => {}
        }
    }
}
