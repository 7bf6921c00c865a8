//! Which callers a host greets, and which of them may stay.

use std::net::IpAddr;
use std::time::Duration;

use super::address::is_public;
use super::peer::Kind;
use crate::limits::{
    MEMBERS_PER_ADDRESS, MOST_VISITS_PER_SECOND, NEEDED_BELOW, PROVIDER_MEMBERS, PROVIDER_VISITORS,
    RELAY_MEMBERS, RELAY_VISITORS, UPLOAD_PER_PEER, VISIT_BYTES, VISIT_UPLINK_PERCENT,
};
use crate::share::{Budget, Origin, Shares};
use crate::{Admission, Config, PeerId, Role};

/// Callers that are not members. Their greetings get only a part of the uplink, and the rest are
/// shed before the handshake, so that a crowd cannot hold up the heartbeats that would calm it.
pub(crate) struct Visitors {
    places: usize,
    present: Shares<PeerId>,
    uplink: Budget,
}

/// The answer to a caller that has yet to be greeted.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Reception {
    Shed,
    /// The visitor that it pushes out, if any, is to be closed.
    Greeted {
        evicts: Option<PeerId>,
    },
}

impl Visitors {
    pub fn new(config: &Config) -> Self {
        let is_provider = matches!(config.role, Role::Provider { .. });
        let bytes = config.upload_rate / 100 * VISIT_UPLINK_PERCENT;
        Self {
            places: if is_provider { PROVIDER_VISITORS } else { RELAY_VISITORS },
            present: Shares::default(),
            uplink: Budget::new(bytes.min(MOST_VISITS_PER_SECOND * VISIT_BYTES)),
        }
    }

    pub fn receive(&mut self, now: Duration, id: PeerId, origin: Origin) -> Reception {
        if !self.uplink.take(now, origin, VISIT_BYTES) {
            return Reception::Shed;
        }
        let is_full = self.present.len() >= self.places;
        let evicts = is_full.then(|| self.present.evict(origin)).flatten();
        self.present.insert(id.0, origin, 1, id);
        Reception::Greeted { evicts }
    }

    /// The host has made a connection of its own because a visitor asked it to.
    pub fn charge_call(&mut self, now: Duration, origin: Origin) {
        self.uplink.charge(now, origin, VISIT_BYTES);
    }

    /// The caller has left, or has become a member.
    pub fn forget(&mut self, id: PeerId) {
        self.present.remove(id.0);
    }
}

/// A caller that asks to stay.
pub(crate) struct Applicant {
    pub id: PeerId,
    pub kind: Kind,
    pub ip: IpAddr,
    /// It has few peers, and may have a place over a relay's usual cap.
    pub needy: bool,
}

/// The places that a relay or a provider has for callers that stay.
pub(crate) struct Members {
    places: usize,
    /// On a provider, the places that other providers have beside those. `None` on a relay.
    provider_places: Option<usize>,
    /// Leaves, relays and providers.
    by_kind: [Shares<PeerId>; 3],
}

fn slot(kind: Kind) -> usize {
    match kind {
        Kind::Leaf => 0,
        Kind::Relay => 1,
        Kind::Provider | Kind::Source => 2,
    }
}

impl Members {
    pub fn of_relay(places: usize) -> Self {
        Self { places, provider_places: None, by_kind: Default::default() }
    }

    /// `None` on a lite node, which has no places until it has been called.
    pub fn of_provider(config: &Config) -> Option<Self> {
        matches!(config.role, Role::Provider { .. }).then(|| Self {
            provider_places: Some(2 * config.rules.roster.len()),
            ..Self::of_relay(config.max_inbound.unwrap_or(PROVIDER_MEMBERS))
        })
    }

    /// How many members a lite node admits once it relays.
    pub fn relay_places(config: &Config) -> usize {
        let by_uplink = (config.upload_rate / UPLOAD_PER_PEER) as usize;
        config.max_inbound.unwrap_or(by_uplink.clamp(*RELAY_MEMBERS.start(), *RELAY_MEMBERS.end()))
    }

    pub fn places(&self) -> usize {
        self.places
    }

    pub fn count(&self, kind: Kind) -> usize {
        self.by_kind[slot(kind)].len()
    }

    /// Oldest first.
    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = PeerId> {
        self.by_kind[slot(kind)].values().copied()
    }

    pub fn forget(&mut self, id: PeerId) {
        self.by_kind.iter_mut().for_each(|members| _ = members.remove(id.0));
    }

    /// Gives the applicant a place if it may have one. Also returns the member that must go for it.
    pub fn admit(&mut self, applicant: &Applicant) -> (Admission, Option<PeerId>) {
        let &Applicant { id, kind, ip, .. } = applicant;
        let origin = Origin::of(ip);
        // A provider's few members carry its word to the whole fleet, so one address may not hold
        // them even while nobody else is asking. A test network is all one private address.
        let held: usize = self.by_kind.iter().map(|members| members.held_by(origin)).sum();
        if self.provider_places.is_some() && is_public(ip) && held >= MEMBERS_PER_ADDRESS {
            return (Admission::Visitor, None);
        }
        let [leaves, relays] = [Kind::Leaf, Kind::Relay].map(|kind| self.count(kind));
        let mut displaced = None;
        if self.count(kind) >= self.places_for(applicant) {
            displaced = self.by_kind[slot(kind)].displace(origin, 1);
            if displaced.is_none() {
                return (Admission::Visitor, None);
            }
        } else if self.provider_places.is_some()
            && kind == Kind::Relay
            && leaves + relays >= self.places
        {
            displaced = self.of_kind(Kind::Leaf).next();
            displaced.into_iter().for_each(|leaf| self.forget(leaf));
        }
        self.by_kind[slot(kind)].insert(id.0, origin, 1, id);
        let is_needed = match kind {
            Kind::Relay => relays < NEEDED_BELOW,
            Kind::Leaf => leaves + relays < NEEDED_BELOW,
            Kind::Provider | Kind::Source => false,
        };
        match is_needed && self.provider_places.is_some() {
            true => (Admission::Needed, displaced),
            false => (Admission::Admitted, displaced),
        }
    }

    /// A provider takes relays before leaves, because each passes a block on. A relay keeps a third
    /// of its places for relays, whose links hold the swarm together.
    fn places_for(&self, applicant: &Applicant) -> usize {
        let stretch = if applicant.needy { 2 } else { 1 };
        match (self.provider_places, applicant.kind) {
            (Some(_), Kind::Relay) => self.places,
            (Some(_), Kind::Leaf) => self.places.saturating_sub(self.count(Kind::Relay)),
            (None, Kind::Relay) => stretch * (self.places / 3),
            (None, Kind::Leaf) => stretch * (self.places - self.places / 3),
            (places, Kind::Provider | Kind::Source) => places.unwrap_or(0),
        }
    }
}
