//! An event on its way, and the order in which a host takes events.

use std::cmp::Ordering;

use super::{HostId, Nanos};

pub struct Letter<E> {
    pub at: Nanos,
    pub from: HostId,
    /// How many letters its sender has written.
    pub count: u64,
    pub to: HostId,
    pub event: E,
}

impl<E> Ord for Letter<E> {
    /// Reversed, so that the heap gives the earliest first.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.from, other.count).cmp(&(self.at, self.from, self.count))
    }
}

impl<E> PartialOrd for Letter<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Letter<E> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<E> Eq for Letter<E> {}
