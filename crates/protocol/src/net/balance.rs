//! Evens out the leaves among relays.
//!
//! Leaves can dial only the relays that came before them, so old relays fill up while new ones
//! stand idle, and a full block is as slow as the busiest. Relays therefore tell each other their
//! load, and a busy one asks some of its leaves to move to a neighbour.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::peer::{Errand, Kind};
use crate::limits::{BALANCE_GAP, LOAD_MARGIN_PERCENT, MOVES_PER_NEIGHBOUR, OUTBOUND_RELAYS};
use crate::{Machine, Message, PeerId, Target};

#[derive(Default)]
pub(crate) struct PeerLoad {
    /// A neighbouring relay's load, and what it was last told of this one's.
    theirs: Option<u8>,
    told: Option<u8>,
    /// Leaves sent to this neighbour.
    moves: u8,
    /// This leaf has been asked to move, or this relay has asked.
    asked: bool,
    /// The relay that this one was dialled to replace.
    pub replaces: Option<PeerId>,
}

#[derive(Default)]
pub(crate) struct Balancer {
    changed: bool,
    ran_at: Duration,
}

impl Balancer {
    pub fn deadline(&self) -> Duration {
        if self.changed { self.ran_at + BALANCE_GAP } else { Duration::MAX }
    }
}

impl Machine {
    pub(crate) fn on_members_changed(&mut self) {
        if self.host.is_some() && self.signer.is_none() {
            self.balancer.changed = true;
        }
    }

    pub(crate) fn on_load(&mut self, id: PeerId, percent: u8) {
        self.peers.update(id, |peer| peer.load.theirs = Some(percent));
        self.on_members_changed();
    }

    pub(crate) fn balance(&mut self) {
        let now = self.out.now;
        if now < self.balancer.deadline() {
            return;
        }
        self.balancer = Balancer { changed: false, ran_at: now };
        let places = self.max_members().max(1);
        // A relay gives as well as takes, so it weighs half as much as a leaf.
        let weight = 2 * self.admitted(Kind::Leaf) + self.admitted(Kind::Relay);
        let mut load = u8::try_from(50 * weight / places).unwrap_or(u8::MAX);
        let step = u8::try_from(100 / places).unwrap_or(u8::MAX).max(1);

        let mut lighter = Vec::new();
        for (&id, peer) in
            self.peers.iter_mut().filter(|(_, p)| p.is_member() && p.kind == Kind::Relay)
        {
            if peer.load.told.is_none_or(|told| told.abs_diff(load) >= LOAD_MARGIN_PERCENT / 2) {
                peer.load.told = Some(load);
                self.out.send(id, Message::Load(load));
            }
            lighter.extend(peer.load.theirs.zip(peer.address).map(|(theirs, at)| (theirs, id, at)));
        }
        lighter.sort_unstable();
        for (theirs, neighbour, address) in lighter {
            if load < theirs.saturating_add(LOAD_MARGIN_PERCENT.max(step.saturating_mul(2))) {
                break;
            }
            if self.peers[&neighbour].load.moves == MOVES_PER_NEIGHBOUR {
                continue;
            }
            let leaves = self
                .peers
                .iter_mut()
                .filter(|(_, p)| p.is_member() && p.kind == Kind::Leaf && !p.load.asked);
            let Some((&leaf, peer)) = leaves.choose(&mut self.out.rng) else { break };
            peer.load.asked = true;
            self.out.send(leaf, Message::Move(address));
            self.peers.update(neighbour, |peer| peer.load.moves += 1);
            load -= step;
        }
    }

    /// A load is only a claim, and liars could draw leaves to themselves with it. So half of a
    /// leaf's relays are always of its own choosing.
    pub(crate) fn on_move(&mut self, id: PeerId, address: SocketAddr) {
        let moved =
            self.peers.iter().filter(|(other, peer)| **other != id && peer.load.replaces.is_some());
        let may_move = moved.count() < OUTBOUND_RELAYS / 2
            && self.dialler.book.may_dial(address)
            && !self.dialler.book.avoids(&self.peers, address);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_own_relay = peer.is_member() && matches!(peer.dialled, Some(Target::Relay(_)));
        if is_own_relay && !std::mem::replace(&mut peer.load.asked, true) && may_move {
            let new = self.visit(Target::Relay(address), Errand::Join);
            self.peers.update(new, |peer| peer.load.replaces = Some(id));
        }
    }
}
