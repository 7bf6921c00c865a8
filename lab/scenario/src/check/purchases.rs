//! Times each `purchase` step, from the step until its swap is in a miner's mempool, and holds
//! it to its order.

use std::collections::BTreeMap;

use crate::{Delivery, Hash, Host, Millis, Purchase, PurchaseFigures};

const NAMED_FAILURES: usize = 10;

#[derive(Default)]
pub(super) struct Purchases {
    steps: BTreeMap<usize, Step>,
    open: usize,
    arrivals: BTreeMap<Hash, Millis>,
}

struct Step {
    buyer: Host,
    began: Millis,
    /// The one in its receipt.
    swap: Option<Purchase>,
    remark: String,
    /// All that full nodes were given, each with what it spends.
    sent: Vec<(Purchase, Vec<Hash>)>,
}

/// Holds one swap, or the sum in a receipt, to the amount and the limit of a step's order.
pub(super) fn check(&Purchase { tokens, price, .. }: &Purchase) -> Result<(), String> {
    let is_within =
        tokens <= Purchase::TOKENS && price <= Purchase::LIMIT_SATS * tokens / Purchase::TOKENS;
    is_within.then_some(()).ok_or(format!("bought {tokens} KST for {price}, beyond its order"))
}

impl Purchases {
    pub fn begin(&mut self, step: usize, buyer: Host, began: Millis) {
        let remark = "its order never ended".into();
        self.steps.insert(step, Step { buyer, began, swap: None, remark, sent: Vec::new() });
        self.open += 1;
    }

    pub fn end(&mut self, step: usize, swap: Option<Purchase>, remark: &str) {
        if let Some(step) = self.steps.get_mut(&step) {
            (step.swap, step.remark, self.open) =
                (swap, remark.into(), self.open.saturating_sub(1));
        }
    }

    pub fn buyer(&self, step: usize) -> String {
        self.steps.get(&step).map_or(format!("step {step}"), |step| step.buyer.to_string())
    }

    /// Any swap that has left its node may be mined one day, unless a conflicting one is. So it fails
    /// on two that could pass the order's amount together, even if mempools have refused one.
    pub fn sent(&mut self, step: usize, swap: Purchase, spends: &[Hash]) -> Result<(), String> {
        let sent = &mut self.steps.get_mut(&step).ok_or("sent a swap before its order")?.sent;
        let overfills = sent.iter().any(|(earlier, spent)| {
            earlier.tokens + swap.tokens > Purchase::TOKENS
                && !spent.iter().any(|output| spends.contains(output))
        });
        sent.push((swap, spends.into()));
        if overfills {
            Err("signed two swaps for one lot that can both be mined".into())
        } else {
            check(&swap)
        }
    }

    pub fn arrived(&mut self, txid: Hash, at: Millis) {
        self.arrivals.entry(txid).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }

    pub fn is_waiting(&self) -> bool {
        self.open > 0
    }

    fn swaps(&self) -> impl Iterator<Item = Purchase> {
        self.steps.values().filter_map(|step| step.swap)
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

    pub fn figures(&self) -> PurchaseFigures {
        let winners = self.winners();
        let has_lost =
            |swap: &Purchase| winners.get(&swap.row).is_some_and(|(_, winner)| winner != swap);
        let paid: u64 = winners.values().map(|(_, swap)| swap.price).sum();
        let in_queue: u64 = (0..winners.len()).map(Purchase::price_of_lot).sum();
        let failed = self.finish().filter(|(_, delivery)| *delivery == Delivery::Never);
        let failed = failed.take(NAMED_FAILURES).map(|(step, _)| {
            let Step { buyer, began, remark, .. } = &self.steps[&step];
            let cause = if remark.is_empty() { "no mempool kept its swap" } else { remark };
            format!("{buyer} from {:.3} s: {cause}", *began as f64 / 1000.0)
        });
        let replaced = self.steps.values().map(|step| step.sent.len().saturating_sub(1) as u64);
        PurchaseFigures {
            races_lost: self.swaps().filter(has_lost).count() as u64,
            swaps_replaced: replaced.sum(),
            price_over_queue: (in_queue > 0).then(|| paid as f64 / in_queue as f64 - 1.0),
            failed_purchases: failed.collect(),
        }
    }

    /// Every purchase that did not get its row has failed.
    pub fn finish(&self) -> impl Iterator<Item = (usize, Delivery)> {
        let winners = self.winners();
        self.steps.iter().map(move |(&step, &Step { began, swap, .. })| {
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

    fn lot(txid: u8, row: u8) -> Purchase {
        let (tokens, price) = (Purchase::TOKENS, Purchase::price_of_lot(row.into()));
        Purchase { txid: Hash([txid; 32]), row: Hash([row; 32]), tokens, price }
    }

    #[test]
    fn swaps_that_could_pass_the_amount_or_the_limit_fail() {
        let (mut purchases, coin) = (Purchases::default(), |coin| [Hash([coin; 32])]);
        purchases.begin(0, Host::Node(3), 0);
        assert_eq!(purchases.sent(0, lot(1, 1), &coin(1)), Ok(()));
        assert_eq!(purchases.sent(0, lot(2, 2), &coin(1)), Ok(()));
        let dear = Purchase { price: Purchase::LIMIT_SATS + 1, ..lot(3, 3) };
        assert!(purchases.sent(0, dear, &coin(1)).is_err());
        assert!(purchases.sent(0, Purchase { tokens: 101, ..lot(4, 4) }, &coin(1)).is_err());
        assert!(purchases.sent(0, lot(5, 5), &coin(2)).is_err());
    }

    #[test]
    fn a_purchase_that_loses_a_race_or_is_replaced_never_ends() {
        let swap = |txid, row| Some(lot(txid, row));
        let mut purchases = Purchases::default();
        (0..5).for_each(|step| purchases.begin(step, Host::Node(step as u32), 100));
        for (step, swap) in [swap(1, 7), swap(2, 7), swap(3, 8), None].into_iter().enumerate() {
            purchases.end(step, swap, "no match");
        }
        purchases.arrived(Hash([1; 32]), 600);
        assert!(purchases.is_waiting());
        let (won, never) = (Delivery::After, Delivery::Never);
        let waits =
            |purchases: &Purchases| Vec::from_iter(purchases.finish().map(|(_, wait)| wait));
        assert_eq!(waits(&purchases), [won(500), never, never, never, never]);
        purchases.arrived(Hash([2; 32]), 700);
        assert_eq!(waits(&purchases), [never, won(600), never, never, never]);
        let figures = purchases.figures();
        assert_eq!((figures.races_lost, figures.price_over_queue), (1, Some(1.00007 - 1.0)));
        assert_eq!(figures.failed_purchases[2], "node 3 from 0.100 s: no match");
    }
}
