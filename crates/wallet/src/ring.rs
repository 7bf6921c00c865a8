//! The order in which one chain's keys are handed out: from the first to the last, and round again.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;

use crate::succession::Succession;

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
    /// The newest payment to each key that has had one since it was last handed out.
    payments: BTreeMap<u32, Txid>,
    /// Paid keys that an [earlier copy](crate::succession) may have handed out again.
    withheld: BTreeSet<u32>,
    as_copied: Option<AsCopied>,
}

/// What the wallet knew of a ring when its file was restored or copied.
#[derive(Clone)]
pub(crate) struct AsCopied {
    /// How many transactions it had.
    pub transactions: usize,
    pub place: u64,
    pub payments: BTreeMap<u32, Txid>,
}

impl Ring {
    pub fn new(size: u32, gap: u32) -> Self {
        let (payments, withheld) = Default::default();
        Self { size, gap, paid: 0, issued: 0, payments, withheld, as_copied: None }
    }

    pub fn note_copy(&mut self, transactions: usize) {
        let (place, payments) = (self.issued.max(self.paid), self.payments.clone());
        self.as_copied.get_or_insert(AsCopied { transactions, place, payments });
    }

    /// None unless the file is a copy that has yet to take the ring over.
    pub fn as_copied(&self) -> Option<&AsCopied> {
        self.as_copied.as_ref()
    }

    pub fn take_over(&mut self, Succession { next, withheld }: Succession) {
        if let Some(next) = next {
            (self.paid, self.issued) = (next, next);
        }
        self.withheld.extend(withheld);
        self.as_copied = None;
    }

    pub fn is_withheld(&self, index: u32) -> bool {
        self.withheld.contains(&index)
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// The key to hand out next. Once `gap` unpaid keys are out, the last is handed out again.
    pub fn next(&self) -> u32 {
        self.upcoming(0)
    }

    /// The next key on which no payer is awaited: one that has never been handed out, or one that a
    /// final transaction has paid since. Any others like it follow.
    pub fn free(&self, is_final: impl Fn((u32, &Txid)) -> bool) -> impl Iterator<Item = u32> {
        let (first, size) = (self.issued.max(self.paid), u64::from(self.size));
        let is_free = move |&place: &u64| {
            let index = self.index(place);
            place < size || self.payments.get(&index).is_some_and(|txid| is_final((index, txid)))
        };
        (first..first + size).filter(is_free).map(|place| self.index(place))
    }

    /// Moves on to the next place of a [free](Self::free) key.
    pub fn hand_out(&mut self, index: u32) {
        let (first, size) = (self.issued.max(self.paid), u64::from(self.size));
        self.issued = first + (u64::from(index) + size - first % size) % size + 1;
        self.payments.remove(&index);
        self.withheld.remove(&index);
        // Release 0.5.0 reused keys with no record of taking the ring over.
        self.as_copied.take_if(|_| self.issued > size);
    }

    /// The key to hand out after `nth` others.
    pub fn upcoming(&self, nth: u64) -> u32 {
        self.index((self.issued.max(self.paid) + nth).min(self.paid + u64::from(self.gap) - 1))
    }

    /// The key after `nth` others that one transaction pays. They are mined together, so they leave no gap.
    pub fn in_row(&self, nth: u64) -> u32 {
        self.index(u64::from(self.next()) + nth)
    }

    /// The key that was handed out last, by this copy or, as payments show, by another.
    pub fn newest(&self) -> u32 {
        self.index(self.issued.max(self.paid).saturating_sub(1))
    }

    /// Whether the [newest](Self::newest) key is still unpaid.
    pub fn awaits_payment(&self) -> bool {
        self.issued > self.paid && !self.payments.contains_key(&self.newest())
    }

    /// Whether the [newest](Self::newest) key has been used before.
    pub fn has_come_round(&self) -> bool {
        self.issued > u64::from(self.size) || !self.awaits_payment()
    }

    pub fn is_issued(&self, index: u32) -> bool {
        self.past(self.issued.max(self.paid), index).is_none()
    }

    pub fn mark_issued(&mut self, index: u32) {
        self.issued = self.past(self.issued.max(self.paid), index).unwrap_or(self.issued);
        self.payments.remove(&index);
    }

    /// Call it when a payment is first mined. Mining it again says nothing of a later payer.
    pub fn note_payment(&mut self, index: u32, txid: Txid) {
        if index < self.size {
            self.payments.insert(index, txid);
            self.withheld.remove(&index);
        }
    }

    /// Notes a payment from before the genesis. No payer to whom this wallet has given the key made it.
    pub fn note_older_payment(&mut self, index: u32, txid: Txid) {
        if (self.issued..self.size.into()).contains(&index.into()) {
            self.payments.entry(index).or_insert(txid);
        }
    }

    /// Call it once for each payment, in roughly the order of the chain.
    pub fn mark_paid(&mut self, index: u32) {
        // No second lap begins while the first has keys left.
        let is_lap_over = self.issued.max(self.paid) >= u64::from(self.size);
        if is_lap_over || u64::from(index) >= self.paid {
            // An awaited payment is for a place that was handed out, however late it comes.
            let is_awaited = u64::from(index) < self.issued && !self.payments.contains_key(&index);
            let place = self.past(self.paid, index).filter(|&it| !is_awaited || it <= self.issued);
            self.paid = place.unwrap_or(self.paid);
        }
    }

    /// Notes a payment whose time is unknown, and which so can't tell one lap from another.
    pub fn mark_paid_once(&mut self, index: u32) {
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
    use crate::limits::GAP;

    #[test]
    fn keys_come_round_in_order_whatever_old_ones_are_paid_again() {
        let mut ring = Ring::new(100, GAP);
        for place in 0..350 {
            assert_eq!((ring.next(), ring.is_issued(place % 100)), (place % 100, false));
            ring.mark_issued(place % 100);
            assert_eq!((ring.newest(), ring.is_issued(place % 100)), (place % 100, true));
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
    fn after_a_lap_only_paid_keys_are_free_and_each_only_once() {
        let (mut ring, txid) = (Ring::new(100, GAP), bitcoin::hashes::Hash::all_zeros());
        for place in 0..100 {
            assert_eq!(ring.free(|_| true).next(), Some(place));
            ring.hand_out(place);
            assert!(ring.awaits_payment() && !ring.has_come_round());
        }
        for index in [70, 3, 3, 99, 4] {
            assert_eq!(ring.free(|_| true).next(), None);
            ring.mark_paid(index);
            ring.note_payment(index, txid);
            assert_eq!(
                [ring.free(|_| false).next(), ring.free(|_| true).next()],
                [None, Some(index)]
            );
            ring.hand_out(index);
            assert!(ring.newest() == index && ring.awaits_payment() && ring.has_come_round());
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
