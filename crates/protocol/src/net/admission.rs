//! Which callers may stay as members.

use std::net::IpAddr;

use super::address::is_public;
use super::balance::Occupancy;
use crate::limits::{
    ASSUMED_UPLOAD_RATE, MEMBERS_PER_ADDRESS, NEEDED_BELOW, NEEDY_STRETCH, PROVIDER_MEMBERS,
    RELAY_MEMBERS, UPLOAD_PER_PEER, UPLOAD_PER_PROVIDER_MEMBER,
};
use crate::share::{Origin, Shares};
use crate::{Admission, Config, PeerId, Role};

/// The kinds of place that a host has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Seat {
    /// For a node that relays to nobody, or that has no other hosts to turn to.
    Leaf,
    /// At a dialable host, for a node that could use relays behind routers instead.
    Guest,
    Relay,
    Provider,
}

/// A caller that asks to stay.
pub(crate) struct Applicant {
    pub id: PeerId,
    pub seat: Seat,
    pub ip: IpAddr,
    /// It has only this many relays, and may have a place over a relay's usual cap.
    pub needy: Option<u8>,
}

/// The places that a relay or a provider has for callers that stay.
pub(crate) struct Members {
    places: usize,
    /// The operator has set that number, so a relay goes over it for nobody.
    is_capped: bool,
    /// On a provider, the places that other providers have beside those. `None` on a relay.
    provider_places: Option<usize>,
    by_seat: [Shares<PeerId>; 4],
}

impl Members {
    pub fn of_relay(places: usize, is_capped: bool) -> Self {
        Self { places, is_capped, provider_places: None, by_seat: Default::default() }
    }

    /// `None` on a lite node, which has no places until it has been called.
    pub fn of_provider(config: &Config) -> Option<Self> {
        let by_uplink =
            config.upload_rate.unwrap_or(ASSUMED_UPLOAD_RATE) / UPLOAD_PER_PROVIDER_MEMBER;
        let places = (by_uplink as usize).clamp(*RELAY_MEMBERS.start(), PROVIDER_MEMBERS);
        matches!(config.role, Role::Provider { .. }).then(|| Self {
            provider_places: Some(2 * config.rules.roster.len()),
            ..Self::of_relay(config.max_inbound.unwrap_or(places), true)
        })
    }

    /// How many members a lite node admits once it relays.
    pub fn relay_places(max_inbound: Option<usize>, upload_rate: u64) -> usize {
        let by_uplink = (upload_rate / UPLOAD_PER_PEER) as usize;
        max_inbound.unwrap_or(by_uplink.clamp(*RELAY_MEMBERS.start(), *RELAY_MEMBERS.end()))
    }

    /// Returns whether that is a change. Members beyond the new number stay until they are moved on.
    pub fn resize(&mut self, places: usize) -> bool {
        std::mem::replace(&mut self.places, places) != places
    }

    pub fn places(&self) -> usize {
        self.places
    }

    fn count(&self, seat: Seat) -> usize {
        self.by_seat[seat as usize].len()
    }

    pub fn free_places(&self, seat: Seat) -> usize {
        self.places_for(seat, None).saturating_sub(self.count(seat))
    }

    /// The places that no lite node has, of whatever kind.
    pub fn vacancies(&self) -> usize {
        let Occupancy { places, leaves, relays } = self.occupancy();
        places.saturating_sub(leaves + relays)
    }

    pub fn is_empty(&self) -> bool {
        self.by_seat.iter().all(Shares::is_empty)
    }

    pub fn occupancy(&self) -> Occupancy {
        let relays = self.count(Seat::Relay) + self.count(Seat::Guest);
        Occupancy { places: self.places, leaves: self.count(Seat::Leaf), relays }
    }

    /// Oldest first.
    pub fn seated(&self, seat: Seat) -> impl Iterator<Item = PeerId> {
        self.by_seat[seat as usize].values().copied()
    }

    pub fn forget(&mut self, id: PeerId) {
        self.by_seat.iter_mut().for_each(|members| _ = members.remove(id.0));
    }

