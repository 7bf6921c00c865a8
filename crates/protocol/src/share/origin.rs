//! Whose share something counts against.

use std::net::IpAddr;

/// An address, and the network group that it lies in.
///
/// In IPv4 the group is the /24. In IPv6 one customer may have a /48 and one operator a /32, so a
/// /48 counts as an address, and a /32 as a group of at most 256 of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin(pub(super) u64);

/// These bits keep the three kinds of origin apart.
const IPV6: u64 = 1 << 62;
const OWN: u64 = 1 << 63;

impl Origin {
    pub fn of(ip: IpAddr) -> Self {
        match ip.to_canonical() {
            IpAddr::V4(ip) => Self(ip.to_bits().into()),
            IpAddr::V6(ip) => {
                let [high, low] = ip.segments()[2].to_be_bytes();
                Self(IPV6 | ((ip.to_bits() >> 96) as u64) << 8 | u64::from(high ^ low))
            }
        }
    }

    /// A group by itself, for the `number`th connection that this node chose to make. No caller can
    /// use up its share, even from the same address.
    pub fn own(number: u64) -> Self {
        Self(OWN | number << 8)
    }

    /// For tables outside this crate.
    pub fn number(self) -> u64 {
        self.0
    }

    pub(crate) fn group(self) -> u64 {
        self.0 >> 8
    }
}

#[cfg(test)]
mod tests {
    use crate::share::tests::origin;

    #[test]
    fn addresses_that_one_party_gets_cheaply_are_one_origin_or_one_group() {
        for (one, other, same_origin, same_group) in [
            ("11.0.0.1", "::ffff:11.0.0.1", true, true),
            ("11.0.0.1", "11.0.0.2", false, true),
            ("11.0.0.1", "11.0.1.1", false, false),
            ("127.0.0.1", "127.0.0.2", false, true),
            ("2001:db8:1::1", "2001:db8:1:ffff::2", true, true),
            ("2001:db8:1::1", "2001:db8:2::1", false, true),
            ("2001:db8::1", "2001:db9::1", false, false),
            ("0.0.0.1", "::1", false, false),
        ] {
            let [a, b] = [one, other].map(origin);
            assert_eq!((a == b, a.group() == b.group()), (same_origin, same_group), "{other}");
        }
    }
}
