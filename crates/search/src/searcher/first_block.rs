//! Holds a provider to the blocks that it has lately said it has.
//!
//! The search goes on without a provider in blocks that it lacks, and goes back once it has them. One that said
//! both in turn would take the total back each time, and begin every wait for it anew.

use std::time::Duration;

use super::doubled;
use crate::limits::IDLE_SEARCH;

/// Where a provider says that its blocks begin.
#[derive(Default)]
pub(super) struct FirstBlock {
    claimed: u32,
    /// No later block counts as its first until the time. That only ever makes the wallet wait for more.
    lowest: (u32, Duration),
    /// How often the claim has fallen. Each time holds it for longer.
    falls: u32,
}

/// For how long something that a provider has said this often counts.
pub(super) fn term(times: u32) -> Duration {
    (doubled(times) * 8).min(IDLE_SEARCH)
}

impl FirstBlock {
    pub fn note(&mut self, claimed: u32, now: Duration) {
        if claimed < std::mem::replace(&mut self.claimed, claimed) {
            self.lowest = (self.get(now), now + term(self.falls));
            self.falls = self.falls.saturating_add(1);
        }
    }

    pub fn get(&self, now: Duration) -> u32 {
        let (lowest, until) = self.lowest;
        if now < until { self.claimed.min(lowest) } else { self.claimed }
    }

    /// When it may rise though the provider says nothing new.
    pub fn deadline(&self) -> Option<Duration> {
        (self.lowest.0 < self.claimed).then_some(self.lowest.1)
    }
}
