//! Carries calls and one-way messages for the services above the protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::peer::{Errand, Phase};
use crate::limits::{CALL_TIMEOUT, MAX_MESSAGE_BYTES, OPEN_CALLS};
use crate::{Callee, Event, Machine, Message, PeerId, Service, Target};

/// The longest body, leaving room for the fields round it.
const MAX_BODY_BYTES: usize = MAX_MESSAGE_BYTES - 64;

struct Call {
    peer: PeerId,
    deadline: Duration,
    /// The question, until its connection is up.
    unsent: Option<Message>,
}

#[derive(Default)]
pub(crate) struct Calls(BTreeMap<u64, Call>);

impl Calls {
    pub fn is_calling(&self, peer: PeerId) -> bool {
        self.0.values().any(|call| call.peer == peer)
    }
}

impl Machine {
    pub(crate) fn ask(&mut self, call: u64, to: Callee, service: Service, body: Bytes) {
        let peer = match to {
            _ if body.len() > MAX_BODY_BYTES => None,
            Callee::Peer(peer) => Some(peer).filter(|peer| self.peers.contains(peer)),
            Callee::Provider(provider) => self.connection_to(Target::Provider(provider)),
            Callee::Relay(address) => self.connection_to(Target::Relay(address)),
        };
        let Some(peer) = peer else { return self.out.event(Event::Answered { call, body: None }) };
        let deadline = self.out.now + CALL_TIMEOUT;
        let unsent = Some(Message::Ask { call, service, body });
        self.calls.0.insert(call, Call { peer, deadline, unsent });
        self.alarms.calls.set(deadline);
        if self.peers[&peer].phase != Phase::Dialling {
            self.send_calls(peer);
        }
    }

    /// A connection for calls: one that exists, or a new visit.
    pub(super) fn connection_to(&mut self, target: Target) -> Option<PeerId> {
        let allowed = match target {
            Target::Provider(provider) => self.check.roster.ids().contains(&provider),
            Target::Relay(address) => self.dialler.book.may_dial(address),
            Target::Punched { .. } | Target::Probe(_) | Target::Source => false,
        };
        let open = self.peers.chosen().filter(|(_, peer)| peer.dialled == Some(target));
        let open = open.max_by_key(|(_, peer)| peer.is_member()).map(|(id, _)| id);
        allowed.then(|| open.unwrap_or_else(|| self.visit(target, Errand::Call)))
    }

    /// Questions follow the `Hello` without waiting for the `Welcome`, which saves a round trip.
    pub(crate) fn send_calls(&mut self, peer: PeerId) {
        for call in self.calls.0.values_mut().filter(|call| call.peer == peer) {
            call.unsent.take().into_iter().for_each(|message| self.out.send(peer, message));
        }
    }

    pub(crate) fn on_answer(&mut self, peer: PeerId, call: u64, body: Option<Bytes>) {
        if self.calls.0.get(&call).is_some_and(|open| open.peer == peer) {
            self.calls.0.remove(&call);
            self.linger(peer);
            self.out.event(Event::Answered { call, body });
        }
    }

    /// Fails the calls that have timed out or lost their connection.
    pub(crate) fn expire_calls(&mut self) {
        let now = self.out.now;
        self.calls.0.retain(|&call, open| {
            let failed =
                !self.peers.contains(&open.peer) || self.alarms.calls.reached(now, open.deadline);
            if failed {
                self.out.event(Event::Answered { call, body: None });
            }
            !failed
        });
    }

    pub(crate) fn on_ask(&mut self, id: PeerId, call: u64, service: Service, body: Bytes) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let origin = peer.origin;
        if peer.open_calls.len() == OPEN_CALLS as usize || self.uploads.is_backlogged(id) {
            return self.out.send(id, Message::Answer { call, body: None });
        }
        self.peers.update(id, |peer| peer.open_calls.push((call, service)));
        self.out.event(Event::Asked { peer: id, origin, call, service, body });
    }

    pub(crate) fn answer(&mut self, id: PeerId, call: u64, body: Option<Bytes>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let place = peer.open_calls.iter().position(|(open, _)| *open == call);
        let service = place.map(|place| peer.open_calls.swap_remove(place).1);
        let body = body.filter(|body| body.len() <= MAX_BODY_BYTES);
        let answer = Message::Answer { call, body };
        match service {
            // A new block's filter is such an answer, and the wallet is not ready without it.
            Some(Service::Wallet) => self.serve(|it, cx| it.send_urgent_reply(cx, id, answer)),
            _ => self.send_reply(id, answer),
        }
    }

    pub(crate) fn tell(&mut self, id: PeerId, service: Service, body: Bytes) {
        if body.len() <= MAX_BODY_BYTES && self.peers.get(&id).is_some_and(|peer| peer.is_greeted())
        {
            self.send_reply(id, Message::Tell { service, body });
        }
    }
}
