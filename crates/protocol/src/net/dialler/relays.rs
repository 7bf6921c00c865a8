//! Keeps a node's outbound relays up to strength.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use crate::limits::{
    BOOK_SIZE, JOIN_BURST, JOIN_INTERVAL, LONGEST_SEARCH, MAX_REFERRALS, MUTE_AFTER, NEEDY_BELOW,
    OUTBOUND_RELAYS, SLOW_DIAL, TURNS_PER_DIAL,
};
use crate::net::address::may_dial;
use crate::net::peer::{Errand, Kind, Peer};
use crate::{Machine, Message, Target};

impl Machine {
    pub(crate) fn is_needy(&self) -> bool {
        self.dialler.turned_away && self.outbound(Kind::Relay) < NEEDY_BELOW
    }

    /// Whether this relay is a peer already, or was expelled.
    pub(crate) fn avoids(&self, address: SocketAddr) -> bool {
        let linked = |peer: &Peer| peer.is_member() || peer.errand == Errand::Join;
        self.dialler.shunned.contains(&address)
            || self.peers.values().any(|peer| peer.address == Some(address) && linked(peer))
    }

    pub(crate) fn learn_addresses(&mut self, addresses: &[SocketAddr]) {
        for &address in addresses.iter().take(MAX_REFERRALS) {
            if may_dial(address, &self.rules) && !self.dialler.book.contains(&address) {
                let book = &mut self.dialler.book;
                if book.len() == BOOK_SIZE {
                    book.swap_remove(self.out.rng.random_range(..BOOK_SIZE));
                }
                book.push(address);
                self.alarms.connections.ring();
            }
        }
    }

    /// Every supplier announces each block, so there is no need for pings: one that has neither
    /// done so nor said anything else since is gone.
    pub(super) fn drop_mute_peers(&mut self) {
        let (now, alarm) = (self.out.now, &mut self.alarms.connections);
        let due = self.dialler.shown.take_if(|(_, at)| alarm.reached(now, *at + MUTE_AFTER));
        let Some((height, at)) = due else { return };
        let mute = self.peers.iter().filter(|(id, peer)| {
            let holds = self.downloads.supplier(**id).and_then(|supplier| supplier.holds);
            let has_block = holds.is_some_and(|(_, to)| to.height >= height);
            peer.is_member() && peer.supplies() && !has_block && peer.last_message_at < at
        });
        for id in mute.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.expel(id);
        }
    }

    pub(crate) fn on_block_shown(&mut self, height: u32) {
        let (_, at) = *self.dialler.shown.get_or_insert((height, self.out.now));
        self.alarms.connections.set(at + MUTE_AFTER);
    }

    pub(super) fn tend_relays(&mut self) {
        let now = self.out.now;
        let missing = OUTBOUND_RELAYS.saturating_sub(self.outbound(Kind::Relay));
        if missing == 0 {
            self.dialler.search.succeeded();
            return self.release_providers();
        }
        let joining = self.dialled().filter(|(_, peer)| {
            peer.kind == Kind::Relay && peer.errand == Errand::Join && !peer.is_greeted()
        });
        let slow = self.out.lateness.stretch(SLOW_DIAL, TURNS_PER_DIAL);
        let slow_at: Vec<Duration> = joining.map(|(_, peer)| peer.since + slow).collect();
        let mut prompt =
            slow_at.iter().filter(|at| !self.alarms.connections.reached(now, **at)).count();
        while prompt < missing && !self.dialler.book.is_empty() {
            // Each refusal brings more addresses, so in a full swarm they never run out.
            let has_enough = OUTBOUND_RELAYS - missing >= NEEDY_BELOW;
            if has_enough && !self.dialler.joins.take(now, 1, JOIN_BURST, JOIN_INTERVAL) {
                return self.alarms.connections.set(now + JOIN_INTERVAL);
            }
            let pick = self.out.rng.random_range(..self.dialler.book.len());
            let address = self.dialler.book.swap_remove(pick);
            if !self.avoids(address) {
                self.visit(Target::Relay(address), Errand::Join);
                self.alarms.connections.set(now + SLOW_DIAL);
                prompt += 1;
            }
        }
        let visits_provider =
            self.dialled().any(|(_, p)| p.nonce.is_some() && now < p.since + SLOW_DIAL);
        if visits_provider {
            self.alarms.connections.set(now + SLOW_DIAL);
        } else if prompt < missing && self.alarms.connections.reached(now, self.dialler.search.next)
        {
            self.search(missing);
        }
    }

    /// Asks a peer for addresses, and a provider too if few peers are left to ask.
    fn search(&mut self, missing: usize) {
        self.dialler.search.attempt(&mut self.out, LONGEST_SEARCH);
        self.alarms.connections.set(self.dialler.search.next);
        let members = self.peers.iter_mut().filter(|(_, peer)| peer.is_member() && peer.supplies());
        let idle = members.filter(|(_, peer)| !peer.asked_for_peers);
        if let Some((&id, peer)) = idle.choose(&mut self.out.rng) {
            peer.asked_for_peers = true;
            self.out.send(id, Message::GetPeers);
        }
        if OUTBOUND_RELAYS - missing < NEEDY_BELOW && self.outbound(Kind::Provider) < NEEDY_BELOW {
            self.call_on_providers(1, Errand::Join);
        }
    }
}
