//! Times each `purchase` step, from the step until its swap is in a miner's mempool.

use std::collections::BTreeMap;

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

    fn swaps(&self) -> impl Iterator<Item = Purchase> {
        self.steps.values().filter_map(|(_, swap)| *swap)
    }

    /// The swap that got each row, and when it arrived. A mempool takes a second swap for one row only in
    /// place of the first, so the last to arrive is the one that gets mined.
    fn winners(&self) -> BTreeMap<Hash, (Millis, Purchase)> {
        let arrival = |swap: Purchase| Some((*self.arrivals.get(&swap.txid)?, swap));
        let mut arrived = Vec::from_iter(self.swaps().filter_map(arrival));
        arrived.sort_by_key(|(at, _)| *at);
        let mut winners = BTreeMap::new();
        winners.extend(arrived.into_iter().map(|(at, swap)| (swap.row, (at, swap))));
        winners
    }

    /// How many signed swaps lost their row to another.
    pub fn races_lost(&self) -> u64 {
        let winners = self.winners();
        let has_lost =
            |swap: &Purchase| winners.get(&swap.row).is_some_and(|(_, winner)| winner != swap);
        self.swaps().filter(has_lost).count() as u64
    }

    /// Every purchase that did not get its row has failed.
    pub fn finish(&self) -> impl Iterator<Item = (usize, Delivery)> {
        let winners = self.winners();
        self.steps.iter().map(move |(&step, &(began, swap))| {
            let delivery = match swap.and_then(|swap| winners.get(&swap.row)) {
                Some(&(at, winner)) if swap == Some(winner) => {
                    Delivery::After(at.saturating_sub(began))
                }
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
    fn a_purchase_that_loses_a_race_or_is_replaced_never_ends() {
        let swap = |txid, row| Some(Purchase { txid: Hash([txid; 32]), row: Hash([row; 32]) });
        let mut purchases = Purchases::default();
        (0..5).for_each(|step| purchases.begin(step, 100));
        for (step, swap) in [swap(1, 7), swap(2, 7), swap(3, 8), None].into_iter().enumerate() {
            purchases.end(step, swap);
        }
        purchases.arrived(Hash([1; 32]), 600);
        assert!(purchases.is_waiting());
        let (won, never) = (Delivery::After, Delivery::Never);
        let waits =
            |purchases: &Purchases| Vec::from_iter(purchases.finish().map(|(_, wait)| wait));
        assert_eq!(waits(&purchases), [won(500), never, never, never, never]);
        purchases.arrived(Hash([2; 32]), 700);
        assert_eq!(waits(&purchases), [never, won(600), never, never, never]);
        assert_eq!(purchases.races_lost(), 1);
    }
}
