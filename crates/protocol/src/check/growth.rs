//! Since when each part of the target has been known. Nobody can dissent from a block before then.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_chain::{Chain, Work};

use crate::limits::SILENCE;

/// The target had this much work by this time. Both rise.
#[derive(Default)]
pub(crate) struct Growth(VecDeque<(Work, Duration)>);

impl Growth {
    pub fn on_retarget(&mut self, now: Duration, previous: &Chain, target: &Chain) {
        let shared = previous.fork_point(target).map(Chain::work);
        let kept = self.0.partition_point(|&(work, _)| Some(work) < shared);
        let shared_since = self.0.get(kept).map(|&(_, at)| at);
        self.0.truncate(kept);
        self.0.extend(shared.zip(shared_since));
        if Some(target.work()) > shared {
            self.0.push_back((target.work(), now));
        }
        // No rule tells older times apart.
        while self.0.get(1).is_some_and(|&(_, at)| at + SILENCE < now) {
            self.0.pop_front();
        }
    }

    /// Since when the target's present branch has had more work than `tip`.
    pub fn outweighed(&self, tip: &Chain) -> Option<Duration> {
        self.0.iter().find(|&&(work, _)| work > tip.work()).map(|&(_, at)| at)
    }
}
