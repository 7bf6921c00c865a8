//! A provider sends a new block only a few times, as long as there are relays to pass it on.
//!
//! A swarm that is slow makes every node turn to the providers at once. Were they all served, the
//! members that feed the swarm would wait behind them. They get referrals instead, and the block
//! itself once it is no longer new, so bad relays cost a node only that much time.
//!
//! The members show how slow the swarm is: a block stays new while they are still fetching it.
//!
//! A swarm that is short of processor time stays slow, and its nodes gain little from a provider's copy. Those
//! that say so share a part of the line, which leaves the rest to the nodes that are sound.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};

use super::{Context, Duty, UploadEvent, Uploader};
use crate::limits::{
    GUESTS_PER_BLOCK, LONGEST_NEW, NEW_FOR, OVERLOADED_VISITORS_PART, SETTLED_BLOCKS,
};
use crate::outbox::Outbox;
use crate::{PeerId, Piece};

pub(super) struct BlockRation {
    /// When the block came.
    since: Duration,
    new_until: Duration,
    /// Visitors and later members that it has been offered to while it was new.
    guests: u8,
    /// Places that were free when it came. Members that take those count as no guests.
    free_places: usize,
}

impl BlockRation {
    pub fn new(now: Duration, duty: Duty) -> Self {
        let free_places =
            if let Duty::Provider { free_places, .. } = duty { free_places } else { 0 };
        Self { since: now, new_until: now + NEW_FOR, guests: 0, free_places }
    }

    fn is_new(&self, now: Duration) -> bool {
        now < self.new_until
    }

    /// Whether the swarm may still be waiting for the block.
    pub fn may_be_spreading(&self, now: Duration) -> bool {
        now < self.since + LONGEST_NEW
    }

    fn on_member_request(&mut self, now: Duration) {
        if self.is_new(now) {
            self.new_until = (now + NEW_FOR).min(self.since + LONGEST_NEW);
        }
    }
}

#[derive(Default)]
pub(super) struct ClientRation {
    /// The highest block that it was offered on its visit.
    offered: Option<u32>,
    /// What it has been granted of the newest blocks. Nothing is sent to it twice.
    taken: BTreeMap<BlockId, BTreeSet<Piece>>,
    is_overloaded: bool,
}

impl Uploader {
    pub fn has_had_offer(&self, id: PeerId) -> bool {
        self.clients.0.get(&id).is_some_and(|client| client.ration.offered.is_some())
    }

    /// Such a visitor has had its statement and referrals. It stays for blocks only if its kind has paid for its last.
    pub fn on_overloaded(&mut self, cx: &mut Context, id: PeerId) {
        if !cx.duty.is_provider() || !cx.peers.get(&id).is_some_and(|peer| peer.is_visiting()) {
            return;
        }
        match cx.out.now >= self.overloaded_paid_at {
            true => self.clients.entry(id).ration.is_overloaded = true,
            false => self.events.push_back(UploadEvent::Dismissed(id)),
        }
    }

    pub(super) fn charge_if_overloaded(&mut self, out: &Outbox, id: PeerId, bytes: usize) {
        if self.clients.entry(id).ration.is_overloaded {
            let cost = out.time_to_send(bytes) * OVERLOADED_VISITORS_PART;
            self.overloaded_paid_at = self.overloaded_paid_at.max(out.now) + cost;
        }
    }

    /// The blocks that are being rationed, lowest first.
    fn rationed(&mut self, cx: &Context) -> impl Iterator<Item = (BlockId, &mut BlockRation)> {
        let (now, is_rationing) = (cx.out.now, cx.duty.is_rationing());
        let rations = self.stock.iter_mut().map(|(block, stocked)| (*block, &mut stocked.ration));
        rations.filter(move |(_, ration)| is_rationing && ration.is_new(now))
    }

    /// Whether one more member may have the new blocks.
    pub fn has_copy_for_member(&mut self, cx: &mut Context) -> bool {
        self.rationed(cx).all(|(_, it)| it.free_places > 0 || it.guests < GUESTS_PER_BLOCK)
    }

    pub fn on_admitted(&mut self, cx: &mut Context) {
        for (_, ration) in self.rationed(cx) {
            match ration.free_places {
                0 => ration.guests += 1,
                _ => ration.free_places -= 1,
            }
        }
    }

    /// The highest block to offer this peer. The first few visitors are offered the new ones too.
    pub(super) fn ration_offer(&mut self, cx: &Context, id: PeerId) -> BlockId {
        let tip = &cx.replay.tip;
        let mut offer = tip.id();
        let Some(peer) = cx.peers.get(&id).filter(|peer| !peer.is_member()) else {
            return offer;
        };
        if peer.asked_to_join && self.rationed(cx).all(|(_, it)| it.guests < GUESTS_PER_BLOCK) {
            self.rationed(cx).for_each(|(_, ration)| ration.guests += 1);
        } else if let Some((first, _)) = self.rationed(cx).next() {
            offer = tip.ancestor(first.height.saturating_sub(1)).map_or(offer, Chain::id);
        }
        self.clients.entry(id).ration.offered = Some(offer.height);
        offer
    }

    /// Books a request for pieces of a block. Returns whether to serve it.
    ///
    /// If not, the connection ends. After a mere refusal, an honest peer that needs a piece again
    /// would stay, and never ask this provider for it.
    pub(super) fn take_ration(
        &mut self,
        cx: &Context,
        id: PeerId,
        block: BlockId,
        pieces: impl Iterator<Item = Piece> + Clone,
    ) -> bool {
        let is_rationing = cx.duty.is_rationing();
        let Some(stocked) = self.stock.get_mut(&block).filter(|_| is_rationing) else {
            return true;
        };
        let Some(peer) = cx.peers.get(&id) else { return false };
        // A member that has joined since came because it lacked the block, and is no sample of the swarm.
        if peer.is_member() && peer.since <= stocked.ration.since {
            stocked.ration.on_member_request(cx.out.now);
        }
        let ClientRation { offered, taken, .. } = &mut self.clients.entry(id).ration;
        // A visitor that disputes a run's proof has had no offer, and may need any block of the run.
        let is_settled = block.height + SETTLED_BLOCKS <= cx.replay.tip.height();
        let may_take =
            peer.is_member() || *offered >= Some(block.height) || offered.is_none() && is_settled;
        taken.retain(|other, _| self.stock.contains_key(other));
        let taken = taken.entry(block).or_default();
        // The whole bundle may follow slices, because a block that the log lacks has none to give.
        let repeats = |piece| taken.contains(&piece) || taken.contains(&Piece::Bundle);
        let is_granted = may_take && !pieces.clone().any(repeats);
        match is_granted {
            true => taken.extend(pieces),
            false => self.events.push_back(UploadEvent::Dismissed(id)),
        }
        is_granted
    }
}
