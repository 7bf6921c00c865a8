//! Brings together two peers that are both behind routers, and answers a peer that does so.
//!
//! The caller asks, the introducer tells one of its relays to expect it, that relay opens its router,
//! and only then is the caller told where to dial. A dial that came sooner would make the relay's
//! router give the path another port. Neither party names an address: each is given the one at which
//! the introducer has itself completed a handshake with the other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::address::{is_public, may_dial};
use super::peer::{Kind, Peer};
use super::peers::Peers;
use crate::limits::{INTRODUCTIONS_PER_SECOND, OPEN_EXPECTS, PUNCHES_PER_SECOND};
use crate::share::Budget;
use crate::{Contact, Message, PeerId};

pub(crate) struct Introducer {
    private_addresses: bool,
    introductions: Budget,
    punches: Budget,
    /// For each relay that has yet to answer an `Expect`, the callers that wait, oldest first.
    waiting: BTreeMap<PeerId, VecDeque<PeerId>>,
}

impl Introducer {
    pub fn new(private_addresses: bool) -> Self {
        Self {
            private_addresses,
            introductions: Budget::new(INTRODUCTIONS_PER_SECOND),
            punches: Budget::new(PUNCHES_PER_SECOND),
            waiting: BTreeMap::new(),
        }
    }

    fn contact(&self, peer: &Peer) -> Option<Contact> {
        peer.contact().filter(|contact| may_dial(contact.address, self.private_addresses))
    }

    /// Returns the message to send: an `Expect` to a relay, or a refusal to the caller.
    pub fn on_request(
        &mut self,
        now: Duration,
        peers: &Peers,
        caller: PeerId,
        load_of: impl Fn(PeerId) -> u8,
        rng: &mut impl Rng,
    ) -> (PeerId, Message) {
        let refusal = (caller, Message::Introduction(None));
        let Some(contact) = self.contact(&peers[&caller]) else { return refusal };
        if !self.introductions.take(now, peers[&caller].origin, 1) {
            return refusal;
        }
        let is_candidate = |(id, peer): &(&PeerId, &Peer)| {
            peer.is_member()
                && peer.kind == Kind::Relay
                && self.waiting.get(id).is_none_or(|callers| callers.len() < OPEN_EXPECTS)
                && self.contact(peer).is_some_and(|relay| can_meet(contact, relay))
        };
        let relays: Vec<PeerId> = peers.iter().filter(is_candidate).map(|(id, _)| *id).collect();
        // The lighter of two spreads the callers, and a relay that lies about its load at most
        // doubles its share of them.
        let drawn = [(); 2].map(|()| relays.choose(rng).copied());
        let Some(relay) = drawn.into_iter().flatten().min_by_key(|id| load_of(*id)) else {
            return refusal;
        };
        self.waiting.entry(relay).or_default().push_back(caller);
        (relay, Message::Expect(contact))
    }

    /// Returns the caller that this answer is for, and what to tell it. `None` if nothing was asked.
    pub fn on_expecting(
        &mut self,
        peers: &Peers,
        relay: PeerId,
        has_punched: bool,
    ) -> Option<(PeerId, Message)> {
        let caller = self.waiting.get_mut(&relay)?.pop_front()?;
        Some((caller, Message::Introduction(peers[&relay].contact().filter(|_| has_punched))))
    }

    /// Whether this node may open its router for a caller, on the word of this introducer.
    pub fn may_punch(&mut self, now: Duration, introducer: &Peer, caller: Contact) -> bool {
        introducer.is_member()
            && may_dial(caller.address, self.private_addresses)
            && self.punches.take(now, introducer.origin, 1)
    }

    /// Returns the callers that waited for this peer.
    pub fn forget(&mut self, id: PeerId) -> VecDeque<PeerId> {
        self.waiting.remove(&id).unwrap_or_default()
    }
}

/// Few routers pass datagrams between two computers that are both behind them.
fn can_meet(one: Contact, other: Contact) -> bool {
    let (ip, other_ip) = (one.address.ip(), other.address.ip());
    one.key != other.key && ip.is_ipv6() == other_ip.is_ipv6() && (ip != other_ip || !is_public(ip))
}
