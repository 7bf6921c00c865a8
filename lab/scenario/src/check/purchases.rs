//! Times each `purchase` step, from the step until its swap is in a miner's mempool.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Delivery, Hash, Millis, Purchase};

#[derive(Default)]
pub(super) struct Purchases {
    /// When each step was taken, and its swap once that is signed.
    steps: BTreeMap<usize, (Millis, Option<Purchase>)>,
    open: usize,
    arrivals: BTreeMap<Hash, Millis>,
}

impl Purchases {
    pub fn begin(&mut self, step: usize, at: Millis) {
        self.steps.insert(step, (at, None));
        self.open += 1;
    }

    pub fn end(&mut self, step: usize, swap: Option<Purchase>) {
        if let Some((_, signed)) = self.steps.get_mut(&step) {
            (*signed, self.open) = (swap, self.open.saturating_sub(1));
        }
    }

    pub fn arrived(&mut self, txid: Hash, at: Millis) {
        self.arrivals.entry(txid).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }

    pub fn is_waiting(&self) -> bool {
        self.open > 0
    }

    /// A swap that never arrived is excused only if a rival's for the same row did.
    pub fn finish(&self) -> impl Iterator<Item = (usize, Delivery)> {
        let swaps = self.steps.values().filter_map(|(_, swap)| swap.as_ref());
        let sold: BTreeSet<_> = swaps
            .filter(|swap| self.arrivals.contains_key(&swap.txid))
            .map(|swap| swap.row)
            .collect();
        self.steps.iter().map(move |(&step, &(began, swap))| {
            let delivery = match swap.map(|swap| (self.arrivals.get(&swap.txid), swap.row)) {
                Some((Some(arrived), _)) => Delivery::After(arrived.saturating_sub(began)),
                Some((None, row)) if sold.contains(&row) => Delivery::Interrupted,
                _ => Delivery::Never,
            };
            (step, delivery)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_purchase_that_lost_a_race_is_left_out_of_the_waits() {
        let swap = |txid, row| Some(Purchase { txid: Hash([txid; 32]), row: Hash([row; 32]) });
        let mut purchases = Purchases::default();
        (0..5).for_each(|step| purchases.begin(step, 100));
        for (step, swap) in [swap(1, 7), swap(2, 7), swap(3, 8), None].into_iter().enumerate() {
            purchases.end(step, swap);
        }
        purchases.arrived(Hash([1; 32]), 600);
        assert!(purchases.is_waiting());
        let (won, lost, never) = (Delivery::After(500), Delivery::Interrupted, Delivery::Never);
        assert!(purchases.finish().map(|(_, it)| it).eq([won, lost, never, never, never]));
    }
}
