//! A provider's list of relays that it has reached itself. It refers visitors to them, and fills
//! its own places from them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rand::Rng;

use super::address::{may_dial, subscriber};
use super::peer::{Errand, Kind, Peer};
use crate::limits::{
    CALL_BACKS, CALL_BACKS_PER_ADDRESS, DIRECTORY_CHECKS, DIRECTORY_SIZE, PROVIDER_REFERRALS,
    RECHECK_AFTER, REINVITE_AFTER, ROTATE_AFTER,
};
use crate::outbox::Outbox;
use crate::{Machine, PeerId, Target};

const TICK: Duration = Duration::from_secs(1);

struct Listing {
    address: SocketAddr,
    referred: u32,
    checked_at: Duration,
    invited_at: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Directory {
    listings: Vec<Listing>,
    places: BTreeMap<SocketAddr, usize>,
    checking: BTreeSet<SocketAddr>,
    /// Calls to leaves that would relay, oldest first, each with its subscriber.
    call_backs: BTreeMap<PeerId, Option<IpAddr>>,
    /// Where the sweep of checks stands.
    cursor: usize,
    next_tick: Duration,
    rotated_at: Duration,
}

impl Directory {
    pub fn len(&self) -> usize {
        self.listings.len()
    }

    pub fn refer(
        &mut self,
        out: &mut Outbox,
        kind: Kind,
        asker: Option<SocketAddr>,
    ) -> Vec<SocketAddr> {
        let mut referrals = Vec::new();
        for _ in 0..PROVIDER_REFERRALS.min(2 * self.listings.len()) {
            let [one, other] = [(); 2].map(|()| out.rng.random_range(..self.listings.len()));
            // Leaves go to the less used of two, or the oldest relays would carry most of them.
            // Relays go anywhere, which keeps the paths between relays short.
            let prefer_other =
                kind == Kind::Leaf && self.listings[other].referred < self.listings[one].referred;
            let listing = &mut self.listings[if prefer_other { other } else { one }];
            if Some(listing.address) != asker && !referrals.contains(&listing.address) {
                listing.referred = listing.referred.saturating_add(u32::from(kind == Kind::Leaf));
                referrals.push(listing.address);
            }
        }
        referrals
    }

    fn remove(&mut self, address: SocketAddr) {
        let Some(place) = self.places.remove(&address) else { return };
        self.listings.swap_remove(place);
        if let Some(moved) = self.listings.get(place) {
            self.places.insert(moved.address, place);
        }
    }

    fn list(&mut self, out: &mut Outbox, address: SocketAddr) {
        if let Some(&place) = self.places.get(&address) {
            self.listings[place].checked_at = out.now;
            return;
        }
        if self.listings.len() == DIRECTORY_SIZE {
            self.remove(self.listings[out.rng.random_range(..DIRECTORY_SIZE)].address);
        }
        self.places.insert(address, self.listings.len());
        self.listings.push(Listing { address, referred: 0, checked_at: out.now, invited_at: None });
    }
}

impl Machine {
    /// A leaf asks to be called. Most never answer and the rest answer soon, so in a crowd the
    /// oldest call makes way.
    pub(crate) fn call_back(&mut self, address: SocketAddr) {
        let (calls, ip) = (&self.directory.call_backs, subscriber(address.ip()));
        let has_its_share = ip.is_some()
            && calls.values().filter(|other| **other == ip).count() >= CALL_BACKS_PER_ADDRESS;
        if self.signer.is_none() || has_its_share || !may_dial(address, &self.rules) {
            return;
        }
        if let Some((&oldest, _)) = calls.first_key_value().filter(|_| calls.len() == CALL_BACKS) {
            self.close(oldest);
        }
        let id = self.visit(Target::Relay(address), Errand::CallBack);
        self.directory.call_backs.insert(id, ip);
    }

    pub(crate) fn on_call_back_ended(&mut self, id: PeerId, call: &Peer) {
        self.directory.call_backs.remove(&id);
        if let Some(address) = call.address.filter(|_| call.is_greeted()) {
            self.directory.list(&mut self.out, address);
        }
    }

    /// A visitor says that it relays. It may lie, or have moved, so it is checked.
    pub(crate) fn on_relay_seen(&mut self, address: SocketAddr) {
        if self.signer.is_some() && !self.directory.places.contains_key(&address) {
            self.check_relay(address, false);
        }
    }

    fn check_relay(&mut self, address: SocketAddr, invite: bool) {
        let checking = &mut self.directory.checking;
        if may_dial(address, &self.rules)
            && checking.len() < DIRECTORY_CHECKS
            && checking.insert(address)
        {
            let target = Target::Relay(address);
            let mut hello = self.hello(target, Errand::Check);
            hello.join = invite;
            self.dial(target, Errand::Check, Some(hello));
        }
    }

    pub(crate) fn on_check_ended(&mut self, check: &Peer) {
        let Some(address) = check.address else { return };
        self.directory.checking.remove(&address);
        if check.is_greeted() {
            return self.directory.list(&mut self.out, address);
        }
        self.directory.remove(address);
        // It takes a relay's place and passes nothing on. With places to spare, it may stay.
        let member = self.admitted(Kind::Relay).find(|(_, peer)| peer.address == Some(address));
        if let Some((id, _)) = member.filter(|_| self.has_relays_to_spare()) {
            self.close(id);
        }
    }

    fn has_relays_to_spare(&self) -> bool {
        self.directory.listings.len() > self.max_members() * self.check.roster.len()
    }

    pub(crate) fn tend_directory(&mut self) {
        let now = self.out.now;
        if !self.alarms.connections.reached(now, self.directory.next_tick) {
            return;
        }
        self.directory.next_tick = now + TICK;
        self.alarms.connections.set(now + TICK);
        let count = self.directory.listings.len();
        if count == 0 {
            self.directory.rotated_at = now;
            return;
        }

        for _ in 0..count.div_ceil(RECHECK_AFTER.as_secs() as usize) {
            self.directory.cursor = (self.directory.cursor + 1) % count;
            let listing = &self.directory.listings[self.directory.cursor];
            if now >= listing.checked_at + RECHECK_AFTER {
                self.check_relay(listing.address, false);
            }
        }

        let free = self.max_members().saturating_sub(self.admitted(Kind::Relay).count());
        for _ in 0..free {
            let listing = &mut self.directory.listings[self.out.rng.random_range(..count)];
            if listing.invited_at.is_none_or(|at| now >= at + REINVITE_AFTER) {
                listing.invited_at = Some(now);
                let address = listing.address;
                self.check_relay(address, true);
            }
        }
        if free == 0
            && self.has_relays_to_spare()
            && now >= self.directory.rotated_at + ROTATE_AFTER
        {
            self.directory.rotated_at = now;
            let oldest = self.admitted(Kind::Relay).next().map(|(id, _)| id);
            oldest.into_iter().for_each(|id| self.close(id));
        }
    }
}
