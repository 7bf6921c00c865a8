//! Keeps a node's outbound relays up to strength, with dialable ones until punched ones take over.

use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};

use super::providers::ProviderVisits;
use super::{Action, AddressBook, Plan, Progress, View};
use crate::limits::{
    JOIN_BURST, JOIN_INTERVAL, KEPT_PROVIDERS, LONGEST_SEARCH, NEEDY_BELOW, NEEDY_JOIN_BURST,
    NEEDY_JOIN_INTERVAL, PUNCHED_JOIN_COST, PUNCHED_RELAYS, SLOW_DIAL,
};
use crate::net::peer::{Errand, Kind, Peer};
use crate::net::peers::Peers;
use crate::timing::{Allowance, Backoff};
use crate::{Reach, Target};

#[derive(Default)]
pub(super) struct RelaySearch {
    /// A dialable relay refused this node or could not be reached.
    pub was_turned_away: bool,
    /// Until then the node needs one dialable peer, however many punched ones it has.
    pub host_until: Option<Duration>,
    /// Dials for a lasting relay, by a node that has a few already and by one that has not.
    joins: Allowance,
    needy_joins: Allowance,
    /// Requests for more addresses.
    backoff: Backoff,
}

impl RelaySearch {
    pub fn on_wake(&mut self) {
        (self.was_turned_away, self.backoff) = (false, Backoff::NEW);
    }

    pub fn lacks_host(&self, peers: &Peers) -> bool {
        self.host_until.is_some() && peers.outbound(Kind::Relay) >= NEEDY_BELOW && hosts(peers) == 0
    }

    /// `introductions` counts the relays that the node expects to be introduced to.
    pub fn plan(
        &mut self,
        view: &View,
        introductions: usize,
        plan: &mut Plan,
        book: &mut AddressBook,
        providers: &mut ProviderVisits,
    ) {
        let (now, peers) = (view.now, view.peers);
        let (relays, punched) = (peers.outbound(Kind::Relay), peers.punched());
        if relays >= peers.wanted_relays() || punched >= PUNCHED_RELAYS {
            release_providers(view, plan);
        }
        self.host_until.take_if(|until| *until <= now);
        let (relays, introductions, wanted) = match self.lacks_host(peers) {
            true => (0, 0, 1),
            false => (relays, introductions, peers.wanted_relays()),
        };
        if relays >= wanted {
            return self.backoff.succeeded();
        }
        let slow = view.slow_dial();
        let joining = peers.chosen().filter(|(_, it)| it.is_joining_relay() && !it.is_greeted());
        let prompt = joining.filter(|(_, it)| !plan.alarm.reached(now, it.since + slow)).count();
        if relays + prompt + introductions >= wanted || !plan.is_empty() {
            return;
        }
        while !book.is_empty() {
            // Each refusal brings more addresses, so in a full swarm they never run out.
            let cost = if view.reach == Reach::Punched { PUNCHED_JOIN_COST } else { 1 };
            let (allowance, cost, burst, interval) = match relays {
                ..NEEDY_BELOW => (&mut self.needy_joins, 1, NEEDY_JOIN_BURST, NEEDY_JOIN_INTERVAL),
                _ => (&mut self.joins, cost, JOIN_BURST, JOIN_INTERVAL),
            };
            if !allowance.take(now, cost, burst, interval) {
                return plan.alarm.set(now + interval);
            }
            if let Some(address) = book.take(peers, plan.rng).filter(|it| book.may_join(peers, *it))
            {
                return plan.dial(Target::Relay(address), Errand::Join);
            }
        }

        // A provider's welcome brings addresses, so the node waits a moment for those under way.
        let mut visits = peers.chosen().filter(|(_, peer)| peer.nonce.is_some());
        if visits.any(|(_, peer)| !plan.alarm.reached(now, peer.since + SLOW_DIAL))
            || view.is_arriving(plan)
            || !plan.alarm.reached(now, self.backoff.next)
        {
            return;
        }
        let asks_provider = relays < NEEDY_BELOW && peers.outbound(Kind::Provider) < NEEDY_BELOW;
        if asks_provider && !plan.has_turn(view) {
            return;
        }
        self.backoff.attempt(now, plan.rng, LONGEST_SEARCH);
        plan.alarm.set(self.backoff.next);
        let idle =
            peers.iter().filter(|(_, it)| it.is_member() && it.supplies() && !it.asked_for_peers);
        plan.actions.extend(idle.choose(plan.rng).map(|(id, _)| Action::AskForPeers(*id)));
        if asks_provider {
            providers.visit_some(view, plan, 1, Errand::Join);
        }
    }

    /// Dialable relays are scarce, and some nodes can reach no others. So a node that has punched ones
    /// gives back the places that it took in need, and those that it can spare, once it has caught up.
    pub fn release_dialable(&self, view: &View, progress: Progress, plan: &mut Plan) {
        let is_last_host = self.host_until.is_some() && hosts(view.peers) <= 1;
        if progress.is_far_behind || view.peers.punched() < NEEDY_BELOW || is_last_host {
            return;
        }
        let dialable = || {
            let members = view.peers.chosen().filter(|(_, peer)| peer.is_member());
            members.filter(|(_, peer)| matches!(peer.dialled, Some(Target::Relay(_))))
        };
        let is_spare = view.peers.outbound(Kind::Relay) > view.peers.wanted_relays();
        let taken_in_need =
            dialable().find(|(_, it)| it.was_needy && it.said.reach == Reach::Punched);
        let released = taken_in_need.or_else(|| is_spare.then(|| dialable().choose(plan.rng))?);
        plan.actions.extend(released.map(|(id, _)| Action::Close(id)));
    }
}

/// The lasting peers that this node has dialled, and that anyone else can dial too. Many takers lack IPv6,
/// so a relay with no other address counts only on a node that has no IPv4 itself.
fn hosts(peers: &Peers) -> usize {
    let members = || peers.chosen().filter(|(_, peer)| peer.is_member());
    let has_ipv4 = || members().any(|(_, peer)| peer.remote().is_some_and(|at| at.is_ipv4()));
    let is_host = |peer: &Peer| match peer.dialled {
        Some(Target::Relay(_)) => peer.takes_ipv4() || !has_ipv4(),
        _ => peer.provider().is_some(),
    };
    members().filter(|(_, peer)| is_host(peer)).count()
}

/// The first nodes of a network stay with every provider. Once they have relays they make room,
/// so that a new block starts from many relays and not from the same few.
fn release_providers(view: &View, plan: &mut Plan) {
    let is_kept =
        |it: &Peer| it.is_member() && it.provider().is_some() && it.errand == Errand::Join;
    let mut kept: Vec<_> = view.peers.chosen().filter(|(_, peer)| is_kept(peer)).collect();
    if kept.len() > KEPT_PROVIDERS {
        kept.shuffle(plan.rng);
        plan.actions.extend(kept[KEPT_PROVIDERS..].iter().map(|(id, _)| Action::Close(*id)));
    }
}
