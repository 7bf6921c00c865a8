//! Carries out what the node's reachability, its introducer and its balancer decide.

use std::net::SocketAddr;

use super::admission::Members;
use super::peer::{Errand, Kind};
use super::reach::Change;
use super::uplink::Meter;
use crate::{Contact, Event, Machine, Message, Output, PeerId, Profile, Target};

impl Machine {
    /// Runs at the end of a lite node's every turn.
    pub(crate) fn tend_reach(&mut self) {
        self.reach.tick(self.out.now, self.host.as_ref().is_some_and(|it| !it.is_empty()));
        self.follow_reach();
        self.tell_profile();
        if let Some(occupancy) = self.host.as_ref().map(Members::occupancy) {
            let (now, rate) = (self.out.now, self.out.uplink.rate());
            let messages =
                self.balancer.balance(now, &self.peers, occupancy, rate, &mut self.out.rng);
            messages.into_iter().for_each(|(id, message)| self.out.send(id, message));
        }
    }

    pub(crate) fn follow_reach(&mut self) {
        while let Some(change) = self.reach.poll() {
            match change {
                Change::Profile(Profile { relays, reach, .. }) => {
                    self.out.event(Event::Reached(reach));
                    self.set_relaying(relays);
                }
                Change::Moved { at } => {
                    self.close_where(|peer| peer.since < at);
                    self.out.uplink.meter().into_iter().for_each(Meter::start_over);
                }
                Change::WantsCalls(count) => self.dialler.ask_to_be_called(count),
            }
        }
    }

    fn set_relaying(&mut self, relays: bool) {
        if relays == self.host.is_some() {
            return;
        }
        if !relays {
            self.close_where(|peer| peer.dialled.is_none());
        }
        let places = Members::relay_places(self.max_inbound, self.out.uplink.rate());
        self.host = relays.then(|| Members::of_relay(places, self.max_inbound.is_some()));
        self.out.event(Event::Relaying(relays));
        self.feeds.on_peers_changed();
        for provider in self.check.roster.ids() {
            if self.check.roster[provider].unresolved_since.is_none() {
                self.on_statement_resolved(provider);
            }
        }
    }

    /// Tells each host that the node stays with of any change to what it said of itself.
    fn tell_profile(&mut self) {
        let members = self.peers.chosen().filter(|(_, peer)| peer.is_member());
        let changes = members.filter_map(|(id, peer)| {
            let profile = self.reach.profile_towards(peer.remote());
            (profile != peer.said).then_some((id, profile, profile.relays && !peer.said.relays))
        });
        for (id, profile, begins_to_relay) in changes.collect::<Vec<_>>() {
            self.peers.update(id, |peer| peer.said = profile);
            self.out.send(id, Message::Profile(profile));
            if begins_to_relay {
                self.introduce(id);
            }
        }
    }

    /// The member keeps its connection, and its old place if there is none of the new kind.
    pub(crate) fn on_profile(&mut self, id: PeerId, profile: Profile) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if !peer.is_member() || peer.dialled.is_some() || peer.kind == Kind::Provider {
            return self.expel(id);
        }
        peer.take_profile(profile);
        let (kind, origin, reach) = (peer.kind, peer.origin, peer.reach);
        self.out.event(Event::PeerUp {
            peer: id,
            dialled: None,
            also_at: None,
            relays: profile.relays,
            reach,
        });
        self.downloads.supplier_mut(id).into_iter().for_each(|supplier| supplier.kind = kind);
        if profile.relays {
            self.enlist(id);
        }
        // Relays and leaves are told at different times, and this peer may have missed both turns.
        self.serve(|it, cx| it.announce_soon(cx));
        self.feeds.on_peers_changed();
        self.balancer.on_members_changed();
        let seat = self.seat_for(id, false);
        let displaced = self.host.as_mut().and_then(|members| members.reseat(id, origin, seat));
        displaced.into_iter().for_each(|member| self.unseat(member));
        if let Some(address) = self.peers.get(&id).and_then(|peer| peer.dialable_at())
            && self.signer.is_some()
        {
            self.directory.on_relay(address);
        }
    }

    pub(crate) fn on_move(&mut self, id: PeerId, address: SocketAddr) {
        self.balancer.on_move(id, address);
        self.make_moves();
    }

    /// A move throws away what the old relay is sending. That pays only in a long catch-up, so a short one ends first.
    pub(crate) fn make_moves(&mut self) {
        if self.is_a_little_behind() {
            return;
        }
        while let Some((id, address)) = self.balancer.take_move() {
            if self.balancer.accepts_move(&self.peers, id)
                && self.dialler.book.may_join(&self.peers, address)
            {
                let new = self.visit(Target::Relay(address), Errand::Join);
                self.balancer.on_moving(id, new);
            }
        }
    }

    pub(crate) fn on_get_introduction(&mut self, id: PeerId) {
        // A provider's callers are the whole fleet, which relays can introduce instead.
        let (to, message) = if self.signer.is_some() {
            (id, Message::Introduction(None))
        } else {
            let load_of = |relay| self.balancer.load_of(relay);
            self.introducer.on_request(self.out.now, &self.peers, id, load_of, &mut self.out.rng)
        };
        self.out.send(to, message);
    }

    /// A relay with no free place accepts too, because it can introduce the caller to the next.
    pub(crate) fn on_expect(&mut self, id: PeerId, caller: Contact) {
        let introducer = &self.peers[&id];
        let punches = self.host.is_some()
            && self.signer.is_none()
            && self.peers.linked_to(caller.key).is_none()
            && self.introducer.may_punch(self.out.now, introducer, caller);
        if punches {
            self.out.queue.push_back(Output::Punch { to: caller.address });
        }
        self.out.send(id, Message::Expecting(punches));
    }

    pub(crate) fn on_expecting(&mut self, id: PeerId, has_punched: bool) {
        match self.introducer.on_expecting(&self.peers, id, has_punched) {
            Some((caller, message)) => self.send_if_open(caller, message),
            None => self.expel(id),
        }
    }

    pub(crate) fn send_if_open(&mut self, id: PeerId, message: Message) {
        if self.peers.contains(&id) {
            self.out.send(id, message);
        }
    }
}
