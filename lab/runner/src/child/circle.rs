//! Keeps a node of the timed sample among the sample's own relays.
//!
//! Providers and peers name relays from the whole fleet, and nearly all of those are on crowded machines. So a dial
//! to such a relay goes to one of the sample's in its place. Anyone may still call the sample's relays.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use kestrel_protocol::Target;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Circle {
    /// The addresses of the nodes of each of the sample's machines.
    pub machines: Vec<RangeInclusive<SocketAddr>>,
    /// The sample's relays that anyone can dial, apart from this node.
    pub relays: Vec<SocketAddr>,
}

impl Circle {
    /// Where a dial goes. `None` if it is to fail, since only that very host would do.
    pub fn steer(&self, target: Target) -> Option<Target> {
        let is_inside = |address| self.machines.iter().any(|machine| machine.contains(&address));
        match target {
            Target::Relay(address) if !is_inside(address) && !self.relays.is_empty() => {
                let pick = BuildHasherDefault::<DefaultHasher>::new().hash_one(address) as usize;
                Some(Target::Relay(self.relays[pick % self.relays.len()]))
            }
            Target::Punched { address, .. } if !is_inside(address) => None,
            other => Some(other),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn only_dials_to_relays_outside_are_steered_and_they_spread_over_the_samples_relays() {
        let at = |host, port| SocketAddr::from(([192, 0, 2, host], port));
        let relays = vec![at(1, 7_000), at(1, 7_002)];
        let circle = Circle { machines: vec![at(1, 7_000)..=at(1, 7_010)], relays: relays.clone() };
        for kept in [Target::Provider(3), Target::Relay(at(1, 7_004))] {
            assert_eq!(circle.steer(kept), Some(kept));
        }
        let steered = (7_000..7_020).map(|port| match circle.steer(Target::Relay(at(2, port))) {
            Some(Target::Relay(address)) => address,
            other => panic!("{other:?}"),
        });
        assert_eq!(BTreeSet::from_iter(steered), BTreeSet::from_iter(relays));
    }
}
