//! How far a catch-up has come, and how long the rest should take.

use std::time::Duration;

use crate::limits::{FRESH_BLOCKS, PACE_WINDOW, PROGRESS_GAP};

/// A catch-up that is under way. It is only for people to read: no decision rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatchUp {
    /// The heights at which the ledger began, at which it stands, and which it has to reach.
    pub from: u32,
    pub applied: u32,
    pub goal: u32,
    /// The pace is measured from this elapsed time, at which the ledger stood at this height.
    paced_from: (Duration, u32),
}

impl CatchUp {
    /// The time that the rest takes at the recent pace, which a stall lowers. `None` until a pace is known.
    pub fn time_left(&self, now: Duration) -> Option<Duration> {
        let (since, height) = self.paced_from;
        let left = now.saturating_sub(since).saturating_mul(self.goal - self.applied);
        left.checked_div(self.applied - height)
    }
}

#[derive(Default)]
pub(crate) struct ProgressMeter {
    catch_up: Option<CatchUp>,
    /// Becomes `paced_from` once it is a whole window old, so that the pace covers one window or two.
    next_window: (Duration, u32),
    reported_at: Duration,
}

impl ProgressMeter {
    /// Takes the ledger's height and the chain's, and gives what to report, if anything.
    pub fn update(&mut self, now: Duration, applied: u32, goal: u32) -> Option<Option<CatchUp>> {
        if applied >= goal {
            return self.catch_up.take().map(|_| None);
        }
        let known = self.catch_up.filter(|it| it.applied <= applied);
        if known.is_none() && self.catch_up.is_none() && goal - applied <= FRESH_BLOCKS {
            return None;
        }
        let (from, mut paced_from) =
            known.map_or((applied, (now, applied)), |it| (it.from, it.paced_from));
        if known.is_none() {
            self.next_window = paced_from;
        } else if now >= self.next_window.0 + PACE_WINDOW && applied > self.next_window.1 {
            paced_from = std::mem::replace(&mut self.next_window, (now, applied));
        }
        self.catch_up = Some(CatchUp { from, applied, goal, paced_from });
        (known.is_none() || now >= self.reported_at + PROGRESS_GAP).then(|| {
            self.reported_at = now;
            self.catch_up
        })
    }

    /// A sleep says nothing about the line.
    pub fn on_wake(&mut self, now: Duration) {
        if let Some(catch_up) = &mut self.catch_up {
            self.next_window = (now, catch_up.applied);
            catch_up.paced_from = self.next_window;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u32) -> Duration {
        Duration::from_secs(seconds.into())
    }

    fn left(meter: &mut ProgressMeter, second: u32, applied: u32) -> Option<Duration> {
        meter.update(at(second), applied, 30_000).flatten()?.time_left(at(second))
    }

    #[test]
    fn the_time_left_follows_the_recent_pace_and_grows_in_a_stall() {
        let mut meter = ProgressMeter::default();
        assert_eq!(left(&mut meter, 0, 0), None);
        (1..=60).for_each(|it| assert_eq!(left(&mut meter, it, 100 * it), Some(at(300 - it))));
        let slower = (61..=120).map(|it| left(&mut meter, it, 6_000 + 10 * (it - 60))).last();
        assert_eq!(slower, Some(Some(at(2_340))));
        assert!(left(&mut meter, 180, 6_600) > Some(at(3 * 2_340)));
    }

    #[test]
    fn a_sleep_or_a_rollback_starts_the_measurement_again() {
        let mut meter = ProgressMeter::default();
        left(&mut meter, 0, 1_000);
        left(&mut meter, 5, 9_000);
        meter.on_wake(at(9_000));
        assert_eq!(left(&mut meter, 9_001, 10_000), Some(at(20)));
        assert_eq!(left(&mut meter, 9_002, 0), None);
        assert_eq!(left(&mut meter, 9_003, 10_000), Some(at(2)));
    }

    #[test]
    fn a_few_new_blocks_are_no_catch_up_and_the_end_of_one_is_reported_once() {
        let mut meter = ProgressMeter::default();
        assert_eq!(meter.update(at(0), 100, 107), None);
        assert!(matches!(meter.update(at(1), 100, 200), Some(Some(_))));
        assert!(matches!(meter.update(at(2), 199, 200), Some(Some(_))));
        assert_eq!(meter.update(at(2), 200, 200), Some(None));
        assert_eq!(meter.update(at(3), 200, 200), None);
    }
}
