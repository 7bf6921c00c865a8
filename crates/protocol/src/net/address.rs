//! Which addresses a peer may send this node to.

use std::net::{IpAddr, SocketAddr};

use crate::Origin;

/// A referral must not steer a node to its own machine or network, or to a system service.
pub(crate) fn may_dial(address: SocketAddr, private_addresses: bool) -> bool {
    let ip = address.ip().to_canonical();
    let is_local = match ip {
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback(),
    };
    address.port() >= 1024 && (is_public(ip) || private_addresses && is_local)
}

/// `None` on a test network, where every host shares one.
pub(crate) fn public_group(address: SocketAddr) -> Option<u64> {
    is_public(address.ip()).then(|| Origin::of(address.ip()).group())
}

/// A socket that takes both IPv4 and IPv6 shows the former inside the latter.
pub(crate) fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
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
