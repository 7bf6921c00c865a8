//! Notices that the computer has joined another network.
//!
//! The system picks a source address for each destination. When it picks another one for the providers
//! than before, or had none for a while, every connection is dead, and nothing else would say so for
//! many seconds.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use crate::limits::{NETWORK_SETTLES, PULSE, ROUTE_POLL};

/// These stand for a provider whose name has yet to be looked up. They are set aside for documentation, so
/// the default route is theirs, and nothing is ever sent to them.
pub const ANY_PUBLIC_HOST: [SocketAddr; 2] = [
    SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)), 1),
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1),
];

pub struct Location<F = fn(SocketAddr) -> Option<IpAddr>> {
    source_for: F,
    /// A provider's address for each IP version at most, the one that last answered first.
    providers: Vec<SocketAddr>,
    /// For the first of those that has a route. `None` while the computer is offline.
    source: Option<IpAddr>,
    /// Whether a provider has answered here, over IPv4 and over IPv6.
    has_answered: [bool; 2],
    next_check: Duration,
    /// A computer that wakes keeps its old address until it has found the new network.
    settled_at: Duration,
}

impl<F: Fn(SocketAddr) -> Option<IpAddr>> Location<F> {
    /// The roster's addresses serve until one answers, since the node may start offline.
    pub fn new(source_for: F, roster: impl Iterator<Item = SocketAddr>) -> Self {
        let mut location = Self {
            source_for,
            providers: Vec::new(),
            source: None,
            has_answered: [false; 2],
            next_check: Duration::ZERO,
            settled_at: Duration::ZERO,
        };
        roster.for_each(|provider| location.watch(provider));
        location.source = location.look_up();
        location
    }

    fn watch(&mut self, provider: SocketAddr) {
        if !provider.ip().is_loopback() {
            self.providers.retain(|other| other.is_ipv6() != provider.is_ipv6());
            self.providers.insert(0, provider);
        }
    }

    fn look_up(&self) -> Option<IpAddr> {
        self.providers.iter().find_map(|&provider| (self.source_for)(provider))
    }

    /// Returns this computer's address, if that is the first provider to answer here over its IP version.
    pub fn note_provider(&mut self, provider: SocketAddr) -> Option<IpAddr> {
        let is_first = self.has_answered == [false; 2];
        if provider.ip().is_loopback()
            || std::mem::replace(&mut self.has_answered[usize::from(provider.is_ipv6())], true)
        {
            return None;
        }
        // The answer may have come over a new network, and the next check must still see that.
        if is_first && (self.providers.is_empty() || self.source == self.look_up()) {
            self.watch(provider);
            self.source = self.look_up();
        }
        (self.source_for)(provider)
    }

    /// When [`Location::has_moved`] should next be asked.
    pub fn deadline(&self) -> Duration {
        if self.providers.is_empty() { Duration::MAX } else { self.next_check }
    }

    /// True once for each move. A computer that comes back online has moved even if it has its old
    /// address, which most home networks would give it.
    pub fn has_moved(&mut self, now: Duration, woke: bool) -> bool {
        if woke {
            (self.has_answered, self.settled_at) = ([false; 2], now + NETWORK_SETTLES);
        } else if now < self.deadline() {
            return false;
        }
        let source = self.look_up();
        let has_moved = std::mem::replace(&mut self.source, source) != source && source.is_some();
        if has_moved {
            self.has_answered = [false; 2];
        }
        let is_expecting = source.is_none() || now < self.settled_at;
        self.next_check = now + if is_expecting { ROUTE_POLL } else { PULSE };
        has_moved
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn every_way_onto_another_network_is_noticed_once_and_soon() {
        let providers = ["192.0.2.1:7411", "[2001:db8::1]:7411"].map(|it| it.parse().unwrap());
        // Each step is the last byte of the IPv4 and of the IPv6 address, 0 for none, whether the
        // node has just woken, and whether that is a move.
        for steps in [
            &[([2, 0], false, false), ([3, 0], false, true), ([3, 0], true, false)][..],
            &[([2, 0], false, false), ([2, 0], true, false), ([3, 0], false, true)],
            &[([2, 0], false, false), ([0, 0], true, false), ([2, 0], false, true)],
            &[([0, 0], false, false), ([2, 0], false, true), ([2, 9], false, false)],
            &[([0, 9], false, false), ([2, 0], false, true), ([2, 0], false, false)],
        ] {
            let own = Cell::new(steps[0].0);
            let source_for = |to: SocketAddr| {
                let byte: u8 = own.get()[usize::from(to.is_ipv6())];
                (byte > 0).then(|| if to.is_ipv6() { [byte; 16].into() } else { [byte; 4].into() })
            };
            let (mut location, mut now) = (Location::new(source_for, providers.into_iter()), PULSE);
            for &(addresses, woke, is_move) in steps {
                own.set(addresses);
                assert_eq!(location.has_moved(now, woke), is_move, "{steps:?}");
                let is_expecting = woke || addresses == [0, 0];
                assert!(!is_expecting || location.deadline() == now + ROUTE_POLL, "{steps:?}");
                let reachable = providers.into_iter().find(|it| source_for(*it).is_some());
                reachable.and_then(|provider| location.note_provider(provider));
                now = location.deadline();
            }
        }
    }
}
