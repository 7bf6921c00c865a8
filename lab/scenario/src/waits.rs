//! A histogram of waits until ready.

use std::collections::BTreeMap;

use crate::Millis;

/// Waits are rounded up to this many significant bits: by less than 1%, and never in a node's
/// favour.
const PRECISION_BITS: u32 = 8;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Waits {
    buckets: BTreeMap<Millis, u64>,
    longest: Millis,
    /// Waits that never ended. They count as infinite.
    pub never: u64,
    /// Waits cut short because a step stopped the node. They are left out of the quantiles.
    pub interrupted: u64,
}

impl Waits {
    pub fn record(&mut self, wait: Millis) {
        let dropped_bits = (Millis::BITS - wait.leading_zeros()).saturating_sub(PRECISION_BITS);
        *self.buckets.entry(wait.next_multiple_of(1 << dropped_bits)).or_default() += 1;
        self.longest = self.longest.max(wait);
    }

    pub fn add(&mut self, other: &Waits) {
        for (&wait, count) in &other.buckets {
            *self.buckets.entry(wait).or_default() += count;
        }
        self.longest = self.longest.max(other.longest);
        self.never += other.never;
        self.interrupted += other.interrupted;
    }

    pub fn count(&self) -> u64 {
        self.buckets.values().sum::<u64>() + self.never
    }

    /// The nearest-rank percentile in seconds. It is infinite if there is no wait to go by.
    pub fn percentile_s(&self, percent: u64) -> f64 {
        let rank = (self.count() * percent).div_ceil(100);
        let mut seen = 0;
        for (&wait, count) in &self.buckets {
            seen += count;
            if seen >= rank {
                return wait.min(self.longest) as f64 / 1000.0;
            }
        }
        f64::INFINITY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_round_up_by_less_than_one_percent() {
        let mut waits = Waits::default();
        (1..=100_000).for_each(|wait| waits.record(wait));
        assert!((50.0..50.5).contains(&waits.percentile_s(50)));
        assert!((99.0..99.99).contains(&waits.percentile_s(99)));
        assert_eq!(waits.percentile_s(100), 100.0);
    }

    #[test]
    fn waits_that_never_end_are_the_longest() {
        let mut waits = Waits { never: 1, ..Waits::default() };
        (0..99).for_each(|_| waits.record(200));
        assert_eq!((waits.percentile_s(99), waits.percentile_s(100)), (0.2, f64::INFINITY));
        waits.never = 2;
        assert_eq!(waits.percentile_s(99), f64::INFINITY);
    }
}
