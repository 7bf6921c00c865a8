//! Finds relays behind routers for a node whose own router can be punched.
//!
//! A liar could introduce an accomplice, which introduces the next. So every punched relay counts
//! against its *sponsor*, the network group of the host with which its chain of introductions
//! began, and no sponsor gets more than a few of the node's places.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;

use super::{Action, AddressBook, Plan, View};
use crate::limits::{
    INTRODUCTION_BURST, INTRODUCTION_INTERVAL, LONGEST_SEARCH, PUNCHED_RELAYS, RELAYS_PER_SPONSOR,
};
use crate::net::address::public_group;
use crate::net::peer::{Kind, Peer};
use crate::timing::{Allowance, Backoff};
use crate::{Contact, Origin, PeerId, Reach, Target};

/// How a punched relay was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lineage {
    introducer: PeerId,
    sponsor: u64,
}

#[derive(Default)]
struct Requests {
    /// When the request that it has yet to answer was sent.
    open_since: Option<Duration>,
    /// Only an introduction that ends in a lasting peer clears this.
    backoff: Backoff,
}

#[derive(Default)]
pub(super) struct Introductions {
    by_introducer: BTreeMap<PeerId, Requests>,
    allowance: Allowance,
    /// Answers that came in this turn.
    answers: Vec<(PeerId, Contact)>,
    /// A punched relay can be reached by UDP alone.
    pub does_udp_fail: bool,
}

/// Each host of a test network is a sponsor by itself.
fn sponsor(id: PeerId, peer: &Peer) -> u64 {
    let group = || peer.address.and_then(public_group).unwrap_or(Origin::own(id.0).group());
    peer.lineage.map_or_else(group, |lineage| lineage.sponsor)
}

fn can_introduce(peer: &Peer) -> bool {
    peer.kind == Kind::Relay
        && peer.is_greeted()
        && peer.is_quic()
        && peer.said.reach == Reach::Punched
}

impl Introductions {
    /// An answer that was not asked for is ignored, so an introducer cannot make the node dial at will.
    pub fn on_answer(&mut self, introducer: PeerId, contact: Option<Contact>) {
        if self.by_introducer.get_mut(&introducer).and_then(|it| it.open_since.take()).is_some() {
            self.answers.extend(contact.map(|contact| (introducer, contact)));
        }
    }

    pub fn on_joined(&mut self, peer: &Peer) {
        let requests = peer.lineage.and_then(|it| self.by_introducer.get_mut(&it.introducer));
        requests.into_iter().for_each(|requests| requests.backoff = Backoff::NEW);
    }

    pub fn on_closed(&mut self, id: PeerId) {
        self.by_introducer.remove(&id);
    }

    /// Returns how many requests are likely to bring a relay soon.
    pub fn plan(&mut self, view: &View, plan: &mut Plan, book: &AddressBook) -> usize {
        let (now, peers) = (view.now, view.peers);
        while let Some((introducer, Contact { key, address })) = self.answers.pop() {
            if let Some(peer) = peers.get(&introducer)
                && peers.punched() < PUNCHED_RELAYS
                && book.may_join(peers, address)
                && peers.linked_to(key).is_none()
            {
                let lineage = Lineage { introducer, sponsor: sponsor(introducer, peer) };
                plan.actions
                    .push_back(Action::DialPunched(Target::Punched { address, key }, lineage));
                return 0;
            }
        }
        if view.reach != Reach::Punched || self.does_udp_fail {
            return 0;
        }
        let slow = view.slow_dial();
        let mut is_prompt = |since| !plan.alarm.reached(now, since + slow);
        // The sponsors of the punched relays that the node has or may yet get.
        let (mut sponsors, mut expected, mut asked) =
            (Vec::with_capacity(2 * PUNCHED_RELAYS), 0, 0);
        for (id, peer) in peers.chosen() {
            if peer.lineage.is_some() && peer.is_linked() {
                sponsors.push(sponsor(id, peer));
                expected += usize::from(peer.is_member() || is_prompt(peer.since));
            }
            if let Some(since) = self.by_introducer.get(&id).and_then(|it| it.open_since) {
                sponsors.push(sponsor(id, peer));
                asked += usize::from(is_prompt(since));
            }
        }
        if expected + asked >= PUNCHED_RELAYS {
            return asked;
        }
        // Only relays that the node dialled are asked, since a liar could send it any number of callers.
        let mut ready = Vec::new();
        for (id, peer) in peers.chosen().filter(|(_, peer)| can_introduce(peer)) {
            let requests = self.by_introducer.entry(id).or_default();
            let sponsored = sponsors.iter().filter(|it| **it == sponsor(id, peer)).count()
                - usize::from(requests.open_since.is_some());
            if sponsored < RELAYS_PER_SPONSOR && plan.alarm.reached(now, requests.backoff.next) {
                ready.push(((sponsored, requests.backoff.attempts), id));
            }
        }
        ready.shuffle(plan.rng);
        let Some((_, id)) = ready.into_iter().min_by_key(|(rank, _)| *rank) else { return asked };
        if !self.allowance.take(now, 1, INTRODUCTION_BURST, INTRODUCTION_INTERVAL) {
            plan.alarm.set(now + INTRODUCTION_INTERVAL);
            return asked;
        }
        let requests = self.by_introducer.entry(id).or_default();
        requests.open_since = Some(now);
        requests.backoff.attempt(now, plan.rng, LONGEST_SEARCH);
        plan.actions.push_back(Action::AskForIntroduction(id));
        asked + 1
    }
}
