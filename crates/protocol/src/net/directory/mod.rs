//! A provider's list of relays that it has reached itself. It refers visitors to them, and fills
//! its own places from them.

mod listings;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;

use self::listings::Listings;
use super::address::is_public;
use super::peer::Kind;
use crate::limits::{
    CALL_BACK_KEPT, CALL_BACKS, CALL_BACKS_PER_ADDRESS, DIRECTORY_CHECKS, MAX_HOLDERS,
    MAX_LISTED_RANGES, PROVIDER_REFERRALS, RECHECK_AFTER, REINVITE_AFTER, ROTATE_AFTER,
};
use crate::share::{Origin, Shares};
use crate::{HeldRuns, PeerId};

const TICK: Duration = Duration::from_secs(1);

/// Why the directory calls an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Probe {
    /// A leaf would relay, if it can be reached. Most never answer.
    CallBack,
    /// A relay may have lied, moved or left.
    Check,
    /// As `Check`, and the relay is asked to take a free place.
    Invite,
}

/// What the directory needs done.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// If the address is dialled, [`Directory::on_probe_started`] is told before the next poll.
    Probe(SocketAddr, Probe),
    /// This probe has made way for another.
    Abandon(PeerId),
    /// A member at this address takes a relay's place and cannot be reached, while others could.
    Dismiss(SocketAddr),
    /// The oldest member is to make way, so that nobody holds a place for good.
    Rotate,
}

struct Call {
    id: PeerId,
    address: SocketAddr,
    began: Duration,
}

#[derive(Default)]
pub(crate) struct Directory {
    /// With more relays than this, every provider can fill its places with others.
    plenty: usize,
    listings: Listings,
    /// The probes under way, by connection.
    call_backs: Shares<Call>,
    checks: Shares<Call>,
    /// Where the sweep of checks stands.
    swept: Option<SocketAddr>,
    next_tick: Duration,
    rotated_at: Duration,
    actions: VecDeque<Action>,
}

