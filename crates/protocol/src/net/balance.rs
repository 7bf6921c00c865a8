//! Evens out the leaves among relays.
//!
//! Leaves can dial only the relays that came before them, so old relays fill up while new ones
//! stand idle, and a full block is as slow as the busiest. Relays therefore tell each other their
//! load, and a busy one asks some of its leaves to move to a dialable neighbour. It also tells its leaves
//! what it can send each of them, and they ask most of whoever has the most to spare.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::peer::Kind;
use super::peers::Peers;
use crate::limits::{BALANCE_GAP, LOAD_MARGIN_PERCENT, MOVES_PER_NEIGHBOUR, RATE_CHANGE_PARTS};
use crate::{Message, PeerId, Target};

/// What has passed between this node and one member.
#[derive(Default)]
struct Dealings {
    /// A neighbouring relay's load, and what it was last told of this one's.
    theirs: Option<u8>,
    told: Option<u8>,
    /// The rate that this leaf was last told.
    rate: Option<u16>,
    /// Leaves sent to this neighbour.
    moves: u8,
    /// This leaf has been asked to move, or this relay has asked.
    asked: bool,
    /// Where this relay has asked the node to move, until the node acts on that.
    move_to: Option<SocketAddr>,
    /// The relay that this one was dialled to replace.
    replaces: Option<PeerId>,
}

/// How full a relay is.
#[derive(Clone, Copy)]
pub(crate) struct Occupancy {
    pub places: usize,
    pub leaves: usize,
    pub relays: usize,
}

#[derive(Default)]
pub(crate) struct Balancer {
    dealings: BTreeMap<PeerId, Dealings>,
    changed: bool,
    ran_at: Duration,
}

impl Balancer {
    /// When [`Balancer::balance`] next has work.
    pub fn deadline(&self) -> Duration {
        if self.changed { self.ran_at + BALANCE_GAP } else { Duration::MAX }
    }

    /// What a neighbour says of its load. One that has said nothing yet is new, and so idle.
    pub fn load_of(&self, id: PeerId) -> u8 {
        self.dealings.get(&id).and_then(|it| it.theirs).unwrap_or(0)
    }

    /// The relay that this one was dialled to replace.
    pub fn replaced_by(&self, id: PeerId) -> Option<PeerId> {
        self.dealings.get(&id)?.replaces
    }

    pub fn on_members_changed(&mut self) {
        self.changed = true;
    }

    pub fn on_load(&mut self, id: PeerId, percent: u8) {
        self.with(id).theirs = Some(percent);
        self.changed = true;
    }

    pub fn forget(&mut self, id: PeerId) {
        self.dealings.remove(&id);
    }

    fn with(&mut self, id: PeerId) -> &mut Dealings {
        self.dealings.entry(id).or_default()
    }

    /// Returns the messages to send.
    pub fn balance(
        &mut self,
        now: Duration,
        peers: &Peers,
        Occupancy { places, leaves, relays }: Occupancy,
        uplink_rate: u64,
        rng: &mut impl Rng,
    ) -> Vec<(PeerId, Message)> {
        let (mut messages, mut lighter) = (Vec::new(), Vec::new());
        if now < self.deadline() {
            return messages;
        }
        (self.changed, self.ran_at) = (false, now);
        // A relay gives as well as takes, so it weighs half as much as a leaf.
        let mut load = u8::try_from(50 * (2 * leaves + relays) / places.max(1)).unwrap_or(u8::MAX);
        let step = u8::try_from(100 / places.max(1)).unwrap_or(u8::MAX).max(1);
        let members = |kind| peers.iter().filter(move |(_, it)| it.is_member() && it.kind == kind);

        let rate = uplink_rate / 500 / (2 * leaves + relays).max(2) as u64;
        let rate = u16::try_from(rate).unwrap_or(u16::MAX);
        for (&id, _) in members(Kind::Leaf) {
            let told = &mut self.with(id).rate;
            if told.is_none_or(|told| told.abs_diff(rate) > told / RATE_CHANGE_PARTS) {
                *told = Some(rate);
                messages.push((id, Message::Rate(rate)));
            }
        }
        for (&id, peer) in members(Kind::Relay) {
            let dealings = self.with(id);
            if dealings.told.is_none_or(|told| told.abs_diff(load) >= LOAD_MARGIN_PERCENT / 2) {
                dealings.told = Some(load);
                messages.push((id, Message::Load(load)));
            }
            let known = dealings.theirs.zip(peer.dialable_at());
            lighter.extend(known.map(|(theirs, address)| (theirs, id, address)));
        }
        lighter.sort_unstable();
        for (theirs, neighbour, address) in lighter {
            if load < theirs.saturating_add(LOAD_MARGIN_PERCENT.max(step.saturating_mul(2))) {
                break;
            }
            if self.with(neighbour).moves == MOVES_PER_NEIGHBOUR {
                continue;
            }
            let is_unasked = |id| self.dealings.get(id).is_none_or(|it| !it.asked);
            let movable =
                members(Kind::Leaf).filter(|(id, it)| is_unasked(*id) && it.can_use(address));
            let Some((&leaf, _)) = movable.choose(rng) else { continue };
            self.with(leaf).asked = true;
            self.with(neighbour).moves += 1;
            messages.push((leaf, Message::Move(address)));
            load -= step;
        }
        messages
    }

    pub fn on_move(&mut self, id: PeerId, address: SocketAddr) {
        self.with(id).move_to = Some(address);
    }

    pub fn take_move(&mut self) -> Option<(PeerId, SocketAddr)> {
        self.dealings.iter_mut().find_map(|(id, it)| Some((*id, it.move_to.take()?)))
    }

    /// Whether the node does as this relay asks. A load is only a claim, and liars could draw leaves
    /// to themselves with it, so half of a leaf's relays are always of its own choosing.
    pub fn accepts_move(&mut self, peers: &Peers, id: PeerId) -> bool {
        let moved =
            self.dealings.iter().filter(|(other, it)| **other != id && it.replaces.is_some());
        let has_room = moved.count() < peers.wanted_relays() / 2;
        let peer = &peers[&id];
        let is_own_relay = peer.is_member() && matches!(peer.dialled, Some(Target::Relay(_)));
        is_own_relay && !std::mem::replace(&mut self.with(id).asked, true) && has_room
    }

    pub fn on_moving(&mut self, from: PeerId, to: PeerId) {
        self.with(to).replaces = Some(from);
    }
}
