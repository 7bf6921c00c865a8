//! Shares out what is spent and not held, such as processor time and bytes of the uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Origin;
use crate::limits::BUDGET_PERIOD;

#[derive(Default)]
struct Group {
    spent: u64,
    origins: BTreeMap<Origin, u64>,
}

/// An amount for each period. Once it is spent, only an origin that has had less than an equal
/// share gets more. What is spent beyond the amount is carried into the next period, as a debt of
/// those that spent the most.
pub(crate) struct Budget {
    amount: u64,
    period_began: Duration,
    spent: u64,
    groups: BTreeMap<u64, Group>,
}

impl Budget {
    pub fn new(per_second: u64) -> Self {
        let amount = (per_second as f64 * BUDGET_PERIOD.as_secs_f64()) as u64;
        Self { amount: amount.max(1), period_began: Duration::ZERO, spent: 0, groups: [].into() }
    }

    /// Spends `cost` if the origin may.
    pub fn take(&mut self, now: Duration, origin: Origin, cost: u64) -> bool {
        let allowed = self.allows(now, origin, cost);
        if allowed {
            self.charge(now, origin, cost);
        }
        allowed
    }

    pub fn allows(&mut self, now: Duration, origin: Origin, cost: u64) -> bool {
        self.renew(now);
        let group = self.groups.get(&origin.group());
        let spent = group.and_then(|group| group.origins.get(&origin));
        let groups = self.groups.len() + usize::from(group.is_none());
        let origins = group.map_or(0, |group| group.origins.len()) + usize::from(spent.is_none());
        let share = self.amount / (groups * origins) as u64;
        self.spent < self.amount || spent.unwrap_or(&0) + cost <= share
    }

    /// Books what has been spent already.
    pub fn charge(&mut self, now: Duration, origin: Origin, cost: u64) {
        self.renew(now);
        let group = self.groups.entry(origin.group()).or_default();
        *group.origins.entry(origin).or_default() += cost;
        group.spent += cost;
        self.spent += cost;
    }

    fn renew(&mut self, now: Duration) {
        let periods = (now - self.period_began).as_nanos() / BUDGET_PERIOD.as_nanos();
        if periods == 0 {
            return;
        }
        let mut income = self.amount.saturating_mul(periods as u64);
        let groups = std::mem::take(&mut self.groups).into_values();
        let debtors = groups.flat_map(|group| {
            group.origins.into_iter().map(move |(origin, spent)| (group.spent, spent, origin))
        });
        let mut debtors: Vec<_> = debtors.collect();
        debtors.sort_unstable();
        (self.period_began, self.spent) = (now, 0);
        for (_, spent, origin) in debtors {
            let paid = spent.min(income);
            income -= paid;
            if paid < spent {
                self.charge(now, origin, spent - paid);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::share::tests::origin;

    /// What each origin gets in 100 s from 1,000 a second, if it asks for 1 so many times in each 10 ms.
    fn granted<const N: usize>(askers: [(&str, u32); N]) -> [u32; N] {
        let (mut budget, mut granted) = (Budget::new(1_000), [0; N]);
        for now in (0..10_000).map(|tick| Duration::from_millis(10 * tick)) {
            for (granted, (ip, asks)) in granted.iter_mut().zip(askers) {
                *granted += (0..asks).filter(|_| budget.take(now, origin(ip), 1)).count() as u32;
            }
        }
        granted
    }

    #[test]
    fn one_origin_may_have_it_all_but_takes_nothing_from_a_modest_one() {
        assert_eq!(granted([("11.0.0.1", 200)]), [100_000]);
        let [greedy, neighbour, stranger] =
            granted([("11.0.0.1", 200), ("11.0.0.2", 1), ("12.0.0.1", 2)]);
        assert_eq!((neighbour, stranger), (10_000, 20_000));
        assert!((69_000..=71_000).contains(&greedy), "{greedy}");
    }

    #[test]
    fn a_crowd_of_newcomers_gets_the_amount_and_no_more() {
        let mut budget = Budget::new(1_000);
        let at = |number: u64| Duration::from_millis(number);
        let granted = (0..10_000).filter(|&n| budget.take(at(n), Origin::own(n), 10)).count();
        assert_eq!(granted, 1_000);
    }

    #[test]
    fn a_large_cost_is_paid_off_over_time_by_whoever_caused_it() {
        let (mut budget, [heavy, light]) =
            (Budget::new(1_000), ["11.0.0.1", "12.0.0.1"].map(origin));
        budget.charge(Duration::ZERO, heavy, 5_000);
        for (seconds, is_allowed) in [(1, false), (4, false), (5, true)] {
            let now = Duration::from_secs(seconds);
            assert_eq!(budget.allows(now, heavy, 1), is_allowed);
            assert!(budget.allows(now, light, 1));
        }
    }
}
