//! Fair shares of whatever a stranger can use up: places in a table, turns in a queue, and work.
//!
//! There is one rule. While there is room, anyone may take any amount, because a lab or a
//! carrier's router puts many honest nodes on one address. When there is none, whoever holds the
//! most gives way: first among network groups, and then among the addresses of one group.

mod budget;
mod origin;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) use budget::Budget;
pub use origin::Origin;

/// A group under [`ROOT`], or an address under its group: the parent's number and its own.
type Holder = (u64, u64);

const ROOT: u64 = u64::MAX;

fn holders(origin: Origin) -> [Holder; 2] {
    [(ROOT, origin.group()), (origin.group(), origin.0)]
}

#[derive(Clone, Copy, Default)]
struct Tally {
    weight: usize,
    /// Among the children of one parent, the lowest turn is served next.
    turn: u64,
}

struct Entry<T> {
    origin: Origin,
    weight: usize,
    value: T,
}

/// A table or a queue that knows how much each origin holds. The owner decides when it is full.
///
/// An entry with a lower key counts as older.
pub struct Shares<T> {
    entries: BTreeMap<u64, Entry<T>>,
    by_origin: BTreeSet<(Origin, u64)>,
    tallies: BTreeMap<Holder, Tally>,
    /// The holders again, ordered under each parent. Of two that weigh the same, the one that has
    /// been there longer counts as heavier.
    by_weight: BTreeSet<(u64, usize, Reverse<u64>, u64)>,
    by_turn: BTreeSet<(u64, u64, u64)>,
    weight: usize,
    turns: u64,
}

impl<T> Default for Shares<T> {
    fn default() -> Self {
        let (entries, by_origin, tallies, by_weight, by_turn) = Default::default();
        Self { entries, by_origin, tallies, by_weight, by_turn, weight: 0, turns: 0 }
    }
}

