//! Which addresses a peer may send this node to.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use crate::Rules;

/// A referral must not steer a node to its own machine or network, or to a system service.
pub(crate) fn may_dial(address: SocketAddr, rules: &Rules) -> bool {
    let ip = address.ip().to_canonical();
    let is_local = match ip {
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback(),
    };
    address.port() >= 1024 && (is_public(ip) || rules.private_addresses && is_local)
}

/// Whose share an address counts against. One subscriber has a whole /64 of IPv6. Private addresses
/// have no share, since a test network is all one host.
pub fn subscriber(ip: IpAddr) -> Option<IpAddr> {
    is_public(ip).then(|| match ip.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    })
}

/// Whether an address is on the open internet, and not on the dialler's own machine or network.
pub fn is_public(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => {
            let [first, second, ..] = ip.octets();
            let carrier_nat = first == 100 && second & 0xc0 == 64;
            !(ip.is_private()
                || ip.is_loopback()
                || ip.is_link_local()
                || carrier_nat
                || first == 0
                || first >= 224)
        }
        // Global unicast is 2000::/3.
        IpAddr::V6(ip) => ip.segments()[0] & 0xe000 == 0x2000,
    }
}
