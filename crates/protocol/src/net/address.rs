//! Which addresses a peer may send this node to.

use std::net::{IpAddr, SocketAddr};

/// A referral must not steer a node to its own machine or network, or to a system service.
pub(crate) fn may_dial(address: SocketAddr, private_addresses: bool) -> bool {
    let ip = address.ip().to_canonical();
    let is_local = match ip {
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback(),
    };
    address.port() >= 1024 && (is_public(ip) || private_addresses && is_local)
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