impl<T> Shares<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The weight of all entries.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// The weight of one origin's entries.
    pub fn held_by(&self, origin: Origin) -> usize {
        self.tally(holders(origin)[1]).weight
    }

    pub fn get(&self, key: u64) -> Option<&T> {
        self.entries.get(&key).map(|entry| &entry.value)
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        self.entries.get_mut(&key).map(|entry| &mut entry.value)
    }

    /// Oldest first.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.entries.values().map(|entry| &entry.value)
    }

    pub fn oldest(&self) -> Option<(u64, &T)> {
        self.entries.first_key_value().map(|(key, entry)| (*key, &entry.value))
    }

    /// Replaces any entry with that key. Every entry weighs at least 1.
    pub fn insert(&mut self, key: u64, origin: Origin, weight: usize, value: T) {
        self.remove(key);
        let weight = weight.max(1);
        self.entries.insert(key, Entry { origin, weight, value });
        self.by_origin.insert((origin, key));
        self.weight += weight;
        self.retally(origin, |tally| tally.weight += weight);
    }

    /// Adds an entry that is newer than all others, and returns its key.
    pub fn push(&mut self, origin: Origin, weight: usize, value: T) -> u64 {
        let key = self.turns + 1;
        self.insert(key, origin, weight, value);
        key
    }

    pub fn remove(&mut self, key: u64) -> Option<T> {
        let Entry { origin, weight, value } = self.entries.remove(&key)?;
        self.by_origin.remove(&(origin, key));
        self.weight -= weight;
        self.retally(origin, |tally| tally.weight -= weight);
        Some(value)
    }

    /// Removes those entries of one origin that `matches` picks, and returns how many.
    pub fn remove_from(&mut self, origin: Origin, matches: impl Fn(&T) -> bool) -> usize {
        let keys: Vec<u64> = self.of(origin).filter(|it| matches(it.1)).map(|it| it.0).collect();
        keys.into_iter().filter_map(|key| self.remove(key)).count()
    }

    /// One origin's entries with their keys, oldest first.
    pub fn of(&self, origin: Origin) -> impl DoubleEndedIterator<Item = (u64, &T)> {
        let keys = self.by_origin.range((origin, 0)..=(origin, u64::MAX));
        keys.map(|(_, key)| (*key, &self.entries[key].value))
    }

    /// Who must give way so that `newcomer` can add `weight`: an origin that would otherwise still
    /// hold more than the newcomer. `None` means that the newcomer has its share already.
    pub fn rival(&self, newcomer: Origin, weight: usize) -> Option<Origin> {
        holders(newcomer).into_iter().find_map(|own @ (parent, _)| {
            let (most, child) = self.heaviest_under(parent)?;
            (most > self.tally(own).weight + weight).then(|| self.heaviest_in((parent, child)))?
        })
    }

    /// For a full table whose entries are worth keeping. It removes and returns the newest entry of
    /// the newcomer's rival. If there is no rival, the newcomer is to be refused.
    pub fn displace(&mut self, newcomer: Origin, weight: usize) -> Option<T> {
        let (key, _) = self.of(self.rival(newcomer, weight)?).next_back()?;
        self.remove(key)
    }

    /// For a full table whose entries grow stale, where no newcomer is refused. It removes and
    /// returns the oldest entry of the newcomer's rival, or else of its own group, or else of all.
    pub fn evict(&mut self, newcomer: Origin) -> Option<T> {
        let own = || Some(newcomer).filter(|own| self.held_by(*own) > 0);
        let neighbour = || self.heaviest_in(holders(newcomer)[0]);
        let key = match self.rival(newcomer, 1).or_else(own).or_else(neighbour) {
            Some(origin) => self.of(origin).next()?.0,
            None => *self.entries.keys().next()?,
        };
        self.remove(key)
    }

    /// Every entry with its key, in the order of service: groups take turns, as do the addresses of
    /// a group, and one address's entries go oldest first.
    pub fn in_turn(&self) -> impl Iterator<Item = (u64, &T)> {
        let under = |parent| {
            let children = self.by_turn.range((parent, 0, 0)..=(parent, u64::MAX, u64::MAX));
            children.map(|&(_, _, child)| child)
        };
        under(ROOT).flat_map(under).flat_map(|origin| self.of(Origin(origin)))
    }

    /// Sends an origin and its group to the back of the order of service.
    pub fn end_turn(&mut self, origin: Origin) {
        let turn = self.turns + 1;
        self.retally(origin, |tally| tally.turn = turn);
    }

    /// Removes an entry, which uses up its origin's turn.
    pub fn serve(&mut self, key: u64) -> Option<T> {
        self.end_turn(self.entries.get(&key)?.origin);
        self.remove(key)
    }

    /// Serves the first entry in turn that `is_ready` accepts.
    pub fn pop(&mut self, is_ready: impl Fn(&T) -> bool) -> Option<T> {
        let (key, _) = self.in_turn().find(|(_, value)| is_ready(value))?;
        self.serve(key)
    }

    fn tally(&self, holder: Holder) -> Tally {
        self.tallies.get(&holder).copied().unwrap_or_default()
    }

    /// The weight and the number of a parent's heaviest child.
    fn heaviest_under(&self, parent: u64) -> Option<(usize, u64)> {
        let heaviest = self.by_weight.range(..=(parent, usize::MAX, Reverse(0), 0)).next_back();
        heaviest.filter(|it| it.0 == parent).map(|&(_, weight, _, child)| (weight, child))
    }

    fn heaviest_in(&self, holder: Holder) -> Option<Origin> {
        match holder {
            (ROOT, group) => self.heaviest_under(group).map(|(_, origin)| Origin(origin)),
            (_, origin) => Some(Origin(origin)),
        }
    }

    /// A holder that held nothing joins the back of the order of service.
    fn retally(&mut self, origin: Origin, change: impl Fn(&mut Tally)) {
        self.turns += 1;
        for holder @ (parent, child) in holders(origin) {
            let mut tally = Tally { weight: 0, turn: self.turns };
            if let Some(old) = self.tallies.remove(&holder) {
                self.by_weight.remove(&(parent, old.weight, Reverse(old.turn), child));
                self.by_turn.remove(&(parent, old.turn, child));
                tally = old;
            }
            change(&mut tally);
            if tally.weight > 0 {
                self.tallies.insert(holder, tally);
                self.by_weight.insert((parent, tally.weight, Reverse(tally.turn), child));
                self.by_turn.insert((parent, tally.turn, child));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    pub fn origin(ip: &str) -> Origin {
        Origin::of(ip.parse().unwrap())
    }

    fn table<'a>(ips: &[&'a str]) -> Shares<&'a str> {
        let mut shares = Shares::default();
        ips.iter().for_each(|ip| _ = shares.push(origin(ip), 1, *ip));
        shares
    }

    #[test]
    fn whoever_holds_the_most_gives_way_first_by_group_and_then_by_address() {
        let held = ["11.0.0.1", "12.0.0.1", "12.0.0.2", "12.0.0.2", "12.0.0.3"];
        for (newcomer, displaced, evicted) in [
            ("13.0.0.1", Some("12.0.0.2"), "12.0.0.2"),
            ("11.0.0.1", Some("12.0.0.2"), "12.0.0.2"),
            ("12.0.0.4", Some("12.0.0.2"), "12.0.0.2"),
            ("12.0.0.3", None, "12.0.0.3"),
            ("12.0.0.2", None, "12.0.0.2"),
        ] {
            assert_eq!(table(&held).displace(origin(newcomer), 1), displaced, "{newcomer}");
            assert_eq!(table(&held).evict(origin(newcomer)), Some(evicted), "{newcomer}");
        }
    }

    #[test]
    fn among_equals_a_newcomer_is_refused_or_the_oldest_goes() {
        let held = ["12.0.0.1", "11.0.0.1", "13.0.0.1"];
        assert_eq!(table(&held).displace(origin("14.0.0.1"), 1), None);
        assert_eq!(table(&held).evict(origin("14.0.0.1")), Some("12.0.0.1"));
        // A group cannot push others out by using a new address each time.
        assert_eq!(table(&held).evict(origin("13.0.0.2")), Some("13.0.0.1"));
    }

    #[test]
    fn groups_take_turns_and_so_do_the_addresses_in_each() {
        let [a, b, c] = ["11.0.0.1", "11.0.0.2", "12.0.0.1"];
        let mut queue = table(&[a, a, a, b, c, c]);
        let served: Vec<_> = std::iter::from_fn(|| queue.pop(|_| true)).collect();
        assert_eq!(served, [a, c, b, c, a, a]);
        assert!(queue.tallies.is_empty() && queue.by_weight.is_empty() && queue.by_turn.is_empty());
        assert_eq!((queue.weight(), queue.by_origin.len()), (0, 0));
    }
}
