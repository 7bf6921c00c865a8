//! Carries calls and one-way messages for the services above the protocol.
//!
//! The caller pulls a long answer: it says how many bytes the callee may send, and raises that as the
//! downlink's budget has room. So no more is ever on its way than the line carries in a few seconds, and a
//! withdrawal wastes no more than that. `journal/calls-by-progress.md` has the reasons and the figures.

mod call;
mod host;
mod lead;
mod sounding;
mod table;

use std::time::Duration;

use bytes::Bytes;

use self::call::Call;
pub(crate) use self::host::Asked;
pub(crate) use self::table::Calls;
use super::dialler::{self, Priority};
use super::peer::{Errand, Phase};
use crate::limits::{MAX_MESSAGE_BYTES, PREVIEW_LINGER};
use crate::{Callee, Event, Machine, PeerId, ProviderId, Service, Target, Terms};

/// The longest body, leaving room for the fields round it.
const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES - 64;
/// A question of this length fills a packet.
const LARGE_BODY_BYTES: usize = 1_200;

impl Machine {
    pub(crate) fn ask(&mut self, id: u64, to: Callee, service: Service, body: Bytes, terms: Terms) {
        let is_listed =
            !matches!(to, Callee::Provider(it) if !self.check.roster.ids().contains(&it));
        if body.len() > MAX_BODY_BYTES || !is_listed {
            return self.out.event(Event::Answered { call: id, body: None });
        }
        let is_paced = body.len() >= LARGE_BODY_BYTES && self.is_a_little_behind();
        self.calls.insert(self.out.now, id, Call::new(to, service, body, terms), is_paced);
        self.tend_calls();
    }

    /// Ends the calls whose time is up, and gives the room that there is to the others, the most urgent first.
    pub(crate) fn tend_calls(&mut self) {
        if self.calls.is_idle() {
            return;
        }
        for peer in self.calls.expire(&mut self.out) {
            let visit = self.peers.get(&peer).filter(|peer| peer.phase == Phase::Visitor);
            if let Some(provider) = visit.and_then(|peer| peer.provider()) {
                self.dialler.gate.on_call_timed_out(self.out.now, provider);
            }
        }
        self.calls.sound(&mut self.out);
        for id in self.calls.wanting_room(&self.out) {
            let room = self.calls.room_for(&self.out, id);
            let call = &self.calls[id];
            if call.length().is_some() {
                self.calls.ask_for_more(&mut self.out, id, room);
                continue;
            }
            if call.peer.is_none() && (room > 0 || call.waits_for_gate()) {
                self.connect_call(id);
            }
            let peer = self.calls.peer_of(id).and_then(|peer| self.peers.get(&peer));
            // Questions follow the `Hello` without waiting for the `Welcome`, which saves a round trip.
            if peer.is_some_and(|peer| peer.phase != Phase::Dialling) {
                self.calls.send(&mut self.out, id, room);
            }
        }
        self.calls.hold_replay(&mut self.out);
        self.calls.set_alarm(&self.out);
    }

    /// A provider that is heard must not seem to ignore a question that it never got, so a call to that one
    /// waits for the gate.
    fn connect_call(&mut self, id: u64) {
        let to = self.calls[id].to;
        let peer = match to {
            Callee::Peer(peer) => Some(peer).filter(|peer| self.peers.contains(peer)),
            Callee::Provider(provider) => self.connection_to(Target::Provider(provider)),
            Callee::Relay(address) => self.connection_to(Target::Relay(address)),
        };
        let may_wait =
            matches!(to, Callee::Provider(it) if self.check.roster[it].is_heard(self.out.now));
        match peer.is_some() || may_wait {
            true => self.calls.connect(self.out.now, id, peer),
            false => self.calls.end(&mut self.out, id, None),
        }
    }

    /// Calls that wait for a roll call ride on its dials.
    pub(super) fn held_calls_deadline(&self) -> Duration {
        let free = self.calls.at_gate().filter(|it| !self.dialler.held_roll_call().contains(*it));
        let opens = free.map(|it| self.dialler.gate.opens_at(it, self.priority_of_calls(it)));
        opens.min().unwrap_or(Duration::MAX)
    }

    /// The places that the callers named mean nothing under a new roster.
    pub(super) fn fail_calls_to_providers(&mut self) {
        let is_provider = |id| self.peers.get(&id).is_some_and(|peer| peer.provider().is_some());
        self.calls.fail(&mut self.out, |call| {
            matches!(call.to, Callee::Provider(_)) || call.peer.is_some_and(is_provider)
        });
    }

    fn priority_of_calls(&self, provider: ProviderId) -> Priority {
        let is_heard = dialler::is_heard(&self.check.roster, self.out.now, provider);
        if is_heard { Priority::Routine } else { Priority::Spare }
    }

    /// A connection for calls: one that exists, or a new visit.
    pub(super) fn connection_to(&mut self, target: Target) -> Option<PeerId> {
        let open = self.peers.chosen().filter(|(_, peer)| peer.dialled == Some(target));
        let open = open.filter(|(_, peer)| peer.errand != Errand::LineTest);
        let open = open.max_by_key(|(_, peer)| peer.is_member()).map(|(id, _)| id);
        open.or_else(|| match target {
            Target::Provider(provider) if self.check.roster.ids().contains(&provider) => {
                let ticket = self.pass_gate(provider, self.priority_of_calls(provider))?;
                Some(self.visit_provider(ticket, Errand::Call))
            }
            Target::Relay(address) if self.dialler.book.may_dial(address) => {
                Some(self.visit(target, Errand::Call))
            }
            _ => None,
        })
    }

    pub(crate) fn on_answer(&mut self, peer: PeerId, id: u64, body: Option<Bytes>) {
        let service = self.calls.on_answer(&mut self.out, peer, id, body);
        self.after_answer(peer, service);
    }

    pub(crate) fn on_answer_part(
        &mut self,
        peer: PeerId,
        id: u64,
        place: (u32, u32),
        bytes: &[u8],
    ) {
        let place = (place.0 as usize, place.1 as usize);
        let service = self.calls.on_part(&mut self.out, peer, id, place, bytes);
        self.after_answer(peer, service);
    }

    /// The service is that of a call which has just ended.
    fn after_answer(&mut self, peer: PeerId, service: Option<Service>) {
        let Some(service) = service else { return };
        self.linger(peer);
        // An order that follows its preview then needs no second handshake.
        if service == Service::Market
            && self.peers.get(&peer).is_some_and(|it| it.provider().is_some())
        {
            self.linger_for(peer, PREVIEW_LINGER);
        }
    }
}
