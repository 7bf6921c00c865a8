//! Keeps a node's outbound relays up to strength.

use rand::seq::{IteratorRandom, SliceRandom};

use super::providers::ProviderVisits;
use super::{Action, AddressBook, Plan, View};
use crate::Target;
use crate::limits::{
    JOIN_BURST, JOIN_INTERVAL, KEPT_PROVIDERS, LONGEST_SEARCH, NEEDY_BELOW, OUTBOUND_RELAYS,
    SLOW_DIAL, TURNS_PER_DIAL,
};
use crate::net::peer::{Errand, Kind, Peer};
use crate::timing::{Allowance, Backoff};

#[derive(Default)]
pub(super) struct RelaySearch {
    /// A relay refused this node or could not be reached.
    pub was_turned_away: bool,
    /// Dials for a lasting relay, by a node that has a few already.
    joins: Allowance,
    /// Requests for more addresses.
    backoff: Backoff,
}

impl RelaySearch {
    pub fn on_wake(&mut self) {
        (self.was_turned_away, self.backoff) = (false, Backoff::NEW);
    }

    pub fn plan(
        &mut self,
        view: &View,
        plan: &mut Plan,
        book: &mut AddressBook,
        providers: &mut ProviderVisits,
    ) {
        let (now, peers) = (view.now, view.peers);
        let relays = peers.outbound(Kind::Relay);
        if relays >= OUTBOUND_RELAYS {
            self.backoff.succeeded();
            return release_providers(view, plan);
        }
        let slow = view.lateness.stretch(SLOW_DIAL, TURNS_PER_DIAL);
        let joining = peers.chosen().filter(|(_, it)| it.is_joining_relay() && !it.is_greeted());
        let prompt = joining.filter(|(_, it)| !plan.alarm.reached(now, it.since + slow)).count();
        if relays + prompt >= OUTBOUND_RELAYS {
            return;
        }
        while !book.is_empty() {
            // Each refusal brings more addresses, so in a full swarm they never run out.
            if relays >= NEEDY_BELOW && !self.joins.take(now, 1, JOIN_BURST, JOIN_INTERVAL) {
                return plan.alarm.set(now + JOIN_INTERVAL);
            }
            if let Some(address) = book.take(peers, plan.rng).filter(|it| !book.avoids(peers, *it))
            {
                return plan.dial(Target::Relay(address), Errand::Join);
            }
        }

        // A provider's welcome brings addresses, so the node waits a moment for those under way.
        let mut visits = peers.chosen().filter(|(_, peer)| peer.nonce.is_some());
        if visits.any(|(_, peer)| !plan.alarm.reached(now, peer.since + SLOW_DIAL))
            || !plan.alarm.reached(now, self.backoff.next)
        {
            return;
        }
        self.backoff.attempt(now, plan.rng, LONGEST_SEARCH);
        plan.alarm.set(self.backoff.next);
        let idle =
            peers.iter().filter(|(_, it)| it.is_member() && it.supplies() && !it.asked_for_peers);
        plan.actions.extend(idle.choose(plan.rng).map(|(id, _)| Action::AskForPeers(*id)));
        if relays < NEEDY_BELOW && peers.outbound(Kind::Provider) < NEEDY_BELOW {
            providers.visit_some(view, plan, 1, Errand::Join);
        }
    }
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
