//! Paces a relay's search for the old runs of its share, one era at a time.

use std::time::Duration;

use kestrel_chain::Span;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::limits::{LONGEST_SHARE_RETRY, SHARE_SEARCH, VISIT_LINGER};
use crate::timing::{Alarm, Backoff};

pub(crate) struct Filling {
    /// A missing span of the era in hand, and whether any run of that era has been fetched since.
    sought: Option<(Span, bool)>,
    /// The end of the search for that era's holders, or else of the pause before the next search.
    backoff: Backoff,
}

impl Filling {
    pub fn new(starts_at: Duration) -> Self {
        Self { sought: None, backoff: Backoff { next: starts_at, attempts: 0 } }
    }

    pub fn sought(&self) -> Option<Span> {
        self.sought.map(|(span, _)| span)
    }

    /// Whether the hosts that are visited for the era in hand will soon be asked for more.
    pub fn is_fetching(&self) -> bool {
        self.sought.is_some_and(|(_, has_begun)| has_begun)
    }

    pub fn on_fetch(&mut self) {
        self.sought.iter_mut().for_each(|(_, has_begun)| *has_begun = true);
    }

    /// Nothing of the era in hand is on offer. `missing` gives the wanted spans that the node lacks, and
    /// whether a peer offers each. Returns whether one that is offered has been taken up.
    pub fn on_idle(
        &mut self,
        (now, alarm): (Duration, &mut Alarm),
        rng: &mut impl Rng,
        missing: impl Iterator<Item = (Span, bool)>,
    ) -> bool {
        if !self.is_fetching() && !alarm.reached(now, self.backoff.next) {
            return false;
        }
        let mut is_offered = false;
        if let Some((_, has_begun)) = self.sought.take() {
            if has_begun {
                self.backoff.succeeded();
            }
            // The visits end first, so that a provider is asked only for the era that it was needed for.
            self.backoff.attempt(now + 2 * VISIT_LINGER, rng, LONGEST_SHARE_RETRY);
        } else {
            // A random choice keeps an era that nobody has from holding up the rest.
            let missing: Vec<_> = missing.collect();
            let offered = missing.iter().find(|(_, is_offered)| *is_offered);
            let Some(&(span, _)) = offered.or_else(|| missing.iter().choose(rng)) else {
                return false;
            };
            is_offered = offered.is_some();
            (self.sought, self.backoff.next) = (Some((span, false)), now + SHARE_SEARCH);
        }
        alarm.set(self.backoff.next);
        is_offered
    }
}
