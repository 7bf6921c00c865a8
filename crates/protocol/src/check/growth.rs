//! Since when each part of a growing chain has been known. Nobody can dissent from a block before then.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_chain::{Chain, Work};

use super::side::narrow;
use crate::limits::SILENCE;

pub(super) struct Growth {
    target: Chain,
    /// The target had this much work by this time. Both rise.
    steps: VecDeque<(Work, Duration)>,
    last_gain: Duration,
}

impl Growth {
    pub fn new(now: Duration, target: Chain) -> Self {
        Self { target, steps: VecDeque::new(), last_gain: now }
    }

    /// When the target last gained work.
    pub fn last_gain(&self) -> Duration {
        self.last_gain
    }

    pub fn follow(&mut self, now: Duration, target: &Chain) {
        let previous = std::mem::replace(&mut self.target, target.clone());
        if previous == *target {
            return;
        }
        if target.work() > previous.work() {
            self.last_gain = now;
        }
        let shared = previous.fork_point(target).map(Chain::work);
        let kept = self.steps.partition_point(|&(work, _)| Some(work) < shared);
        let shared_since = self.steps.get(kept).map(|&(_, at)| at);
        self.steps.truncate(kept);
        self.steps.extend(shared.zip(shared_since));
        if Some(target.work()) > shared {
            self.steps.push_back((target.work(), now));
        }
        // No rule tells older times apart.
        while self.steps.get(1).is_some_and(|&(_, at)| at + SILENCE < now) {
            self.steps.pop_front();
        }
    }

    /// Since when the target's present branch has had more than this work.
    pub fn outweighed(&self, other: u128) -> Option<Duration> {
        self.steps.iter().find(|&&(work, _)| narrow(work) > other).map(|&(_, at)| at)
    }
}
