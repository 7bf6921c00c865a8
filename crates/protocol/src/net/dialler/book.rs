//! The addresses of relays that a lite node may try, and of those that it avoids.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::limits::{BOOK_SIZE, MAX_REFERRALS, RELAYS_PER_GROUP, SHUNNED_FOR};
use crate::net::address::{may_dial, public_group};
use crate::net::peer::{Errand, Peer};
use crate::net::peers::Peers;
use crate::share::Origin;

pub(crate) struct AddressBook {
    private_addresses: bool,
    untried: Vec<SocketAddr>,
    /// Dialable relays that have admitted this node, oldest first. They outlast sleeps and restarts.
    known: Vec<SocketAddr>,
    /// Each until some time, soonest first.
    shunned: VecDeque<(SocketAddr, Duration)>,
}

impl AddressBook {
    pub fn new(private_addresses: bool) -> Self {
        Self { private_addresses, untried: Vec::new(), known: Vec::new(), shunned: VecDeque::new() }
    }

    pub fn known(&self) -> &[SocketAddr] {
        &self.known
    }

    /// This relay has admitted the node, now or in an earlier run.
    pub fn remember(&mut self, address: SocketAddr) {
        self.known.retain(|other| *other != address);
        self.known.extend(self.may_dial(address).then_some(address));
        if self.known.len() > BOOK_SIZE {
            self.known.remove(most_expendable(&self.known));
        }
    }

    /// Begins a start or a wake with known relays for half of the node's places. Referrals fill the rest, so that
    /// relays which have once surrounded the node can't keep it. One is known again only if it admits the node again.
    pub fn recall(&mut self, places: usize, rng: &mut impl Rng) {
        self.untried.clear();
        for _ in 0..self.known.len().min(places / 2) {
            self.untried.push(self.known.remove(rng.random_range(0..self.known.len())));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.untried.is_empty()
    }

    pub fn may_dial(&self, address: SocketAddr) -> bool {
        may_dial(address, self.private_addresses)
    }

    /// Whether this relay is a peer already, or was lately expelled.
    pub fn avoids(&self, peers: &Peers, address: SocketAddr) -> bool {
        let linked = |peer: &Peer| peer.is_member() || peer.errand == Errand::Join;
        self.shunned.iter().any(|(other, _)| *other == address)
            || peers.values().any(|peer| peer.address == Some(address) && linked(peer))
    }

    /// Whether the node may dial this address for a lasting relay.
    pub fn may_join(&self, peers: &Peers, address: SocketAddr) -> bool {
        let neighbours = |group| {
            let linked = peers.chosen().filter(|(_, peer)| peer.is_linked());
            linked.filter(|(_, peer)| peer.address.and_then(public_group) == Some(group)).count()
        };
        self.may_dial(address)
            && !self.avoids(peers, address)
            && public_group(address).is_none_or(|group| neighbours(group) < RELAYS_PER_GROUP)
    }

    pub fn learn(&mut self, addresses: &[SocketAddr]) {
        for &address in addresses.iter().take(MAX_REFERRALS) {
            if self.may_dial(address) && !self.untried.contains(&address) {
                self.untried.push(address);
            }
        }
        while self.untried.len() > BOOK_SIZE {
            self.untried.remove(most_expendable(&self.untried));
        }
    }

    pub fn shun(&mut self, now: Duration, address: SocketAddr) {
        if self.shunned.len() == BOOK_SIZE {
            self.shunned.pop_front();
        }
        self.shunned.push_back((address, now + SHUNNED_FOR));
        self.known.retain(|other| *other != address);
    }

    pub fn forgive(&mut self, now: Duration) {
        self.shunned.drain(..self.shunned.partition_point(|(_, until)| *until <= now));
    }

    /// Takes an address at random, from the network groups that the node has dialled least.
    pub(super) fn take(&mut self, peers: &Peers, rng: &mut impl Rng) -> Option<SocketAddr> {
        let group = |address: SocketAddr| Origin::of(address.ip()).group();
        let dialled: Vec<u64> =
            peers.chosen().filter_map(|(_, it)| it.address).map(group).collect();
        let crowding =
            |at: &usize| dialled.iter().filter(|it| **it == group(self.untried[*at])).count();
        let mut places: Vec<usize> = (0..self.untried.len()).collect();
        places.shuffle(rng);
        places.into_iter().min_by_key(crowding).map(|place| self.untried.remove(place))
    }

    /// The addresses that have not been tried for a lasting relay, newest first.
    pub(super) fn spares(&self) -> impl Iterator<Item = SocketAddr> {
        self.untried.iter().rev().copied()
    }

    pub(super) fn take_newest(&mut self, count: usize) -> Vec<SocketAddr> {
        self.untried.split_off(self.untried.len().saturating_sub(count))
    }
}

/// The oldest entry of the most common address in the most common network group. The book is too
/// small to be worth a table of shares, which took most of a starting node's processor time.
fn most_expendable(addresses: &[SocketAddr]) -> usize {
    let origin = |address: &SocketAddr| Origin::of(address.ip());
    let mut entries: Vec<_> = addresses.iter().map(origin).zip(0..).collect();
    entries.sort_unstable();
    let groups = entries.chunk_by(|one, other| one.0.group() == other.0.group());
    let ranked = groups.flat_map(|group| {
        let addresses = group.chunk_by(|one, other| one.0 == other.0);
        addresses.map(|same| (group.len(), same.len(), Reverse(same[0].1)))
    });
    ranked.max().map_or(0, |(_, _, Reverse(place))| place)
}