impl Directory {
    pub fn new(plenty: usize) -> Self {
        Self { plenty, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.listings.len()
    }

    /// Whether the providers together could not fill their places from it.
    pub fn is_short(&self) -> bool {
        self.len() <= self.plenty
    }

    pub fn poll(&mut self, now: Duration) -> Option<Action> {
        while let Some(action) = self.actions.pop_front() {
            if !matches!(action, Action::Probe(address, probe) if !self.has_room(now, address, probe))
            {
                return Some(action);
            }
        }
        None
    }

    /// When [`Directory::tick`] next has work.
    pub fn deadline(&self) -> Duration {
        self.next_tick
    }

    pub fn refer(
        &mut self,
        rng: &mut impl Rng,
        kind: Kind,
        is_usable: impl Fn(SocketAddr) -> bool,
    ) -> Vec<SocketAddr> {
        let mut referrals = Vec::new();
        for _ in 0..PROVIDER_REFERRALS.min(2 * self.len()) {
            let [Some(one), Some(other)] = [(); 2].map(|()| self.listings.draw(rng)) else { break };
            // Leaves go to the less used of two, or the oldest relays would carry most of them.
            // Relays go anywhere, which keeps the paths between relays short.
            let mut referred = |address| self.listings.listing(address).referred;
            let prefers_other = kind == Kind::Leaf && referred(other) < referred(one);
            let address = if prefers_other { other } else { one };
            if is_usable(address) && !referrals.contains(&address) {
                let referred = &mut self.listings.listing(address).referred;
                *referred = referred.saturating_add(u32::from(kind == Kind::Leaf));
                referrals.push(address);
            }
        }
        referrals
    }

    /// Up to [`MAX_HOLDERS`] relays for which `holds` is true, among so many drawn at random. Every
    /// network group is as likely as any other, however many relays it runs and whatever they claim.
    pub fn holders(
        &mut self,
        rng: &mut impl Rng,
        draws: usize,
        holds: impl Fn(SocketAddr, &HeldRuns) -> bool,
    ) -> Vec<SocketAddr> {
        let mut holders = Vec::new();
        for _ in 0..draws {
            let Some(address) = self.listings.draw(rng).filter(|_| holders.len() < MAX_HOLDERS)
            else {
                break;
            };
            let runs = self.listings.listing(address).runs.as_deref();
            if runs.is_some_and(|runs| holds(address, runs)) && !holders.contains(&address) {
                holders.push(address);
            }
        }
        holders
    }

    /// A relay says that it has these runs.
    pub fn on_holdings(&mut self, address: SocketAddr, runs: &Arc<HeldRuns>) {
        if self.listings.contains(address) {
            self.listings.listing(address).runs = Some(runs.limited(MAX_LISTED_RANGES));
        }
    }

    /// A leaf asks to be called at this address.
    pub fn on_listener(&mut self, address: SocketAddr) {
        self.probe(address, Probe::CallBack);
    }

    /// A visitor says that it relays at this address.
    pub fn on_relay(&mut self, address: SocketAddr) {
        if !self.listings.contains(address) {
            self.probe(address, Probe::Check);
        }
    }

    pub fn on_probe_started(
        &mut self,
        now: Duration,
        id: PeerId,
        address: SocketAddr,
        probe: Probe,
    ) {
        let origin = Origin::of(address.ip());
        let (probes, abandoned);
        // A leaf that answers at all answers soon, so the oldest call back is the least loss.
        if probe == Probe::CallBack {
            probes = &mut self.call_backs;
            abandoned = (probes.len() == CALL_BACKS).then(|| probes.evict(origin));
        } else {
            probes = &mut self.checks;
            abandoned = (probes.len() == DIRECTORY_CHECKS).then(|| probes.displace(origin, 1));
        }
        probes.insert(id.0, origin, 1, Call { id, address, began: now });
        self.actions.extend(abandoned.flatten().map(|call| Action::Abandon(call.id)));
    }

    pub fn on_probe_ended(&mut self, now: Duration, id: PeerId, answered: bool) {
        let probed = self.call_backs.remove(id.0).or_else(|| self.checks.remove(id.0));
        let Some(Call { address, .. }) = probed else { return };
        if answered {
            return self.listings.insert(now, address);
        }
        self.listings.remove(address);
        if !self.is_short() {
            self.actions.push_back(Action::Dismiss(address));
        }
    }

    /// Checks the relays that are due, and invites one for each of the provider's `free` places.
    pub fn tick(&mut self, now: Duration, rng: &mut impl Rng, free: usize) {
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK;
        for _ in 0..self.len().div_ceil(RECHECK_AFTER.as_secs() as usize) {
            self.swept = self.listings.after(self.swept);
            let Some(address) = self.swept else { break };
            if now >= self.listings.listing(address).checked_at + RECHECK_AFTER {
                self.probe(address, Probe::Check);
            }
        }
        for _ in 0..free {
            let Some(address) = self.listings.draw(rng) else { break };
            let invited_at = &mut self.listings.listing(address).invited_at;
            if invited_at.is_none_or(|at| now >= at + REINVITE_AFTER) {
                *invited_at = Some(now);
                self.probe(address, Probe::Invite);
            }
        }
        if self.len() == 0 {
            self.rotated_at = now;
        } else if free == 0 && !self.is_short() && now >= self.rotated_at + ROTATE_AFTER {
            self.rotated_at = now;
            self.actions.push_back(Action::Rotate);
        }
    }

    fn probe(&mut self, address: SocketAddr, probe: Probe) {
        self.actions.push_back(Action::Probe(address, probe));
    }

    fn has_room(&self, now: Duration, address: SocketAddr, probe: Probe) -> bool {
        let origin = Origin::of(address.ip());
        if probe == Probe::CallBack {
            // A caller must not be able to have a provider scan the ports of a router that it shares.
            let is_within_cap = !is_public(address.ip())
                || self.call_backs.held_by(origin) < CALL_BACKS_PER_ADDRESS;
            // In a large crowd, each call would otherwise be dropped before it could be answered.
            let is_stale = |call: &Call| now >= call.began + CALL_BACK_KEPT;
            return is_within_cap
                && (self.call_backs.len() < CALL_BACKS
                    || self.call_backs.values().next().is_some_and(is_stale)
                    || self.call_backs.rival(origin, 1).is_some());
        }
        !self.checks.of(origin).any(|(_, call)| call.address == address)
            && (self.checks.len() < DIRECTORY_CHECKS || self.checks.rival(origin, 1).is_some())
    }
}
