//! Who may have an answer, decided with no memory of any one asker.

use std::net::IpAddr;
use std::time::Duration;

use super::Cookie;
use crate::limits::{COOKIE_EPOCH, GROUP_SLOT_BITS};
use crate::{Allowance, Origin};

/// Makes cookies, and knows its own.
pub(super) struct CookieKey(pub [u8; 32]);

impl CookieKey {
    /// It leaves the port out, since each of a node's polls has another.
    pub fn cookie(&self, now: Duration, ip: IpAddr) -> Cookie {
        let ip = match ip {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let mut input = [0; 24];
        input[..16].copy_from_slice(&ip.octets());
        input[16..].copy_from_slice(&(now.as_secs() / COOKIE_EPOCH.as_secs()).to_le_bytes());
        let hash = blake3::keyed_hash(&self.0, &input);
        std::array::from_fn(|at| hash.as_bytes()[at])
    }

    pub fn proves(&self, now: Duration, ip: IpAddr, cookie: Cookie) -> bool {
        [now, now.saturating_sub(COOKIE_EPOCH)].into_iter().any(|at| self.cookie(at, ip) == cookie)
    }
}

/// An allowance for every network group. Forged addresses are free, so groups share a fixed number of slots, and
/// a secret picks each one's slot.
pub(super) struct GroupAllowances {
    multiplier: u64,
    slots: Vec<Allowance>,
}

impl GroupAllowances {
    pub fn new(secret: u64) -> Self {
        Self { multiplier: secret | 1, slots: vec![Allowance::default(); 1 << GROUP_SLOT_BITS] }
    }

    pub fn of(&mut self, ip: IpAddr) -> &mut Allowance {
        let hash = Origin::of(ip).group().wrapping_mul(self.multiplier);
        &mut self.slots[(hash >> (u64::BITS - GROUP_SLOT_BITS)) as usize]
    }
}
