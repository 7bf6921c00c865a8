//! New blocks: slices from whichever peers announce them.

use bytes::Bytes;
use kestrel_chain::{BlockId, Chain};
use rand::seq::{IteratorRandom, SliceRandom};

use super::requests::Item;
use crate::limits::{
    BUSY_WAIT, BUSY_WINDOW_BYTES, FRESH_BLOCKS, MAX_BUNDLE_BYTES, PARKED_SLICES, PUSHED_SLICES,
    SLICE_WINDOW, SLICE_WINDOW_BYTES, STRIPES,
};
use crate::net::peer::Kind;
use crate::sync::tree::blocks_after;
use crate::{Form, Job, Machine, Message, PeerId, SliceSet, Verdict};

/// The size assumed for a slice until one of its block has come.
const USUAL_SLICE_BYTES: usize = 8_000;
/// Peers asked for an outline at once.
const OUTLINE_COPIES: usize = 2;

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
    /// Stripes that peers have been asked to push.
    stripes: u8,
}

impl Spread {
    fn new(block: Chain) -> Self {
        Self {
            block,
            all: None,
            have: SliceSet::EMPTY,
            version: 0,
            sent: 0,
            unchecked: SliceSet::EMPTY,
            outlines: 0,
            parked: Vec::new(),
            plain_only: SliceSet::EMPTY,
            received: (0, 0),
            stripes: 0,
        }
    }

    pub(super) fn complete(block: Chain, slices: u16, version: u64) -> Self {
        let all = SliceSet::first(slices.into());
        Self { all: Some(all), have: all, version, ..Self::new(block) }
    }

    pub fn is_complete(&self) -> bool {
        self.all == Some(self.have)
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

    /// A leaf asks each relay that announces a block to push one stripe of its first slices.
    /// Headers run ahead of data, so this saves a round trip.
    pub(crate) fn ask_for_stripe(&mut self, id: PeerId, block: BlockId) {
        let is_next = |chain: &&Chain| chain.header().prev_blockhash == self.replay.tip.hash();
        let Some(chain) = self.tree.find(block).filter(is_next).cloned() else { return };
        let from_relay = self.peers.get(&id).is_some_and(|peer| {
            peer.is_member() && peer.kind == Kind::Relay && peer.download.strikes == 0
        });
        // Only leaves ask, because relays that waited for each other would wait in circles. A
        // provider's members have the block first, and nobody to wait for.
        if !from_relay
            || self.host.is_some()
            || self.replay.has(block)
            || self.outbound(Kind::Provider) > 0
        {
            return;
        }
        if self.downloads.spread(block).is_none() {
            self.add_spread(Spread::new(chain));
        }
        let Some(spread) =
            self.downloads.spread(block).filter(|s| s.stripes < STRIPES && s.received.0 == 0)
        else {
            return;
        };
        let slices: SliceSet = (spread.stripes..PUSHED_SLICES).step_by(STRIPES.into()).collect();
        let outline = usize::from(spread.stripes) < OUTLINE_COPIES;
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| !peer.download.is_busy()) else {
            return;
        };
        spread.stripes += 1;
        let items = slices.iter().map(|index| Item::Slice(index, Form::Plain));
        items
            .chain(outline.then_some(Item::Outline))
            .for_each(|item| peer.download.ask_early(self.out.now, block, item));
        self.note_request(id, Message::Push { block, slices, outline });
    }

