//! Notices that the computer has joined another network while awake.
//!
//! The system picks a source address for each destination. When it picks another one for a provider
//! than before, every connection is dead, and nothing else would say so for many seconds.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use crate::limits::PULSE;

#[derive(Default)]
pub struct Location {
    /// A provider that has answered, and the source address by which it did.
    route: Option<(SocketAddr, IpAddr)>,
    next_check: Duration,
}

impl Location {
    /// Returns whether this is the first provider reached from here.
    pub fn note_provider(&mut self, provider: SocketAddr) -> bool {
        if self.route.is_some() || provider.ip().is_loopback() {
            return false;
        }
        self.route = source_for(provider).map(|source| (provider, source));
        self.route.is_some()
    }

    /// True once for each move. A computer that is offline has not moved, since it may come back.
    pub fn has_moved(&mut self, now: Duration, woke: bool) -> bool {
        if !woke && now < self.next_check {
            return false;
        }
        self.next_check = now + PULSE;
        let differs = |(provider, old)| source_for(provider).is_some_and(|source| source != old);
        let has_moved = self.route.is_some_and(differs);
        // After a sleep the same address may be on another network, behind another router.
        self.route.take_if(|_| has_moved || woke);
        has_moved
    }
}

/// Connecting a UDP socket looks up the route, and sends nothing.
fn source_for(destination: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr = if destination.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(destination).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
