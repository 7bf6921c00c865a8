//! Tells the node's own outage from that of the providers, by dialling a host that is known to be up.
//!
//! An open connection would prove less, since a firewall can pass it and still refuse every new one.

use rand::seq::IteratorRandom;

use super::dialler::{Outcome, Priority};
use super::peer::{Errand, Peer, Phase};
use crate::check::LineTest;
use crate::{CloseReason, Machine, PeerId, Standing, Target};

impl Machine {
    /// The whole fleet may do this at the same block, so a provider is dialled only for want of a
    /// relay that takes the call.
    pub(crate) fn test_line(&mut self, test: LineTest) {
        let members = self.peers.chosen().filter(|(_, peer)| peer.is_member());
        let relays = members
            .filter_map(|(_, peer)| peer.dialled)
            .filter(|target| test.tries_relays && matches!(target, Target::Relay(_)));
        let heard = self.check.roster.iter().filter(|&(provider, watch)| {
            !test.missing.contains(provider)
                && watch.is_heard(self.out.now)
                && watch.standing != Standing::Silent
                && self.dialler.gate.is_open(self.out.now, provider, Priority::Question)
        });
        let providers = Vec::from_iter(heard.map(|(provider, _)| provider));
        if let Some(relay) = relays.choose(&mut self.out.rng) {
            self.dial(relay, Errand::LineTest, None);
        } else if let Some(provider) = providers.into_iter().choose(&mut self.out.rng)
            && let Some(ticket) = self.pass_gate(provider, Priority::Question)
        {
            self.visit_provider(ticket, Errand::LineTest);
        } else {
            self.check.on_cut_off(self.out.now);
        }
    }

    pub(super) fn on_line_test_connected(&mut self, id: PeerId) {
        self.settle_dial(id, Outcome::Served);
        self.check.on_line_worked(self.peers[&id].since);
        self.peers.update(id, |peer| peer.phase = Phase::Greeting);
        self.close(id);
    }

    /// Tells the cross-check what the end of a connection that this node dialled means.
    pub(super) fn report_close(&mut self, peer: &Peer, reason: CloseReason) {
        if let Some((provider, (_, asked_at))) = peer.provider().zip(peer.nonce) {
            self.check.on_visit_failed(self.out.now, provider, asked_at, reason);
        }
        // Any other dial may be to an address that this node's network can never reach.
        let was_in_reach = peer.phase != Phase::Dialling || peer.errand == Errand::LineTest;
        if reason == CloseReason::Local && !peer.is_source() {
            self.check.on_dropped(self.out.now, peer.provider(), was_in_reach);
        }
        if peer.errand == Errand::LineTest
            && peer.phase == Phase::Dialling
            && reason != CloseReason::TimedOut
        {
            self.check.on_line_refused(self.out.now, peer.since);
        }
    }
}
