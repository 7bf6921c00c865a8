//! A home's router: whom it lets in, and the address that it shows to others.

use std::net::SocketAddr;

use kestrel_protocol::Transport;
use kestrel_scenario::Router;

use super::{End, UdpEnd};
use crate::engine::{HostId, Nanos};
use crate::world::{PORT, SECOND, World, address_of};

/// How long a datagram that got no answer keeps the way back open, as in Linux's conntrack.
const HOLE_LIFE: Nanos = 30 * SECOND;
/// Ports that are picked for one connection or destination start here.
const EPHEMERAL_PORTS: u16 = 1 << 15;

pub(super) struct Gateway {
    router: Router,
    is_mapped: bool,
    /// Where the node has lately sent datagrams, and when, oldest first.
    holes: Vec<(SocketAddr, Nanos)>,
}

impl Gateway {
    pub fn new(router: Router) -> Self {
        Self { router, is_mapped: false, holes: Vec::new() }
    }

    pub fn passes_udp(&self) -> bool {
        self.router != Router::NoUdp
    }

    /// Asks for the node's port or gives it back, and returns whether it is now forwarded.
    pub fn map(&mut self, wanted: bool) -> bool {
        self.is_mapped = wanted && self.router == Router::Mapping;
        self.is_mapped
    }

    pub fn send_datagram(&mut self, to: SocketAddr, now: Nanos) {
        if self.keeps_one_port() {
            self.holes.retain(|&(hole, at)| hole != to && now < at + HOLE_LIFE);
            self.holes.push((to, now));
        }
    }

    /// Whether a caller gets through to the node's own port. `is_known` tells whether a QUIC
    /// connection with that caller holds the way open.
    pub fn admits(
        &self,
        (from, transport): (SocketAddr, Transport),
        now: Nanos,
        is_known: impl FnOnce() -> bool,
    ) -> bool {
        let has_hole = || self.holes.iter().any(|&(hole, at)| hole == from && now < at + HOLE_LIFE);
        self.router == Router::Open
            || self.is_mapped
            || transport == Transport::Quic && self.keeps_one_port() && (has_hole() || is_known())
    }

    fn keeps_one_port(&self) -> bool {
        matches!(self.router, Router::Mapping | Router::Punchable)
    }
}

/// The address from which host `to` sees a caller come. Only [`PORT`] can ever be dialled.
pub(super) fn outside_address(from: End, to: HostId, world: &World) -> SocketAddr {
    let port = match (from.transport, world.place(from.host).router) {
        (Transport::Tcp, _) if world.tcp.is_some() => picked(from.peer.0),
        (Transport::Quic, Router::RandomPorts) => {
            picked(u64::from(from.host) << 32 | u64::from(to))
        }
        _ => PORT,
    };
    SocketAddr::new(address_of(from.host).ip(), port)
}

/// The same for a datagram. The standard world has no QUIC, so no router there may seem fit to be punched.
pub(super) fn datagram_address(from: UdpEnd, to: HostId, world: &World) -> SocketAddr {
    let keeps_port = world.tcp.is_some() && world.place(from.host).router != Router::RandomPorts;
    let flow = if keeps_port { 0 } else { u64::from(to) << 32 };
    SocketAddr::new(address_of(from.host).ip(), picked(flow | from.socket.0))
}

fn picked(number: u64) -> u16 {
    let scattered = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48;
    EPHEMERAL_PORTS | scattered as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_router_admits_only_its_own_kind_of_caller() {
        use Transport::{Quic, Tcp};
        let (friend, stranger) = (address_of(1), address_of(2));
        let other_port = SocketAddr::new(friend.ip(), PORT + 1);
        let callers = [(friend, Quic), (friend, Tcp), (other_port, Quic), (stranger, Quic)];
        let table = [
            (Router::Open, false, [true; 4]),
            (Router::Mapping, true, [true; 4]),
            (Router::Mapping, false, [true, false, false, false]),
            (Router::Punchable, true, [true, false, false, false]),
            (Router::RandomPorts, true, [false; 4]),
            (Router::NoUdp, true, [false; 4]),
        ];
        for (router, asks, admitted) in table {
            let mut gateway = Gateway::new(router);
            gateway.map(asks);
            gateway.send_datagram(friend, 0);
            assert_eq!(
                callers.map(|it| gateway.admits(it, SECOND, || false)),
                admitted,
                "{router}"
            );
        }
    }

    #[test]
    fn a_hole_closes_unless_a_connection_uses_it() {
        let (mut gateway, caller) = (Gateway::new(Router::Punchable), address_of(1));
        gateway.send_datagram(caller, 0);
        let admits = |is_known| gateway.admits((caller, Transport::Quic), HOLE_LIFE, || is_known);
        assert_eq!([false, true].map(admits), [false, true]);
    }
}
