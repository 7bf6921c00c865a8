//! The addresses of relays that a lite node may try, and of those that it avoids.

use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::limits::{BOOK_SIZE, MAX_REFERRALS};
use crate::net::address::may_dial;
use crate::net::peer::{Errand, Peer};
use crate::net::peers::Peers;
use crate::share::{Origin, Shares};

pub(crate) struct AddressBook {
    private_addresses: bool,
    untried: Vec<SocketAddr>,
    shunned: VecDeque<SocketAddr>,
}

impl AddressBook {
    pub fn new(private_addresses: bool) -> Self {
        Self { private_addresses, untried: Vec::new(), shunned: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.untried.is_empty()
    }

    pub fn may_dial(&self, address: SocketAddr) -> bool {
        may_dial(address, self.private_addresses)
    }

    /// Whether this relay is a peer already, or was expelled.
    pub fn avoids(&self, peers: &Peers, address: SocketAddr) -> bool {
        let linked = |peer: &Peer| peer.is_member() || peer.errand == Errand::Join;
        self.shunned.contains(&address)
            || peers.values().any(|peer| peer.address == Some(address) && linked(peer))
    }

    pub fn learn(&mut self, addresses: &[SocketAddr]) {
        for &address in addresses.iter().take(MAX_REFERRALS) {
            if !self.may_dial(address) || self.untried.contains(&address) {
                continue;
            }
            if self.untried.len() == BOOK_SIZE {
                // The book is small and seldom full, so it keeps no count of shares between times.
                let mut shares = Shares::default();
                self.untried.iter().for_each(|it| _ = shares.push(Origin::of(it.ip()), 1, *it));
                let evicted = shares.evict(Origin::of(address.ip()));
                self.untried.retain(|other| Some(*other) != evicted);
            }
            self.untried.push(address);
        }
    }

    pub fn shun(&mut self, address: SocketAddr) {
        if self.shunned.len() == BOOK_SIZE {
            self.shunned.pop_front();
        }
        self.shunned.push_back(address);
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

    pub(super) fn take_newest(&mut self, count: usize) -> Vec<SocketAddr> {
        self.untried.split_off(self.untried.len().saturating_sub(count))
    }

    pub(super) fn forget_untried(&mut self) {
        self.untried.clear();
    }
}
