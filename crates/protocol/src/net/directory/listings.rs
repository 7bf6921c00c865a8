//! The relays that a provider knows, drawn so that many ports, or many addresses of one network group, count as one.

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
    /// Its key in `shares`.
    key: u64,
}

#[derive(Default)]
pub(super) struct Listings {
    all: BTreeMap<SocketAddr, Listing>,
    shares: Shares<SocketAddr>,
    by_group: Urn<u64, Urn<Origin, Urn<SocketAddr, ()>>>,
}

/// A map from which an entry can be drawn at random.
struct Urn<K, V> {
    entries: Vec<(K, V)>,
    places: BTreeMap<K, usize>,
}

impl<K, V> Default for Urn<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), places: BTreeMap::new() }
    }
}

impl<K: Copy + Ord, V: Default> Urn<K, V> {
    fn entry(&mut self, key: K) -> &mut V {
        let place = *self.places.entry(key).or_insert_with(|| {
            self.entries.push((key, V::default()));
            self.entries.len() - 1
        });
        &mut self.entries[place].1
    }

    /// Returns whether it is now empty.
    fn remove(&mut self, key: K) -> bool {
        if let Some(place) = self.places.remove(&key) {
            self.entries.swap_remove(place);
            self.places.extend(self.entries.get(place).map(|(moved, _)| (*moved, place)));
        }
        self.entries.is_empty()
    }

    fn draw(&self, rng: &mut impl Rng) -> Option<&(K, V)> {
        self.entries.choose(rng)
    }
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

    /// Every group is as likely as any other, and so is every origin within a group.
    pub fn draw(&self, rng: &mut impl Rng) -> Option<SocketAddr> {
        Some(self.by_group.draw(rng)?.1.draw(rng)?.1.draw(rng)?.0)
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
        self.by_group.entry(origin.group()).entry(origin).entry(address);
        let key = self.shares.push(origin, 1, address);
        let listing = Listing { referred: 0, checked_at: now, invited_at: None, runs: None, key };
        self.all.insert(address, listing);
    }

    pub fn remove(&mut self, address: SocketAddr) {
        let Some(Listing { key, .. }) = self.all.remove(&address) else { return };
        self.shares.remove(key);
        let origin = Origin::of(address.ip());
        let group = self.by_group.entry(origin.group());
        if group.entry(origin).remove(address) && group.remove(origin) {
            self.by_group.remove(origin.group());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_network_group_is_drawn_no_more_often_for_having_many_addresses() {
        let (mut listings, lone) = (Listings::default(), SocketAddr::from(([12, 0, 0, 1], 7413)));
        listings.insert(Duration::ZERO, lone);
        (0..=255).for_each(|host| listings.insert(Duration::ZERO, ([11, 0, 0, host], 7413).into()));
        let mut rng = <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(1);
        let drawn = (0..1_000).filter(|_| listings.draw(&mut rng) == Some(lone)).count();
        assert!((400..600).contains(&drawn), "{drawn}");
    }

    proptest! {
        #[test]
        fn exactly_the_listed_addresses_can_be_drawn(steps: Vec<(bool, u8, u8)>) {
            let (mut listings, mut expected) = (Listings::default(), BTreeSet::new());
            for (inserts, host, port) in steps {
                let address = SocketAddr::from(([11, 0, host % 2, host % 8], u16::from(port % 4)));
                if inserts {
                    listings.insert(Duration::ZERO, address);
                    expected.insert(address);
                } else {
                    listings.remove(address);
                    expected.remove(&address);
                }
            }
            let groups = || listings.by_group.entries.iter().map(|it| &it.1.entries);
            let origins = || groups().flatten().map(|it| &it.1.entries);
            let mut drawable: Vec<_> = origins().flatten().map(|it| it.0).collect();
            drawable.sort();
            prop_assert!(drawable.iter().eq(&expected) && listings.all.keys().eq(&expected));
            prop_assert!(groups().all(|it| !it.is_empty()) && origins().all(|it| !it.is_empty()));
            prop_assert_eq!(listings.shares.len(), expected.len());
        }
    }
}
