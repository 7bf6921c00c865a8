//! IPv4 addresses as a network with only IPv6 reaches them, through its translator (RFC 6052).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// This name has only IPv4 addresses, so any other shows the translator's prefix (RFC 7050).
pub const DISCOVERY_NAME: &str = "ipv4only.arpa";
const DISCOVERY_ADDRESSES: [Ipv4Addr; 2] =
    [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)];
/// An embedded address skips this byte.
const RESERVED_BYTE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    address: Ipv6Addr,
    bytes: usize,
}

impl Prefix {
    pub const WELL_KNOWN: Self =
        Self { address: Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0, 0), bytes: 12 };

    /// Finds the prefix in the addresses of [`DISCOVERY_NAME`].
    pub fn discover(answers: &[IpAddr]) -> Option<Self> {
        answers.iter().find_map(|answer| {
            let IpAddr::V6(address) = *answer else { return None };
            [12, 8, 7, 6, 5, 4].map(|bytes| Self { address, bytes }).into_iter().find(|prefix| {
                prefix.extract(address).is_some_and(|ip| DISCOVERY_ADDRESSES.contains(&ip))
            })
        })
    }

    fn places(self) -> impl Iterator<Item = usize> {
        (self.bytes..).filter(|&place| place != RESERVED_BYTE)
    }

    pub fn embed(self, ip: Ipv4Addr) -> Ipv6Addr {
        let mut octets = self.address.octets();
        octets[self.bytes..].fill(0);
        ip.octets().into_iter().zip(self.places()).for_each(|(byte, place)| octets[place] = byte);
        octets.into()
    }

    /// The IPv4 address that `address` stands for, if it has this prefix.
    pub fn extract(self, address: Ipv6Addr) -> Option<Ipv4Addr> {
        let mut octets = [0; 4];
        for (byte, place) in octets.iter_mut().zip(self.places()) {
            *byte = address.octets()[place];
        }
        Some(octets.into()).filter(|&ip| self.embed(ip) == address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_of_any_length_is_discovered_and_used() {
        let ip = Ipv4Addr::new(192, 0, 2, 33);
        for (answer, embedded) in [
            ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
            ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
            ("2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"),
            ("2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"),
            ("2001:db8:122:344:c0:0:ab00:0", "2001:db8:122:344:c0:2:2100:0"),
            ("64:ff9b::192.0.0.170", "64:ff9b::192.0.2.33"),
        ] {
            let answers = [DISCOVERY_ADDRESSES[0].into(), answer.parse().unwrap()];
            let (prefix, embedded) =
                (Prefix::discover(&answers).unwrap(), embedded.parse().unwrap());
            assert_eq!((prefix.embed(ip), prefix.extract(embedded)), (embedded, Some(ip)));
            assert_eq!(prefix.extract(Ipv6Addr::LOCALHOST), None);
        }
        assert_eq!(Prefix::discover(&["2001:db8::1".parse().unwrap()]), None);
    }
}
