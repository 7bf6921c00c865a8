//! What one peer has offered, what it has been asked for, and how well it delivers.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};

use super::Spread;
use super::stripes::Stripe;
use crate::limits::{
    BUNDLE_WINDOW, BUNDLE_WINDOW_BYTES, FRESH_BLOCKS, LONGEST_QUEUE, MAX_BUNDLE_BYTES, PART_BYTES,
    PROVIDER_WINDOWS, QUEUED_SLICES, SLICE_WINDOW, SLICE_WINDOW_BYTES, STRIKE_GAP,
};
use crate::net::peer::{Kind, Peer};
use crate::outbox::Outbox;
use crate::sync::tree::Tree;
use crate::timing::Alarm;
use crate::{Form, Message, PeerId, SliceSet};

/// A peer that trickles gets this many times the usual patience for any one request.
const TRICKLE_FACTOR: u32 = 4;
/// Replies to cancelled requests that may still be on their way.
const MAX_STRAYS: u16 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Item {
    Bundle,
    Outline,
    Slice(u8, Form),
    /// Slices to be pushed, of a block whose length is not known yet.
    Stripe(Stripe, Form),
}

impl Item {
    fn includes(self, reply: Self) -> bool {
        match (self, reply) {
            (Self::Stripe(stripe, asked), Self::Slice(index, form)) => {
                asked == form && stripe.contains(index)
            }
            _ => self == reply,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub block: BlockId,
    pub item: Item,
    at: Duration,
    /// Others may be asked for the same thing.
    pub overdue: bool,
    /// It was made before anyone had offered the block, so the peer owes nothing yet.
    pub early: bool,
    /// Some of the bundle's parts have come. A supplier has at most one such request.
    pub is_begun: bool,
}

impl Request {
    fn new(now: Duration, block: BlockId, item: Item) -> Self {
        Self { block, item, at: now, overdue: false, early: false, is_begun: false }
    }

    pub fn bundle_height(&self) -> Option<u32> {
        (self.item == Item::Bundle).then_some(self.block.height)
    }
}

pub(crate) struct Supplier {
    pub id: PeerId,
    pub kind: Kind,
    pub is_member: bool,
    /// A tip that it has just announced, and how many of the blocks up to it are new.
    pub(super) news: Option<(BlockId, u32)>,
    pub holds: Option<(u32, BlockId)>,
    /// The height up to which its history is on the target's branch.
    reach: u32,
    /// It has refused slices of a block at this height, so it serves older ones only whole.
    whole_to: u32,
    haves: Vec<(BlockId, SliceSet)>,
    requests: Vec<Request>,
    /// The parts so far of a bundle that is on its way.
    pub(super) parts: Vec<Bytes>,
    delivered_at: Duration,
    /// When a request for a bundle was last cancelled.
    pub(super) cancelled_at: Option<Duration>,
    /// It is asked for nothing above this height.
    pub ceiling: Option<u32>,
    strays: u16,
    pub(super) strikes: u8,
    struck_at: Option<Duration>,
}

impl Supplier {
    pub(super) fn new(id: PeerId, peer: &Peer) -> Self {
        Self {
            id,
            kind: peer.kind,
            is_member: peer.is_member(),
            news: None,
            holds: None,
            reach: 0,
            whole_to: 0,
            haves: Vec::new(),
            requests: Vec::new(),
            parts: Vec::new(),
            delivered_at: Duration::ZERO,
            cancelled_at: None,
            ceiling: None,
            strays: 0,
            strikes: 0,
            struck_at: None,
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.requests.is_empty()
    }

    pub(super) fn requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter()
    }

    pub(super) fn owed_slices(&self) -> usize {
        self.requests.iter().filter(|request| matches!(request.item, Item::Slice(..))).count()
    }

    /// How many more slices of this size may be asked of it.
    pub(super) fn slice_room(&self, slice_bytes: usize) -> usize {
        self.window(SLICE_WINDOW_BYTES, slice_bytes, SLICE_WINDOW)
            .saturating_sub(self.owed_slices())
    }

    /// The same for bundles.
    pub(super) fn bundle_room(&self, bundle_bytes: usize) -> usize {
        let owed = self.requests.iter().filter_map(Request::bundle_height).count();
        self.window(BUNDLE_WINDOW_BYTES, bundle_bytes, BUNDLE_WINDOW).saturating_sub(owed)
    }

    fn window(&self, bytes: usize, each: usize, within: RangeInclusive<usize>) -> usize {
        let bytes = if matches!(self.kind, Kind::Relay | Kind::Leaf) {
            bytes
        } else {
            PROVIDER_WINDOWS * bytes
        };
        if self.strikes == 0 { (bytes / each).clamp(*within.start(), *within.end()) } else { 1 }
    }

    /// Whether it has been asked for a whole bundle at this height.
    pub(super) fn owes(&self, height: u32) -> bool {
        self.requests.iter().any(|request| request.bundle_height() == Some(height))
    }

    /// How many parts of this block's bundle it has sent.
    pub(super) fn parts_of(&self, block: BlockId) -> usize {
        let is_begun = self.requests.iter().any(|it| it.is_begun && it.block == block);
        if is_begun { self.parts.len() } else { 0 }
    }

    pub(super) fn drop_parts(&mut self) {
        self.parts.clear();
        self.requests.iter_mut().for_each(|request| request.is_begun = false);
    }

    pub(super) fn measure_reach(&mut self, target: &Chain, tree: &Tree) {
        let Some((_, to)) = self.holds else { return };
        self.reach = match tree.find(to) {
            Some(to) => target.fork_point(to).map_or(0, Chain::height),
            // Its tip is beyond the headers so far. If it is on another branch, it will say so.
            None if to.height > target.height() => target.height(),
            None => 0,
        };
    }

    /// A leaf offers only history, and a full node only whole blocks.
    pub(super) fn has_slices(&self) -> bool {
        matches!(self.kind, Kind::Relay | Kind::Provider)
    }

    /// Whether it holds the target's block at this height.
    pub(super) fn covers(&self, height: u32) -> bool {
        let is_held = self.holds.is_some_and(|(from, _)| (from..=self.reach).contains(&height));
        self.kind == Kind::Source || is_held && self.ceiling.is_none_or(|ceiling| height <= ceiling)
    }

    pub(super) fn serves_only_whole(&self, height: u32) -> bool {
        height <= self.whole_to && self.covers(height)
    }

    pub(super) fn may_have_slices(&self, height: u32) -> bool {
        self.has_slices() && self.covers(height) && !self.serves_only_whole(height)
    }

    pub(super) fn has_announced(&self, block: BlockId) -> bool {
        self.has_slices() && self.have(block).is_some() && !self.serves_only_whole(block.height)
    }

    fn have(&self, block: BlockId) -> Option<SliceSet> {
        self.haves.iter().find(|(other, _)| *other == block).map(|(_, slices)| *slices)
    }

    pub(super) fn note_have(&mut self, block: BlockId, slices: SliceSet, applied: &Chain) {
        self.haves.retain(|(other, _)| *other != block && !applied.contains(*other));
        if self.haves.len() == FRESH_BLOCKS as usize {
            self.haves.remove(0);
        }
        self.haves.push((block, slices));
    }

    /// The slices of this block that it can serve.
    pub fn offers(&self, spread: &Spread) -> SliceSet {
        if !self.has_slices() || self.serves_only_whole(spread.block.height()) {
            return SliceSet::EMPTY;
        }
        let announced = self.have(spread.block.id()).unwrap_or_default();
        match (self.covers(spread.block.height()), spread.all) {
            (true, Some(all)) => all,
            (true, None) => announced | SliceSet::first(1),
            (false, Some(all)) => announced & all,
            (false, None) => announced,
        }
    }

    pub(super) fn ask(&mut self, now: Duration, block: BlockId, item: Item) {
        self.requests.push(Request::new(now, block, item));
    }

    pub(super) fn ask_early(&mut self, now: Duration, block: BlockId, item: Item) {
        self.requests.push(Request { early: true, ..Request::new(now, block, item) });
    }

    /// Turns a stripe into requests for those of `wanted` that are in it.
    pub(super) fn spell_out_stripe(&mut self, block: BlockId, wanted: SliceSet) {
        let stripe =
            self.requests.iter().enumerate().find_map(|(place, request)| match request.item {
                Item::Stripe(stripe, form) if request.block == block => Some((place, stripe, form)),
                _ => None,
            });
        let Some((place, stripe, form)) = stripe else { return };
        let whole = self.requests[place];
        let slices = wanted.iter().filter(|index| stripe.contains(*index));
        self.requests.splice(
            place..=place,
            slices.map(|index| Request { item: Item::Slice(index, form), ..whole }),
        );
    }

    /// The block has reached this part of the swarm, so what was asked early is owed from now.
    pub(super) fn start_clock(&mut self, now: Duration, block: BlockId) {
        for request in
            self.requests.iter_mut().filter(|request| request.early && request.block == block)
        {
            (request.early, request.at) = (false, now);
        }
    }

    /// Since when it has owed something and sent nothing.
    pub(super) fn silent_since(&self) -> Option<Duration> {
        self.requests
            .iter()
            .find(|request| !request.early)
            .map(|oldest| oldest.at.max(self.delivered_at))
    }

    /// A peer that has failed twice gets another chance, but nothing waits for it.
    pub(super) fn is_waited_for(&self) -> bool {
        self.strikes < 2
    }

    /// A line that is full was last busy at `busy_at`. Until then a reply may have waited in it.
    pub(super) fn mark_overdue(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        patience: impl Fn(Item) -> Duration,
        busy_at: Option<Duration>,
        mut on_overdue: impl FnMut(&Request),
    ) {
        let is_waited_for = self.is_waited_for();
        for request in self.requests.iter_mut().filter(|request| !request.overdue && !request.early)
        {
            let patience = if is_waited_for { patience(request.item) } else { Duration::ZERO };
            let silent = request.at.max(self.delivered_at) + patience;
            let due = silent.min(request.at + patience * TRICKLE_FACTOR);
            let queued = busy_at.map(|at| (at + patience).min(request.at + LONGEST_QUEUE));
            if alarm.reached(now, due.max(queued.unwrap_or_default())) {
                request.overdue = true;
                on_overdue(request);
            }
        }
    }

    /// Returns how long the peer kept the node waiting, or `None` if this was not asked for.
    pub(super) fn deliver(
        &mut self,
        now: Duration,
        block: BlockId,
        item: Item,
        is_last: bool,
    ) -> Option<Duration> {
        let place = self.requests.iter().position(|r| r.block == block && r.item.includes(item))?;
        let is_filled = is_last && self.requests[place].item == item;
        if item == Item::Bundle {
            (self.requests[place].is_begun, self.requests[place].overdue) = (true, false);
        }
        let request = if is_filled { self.requests.remove(place) } else { self.requests[place] };
        let wait = now - request.at.max(self.delivered_at);
        (self.delivered_at, self.strikes) = (now, 0);
        Some(wait)
    }

    /// Whether an unexpected reply can be to a request that was cancelled.
    pub(super) fn excuse_stray(&mut self) -> bool {
        self.strays.checked_sub(1).map(|left| self.strays = left).is_some()
    }

    pub(super) fn cancel(&mut self, out: &mut Outbox, unneeded: impl Fn(&Request) -> bool) {
        for request in self.requests.extract_if(.., |request| unneeded(request)) {
            if request.item == Item::Bundle {
                self.cancelled_at = Some(out.now);
            }
            if request.is_begun {
                self.parts.clear();
            }
            let (slice, replies) = match request.item {
                Item::Bundle => (Some(None), MAX_BUNDLE_BYTES.div_ceil(PART_BYTES) as u16),
                Item::Slice(index, _) => (Some(Some(index)), 1),
                Item::Stripe(stripe, _) => (Some(None), stripe.slices().len() as u16),
                Item::Outline => (None, 1),
            };
            self.strays = (self.strays + replies).min(MAX_STRAYS);
            slice.into_iter().for_each(|slice| {
                out.send(self.id, Message::Cancel { block: request.block, slice })
            });
            // Honest relays serve history to others first, so that alone gets nobody replaced.
            let counts = request.item != Item::Bundle || self.strikes == 0;
            if request.overdue
                && counts
                && self.struck_at.is_none_or(|at| out.now >= at + STRIKE_GAP)
            {
                (self.strikes, self.struck_at) = (self.strikes.saturating_add(1), Some(out.now));
            }
        }
    }

    /// Returns the requests that end. A late refusal of slices must not end a request for the
    /// bundle, since the first one is what prompts that.
    pub(super) fn refuse(&mut self, block: BlockId, whole: bool) -> Vec<Request> {
        let ends = |r: &mut Request| r.block == block && (r.item == Item::Bundle) == whole;
        let refused: Vec<Request> = self.requests.extract_if(.., ends).collect();
        if !refused.is_empty() {
            self.strays = (self.strays + refused.len().max(QUEUED_SLICES) as u16).min(MAX_STRAYS);
            self.haves.retain(|(other, _)| *other != block);
            if self.kind == Kind::Leaf {
                // It has given back all that it will.
                self.ceiling = Some(0);
            } else if self.covers(block.height) && !whole {
                self.whole_to = self.whole_to.max(block.height);
            } else {
                self.strikes = self.strikes.saturating_add(1);
                self.holds.iter_mut().for_each(|(from, _)| *from = (*from).max(block.height + 1));
            }
        }
        refused
    }
}