    /// Gives the applicant a place if it may have one. Also returns the member that must go for it.
    pub fn admit(&mut self, applicant: &Applicant) -> (Admission, Option<PeerId>) {
        let &Applicant { id, seat, ip, needy } = applicant;
        let origin = Origin::of(ip);
        // A provider's few members carry its word to the whole fleet, so one address may not hold
        // them even while nobody else is asking. A test network is all one private address.
        let held: usize = self.by_seat.iter().map(|members| members.held_by(origin)).sum();
        if self.provider_places.is_some() && is_public(ip) && held >= MEMBERS_PER_ADDRESS {
            return (Admission::Visitor, None);
        }
        let is_needed = self.provider_places.is_some()
            && match seat {
                Seat::Relay => self.count(Seat::Relay) < NEEDED_BELOW,
                Seat::Guest => self.occupancy().relays < NEEDED_BELOW,
                Seat::Leaf => self.occupancy().relays + self.count(Seat::Leaf) < NEEDED_BELOW,
                Seat::Provider => false,
            };
        let mut displaced = None;
        if self.count(seat) >= self.places_for(seat, needy) {
            displaced = self.by_seat[seat as usize].displace(origin, 1);
            if displaced.is_none() {
                return (Admission::Visitor, None);
            }
        }
        self.by_seat[seat as usize].insert(id.0, origin, 1, id);
        let displaced = displaced.or_else(|| self.squeeze_out());
        (if is_needed { Admission::Needed } else { Admission::Admitted }, displaced)
    }

    /// Moves a member to another kind of place, if one is free. Returns the member that must go for it.
    pub fn reseat(&mut self, id: PeerId, origin: Origin, seat: Seat) -> Option<PeerId> {
        if self.free_places(seat) == 0 {
            return None;
        }
        self.forget(id);
        self.by_seat[seat as usize].insert(id.0, origin, 1, id);
        self.squeeze_out()
    }

    /// Unseats the oldest member of a kind whose places have shrunk below its number.
    fn squeeze_out(&mut self) -> Option<PeerId> {
        let yielding: &[Seat] = if self.provider_places.is_some() {
            &[Seat::Leaf, Seat::Guest, Seat::Relay]
        } else {
            &[Seat::Guest]
        };
        let seat =
            *yielding.iter().find(|seat| self.count(**seat) > self.places_for(**seat, None))?;
        let oldest = self.seated(seat).next()?;
        self.forget(oldest);
        Some(oldest)
    }

    /// A provider takes relays before leaves, because each passes a block on. Dialable relays and
    /// guests can each claim half of its places, so that a block starts among both at once.
    ///
    /// A relay keeps a third of its places for relays, whose links hold the swarm together. Guests get
    /// what the others leave free, but always a few, so that the relay has someone to introduce.
    fn places_for(&self, seat: Seat, needy: Option<u8>) -> usize {
        let needy = needy.filter(|_| !self.is_capped);
        let stretch = needy.map_or(1, |has| (NEEDY_STRETCH / (usize::from(has) + 1)).max(1));
        let (places, third) = (self.places, self.places / 3);
        match (self.provider_places, seat) {
            (places, Seat::Provider) => places.unwrap_or(0),
            (Some(_), Seat::Relay) => places - self.count(Seat::Guest).min(places / 2),
            (Some(_), Seat::Guest) => places - self.count(Seat::Relay).min(places.div_ceil(2)),
            (Some(_), Seat::Leaf) => places.saturating_sub(self.occupancy().relays),
            (None, Seat::Relay) => stretch * third,
            (None, Seat::Leaf) => stretch * (places - third),
            (None, Seat::Guest) => {
                let free = places.saturating_sub(self.count(Seat::Leaf) + self.count(Seat::Relay));
                free.min(third).max(if self.is_capped { free.min(1) } else { places.div_ceil(8) })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_keeps_to_the_cap_that_its_operator_has_set() {
        for cap in [0, 1, 3, 10] {
            let mut members = Members::of_relay(cap, true);
            for (number, seat) in
                (0..120).zip([Seat::Guest, Seat::Leaf, Seat::Relay].iter().cycle())
            {
                let ip = IpAddr::from([8, number, 0, 1]);
                members.admit(&Applicant {
                    id: PeerId(number.into()),
                    seat: *seat,
                    ip,
                    needy: Some(0),
                });
                assert!(members.by_seat.iter().map(Shares::len).sum::<usize>() <= cap, "{cap}");
            }
        }
    }
}
