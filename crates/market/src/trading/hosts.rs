//! The relays that pass takers' calls on to this maker.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use kestrel_protocol::limits::CALL_TIMEOUT;
use kestrel_protocol::{Callee, PeerId, Service, Target};

use super::{Effect, Situation, Turn};
use crate::limits::{HOST_REMINDER, LODGE_GRACE, LODGE_PATIENCE, MAX_HOSTS};
use crate::message::{Call, Slot, encode};
use crate::{Host, Route};

#[derive(Default)]
pub(super) struct Hosts {
    /// Oldest first.
    lodged: Vec<(PeerId, Slot)>,
    lodging: Vec<Lodging>,
    /// The peers that did not take this maker in. They are asked again at the next rotation, or
    /// sooner if the maker has no host at all.
    refused: BTreeSet<PeerId>,
    /// When the node is next told to keep a dialable peer.
    next_reminder: Duration,
}

struct Lodging {
    call: u64,
    since: Duration,
    peer: PeerId,
    slot: Slot,
}

/// The ways in which a taker can name this peer.
fn names(situation: &Situation, peer: PeerId) -> impl Iterator<Item = Host> {
    let targets = situation.dialled.iter().filter(move |(other, _)| *other == peer);
    targets.filter_map(|(_, target)| match *target {
        Target::Relay(address) => Some(Host::Relay(address)),
        Target::Provider(id) => situation.roster.get(usize::from(id)).map(Host::provider),
        _ => None,
    })
}

fn needs_ipv6(host: &Host) -> bool {
    matches!(host, Host::Relay(address) if address.is_ipv6())
}

impl Hosts {
    /// Keeps the maker lodged among the peers that its node dialled, and gives the routes to it.
    /// They are pending for a moment while hosts answer, so that one sheet can name them all.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Vec<Route>> {
        let situation = turn.situation;
        self.lodged.retain(|&(peer, _)| names(situation, peer).next().is_some());
        if self.next_reminder <= turn.now() {
            self.next_reminder = turn.now() + HOST_REMINDER;
            self.refused.retain(|_| !self.lodged.is_empty());
            turn.emit(Effect::WantHost);
        }
        self.take_answers(turn);
        self.lodge(turn, MAX_HOSTS);
        if self.lodged.is_empty() {
            turn.has_reached(self.next_reminder);
        }
        let first_asked = self.awaited(turn).first().map(|lodging| lodging.since);
        if first_asked
            .is_some_and(|at| self.lodged.is_empty() || !turn.has_reached(at + LODGE_GRACE))
        {
            return Poll::Pending;
        }
        Poll::Ready(self.routes(situation))
    }

    /// Asks one more host, which takes the oldest one's place. So a few bad hosts can't cut the
    /// maker off for good.
    pub fn rotate(&mut self, turn: &mut Turn) {
        self.refused.clear();
        self.lodge(turn, MAX_HOSTS + 1);
    }

    /// A late answer still fills a free place. A call leaves only once its turn has been saved, so the
    /// delay may be this node's own.
    fn take_answers(&mut self, turn: &mut Turn) {
        self.lodging.retain(|&Lodging { call, since, peer, slot }| {
            let is_wanted = turn.now() < since + LODGE_PATIENCE || self.lodged.len() < MAX_HOSTS;
            match turn.answer(call) {
                Poll::Ready(Some(_)) if is_wanted => self.lodged.push((peer, slot)),
                Poll::Pending if !turn.has_reached(since + CALL_TIMEOUT) => return true,
                _ => _ = self.refused.insert(peer),
            }
            false
        });
        self.lodged.drain(..self.lodged.len().saturating_sub(MAX_HOSTS));
    }

    /// The requests that are not yet overdue.
    fn awaited(&self, turn: &mut Turn) -> Vec<&Lodging> {
        self.lodging.iter().filter(|it| !turn.has_reached(it.since + LODGE_PATIENCE)).collect()
    }

    /// Names each host by IPv4 if it can, since nearly every taker has that, and one by IPv6.
    fn routes(&self, situation: &Situation) -> Vec<Route> {
        let routes_via = |&(peer, slot): &(PeerId, Slot)| {
            names(situation, peer).map(move |host| Route { host, slot })
        };
        let is_ipv6 = |route: &Route| needs_ipv6(&route.host);
        let mut routes = Vec::from_iter(
            self.lodged.iter().filter_map(|host| routes_via(host).min_by_key(is_ipv6)),
        );
        if !routes.iter().any(is_ipv6) {
            routes.extend(self.lodged.iter().flat_map(routes_via).find(is_ipv6));
        }
        routes
    }

    /// Asks hosts until the maker would have `wanted`, and one for each IP version that any peer has.
    fn lodge(&mut self, turn: &mut Turn, wanted: usize) {
        let situation = turn.situation;
        let mut hosts = Vec::from_iter(self.lodged.iter().map(|(peer, _)| *peer));
        hosts.extend(self.awaited(turn).iter().map(|lodging| lodging.peer));
        for ipv6 in [false, true] {
            let fits = |host: &Host| needs_ipv6(host) == ipv6;
            if !hosts.iter().flat_map(|&peer| names(situation, peer)).any(|host| fits(&host)) {
                hosts.extend(self.ask_one(turn, fits));
            }
        }
        for _ in hosts.len()..wanted {
            self.ask_one(turn, |_| true);
        }
    }

    fn ask_one(&mut self, turn: &mut Turn, fits: impl Fn(&Host) -> bool) -> Option<PeerId> {
        let is_new = |peer: &PeerId| {
            !self.refused.contains(peer)
                && self.lodged.iter().all(|(other, _)| other != peer)
                && self.lodging.iter().all(|lodging| lodging.peer != *peer)
        };
        let situation = turn.situation;
        let peers = situation.dialled.iter().map(|(peer, _)| *peer).filter(is_new);
        // Providers have enough to do. The secrets put the rest in a random order.
        let ranked = peers.filter_map(|peer| {
            let host = names(situation, peer).find(&fits)?;
            Some((matches!(host, Host::Provider(_)), turn.secret(), peer))
        });
        let (_, secret, peer) = ranked.min()?;
        let call = turn.ask(Callee::Peer(peer), Service::Market, encode(&Call::Lodge(secret)));
        self.lodging.push(Lodging { call, since: turn.now(), peer, slot: Slot::of(&secret) });
        Some(peer)
    }
}
