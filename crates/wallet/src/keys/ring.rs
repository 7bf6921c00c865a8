//! The order in which the wallet's own transactions use one chain's keys: from the first to the last,
//! and round again. Payers get addresses by [`Handouts`](crate::keys::handouts), which never comes round.

use std::collections::BTreeSet;

/// A place is a count of keys since the wallet was made, so place `n` is key `n % size`. No
/// balance depends on the places, since every copy of a wallet looks up the whole ring.
#[derive(Clone)]
pub(crate) struct Ring {
    size: u32,
    /// The most keys that its own transactions use past the last paid one.
    gap: u32,
    /// One past the last place that a block has paid.
    paid: u64,
    /// One past the last place that was handed out.
    issued: u64,
    /// The keys that a block of any fork has paid.
    paid_keys: BTreeSet<u32>,
    /// The keys that takers have been asked to pay, in swaps that are yet to be signed. They are not
    /// handed out, since asking for a share costs a stranger nothing, and they are not saved.
    lent: BTreeSet<u32>,
}

impl Ring {
    pub fn new(size: u32, gap: u32) -> Self {
        Self { size, gap, paid: 0, issued: 0, paid_keys: BTreeSet::new(), lent: BTreeSet::new() }
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// The places whose keys nothing is to pay yet, in order.
    fn free(&self) -> impl Iterator<Item = u64> {
        let first = self.issued.max(self.paid);
        (first..first + u64::from(self.size)).filter(|&it| !self.lent.contains(&self.index(it)))
    }

    /// The key to hand out next. Once `gap` unpaid keys are out, the last is handed out again.
    pub fn next(&self) -> u32 {
        let (place, last) = (self.free().next(), self.paid + u64::from(self.gap) - 1);
        self.index(place.map_or(last, |place| place.min(last)))
    }

    /// The next key for a transaction that is mined only with or after payments to the `ancestors`' keys.
    /// Its gap counts from the last of those. Past half a ring, no copy could tell that it lies ahead.
    pub fn next_behind(&self, ancestors: impl Iterator<Item = u32>) -> u32 {
        let (gap, half) = (u64::from(self.gap), u64::from(self.size / 2));
        let reached = ancestors.filter_map(|index| self.past(self.paid, index));
        let reached = reached.filter(|&place| place <= self.issued).max().unwrap_or(self.paid);
        let end = (reached + gap).min(self.paid + gap.max(half));
        let place = self.free().next().filter(|&place| place < end);
        place.map_or_else(|| self.next(), |place| self.index(place))
    }

    /// The key after `nth` others that one transaction pays. They are mined together, so they leave no gap.
    pub fn in_row(&self, nth: usize) -> u32 {
        let first = self.next();
        let later = self.free().map(|place| self.index(place)).filter(|&index| index != first);
        [first].into_iter().chain(later).nth(nth).unwrap_or(first)
    }

    pub fn lend(&mut self, keys: BTreeSet<u32>) {
        self.lent = keys;
    }

    pub fn is_paid(&self, index: u32) -> bool {
        self.paid_keys.contains(&index)
    }

    pub fn is_issued(&self, index: u32) -> bool {
        self.past(self.issued.max(self.paid), index).is_none()
    }

    pub fn mark_issued(&mut self, index: u32) {
        self.issued = self.past(self.issued.max(self.paid), index).unwrap_or(self.issued);
    }

    /// Call it once for each payment, in roughly the order of the chain.
    pub fn mark_paid(&mut self, index: u32) {
        // No second lap begins while the first has keys left.
        let is_lap_over = self.issued.max(self.paid) >= u64::from(self.size);
        if is_lap_over || u64::from(index) >= self.paid {
            self.paid = self.past(self.paid, index).unwrap_or(self.paid);
        }
    }

    /// Notes a payment whose time is unknown, and which so can't tell one lap from another.
    pub fn mark_paid_once(&mut self, index: u32) {
        self.paid_keys.insert(index);
        self.paid = self.paid.max(u64::from(index.min(self.size - 1)) + 1);
    }

    fn index(&self, place: u64) -> u32 {
        (place % u64::from(self.size)) as u32
    }

    /// The place after key `index`, if that key lies ahead of place `from`. After the first lap
    /// every key is both ahead and behind, and only those that are out and the next few count as
    /// ahead. A key outside the ring ends the first lap.
    fn past(&self, from: u64, index: u32) -> Option<u64> {
        let (size, index) = (u64::from(self.size), u64::from(index));
        if index >= from {
            return Some(size.min(index + 1)).filter(|&place| place > from);
        }
        let steps = (index + size - from % size) % size;
        let reach = self.issued.saturating_sub(from).max(self.gap.into());
        (index < size && steps < reach).then_some(from + steps + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::GAP;

    #[test]
    fn keys_come_round_in_order_whatever_old_ones_are_paid_again() {
        let mut ring = Ring::new(100, GAP);
        for place in 0..350 {
            assert_eq!((ring.next(), ring.is_issued(place % 100)), (place % 100, false));
            ring.mark_issued(place % 100);
            assert!(ring.is_issued(place % 100));
            ring.mark_paid(place % 100);
            ring.mark_paid(place.saturating_sub(30) % 100);
        }
    }

    #[test]
    fn no_key_is_handed_out_past_the_gap() {
        let mut ring = Ring::new(100, GAP);
        ring.mark_paid(89);
        (0..3 * GAP).for_each(|_| ring.mark_issued(ring.next()));
        assert_eq!(ring.next(), GAP - 11);
        ring.mark_paid(94);
        assert_eq!(ring.next(), GAP - 10);
    }

    #[test]
    fn only_a_descendant_passes_the_gap_and_only_by_a_gap_from_its_ancestors() {
        for laps in [0, 2] {
            let mut ring = Ring::new(100, GAP);
            (0..100 * laps).for_each(|place| ring.mark_paid(place % 100));
            (0..GAP).for_each(|index| ring.mark_issued(index));
            assert_eq!(ring.next_behind([].into_iter()), GAP - 1);
            assert_eq!(ring.next_behind([0].into_iter()), GAP);
            ring.mark_issued(GAP);
            let behind = |index| ring.next_behind([index].into_iter());
            assert_eq!([0, 1, 99].map(behind), [GAP - 1, GAP + 1, GAP - 1]);
        }
    }

    #[test]
    fn a_wallet_that_went_past_the_ring_goes_on_from_its_start() {
        let mut ring = Ring::new(100, GAP);
        for index in 0..250 {
            ring.mark_issued(index);
            ring.mark_paid(index);
        }
        assert_eq!(ring.next(), 0);
    }
}
