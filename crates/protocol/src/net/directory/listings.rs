//! The relays that a provider knows, drawn by address so that many ports count as one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::HeldRuns;
use crate::limits::DIRECTORY_SIZE;
use crate::share::{Origin, Shares};

pub(super) struct Listing {
    /// Leaves that have been sent to it.
    pub referred: u32,
    pub checked_at: Duration,
    pub invited_at: Option<Duration>,
    /// The runs that it last said it had.
    pub runs: Option<Arc<HeldRuns>>,
    /// Its key in `shares`, and its index among its origin's addresses.
    key: u64,
    index: usize,
}

#[derive(Default)]
pub(super) struct Listings {
    all: BTreeMap<SocketAddr, Listing>,
    shares: Shares<SocketAddr>,
    /// Each origin's addresses, and where each origin is among those, for drawing at random.
    by_origin: Vec<Vec<SocketAddr>>,
    indexes: BTreeMap<Origin, usize>,
}

impl Listings {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn contains(&self, address: SocketAddr) -> bool {
        self.all.contains_key(&address)
    }

    /// # Panics
    /// If the address is not listed.
    pub fn listing(&mut self, address: SocketAddr) -> &mut Listing {
        self.all.get_mut(&address).expect("the address was drawn from the listings")
    }

    /// The next address in a sweep that goes round and round.
    pub fn after(&self, last: Option<SocketAddr>) -> Option<SocketAddr> {
        let later = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.all.range(later).chain(&self.all).next().map(|(address, _)| *address)
    }

    /// Every origin is as likely as any other.
    pub fn draw(&self, rng: &mut impl Rng) -> Option<SocketAddr> {
        self.by_origin.choose(rng)?.choose(rng).copied()
    }

    /// Notes that the relay has answered just now.
    pub fn insert(&mut self, now: Duration, address: SocketAddr) {
        if let Some(listing) = self.all.get_mut(&address) {
            listing.checked_at = now;
            return;
        }
        let origin = Origin::of(address.ip());
        if self.len() == DIRECTORY_SIZE {
            self.shares.evict(origin).into_iter().for_each(|evicted| self.remove(evicted));
        }
        let place = *self.indexes.entry(origin).or_insert_with(|| {
            self.by_origin.push(Vec::with_capacity(1));
            self.by_origin.len() - 1
        });
        let (key, index) = (self.shares.push(origin, 1, address), self.by_origin[place].len());
        self.by_origin[place].push(address);
        let listing =
            Listing { referred: 0, checked_at: now, invited_at: None, runs: None, key, index };
        self.all.insert(address, listing);
    }

    pub fn remove(&mut self, address: SocketAddr) {
        let Some(Listing { key, index, .. }) = self.all.remove(&address) else { return };
        self.shares.remove(key);
        let origin = Origin::of(address.ip());
        let place = self.indexes[&origin];
        self.by_origin[place].swap_remove(index);
        if let Some(&moved) = self.by_origin[place].get(index) {
            self.listing(moved).index = index;
        } else if self.by_origin[place].is_empty() {
            self.indexes.remove(&origin);
            self.by_origin.swap_remove(place);
            if let Some(moved) = self.by_origin.get(place) {
                self.indexes.insert(Origin::of(moved[0].ip()), place);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn exactly_the_listed_addresses_can_be_drawn(steps: Vec<(bool, u8, u8)>) {
            let (mut listings, mut expected) = (Listings::default(), BTreeSet::new());
            for (inserts, host, port) in steps {
                let address = SocketAddr::from(([11, 0, 0, host % 4], u16::from(port % 4)));
                if inserts {
                    listings.insert(Duration::ZERO, address);
                    expected.insert(address);
                } else {
                    listings.remove(address);
                    expected.remove(&address);
                }
            }
            let mut drawable = listings.by_origin.concat();
            drawable.sort();
            prop_assert!(drawable.iter().eq(&expected) && listings.all.keys().eq(&expected));
            prop_assert!(listings.by_origin.iter().all(|addresses| !addresses.is_empty()));
            prop_assert_eq!(listings.shares.len(), expected.len());
        }
    }
}
