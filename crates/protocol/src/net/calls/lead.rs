//! How long a snapshot that is being fetched keeps the replay below it off the line.

use std::time::Duration;

use crate::limits::{REPLAY_TRIAL, REPLAY_TRIAL_WAITS, SNAPSHOT_LEAD_BYTES, SNAPSHOT_LINE_PARTS};
use crate::net::budget::Budget;

/// The snapshot has the line for as long as these bytes would take. It starts with the most, and only whole pieces
/// add to it, so one that is withheld or trickles holds the replay up once, and briefly.
///
/// While the replay is held, only the pieces measure the line, and so seem to fill it however slow their senders are.
/// So the replay has a trial now and then. If that shows a quicker line, the lead runs out.
pub(super) struct Lead {
    bytes: usize,
    since: Duration,
    trial_ends_at: Duration,
    /// How long after that the next trial begins.
    wait: Duration,
}

impl Lead {
    pub fn new(now: Duration) -> Self {
        Self {
            bytes: SNAPSHOT_LEAD_BYTES,
            since: now,
            trial_ends_at: now,
            wait: REPLAY_TRIAL_WAITS[0],
        }
    }

    pub fn holds_until(&self, now: Duration, budget: &Budget) -> Duration {
        if now < self.trial_ends_at { now } else { self.until(budget) }
    }

    /// It goes by the present rate, since a new node's line has yet to be measured.
    fn until(&self, budget: &Budget) -> Duration {
        self.since + budget.time_for(self.bytes)
    }

    pub fn on_piece(&mut self, now: Duration, budget: &Budget, bytes: usize) {
        let left = self.until(budget).saturating_sub(now).as_secs_f64() * budget.rate() as f64;
        let bytes = (left as usize + SNAPSHOT_LINE_PARTS * bytes).min(SNAPSHOT_LEAD_BYTES);
        (self.bytes, self.since) = (bytes, now);
        if now >= self.trial_ends_at + self.wait {
            self.trial_ends_at = now + REPLAY_TRIAL.max(budget.calls_time());
            self.wait = (4 * self.wait).min(REPLAY_TRIAL_WAITS[1]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: usize = 128 << 10;

    #[test]
    fn a_snapshot_keeps_the_line_while_it_takes_a_third_and_loses_it_at_a_sixth() {
        let is_kept = |parts: u32| {
            let (budget, mut lead) = (Budget::default(), Lead::new(Duration::ZERO));
            (1..100).map(|count| budget.time_for(PIECE) * parts * count).all(|now| {
                let is_kept = now < lead.until(&budget);
                lead.on_piece(now, &budget, PIECE);
                is_kept
            })
        };
        assert_eq!([3, 6].map(is_kept), [true, false]);
    }
}