    pub(crate) fn on_have(&mut self, id: PeerId, block: BlockId, slices: SliceSet) {
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.supplies()) else { return };
        peer.download.note_have(block, slices, &self.replay.tip);
        if !self.replay.has(block) {
            self.alarms.download.ring();
        }
    }

    pub(super) fn request_slices(&mut self, fork: u32, suppliers: &[PeerId]) {
        // A node that is far behind has no room for new blocks yet.
        if self.target.height() - fork <= FRESH_BLOCKS {
            let announced = blocks_after(&self.target, fork, FRESH_BLOCKS as usize)
                .into_iter()
                .filter(|block| {
                    !self.downloads.spreads.iter().any(|spread| spread.block == **block)
                        && !self.replay.has(block.id())
                        && suppliers
                            .iter()
                            .any(|id| self.peers[id].download.has_announced(block.id()))
                });
            for block in announced.cloned().collect::<Vec<_>>() {
                self.add_spread(Spread::new(block));
            }
        }
        self.give_up_spreads(suppliers);
        // None of a new branch can be shown without the rest. Taken in order, its last block would
        // leave the providers only once the others had, and would then cross the swarm alone.
        let spreads = self.downloads.spreads.iter().enumerate();
        let mut open: Vec<usize> =
            spreads.filter(|(_, spread)| !spread.is_complete()).map(|(place, _)| place).collect();
        open.shuffle(&mut self.out.rng);
        open.into_iter().for_each(|place| self.request_spread(place, suppliers));
    }

    /// A block that is no longer new to anyone must be fetched whole.
    fn give_up_spreads(&mut self, suppliers: &[PeerId]) {
        let downloads = || suppliers.iter().map(|id| &self.peers[id].download);
        let hopeless = self.downloads.spreads.extract_if(.., |spread| {
            !spread.is_complete()
                && downloads().any(|peer| peer.serves_only_whole(spread.block.height()))
                && downloads().all(|peer| (peer.offers(spread) - spread.have).is_empty())
        });
        for block in hopeless.map(|spread| spread.block.id()).collect::<Vec<_>>() {
            // A request left open would pass for one of the bundle, and its reply be thrown away.
            self.withdraw(|request| request.block == block && request.item != Item::Bundle);
            self.downloads.again.insert(block.height);
        }
    }

    fn request_spread(&mut self, place: usize, suppliers: &[PeerId]) {
        let spread = &self.downloads.spreads[place];
        let (block, slice_bytes, known) =
            (spread.block.id(), spread.slice_bytes(), spread.all.is_some());
        if suppliers.iter().any(|id| !self.peers[id].download.offers(spread).is_empty()) {
            for id in suppliers {
                if self
                    .peers
                    .get_mut(id)
                    .is_some_and(|peer| peer.download.start_clock(self.out.now, block))
                {
                    self.alarms.download.ring();
                }
            }
        }
        let (mut coming, mut outlines) =
            (spread.have | spread.unchecked, spread.outlines * OUTLINE_COPIES);
        for request in suppliers.iter().flat_map(|id| self.peers[id].download.requests()) {
            match request.item {
                _ if request.block != block || request.overdue => {}
                Item::Slice(index, _) => coming.insert(index),
                Item::Outline => outlines += 1,
                Item::Bundle => {}
            }
        }

        let window_bytes = SLICE_WINDOW_BYTES[usize::from(self.host.is_none())];
        for &id in suppliers {
            let spread = &self.downloads.spreads[place];
            let Some(peer) = self.peers.get_mut(&id) else { continue };
            let offered = peer.download.offers(spread);
            if offered.is_empty() {
                continue;
            }
            let (mut open, mut asked, mut asked_outline) = (0, SliceSet::EMPTY, false);
            for request in peer.download.requests() {
                open += usize::from(matches!(request.item, Item::Slice(..)));
                match request.item {
                    Item::Slice(index, _) if request.block == block => asked.insert(index),
                    Item::Outline if request.block == block => asked_outline = true,
                    _ => {}
                }
            }
            let bytes = match peer.kind {
                // It has a queue. What is asked of it now can't go to whichever peer is free first.
                _ if peer.download.last_wait > BUSY_WAIT => BUSY_WINDOW_BYTES,
                Kind::Provider => 3 * window_bytes,
                _ => window_bytes,
            };
            let window = match peer.download.strikes {
                0 => (bytes / slice_bytes).clamp(*SLICE_WINDOW.start(), *SLICE_WINDOW.end()),
                _ => 1,
            };
            let parking =
                if known { usize::MAX } else { PARKED_SLICES.saturating_sub(coming.len()) };
            // A random choice makes neighbours hold different slices, which they can then swap.
            let wanted = (offered - coming - asked).iter();
            let picked =
                wanted.choose_multiple(&mut self.out.rng, window.saturating_sub(open).min(parking));
            let picked: SliceSet = picked.into_iter().collect();
            let mut outline = !known && !asked_outline && outlines < OUTLINE_COPIES;

            let thin = match self.downloads.pool_until {
                Some(_) => picked - spread.plain_only,
                None => SliceSet::EMPTY,
            };
            let form_of = |index| if thin.contains(index) { Form::Thin } else { Form::Plain };
            let items = picked.iter().map(|index| Item::Slice(index, form_of(index)));
            let items = items.chain(outline.then_some(Item::Outline));
            items.for_each(|item| peer.download.ask(self.out.now, block, item));
            coming = coming | picked;
            outlines += usize::from(outline);
            for (slices, form) in [(thin, Form::Thin), (picked - thin, Form::Plain)] {
                if !slices.is_empty() || outline && form == Form::Plain {
                    let outline = std::mem::take(&mut outline);
                    self.note_request(id, Message::GetSlices { block, slices, outline, form });
                }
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
            return if self.replay.held.contains(&block) {
            } else {
                self.out.job(Job::Forget { block })
            };
        };
        spread.outlines = spread.outlines.saturating_sub(1);
        let Verdict::Good { slices } = verdict else { return };
        let all = *spread.all.insert(SliceSet::first(slices.into()));
        for (from, index, form, bytes) in std::mem::take(&mut spread.parked) {
            self.out.job(Job::CheckSlice { from, block: spread.block.clone(), index, form, bytes });
        }
        self.withdraw(|request| match request.item {
            _ if request.block != block => false,
            Item::Slice(index, _) => !all.contains(index),
            Item::Outline => true,
            Item::Bundle => false,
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
            Verdict::Unusable => *spread = Spread::new(spread.block.clone()),
            Verdict::Bad => {}
        }
    }
}
