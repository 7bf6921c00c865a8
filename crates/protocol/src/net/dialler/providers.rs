//! When a node visits a provider: at each start, and whenever relays don't pass its word on.

use std::time::Duration;

use rand::seq::SliceRandom;

use crate::check::watch::Watch;
use crate::limits::{
    ASK_DIRECTLY, ASK_FOR_HEADER, FIRST_RETRY, KEPT_PROVIDERS, LONGEST_RETRY, SLOW_DIAL,
};
use crate::net::peer::{Errand, Kind};
use crate::{Machine, PeerId, ProviderId, Target};

impl Machine {
    /// A provider with a free place asks this relay to take it.
    pub(crate) fn on_invitation(&mut self, provider: ProviderId) {
        if self.signer.is_none()
            && self.check.roster.ids().contains(&provider)
            && self.check.roster[provider].blamed.is_none()
            && self.member_provider(provider).is_none()
            && self.outbound(Kind::Provider) < KEPT_PROVIDERS
            && self.out.now >= self.dialler.providers[usize::from(provider)].next
        {
            self.visit_provider(provider, Errand::Join);
        }
    }

    pub(super) fn tend_source(&mut self) {
        if self.signer.as_ref().is_some_and(|signer| signer.source.is_none())
            && self.alarms.connections.reached(self.out.now, self.dialler.source.next)
        {
            self.dialler.source.attempt(&mut self.out, FIRST_RETRY);
            let source = self.dial(Target::Source, Errand::Join, None);
            self.signer.iter_mut().for_each(|signer| signer.source = Some(source));
        }
    }

    fn visit_provider(&mut self, provider: ProviderId, errand: Errand) {
        self.dialler.providers[usize::from(provider)].attempt(&mut self.out, LONGEST_RETRY);
        self.visit(Target::Provider(provider), errand);
    }

    /// A visit that is still open may have been lost in an outage, so this one goes beside it.
    pub(crate) fn ask_anew(&mut self, provider: ProviderId) {
        let has_just_asked = self.dialled().any(|(_, peer)| {
            let asked = peer.nonce.filter(|_| peer.provider() == Some(provider));
            asked.is_some_and(|(_, at)| self.out.now < at + SLOW_DIAL)
        });
        if !has_just_asked {
            self.visit(Target::Provider(provider), Errand::Listen);
        }
    }

    /// When relays will have failed to pass on this provider's heartbeat, or its block's header.
    fn visit_due(&self, provider: ProviderId) -> Duration {
        let watch = &self.check.roster[provider];
        // A blamed one is asked too. It may be repaired, and the only one to know the best chain.
        if self.signer.as_ref().is_some_and(|signer| signer.id == provider) {
            return Duration::MAX;
        }
        let silent = watch.heard.map_or(Duration::ZERO, |heard| heard + self.dialler.ask_delay);
        let unproven = watch.unresolved_since.filter(|_| !watch.failed_to_prove);
        let unproven = unproven
            .map_or(Duration::MAX, |since| self.check.roster.owes_header(since) + ASK_FOR_HEADER);
        silent.min(unproven).max(self.dialler.providers[usize::from(provider)].next)
    }

    /// Sets the alarm for the next visit, after the providers' statements have changed.
    pub(crate) fn watch_providers(&mut self) {
        for provider in self.check.roster.ids() {
            self.alarms.connections.set(self.visit_due(provider).max(self.out.now + SLOW_DIAL));
        }
    }

    pub(super) fn tend_providers(&mut self) {
        let starting = std::mem::take(&mut self.dialler.starting);
        let (mut visiting, mut members) = (0u64, 0u64);
        for (_, peer) in self.dialled() {
            let Some(provider) = peer.provider() else { continue };
            visiting |= u64::from(peer.nonce.is_some() || peer.headers.is_busy()) << provider;
            members |= u64::from(peer.is_member()) << provider;
        }
        let own = self.signer.as_ref().map(|signer| signer.id);
        for provider in self.check.roster.ids().filter(|provider| Some(*provider) != own) {
            let is_member = members >> provider & 1 == 1;
            // Providers stay connected to each other.
            let due = match own {
                Some(_) if !is_member => self.dialler.providers[usize::from(provider)].next,
                _ => self.visit_due(provider),
            };
            if starting {
                self.visit_provider(provider, Errand::Join);
            } else if visiting >> provider & 1 == 0
                && self.alarms.connections.reached(self.out.now, due)
            {
                // A connection that has brought no heartbeat may be dead.
                let silent = self.check.roster[provider]
                    .heard
                    .is_some_and(|heard| self.out.now >= heard + ASK_DIRECTLY);
                self.member_provider(provider)
                    .filter(|_| silent)
                    .into_iter()
                    .for_each(|id| self.close(id));
                self.visit_provider(provider, Errand::Listen);
            }
        }
    }

    /// The first nodes of a network stay with every provider. Once they have relays they make room,
    /// so that a new block starts from many relays and not from the same few.
    pub(super) fn release_providers(&mut self) {
        let kept = self.dialled().filter(|(_, peer)| {
            peer.is_member() && peer.provider().is_some() && peer.errand == Errand::Join
        });
        let mut kept: Vec<PeerId> = kept.map(|(id, _)| id).collect();
        if kept.len() > KEPT_PROVIDERS {
            kept.shuffle(&mut self.out.rng);
            kept.into_iter().skip(KEPT_PROVIDERS).for_each(|id| self.close(id));
        }
    }

    /// Visits a few providers at random, preferring the unblamed that have signed the most work.
    pub(crate) fn call_on_providers(&mut self, count: usize, errand: Errand) {
        let engaged = |provider| {
            let mut open = self.dialled().filter(|(_, peer)| peer.provider() == Some(provider));
            open.any(|(_, peer)| peer.supplies() || peer.nonce.is_some())
        };
        // The others may all be withholding, and a blamed one repaired. Its blocks prove themselves.
        let is_starved = self.is_starved();
        let usable = self.check.roster.iter().filter(|(id, watch)| {
            (is_starved || watch.blamed.is_none()) && watch.is_heard(self.out.now) && !engaged(*id)
        });
        let reach =
            |tip: &kestrel_chain::Chain| self.target.fork_point(tip).map(|fork| fork.height());
        let rank = |watch: &Watch| (watch.blamed.is_none(), watch.tip.as_ref().and_then(reach));
        let mut ranked: Vec<_> = usable.map(|(id, watch)| (rank(watch), id)).collect();
        ranked.shuffle(&mut self.out.rng);
        ranked.sort_by_key(|(rank, _)| std::cmp::Reverse(*rank));
        for (_, provider) in ranked.into_iter().take(count) {
            self.visit(Target::Provider(provider), errand);
        }
    }
}
