//! Finds the end of the node's own outage.
//!
//! The system says nothing when Wi-Fi comes back under the old address, or a captive portal lets go. By
//! then the back-offs are long, and so are the waits of any dial that still hangs. So a node that hears
//! nobody dials one provider after another, and calls the others again as soon as anyone answers.
//!
//! A node that has a live peer is not cut off, so providers that die draw no such dials from the fleet. A provider
//! that sheds a crowd hangs up just as a portal does, so after a hang-up or a slow refusal the node dials only
//! its former relays.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;

use super::providers::{ProviderVisits, is_heard};
use super::{Action, Plan, Priority, View};
use crate::limits::{OUTAGE_AFTER, OUTAGE_DIAL_INTERVAL, OUTBOUND_RELAYS, TURNS_PER_DIAL};
use crate::net::peer::{Errand, Peer, Phase};
use crate::{CloseReason, ProviderId, Target};

#[derive(Default)]
pub(super) struct OutageWatch {
    /// A connection that has been quiet since the last wake may be dead.
    woke_at: Duration,
    outage: Option<Outage>,
    /// The relays that the node has lost since its last outage, newest last.
    lost_relays: Vec<SocketAddr>,
    /// A provider has shown a sign of overload since the node last heard anyone. A later time-out does
    /// not undo that, since an overloaded provider's answers come later and later.
    may_be_shed: bool,
}

struct Outage {
    next_dial: Duration,
    /// Counts the hosts that have been dialled, from a random start.
    dialled: Option<usize>,
}

impl OutageWatch {
    pub fn on_wake(&mut self, now: Duration) {
        (self.woke_at, self.outage, self.may_be_shed) = (now, None, false);
    }

    pub fn on_closed(&mut self, now: Duration, peer: &Peer, reason: CloseReason) {
        match peer.dialled {
            Some(Target::Provider(_)) if !peer.is_greeted() => {
                self.may_be_shed |= match reason {
                    CloseReason::Reset => true,
                    // The node's own router refuses at once. A slow refusal has waited in a queue.
                    CloseReason::Refused => now >= peer.since + OUTAGE_DIAL_INTERVAL.end,
                    CloseReason::TimedOut | CloseReason::Local => false,
                };
            }
            Some(Target::Relay(address)) if peer.is_member() => {
                if self.lost_relays.len() == OUTBOUND_RELAYS {
                    self.lost_relays.remove(0);
                }
                self.lost_relays.push(address);
            }
            _ => {}
        }
    }

    pub fn plan(&mut self, view: &View, plan: &mut Plan, providers: &mut ProviderVisits) {
        let is_live = |peer: &Peer| peer.is_greeted() && peer.last_message_at >= self.woke_at;
        if view.peers.values().any(is_live)
            || view.roster.ids().any(|id| is_heard(view.roster, view.now, id))
        {
            self.may_be_shed = false;
            if self.outage.take().is_some_and(|outage| outage.dialled.is_some()) {
                self.lost_relays.clear();
                call_the_rest(view, plan, providers);
            }
            return;
        }
        let first_dial = view.now + view.lateness.stretch(OUTAGE_AFTER, TURNS_PER_DIAL);
        let outage = self.outage.get_or_insert(Outage { next_dial: first_dial, dialled: None });
        let count = view.roster.ids().count();
        // A finished handshake shows that the line works, however slowly.
        let is_greeting = view
            .peers
            .chosen()
            .any(|(_, peer)| peer.phase == Phase::Greeting && peer.since >= self.woke_at);
        if count == 0 || is_greeting || !plan.alarm.reached(view.now, outage.next_dial) {
            return;
        }
        let turn = outage.dialled.map_or_else(|| plan.rng.random_range(0..count), |last| last + 1);
        let next_dial = view.now + plan.rng.random_range(OUTAGE_DIAL_INTERVAL);
        *outage = Outage { next_dial, dialled: Some(turn) };
        plan.alarm.set(next_dial);
        if !self.may_be_shed {
            plan.actions.push_back(Action::ReportOutage);
            let in_turn = (turn..turn + count).map(|turn| (turn % count) as ProviderId);
            let mut open = in_turn.filter(|it| plan.gate.is_open(view.now, *it, Priority::Probe));
            if let Some(provider) = open.next() {
                providers.visit(view, plan, provider, Errand::Join, Priority::Probe);
            }
        } else if let Some(place) = turn.checked_rem(self.lost_relays.len()) {
            plan.actions.push_back(Action::ReportOutage);
            plan.dial(Target::Relay(self.lost_relays[place]), Errand::Call);
        }
    }
}

/// Calls the providers whose last dial went into the outage.
fn call_the_rest(view: &View, plan: &mut Plan, providers: &mut ProviderVisits) {
    plan.actions.push_back(Action::ForgetSilence);
    for provider in view.roster.ids().filter(|&provider| !is_heard(view.roster, view.now, provider))
    {
        let mut visits = view.peers.chosen().filter(|(_, peer)| peer.provider() == Some(provider));
        let is_answering = |peer: &Peer| peer.nonce.is_some() && peer.phase == Phase::Greeting;
        if !visits.any(|(_, peer)| is_answering(peer)) {
            providers.ask_afresh(view, plan, provider);
        }
    }
}
