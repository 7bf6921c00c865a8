//! The relays that pass takers' calls on to this maker.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use kestrel_protocol::{Callee, PeerId, Service, Target};

use super::{Effect, Turn};
use crate::limits::{HOST_REMINDER, LODGE_GRACE, LODGE_TIMEOUT, MAX_ROUTES};
use crate::message::{Call, Slot, encode};
use crate::{Host, Route};

#[derive(Default)]
pub(super) struct Hosts {
    /// Oldest first.
    lodged: Vec<(PeerId, Route)>,
    lodging: Vec<Lodging>,
    /// The peers that did not take this maker in. They are not asked again until the next rotation.
    refused: BTreeSet<PeerId>,
    /// When the node is next told to keep a dialable peer.
    next_reminder: Duration,
}

struct Lodging {
    call: u64,
    since: Duration,
    peer: PeerId,
    route: Route,
}

impl Hosts {
    /// Keeps the maker lodged among the peers that its node dialled, and gives the routes to it.
    /// They are pending for a moment while hosts answer, so that one sheet can name them all.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Vec<Route>> {
        if self.next_reminder <= turn.now() {
            self.next_reminder = turn.now() + HOST_REMINDER;
            turn.emit(Effect::WantHost);
        }
        let dialled = &turn.situation.dialled;
        self.lodged.retain(|(peer, _)| dialled.iter().any(|(its, _)| its == peer));
        self.lodging.retain(|&Lodging { call, since, peer, route }| {
            match turn.answer(call) {
                Poll::Ready(Some(_)) => self.lodged.push((peer, route)),
                Poll::Pending if !turn.has_reached(since + LODGE_TIMEOUT) => return true,
                _ => _ = self.refused.insert(peer),
            }
            false
        });
        self.lodged.drain(..self.lodged.len().saturating_sub(MAX_ROUTES));
        self.lodge(turn, MAX_ROUTES);
        let mut is_awaited =
            |it: &Lodging| self.lodged.is_empty() || !turn.has_reached(it.since + LODGE_GRACE);
        if self.lodging.first().is_some_and(&mut is_awaited) {
            return Poll::Pending;
        }
        Poll::Ready(self.lodged.iter().map(|(_, route)| *route).collect())
    }

    /// Asks one more host, which takes the oldest one's place. So a few bad hosts can't cut the
    /// maker off for good.
    pub fn rotate(&mut self, turn: &mut Turn) {
        self.refused.clear();
        self.lodge(turn, MAX_ROUTES + 1);
    }

    fn lodge(&mut self, turn: &mut Turn, wanted: usize) {
        let missing = wanted.saturating_sub(self.lodged.len() + self.lodging.len());
        let is_new = |peer: &PeerId| {
            !self.refused.contains(peer)
                && self.lodged.iter().all(|(its, _)| its != peer)
                && self.lodging.iter().all(|it| it.peer != *peer)
        };
        let situation = turn.situation;
        let new = situation.dialled.iter().filter(|(peer, _)| missing > 0 && is_new(peer));
        let mut hosts: Vec<_> = new
            .filter_map(|&(peer, target)| match target {
                Target::Relay(address) => Some((Host::Relay(address), turn.secret(), peer)),
                Target::Provider(id) => Some((
                    Host::provider(situation.roster.get(usize::from(id))?),
                    turn.secret(),
                    peer,
                )),
                Target::Punched { .. } | Target::Probe(_) | Target::Source => None,
            })
            .collect();
        // Providers have enough to do. The secrets put the rest in a random order.
        hosts.sort_by_key(|&(host, secret, _)| (matches!(host, Host::Provider(_)), secret));
        for (host, secret, peer) in hosts.into_iter().take(missing) {
            let call = turn.ask(Callee::Peer(peer), Service::Market, encode(&Call::Lodge(secret)));
            let (since, route) = (turn.now(), Route { host, slot: Slot::of(&secret) });
            turn.has_reached(since + LODGE_TIMEOUT);
            self.lodging.push(Lodging { call, since, peer, route });
        }
    }
}
